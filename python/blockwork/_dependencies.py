"""What decides a job's answer but cannot be in its fingerprint: the files, folders, modules and variables of the
environment that callbacks look up as they run, and whatever else may differ between the machines of one job.

The engine keeps these on each host, and has them compared before it goes on with saved work.
"""

import contextlib
import fnmatch
import hashlib
import importlib.util
import json
import os
import re
import stat
import sys
import time
import urllib.parse
import zlib
from collections.abc import Container, Iterable, Iterator, Mapping
from typing import Any

from . import _code, _engine, _identity

# A larger file counts by its size and times, unless the script has just written it, and so may do so again.
_MAX_HASHED_BYTES = 1 << 20
_MAX_HASHED_BYTES_IF_RECENT = 1 << 30
# These describe the machine, as do the hidden folders of the home directory, which hold caches and keys.
_SYSTEM_FOLDERS = re.compile(r"/(proc|sys|dev(?!/shm)|etc|run|lib|usr/lib|usr/lib64|usr/share)(/|$)")
_PLACEMENT_VARIABLES = re.compile(r"TMPDIR|HOSTNAME|\w+_NUM_THREADS|BLOCKWORK_\w+|SLURM(?!_ARRAY_TASK)\w+")
_WRAPPERS_OF_ENVIRON = {"os", "collections.abc", "_collections_abc", "posixpath"}
# These libraries open files in C, which raises no event. But each path passes through this function.
_TAKERS_OF_PATHS = {"netCDF4._netCDF4": "_tostr", "h5py._hl.files": "filename_encode"}
_EVENTS = {"open", "import", "ctypes.dlopen", "os.listdir", "os.scandir", "os.rename", "os.remove", "os.mkdir",
           "glob.glob/2", "pathlib.Path.glob", "sqlite3.connect"}


def _hash_of(value: Any) -> str:
    """The environment may hold secrets."""
    return hashlib.sha256(ascii(value).encode()).hexdigest()[:32]


def checksum_of_file(path: str) -> int:
    checksum = 0
    with open(path, "rb") as file:
        while part := file.read(1 << 20):
            checksum = zlib.crc32(part, checksum)
    return checksum


def _state_of_file(path: str, about: os.stat_result, is_recent: bool) -> list:
    is_hashed = about.st_size <= (_MAX_HASHED_BYTES_IF_RECENT if is_recent else _MAX_HASHED_BYTES)
    checksum = checksum_of_file(path) if is_hashed else None
    return [about.st_size, about.st_mtime_ns, about.st_ctime_ns, checksum, is_recent]


def _is_same_file(path: str, size: int, modified: int, changed: int, checksum: int | None, was_recent: bool) -> bool:
    try:
        about = os.stat(path)
        is_untouched = (about.st_mtime_ns, about.st_ctime_ns) == (modified, changed)
        return about.st_size == size and (is_untouched or (checksum is not None and checksum_of_file(path) == checksum))
    except OSError:
        return was_recent  # the script had made it in a temporary folder


def _names_in(folder: str, pattern: str = "*") -> str | None:
    with contextlib.suppress(OSError):
        names = [name for name in os.listdir(folder) if not name.startswith(".")]
        return _hash_of(sorted(fnmatch.filter(names, pattern)))
    return None


def _folders_above(path: str) -> list[str]:
    return [path.rsplit("/", depth)[0] for depth in range(1, path.count("/"))]


def _is_searched(folder: str) -> bool:
    """Every import lists these, and logs and results pile up in them."""
    return folder in map(os.path.abspath, ["", *sys.path])


def _entry(kind: str, key: str, value: Any) -> tuple[str, str]:
    return json.dumps([kind, key]), json.dumps(value)


class _Listed(str):
    """The name of a variable, from a loop over the whole environment. Copying that is no use of each one."""


class Dependencies:
    """Those of one launch of a job.

    Args:
        values: by a name for messages, the digests that a resume must match but machines need not.
        uncompared: names what could not be described at all.
        watched: the files and folders that the fingerprint covers already.
        imported: the modules that callbacks import.
        left_out: the names of files and variables to pass over.
    """

    def __init__(self, values: Mapping[str, str], uncompared: Iterable[str], watched: Iterable[str],
                 imported: set[str], left_out: Container[str]) -> None:
        self.uncompared = ", ".join(uncompared)
        self._values, self._watched, self._imported, self._left_out = values, set(watched), imported, left_out
        self._opened_in_c: set[Any] = set()
        self._opened_for_both: set[str] = set()
        self._environment = dict(os.environ)  # a worker's own differs
        self.launched_ns = time.time_ns()
        self._began_ns = self.launched_ns - int((_identity.age_of_process_seconds() + 1) * 1e9)
        self._hidden_in_home = os.path.join(os.path.expanduser("~"), ".")
        self._seen: set[tuple[str, str]] = set()
        # Callbacks reach more code than the fingerprint's walk meets, by way of libraries.
        files = _code.loaded_files()
        self._packages = {found[1]: found[0] for found in map(_code.installed_package, files.values()) if found}
        self.at_start = dict([*(_entry("value", name, value) for name, value in values.items()),
                              *(_entry("package", name, [folder, _code.version_in(folder, name)])
                                for name, folder in self._packages.items() if name != __package__)])

    def find_change(self, earlier: Iterable[tuple[str, str]]) -> str:
        entries = [(*json.loads(name), json.loads(value)) for name, value in earlier]
        written = {key for kind, key, _ in entries if kind == "written"}  # by the job, so they are not its input
        for kind, key, value in entries:
            if kind in ("absent file", "pattern") and written.intersection(_folders_above(key)[:value[0]]):
                continue  # the job may have made the new file
            if key not in written and not self._is_same(kind, key, value):
                return ascii(key if kind == "value" else f"the {kind} {key}")[1:-1]
        if now := {key for kind, key, _ in entries if kind == "value"} ^ self._values.keys():
            return min(now)
        return ""

    def _is_same(self, kind: str, key: str, value: Any) -> bool:
        if kind == "package":
            folder = self._packages.get(key, value[0])
            return _code.version_in(folder, key) == value[1] or _code.version_of(key) == value[1]
        if kind == "environment variable":
            return _hash_of(self._environment.get(key)) == value
        if kind == "absent file":
            return not os.path.exists(key)
        if kind == "pattern":
            return _names_in(*os.path.split(key)) == value[1]
        if kind == "folder":
            return _names_in(key) in (value[0], None if value[1] else value[0])
        return _is_same_file(key, *value) if kind == "file" else self._values.get(key) == value

    def start_worker(self) -> None:
        """Notes from now on what this process looks up."""
        def on_event(event: str, arguments: tuple) -> None:
            if event in _EVENTS:
                with contextlib.suppress(OSError, ValueError):  # the call itself will say what is wrong
                    self._on_event(event, arguments)

        class Environment(type(os.environ)):  # type: ignore[misc]
            def __getitem__(_, name: str) -> str:
                if type(name) is str:
                    self._on_variable(name, sys._getframe(1))
                return super().__getitem__(name)

            def __iter__(_) -> Iterator[str]:
                return map(_Listed, super().__iter__())

        os.environ.__class__ = Environment
        sys.addaudithook(on_event)
        for module, function in _TAKERS_OF_PATHS.items():
            if module.partition(".")[0] in sys.modules.keys() | self._imported:
                with contextlib.suppress(ImportError, AttributeError):  # tests/python/test_resuming.py would notice
                    self._watch(importlib.import_module(module), function)

    def _watch(self, module: Any, name: str) -> None:
        def noting(path: Any, *others: Any, function: Any = getattr(module, name)) -> Any:
            if isinstance(path, (str, bytes, os.PathLike)):
                self._opened_in_c.add(path)
            return function(path, *others)

        setattr(module, name, noting)

    def before_saving(self) -> None:
        """By now it shows which files that were opened in C, or for both, have been written, and so are no input."""
        while self._opened_for_both:
            with contextlib.suppress(OSError):
                if os.stat(path := self._opened_for_both.pop()).st_ctime_ns > self.launched_ns:
                    self._on_write(path)
                else:
                    self._on_read("file", path)
        while self._opened_in_c:
            with contextlib.suppress(OSError, ValueError):
                path = os.path.abspath(os.fsdecode(self._opened_in_c.pop()))
                if ("absent file", path) in self._seen and os.path.exists(path):
                    self._on_write(path)
                self._on_read("file", path)

    def _is_new(self, kind: str, key: str) -> bool:
        is_new = (kind, key) not in self._seen
        self._seen.add((kind, key))
        return is_new and key not in self._left_out and os.path.basename(key) not in self._left_out

    def _on_variable(self, name: str, frame: Any) -> None:
        """Libraries read many that only describe the machine."""
        while frame.f_back and frame.f_globals.get("__name__") in _WRAPPERS_OF_ENVIRON:
            frame = frame.f_back
        if (_code.is_analysts(frame.f_globals.get("__name__", "")) and self._is_new("environment variable", name)
                and not _PLACEMENT_VARIABLES.fullmatch(name)):
            _engine.note_dependency(*_entry("environment variable", name, _hash_of(self._environment.get(name))))

    def _on_event(self, event: str, arguments: tuple) -> None:
        given = arguments[event in ("import", "os.rename")]
        if not isinstance(given, (str, bytes, os.PathLike)):  # such as a descriptor
            return
        if event == "sqlite3.connect" and os.fsdecode(given).startswith("file:"):
            given = urllib.parse.unquote(urllib.parse.urlsplit(os.fsdecode(given)).path) or ":memory:"
        path = os.path.abspath(os.fsdecode(given))
        mode = arguments[2] & (os.O_ACCMODE | os.O_CREAT | os.O_TRUNC | os.O_APPEND) if event == "open" else 0
        if event in ("os.listdir", "os.scandir"):
            if not _is_searched(path) and not sys._getframe(2).f_code.co_filename.startswith("<frozen importlib"):
                self._on_read("folder", path)
        elif event == "pathlib.Path.glob":
            self._on_pattern(os.path.join(path, arguments[1]))
        elif event == "glob.glob/2":
            self._on_pattern(os.path.abspath(os.path.join(os.fsdecode(arguments[2] or ""), os.fsdecode(given))))
        elif event == "sqlite3.connect" or (mode == os.O_RDWR and os.path.isfile(path)):  # as np.memmap does unasked
            self._opened_for_both.add(path)
        elif event.startswith("os.") or mode & os.O_ACCMODE:
            self._on_write(path)
        elif "/__pycache__/" not in path:
            self._on_read("file", path)
        elif path.endswith(".pyc"):
            self._on_read("file", importlib.util.source_from_cache(path))

    def _on_write(self, path: str) -> None:
        for written in path, os.path.dirname(path):
            if self._is_new("written", written) and os.path.exists(written):
                _engine.note_dependency(*_entry("written", written, None))

    def _on_pattern(self, path: str) -> None:
        """Elsewhere the whole folder's listing counts."""
        folder, pattern = os.path.split(path)
        if _is_searched(folder) and not _code.is_standard(path) and self._is_new("pattern", path):
            _engine.note_dependency(*_entry("pattern", path, [1, _names_in(folder, pattern)]))

    def _on_read(self, kind: str, path: str) -> None:
        if not self._is_new(kind, path):
            return
        if found := _code.installed_package(path):
            folder, name = found
            if name.isidentifier() and name not in self._packages and self._is_new("package", name):
                self._packages[name] = folder
                _engine.note_dependency(*_entry("package", name, [folder, _code.version_in(folder, name)]))
            return
        if _code.is_standard(path) or _SYSTEM_FOLDERS.match(path) or path.startswith(self._hidden_in_home):
            return
        if any(path.rsplit("/", depth)[0] in self._watched for depth in range(path.count("/"))):
            return
        try:
            about = os.stat(path)
        except FileNotFoundError:  # the entry says how far up its first folder is that exists
            self._seen.add(("absent file", path))
            absent_folders = sum(not os.path.exists(folder) for folder in _folders_above(path))
            _engine.note_dependency(*_entry("absent file", path, [absent_folders + 1]))
            return
        is_recent = about.st_ctime_ns > self._began_ns
        if about.st_ctime_ns > self.launched_ns:  # the job has made it
            return
        if kind == "folder":
            _engine.note_dependency(*_entry(kind, path, [_names_in(path), is_recent]))
        elif stat.S_ISREG(about.st_mode):
            _engine.note_dependency(*_entry(kind, path, _state_of_file(path, about, is_recent)))
