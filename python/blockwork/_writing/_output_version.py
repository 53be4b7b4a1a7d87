"""How a lazy result tells its own output from a later one of the same name."""

import os
from typing import Any

from .. import _engine
from .._errors import BadInput


def version_of(file: str | os.PathLike) -> Any:
    """It differs from that of any other output that has had the name. None if there is no such file."""
    if "://" in os.fspath(file):
        excerpt = _engine.read_excerpt(file, 0, 1)
        return excerpt and excerpt[2]
    try:
        about = os.stat(file)
    except FileNotFoundError:
        return None
    return about.st_ino, about.st_size, about.st_mtime_ns


def replaced(path: Any) -> BadInput:
    return BadInput(f"{path} has been replaced or removed since this result was written there: give each call "
                    "an output of its own, or .load() a result before its path is used again")
