"""Puts the engine's reader beneath a variable that xarray has opened, by xarray's public interface for backends.

xarray then indexes and decodes the stored values itself, so nothing here depends on what its wrappers mean.
"""

import copy
import functools
from collections.abc import Sequence
from typing import Any

import numpy as np

from ._lazy import Boundaries, Corner, LazyArray, Picked, View


def _cells(stored: View, key: Sequence[Any]) -> np.ndarray:
    """`key` has an integer, a slice or a list of positions for each axis."""
    kept = [[item] if isinstance(item, (int, np.integer)) else item for item in key]
    shape = [len(range(size)[item] if isinstance(item, slice) else item) for item, size in zip(kept, stored.shape)]
    cells = Picked.of(stored, kept).read([0] * len(shape), shape) if all(shape) else np.zeros(shape)
    return cells.reshape([size for size, item, given in zip(shape, kept, key) if item is given])


@functools.cache
def _backend_array() -> type:
    """It is made late, since xarray is not imported before the script has done so."""
    from xarray.backends import BackendArray
    from xarray.core import indexing

    class StoredArray(BackendArray):
        def __init__(self, stored: View, dtype: np.dtype) -> None:
            self._stored, self.shape, self.dtype = stored, stored.shape, dtype

        def __getitem__(self, key: Any) -> np.ndarray:
            return indexing.explicit_indexing_adapter(
                key, self.shape, indexing.IndexingSupport.OUTER,
                lambda plain: _cells(self._stored, plain).astype(self.dtype, copy=False))

    return StoredArray


class DecodedByXarray(LazyArray):
    """Reads through copies of xarray's wrappers.

    Args:
        stack: those wrappers, from the outermost to the array in the file.
        stored: that array, as the engine reads it.
        likely: what the stack seems to mean, if it is recognised. It gives only hints, which change no value.
    """

    def __init__(self, stack: Sequence[Any], stored: View, likely: LazyArray | None) -> None:
        import xarray
        from xarray.core.indexing import ExplicitlyIndexed

        array = _backend_array()(stored, stack[-1].dtype)
        for original in reversed(stack[:-1]):
            wrapper = copy.copy(original)
            wrapper.array, array = array, wrapper
        self.shape, self._likely = tuple(array.shape), likely or LazyArray()
        # The arrays in a graph of Dask take plain slices already.
        self.wrapped = xarray.Variable(range(len(self.shape)), array) if isinstance(array, ExplicitlyIndexed) else array

    def read(self, lower: Corner, upper: Corner) -> np.ndarray:
        return np.asarray(self.wrapped[tuple(map(slice, lower, upper))])

    def prefetch(self, lower: Corner, upper: Corner) -> None:
        self._likely.prefetch(lower, upper)

    def chunk_boundaries(self) -> Boundaries:
        return self._likely.chunk_boundaries()
