"""Notes which coordinates a file had when xarray opened it.

An array's own coordinates cannot tell: after a lag or a `reindex` they look just like those of a rolling forecast that
has moved on. So we watch the step in which xarray loads them. That changes nothing in what it returns, and reads
nothing more. An array that was opened before Blockwork was imported has no note, and nor has a deep copy without Dask.
"""

import contextlib
import functools
import hashlib
import weakref
from typing import Any, NamedTuple

import numpy as np

from ._identity import stacks_under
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


def _key_of(leaf: Any) -> tuple[Any, str | None]:
    """xarray's arrays take neither attributes nor weak references. Gives an object that does, and a name in it."""
    if type(leaf).__name__ == "ZarrArrayWrapper":
        return leaf._array, None
    return leaf.datastore._manager, leaf.variable_name


def axes_as_opened(leaf: Any) -> dict[str, Axis] | None:
    """Those of one of xarray's arrays in a file. None if its opening was not seen."""
    with contextlib.suppress(AttributeError):
        owner, name = _key_of(leaf)
        return _axes.get(id(owner), {}).get(name)
    return None


def _note(dataset: Any) -> None:
    axes = {name: Axis(one.dtype, dict(one.attrs), one.size, _digest(one.values))
            for name, one in dataset.variables.items() if one.dims == (name,) and one._in_memory}
    for variable in dataset.variables.values():
        with contextlib.suppress(AttributeError):  # it is in memory, or of a backend that the engine does not read
            owner, name = _key_of(next(stacks_under(variable._data))[-1])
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
