"""Watches input that the script's own process reads, which no job does: a mean or a sample before the job."""

import contextlib
import functools
import os
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from .._fingerprint import _identity
from . import _graphs, _stamps
from .._errors import BadInput
from ._retries import repeated_async

_DOCUMENTS = "zarr.json", ".zarray"

_guards: dict[type, tuple[Callable, list[Callable]]] = {}  # by a class of stores, its plain `get` and what wraps that
_lock = threading.Lock()


class _File(NamedTuple):
    inode: int
    size: int
    modified_ns: int
    changed_ns: int  # which a new link or mode moves too


def _local_files(path: str) -> dict[str, _File]:
    """The file, or all that is in the folder, by relative name. A time of change cannot be put back."""
    found, waiting, folders = {}, [""], set()
    while waiting:
        with contextlib.suppress(OSError):  # then it is missing from one of the two listings
            name = waiting.pop()
            about = os.stat(place := os.path.join(path, name) if name else path)
            found[name] = _File(about.st_ino, about.st_size, about.st_mtime_ns, about.st_ctime_ns)
            if os.path.isdir(place) and (about.st_dev, about.st_ino) not in folders:  # links may go in a circle
                folders.add((about.st_dev, about.st_ino))
                waiting += (os.path.join(name, below) for below in os.listdir(place))
    return found


def _is_zarr(array: Any) -> bool:
    return type(array).__module__.startswith("zarr")


def _away(array: Any) -> BadInput:
    return BadInput(f"{_name_of(array)}: cannot be read, and nor can the metadata of its array; restore the store. "
                    "If it has only consolidated metadata, call .load() first")


def _version_of(array: Any) -> tuple[Any, Iterable[str]]:
    """And the keys of its chunks, if it is of Zarr and is listed. None if its store cannot tell."""
    if place := _stamps.place_of(array):
        try:
            stamp, chunks = _stamps.stamp_of(place[1], with_chunks=True)
        except Exception as error:  # each library has its own
            if _is_zarr(array) and isinstance(error, FileNotFoundError):  # Zarr would take all of it for land
                raise _away(array) from None
            return None, ()
        return stamp, chunks or ()
    files = [_local_files(path) for path in _identity.paths_of_leaf(array)]
    if not (files and _is_zarr(array)):
        return files, ()
    if not files[0].keys() & _DOCUMENTS:
        raise _away(array)
    return files, [os.path.join(array.path, name) for name in files[0]]


def _stacks_read_for(lazy: Any) -> Iterable[list[Any]]:
    """Without the files of a series that lie outside a slice of it."""
    if not hasattr(lazy, "__dask_keys__"):
        return _identity.stacks_under(lazy)
    return (stack for array in _graphs.arrays_read_for(lazy) for stack in _identity.stacks_under(array))


def _name_of(array: Any) -> str:
    return _stamps.name_if_remote(array) or next(_identity.paths_of_leaf(array), "an input")


def changed(array: Any) -> BadInput:
    return BadInput(f"{_name_of(array)} changed while it was being read: open it again, and start a new job")


@contextlib.contextmanager
def _guarding(kind: type, guarded: Callable) -> Iterator[None]:
    """Wraps the `get` of a class of stores. Threads may begin and end that in any order."""
    def change(wrappers_by: Callable[[list, Callable], None]) -> None:
        with _lock:
            get, wrappers = _guards.setdefault(kind, (kind.get, []))
            wrappers_by(wrappers, guarded)
            kind.get = functools.reduce(lambda inner, wrapper: wrapper(inner), wrappers, get)
            if not wrappers:
                del _guards[kind]

    change(list.append)
    try:
        yield
    finally:
        change(list.remove)


class Watch:
    """Of the files and stores beneath some lazy arrays, from when each is first read."""

    def __init__(self) -> None:
        self._versions: dict[int, tuple[Any, Any]] = {}  # by its id, an array and its version
        self._listed: dict[int, dict[str, Any]] = {}  # by the id of a store, the array to which each key belongs

    @contextlib.contextmanager
    def reading(self, lazy_arrays: Iterable[Any]) -> Iterator[None]:
        """Meanwhile, Zarr takes no chunk for the fill value that was there. Call `check` afterwards."""
        kinds = set()
        for stack in (stack for lazy in lazy_arrays for stack in _stacks_read_for(lazy)):
            array = stack[-1]._array if type(stack[-1]).__name__ == "ZarrArrayWrapper" else stack[-1]
            store = _stamps.unwrapped(array.store) if hasattr(array, "metadata") and hasattr(array, "store") else None
            if id(array) not in self._versions:
                self._add(array, store)
            if store is not None:
                kinds.add(next(kind for kind in type(store).__mro__ if "get" in vars(kind)))
        with contextlib.ExitStack() as guards:
            for kind in kinds:  # and not the store itself, which Dask may pickle
                guards.enter_context(_guarding(kind, self._guarded))
            yield

    def _add(self, array: Any, store: Any) -> None:
        version, keys = _version_of(array)
        self._versions[id(array)] = array, version
        if store is not None:
            self._listed.setdefault(id(store), {}).update(dict.fromkeys(keys, array))

    def _guarded(self, plain_get: Any) -> Any:
        async def get(store: Any, key: str, *arguments: Any, **keywords: Any) -> Any:
            owner = self._listed.get(id(store), {}).get(key)
            value = await repeated_async(lambda: plain_get(store, key, *arguments, **keywords))
            if value is None and owner is not None:
                raise changed(owner)
            return value

        return get

    def check(self) -> None:
        for array, version in self._versions.values():
            if version is not None and _version_of(array)[0] != version:
                raise changed(array)
