"""Watches the files beneath the paths in `rereadable=`, by what callbacks really open.

The engine stops comparing them once the blocks are loaded. To go on would refuse a job that has no more need of them.
"""

import os
from collections.abc import Callable, Iterable
from typing import Any

from . import _identity, _task_files


def _files_under(root: str) -> Iterable[str]:
    return [root, *(f"{folder}/{name}" for folder, _, names in os.walk(root) for name in names)]


class DeclaredPaths:
    """A file that a callback has opened must still be that of the launch when it returns, unless the job writes it."""

    counts_maps_as_written = True  # an assignment to one is not seen

    def __init__(self, files: _task_files.TaskFiles) -> None:
        self.roots: set[str] = set()
        self._files = files
        self._launched: dict[str, tuple[str, str]] = {}  # by each file's path, its root and its stamp
        self._opened: set[str] = set()
        self._read_open_log: Callable[[], None] | None = None

    def prepare(self, declared: Iterable[Any], open_for_writing: Iterable[str]) -> None:
        paths = [_identity.absolute(one) for one in declared
                 if isinstance(one, (str, os.PathLike)) and not _identity.is_url(one)]
        self.roots = {*paths, *map(os.path.realpath, paths)}
        own = set(map(_task_files.stamp_of, open_for_writing if paths else ()))
        self._launched = {path: (root, stamp) for root in sorted(self.roots) for path in _files_under(root)
                          if (stamp := _task_files.stamp_of(path)) and stamp not in own}

    def start_worker(self, read_open_log: Callable[[], None]) -> None:
        if self.roots:
            self._read_open_log = read_open_log
            _task_files.note_all_opens(self)

    def note(self, path: str, is_written: bool | None) -> None:
        if (path := os.path.abspath(path)) in self._launched:
            if not is_written:
                return self._opened.add(path)
            for name in {path, os.path.realpath(path)} & self._launched.keys():
                self._files.note_filled(self._launched[name][0], name)
            self._files.note(path, is_written=True)

    def note_placed(self, path: str) -> None:
        path = os.path.abspath(path)
        for root in self.roots:
            if f"{path}/".startswith(f"{root}/") or root.startswith(f"{path}/"):
                self._files.note_filled(root, path)

    def note_program(self) -> None:
        pass

    def checked(self, callback: Callable[..., Any]) -> Callable[..., Any]:
        def call(*arguments: Any) -> Any:
            answer = callback(*arguments)
            if self._read_open_log:
                self._read_open_log()
                while self._opened:
                    if _task_files.stamp_of(path := self._opened.pop()) not in (self._launched[path][1], None):
                        self._files.note_second_version(path)
            return answer

        return call
