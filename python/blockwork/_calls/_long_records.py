"""Lets a call slide, if the rows of its blocks along a long axis need nothing of each other."""

import bisect
import math
from collections.abc import Collection, Mapping
from typing import Any

WINDOW_CELLS = 1 << 23  # see journal/wider-reduce.md
MIN_WINDOWS = 16


def sliding_grid(grid: Mapping[str, Any], chunk_boundaries: list[list[int]],
                 merged_axes: Collection[int]) -> dict[str, Any] | None:
    """The grid with a row of blocks for each window along its first axis. None if it had better not slide."""
    length, cells = grid["cells"][0], math.prod(grid["cells"])
    if 0 in merged_axes or cells < MIN_WINDOWS * WINDOW_CELLS:
        return None
    step = min(math.ceil(length * WINDOW_CELLS / cells), length // grid["blocks"][0])
    allowed = chunk_boundaries[0] if chunk_boundaries else range(length)
    starts = [0]
    while (index := bisect.bisect_left(allowed, starts[-1] + step)) < len(allowed):
        starts.append(allowed[index])
    if len(starts) < max(MIN_WINDOWS, grid["blocks"][0]):
        return None
    others = (grid.get("boundaries") or [[]] * len(grid["cells"]))[1:]
    return dict(grid, blocks=[len(starts), *grid["blocks"][1:]], boundaries=[starts[1:], *others], windows=1)


def cuts_of(grid: Mapping[str, Any], axis: int, chunk_starts: Collection[int]) -> list[int]:
    """The rows of blocks that begin where a chunk of the input does."""
    starts = set(chunk_starts)
    return [row for row, start in enumerate(grid["boundaries"][axis] if starts else (), 1) if start in starts]
