"""What decides a Python job's answer besides its plan: its code, and its input."""

import concurrent.futures
import contextlib
import contextvars
import functools
import io
import os
import sys
import time
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np

from .. import _engine
from .._reading import _graphs
from . import _code
from .._errors import BadInput

_CHECKSUM_PART_BYTES = 16 << 20

# This process's own copies of objects in a store. Nobody changes one, and its inode is new in each launch, so it
# is not watched. It counts by its name, its size and its time, which stands for the object's version.
downloads: set[str] = set()

# On a pool, the time at which the client began. It was the client that opened the files.
start_of_client: float | None = None


def _code_files() -> Iterator[Path]:
    """The script, and what it has imported from beside it or from its own package."""
    main = sys.modules["__main__"]
    own_package = (getattr(main, "__package__", None) or "").partition(".")[0]
    home = None
    if os.path.isfile(script := getattr(main, "__file__", None) or ""):
        yield Path(script)
        home = str(Path(script).resolve().parent)
    for name, file in sorted(_code.loaded_files(home, own_package).items()):
        top = name.partition(".")[0]
        is_beside = home and file.startswith((f"{home}/{top}/", f"{home}/{top}."))
        if top != "blockwork" and (top == own_package or is_beside):
            yield Path(file)


@functools.cache
def _hash_of_this_package() -> str:
    """Of all its modules, since it depends on earlier calls which of them are loaded."""
    return _code.hash_of_files(sorted(Path(__file__).parents[1].rglob("*.py")))


def hash_of_code() -> str:
    return _hash_of_this_package() + _code.hash_of_files(_code_files())


def age_of_process_seconds() -> float:
    if start_of_client is not None:
        return time.time() - start_of_client
    with open("/proc/self/stat", "rb") as stat:
        start_ticks = int(stat.read().rpartition(b")")[2].split()[19])
    return time.clock_gettime(time.CLOCK_BOOTTIME) - start_ticks / os.sysconf("SC_CLK_TCK")


def is_recent(path: str) -> bool:
    """Whether the file, or a link on the way to it, has changed since this process began. A URL may have."""
    if "://" in path:
        return True
    links = filter(os.path.islink, [path, *Path(path).parents])
    changed = max(about.st_ctime for about in [os.stat(path), *map(os.lstat, links)])
    # A file's time may be rounded down to a second, and that of the process's start is, to a hundredth of one.
    return time.time() - changed <= age_of_process_seconds() + (1 if changed.is_integer() else -0.02)


def stacks_under(lazy: Any) -> Iterator[list[Any]]:
    """For each array that xarray has opened, its wrappers from the outermost on, and then the array."""
    if hasattr(lazy, "dask"):
        for opened in _graphs.arrays_under(lazy):
            yield from stacks_under(opened)
        return
    stack = [lazy]
    while hasattr(stack[-1], "array"):
        stack.append(stack[-1].array)
    # A backend may give xarray an array of Dask, as kerchunk's does.
    yield from stacks_under(stack[-1]) if hasattr(stack[-1], "dask") else [stack]


def _paths_under(lazy: Any) -> Iterator[str]:
    """xarray records a variable's source only for a lone NetCDF file, so look inside its arrays."""
    return (path for stack in stacks_under(lazy) for path in paths_of_leaf(stack[-1]))


def paths_of_leaf(lazy: Any) -> Iterator[str]:
    while isinstance(getattr(lazy, "base", None), np.ndarray):
        lazy = lazy.base
    store = getattr(zarr_array := getattr(lazy, "_array", lazy), "store", None)
    while hasattr(store, "_store"):  # a wrapper that logs or caches
        store = store._store
    if isinstance(lazy, np.memmap) and lazy.filename:
        yield os.fspath(lazy.filename)
    elif type(lazy).__module__.startswith("netCDF4"):
        parts = getattr(lazy, "_recVar", [lazy])  # an MFDataset has a variable in each file
        yield from filter(os.path.exists, [part.group().filepath() for part in parts])
    elif type(lazy).__module__.startswith("h5py"):
        yield from filter(os.path.exists, [lazy.file.filename] if lazy else [])
    elif root := getattr(store, "root", None):
        yield os.path.join(root, zarr_array.path)
    elif type(store).__name__ == "ZipStore":
        yield os.fspath(store.path)
    elif isinstance(file := getattr(getattr(lazy, "datastore", None), "_filename", None), str) and os.path.exists(file):
        yield file
    elif arguments := getattr(getattr(getattr(lazy, "datastore", None), "_manager", None), "_args", None):
        if isinstance(file := getattr(arguments[0], "raw", arguments[0]), io.FileIO) and not file.closed:
            yield from filter(os.path.isfile, [os.readlink(f"/proc/self/fd/{file.fileno()}")])
        elif isinstance(file, (str, os.PathLike)) and os.path.isfile(file):  # as under the engine `scipy`
            yield os.fspath(file)


def paths_of(source: Any) -> set[str]:
    if isinstance(source, (str, os.PathLike)):
        return {os.fspath(source)}
    if hasattr(source, "data_vars"):
        return set().union(*map(paths_of, source.data_vars.values()))
    if not hasattr(source, "shape"):
        raise BadInput(f"rereadable takes paths and arrays, not {type(source).__name__}")
    if not hasattr(source, "variable"):
        return set(_paths_under(source))
    paths = {source.encoding.get("source", ""), *_paths_under(source.variable._data)}
    return set(filter(os.path.exists, paths))


def is_url(path: Any) -> bool:
    return isinstance(path, str) and path.startswith(("s3://", "http://", "https://"))


def normalised(path: str | os.PathLike) -> str:
    """Like `abspath`, except that `..` after a link leads where it does for the system."""
    head, up, tail = f"/{os.fspath(path)}/".rpartition("/../")
    if up and (real := os.path.realpath(above := (head + up)[1:])) != os.path.realpath(os.path.abspath(above)):
        return os.path.normpath(f"{real.rstrip('/')}/{tail}")
    return os.path.abspath(path)


def absolute(path: str | os.PathLike) -> str:
    return os.fspath(path) if is_url(path) else normalised(os.path.expanduser(path))


def input_files(sources: Iterable[Any], without: Iterable[str] = ()) -> list[str]:
    """The files and folders behind paths and arrays, of which one in memory has none. An array's are left out
    if they are in `without`, or are the Zarr store around one of those."""
    covered = {each for path in without for each in (path, os.path.dirname(path))} | downloads
    paths = {path for source in sources for path in map(absolute, paths_of(source))
             if path not in covered or isinstance(source, (str, os.PathLike))}
    return sorted(paths)


def checksum(array: np.ndarray) -> int:
    array = np.ma.filled(array)
    parts = np.array_split(array.reshape(-1) if array.flags.c_contiguous else array,
                           array.nbytes // _CHECKSUM_PART_BYTES + 1)

    def of_part(part: np.ndarray) -> int:
        return zlib.crc32(np.ascontiguousarray(part).view(np.uint8))

    if len(parts) == 1:
        return checksum_of_values([of_part(parts[0])])
    with concurrent.futures.ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), 8)) as pool:
        return checksum_of_values(list(pool.map(of_part, parts)))


def checksum_of_values(*values: Any) -> int:
    """Of values whose `repr` is complete, and the same in every interpreter."""
    return zlib.crc32(repr(values).encode())


class UntimedFiles:
    """The local files that a digest has named without their times.

    A time tells files of one name apart, but an output that a resume writes again has a new one. The engine
    compares the times of a re-readable job's input itself, and overlooks one if the contents are the same.
    """

    def __init__(self) -> None:
        self._met: dict[tuple[str, int, int], set[tuple[str, int]]] = {}  # the paths and times behind each name

    def name(self, array: str, path: str, size: int, modified: int) -> tuple[str, int, int]:
        """The engine does not compare all attributes of a Zarr array, so its document counts by contents."""
        contents = 0
        if os.path.isdir(path):
            folder = inner if os.path.isdir(inner := f"{path}/{array}") else path
            try:
                with open(f"{folder}/zarr.json", "rb") as document:
                    contents, about = zlib.crc32(document.read()), os.fstat(document.fileno())
            except OSError:
                return _name_of(path), size, modified
            if (about.st_size, about.st_mtime_ns) != (size, modified):
                return _name_of(path), size, modified
        self._met.setdefault(name := (_name_of(path), size, contents), set()).add((absolute(path), modified))
        return name

    def are_told_apart(self) -> bool:
        return all(len({modified for _, modified in files}) == 1 for files in self._met.values())

    def times(self) -> list:
        return sorted({(*name, modified) for name, files in self._met.items() for _, modified in files})

    def places_in(self, compared: list[str]) -> list:
        """For each file, its number among those that the engine compares; or, if it is not one of them, its time."""
        numbers = {path: number for number, one in enumerate(map(absolute, compared))
                   for path in (os.path.dirname(one), one)}
        return sorted({(*name, path in numbers, numbers.get(path, modified))
                       for name, files in self._met.items() for path, modified in files})


_untimed: contextvars.ContextVar[UntimedFiles | None] = contextvars.ContextVar("untimed", default=None)


@contextlib.contextmanager
def times_left_to(files: UntimedFiles | None) -> Iterator[None]:
    """With None they count, as they must in any digest that is kept for later."""
    token = _untimed.set(files)
    try:
        yield
    finally:
        _untimed.reset(token)


_earlier_outputs: contextvars.ContextVar[set[int] | None] = contextvars.ContextVar("earlier_outputs", default=None)


@contextlib.contextmanager
def loosely(earlier_outputs: set[int]) -> Iterator[None]:
    """For a job's loose identity, which names these outputs of the program by their numbers alone. A resume may
    write them again with another time and size, and the engine compares what they hold."""
    token = _earlier_outputs.set(earlier_outputs)
    try:
        yield
    finally:
        _earlier_outputs.reset(token)


def is_loose() -> bool:
    return _earlier_outputs.get() is not None


class Twins:
    """Tells apart the files that have one name, size and time, as the members of an unpacked ensemble may.

    A machine may have its copies in a folder of its own, so each counts by its rank among the paths of its twins.
    """

    def __init__(self) -> None:
        self._paths: dict[tuple, set[str]] = {}
        self._ranks: dict[str, int] = {}

    def rank_of(self, path: str, *stamp: int) -> int:
        if "://" in path or path in downloads:  # whose folders have random names
            return 0
        self._paths.setdefault((_name_of(path), *stamp), set()).add(path := absolute(path))
        return self._ranks.get(path, 0)

    def find(self) -> bool:
        """Ranks those that a first digest has met, and returns whether the digest must be taken again."""
        if self._ranks:
            return False
        for paths in (paths for paths in self._paths.values() if len(paths) > 1):
            ranks: dict[str, int] = {}
            self._ranks |= {path: ranks.setdefault(os.path.realpath(path), len(ranks)) for path in sorted(paths)}
        return any(self._ranks.values())


_twins: contextvars.ContextVar[Twins | None] = contextvars.ContextVar("twins", default=None)


@contextlib.contextmanager
def ranking(twins: Twins) -> Iterator[None]:
    token = _twins.set(twins)
    try:
        yield
    finally:
        _twins.reset(token)


def _name_of(path: str) -> str:
    return path.partition("?")[0] if "://" in path else os.path.basename(path.rstrip("/"))


def origin(files: Iterable[tuple[str, int, int]], array: str = "") -> list[tuple[str, int, int]]:
    """Which files an array comes from, given each one's path, size and time. A machine may have its copies in a
    folder of its own. In a Zarr store, the size and time are those of the document of `array`."""
    untimed, outputs, twins = _untimed.get(), _earlier_outputs.get(), _twins.get()

    def name(path: str, *stamp: int) -> tuple[str, int, int]:
        if outputs and (number := _engine.numbers_of_earlier_outputs([path])[0]) in outputs:
            return _name_of(path), -1, number
        named = untimed.name(array, path, *stamp) if untimed and "://" not in path else (_name_of(path), *stamp)
        return (f"{named[0]}/{rank}", *named[1:]) if twins and (rank := twins.rank_of(path, *stamp)) else named

    return [name(*file) for file in files]


def origin_of(array: Any) -> list[tuple[str, int, int]]:
    """The same for an array that the engine does not read. A directory's own time is not that of its copy."""
    def stamp(path: str) -> tuple[int, int]:
        documents = filter(os.path.isfile, [path, f"{path}/zarr.json", f"{path}/.zarray"])
        return next(((about.st_size, about.st_mtime_ns) for about in map(os.stat, documents)), (0, 0))

    return origin((path, *stamp(path)) for path in paths_of_leaf(array))
