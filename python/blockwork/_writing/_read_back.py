"""Opens what a job has written, in a folder or in an object store."""

import atexit
import contextlib
import functools
import hashlib
import os
import shutil
import tempfile
import weakref
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

from .. import _engine
from .._fingerprint import _identity
from .._errors import JobFailed
from ._output_version import replaced, version_of
from .._reading._replaced import new_lock, open_afresh

if TYPE_CHECKING:
    import xarray

_STEP_BYTES = 64 << 20
_MAX_COPIED_BYTES, _MAX_TOTAL_COPIED_BYTES = 32 << 20, 128 << 20

# All results from one file share a handle. If the file has strings, HDF5 may crash once one of two is closed.
_managers: "weakref.WeakValueDictionary[tuple, Any]" = weakref.WeakValueDictionary()


class _Reopener:
    """xarray closes a file when it has too many open, and later opens whatever then has that name."""

    def __init__(self, opener: Callable, path: str, version: Any) -> None:
        self._opener, self._path, self._version = opener, path, version

    def refuse_if_replaced(self) -> None:
        if version_of(self._path) != self._version:
            raise replaced(self._path)

    def __call__(self, *arguments: Any, **keywords: Any) -> Any:
        self.refuse_if_replaced()
        file = self._opener(*arguments, **keywords)
        self.refuse_if_replaced()
        return file


class _CopyOpener(_Reopener):
    """Opens a copy of the file in memory. HDF5 shares a variable among all handles to one file, and may crash on one of
    strings once any of those is closed. A copy shares nothing with the script's own handles."""

    def __init__(self, path: str, version: Any) -> None:
        super().__init__(_open_copy, path, version)

    def is_replaced(self) -> bool:
        return bool(version_of(self._path) != self._version)


def _open_copy(path: str, mode: str = "r") -> Any:
    import netCDF4

    return netCDF4.Dataset(path, mode, memory=Path(path).read_bytes())


def _manager_of_copy(path: str, version: Any) -> Any:
    """None unless the file has strings, and there is room for its copy."""
    from xarray.backends import CachingFileManager, NetCDF4DataStore

    copied_bytes = sum(getattr(one, "copied_bytes", 0) for one in list(_managers.values()))
    lock, has_strings = new_lock(), False
    with contextlib.suppress(ImportError, OSError):  # xarray may have another engine, or else it says what is wrong
        if (size := os.path.getsize(path)) <= min(_MAX_COPIED_BYTES, _MAX_TOTAL_COPIED_BYTES - copied_bytes):
            with lock, _open_copy(path) as file:
                has_strings = any(one.dtype is str for one in file.variables.values())
    if not has_strings:
        return None
    manager: Any = CachingFileManager(_CopyOpener(path, version), _identity.normalised(path), mode="r", lock=lock)
    manager.new_store = functools.partial(NetCDF4DataStore, mode="r", lock=lock)
    manager.copied_bytes = size
    _managers[path, version] = manager
    return manager


def _open_file(path: str, **options: Any) -> "xarray.Dataset":
    import xarray

    if manager := _managers.get((path, version := version_of(path))) or _manager_of_copy(path, version):
        dataset = xarray.open_dataset(manager.new_store(manager), **options)
        dataset.encoding["source"] = manager._args[0]
        return dataset
    dataset = open_afresh(path, **options)
    manager = (store := dataset._close.__self__)._manager
    manager.new_store = functools.partial(type(store), mode="r", lock=store.lock)
    manager._opener = _Reopener(manager._opener, path, version)
    manager._opener.refuse_if_replaced()
    _managers[path, version] = manager
    return dataset


def local_copy(path: str, folder: str) -> str:
    """Downloads a single object into `folder`, with a time that stands for its version. A file stays where it is."""
    if "://" not in path:
        return path
    with open(os.path.join(folder, os.path.basename(path)), "wb") as file:
        size, version = 1, version_of(path)
        while file.tell() < size:
            if (excerpt := _engine.read_excerpt(path, file.tell(), _STEP_BYTES)) is None or excerpt[2] != version:
                raise JobFailed(f"{path} has been replaced or removed")
            file.write(excerpt[0])
            size = excerpt[1]
    stamp = hashlib.sha256(repr((path, version)).encode()).digest()
    os.utime(file.name, ns=(int.from_bytes(stamp[:8], "big") >> 5,) * 2)  # the same everywhere, and before 1989
    return file.name


@contextlib.contextmanager
def held_as_published(path: str, summary: bytes) -> Iterator[int]:
    """Gives a descriptor of the output with that summary, or -1 for a URL. Raises JobFailed if it is another."""
    def check() -> None:
        if not _engine.is_as_published(path, held, summary):
            raise JobFailed(f"{path} has been replaced or changed since the job wrote it; run it again, with an "
                            "output that nobody else writes to")

    path, held = path.rstrip("/"), -1
    with contextlib.ExitStack() as cleanup:
        if "://" not in path:
            with contextlib.suppress(FileNotFoundError):
                cleanup.callback(os.close, held := os.open(path, os.O_PATH))
        check()
        yield held
        check()


@contextlib.contextmanager
def as_published(path: str, summary: bytes) -> Iterator[str]:
    """Gives a path from which to read the output with that summary, whatever is given its name meanwhile."""
    path = path.rstrip("/")
    with tempfile.TemporaryDirectory(prefix="blockwork-output-") as folder, held_as_published(path, summary) as held:
        if "://" in path:
            yield path if path.endswith(".zarr") else local_copy(path, folder)
        else:
            os.symlink(f"/proc/self/fd/{held}", readable := os.path.join(folder, os.path.basename(path)))
            yield readable


def open_dataset(path: str, **options: Any) -> "xarray.Dataset":
    """Lazily. A NetCDF file in an object store is first copied to this machine, until the program ends."""
    import xarray

    is_store = (path := path.rstrip("/")).endswith(".zarr")
    if is_store:
        from ._output_stores import note_labels, open_store  # Zarr is imported only when it is needed

        dataset = xarray.open_dataset(store := open_store(path), engine="zarr", **options)
        note_labels(store, map(str, dataset.dims))
    elif "://" not in path:
        dataset = _open_file(path, **options)
    else:
        atexit.register(shutil.rmtree, folder := tempfile.mkdtemp(prefix="blockwork-output-"), ignore_errors=True)
        _identity.downloads.add(copy := _identity.absolute(local_copy(path, folder)))
        dataset = xarray.open_dataset(copy, **options)
    for variable in dataset.variables.values() if "://" in path else ():
        variable.encoding["source"] = path
    return dataset
