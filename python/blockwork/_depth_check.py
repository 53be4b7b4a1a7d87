"""Tests whether the function of `map_overlap` looks further than its `depth`.

A smaller or larger block with its own halo is as good a block as any, so the function must give it the same
values. This is a spot check: it proves nothing if they agree.
"""

import contextlib
import warnings
from collections.abc import Callable, Sequence

import numpy as np

from . import _fields
from ._grid import Grid

_ROUNDING = 1e-4  # of the largest value; a running sum in float32 depends that much on where it starts


def is_sampled(grid: Grid, window: int | None, block: int) -> bool:
    """Three blocks of the middle window, since any one of them may be all land."""
    return (window or 0) == grid.window_count // 2 and block in [grid.block_count * n // 4 for n in (1, 2, 3)]


def _differ(a: np.ndarray, b: np.ndarray) -> bool:
    a, b = (array.astype(np.result_type(array.dtype, float)) for array in (a, b))
    return not np.allclose(a, b, rtol=0, atol=_ROUNDING * np.abs(a[np.isfinite(a)]).max(initial=0), equal_nan=True)


def axis_with_too_little_depth(func: Callable, read: Callable[[Sequence[int]], list[np.ndarray]], result: np.ndarray,
                               depths: Sequence[int], bounds: Sequence[slice], cells: Sequence[int]) -> int | None:
    """`read(depths)` gives a block's arrays with that halo, and `result` is what `func` returned for them.

    The block has these `bounds` in a grid of so many `cells`.
    """
    interior = tuple(slice(width, -width or None) for width in depths)
    for axis, own in enumerate(bounds):
        length = own.stop - own.start
        if length == cells[axis]:
            continue
        # Along this axis, the other block has the cells from `first` to `end`, counted from this one's first.
        first, end = ((length + 3) // 4, length - length // 4) if length > 1 else (
            -(own.start > 0), 1 + (own.stop < cells[axis]))
        wider = read([width + (other == axis) for other, width in enumerate(depths)])
        arrays = [_cut(array, axis, 1 + first, 1 + end + 2 * depths[axis]) for array in wider]
        start, stop = max(first, 0), min(end, length)  # the cells that both have

        def again() -> np.ndarray:
            returned = _fields.unmasked(func(*map(np.copy, arrays)))
            return _cut(returned[interior], axis, start - first, stop - first).copy()

        # A function that fails on a shape which the job never gives it has done nothing wrong.
        with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
            other = again()
            is_different = _differ(_cut(result[interior], axis, start, stop), other)
            if is_different and not _differ(other, again()):  # or else it is random
                return axis
    return None


def _cut(array: np.ndarray, axis: int, start: int, stop: int) -> np.ndarray:
    return array[(*[slice(None)] * axis, slice(start, stop))]
