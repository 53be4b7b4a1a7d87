"""Run options, from a script's command line and from keyword arguments."""

import os
import re
import sys
from collections.abc import Mapping
from typing import Any

from .. import _engine
from .._errors import BadInput
from ._notebook import is_in_notebook

_REPEATED = ("kill", "freeze", "measure")

defaults: dict[str, Any] = {}  # of all jobs; `connect` sets the pool


def as_words(options: Mapping[str, Any]) -> list[str]:
    """`min_cells=4, blocks=(2, 2), json=True` as a command line."""
    words = []
    for name, value in options.items():
        option = "--" + name.replace("_", "-")
        if value is True:
            words.append(option)
        elif isinstance(value, (list, tuple)):
            items = [str(item) for item in value]
            words += [f"{option}={v}" for v in (items if name in _REPEATED else [",".join(items)])]
        elif value is not None and value is not False:
            words.append(f"{option}={os.path.expanduser(str(value))}")
    return words


def _is_script() -> bool:
    """A notebook's or a test runner's command line is not meant for the job."""
    hosted = is_in_notebook() or getattr(sys.modules["__main__"], "__package__", None) == "pytest"
    program = os.path.basename(sys.argv[0])
    return not hosted and program not in ("", "-", "pytest", "ipython", "ipython3")


def _parse(words: list[str]) -> Any:
    return _engine.RunOptions.parse(["python", *words])


def arguments() -> list[str]:
    """The script's arguments without the run options: `parser.parse_args(bw.arguments())`."""
    return from_command_line().arguments


def from_command_line() -> Any:
    return _parse(sys.argv[1:] if _is_script() else [])


def _note_start_directory() -> None:
    """The script may have called os.chdir before it imported us. Python has joined its path to where it started."""
    main = sys.modules["__main__"]
    script = os.sep + sys.orig_argv[-len(sys.argv)] if len(sys.argv) <= len(sys.orig_argv) else ""
    if script and (getattr(main, "__file__", None) or "").endswith(script):
        _engine.set_start_directory(os.fsencode(main.__file__.removesuffix(script) or os.sep))


_note_start_directory()


def run_options(keywords: Mapping[str, Any]) -> Any:
    """The command line has the last word, so that a script's keywords act as its defaults."""
    for name, value in keywords.items():
        # False and None make no word, but `skipna=False` must not pass in silence.
        words = as_words({name: value}) or as_words({name: True})
        if words[0].split("=")[0] not in _engine.RunOptions.help().split() and _parse(words).arguments:
            known = re.findall(r"^ +--([\w-]+)", _engine.RunOptions.help(), re.M)
            raise BadInput(f"`{name}` is not an argument of this call, and not a run option. help() lists the call's "
                           f"arguments, and the run options are {', '.join(known).replace('-', '_')}")
    options = _parse(as_words({**defaults, **keywords}) + (sys.argv[1:] if _is_script() else []))
    if options.arguments in (["--help"], ["-h"]):
        print(_engine.RunOptions.help(), end="")
        sys.exit(0)
    # By its full path, the interpreter finds its virtual environment again in `blockwork resume`.
    options.command = [sys.executable, *sys.orig_argv[1:]] if _is_script() else []
    return options


def of_pool(keywords: Mapping[str, Any]) -> Any:
    """The options with which a call is sent to a pool, or None if it runs here. `keywords` may hold any others."""
    chosen = {name: keywords[name] for name in keywords.keys() & {"pool", "check"}}
    if not (defaults or "pool" in chosen or any(word.startswith("--pool") for word in sys.argv)):
        return None
    return options if _engine.is_for_pool(options := run_options(chosen)) else None
