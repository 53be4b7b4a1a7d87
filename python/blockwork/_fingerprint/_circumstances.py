"""What a script has done to its process, and its callbacks may depend on without naming it in a variable.

Two jobs of a loop may differ in nothing else. A resume that skips the first would then take the second for it.
"""

import contextlib
import functools
import os
import sys
import tempfile
from pathlib import Path
from types import ModuleType
from typing import Any

from . import _code


def _present_directory() -> str:
    with contextlib.suppress(OSError):  # It has been deleted.
        return os.getcwd()
    return ""


start_directory = _present_directory()


def _folder(is_node: bool) -> str:
    """The one that the script has entered. A temporary one has a new name in each run, and a machine may keep its
    copies of files anywhere."""
    folder = Path(_present_directory())
    if folder.is_relative_to(start_directory):
        folder = folder.relative_to(start_directory)
    elif is_node or folder.is_relative_to(tempfile.gettempdir()):
        return "."
    is_temporary = any(part.startswith(tempfile.gettempprefix()) for part in folder.parts)
    return "." if is_temporary else str(folder)


@functools.cache
def _environment_at_start() -> frozenset[str]:
    return frozenset(map(os.fsdecode, Path("/proc/self/environ").read_bytes().split(b"\0")))


def _extensions() -> list[Path]:
    """The analyst's compiled modules, wherever they lie. A digest knows their functions only by name."""
    return [Path(file) for name, module in sorted(sys.modules.copy().items()) if type(module) is ModuleType
            and str(file := vars(module).get("__file__", "")).endswith(".so") and _code.is_analysts(name)]


def of(words: set[str], is_node: bool) -> Any:
    """For a job that runs the analyst's code. `words` are the names and texts in that.

    Separate machines may each set their own values of variables, as for a scratch folder.
    """
    variables = {f"{name}={os.environ[name]}" for name in words.intersection(os.environ) if not is_node}
    return _folder(is_node), sorted(variables - _environment_at_start()), _code.hash_of_files(_extensions())
