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

_MAX_ROUNDING = 1e-4  # of the largest value; a running sum in float32 depends that much on where it starts
_ROUNDING_PER_NUDGE = 30


def _largest(*arrays: np.ndarray) -> float:
    return max(float(np.abs(array[np.isfinite(array)] * 1.0).max(initial=0)) for array in arrays)


def _differ(a: np.ndarray, b: np.ndarray, tolerance: float) -> bool:
    return not np.allclose(a, b, rtol=0, atol=tolerance, equal_nan=True)


def _nudged(array: np.ndarray) -> np.ndarray:
    """By the last bit of a float32. Whole numbers stay, since they may be flags."""
    if array.dtype.kind != "f":
        return array.copy()
    signs = np.random.default_rng(0).choice([-1, 1], array.shape) * (array != np.rint(array))
    return (array * (1 + signs * 2.0 ** -23)).astype(array.dtype)


def _rounding(compute: Callable[[list[np.ndarray]], np.ndarray], arrays: list[np.ndarray], result: np.ndarray) -> float:
    """By how much rounding may change a result, judged by how it follows the last bits of its input.

    No share of the values would do: density varies by 1e-4 of itself, and a high-pass filter leaves less than that.
    """
    change = _largest(compute([_nudged(array) for array in arrays]) - result)
    if change == 0:
        return _MAX_ROUNDING * _largest(result)
    return min(_ROUNDING_PER_NUDGE * change, _MAX_ROUNDING * _largest(result, *arrays))


class DepthCheck:
    """Tests three blocks of the middle window. Since those may be all land, each worker also tests its own blocks
    until it has met one whose result varies."""

    def __init__(self, func: Callable, grid: Grid, depths: Sequence[int]) -> None:
        self._func, self._grid, self._depths = func, grid, depths
        self._interior = tuple(slice(width, -width or None) for width in depths)
        self._has_met_values = False

    def is_due(self, window: int | None, block: int, result: np.ndarray) -> bool:
        is_sampled = (window or 0) == self._grid.window_count // 2 and block in [
            self._grid.block_count * n // 4 for n in (1, 2, 3)]
        return is_sampled or (not self._has_met_values and _varies(result[self._interior]))

    def axis_with_too_little_depth(self, read: Callable[[Sequence[int]], list[np.ndarray]], result: np.ndarray,
                                   bounds: Sequence[slice]) -> int | None:
        """`read(depths)` gives the arrays of the block at `bounds` with that halo, and `result` is theirs."""
        has_values = True
        for axis, (own, cells) in enumerate(zip(bounds, self._grid.cells)):
            length = own.stop - own.start
            if length == cells:
                continue
            # Along this axis, the other block has the cells from `first` to `end`, counted from this one's first.
            first, end = ((length + 3) // 4, length - length // 4) if length > 1 else (
                -(own.start > 0), 1 + (own.stop < cells))
            wider = read([width + (other == axis) for other, width in enumerate(self._depths)])
            arrays = [_cut(array, axis, 1 + first, 1 + end + 2 * self._depths[axis]) for array in wider]
            start, stop = max(first, 0), min(end, length)  # the cells that both have
            ours = self._shared(result, axis, start, stop)
            has_values &= _varies(ours)

            def as_this(arrays: list[np.ndarray]) -> np.ndarray:
                return self._shared(self._func(*arrays), axis, start, stop)

            def as_other(arrays: list[np.ndarray]) -> np.ndarray:
                return self._shared(self._func(*map(np.copy, arrays)), axis, start - first, stop - first)

            # A function that fails on a shape which the job never gives it has done nothing wrong.
            with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
                if not _differ(ours, other := as_other(arrays), 0):
                    continue
                tolerance = max(_rounding(as_this, read(self._depths), ours), _rounding(as_other, arrays, other))
                if _differ(ours, other, tolerance) and not _differ(other, as_other(arrays), tolerance):  # not random
                    return axis
        self._has_met_values |= has_values
        return None

    def _shared(self, result: np.ndarray, axis: int, start: int, stop: int) -> np.ndarray:
        """A copy, since the function may return the same buffer each time."""
        cells = _cut(_fields.unmasked(result)[self._interior], axis, start, stop)
        return cells.astype(np.result_type(cells.dtype, float))


def _varies(cells: np.ndarray) -> bool:
    finite = cells[np.isfinite(cells)]
    return bool((finite != finite[:1]).any())


def _cut(array: np.ndarray, axis: int, start: int, stop: int) -> np.ndarray:
    return array[(*[slice(None)] * axis, slice(start, stop))]
