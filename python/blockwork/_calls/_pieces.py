"""Divides a block of `map_overlap` at the holes of its axes, so that no halo reaches across one."""

import math
from collections.abc import Callable, Container, Sequence
from typing import Any

import numpy as np

Box = list[range]
Limits = tuple[float, float]  # the first cell of the stretch between two holes, and one beyond its last


def _along(cells: range, holes: Sequence[int], length: int, wraps: bool) -> list[tuple[range, Limits]]:
    if not holes or not cells:
        return [(cells, (-math.inf, math.inf))]
    ends = [holes[-1] - length, *holes, holes[0] + length] if wraps else [0, *holes, length]
    parts = [(range(max(cells.start, low), min(cells.stop, high)), (low, high)) for low, high in zip(ends, ends[1:])]
    return [part for part in parts if part[0]]


def joined(compute: Callable[[Box, list[Limits]], np.ndarray], box: Box, holes: Sequence[Sequence[int]],
           cells: Sequence[int], periodic: Container[int]) -> np.ndarray:
    """Of what `compute` gives for each piece of the box, within the limits of what that piece may read."""
    def beyond(chosen: list[tuple[range, Limits]]) -> np.ndarray:
        if (axis := len(chosen)) == len(box):
            return compute([part for part, _ in chosen], [limits for _, limits in chosen])
        results = [beyond([*chosen, part]) for part in _along(box[axis], holes[axis], cells[axis], axis in periodic)]
        return results[0] if len(results) == 1 else np.concatenate(results, axis)

    return beyond([])


def filled_beyond(limits: Sequence[Limits], array: np.ndarray, lower: Sequence[int], fill: Any) -> np.ndarray:
    """Overwrites the cells outside the limits. The array begins at the cell `lower`."""
    for axis, ((low, high), first) in enumerate(zip(limits, lower)):
        if math.isfinite(low):
            for outside in slice(max(int(low) - first, 0)), slice(max(int(high) - first, 0), None):
                array[(*[slice(None)] * axis, outside)] = fill
    return array


def reflected(limits: Sequence[Limits], array: np.ndarray, lower: Sequence[int], cells: Sequence[int],
              periodic: Container[int]) -> np.ndarray:
    """Overwrites the cells outside the limits, and beyond the edges of the grid, with the mirror image of the rest."""
    for axis, ((low, high), first) in enumerate(zip(limits, lower)):
        if not math.isfinite(low) and axis in periodic:
            continue
        start, length = (int(low), int(high - low)) if math.isfinite(low) else (0, cells[axis])
        offsets = np.arange(array.shape[axis]) + first - start
        outside = np.flatnonzero((offsets < 0) | (offsets >= length))
        folded = offsets[outside] % (2 * length)
        mirrored = np.minimum(folded, 2 * length - 1 - folded) + start - first
        array[(*[slice(None)] * axis, outside)] = array.take(mirrored, axis, mode="clip")
    return array
