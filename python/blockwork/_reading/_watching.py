"""Watches input that the script's own process reads, which no job does: for a copy, or for a mean before the job."""

import contextlib
import functools
import itertools
import math
import os
import re
import threading
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

import numpy as np

from .._fingerprint import _identity
from . import _graphs, _stamps
from .._errors import BadInput
from ._retries import repeated, repeated_async

_DOCUMENTS = "zarr.json", ".zarray"
_MAX_WITNESSES = 32
_ONLY_CONSOLIDATED = "only consolidated"  # the stamp of a remote array that has no document of its own

_guards: dict[type, tuple[Callable, list[Callable]]] = {}  # by a class of stores, its plain `get` and what wraps that
_lock = threading.Lock()


class _File(NamedTuple):
    inode: int
    size: int
    modified_ns: int
    changed_ns: int  # which a new link or mode moves too

    def looks_like(self, other: "_File") -> bool:
        return self[:3] == other[:3]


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
    return BadInput(f"{_name_of(array)}: cannot be read, and nor can the metadata of its array; restore the store")


def _version_of(array: Any, lists_remote: bool) -> tuple[Any, Iterable[str]]:
    """And the keys of its chunks, if it is of Zarr and is listed. None if its store cannot tell."""
    if place := _stamps.place_of(array):
        try:
            stamp, chunks = _stamps.stamp_of(place[1], lists_remote)
        except Exception as error:  # each library has its own
            if _is_zarr(array) and isinstance(error, FileNotFoundError):  # Zarr would take all of it for land
                if lists_remote or repeated(lambda: _stamps.consolidated(array, array.path)) is None:
                    raise _away(array) from None
                return _ONLY_CONSOLIDATED, ()
            return None, ()
        return stamp, chunks or ()
    files = [_local_files(path) for path in _identity.paths_of_leaf(array)]
    if not (files and _is_zarr(array)):
        return files, ()
    if not files[0].keys() & _DOCUMENTS:
        raise _away(array)
    return files, [os.path.join(array.path, name) for name in files[0]]


def _is_in_open_row(array: Any, name: str) -> bool:
    """Whether a chunk of Zarr reaches beyond the last snapshot, so that an append writes it again."""
    row, length = re.match(r"(?:c[./])?(\d+)", name), (array.shards or array.chunks)[:1]
    return bool(row and length) and (int(row[1]) + 1) * length[0] > array.shape[0]


def _witnesses_of(array: Any, store: Any) -> _stamps.Chunks:
    """Some chunks of a remote array that an append leaves alone, but that go if it is created again."""
    counts = [math.ceil(length / size) for length, size in zip(array.shape, array.shards or array.chunks)]
    if not counts or 0 in counts:
        return {}
    positions = np.random.default_rng(0).integers(counts, size=(_MAX_WITNESSES, len(counts))).tolist()
    names = {array.metadata.encode_chunk_key(tuple(one)) for one in positions}
    with contextlib.suppress(Exception):  # a bucket that cannot be listed forbids asking for what it lacks
        return _stamps.versions_of(store, [os.path.join(array.path, name) for name in sorted(names)
                                           if not _is_in_open_row(array, name)])
    return {}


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
        self._witnesses: dict[int, _stamps.Chunks] = {}  # by the id of each array whose chunks are in `_fetched`

    @property
    def arrays(self) -> list[Any]:
        return [array for array, _ in self._versions.values()]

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
            if version is not None and not self._lists_remote and _stamps.is_remote(store):
                self._fetched.setdefault(id(store), (array, {}))
                self._witnesses[id(array)] = _witnesses_of(array, store)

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
                raise changed(owner)
            return value

        return get

    def _asked_of(self, array: Any) -> list[str]:
        """The names of the chunks that Zarr has asked for. None if they were read elsewhere."""
        if self._lists_remote or not _is_zarr(array):
            return []
        prefix, keys = os.path.join(array.path, ""), self._asked_for.get(id(_stamps.unwrapped(array.store)), ())
        return [key.removeprefix(prefix) for key in keys if key.startswith(prefix)]

    def _local_changes(self, array: Any, then: list[dict[str, _File]]) -> Iterator[bool]:
        """For each, whether a new link or an append would explain it."""
        if then and (names := self._asked_of(array)):
            folder = next(_identity.paths_of_leaf(array))
            pairs = [(name, then[0].get(name), _local_files(os.path.join(folder, name)).get("")) for name in names]
        else:
            pairs = [(name, old.get(name), new.get(name)) for old, new in itertools.zip_longest(
                then, _version_of(array, self._lists_remote)[0], fillvalue={}) for name in old.keys() | new.keys()]
        return (bool(old and new) and (old.looks_like(new) or (_is_zarr(array) and _is_in_open_row(array, name)))
                for name, old, new in pairs if old != new)

    def _remote_changes(self, array: Any, stamp: str) -> Iterator[bool]:
        """Likewise for an array of which each chunk was noted as it was fetched."""
        store, names = _stamps.unwrapped(array.store), self._asked_of(array)
        then = {name: self._fetched[id(store)][1].get(os.path.join(array.path, name)) for name in names}
        now = _stamps.versions_of(store, [os.path.join(array.path, name) for name in names])
        for name, old in then.items():
            if old != (new := now.get(os.path.join(array.path, name))):
                yield bool(old and new) and _is_in_open_row(array, name)
        is_rewritten = (new_stamp := _version_of(array, False)[0]) != stamp
        if new_stamp != _ONLY_CONSOLIDATED:
            present = repeated(lambda: _stamps.header_now(array))
        elif is_rewritten or not names or None in then.values():  # nothing tells its land from chunks that are gone
            raise _away(array)
        else:
            present = _stamps.header_of(repeated(lambda: _stamps.consolidated(array, array.path)))
        opened = _stamps.header_of(array)
        if _stamps.is_other_header(opened, present):
            raise BadInput(f"{_name_of(array)} was replaced after the script had opened it: open it again")
        if is_rewritten and (present == opened or not names):
            yield False
        elif is_rewritten and None in then.values():  # those are land, unless it is still being written anew
            witnesses = self._witnesses[id(array)]
            if not witnesses or _stamps.versions_of(store, witnesses) != witnesses:
                yield False

    def _changes(self, array: Any, version: Any) -> Iterable[bool]:
        if id(array) in self._witnesses:
            return self._remote_changes(array, version)
        if isinstance(version, list):
            return self._local_changes(array, version)
        return [False] if version is not None and _version_of(array, self._lists_remote)[0] != version else []

    def doubted(self) -> list[Any]:
        """The arrays whose stamps have moved as they do for a new link or an append, which only their cells can tell
        from a change. Raises BadInput for any other change."""
        found = []
        for array, version in self._versions.values():
            if changes := list(self._changes(array, version)):
                if not all(changes):
                    raise changed(array)
                found.append(array)
        return found

    def check(self) -> None:
        if doubted := self.doubted():
            raise changed(doubted[0])


def forget_cells(array: Any) -> None:
    """So that the next read is of the file, and not of HDF5's cache. Raises BadInput if that cannot be had."""
    if not _is_zarr(array):
        if not hasattr(getattr(getattr(array, "datastore", None), "_manager", None), "_opener"):
            raise changed(array)
        array.datastore._manager.close()  # xarray opens it again
