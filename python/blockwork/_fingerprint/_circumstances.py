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
from typing import Any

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


def _folder(is_node: bool) -> str:
    """The one that the script has entered. A machine may keep its copies of files anywhere."""
    if is_temporary(folder := Path(_present_directory())):
        return "."
    if folder.is_relative_to(start_directory):
        return str(folder.relative_to(start_directory))
    return "." if is_node else str(folder)


@functools.cache
def _environment_at_start() -> frozenset[str]:
    return frozenset(map(os.fsdecode, Path("/proc/self/environ").read_bytes().split(b"\0")))


def _extensions() -> list[Path]:
    """The analyst's compiled modules, wherever they lie. A digest knows their functions only by name."""
    return [Path(file) for name, module in sorted(sys.modules.copy().items()) if type(module) is ModuleType
            and str(file := vars(module).get("__file__", "")).endswith(".so") and _code.is_analysts(name)]


def for_fingerprint(node: dict[str, Any] | None) -> Any:
    """For a job that runs the analyst's code. Of separate machines, only Slurm's all start in one folder."""
    return (node is None or node["is_slurms"]) and _folder(node is not None), _code.hash_of_files(_extensions())


def variables_set(words: set[str]) -> dict[str, str]:
    """Those of the environment that the script has set, if they are among the names and texts in its callbacks.

    They are compared as `Orders.digests` are, and not in the fingerprint, since one may differ without harm.
    """
    return {f"the variable {name}": ascii(os.environ[name]) for name in words.intersection(os.environ)
            if f"{name}={os.environ[name]}" not in _environment_at_start()
            and not is_temporary(Path(os.environ[name]))}
