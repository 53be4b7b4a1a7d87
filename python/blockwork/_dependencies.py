"""What decides a job's answer but cannot be in its fingerprint: the files, folders, modules and variables of the
environment that callbacks look up as they run, and whatever else may differ between the machines of one job.

The engine keeps these on each host, and has them compared before it goes on with saved work.
"""

import ast
import contextlib
import functools
import glob
import hashlib
import importlib.util
import itertools
import json
import linecache
import math
import os
import pathlib
import re
import shutil
import stat
import sys
import tempfile
import time
import urllib.parse
import zlib
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from typing import Any

from . import _code, _engine, _identity, _listings, _node, _task_files
from ._open_log import OpenLog

# A larger file counts by its size and times, unless the script has just written it, and so may do so again. Nor does
# a library or a program, which gets new times when it is installed again, or when conda links it into another place.
_MAX_HASHED_BYTES = 1 << 20
_MAX_HASHED_BYTES_IF_RECENT = 1 << 30
# Separate machines may each have a copy, with its own times. So each of their workers hashes this much of the others.
_MAX_HASHED_BYTES_OF_COPIES = 256 << 20
_MAX_ENTRIES_OF_NEW_FOLDER = 256
# These describe the machine, as do the hidden folders of the home directory, which hold caches and keys.
_SYSTEM_FOLDERS = re.compile(r"/(proc|sys|dev(?!/shm)|etc|run(?!/media)|(usr/)?(s?bin|lib|lib64|libexec)|usr/share|"
                             r"var/(cache|lib|log|run|spool)|tmp/(krb5cc|x509up)_\w+)(/|$)")
_PLACEMENT_VARIABLES = re.compile(r"TMPDIR|HOSTNAME|\w+_NUM_THREADS|BLOCKWORK_\w+|SLURM(?!_ARRAY_TASK)\w+")
# What libraries read to learn about the machine, the login, the batch system or their keys. Only whole words match,
# and none that a model might use: not GHOST_WIDTH, OCEAN_COLOR, SEA_TEMP_DIR or TIDE_DATA_PATH.
_SESSION_VARIABLES = re.compile(
    r"(PBS|LSB|LSF|SGE|FLUX|OMPI|PMIX?|I_MPI|MPI|UCX|OMP|KMP|MKL|NUMBA|CUDA|ROCR|HIP|SSH|XDG|DBUS|LC|LD|CONDA|JPY|"
    r"JUPYTER|JOBLIB|LOKY|PYTEST|ASAN|AWS|AZURE|GOOGLE)_\w+|"
    r"(\w+_)?(DISPLAY|PROXY|TOKEN|SECRET|PASSWORD|CACHE(DIR)?|N?THREADS|N?CPUS?|JOB_?ID|HOSTNAME|TMP_?DIR)(_\w+)?|"
    r"PYTHON\w*|(MAN|MODULE|C|LIBRARY_)?PATH|HOME|HOST|(OLD)?PWD|USER(NAME)?|LOGNAME|SHELL|LANG(UAGE)?|COLUMNS|LINES|"
    r"(COLOR)?TERM|TERM_PROGRAM\w*|(NO_|FORCE_|CLI|LS_)COLORS?|TE?MP|TEMPDIR|TMUX|NSLOTS|VIRTUAL_ENV|MPLBACKEND|"
    r"MPLCONFIGDIR|JOB_NAME|KRB5\w+|_", re.I)
# What a script or a cluster of Dask exports about one launch. A callback's own reading of one still counts.
_EXPORTED_MEANS = re.compile(r"\w+_(PID|NUM_WORKERS|TEMPORARY_DIRECTORY)|\w*API_KEY|MALLOC_\w+")
# What shells, and the runtimes that are linked into programs, read for themselves; and a node's scratch folder.
_VARIABLES_OF_RUNTIMES = re.compile(
    r"(GFORTRAN|FORT?|GOMP|HYDRA|PRTE|OPAL|FI|PSM2?|PALS|ALPS|SRUN|SBATCH|_?JAVA|JDK|GIT|BASH)_\w+|"
    r"SHLVL|PPID|STY|WINDOW(ID)?|TMUX_PANE|TERMCAP|(\w+_)?(\w*SCRATCH|TMP|JOBFS|WORK_?DIR)(_?DIR|_\w+)?")
_WRAPPERS = {"os", "collections", "collections.abc", "_collections_abc", "configparser", "posixpath", "genericpath",
             "pathlib", "pathlib._abc", "pathlib._local", "string"}
_EVENTS = {"open", "import", "ctypes.dlopen", "os.listdir", "os.scandir", "os.rename", "os.remove", "os.mkdir",
           "os.link", "os.symlink", "glob.glob/2", "pathlib.Path.glob", "sqlite3.connect", "tempfile.mkstemp",
           "tempfile.mkdtemp"}
# The last argument of these is the descriptor of the folder in which the path begins, or -1.
_EVENTS_IN_A_FOLDER = {"os.rename", "os.remove", "os.mkdir", "os.link", "os.symlink"}
_EVENTS_OF_PROGRAMS = {"os.posix_spawn", "os.system", "subprocess.Popen"}
_EVENTS_OF_NATIVE_CODE = {"ctypes.dlsym", *_EVENTS_OF_PROGRAMS}
# Notes that say how to compare the others. Those that begin with "own" are not given to other machines.
_REMARKS = {"scratch", "signal", "working directory", "written series", "own environment", "own first epoch",
            "own end"}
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


def may_be_input(path: str) -> bool:
    """Not if it is a library's, or describes the machine."""
    return not (_code.installed_package(path) or _code.is_standard(path) or _SYSTEM_FOLDERS.match(path)
                or path.startswith(os.path.join(os.path.expanduser("~"), ".")))


def _hash_of(value: Any) -> str:
    """The environment may hold secrets."""
    return hashlib.sha256(ascii(value).encode()).hexdigest()[:32]


def _descriptor_of(path: str) -> int | None:
    """One by which this process can already read the file."""
    about = os.stat(path)
    for descriptor in map(int, os.listdir(b"/proc/self/fd")):
        with contextlib.suppress(OSError):
            if os.path.samestat(os.fstat(descriptor), about):
                os.pread(descriptor, 1, 0)  # raises if it is not for reading
                return descriptor
    return None


def _parts_of_file(path: str) -> Iterator[bytes]:
    """Closing any descriptor of a file ends all of the process's POSIX locks on it, on which SQLite depends."""
    offset = 0
    with contextlib.ExitStack() as stack:
        if (descriptor := _descriptor_of(path)) is None:
            descriptor = stack.enter_context(open(path, "rb", buffering=0)).fileno()
        while part := os.pread(descriptor, 1 << 20, offset):
            yield part
            offset += len(part)


def checksum_of_file(path: str) -> int:
    return functools.reduce(lambda checksum, part: zlib.crc32(part, checksum), _parts_of_file(path), 0)


def _is_compiled(path: str, about: os.stat_result) -> bool:
    if not (about.st_mode & stat.S_IXUSR or ".so" in os.path.basename(path)):
        return False
    return next(_parts_of_file(path), b"").startswith(b"\x7fELF")


def _real_name(path: str) -> int:
    return zlib.crc32(os.fsencode(os.path.realpath(path)))


def _state_of_file(path: str, about: os.stat_result, is_recent: bool, may_go: bool, spare_bytes: int) -> list:
    is_hashed = about.st_size <= max(_MAX_HASHED_BYTES, spare_bytes) or (
        about.st_size <= _MAX_HASHED_BYTES_IF_RECENT and (is_recent or _is_compiled(path, about)))
    checksum = checksum_of_file(path) if is_hashed else None
    return [about.st_size, about.st_mtime_ns, about.st_ctime_ns, checksum, may_go, about.st_ino, _real_name(path)]


def _is_same_file(path: str, size: int, modified: int, changed: int | None, checksum: int | None,
                  may_go: bool, inode: int = 0, real_name: int = 0) -> bool:
    """A link may now lead to a file that was written in the same tick of the clock. Not all mounts keep inodes."""
    try:
        about = os.stat(path)
        is_untouched = about.st_mtime_ns == modified and changed in (about.st_ctime_ns, None) and (
            inode == about.st_ino or real_name == _real_name(path))
        return about.st_size == size and (is_untouched or (checksum is not None and checksum_of_file(path) == checksum))
    except OSError:
        return may_go  # the script had made it in a temporary folder


def _is_same_namesake(path: str, then: str, now: str, state: list) -> bool:
    """Of a file beneath the earlier working directory. It may hold the name of the directory, as a namelist does."""
    namesake = now + path.removeprefix(then)
    if not path.startswith(f"{then}/") or not os.path.exists(namesake) or _is_same_file(namesake, *state):
        return True
    with contextlib.suppress(OSError):
        return os.path.getsize(namesake) <= _MAX_HASHED_BYTES and state[3] == zlib.crc32(
            b"".join(_parts_of_file(namesake)).replace(os.fsencode(now), os.fsencode(then)))
    return False


def _contents_without(place: str, path: str) -> int:
    """A checksum of a temporary file. A namelist, say, may hold the name of its folder, which is new in each launch."""
    if os.path.getsize(path) > _MAX_HASHED_BYTES:
        return checksum_of_file(path)
    return zlib.crc32(b"".join(_parts_of_file(path)).replace(os.fsencode(place), b"\0"))


def describe_new_folder(value: Any) -> list | None:
    """If it is the path of a small folder from `tempfile.mkdtemp`: that, and a digest of all but its random letters."""
    if not (type(value) is str or isinstance(value, pathlib.Path)):
        return None
    with contextlib.suppress(OSError, ValueError):
        place = os.path.abspath(value)
        if not (re.search(r"[a-z0-9_]{8}$", place) and os.lstat(place).st_mode == stat.S_IFDIR | 0o700
                and _identity.is_recent(place)):
            return None
        paths = sorted(map(str, itertools.islice(pathlib.Path(place).rglob("*"), _MAX_ENTRIES_OF_NEW_FOLDER)))
        if len(paths) < _MAX_ENTRIES_OF_NEW_FOLDER and all(
                not os.path.islink(path) and os.path.getsize(path) <= _MAX_HASHED_BYTES for path in paths):
            contents = [(path.removeprefix(place), os.path.isfile(path) and _contents_without(place, path))
                        for path in paths]
            return [place, _hash_of([place[:-8].removeprefix(tempfile.gettempdir()), contents])]
    return None


def _is_like_folder(then: list, now: Any, written_in: set[str]) -> bool:
    """What callbacks have left in the earlier one is not in a new one. With --unchanged, the new one's note takes the
    place of the old, which the next resume would otherwise refuse again."""
    return now == then or (type(now) is list and now[1] == then[1] and not _task_files.is_said_to_be_unchanged()
                           and written_in.isdisjoint([then[0], os.path.realpath(then[0])]))


def _caller(frame: Any) -> tuple[Any, str]:
    """The first frame from this one up that is no mere wrapper, and the name of the function that it has called."""
    called = ""
    while frame.f_back and frame.f_globals.get("__name__") in _WRAPPERS:
        frame, called = frame.f_back, frame.f_code.co_name
    return frame, called


def _is_analysts(frame: Any) -> bool:
    return _code.is_analysts(frame.f_globals.get("__name__", ""))


def _is_named_by_analyst(path: str, frame: Any) -> bool:
    """Whether the analyst's code opens it, or has given it to the function that does, as in `np.loadtxt(path)`."""
    called = None
    while frame and not _is_analysts(frame):
        frame, called = frame.f_back, frame
    if frame is None or called is None:
        return frame is not None
    return any(os.path.abspath(os.path.expanduser(one)) == path for one in list(called.f_locals.values())
               if type(one) is str or issubclass(type(one), pathlib.PurePath))


@functools.cache
def _lines_that_wait(file: str) -> set[int]:
    """Those of tests such as `while not os.path.exists("go")`, where the answer decides only when the callback goes
    on. A loop that changes what it asks for is a search, as for the last of the days."""
    def names(nodes: Iterable[ast.AST], use: type) -> set[str]:
        return {one.id for node in nodes for one in ast.walk(node) if type(one) is ast.Name and type(one.ctx) is use}

    return {line for loop in _code.parse("".join(linecache.getlines(file))) if isinstance(loop, ast.While)
            and not names((one for one in ast.walk(loop.test) if isinstance(one, ast.Call)), ast.Load) & names(
                loop.body, ast.Store) for line in range(loop.lineno, (loop.test.end_lineno or 0) + 1)}


def _is_waiting(frame: Any) -> bool:
    return frame.f_lineno in _lines_that_wait(frame.f_code.co_filename)


def _variables_in_command(command: str) -> set[str]:
    """Those that a shell would take from its environment, but not the `$NF` of `awk '{print $NF}'`."""
    code = re.sub(r"""("(?:\\.|[^"\\])*")|\\.|'[^']*'""", lambda found: found[1] or "", command)
    assigned = re.findall(r"(?:\b(?:for|read(?: -r)?) +(\w+)|\b(\w+)=(?![\"']?\$\{?\2\b))", code)
    return set(re.findall(r"(?<!\\)\$\{?([A-Za-z_]\w*)", code)) - set(itertools.chain(*assigned))


def _absolute(path: Any, folder: int | None) -> str:
    """`folder` is a call's `dir_fd`, as which `shutil.rmtree` gives each folder that it empties."""
    start = os.readlink(f"/proc/self/fd/{folder}") if folder is not None and folder >= 0 else ""
    return os.path.abspath(os.path.join(start, os.fsdecode(path)))


def _newest_link_ns(path: str) -> int:
    """When the last of the symbolic links on the way to a file was made; or 0."""
    newest_ns = 0
    with contextlib.suppress(OSError):  # the rest of the way is absent
        for about in map(os.lstat, reversed([path, *_folders_above(path)])):
            newest_ns = max(newest_ns, about.st_ctime_ns * stat.S_ISLNK(about.st_mode))
    return newest_ns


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


def _entry(kind: str, key: Any, value: Any) -> tuple[str, str]:
    return json.dumps([kind, key]), json.dumps(value)


def _unwrapped(note: tuple[str, str]) -> tuple:
    """Its kind, key and value, also if another machine has shared it."""
    (kind, key), value = map(json.loads, note)
    return (*key, value[1]) if kind == "shared" else (kind, key, value)


def _has_returned_changed(path: str, vouched_ns: int, state: list, done_ns: float) -> bool:
    """Of a file whose removal the user has vouched for. Until the job is done, a callback may make it again, on
    another machine or in a worker that dies before it has noted that."""
    with contextlib.suppress(OSError):
        is_from_job = vouched_ns - 10**9 < os.stat(path).st_ctime_ns <= done_ns  # its time may be rounded down
        return not is_from_job and not _is_same_file(path, *state)
    return False


def _is_touched_since(path: str, since_ns: int) -> bool:
    try:
        return max(os.stat(path).st_ctime_ns, _newest_link_ns(path)) > since_ns
    except OSError:
        return False


def _device_of(path: str) -> str:
    """That of the nearest folder above it, if it is absent."""
    for place in path, *_folders_above(path):
        with contextlib.suppress(OSError):
            return str(os.stat(place).st_dev)
    return ""


def _summary_of(environment: Mapping[str, str]) -> dict[str, str]:
    return {_hash_of(name)[:8]: _hash_of(value)[:8] for name, value in environment.items()
            if not _SESSION_VARIABLES.fullmatch(name) and not _PLACEMENT_VARIABLES.fullmatch(name)}


def _is_variable_here_too(name: str, noted: str, launches: list[dict[str, str]]) -> bool:
    """Not if this machine has all along had a value of its own. `launches` are summaries, with the present one last."""
    values = [summary.get(_hash_of(name)[:8], _hash_of(None)[:8]) for summary in launches]
    return not _SESSION_VARIABLES.fullmatch(name) and bool(values) and (values[0] != values[-1] or noted[:8] in values)


def _as_seen_here(entries: list[tuple]) -> list[tuple]:
    """Unwraps the notes that machines have shared. Another machine may have files of its own, or its own copies. So its
    note counts only if this one has none of that name, and has a file there that was touched since that launch.
    On a file system that is known to be common to all, it counts too if the file was removed, or its folder swapped.
    A variable of the environment may be a machine's own too. One whose store was wiped has forgotten its own value,
    and so must have one that some machine has noted."""
    own = [entry for entry in entries if entry[0] not in ("shared", "common device", "wiped store")]
    names = {entry[:2] for entry in own}
    common = [key for kind, key, _ in entries if kind == "common device"]
    launches = [summary for kind, _, summary in own if kind == "own environment"]
    shared = [entry[1:] for entry in entries if entry[0] == "shared"]
    if launches and any(entry[0] == "wiped store" for entry in entries):
        noted = [(_hash_of(key)[:8], value[:8]) for (kind, key), (_, value) in shared if kind == "environment variable"]
        kept = {name: value for name, value in noted if launches[-1].get(name, _hash_of(None)[:8]) == value}
        launches.insert(0, dict(noted) | kept)
    for (kind, key), (since_ns, value) in shared:
        if kind == "environment variable":
            if (kind, key) not in names and _is_variable_here_too(key, value, launches):
                own.append((kind, key, value))
        elif kind in _REMARKS or kind == "written" or (
                kind in ("file", "absent file", "folder", "pattern") and (kind, key) not in names
                and (_is_touched_since(os.path.dirname(key) if kind == "pattern" else key, since_ns)
                     or (common and _device_of(key) in common))):
            own.append((kind, key, value))
    return own


class _LikeBuiltIn(staticmethod):
    """A built-in function does not become a method when a class holds it, and is pickled by its name."""

    def __get__(self, *_: Any) -> Any:
        return self

    def __reduce__(self) -> str:
        return self.__name__


def _replace_in_os(name: str, function: Callable[..., Any]) -> None:
    plain = getattr(os, name)
    wrapper = _LikeBuiltIn(functools.update_wrapper(function, plain, assigned=("__name__", "__qualname__", "__doc__")))
    wrapper.__module__ = "os"  # so that it can be pickled
    for functions in os.supports_dir_fd, os.supports_effective_ids, os.supports_fd, os.supports_follow_symlinks:
        functions.update([wrapper] if plain in functions else [])
    setattr(os, name, wrapper)


def _with_visible_folder(plain: Callable[..., int]) -> Callable[..., int]:
    """The event of `os.open` leaves out `dir_fd`, which is then found in this function's frame."""
    def opening(*arguments: Any, dir_fd: int | None = None, **keywords: Any) -> int:
        return plain(*arguments, dir_fd=dir_fd, **keywords)

    return opening


_OPENING = _with_visible_folder(os.open).__code__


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
        cached: by a name for messages, the digests of the results that the analyst's functions have kept.
    """

    def __init__(self, values: Mapping[str, str], uncompared: Iterable[str], watched: Iterable[str],
                 imported: set[str], left_out: Container[str], settings: Mapping[str, str],
                 temporary: Mapping[str, str], cached: Mapping[str, str | list]) -> None:
        self.uncompared = ", ".join(uncompared)
        self._values, self._watched, self._imported, self._left_out = values, set(watched), imported, left_out
        self._opened_in_c: set[Any] = set()
        self._opened_for_both: set[str] = set()
        self._temporary = temporary
        self._first_looks: dict[str, bool] = {}  # whether each path was there
        self._open_log: OpenLog | None = None
        self._environment = dict(os.environ)  # a worker's own differs
        self.launched_ns = time.time_ns()
        self._began_ns = -int((_identity.age_of_process_seconds() + 1) * 1e9) + time.time_ns()
        self._first_line_ns = self._began_ns + 1_020_000_000  # Python takes longer than 20 ms to start
        self._hidden_in_home = os.path.join(os.path.expanduser("~"), ".")
        self._scratch = os.path.abspath(os.environ.get("TMPDIR") or "/tmp")
        self._made_by_tempfile: set[str] = set()
        self._named_by_analyst: set[str] = set()  # of the files in hidden folders
        self._hard_linked: set[str] = set()
        self._removed: set[str] = set()  # with the user's word; the workers are forked after the comparison
        self._libraries_asked_for: set[str] = set()  # by their bare names
        self._spare_hashed_bytes = _MAX_HASHED_BYTES_OF_COPIES if _node.shared_name() else 0
        self._seen: set[tuple[str, str]] = set()
        # Callbacks reach more code than the fingerprint's walk meets, by way of libraries.
        files = _code.loaded_files()
        self._packages = {found[1]: found[0] for found in map(_code.installed_package, files.values()) if found}
        modules = {name: _code.hash_of_files([pathlib.Path(file)]) for name, file in files.items()
                   if file.endswith(".py") and _code.is_analysts(name) and name != "__main__"
                   and os.access(file, os.R_OK) and self._counts(file)}
        # One of these that a later launch lacks was only for work that it has skipped.
        self._exports = self._exported()
        self._if_present = {"setting": settings, "module": modules, "cached result of": cached,
                            "exported variable": self._exports}
        self._directory = os.path.realpath("/proc/self/cwd")
        self.at_start = dict([*(_entry("value", name, value) for name, value in values.items()),
                              *(_entry(kind, *item) for kind, all_of_kind in self._if_present.items()
                                for item in all_of_kind.items()),
                              _entry("working directory", self._directory, None),
                              _entry("own environment", str(self.launched_ns), _summary_of(self._environment)),
                              *(self._entry_of_package(folder, name)
                                for name, folder in self._packages.items() if name != __package__)])

    def _exported(self) -> dict[str, str]:
        """The variables that the script has set, as for a program or a compiled library, whose reading is not seen."""
        inherited: set[str] = set()
        with contextlib.suppress(OSError), open("/proc/self/environ", "rb") as file:
            inherited = set(os.fsdecode(file.read()).split("\0"))
        if not any(f"{name}={value}" in inherited for name, value in self._environment.items()):
            return {}  # `setproctitle` writes over it
        return {name: _hash_of(value) for name, value in self._environment.items()
                if f"{name}={value}" not in inherited and self._counts(name) and not _EXPORTED_MEANS.fullmatch(name)
                and not _SESSION_VARIABLES.fullmatch(name) and not _PLACEMENT_VARIABLES.fullmatch(name)
                and not self._is_place_of_launch(value)}

    def _is_place_of_launch(self, value: str) -> bool:
        return f"{value}/".startswith(f"{self._scratch}/") or bool(_code.installed_package(value))

    def _entry_of_package(self, folder: str, name: str) -> tuple[str, str]:
        return _entry("package", name, [folder, _code.version_in(folder, name), _code.edits_in(folder, name)])

    def find_change(self, earlier: Iterable[tuple[str, str]]) -> str:
        entries = _as_seen_here([(*json.loads(name), json.loads(value)) for name, value in earlier])
        for kind, key, _ in self._false_among(entries):
            return ascii(key if kind == "value" else f"the {kind.removeprefix('own ')} {key}")[1:-1]
        return min({key for kind, key, _ in entries if kind == "value"} ^ self._values.keys(), default="")

    def _false_among(self, entries: list[tuple]) -> Iterator[tuple]:
        written = {key for kind, key, _ in entries if kind == "written"}  # by the job, so they are not its input
        made = {key for kind, key, _ in entries if kind == "written series"}
        made |= {folder for path in made for folder in _folders_above(path)}
        written_in = written | {folder for path in written for folder in _folders_above(path)}
        signals = {key for kind, key, _ in entries if kind == "signal"}  # they come and go while the job runs
        scratches = {key for kind, key, _ in entries if kind == "scratch"}
        left = {key for kind, key, _ in entries if kind == "working directory"} - {self._directory}
        done_ns = max((value for kind, _, value in entries if kind == "own end"), default=math.inf)
        for kind, key, value in entries:
            if kind in ("folder", "pattern"):
                listing, holds_output, is_recent = value
                folder, path = (key, f"{key}/*") if kind == "folder" else (os.path.dirname(key), key)
                holds_output |= path == f"{folder}/*" and folder in written
                is_same = _listings.is_same(path, listing, holds_output, made, folder in written_in) or (
                    is_recent and not os.path.exists(folder))  # the script had made it in a temporary folder
            elif kind == "cached result of" and type(value) is list:
                is_same = _is_like_folder(value, self._if_present[kind].get(key, value), written_in)
            elif kind == "removed file":
                self._removed.add(key)
                is_same = key in written or not _has_returned_changed(key, *value, done_ns)
            elif kind == "environment":
                exported, present = value
                names = (set(exported) - self._environment.keys()) | (self._exports.keys() - set(present))
                kind, key, is_same = "exported variable", min(names, default=""), not names
            elif kind in ("absent file", "entry") and (key in signals or (
                    _listings.series_of(key) in made and (not value or os.path.dirname(key) in written_in))):
                continue  # the value says whether its folder is an old one, which may be L2 beside the job's L3
            else:
                place = self._in_this_launch(key, scratches) if kind in ("file", "vouched file", "entry") else key
                is_same = kind in _REMARKS or key in written or (self._is_same(kind, place, value) and (
                    kind != "file" or all(_is_same_namesake(key, then, self._directory, value) for then in left)))
            if not is_same:
                yield kind, key, value

    def renew(self, changed: Iterable[tuple[str, str]], kept: Iterable[tuple[str, str]]) -> dict[str, str]:
        """The notes that take the place of those for whose change the user has vouched. Another machine's note is
        followed by one to be shared, but for a variable, of which each machine may have its own value."""
        remarks = [entry for entry in map(_unwrapped, kept) if entry[0] in {"written", *_REMARKS}]
        scratches = {key for kind, key, _ in remarks if kind == "scratch"}
        left = {key for kind, key, _ in remarks if kind == "working directory"} - {self._directory}
        changed, renewed = list(changed), []
        for kind, key, value in self._false_among([*remarks, *map(_unwrapped, changed)]):  # not output, or a signal
            with contextlib.suppress(OSError):
                if kind in ("file", "absent file", "vouched file", "removed file"):
                    renewed += self._renew_file(kind, key, value, self._in_this_launch(key, scratches), left)
                else:
                    renewed += self._renew(kind, key, value)
        false = {entry[:2] for entry in self._false_among([*remarks, *renewed])}
        renewed = [entry for entry in renewed if entry[:2] not in false]
        if any(json.loads(name)[0] == "shared" for name, _ in changed):
            renewed = [(f"own {kind}", key, value) if kind == "environment variable" else
                       ("shared", [kind, key], [self.launched_ns, value]) for kind, key, value in renewed]
        return dict(_entry(*entry) for entry in renewed)

    def _renew(self, kind: str, key: str, value: Any) -> Iterator[tuple]:
        if kind.endswith("environment variable"):
            yield kind, key, _hash_of(self._environment.get(key))
        elif kind in ("folder", "pattern"):
            now = _listings.describe(f"{key}/*" if kind == "folder" else key, self._began_ns)
            listing = {series: [names, series in value[0] and value[0][series][1]]  # as old as it was
                       for series, (names, _) in now.items()}
            yield kind, key, [listing, *value[1:]]
        elif kind in ("program", "library") and (path := self._found_by_search(kind, key)):
            yield kind, key, [path, *self._state_now(path, may_go=False)]
        elif kind == "package" and key not in self._packages:
            folder = value[0] if _code.version_in(value[0], key) else _code.folder_of(key) or value[0]
            yield _unwrapped(self._entry_of_package(folder, key))
        elif kind == "temporary file":
            variable, rest, _ = value
            place = self._temporary[variable]
            yield kind, key, [variable, rest, _contents_without(place, place + rest)]
        elif kind == "exported variable" and type(value) is list:
            yield "environment", "of programs", [sorted(self._exports), sorted(self._environment)]

    def _renew_file(self, kind: str, path: str, value: Any, place: str, left: set[str]) -> Iterator[tuple]:
        """`left` has the earlier working directories. A "vouched file" is not compared with its namesakes."""
        state = None if kind == "absent file" else value[1] if kind == "removed file" else value
        if is_there := os.path.isfile(place):
            state = self._state_now(place, may_go=bool(state and state[4]))
        if state is None:
            return
        namesakes = {self._directory + path.removeprefix(then) for then in left if path.startswith(f"{then}/")
                     and not (is_there and _is_same_namesake(path, then, self._directory, state))}
        for namesake in filter(os.path.isfile, namesakes):
            yield "file", namesake, self._state_now(namesake, may_go=True)
        if not is_there:
            yield "removed file", path, [self.launched_ns, state]
        else:
            yield "vouched file" if namesakes else "file", path, state

    def _state_now(self, path: str, may_go: bool, about: os.stat_result | None = None) -> list:
        about = about or os.stat(path)
        state = _state_of_file(path, about, about.st_ctime_ns > self._began_ns, may_go, self._spare_hashed_bytes)
        if _MAX_HASHED_BYTES < about.st_size <= self._spare_hashed_bytes:
            self._spare_hashed_bytes -= about.st_size
        return state

    def _in_this_launch(self, path: str, scratches: Iterable[str]) -> str:
        """A batch system gives each launch its own TMPDIR, and removes the last one."""
        for scratch in scratches:
            if f"{path}/".startswith(f"{scratch}/") and not os.path.exists(scratch):
                return self._scratch + path.removeprefix(scratch)
        return path

    def _is_same(self, kind: str, key: str, value: Any) -> bool:
        if kind == "package":
            folder = self._packages.get(key, value[0])
            is_same = _code.version_in(folder, key) == value[1] or _code.version_of(key) == value[1]
            return is_same and _code.edits_in(folder, key) == value[2]
        if kind == "exported variable" and key in self._environment:  # this launch may have inherited it
            return _hash_of(self._environment[key]) == value
        if kind in self._if_present:
            return self._if_present[kind].get(key, value) == value
        if kind in ("program", "library"):
            found = self._found_by_search(kind, key)
            return found in (None, value[0]) or _is_same_file(found, *value[1:])
        if kind.endswith("environment variable"):
            return _hash_of(self._environment.get(key)) == value
        if kind == "absent file":
            return not os.path.exists(key)
        if kind == "entry":
            return os.path.lexists(key)
        if kind == "temporary file":
            variable, rest, checksum = value
            with contextlib.suppress(KeyError, OSError):  # it was only for work that this launch has skipped
                return _contents_without(self._temporary[variable], self._temporary[variable] + rest) == checksum
            return True
        return _is_same_file(key, *value) if kind in ("file", "vouched file") else self._values.get(key) == value

    def _found_by_search(self, kind: str, name: str) -> str | None:
        """A cluster's `module load` leaves the old version where it was, and changes PATH or LD_LIBRARY_PATH."""
        found = shutil.which(name, path=self._environment.get("PATH")) if kind == "program" else shutil.which(
            name, os.R_OK, self._environment.get("LD_LIBRARY_PATH", ""))
        return found and os.path.realpath(found)

    def start_worker(self) -> None:
        """Notes from now on what this process looks up."""
        def on_event(event: str, arguments: tuple) -> None:
            if event in _EVENTS:
                with contextlib.suppress(OSError, ValueError):  # the call itself will say what is wrong
                    self._on_event(event, arguments)
            elif event in _EVENTS_OF_NATIVE_CODE:  # this keeps the log short, and finds new libraries
                self.read_open_log()
                if event in _EVENTS_OF_PROGRAMS:  # to a program it also matters whether a variable is set
                    self._note_once("environment", "of programs", [sorted(self._exports), sorted(self._environment)])
                    with contextlib.suppress(OSError, ValueError, TypeError):
                        self._on_program(event, arguments, sys._getframe(1))

        listed: dict[str, str] = {}  # a loop over the environment gets these very objects, which tells it from a use

        class Environment(type(os.environ)):  # type: ignore[misc]
            def __getitem__(_, name: str) -> str:
                if type(name) is str:
                    self._on_variable(name, sys._getframe(1), is_listed=listed.get(name) is name)
                return super().__getitem__(name)

            def __iter__(_) -> Iterator[str]:
                return (listed.setdefault(name, name) for name in super().__iter__())

        with contextlib.suppress(OSError):
            self._open_log = OpenLog()
        os.environ.__class__ = Environment
        for name in "stat", "lstat", "access":
            self._watch_looks(name)
        _replace_in_os("open", _with_visible_folder(os.open))
        sys.addaudithook(on_event)
        for module, function in _task_files.TAKERS_OF_PATHS.items():
            if module.partition(".")[0] in sys.modules.keys() | self._imported:
                with contextlib.suppress(ImportError, AttributeError):  # tests/python/test_resuming.py would notice
                    self._watch(importlib.import_module(module), function)

    def _watch(self, module: Any, name: str) -> None:
        def noting(path: Any, *others: Any, function: Any = getattr(module, name)) -> Any:
            if isinstance(path, (str, bytes, os.PathLike)):
                self._opened_in_c.add(path)
                with contextlib.suppress(OSError, ValueError):
                    self._see_who_names(_absolute(path, None), sys._getframe(1))
            return function(path, *others)

        setattr(module, name, noting)

    def _watch_looks(self, name: str) -> None:
        """These functions of `os` raise no event. They are beneath `os.path.exists` and its like."""
        plain = getattr(os, name)

        def looking(path: Any, *others: Any, **keywords: Any) -> Any:
            frame, called = _caller(sys._getframe(1))
            if (isinstance(path, (str, bytes, os.PathLike)) and keywords.get("dir_fd") is None and _is_analysts(frame)
                    and not _is_waiting(frame)):
                with contextlib.suppress(OSError, ValueError):
                    self._on_look(os.path.abspath(os.fsdecode(path)), name == "access" or called in _TESTS_OF_PRESENCE)
            return plain(path, *others, **keywords)

        _replace_in_os(name, looking)

    def _see_who_names(self, path: str, frame: Any) -> None:
        if path.startswith(self._hidden_in_home) and not _code.installed_package(path) and (
                not _code.is_standard(path) and _is_named_by_analyst(path, frame)):
            self._named_by_analyst.add(path)

    def _on_look(self, path: str, is_for_presence: bool) -> None:
        if self._first_looks.setdefault(path, is_there := _is_there(path)) != is_there:
            self._note_once("signal", path)
        _looked_for[path, is_for_presence] = None

    def read_open_log(self) -> None:
        for use, path, target in self._open_log.take() if self._open_log else ():
            if use == "v":
                self._on_variable_of_program(path, target[1:] if target else None)
                continue
            with contextlib.suppress(OSError, ValueError):
                if target and not _is_there(path):  # a link in a folder that was made for one run of a program
                    path = target
                if any(map(_is_jobs_directory, _folders_above(path))):
                    continue
                _task_files.note(path, is_written=use != "r")
                if use == "w":
                    self._on_write(path)
                elif use == "e":
                    self._opened_for_both.add(path)
                elif _is_there(path):  # or it was a scratch file
                    self._on_open(path)

    def before_saving(self) -> None:
        """By now it shows which files that were opened in C, or for both, have been written, and so are no input.
        So it does which of those that were looked for come and go while the job runs."""
        self.read_open_log()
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

    def may_be_input(self, path: str) -> bool:
        return self._counts(path) and (may_be_input(path) or path in self._named_by_analyst)

    def _is_new(self, kind: str, key: str) -> bool:
        is_new = (kind, key) not in self._seen
        self._seen.add((kind, key))
        return is_new and self._counts(key)

    def _counts(self, key: str) -> bool:
        return key not in self._left_out and os.path.basename(key) not in self._left_out

    def _on_variable(self, name: str, frame: Any, is_listed: bool) -> None:
        """Libraries read many that only describe the machine. Copying the environment is no use of each one, but
        only of those that the function names, as in `os.environ.copy()["GAIN"]`."""
        module = (frame := _caller(frame)[0]).f_globals.get("__name__", "")
        if is_listed and (name not in frame.f_code.co_consts or _SESSION_VARIABLES.fullmatch(name)) and (
                len(name) > 1 or name == "_"):  # Python has only one object for each letter
            return
        is_setting = _is_analysts(frame) or (
            _code.installed_package(frame.f_code.co_filename) and not _SESSION_VARIABLES.fullmatch(name)
            and module.partition(".")[0] not in (*_code.PACKAGES_OF_MEANS, __package__))
        if is_setting:
            self._note_variable(name)

    def _note_variable(self, name: str) -> None:
        if self._is_new("environment variable", name) and not _PLACEMENT_VARIABLES.fullmatch(name):
            _engine.note_dependency(*_entry("environment variable", name, _hash_of(self._environment.get(name))))

    def _on_variable_of_program(self, name: str, value: str | None) -> None:
        """Only if the program has it from this launch, and not from the callback."""
        if value == self._environment.get(name) and not (
                _SESSION_VARIABLES.fullmatch(name) or _EXPORTED_MEANS.fullmatch(name)
                or _VARIABLES_OF_RUNTIMES.fullmatch(name) or self._is_place_of_launch(value or "")):
            self._note_variable(name)

    def _on_program(self, event: str, arguments: tuple, frame: Any) -> None:
        """A static program cannot report itself, and a shell reads its variables by no call."""
        if event == "os.system":
            arguments = "/bin/sh", ["sh", "-c", arguments[0]], None, None
        elif event == "os.posix_spawn":
            arguments = *arguments[:2], None, arguments[2]
        program, words, folder, given = arguments
        environment = os.environ if given is None else given
        if "/" in (program := os.fsdecode(program)):
            program = os.path.join(os.fsdecode(folder or ""), program)
        if found := shutil.which(program, path=os.pathsep.join(os.get_exec_path(given))):
            self._on_read("file", os.path.realpath(found))
        while frame.f_back and frame.f_globals.get("__name__") in ("os", "subprocess", OpenLog.__module__):
            frame = frame.f_back
        if _is_analysts(frame) and os.path.basename(program) in ("sh", "bash") and len(words) > 2 and words[1] == "-c":
            for name in _variables_in_command(os.fsdecode(words[2])):
                self._on_variable_of_program(name, environment.get(name))

    def _on_event(self, event: str, arguments: tuple) -> None:
        given = arguments[event in ("import", "os.rename", "os.link", "os.symlink")]
        if given is None and event in ("os.listdir", "os.scandir"):
            given = "."
        if not isinstance(given, (str, bytes, os.PathLike)):  # such as a descriptor
            return
        if event == "ctypes.dlopen" and "/" not in os.fsdecode(given):
            self._libraries_asked_for.add(os.fsdecode(given))
        if event == "sqlite3.connect" and os.fsdecode(given).startswith("file:"):
            given = urllib.parse.unquote(urllib.parse.urlsplit(os.fsdecode(given)).path) or ":memory:"
        frame, folder = sys._getframe(2), arguments[-1] if event in _EVENTS_IN_A_FOLDER else None
        if frame.f_code is _OPENING:
            frame, folder = frame.f_back, frame.f_locals["dir_fd"]
        path = _absolute(given, folder)
        mode = arguments[2] & (os.O_ACCMODE | os.O_CREAT | os.O_TRUNC | os.O_APPEND) if event == "open" else 0
        if event == "open":
            self._see_who_names(path, frame)
            if arguments[2] & os.O_EXCL and _is_there(path) and os.stat(path).st_ctime_ns < self.launched_ns:
                return  # the call will fail
        elif event == "os.link":  # from now on the file will look as if the job had made it
            self._hard_linked.add(source := _absolute(arguments[0], arguments[2]))
            self._on_read("file", source)
        if event in ("os.listdir", "os.scandir"):
            if _is_analysts(_caller(frame)[0]) or not (
                    _is_searched(path) or frame.f_code.co_filename.startswith("<frozen importlib")):
                self._on_read("folder", path)
        elif event.startswith("tempfile."):
            self._made_by_tempfile |= {path, os.path.realpath(path)}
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
        if path.endswith(".pyc") and ("/__pycache__/" in path or path.startswith(f"{sys.pycache_prefix}/")):
            self._on_read("file", importlib.util.source_from_cache(path))
        elif "/__pycache__/" not in path:
            self._on_read("file", path)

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
            if ("written", written) not in self._seen and (written in self._removed or _is_there(written)):
                self._note_once("written", written)

    def _on_pattern(self, path: str) -> None:
        """Its first part with a wildcard counts. The folders that match that are listed in turn."""
        patterns = [one for one in [path, *_folders_above(path)] if glob.has_magic(os.path.basename(one))]
        self._on_read("pattern", patterns[-1].replace("**", "*") if patterns else path)

    def _note_listing(self, kind: str, path: str, link_ns: int) -> None:
        folder, pattern = (path, "*") if kind == "folder" else os.path.split(path)
        changed_ns = os.stat(folder).st_ctime_ns if _is_there(folder) else 0
        if _is_searched(folder):
            holds_output = pattern == "*"
        else:
            holds_output = changed_ns > self.launched_ns or not changed_ns
        listing = _listings.describe(os.path.join(folder, pattern), self._first_line_ns)
        _engine.note_dependency(*_entry(kind, path, [listing, holds_output, max(changed_ns, link_ns) > self._began_ns]))

    def _on_read(self, kind: str, path: str) -> None:
        if not self._is_new(kind, path):
            return
        if found := _code.installed_package(path):
            folder, name = found
            if name.isidentifier() and name not in self._packages and self._is_new("package", name):
                self._packages[name] = folder
                _engine.note_dependency(*self._entry_of_package(folder, name))
            return
        if _code.is_standard(path) or _SYSTEM_FOLDERS.match(path) or (
                path.startswith(self._hidden_in_home) and path not in self._named_by_analyst):
            return
        if any(path.rsplit("/", depth)[0] in self._watched for depth in range(path.count("/"))):
            return
        if self._is_from_script(link_ns := _newest_link_ns(path)):  # it may be gone by the time of a resume
            self._on_read(kind, os.path.realpath(path))
            if link_ns > self.launched_ns:
                return
        if kind == "pattern" or (kind == "folder" and _is_there(path)):
            return self._note_listing(kind, path, link_ns)
        try:
            about = os.stat(path)
        except FileNotFoundError:
            # No other launch looks there, and a killed one leaves behind what it has written since.
            if not self._temporary_place_of(path):
                self._note_once("absent file", path, self._is_in_old_folder(path))
            return
        if about.st_ctime_ns > self.launched_ns:  # the job has made it
            return
        may_go = self._is_from_script(about.st_ctime_ns) or self._is_from_script(link_ns)
        if f"{path}/".startswith(f"{self._scratch}/"):
            self._note_once("scratch", self._scratch)
        if kind == "entry" and not may_go:
            _engine.note_dependency(*_entry(kind, path, self._is_in_old_folder(path)))
        elif kind == "file" and stat.S_ISREG(about.st_mode):
            self._note_file(path, state := self._state_now(path, may_go, about))
            if about.st_mode & stat.S_IXUSR:
                self._note_program(os.path.basename(path), os.path.realpath(path), state)
            if (name := os.path.basename(path)) in self._libraries_asked_for and (
                    self._found_by_search("library", name) == os.path.realpath(path)):
                self._note_once("library", name, [os.path.realpath(path), *state])

    def _note_program(self, name: str, path: str, state: list) -> None:
        """If PATH leads to it. This interpreter is started by its full path, also from a shell where PATH does not."""
        if self._found_by_search("program", name) == path != os.path.realpath(sys.executable):
            self._note_once("program", name, [path, *state])

    def _is_from_script(self, changed_ns: int) -> bool:
        """Whether it is later than the script's start. Some file systems keep only whole seconds."""
        return changed_ns > (self._first_line_ns if changed_ns % 10**9 else self._began_ns)

    def _is_in_old_folder(self, path: str) -> bool:
        return _is_there(folder := os.path.dirname(path)) and os.stat(folder).st_ctime_ns < self._began_ns

    def _note_file(self, path: str, state: list) -> None:
        """A temporary file has another name in each launch, so it is known by its variable."""
        if path in self._hard_linked:
            state[2] = None  # each link sets its time of change
        for variable, place in self._temporary.items():
            if f"{path}/".startswith(f"{place}/") and state[3] is not None:
                value = [variable, path.removeprefix(place), _contents_without(place, path)]
                return _engine.note_dependency(*_entry("temporary file", f"`{variable}`{value[1]}", value))
        _engine.note_dependency(*_entry("file", path, state))
