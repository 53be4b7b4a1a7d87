"""Watches the files that tasks of Dask open for themselves, as those of `dask.delayed` do. No graph names those.

Each is stamped whenever it is opened, and once more when all has been read. Two stamps mean two versions, unless a task
has written the file, as it may a cache. The stamps are also saved with the blocks' states, so that they outlive a host.
"""

import contextlib
import fcntl
import functools
import itertools
import json
import os
import pathlib
import re
import stat
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from typing import IO, Any

from ._errors import BadInput
from ._imports import when_imported
from ._open_log import OpenLog

# These libraries open files in C, which raises no event. But each path passes through this function.
TAKERS_OF_PATHS = {"netCDF4._netCDF4": "_tostr", "h5py._hl.files": "filename_encode"}
_WRITTEN, _CHANGED = "written", "changed"  # in place of a stamp
_PLACED = "placed"  # likewise: a task has put a link or a folder there, so the name may lead to one file after another
_INHERITED = "inherited "  # before the size and time in a stamp that came with a saved state
_REMOTE = "remote "  # before the digest of a part of an object in a store, which is the same for all hosts
_BY_PROGRAMS = "/<as named in commands>"  # after a path, a name under which only such uses of the file are noted
_STARTS_OF_PROGRAMS = {"subprocess.Popen", "os.system", "os.posix_spawn"}
_CLOCK_OF_FILES = 5  # CLOCK_REALTIME_COARSE

_noting: list[Any] = []  # the TaskFiles whose tasks are running, and a worker's DeclaredPaths
_of_worker: "TaskFiles | None" = None
_unsaved: set[tuple[str, str]] = set()  # what this worker has noted since it last saved a state


def is_said_to_be_unchanged() -> bool:
    """As in the launcher: see launcher/dependencies.hpp."""
    return os.environ.get("BLOCKWORK_UNCHANGED") == "1"


def may_open_files(value: Any) -> bool:
    """Whether it is lazy, and its cells come from other than arrays that the script has opened."""
    is_collection = str(type(value).__module__).startswith(("xarray.", "dask.array.", "dask.delayed"))
    graph = value.__dask_graph__() if is_collection and hasattr(type(value), "__dask_graph__") else None
    if not hasattr(graph, "dependencies"):
        return False
    roots = [str(name) for name, below in graph.dependencies.items() if not below]
    return not (any(name.startswith("original-") for name in roots)
                and all(name.startswith(("original-", "array-", "xarray-")) for name in roots))


def stamp_of(path: str) -> str | None:
    """None if there is no such file, so that a task may remove what it has read. A new link leaves it as it is."""
    with contextlib.suppress(OSError, ValueError):
        if stat.S_ISREG((about := os.stat(path)).st_mode):
            return f"{about.st_ino} {about.st_size} {about.st_mtime_ns}"
    return None


def _has_changed_since(path: str, time_ns: int, follows: bool = True) -> bool:
    with contextlib.suppress(OSError, ValueError):
        return max(os.lstat(path).st_ctime_ns, os.stat(path, follow_symlinks=follows).st_ctime_ns) >= time_ns
    return False


def note(path: Any, is_written: bool | None, is_placed: bool = False, is_map: bool = False) -> None:
    """`is_written` is None if the mode is not known."""
    if _noting and isinstance(path, (str, bytes, os.PathLike)):
        with contextlib.suppress(OSError):  # the working directory is gone
            path = os.path.join(os.getcwd(), os.fsdecode(path))
            for files in set(_noting):
                if is_placed:
                    files.note_placed(path)
                else:
                    files.note(path, files.counts_maps_as_written if is_map else is_written)


def _on_event(event: str, arguments: tuple) -> None:
    if _noting and event == "open":
        mode = arguments[2] & (os.O_ACCMODE | os.O_CREAT | os.O_TRUNC | os.O_APPEND)
        is_map = mode == os.O_RDWR and sys._getframe(1).f_code.co_filename.endswith("memmap.py")  # which does unasked
        note(arguments[0], is_written=mode != os.O_RDONLY, is_map=is_map)
    elif _noting and event in ("os.utime", "sqlite3.connect"):
        note(arguments[0], is_written=True)
    elif _noting and event in ("os.rename", "os.link", "os.symlink"):
        note(arguments[1], is_written=True, is_placed=event != "os.rename" or os.path.isdir(arguments[0]))
    elif _noting and event in _STARTS_OF_PROGRAMS:
        for files in set(_noting):
            files.note_program(arguments[0] if event == "os.system" else arguments[1],
                               arguments[2] if event == "subprocess.Popen" else None)
    elif _noting and event == "ctypes.dlsym":
        _scripts_open_log.watch_new_libraries()


@functools.cache
def _install_hooks() -> None:
    def watch(name: str, module: Any) -> None:
        def noting(path: Any, *others: Any) -> Any:
            latest.path = path
            note(path, None)
            return plain(path, *others)

        if plain := getattr(module, name, None):  # tests/python/test_resuming.py would notice
            setattr(module, name, noting)

    def watch_writes(name: str, is_written: Callable[..., bool], module: Any) -> None:
        def noting(*arguments: Any, **keywords: Any) -> Any:
            if is_written(*arguments):
                note(vars(latest).pop("path", None), is_written=True)
            return plain(*arguments, **keywords)

        if plain := getattr(module, name, None):  # tests/python/test_changed_input.py would notice
            setattr(module, name, noting)

    latest = threading.local()
    sys.addaudithook(_on_event)
    for module, name in TAKERS_OF_PATHS.items():
        when_imported(module, functools.partial(watch, name))
    # Each library calls this next, netCDF4 only if it creates the file.
    when_imported("netCDF4._netCDF4", functools.partial(watch_writes, "_set_default_format", lambda *_: True))
    when_imported("h5py._hl.files", functools.partial(watch_writes, "make_fid", lambda _, mode, *rest: mode != "r"))


def note_all_opens(watcher: Any) -> None:
    """From now on, whether or not a task is running."""
    _install_hooks()
    _noting.append(watcher)


class _ScriptsOpenLog:
    """Shows what compiled code and other programs open while the script computes, on however many threads."""

    def __init__(self) -> None:
        self._lock, self._users = threading.RLock(), 0
        self._log: OpenLog | None = None

    def __enter__(self) -> None:
        with self._lock:
            self._users += 1

    def __exit__(self, *_: Any) -> None:
        with self._lock:
            self._users -= 1
            if self._log and not self._users:
                self._log.close()
                self._log = None

    def watch_new_libraries(self) -> None:
        if log := self._log:
            log.watch_new_libraries()

    def read(self) -> None:
        """The first call opens it, so a script that computes nothing gets no hooks."""
        with self._lock, contextlib.suppress(OSError):
            if self._users and not OpenLog.is_in_use:
                self._log = OpenLog()
            for use, path, target in self._log.take() if self._log else ():
                if use != "v":
                    note(target if target and not os.path.exists(path) else path, is_written=use != "r")


_scripts_open_log = _ScriptsOpenLog()
os.register_at_fork(after_in_child=_scripts_open_log.__init__)  # another thread may hold its lock


def new_log() -> IO[bytes]:
    """The workers of a host append to it, so that what one has read is known after its death."""
    log = open(os.memfd_create("blockwork-task-files"), "r+b", buffering=0)
    fcntl.fcntl(log, fcntl.F_SETFL, os.O_APPEND)
    return log


def _entries_in(log: IO[bytes]) -> Iterator[tuple[str, str]]:
    offset = 0
    while lines := os.pread(log.fileno(), 1 << 20, offset).rpartition(b"\n")[0]:
        offset += len(lines) + 1
        for line in filter(None, lines.split(b"\n")):
            with contextlib.suppress(ValueError):  # its worker was killed as it wrote
                yield json.loads(line)


def with_unsaved(saved: str) -> str:
    """The engine calls this with the entries that a state has, before it saves that."""
    if not _unsaved:
        return saved
    entries = set(map(tuple, json.loads(saved or "[]")))
    while _unsaved:
        path, stamp = _unsaved.pop()
        entries.add((path, stamp if stamp.startswith((_WRITTEN, _PLACED, _REMOTE)) else _as_inherited(stamp)))
    return json.dumps(sorted(entries))


def inherit(saved: str) -> None:
    """And this with those of a state that it has restored."""
    if _of_worker:
        for path, stamp in json.loads(saved):
            if not (stamp.startswith(_REMOTE) and is_said_to_be_unchanged()):
                _of_worker._keep(path, stamp)


def _as_inherited(stamp: str) -> str:
    """Not all mounts keep inodes."""
    return _INHERITED + stamp.partition(" ")[2]


class TaskFiles:
    """Those of one job, or of one copy."""

    counts_maps_as_written = False

    def __init__(self) -> None:
        self._entries: set[tuple[str, str]] = set()  # paths and stamps. A worker begins with those of the script.
        self._log: IO[bytes] | None = None
        self._read_open_log: Callable[[], None] = _scripts_open_log.read
        self._running: set[Any] = set()
        self._unstamped: list[tuple[str, set[Any]]] = []  # each with the tasks of which one has opened it
        self._first_program_ns: int | None = None  # in what the script itself is computing
        self._launched_ns = 0
        self._not_written: tuple[Any, tuple[str, ...]] = None, ()

    def note(self, path: str, is_written: bool | None) -> None:
        if is_written is None and self._log is None:  # only a worker learns the mode later, so the task must end first
            self._unstamped.append((path, self._running.copy()))
        elif is_written:
            self._add(path, _WRITTEN)
        elif not (self._first_program_ns and _has_changed_since(path, self._first_program_ns)):
            for name in {path, os.path.realpath(path) if os.path.islink(path) else path}:  # the link may be a task's
                if stamp := stamp_of(name):
                    self._add(name, stamp)

    def note_chunk(self, path: str) -> None:
        """One of Zarr that is absent is read too, as the fill value."""
        self._add(path, stamp_of(path) or "absent")

    def note_remote(self, path: str, digest: str) -> None:
        """`path` is a URL with a slash before it, and a last name in angle brackets for the part that was read."""
        self._add(path, _REMOTE + digest)

    def remote_paths(self) -> set[str]:
        """Those that this worker has read or inherited, and has not written."""
        entries = self._entries.copy()
        return {path for path, stamp in entries
                if stamp.startswith(_REMOTE) and (os.path.dirname(path), _PLACED) not in entries}

    def paths_of_host(self) -> Iterable[str]:
        return self._stamps().keys()

    def note_second_version(self, path: str) -> None:
        """Of a file that differs from that of the launch."""
        self._add(path, "launched")
        self.note_chunk(path)

    def note_placed(self, path: str) -> None:
        self._add(path, _PLACED)

    def note_named(self, path: str, is_written: bool) -> None:
        """A command has named a file that differs from that of the launch. What such a program seems to have written
        excuses only this use, since the write may have been another's."""
        (self.note_placed if is_written else self.note_second_version)(path + _BY_PROGRAMS)

    def note_program(self, command: Any, folder: Any) -> None:
        """A static program writes unseen. So the script stamps no version that one may have made."""
        if self._log is None and self._first_program_ns is None:
            self._first_program_ns = time.clock_gettime_ns(_CLOCK_OF_FILES)

    def note_changed(self, path: str) -> None:
        """As another host has found."""
        self._keep(path, _CHANGED)

    def _add(self, path: str, stamp: str) -> None:
        if self._log:  # even if it is known, since the state that had it may have been rolled back
            _unsaved.add((path, stamp))
        self._keep(path, stamp)

    def _keep(self, path: str, stamp: str) -> None:
        if (path, stamp) not in self._entries:
            self._entries.add((path, stamp))
            if self._log:
                self._log.write(f"\n{json.dumps([path, stamp])}\n".encode())

    def _start(self, *_: Any) -> None:
        self._read_open_log()
        _noting.append(self)

    def _after_task(self, key: Any, *_: Any) -> None:
        if self._log is None and key is not None:  # the file is stamped only now, and a mean may take hours
            self._read_open_log()
        self._running.discard(key)
        for entry in self._unstamped[:]:
            if entry[1].isdisjoint(self._running):
                self._unstamped.remove(entry)
                self.note(entry[0], False)

    def _finish(self, *_: Any) -> None:
        try:
            self._read_open_log()
        finally:
            _noting.remove(self)
        self._running.clear()
        self._after_task(None)
        self._first_program_ns = None

    @contextlib.contextmanager
    def noting(self) -> Iterator[None]:
        """For whatever Dask computes meanwhile in the script."""
        with _scripts_open_log, self._callback():
            yield

    def _callback(self) -> Any:
        from dask.callbacks import Callback

        _install_hooks()
        return Callback(start=self._start, pretask=lambda key, *_: self._running.add(key), posttask=self._after_task,
                        finish=self._finish)

    def start_worker(self, log: IO[bytes], read_open_log: Callable[[], None], launched_ns: int,
                     has_tasks: bool) -> None:
        """`read_open_log` calls `note` for what compiled code and other programs have opened."""
        global _of_worker
        _of_worker, self._log, self._read_open_log, self._launched_ns = self, log, read_open_log, launched_ns
        if has_tasks:  # or Dask may not even be installed
            self._callback().register()

    def _stamps(self) -> dict[str, set[str]]:
        stamps: dict[str, set[str]] = {}
        for path, stamp in [*self._entries, *(_entries_in(self._log) if self._log else ())]:
            stamps.setdefault(path, set()).add(stamp)
        return stamps

    def not_written(self, paths: tuple[str, ...]) -> tuple[str, ...]:
        """Those that no worker of this host has written. Each block asks, so the answer is kept."""
        assert self._log is not None
        key = paths, os.fstat(self._log.fileno()).st_size
        if paths and self._not_written[0] != key:
            self._not_written = key, tuple(itertools.filterfalse(_is_written_by(self._stamps()), paths))
        return paths and self._not_written[1]

    def find_change(self, may_be_input: Callable[[str], bool]) -> str:
        """Gives a path, or nothing."""
        return min(self.find_changes(may_be_input), default="")

    def find_changes(self, may_be_input: Callable[[str], bool]) -> tuple[str, ...]:
        """Call it once all has been read. Another host may yet say that the job wrote them."""
        stamps = self._stamps()
        is_of_tasks = _is_written_by(stamps)

        def has_two_versions(path: str, seen: set[str]) -> bool:
            """Another host may have a copy of its own, and a resume has been compared already. So an inherited stamp
            counts only for a file that has changed since this launch."""
            now, inherited = stamp_of(path), {stamp for stamp in seen if stamp.startswith(_INHERITED)}
            return len({*seen, now} - inherited - {None}) > 1 or bool(
                now and inherited - {_as_inherited(now)} and any(
                    _has_changed_since(str(one), self._launched_ns, follows=one is path)
                    for one in [path, *filter(os.path.islink, pathlib.PurePath(path).parents)]))

        return tuple(sorted({os.path.abspath(path) for path, seen in stamps.items() if _CHANGED in seen or (
            _WRITTEN not in seen and has_two_versions(path, seen)
            and not is_of_tasks(path) and may_be_input(os.path.abspath(path).removesuffix(_BY_PROGRAMS)))}))


def _is_written_by(stamps: dict[str, set[str]]) -> Callable[[str], bool]:
    written = {os.path.realpath(path) for path, seen in stamps.items() if _WRITTEN in seen}
    placed = {os.path.abspath(path) for path, seen in stamps.items() if _PLACED in seen}

    def is_written(path: str) -> bool:
        name = pathlib.PurePath(os.path.abspath(path))
        return not placed.isdisjoint(map(str, [name, *name.parents])) or (
            os.path.realpath(path.removesuffix(_BY_PROGRAMS)) in written)

    return is_written


def refuse_if_changed(path: str) -> None:
    if path:
        name = re.sub(r"^/(\w+):/", r"\1://", re.sub(r"/<[^/]*>$", "", path))
        raise BadInput(f"{name}, which a task or a callback reads, changed while it was in use: start a new job")
