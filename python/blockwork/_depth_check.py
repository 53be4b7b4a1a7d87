"""Tests whether the function of `map_overlap` looks further than its `depth`.

A smaller block with its own halo is as good a block as any, so the function must give it the same values.
This is a spot check: it proves nothing if they agree, and it cannot shrink a block that is one cell thick.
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


def axis_with_too_little_depth(func: Callable, arrays: Sequence[np.ndarray], result: np.ndarray,
                               depths: Sequence[int], divided_axes: Sequence[int]) -> int | None:
    """`result` is what `func` returned for `arrays`. They all have the halo."""
    interior = tuple(slice(width, -width or None) for width in depths)

    def apply_to(part: tuple[slice, ...]) -> np.ndarray:
        return _fields.unmasked(func(*[array[part].copy() for array in arrays]))[interior]

    for axis in divided_axes:
        length = result.shape[axis] - 2 * depths[axis]
        if length < 2:
            continue
        part = (*[slice(None)] * axis, slice((length + 3) // 4, result.shape[axis] - length // 4))
        # A function that fails on a shape which the job never gives it has done nothing wrong.
        with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
            smaller = apply_to(part)
            if _differ(result[part][interior], smaller) and not _differ(smaller, apply_to(part)):  # or it is random
                return axis
    return None
