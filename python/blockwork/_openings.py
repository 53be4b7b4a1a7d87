"""Notes which coordinates a file had when xarray opened it.

An array's own coordinates cannot tell: after a lag or a `reindex` they look just like those of a rolling forecast that
has moved on. So we watch the step in which xarray loads them. That changes nothing in what it returns, and reads
nothing more. An array that was opened before Blockwork was imported has no note, and nor has a deep copy without Dask.
"""

import contextlib
import functools
import hashlib
import os
import weakref
from typing import Any, NamedTuple

import numpy as np

from ._identity import normalised, stacks_under
from ._imports import when_imported


def _digest(values: np.ndarray) -> bytes:
    return hashlib.sha256(repr(values.tolist()).encode() if values.dtype.kind == "O" else values.tobytes()).digest()


class Axis(NamedTuple):
    """The coordinate of a dimension, as xarray decoded it. A digest is kept, since a series has thousands of files."""

    dtype: np.dtype
    attrs: dict[str, Any]
    size: int
    digest: bytes

    def is_start_of(self, values: np.ndarray) -> bool:
        """Snapshots may have been appended."""
        return _digest(values[:self.size].astype(self.dtype)) == self.digest


_axes: dict[int, dict[str | None, dict[str, Axis]]] = {}  # by `_key_of`, and then by dimension
_planes: dict[int, tuple[tuple, list[np.ndarray]]] = {}  # see `plane_as_opened`
_plane_axes: dict[bytes, np.ndarray] = {}  # by their digests, so that the stores of a series share them
_inodes: dict[str, tuple[int, int]] = {}  # of each local file, or folder of an array, when xarray first opened it
_stores: dict[int, tuple[dict, str]] = {}  # see `source_of`; it holds each dict, so that its id is not reused


def _inode_of(path: str) -> tuple[int, int]:
    about = os.stat(path)
    return about.st_ino, about.st_ctime_ns


def has_changed_since_opened(path: str) -> bool:
    """Its time cannot tell if a folder above it was renamed, or if a file server's clock is behind."""
    return path in _inodes and _inodes[path] != _inode_of(path)


def _note_inode(leaf: Any) -> None:
    with contextlib.suppress(AttributeError, OSError, TypeError):  # it is not local
        is_zarr = type(leaf).__name__ == "ZarrArrayWrapper"
        path = normalised(leaf._array.store.root / leaf._array.path if is_zarr else leaf.datastore._manager._args[0])
        if path not in _inodes:
            _inodes[path] = _inode_of(path)


def _key_of(leaf: Any) -> tuple[Any, str | None]:
    """xarray's arrays take neither attributes nor weak references. Gives an object that does, and a name in it."""
    if type(leaf).__name__ == "ZarrArrayWrapper" or type(leaf).__module__.startswith("zarr"):
        return getattr(leaf, "_array", leaf), None
    return leaf.datastore._manager, leaf.variable_name


def axes_as_opened(leaf: Any) -> dict[str, Axis] | None:
    """Those of one of xarray's arrays in a file, or of the Zarr array in that. None if its opening was not seen."""
    with contextlib.suppress(AttributeError):
        owner, name = _key_of(leaf)
        return _axes.get(id(owner), {}).get(name)
    return None


def plane_as_opened(variable: Any) -> list[np.ndarray]:
    """The coordinates that the last two axes of a variable of Zarr had in its store, even if it was loaded since.

    Its encoding names no source. But `encoding["chunks"]` is a tuple of its own, which every copy of it shares.
    """
    return _planes.get(id(variable.encoding.get("chunks")), ((), []))[1]


def _note_plane(dataset: Any, variable: Any, axes: dict[str, Axis]) -> None:
    chunks, dims = variable.encoding.get("chunks"), variable.dims[-2:]
    if type(chunks) is tuple and len(dims) == 2 and all(dim in axes and axes[dim].dtype.kind in "fiu" for dim in dims):
        _planes[id(chunks)] = chunks, [  # the tuple keeps its id taken
            _plane_axes.setdefault(axes[dim].digest, dataset.variables[dim].values.astype(float)) for dim in dims]


def source_of(variable: Any) -> str | None:
    """Its file, or its local store. xarray records no source for a variable of Zarr. But each has its own dict of
    `preferred_chunks`, which is shared by all but deep copies for as long as they keep the encoding."""
    return variable.encoding.get("source") or _stores.get(id(variable.encoding.get("preferred_chunks")), ({}, None))[1]


def _note_store(dataset: Any) -> None:
    for variable in dataset.variables.values():
        with contextlib.suppress(AttributeError, TypeError):  # it is in memory, or of no local store
            array = next(stacks_under(variable._data))[-1]._array
            path = os.path.dirname(normalised(array.store.root / array.path))
            chunks = filter(None, (one.encoding.get("preferred_chunks") for one in dataset.variables.values()))
            _stores.update({id(one): (one, path) for one in chunks})
            return


def _note(dataset: Any) -> None:
    _note_store(dataset)
    axes = {name: Axis(one.dtype, dict(one.attrs), one.size, _digest(one.values))
            for name, one in dataset.variables.items() if one.dims == (name,) and one._in_memory}
    for variable in dataset.variables.values():
        _note_plane(dataset, variable, axes)
        with contextlib.suppress(AttributeError):  # it is in memory, or of a backend that the engine does not read
            owner, name = _key_of(leaf := next(stacks_under(variable._data))[-1])
            _note_inode(leaf)
            if id(owner) not in _axes:
                weakref.finalize(owner, _axes.pop, id(owner), None).atexit = False
            _axes.setdefault(id(owner), {}).setdefault(name, {dim: axes[dim] for dim in variable.dims if dim in axes})


def _watch(api: Any) -> None:
    # Older versions lack the first. Their backends have loaded the coordinates by the time that the second is called.
    names = "_maybe_create_default_indexes", "_protect_dataset_variables_inplace"
    if (name := next((name for name in names if hasattr(api, name)), None)) is None:
        return
    plain = getattr(api, name)

    @functools.wraps(plain)
    def call_and_note(*arguments: Any, **keywords: Any) -> Any:
        dataset = plain(*arguments, **keywords)
        with contextlib.suppress(Exception):  # the script's own work must not fail for a note
            _note(arguments[0] if dataset is None else dataset)
        return dataset

    setattr(api, name, call_and_note)


when_imported("xarray.backends.api", _watch)
