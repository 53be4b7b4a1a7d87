"""Whether a path has led to the same file since before this process began, and so since before xarray opened it."""

import contextlib
import functools
import os
import stat
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from .. import _engine
from .._fingerprint import _identity


def version(path: str, is_written: bool = False) -> Any:
    """Some file systems give a file another inode on each host, but the time of one that is written says nothing."""
    about = os.stat(path)
    return about.st_ino if is_written else (about.st_size, about.st_mtime_ns, about.st_ctime_ns)


@functools.cache
def _start_of_process() -> float:
    """The kernel rounds it down to a tick. No script has imported xarray one tick later."""
    return time.time() - _identity.age_of_process_seconds() + 0.02


def _is_old_time(changed: float) -> bool:
    """Some file systems round their times down to whole seconds."""
    return changed + (1 if changed.is_integer() else 0) < _start_of_process()


# For the path and the inode of a folder, a time since which it has had that name. Writing in it erases that sign.
_named_since: dict[tuple[str, int, int], float] = {}


def _time_of_naming(path: str) -> float:
    """At the latest. Renaming changes both what is renamed and the folder that it is put in."""
    about = os.lstat(path)
    latest = min(about.st_ctime, os.stat(os.path.dirname(path)).st_ctime)
    if not stat.S_ISDIR(about.st_mode):
        return latest
    key = path, about.st_dev, about.st_ino
    _named_since[key] = min(latest, _named_since.get(key, latest))
    return _named_since[key]


def _is_old_name(path: str) -> bool:
    folder = os.path.dirname(path)
    if folder == path:
        return True
    if not _is_old_time(_time_of_naming(path)) and not os.path.ismount(path):
        return False
    if os.path.islink(path) and not _is_old_name(os.path.join(folder, os.readlink(path).rstrip("/") or "/")):
        return False
    return _is_old_name(folder)


def beneath(path: str) -> Iterator[str]:
    return (os.path.join(folder, name) for folder, _, files in os.walk(path) for name in ("", *files))


def is_old(path: str, with_contents: bool = False) -> bool:
    """A URL never is; see `are_old_objects`. A file that has been deleted is, since only an earlier opening reads it.

    `with_contents` covers all that lies beneath a folder.
    """
    if "://" in path:
        return False
    if not os.path.exists(path):
        return True
    try:
        return _is_old_name(os.path.abspath(path)) and all(
            _is_old_time(os.stat(one).st_ctime) for one in [path, *(beneath(path) if with_contents else ())])
    except FileNotFoundError:  # it is being written
        return False


def are_old_objects(urls: list[str]) -> bool:
    """By their server's clock, so that it need not agree with ours."""
    age = _engine.least_age_seconds(urls)
    return age is not None and time.time() - age < _start_of_process()


with contextlib.suppress(OSError):  # The script has yet to write in its working folder.
    for _folder in Path.cwd(), *Path.cwd().parents:
        _time_of_naming(str(_folder))
