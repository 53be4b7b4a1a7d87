"""What decides a job's answer but cannot be in its fingerprint: the files, folders, modules and variables of the
environment that callbacks look up as they run, and whatever else may differ between the machines of one job.

The engine keeps these on each host, and has them compared before it goes on with saved work.
"""

import contextlib
import functools
import glob
import hashlib
import importlib.util
import json
import linecache
import os
import re
import stat
import sys
import time
import urllib.parse
import zlib
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from typing import Any

from . import _code, _engine, _identity, _listings
from ._open_log import OpenLog

# A larger file counts by its size and times, unless the script has just written it, and so may do so again.
_MAX_HASHED_BYTES = 1 << 20
_MAX_HASHED_BYTES_IF_RECENT = 1 << 30
# These describe the machine, as do the hidden folders of the home directory, which hold caches and keys.
_SYSTEM_FOLDERS = re.compile(r"/(proc|sys|dev(?!/shm)|etc|run|(usr/)?(s?bin|lib|lib64|libexec)|usr/share|"
                             r"var/(cache|lib|log|run|spool)|tmp/(krb5cc|x509up)_\w+)(/|$)")
_PLACEMENT_VARIABLES = re.compile(r"TMPDIR|HOSTNAME|\w+_NUM_THREADS|BLOCKWORK_\w+|SLURM(?!_ARRAY_TASK)\w+")
# What libraries read to learn about the machine, the login, the batch system or their keys.
_SESSION_VARIABLES = re.compile(
    r"(PBS|LSB|LSF|SGE|FLUX|OMPI|PMIX?|I_MPI|MPI|UCX|OMP|KMP|MKL|NUMBA|CUDA|ROCR|HIP|SSH|XDG|DBUS|LC|LD|CONDA|JPY|"
    r"JUPYTER|PYTEST|ASAN|AWS|AZURE|GOOGLE)_\w+|\w*(PATH|HOME|DISPLAY|TERM|COLOR|PROXY|TOKEN|SECRET|PASSWORD|CACHE|"
    r"THREADS|CPU|JOB|HOST)\w*|PYTHON\w*|(OLD)?PWD|USER(NAME)?|LOGNAME|SHELL|LANG(UAGE)?|COLUMNS|LINES|TE?MP|"
    r"TMUX|NSLOTS|VIRTUAL_ENV|MPLBACKEND|MPLCONFIGDIR|\w*TE?MP_?(DIR|FOLDER)|KRB5\w+|_", re.I)
_WRAPPERS = {"os", "collections.abc", "_collections_abc", "posixpath", "genericpath", "pathlib", "pathlib._abc",
             "pathlib._local"}
# These libraries open files in C, which raises no event. But each path passes through this function.
_TAKERS_OF_PATHS = {"netCDF4._netCDF4": "_tostr", "h5py._hl.files": "filename_encode"}
_EVENTS = {"open", "import", "ctypes.dlopen", "os.listdir", "os.scandir", "os.rename", "os.remove", "os.mkdir",
           "os.link", "os.symlink", "glob.glob/2", "pathlib.Path.glob", "sqlite3.connect", "tempfile.mkstemp",
           "tempfile.mkdtemp"}
_EVENTS_OF_NATIVE_CODE = {"ctypes.dlsym", "os.posix_spawn", "os.system", "subprocess.Popen"}
_REMARKS = {"scratch", "signal", "written series"}  # kinds of note that say how to compare the others
_ANY_TEMPORARY_NAME = "<temporary>"  # not "#", which is the series of input that is named by its year, say
_TESTS_OF_PRESENCE = {"exists", "lexists", "isfile", "isdir", "islink", "is_file", "is_dir", "is_symlink"}

# What callbacks have looked for since the last save, and whether they asked only for its presence.
_looked_for: dict[tuple[str, bool], None] = {}


def may_vote(callback: Callable[..., Any]) -> Callable[..., Any]:
    """A yes or a no, from a condition or for a merge, is how a job decides whether to go on. For that it may look for a
    file as it may at a clock."""
    def voting(*arguments: Any) -> Any:
        count = len(_looked_for)
        if type(answer := callback(*arguments)) is bool:
            while len(_looked_for) > count:
                _looked_for.popitem()
        return answer

    return voting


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


def _contents_without(place: str, path: str) -> int:
    """A checksum of a temporary file. A namelist, say, may hold the name of its folder, which is new in each launch."""
    if os.path.getsize(path) > _MAX_HASHED_BYTES:
        return checksum_of_file(path)
    with open(path, "rb") as file:
        return zlib.crc32(file.read().replace(os.fsencode(place), b"\0"))


def _caller(frame: Any) -> tuple[Any, str]:
    """The first frame from this one up that is no mere wrapper, and the name of the function that it has called."""
    called = ""
    while frame.f_back and frame.f_globals.get("__name__") in _WRAPPERS:
        frame, called = frame.f_back, frame.f_code.co_name
    return frame, called


def _is_analysts(frame: Any) -> bool:
    return _code.is_analysts(frame.f_globals.get("__name__", ""))


def _is_waiting(frame: Any) -> bool:
    """As in `while not os.path.exists("go")`, where the answer decides only when the callback goes on."""
    return linecache.getline(frame.f_code.co_filename, frame.f_lineno or 0).lstrip().startswith("while ")


def _is_there(path: str, access: Any = os.access) -> bool:
    return access(path, os.F_OK)


@functools.lru_cache(maxsize=4096)
def _is_jobs_directory(folder: str) -> bool:
    return os.path.exists(f"{folder}/noted-dependencies") and not _is_searched(folder)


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
        settings: by their names, the digests of those that the analyst's code puts into packages.
        temporary: by the variable that holds it, the path of each temporary file or folder of the script.
    """

    def __init__(self, values: Mapping[str, str], uncompared: Iterable[str], watched: Iterable[str],
                 imported: set[str], left_out: Container[str], settings: Mapping[str, str],
                 temporary: Mapping[str, str]) -> None:
        self.uncompared = ", ".join(uncompared)
        self._values, self._watched, self._imported, self._left_out = values, set(watched), imported, left_out
        self._opened_in_c: set[Any] = set()
        self._opened_for_both: set[str] = set()
        self._settings, self._temporary = settings, temporary
        self._first_looks: dict[str, bool] = {}  # whether each path was there
        self._open_log: OpenLog | None = None
        self._environment = dict(os.environ)  # a worker's own differs
        self.launched_ns = time.time_ns()
        self._began_ns = self.launched_ns - int((_identity.age_of_process_seconds() + 1) * 1e9)
        self._first_line_ns = self._began_ns + 1_020_000_000  # Python takes longer than 20 ms to start
        self._hidden_in_home = os.path.join(os.path.expanduser("~"), ".")
        self._scratch = os.path.abspath(os.environ.get("TMPDIR") or "/tmp")
        self._made_by_tempfile: set[str] = set()
        self._seen: set[tuple[str, str]] = set()
        # Callbacks reach more code than the fingerprint's walk meets, by way of libraries.
        files = _code.loaded_files()
        self._packages = {found[1]: found[0] for found in map(_code.installed_package, files.values()) if found}
        self.at_start = dict([*(_entry("value", name, value) for name, value in values.items()),
                              *(_entry("setting", name, value) for name, value in settings.items()),
                              *(_entry("package", name, [folder, _code.version_in(folder, name)])
                                for name, folder in self._packages.items() if name != __package__)])

    def find_change(self, earlier: Iterable[tuple[str, str]]) -> str:
        entries = [(*json.loads(name), json.loads(value)) for name, value in earlier]
        written = {key for kind, key, _ in entries if kind == "written"}  # by the job, so they are not its input
        made = {key for kind, key, _ in entries if kind == "written series"}
        made |= {folder for path in made for folder in _folders_above(path)}
        signals = {key for kind, key, _ in entries if kind == "signal"}  # they come and go while the job runs
        scratches = {key for kind, key, _ in entries if kind == "scratch"}
        for kind, key, value in entries:
            if kind in ("folder", "pattern"):
                listing, holds_output, is_recent = value
                folder, path = (key, f"{key}/*") if kind == "folder" else (os.path.dirname(key), key)
                holds_output |= path == f"{folder}/*" and folder in written
                is_same = _listings.is_same(path, listing, holds_output, made) or (
                    is_recent and not os.path.exists(folder))  # the script had made it in a temporary folder
            elif kind in ("absent file", "entry") and (key in signals or _listings.series_of(key) in made):
                continue
            else:
                place = self._in_this_launch(key, scratches) if kind in ("file", "entry") else key
                is_same = kind in _REMARKS or key in written or self._is_same(kind, place, value)
            if not is_same:
                return ascii(key if kind == "value" else f"the {kind} {key}")[1:-1]
        if now := {key for kind, key, _ in entries if kind == "value"} ^ self._values.keys():
            return min(now)
        return ""

    def _in_this_launch(self, path: str, scratches: Iterable[str]) -> str:
        """A batch system gives each launch its own TMPDIR, and removes the last one."""
        for scratch in scratches:
            if f"{path}/".startswith(f"{scratch}/") and not os.path.exists(scratch):
                return self._scratch + path.removeprefix(scratch)
        return path

    def _is_same(self, kind: str, key: str, value: Any) -> bool:
        if kind == "package":
            folder = self._packages.get(key, value[0])
            return _code.version_in(folder, key) == value[1] or _code.version_of(key) == value[1]
        if kind == "environment variable":
            return _hash_of(self._environment.get(key)) == value
        if kind == "absent file":
            return not os.path.exists(key)
        if kind == "setting":  # its package may have been only for work that this launch has skipped
            return self._settings.get(key, value) == value
        if kind == "entry":
            return os.path.lexists(key)
        if kind == "temporary file":
            variable, rest, checksum = value
            with contextlib.suppress(KeyError, OSError):  # it was only for work that this launch has skipped
                return _contents_without(self._temporary[variable], self._temporary[variable] + rest) == checksum
            return True
        return _is_same_file(key, *value) if kind == "file" else self._values.get(key) == value

    def start_worker(self) -> None:
        """Notes from now on what this process looks up."""
        def on_event(event: str, arguments: tuple) -> None:
            if event in _EVENTS:
                with contextlib.suppress(OSError, ValueError):  # the call itself will say what is wrong
                    self._on_event(event, arguments)
            elif event in _EVENTS_OF_NATIVE_CODE:  # this keeps the log short, and finds new libraries
                self._read_open_log()

        class Environment(type(os.environ)):  # type: ignore[misc]
            def __getitem__(_, name: str) -> str:
                if type(name) is str:
                    self._on_variable(name, sys._getframe(1))
                return super().__getitem__(name)

            def __iter__(_) -> Iterator[str]:
                return map(_Listed, super().__iter__())

        with contextlib.suppress(OSError):
            self._open_log = OpenLog()
        os.environ.__class__ = Environment
        for name in "stat", "lstat", "access":
            self._watch_looks(name)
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

    def _watch_looks(self, name: str) -> None:
        """These functions of `os` raise no event. They are beneath `os.path.exists` and its like."""
        plain = getattr(os, name)

        @functools.wraps(plain, assigned=("__name__", "__qualname__", "__doc__"))
        def looking(path: Any, *others: Any, **keywords: Any) -> Any:
            frame, called = _caller(sys._getframe(1))
            if (isinstance(path, (str, bytes, os.PathLike)) and keywords.get("dir_fd") is None and _is_analysts(frame)
                    and not _is_waiting(frame)):
                with contextlib.suppress(OSError, ValueError):
                    self._on_look(os.path.abspath(os.fsdecode(path)), name == "access" or called in _TESTS_OF_PRESENCE)
            return plain(path, *others, **keywords)

        looking.__module__ = "os"  # so that it can be pickled
        for functions in os.supports_dir_fd, os.supports_effective_ids, os.supports_fd, os.supports_follow_symlinks:
            functions.update([looking] if plain in functions else [])
        setattr(os, name, looking)

    def _on_look(self, path: str, is_for_presence: bool) -> None:
        if self._first_looks.setdefault(path, is_there := _is_there(path)) != is_there:
            self._note_once("signal", path)
        _looked_for[path, is_for_presence] = None

    def _read_open_log(self) -> None:
        for use, path in self._open_log.take() if self._open_log else ():
            with contextlib.suppress(OSError, ValueError):
                if any(map(_is_jobs_directory, _folders_above(path))):
                    continue
                if use == "w":
                    self._on_write(path)
                elif use == "e":
                    self._opened_for_both.add(path)
                elif _is_there(path):  # or it was a scratch file
                    self._on_open(path)

    def before_saving(self) -> None:
        """By now it shows which files that were opened in C, or for both, have been written, and so are no input.
        So it does which of those that were looked for come and go while the job runs."""
        self._read_open_log()
        while _looked_for:
            (path, is_for_presence), _ = _looked_for.popitem()
            with contextlib.suppress(OSError):
                if _is_there(path) != self._first_looks[path]:
                    self._note_once("signal", path)
                else:
                    self._on_read("entry" if is_for_presence or not os.path.isfile(path) else "file", path)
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
        module = (frame := _caller(frame)[0]).f_globals.get("__name__", "")
        is_setting = _is_analysts(frame) or (
            _code.installed_package(frame.f_code.co_filename) and not _SESSION_VARIABLES.fullmatch(name)
            and module.partition(".")[0] not in (*_code.PACKAGES_OF_MEANS, __package__))
        if is_setting and self._is_new("environment variable", name) and not _PLACEMENT_VARIABLES.fullmatch(name):
            _engine.note_dependency(*_entry("environment variable", name, _hash_of(self._environment.get(name))))

    def _on_event(self, event: str, arguments: tuple) -> None:
        given = arguments[event in ("import", "os.rename", "os.link", "os.symlink")]
        if given is None and event in ("os.listdir", "os.scandir"):
            given = "."
        if not isinstance(given, (str, bytes, os.PathLike)):  # such as a descriptor
            return
        if event == "sqlite3.connect" and os.fsdecode(given).startswith("file:"):
            given = urllib.parse.unquote(urllib.parse.urlsplit(os.fsdecode(given)).path) or ":memory:"
        path = os.path.abspath(os.fsdecode(given))
        mode = arguments[2] & (os.O_ACCMODE | os.O_CREAT | os.O_TRUNC | os.O_APPEND) if event == "open" else 0
        if event in ("os.listdir", "os.scandir"):
            frame = sys._getframe(2)
            if _is_analysts(_caller(frame)[0]) or not (
                    _is_searched(path) or frame.f_code.co_filename.startswith("<frozen importlib")):
                self._on_read("folder", path)
        elif event.startswith("tempfile."):
            self._made_by_tempfile.add(path)
        elif event == "pathlib.Path.glob":
            self._on_pattern(os.path.join(path, arguments[1]))
        elif event == "glob.glob/2":
            self._on_pattern(os.path.abspath(os.path.join(os.fsdecode(arguments[2] or ""), os.fsdecode(given))))
        elif event == "sqlite3.connect" or (mode == os.O_RDWR and os.path.isfile(path)):  # as np.memmap does unasked
            self._opened_for_both.add(path)
        elif event.startswith("os.") or mode & os.O_ACCMODE:
            self._on_write(path)
        else:
            self._on_open(path)

    def _on_open(self, path: str) -> None:
        if "/__pycache__/" not in path:
            self._on_read("file", path)
        elif path.endswith(".pyc"):
            self._on_read("file", importlib.util.source_from_cache(path))

    def _note_once(self, kind: str, key: str, value: Any = None) -> None:
        if self._is_new(kind, key):
            _engine.note_dependency(*_entry(kind, key, value))

    def _temporary_place_of(self, path: str) -> str | None:
        """The outermost file or folder that this process has had from `tempfile`, if the path lies in one."""
        return min(self._made_by_tempfile.intersection([path, *_folders_above(path)]), key=len, default=None)

    def _on_write(self, path: str) -> None:
        if place := self._temporary_place_of(path):  # a note for each random name would fill the disk
            path = os.path.join(os.path.dirname(place), _ANY_TEMPORARY_NAME)
        self._note_once("written series", _listings.series_of(path))
        for written in path, os.path.dirname(path):
            if ("written", written) not in self._seen and _is_there(written):
                self._note_once("written", written)

    def _on_pattern(self, path: str) -> None:
        """Its first part with a wildcard counts. The folders that match that are listed in turn."""
        patterns = [one for one in [path, *_folders_above(path)] if glob.has_magic(os.path.basename(one))]
        self._on_read("pattern", patterns[-1].replace("**", "*") if patterns else path)

    def _note_listing(self, kind: str, path: str) -> None:
        folder, pattern = (path, "*") if kind == "folder" else os.path.split(path)
        changed_ns = os.stat(folder).st_ctime_ns if _is_there(folder) else 0
        if _is_searched(folder):
            holds_output = pattern == "*"
        else:
            holds_output = changed_ns > self.launched_ns or not changed_ns
        listing = _listings.describe(os.path.join(folder, pattern), self._first_line_ns)
        _engine.note_dependency(*_entry(kind, path, [listing, holds_output, changed_ns > self._began_ns]))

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
        if kind == "pattern" or (kind == "folder" and _is_there(path)):
            return self._note_listing(kind, path)
        try:
            about = os.stat(path)
        except FileNotFoundError:
            # No other launch looks there, and a killed one leaves behind what it has written since.
            return None if self._temporary_place_of(path) else self._note_once("absent file", path)
        is_recent = about.st_ctime_ns > self._began_ns
        if about.st_ctime_ns > self.launched_ns:  # the job has made it
            return
        if f"{path}/".startswith(f"{self._scratch}/"):
            self._note_once("scratch", self._scratch)
        if kind == "entry" and not is_recent:
            _engine.note_dependency(*_entry(kind, path, None))
        elif kind == "file" and stat.S_ISREG(about.st_mode):
            self._note_file(path, _state_of_file(path, about, is_recent))

    def _note_file(self, path: str, state: list) -> None:
        """A temporary file has another name in each launch, so it is known by its variable."""
        for variable, place in self._temporary.items():
            if f"{path}/".startswith(f"{place}/") and state[3] is not None:
                value = [variable, path.removeprefix(place), _contents_without(place, path)]
                return _engine.note_dependency(*_entry("temporary file", f"`{variable}`{value[1]}", value))
        _engine.note_dependency(*_entry("file", path, state))
