"""Whether a path has led to the same file since before this process began, and so since before xarray opened it."""

import functools
import os
import time
from collections.abc import Iterator
from typing import Any

from .._fingerprint import _identity


def version(path: str, is_written: bool = False) -> Any:
    """Some file systems give a file another inode on each host, but the time of one that is written says nothing."""
    about = os.stat(path)
    return about.st_ino if is_written else (about.st_size, about.st_mtime_ns, about.st_ctime_ns)


@functools.cache
def _start_of_process() -> float:
    return time.time() - _identity.age_of_process_seconds() - 1  # a file's time may be rounded


def _is_old_name(path: str) -> bool:
    """Renaming changes both what is renamed and the folder that it is put in, so either can rule it out."""
    folder = os.path.dirname(path)
    if folder == path:
        return True
    if min(os.lstat(path).st_ctime, os.stat(folder).st_ctime) >= _start_of_process() and not os.path.ismount(path):
        return False
    if os.path.islink(path) and not _is_old_name(os.path.join(folder, os.readlink(path).rstrip("/") or "/")):
        return False
    return _is_old_name(folder)


def beneath(path: str) -> Iterator[str]:
    return (os.path.join(folder, name) for folder, _, files in os.walk(path) for name in ("", *files))


def is_old(path: str, with_contents: bool = False) -> bool:
    """A URL never is. A file that has been deleted is, since it can be read only through an earlier opening.

    `with_contents` covers all that lies beneath a folder.
    """
    if "://" in path:
        return False
    if not os.path.exists(path):
        return True
    try:
        return _is_old_name(os.path.abspath(path)) and all(
            os.stat(one).st_ctime < _start_of_process() for one in [path, *(beneath(path) if with_contents else ())])
    except FileNotFoundError:  # it is being written
        return False
