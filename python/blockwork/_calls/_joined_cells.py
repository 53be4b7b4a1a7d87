"""A large variable of a record followed by its new part, as one lazy array for the blocks to read.

Its first cells are the record's stored numbers, which are never decoded. The rest are the new values, which are not
yet encoded. Both are in a type that holds them exactly. An array whose own tasks encoded the new part would need Dask
in the workers, and its job could then not be resumed unasked.
"""

from collections.abc import Hashable, Mapping
from typing import Any

import numpy as np

from .._plans import _sources
from .._writing._encoding import Box, Encoding, Unencoded
from .._writing._number_encoding import large_integers
from .._writing._stored_numbers import marks_of


class JoinedCells(Encoding):
    """`variable.sample` has the type of the new part, and `of_new` encodes that."""

    def __init__(self, variable: Unencoded, of_new: Encoding, dim: Hashable) -> None:
        super().__init__(of_new.attrs)
        self._variable, self._of_new, self._dim, self.decoding = variable, of_new, dim, of_new.decoding

    def lazy(self, new: Any, chunks: Mapping[Hashable, int]) -> Any:
        """With the record's `chunks`, a block computes only its own chunks of Dask."""
        import xarray

        old, dtype = self._variable.record, _sources.type_of(new)
        dtype = dtype if dtype.kind in "Mm" else np.promote_types(old.dtype, dtype)
        parts = [one if one.chunks else one.chunk({dim: chunks.get(dim, -1) for dim in one.dims})
                 for one in (old, new.to_base_variable().transpose(*old.dims))]
        if dtype.kind in "Mm" and old.dtype.kind == "f":  # no type holds both, so a date holds the bits of each real
            parts[0] = xarray.Variable(old.dims, parts[0].data.astype("f8").view("i8"))
        parts = [xarray.Variable(old.dims, one.data.astype(dtype)) for one in parts]
        return xarray.Variable.concat(parts, self._dim)

    def stored_in(self, box: Box, cells: np.ndarray) -> np.ndarray:
        record, sample = self._variable.record, self._variable.sample
        count = max(record.sizes[self._dim] - box[self._dim].start, 0)
        old, new = np.split(cells, [count], axis := record.dims.index(self._dim))
        parts = [self._of_new.kept(self._as_before(old, record))] if old.size else []
        parts += [self._of_new.stored(self._as_before(new, sample))] if new.size else []
        return np.concatenate(parts, axis) if len(parts) > 1 else parts[0]

    def _as_before(self, cells: np.ndarray, part: Any) -> np.ndarray:
        """In the type of the part that they came from."""
        if cells.dtype == part.dtype:
            return cells
        if cells.dtype.kind in "Mm":
            return cells.view("f8" if part.dtype.kind == "f" else "i8").astype(part.dtype)
        cells = cells if part.dtype.kind == "c" else cells.real
        if cells.dtype.kind != "f" or part.dtype not in (np.int64, np.uint64):
            return cells.astype(part.dtype)
        is_large = abs(cells) >= 2**53
        integers = np.where(is_large, 0, cells).astype(part.dtype)
        for mark in marks_of(part.attrs, part.dtype):
            integers[cells == float(mark)], is_large[cells == float(mark)] = mark, False
        if is_large.any():
            raise large_integers(self._variable)
        return integers
