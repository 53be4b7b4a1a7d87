"""The mean over boxes of a few cells, as xarray's `coarsen(...).mean()` gives it.

Dask reshapes each chunk and reduces it along the short new axes, where NumPy spends most of its time between rows.
"""

import dataclasses
import math
import operator
from collections.abc import Sequence
from typing import Any

import numpy as np

from .._fingerprint._identity import checksum_of_values
from ._lazy import Boundaries, Corner, LazyArray, require

_SLAB_CELLS = 1 << 18  # of the input, so that they stay in the processor's cache
_MAX_FACTOR = 32  # NumPy's own reduction is quick along a longer axis, and rounds less


def factors_of(before: Sequence[int], reshaped: Sequence[int], reduced: Sequence[int]) -> tuple[int, ...]:
    """Raises ValueError unless each of the `reduced` axes is the inner part of an axis that was split in two."""
    kept = [axis for axis in range(len(reshaped)) if axis not in reduced]
    factors = tuple(reshaped[axis + 1] if axis + 1 in reduced else 1 for axis in kept)
    require([reshaped[axis] * factor for axis, factor in zip(kept, factors)] == list(before))
    require(max(factors) <= _MAX_FACTOR)
    return factors


def _sums(cells: np.ndarray, factors: Sequence[int], dtype: Any) -> np.ndarray:
    """It adds whole rows while they are long."""
    for axis, factor in enumerate(factors):
        if factor > 1:
            first, second, *rest = (cells[(*[slice(None)] * axis, slice(at, None, factor))] for at in range(factor))
            cells = np.add(first, second, dtype=dtype)
            for part in rest:
                cells += part
    return cells


@dataclasses.dataclass(frozen=True, eq=False)
class Coarsened(LazyArray):
    """It skips NaN, and computes in `dtype`."""

    array: LazyArray
    factors: tuple[int, ...]
    dtype: np.dtype

    @property
    def shape(self) -> tuple[int, ...]:  # type: ignore[override]
        return tuple(map(operator.floordiv, self.array.shape, self.factors))

    def read(self, lower: Corner, upper: Corner) -> np.ndarray:
        start, end = (list(map(operator.mul, corner, self.factors)) for corner in (lower, upper))
        layer_cells = self.factors[0] * math.prod(map(operator.sub, end[1:], start[1:]))
        step, means = max(_SLAB_CELLS // layer_cells, 1) * self.factors[0], []
        for first in range(start[0], end[0], step):
            slab = self.array.read([first, *start[1:]], [min(first + step, end[0]), *end[1:]])
            has_value = slab == slab
            counts = _sums(has_value.view("u1"), self.factors, np.min_scalar_type(math.prod(self.factors)))
            with np.errstate(invalid="ignore"):
                means.append(np.divide(_sums(np.where(has_value, slab, 0), self.factors, self.dtype), counts,
                                       dtype=self.dtype))
        return np.concatenate(means)

    def chunk_boundaries(self) -> Boundaries:
        return [[start // factor for start in along if start % factor == 0]
                for along, factor in zip(self.array.chunk_boundaries(), self.factors)]

    def fingerprint(self) -> int:
        return checksum_of_values(self.array.fingerprint(), "mean", self.factors, self.dtype.name)
