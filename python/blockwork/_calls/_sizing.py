"""How many workers a call has use for. That has no bearing on its blocks, and so none on its answer.

A few workers are forked one after another, so each one delays the others. See journal/small-calls.md.
"""

import math
from collections.abc import Sequence
from typing import Any

from .._fingerprint import _closed, _identity
from .._fingerprint._digest import cells_of
from .._plans._grid import Grid
from .._reading._lazy import Expression
from .._reading._xarray import Files, path_of

_FORK_NS = 10_000_000  # of an interpreter that has imported xarray
_MAX_CELLS = 1 << 24  # a larger input is not estimated, so that a poor estimate costs little
_OPEN_NS = 1_000_000
# These are for each cell.
_INFLATE_NS = 5
_OPERATION_NS = 2
# Any other call runs a function of the analyst's, or has work that does not follow from its cells.
NS_PER_CELL: dict[str, float] = {"compute": 10, "histogram": 8, "label": 15, "link": 15, "measure": 10,
                                 "persistence": 150, "quantile": 10, "reduce": 3, "top": 3}
RANKING_NS = 30  # for a median or a quantile along dimensions


def _reading_ns(source: Any, files: Files) -> float:
    """A slice may touch every chunk of its files, so they count whole."""
    if (cells := cells_of(source)) is source or not _closed.is_covered(source, files):
        return math.inf
    if (view := files.view_of(source)) and view.computes_whole_chunks:
        return math.inf
    operations = len(view.nodes()) if isinstance(view, Expression) else 0
    total_ns: float = _OPERATION_NS * operations * math.prod(source.shape)
    for *_, leaf in _identity.stacks_under(cells):
        if path := path_of(leaf):
            total_ns += math.inf if _identity.is_url(path) else _OPEN_NS + _INFLATE_NS * math.prod(leaf.shape)
    return total_ns


def useful_workers(grid: Grid, sources: Sequence[Any], cells: int, ns_per_cell: float) -> int:
    """`ns_per_cell` is about what the call does with a cell. It is infinite for a function of the analyst's."""
    blocks = grid.block_count * grid.window_count
    if cells > _MAX_CELLS or blocks == 1 or math.isinf(ns_per_cell):
        return blocks
    grid._input.files.add(sources)
    work_ns = ns_per_cell * max(cells, sum(math.prod(source.shape) for source in sources))
    work_ns += sum(_reading_ns(source, grid._input.files) for source in sources)
    # This is where workers * _FORK_NS + work_ns / workers is least.
    return max(round(min(math.sqrt(work_ns / _FORK_NS), blocks)), 1)
