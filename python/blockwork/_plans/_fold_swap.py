"""The round of `swap_ghosts` that fills the ghost cells beyond a north fold."""

import collections
import dataclasses
import itertools
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from .._errors import BadInput
from .._reading._adjacency import Adjacency
from .._reading._dimensions import names_of
from .._reading._north_fold import AS_EDGE, Fold, Words, is_edge, is_stated_scalar, sign_is_unknown, words_for
from .._workers import _pickling
from ._grid import Grid

# Along one axis, for the position of each block that owns some of a block's ghosts: where those lie in the owner's
# array, and where in the block's.
Route = dict[int, tuple[np.ndarray, np.ndarray]]


def checked_like(grid: Grid, like: Any) -> Any:
    if not (hasattr(like, "shape") and names_of(like) and grid._dimensions.spans(like)):
        found = f"one of the shape {tuple(like.shape)}" if hasattr(like, "shape") and names_of(like) else (
            f"a {type(like).__name__}")
        raise BadInput(f"`like` must be a variable with coordinates and the grid's shape, {tuple(grid.cells)}, and not "
                       f"{found}: give a DataArray, and select along its other dimensions with .isel")
    return like


def needed(grid: Grid, adjacency: Adjacency, fields: Sequence[Any], given: Words, loaded: Sequence[Any]) -> list[Fold]:
    """For each array of a swap, or none if its ghosts reach no fold. `loaded` has the variable that is the state."""
    if is_edge(given, takes_words=True):
        return []
    words = words_for(given, fields or [None])
    adjacency.refuse_idle_words(words, bool(grid._periodic_axes))
    fold = adjacency.fold_on_grid(grid, [axis for axis, width in enumerate(grid.ghost) if width],
                                  'swap each by itself, as in swap_ghosts("v", fold="vector", like=v)')
    if fold is None:
        return []
    if grid.windows and grid.axis_numbers([grid.windows.axis]) == grid.axis_numbers([fold.x]):
        raise BadInput(f"ghosts across the north fold lie in other windows: take those along time; or {AS_EDGE}")
    if None in words and not any(map(is_stated_scalar, loaded)):
        raise sign_is_unknown(f"array {words.index(None) + 1} of swap_ghosts", len(words) > 1)
    return [dataclasses.replace(fold, negates=word == "vector") for word in words]


class FoldSwap:
    """`arrays_of` is that of `_ghosts.ghost_arrays`. Both ends know the routes, so a message holds only cells."""

    def __init__(self, grid: Grid, folds: Sequence[Fold], has_corners: bool, arrays_of: Callable) -> None:
        self._grid, self._folds, self._has_corners, self._arrays_of = grid, folds, has_corners, arrays_of
        self._y, self._x = grid.axis_numbers([folds[0].y, folds[0].x])
        # Along the other axes, such as that of the windows, a block's ghosts belong to blocks at its own position.
        self._routes = {axis: self._routes_along(axis) for axis, width in enumerate(grid.ghost)
                        if width or axis == self._x}

    def _routes_along(self, axis: int) -> list[Route]:
        grid, fold, width, length = self._grid, self._folds[0], self._grid.ghost[axis], self._grid.cells[axis]
        bounds = [grid.bounds(grid.block_at([position * (other == axis) for other in range(len(grid.cells))]))[axis]
                  for position in range(grid.blocks[axis])]
        routes = []
        for own in bounds:
            reach = width if axis == self._y or self._has_corners else 0
            points = np.arange(own.start - reach, own.stop + reach)
            points = points[points >= length] if axis == self._y else points
            cells = {self._y: fold.row_sum - points, self._x: fold.column_sum - points}.get(axis, points)
            cells = cells % length if axis in grid._periodic_axes else cells
            is_cell = (cells >= 0) & (cells < length)
            points, cells = points[is_cell], cells[is_cell]
            owners = np.searchsorted([one.stop for one in bounds], cells, side="right")
            routes.append({owner: (cells[owners == owner] - bounds[owner].start + width,
                                   points[owners == owner] - own.start + width) for owner in set(owners.tolist())})
        return routes

    def declare(self, plan: Any) -> None:
        targets = collections.defaultdict(list)
        for block in range(self._grid.block_count):
            owners = (self._routes[axis][position] if axis in self._routes else [position]
                      for axis, position in enumerate(self._grid.position(block)))
            for owner in itertools.product(*owners):
                targets[self._grid.block_at(owner)].append(block)
        plan.exchange(self._grid.links(targets.__getitem__), self._send, self._receive)

    def _index(self, array: np.ndarray, owner: int, block: int, is_in_block: bool) -> tuple[np.ndarray, ...]:
        positions = zip(self._grid.position(owner), self._grid.position(block))
        return np.ix_(*(self._routes[axis][to][source][is_in_block] if axis in self._routes
                        else np.arange(array.shape[axis]) for axis, (source, to) in enumerate(positions)))

    def _send(self, state: Any, outbox: Any, lent: Any) -> None:
        for to in outbox.links():
            arrays, _ = self._arrays_of(state, lent)
            outbox.send(to, _pickling.pack([array[self._index(array, lent.id(), to, False)] for array in arrays]))

    def _receive(self, state: Any, messages: list, lent: Any) -> Any:
        for owner, parts in messages:
            for array, cells, fold in zip(self._arrays_of(state, lent)[0], _pickling.unpack(parts), self._folds):
                array[self._index(array, owner, lent.id(), True)] = fold.signed(cells)
        return state
