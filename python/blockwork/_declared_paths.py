"""Watches the files beneath the paths in `rereadable=`, by what callbacks really open.

The engine stops comparing them once the blocks are loaded. To go on would refuse a job that has no more need of them.
"""

import contextlib
import os
import pathlib
import re
from collections.abc import Callable, Iterable
from typing import Any

from . import _identity, _task_files
from ._absent_chunks import walk

_WORD = re.compile(r"""[^\s'"<>|;=()&]+""")  # of a command


def _open_files() -> set[str]:
    """The real paths of this process's descriptors. A memory map of Python keeps one too."""
    paths = set()
    for descriptor in os.listdir(b"/proc/self/fd"):
        with contextlib.suppress(OSError):  # it was that of the listing
            paths.add(os.fsdecode(os.readlink(b"/proc/self/fd/" + descriptor)))
    return paths


def _is_same_inode(stamp: str, other: str) -> bool:
    return stamp.partition(" ")[0] == other.partition(" ")[0]


def _taken_from(paths: set[str]) -> set[str]:
    """Another thread may add to them meanwhile."""
    return {paths.pop() for _ in range(len(paths))}


class DeclaredPaths:
    """A file that a callback has opened must still be that of the launch when it returns, unless the job writes it.

    One that was not there at the launch must stay as a callback first found it.
    """

    counts_maps_as_written = True  # an assignment to one is not seen

    def __init__(self, files: _task_files.TaskFiles) -> None:
        self.roots: set[str] = set()  # with the targets of the links beneath them
        self._files = files
        self._launched: dict[str, str] = {}  # the stamp of each file, under its declared path and its real one
        self._own: set[str] = set()  # those that the script has open for writing
        self._opened: set[str] = set()
        self._held: set[str] = set()  # what earlier callbacks have left open
        self._named: dict[str, str | None] = {}  # by this callback's commands, with the stamp that each had then
        self._folders: set[str] = set()  # the real paths of those of the launch
        self._named_in_vain: set[str] = set()  # by this callback's commands, before there was anything by that name
        self._read_open_log: Callable[[], None] | None = None

    def prepare(self, declared: Iterable[Any], open_for_writing: Iterable[str], maps: set[str]) -> None:
        """`maps` are among those that are open for writing, but are input, and count as if they were declared."""
        paths = [_identity.absolute(one) for one in [*declared, *maps]
                 if isinstance(one, (str, os.PathLike)) and not _identity.is_url(one)]
        real_paths = {path: os.path.realpath(path) for path in paths}
        self.roots = {*paths, *real_paths.values()}
        for folder, _, names in (found for path in paths for found in walk(path)):
            self._folders.add(real_folder := os.path.realpath(folder))
            if os.path.islink(folder):
                self.roots.add(real_folder)
            for name in names:
                path = os.path.join(folder, name)
                real_paths[path] = os.path.realpath(path) if os.path.islink(path) else os.path.join(real_folder, name)
        own = {_task_files.stamp_of(path) for path in (open_for_writing if paths else ()) if path not in maps}
        self._launched, self._own = {}, set()
        for path, real_path in real_paths.items():
            if (stamp := _task_files.stamp_of(path)) and stamp in own:
                self._own |= {path, real_path}
            elif stamp:
                self._launched[path] = self._launched[real_path] = stamp
        self._held = self._launched.keys() & map(os.path.realpath, maps)

    def start_worker(self, read_open_log: Callable[[], None]) -> None:
        if self.roots:
            self._read_open_log = read_open_log
            _task_files.note_all_opens(self)

    def _is_beneath(self, path: str) -> bool:
        return path in self.roots or not self.roots.isdisjoint(map(str, pathlib.PurePath(path).parents))

    def note(self, path: str, is_written: bool | None) -> None:
        names = {_identity.normalised(path), os.path.realpath(path)}
        launched = {name for name in names if name in self._launched}
        if names & self._own or not (launched or any(map(self._is_beneath, names))):
            return
        if is_written and os.path.isdir(path) and self._folders.isdisjoint(names):  # a program has moved it here
            return self.note_placed(path)
        for name in launched or names:
            if is_written:
                self._files.note(name, is_written=True)
            elif launched:
                self._opened.add(name)
            else:
                self._files.note_chunk(name)

    def note_placed(self, path: str) -> None:
        folder, name = os.path.split(os.path.abspath(path))
        for place in {os.path.join(one, name) for one in (folder, os.path.realpath(folder))}:
            if self._is_beneath(place) or any(root.startswith(f"{place}/") for root in self.roots):
                self._files.note_placed(place)

    def note_program(self, command: Any, folder: Any) -> None:
        """A static program opens files unseen, but its command may name them."""
        for argument in command if isinstance(command, (list, tuple)) else [command]:
            with contextlib.suppress(OSError, TypeError, ValueError):  # the call itself will say what is wrong
                for word in {text := os.fsdecode(argument), *_WORD.findall(text)}:
                    if (path := os.path.abspath(os.path.join(os.fsdecode(folder or ""), word))) in self._launched:
                        self._named.setdefault(path, _task_files.stamp_of(path))
                    elif self._is_beneath(path) and not os.path.lexists(path):
                        self._named_in_vain.add(path)

    def _compare(self) -> None:
        opened = _taken_from(self._opened)
        for path in opened | self._held:
            now, then = _task_files.stamp_of(path), self._launched[path]
            # A handle still leads to a file that has been replaced.
            if now not in (then, None) and (path in opened or _is_same_inode(now, then)):
                self._files.note_second_version(path)
        if opened or self._held:
            self._held = (opened | self._held) & _open_files()
        for path in filter(os.path.islink, _taken_from(self._named_in_vain)):  # the hooks do not show new links
            self.note_placed(path)
        while self._named:
            path, before = self._named.popitem()
            if (now := _task_files.stamp_of(path)) not in (self._launched[path], None):
                self._files.note_named(path, is_written=now != before)

    def checked(self, callback: Callable[..., Any]) -> Callable[..., Any]:
        def call(*arguments: Any) -> Any:
            answer = callback(*arguments)
            if self._read_open_log:
                self._read_open_log()
                self._compare()
            return answer

        return call
