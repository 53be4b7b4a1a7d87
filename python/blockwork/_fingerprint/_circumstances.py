"""What a script has done to its process, and its callbacks may depend on without naming it in a variable.

Two jobs of a loop may differ in nothing else. A resume that skips the first would then take the second for it.
"""

import contextlib
import functools
import os
import re
import sys
import tempfile
from pathlib import Path
from types import ModuleType

from . import _code


def _present_directory() -> str:
    with contextlib.suppress(OSError):  # It has been deleted.
        return os.getcwd()
    return ""


start_directory = _present_directory()


def is_temporary(path: Path) -> bool:
    """Such a folder has a new name in each run."""
    if path.is_relative_to(start_directory):
        path = path.relative_to(start_directory)
    return path.is_relative_to(tempfile.gettempdir()) or any(re.fullmatch(r"tmp\w{8}", part) for part in path.parts)


def entered_folder() -> str:
    """The one that the script has entered, or else an empty text."""
    if is_temporary(folder := Path(_present_directory())) or folder == Path(start_directory):
        return ""
    return str(folder.relative_to(start_directory) if folder.is_relative_to(start_directory) else folder)


@functools.cache
def _environment_at_start() -> frozenset[str]:
    return frozenset(map(os.fsdecode, Path("/proc/self/environ").read_bytes().split(b"\0")))


def hash_of_extensions() -> str:
    """Of the analyst's compiled modules, wherever they lie. A digest knows their functions only by name."""
    return _code.hash_of_files(
        Path(file) for name, module in sorted(sys.modules.copy().items()) if type(module) is ModuleType
        and str(file := vars(module).get("__file__", "")).endswith(".so") and _code.is_analysts(name))


def variables_set(words: set[str]) -> dict[str, str]:
    """Those of the environment that the script has set, if they are among the names and texts in its callbacks.

    They are compared as `Orders.digests` are, and not in the fingerprint, since one may differ without harm.
    """
    return {f"the variable {name}": ascii(os.environ[name]) for name in words.intersection(os.environ)
            if f"{name}={os.environ[name]}" not in _environment_at_start()
            and not is_temporary(Path(os.environ[name]))}
