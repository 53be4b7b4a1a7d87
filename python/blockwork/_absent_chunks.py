"""Zarr takes any chunk that it cannot find for the fill value, also when the machine has lost its mount.

A callback may read a local store through Zarr itself, as `.values` does. So a worker holds Zarr to the engine's rule.
"""

import collections
import contextlib
import itertools
import json
import math
import os
import pathlib
from collections.abc import Callable, Container, Iterable
from typing import IO, Any

from . import _engine
from ._errors import BadInput
from ._identity import normalised
from ._imports import when_imported

DOCUMENTS = {"zarr.json", ".zarray", ".zattrs", ".zgroup", ".zmetadata"}
_MAX_REMEMBERED = 1 << 16
_OLD_ONES_AT_ONCE = 16

# Of arrays that nobody has listed, the chunks that this worker has taken for the fill value.
_newly_absent: list[str] = []
_absent: collections.deque[str] = collections.deque(maxlen=_MAX_REMEMBERED)
_written: set[str] = set()  # by this worker, whose clock may be ahead of the file server's
_began_ns = 0
_declared = itertools.count()  # numbers callbacks in the order of the plan
_running = 0  # the number of this worker's latest one


def _is_array(folder: pathlib.Path) -> bool:
    with contextlib.suppress(OSError, ValueError):
        return (folder / ".zarray").exists() or json.loads((folder / "zarr.json").read_bytes())["node_type"] == "array"
    return False


def chunks_under(paths: Iterable[str], without: Container[str]) -> dict[str, set[str]]:
    """The files of each Zarr array in or at these paths, by the real path of its folder."""
    arrays: dict[str, set[str]] = {}
    for path in paths:
        for folder, inner, files in walk(path):
            if {"zarr.json", ".zarray"}.intersection(files) and _is_array(pathlib.Path(folder)):
                inner.clear()
                if folder not in without:
                    arrays[os.path.realpath(folder)] = {os.path.join(below, name)[len(folder) + 1:]
                                                        for below, _, names in walk(folder) for name in names}
    return arrays


def walk(top: str) -> Iterable[tuple[str, list[str], list[str]]]:
    """Follows links, but not in a circle."""
    for folder, inner, files in os.walk(top, followlinks=True):
        if os.path.islink(folder) and folder != top and any(
                os.path.realpath(above) == os.path.realpath(folder) for above in pathlib.Path(folder).parents):
            inner.clear()
        else:
            yield folder, inner, files


class Deletions:
    """What the workers of a host have had Zarr delete, as it does a chunk that is set to the fill value.

    They share `log`, which has a callback's number and a real path between zeros. Only later callbacks may find that
    absent. An earlier one is being run again after a failure, and needs the cells that are gone.
    """

    def __init__(self, log: IO[bytes]) -> None:
        self._log, self._bytes_read = log, 0
        self._deleted_by: dict[bytes, int] = {}

    def add(self, path: pathlib.Path) -> None:
        """Even if it is gone already, since a lost host may have run the same callback."""
        self._log.write(os.fsencode(f"\0{_running} {os.path.realpath(path)}\0"))

    def __contains__(self, path: pathlib.Path) -> bool:
        while more := b"".join(os.pread(self._log.fileno(), 1 << 20, self._bytes_read).rpartition(b"\0")[:2]):
            self._bytes_read += len(more)
            for number, _, name in (entry.partition(b" ") for entry in more.split(b"\0") if entry):
                self._deleted_by.setdefault(name, int(number))
        real = path.resolve()
        return any(self._deleted_by.get(os.fsencode(one), math.inf) < _running for one in [real, *real.parents])


def _check_never_written(root: pathlib.Path, key: str, listed: Container[str], chunks: dict[str, set[str]],
                         deleted: Deletions) -> None:
    folder = next(filter(_is_array, (root / above for above in pathlib.Path(key).parents)), None)
    if folder is None:
        raise BadInput(f"{root / key}: cannot be read, and nor can the metadata of its array; restore the store")
    directory, name = normalised(folder), str((root / key).relative_to(folder))
    if (name in chunks.get(os.path.realpath(folder), ()) and root / key not in deleted) or (
            directory in listed and _engine.is_listed(directory, name)):
        raise BadInput(f"{root / key}: changed while it was being read; start a new job")
    if directory not in listed and os.path.realpath(folder) not in chunks:
        _newly_absent.append(os.path.abspath(root / key))


def _check_still_absent() -> None:
    """A chunk that has appeared since, and is older than the job, was only out of sight. One that a callback has
    written is newer."""
    paths = [_absent.popleft() for _ in range(min(len(_absent), _OLD_ONES_AT_ONCE))]
    while _newly_absent:
        paths.append(_newly_absent.pop())
    for path in dict.fromkeys(paths):
        try:
            if os.stat(path).st_mtime_ns < _began_ns and path not in _written:
                raise BadInput(f"{path}: was out of sight while it was being read; start a new job")
        except OSError:
            _absent.append(path)


def checked(call: Callable) -> Callable:
    """Asks again about absent chunks after a callback, before its result is used."""
    number = next(_declared)

    def call_and_check(*arguments: Any) -> Any:
        global _running
        _running = number
        returned = call(*arguments)
        if _newly_absent or _absent:
            _check_still_absent()
        return returned

    return call_and_check


def start_worker(listed: Container[str], chunks: dict[str, set[str]], deleted: Deletions, began_ns: int) -> None:
    """`listed` has the arrays that the engine has listed for this job, and `chunks` has the files of the others."""
    global _began_ns
    _began_ns = began_ns

    def guard(storage: Any) -> None:
        if not hasattr(storage, "LocalStore"):  # Zarr 2 has none
            return
        plain_get, plain_set = storage.LocalStore.get, storage.LocalStore.set

        async def get(store: Any, key: str, *arguments: Any, **keywords: Any) -> Any:
            value = await plain_get(store, key, *arguments, **keywords)
            if value is not None or os.path.basename(key) in DOCUMENTS:
                return value
            _check_never_written(store.root, key, listed, chunks, deleted)
            return await plain_get(store, key, *arguments, **keywords)  # the store may have come back just now

        async def put(store: Any, key: str, *arguments: Any, **keywords: Any) -> Any:
            _written.add(os.path.abspath(store.root / key))
            return await plain_set(store, key, *arguments, **keywords)

        def noting_deletions(plain: Callable) -> Callable:
            async def delete(store: Any, *arguments: Any, **keywords: Any) -> Any:
                if chunks and not store.read_only:  # the first argument is a key or a folder, and `clear` has none
                    deleted.add(store.root / [*arguments, *keywords.values(), ""][0])
                return await plain(store, *arguments, **keywords)

            return delete

        storage.LocalStore.get, storage.LocalStore.set = get, put
        for name in "delete", "delete_dir", "clear":
            setattr(storage.LocalStore, name, noting_deletions(getattr(storage.LocalStore, name)))

    when_imported("zarr.storage", guard)  # a callback may be the first to import it, as by `xr.open_zarr`
