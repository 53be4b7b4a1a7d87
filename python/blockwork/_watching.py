"""Watches input that the script's own process reads, which no job does: for a copy, or for a mean before the job."""

import contextlib
import functools
import os
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from . import _identity, _stamps
from ._errors import BadInput
from ._retries import repeated_async

_DOCUMENTS = "zarr.json", ".zarray"

_guards: dict[type, tuple[Callable, list[Callable]]] = {}  # by a class of stores, its plain `get` and what wraps that
_lock = threading.Lock()


def _local_files(path: str) -> dict[str, tuple[int, ...]]:
    """The file, or all that is in the folder, by relative name. A time of change cannot be put back."""
    found, waiting, folders = {}, [""], set()
    while waiting:
        with contextlib.suppress(OSError):  # then it is missing from one of the two listings
            name = waiting.pop()
            about = os.stat(place := os.path.join(path, name) if name else path)
            found[name] = about.st_ino, about.st_size, about.st_ctime_ns
            if os.path.isdir(place) and (about.st_dev, about.st_ino) not in folders:  # links may go in a circle
                folders.add((about.st_dev, about.st_ino))
                waiting += (os.path.join(name, below) for below in os.listdir(place))
    return found


def _version_of(array: Any, lists_remote: bool) -> tuple[Any, Iterable[str]]:
    """And the keys of its chunks, if it is of Zarr and is listed. None if its store cannot tell."""
    if place := _stamps.place_of(array):
        with contextlib.suppress(Exception):  # each library has its own
            stamp, chunks = _stamps.stamp_of(place[1], lists_remote)
            return stamp, chunks or ()
        return None, ()
    files = [_local_files(path) for path in _identity.paths_of_leaf(array)]
    if not (files and type(array).__module__.startswith("zarr")):
        return files, ()
    if not files[0].keys() & _DOCUMENTS:
        raise BadInput(f"{_name_of(array)}: cannot be read, and nor can the metadata of its array; restore the store")
    return files, [os.path.join(array.path, name) for name in files[0]]


def _unboxed(task: Any) -> Any:
    return task.value if type(task).__name__ == "DataNode" else task


def _inlined_in(task: Any) -> Iterator[Any]:
    """The arrays of xarray's that a task holds itself, as after `inline_array=True`."""
    kind = type(task := _unboxed(task))
    if kind.__name__ == "ImplicitToExplicitIndexingAdapter":
        yield task
    elif kind in (tuple, dict) or kind.__name__ == "Task":  # a dictionary holds tasks that were fused
        for part in task.values() if kind is dict else getattr(task, "args", task):
            yield from _inlined_in(part)


def _stacks_read_for(lazy: Any) -> Iterable[list[Any]]:
    """Without the files of a series that lie outside a slice of it."""
    if not hasattr(lazy, "__dask_keys__"):
        return _identity.stacks_under(lazy)
    from dask.core import flatten
    from dask.utils import ensure_dict

    needs, needed = lazy.dask.get_all_dependencies(), set()
    waiting = list(flatten(lazy.__dask_keys__()))
    while waiting:
        if (key := waiting.pop()) not in needed:
            needed.add(key)
            waiting += needs.get(key, ())
    opened = {id(array): array for key, task in ensure_dict(lazy.dask).items() if key in needed for array in (
        [_unboxed(task)] if str(key).startswith("original-") else _inlined_in(task))}
    return (stack for array in opened.values() for stack in _identity.stacks_under(array))


def _name_of(array: Any) -> str:
    return _stamps.name_if_remote(array) or next(_identity.paths_of_leaf(array), "an input")


def _changed(array: Any) -> BadInput:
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
    """Of the files and stores beneath some lazy arrays, from when each is first read.

    Args:
        lists_remote: whether all chunks of an array count, as they must if the engine reads it. Otherwise only those
            count that Zarr fetches, which may be a few of millions, in a store that is growing.
    """

    def __init__(self, lists_remote: bool) -> None:
        self._lists_remote = lists_remote
        self._versions: dict[int, tuple[Any, Any]] = {}  # by its id, an array and its version
        self._listed: dict[int, dict[str, Any]] = {}  # by the id of a store, the array to which each key belongs
        self._fetched: dict[int, tuple[Any, dict[str, Any]]] = {}  # likewise an array, and the versions of keys
        self._asked_for: dict[int, set[str]] = {}  # likewise, the keys of the chunks that Zarr has asked for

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
        version, keys = _version_of(array, self._lists_remote)
        self._versions[id(array)] = array, version
        if store is not None:
            self._listed.setdefault(id(store), {}).update(dict.fromkeys(keys, array))
            self._asked_for.setdefault(id(store), set())
            if version and not self._lists_remote and _stamps.is_remote(store):
                self._fetched.setdefault(id(store), (array, {}))

    def _guarded(self, plain_get: Any) -> Any:
        async def get(store: Any, key: str, *arguments: Any, **keywords: Any) -> Any:
            owner = self._listed.get(id(store), {}).get(key)
            if id(store) in self._asked_for and not os.path.basename(key).startswith((".z", "zarr.json")):
                self._asked_for[id(store)].add(key)
            if id(store) in self._fetched:
                array, versions = self._fetched[id(store)]
                owner = array if versions.setdefault(key, await _stamps.version_if_present(store, key)) else None
            value = await repeated_async(lambda: plain_get(store, key, *arguments, **keywords))
            if value is None and owner is not None:
                raise _changed(owner)
            return value

        return get

    def _has_changed(self, array: Any, version: Any) -> bool:
        if isinstance(version, list) and version and not self._lists_remote and hasattr(array, "store"):
            prefix, folder = os.path.join(array.path, ""), next(_identity.paths_of_leaf(array))
            names = [key.removeprefix(prefix) for key in self._asked_for.get(id(array.store), ())
                     if key.startswith(prefix)]
            if names:  # or else they were read elsewhere
                return any(_local_files(os.path.join(folder, name)).get("") != version[0].get(name) for name in names)
        return version is not None and _version_of(array, self._lists_remote)[0] != version

    def check(self) -> None:
        for array, version in self._versions.values():
            if self._has_changed(array, version):
                raise _changed(array)
        for array, versions in self._fetched.values():
            now = _stamps.versions_of(_stamps.unwrapped(array.store), versions)
            if any(now.get(key) != version for key, version in versions.items()):
                raise _changed(array)
