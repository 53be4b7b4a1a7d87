"""What a callback is given besides its state. All of it is valid only during that callback."""

import inspect
import operator
from collections.abc import Callable
from typing import Any, Generic, TypeVar

import numpy as np

from .._workers import _pickling
from .._errors import BadInput
from ._grid import Axes, Grid, Neighbors, Slices

T = TypeVar("T")


class Merged(Generic[T]):
    """Names the result of a merge. Later callbacks read it with `get`, and so does the `Result`."""

    _kind: Any = None  # Merges of one kind are decoded alike.

    def __init__(self, grid: Grid, index: int) -> None:
        self._grid = grid
        self._index = index

    def __repr__(self) -> str:
        return f"<merge {self._index + 1}: read it with job.run().get(...) or block.get(...)>"

    def __bool__(self) -> bool:
        raise TypeError(f"{self} has no value of its own; in a condition, use now.get(...)")

    def __eq__(self, other: object) -> bool:
        if isinstance(other, (int, float)):
            raise TypeError(f"{self} cannot be compared; in a condition, use now.get(...)")
        return self is other

    __hash__ = object.__hash__

    def __array_ufunc__(self, *arguments: Any, **keywords: Any) -> Any:
        raise TypeError(f"{self} has no value of its own; give the callback one more argument, the block")

    def _value(self, grid: Grid, holder: Any, writable: bool) -> T:
        """`holder` is the engine's result, block or context."""
        if grid is not self._grid:
            raise LookupError("that merged value is another job's; read it from that job's result")
        return self._decode(holder, self._index, writable)

    def _decode(self, holder: Any, index: int, writable: bool) -> T:
        parts = [bytearray(part) if writable else memoryview(part).toreadonly() for part in holder.parts(index)]
        return _pickling.untagged(_pickling.unpack(parts))


class NativeMerged(Merged[T]):
    """The result of a merge that the library does in C++."""

    def __init__(self, grid: Grid, merge: Any, convert: Callable[[Any], T], kind: tuple) -> None:
        super().__init__(grid, merge.index)
        self._merge, self._convert, self._kind = merge, convert, kind

    def _decode(self, holder: Any, index: int, writable: bool) -> T:
        return self._convert(self._merge.read(holder, index))


class Carried(Merged[T]):
    """A variable of the plan, from `Job.carry`, which `Job.update` changes in place. It is read as a `Merged` is.

    As with a list, `other = carried` only gives it a second name. `job.carry(carried)` makes a copy.
    """

    def __init__(self, first: Merged[T], index: int) -> None:
        super().__init__(first._grid, index)
        self._first, self._kind = first, first._kind

    def __repr__(self) -> str:
        return "<a carried value: read it with job.run().get(...) or block.get(...)>"

    def _decode(self, holder: Any, index: int, writable: bool) -> T:
        return self._first._decode(holder, index, writable)


class Answer(Generic[T]):
    """Names what a step leaves for the script, which reads it with `Result.get`. Callbacks cannot."""

    def __init__(self, grid: Grid, read: Callable[[Any], T]) -> None:
        self._grid = grid
        self._read = read  # from the engine's result

    def __repr__(self) -> str:
        return "<the answer of a step: read it with job.run().get(...)>"


class PlanContext:
    """What is the same for every block at one point of the plan."""

    def __init__(self, grid: Grid, lent: Any) -> None:
        self.grid = self._declared_grid = grid
        self._lent = lent
        self._values: dict[Merged, Any] = {}

    @property
    def iteration(self) -> int:
        """Of the innermost loop, from 0."""
        return self._lent.iteration()

    def get(self, merged: Merged[T]) -> T:
        """The latest result of a merge. Its arrays are shared between blocks, and read-only."""
        if isinstance(merged, Answer):
            raise BadInput("only the script can read that, with job.run().get(...); a callback can read a merge")
        if merged not in self._values:
            self._values[merged] = merged._value(self._declared_grid, self._lent, writable=False)
        return self._values[merged]


class Block(PlanContext):
    """The block for which a callback runs."""

    def __init__(self, grid: Grid, lent: Any) -> None:
        super().__init__(grid, lent)
        self.window: int | None = lent.window() if grid.windows else 0
        """Counted from 0; None in a step outside `Job.each_window`, if the grid has windows."""
        if self.window:
            self.grid = grid.in_window(self.window)

    @property
    def id(self) -> int:
        return self._lent.id()

    @property
    def round(self) -> int:
        """From 1; a block is loaded in round 0."""
        return self._lent.round()

    @property
    def seed(self) -> int:
        """For `np.random.default_rng(block.seed)`. It differs from block to block, step to step and
        iteration to iteration, and is the same in every run and every replay."""
        return self._lent.seed()

    @property
    def position(self) -> tuple[int, ...]:
        """In the grid of blocks."""
        return self.grid.position(self.id)

    @property
    def bounds(self) -> Slices:
        """Picks this block's own cells out of an array of the whole grid."""
        return self.grid.bounds(self.id)

    @property
    def lower(self) -> tuple[int, ...]:
        """This block's first cell."""
        return tuple(along.start for along in self.bounds)

    @property
    def shape(self) -> tuple[int, ...]:
        """Of this block's own cells."""
        return self.grid.shape(self.id)

    @property
    def ghost_shape(self) -> tuple[int, ...]:
        """With the ghost layer on every side: the shape that `Job.swap_ghosts` needs."""
        return self.grid.ghost_shape(self.id)

    @property
    def interior(self) -> Slices:
        """Picks this block's own cells out of an array that has the ghost layer."""
        return self.grid.interior

    def neighbors(self, neighbors: Neighbors = "all", axes: Axes = ()) -> dict[tuple[int, ...], int]:
        """The adjacent blocks by their direction, such as (0, -1); see `Grid.neighbors`."""
        return self.grid.neighbors(self.id, neighbors, axes)

    def read(self, source: Any, fill: Any = 0) -> np.ndarray:
        """This block's own cells of `source`, inside a ghost layer of `fill`.

        `source` spans the whole grid: a variable from `bw.open`, or an array of NumPy, xarray,
        netCDF4 or Zarr. Only this block's part of it is read. Masked cells become NaN, as in
        xarray. Dimensions that have names are matched to the grid's by name, and any others come
        last in the result.
        """
        if self.window is None:
            raise BadInput("the grid has windows, so read a block's cells in a step inside "
                           "`with job.each_window():`")
        order = self.grid._dimensions.match(source)
        return self.grid._input.read(source, order, self.bounds, self.grid.ghost, fill)


class RoutedOutbox:
    """Takes one block's messages for a redistribution."""

    def __init__(self, lent: Any) -> None:
        self._lent = lent

    def send(self, to: int, message: Any) -> None:
        """Copies any picklable `message` now. A block may be sent any number, or none."""
        self._lent.send(operator.index(to), _pickling.pack(message))


class Outbox(RoutedOutbox):
    """Takes one block's messages for one round of an exchange."""

    @property
    def links(self) -> list[int]:
        """The only blocks that this one may send to, by rising id."""
        return self._lent.links()


def takes_block(callback: Callable, others: int) -> bool:
    """Raises BadInput if it can be called neither with the block nor without."""
    try:
        signature = inspect.signature(callback)
    except ValueError:  # a built-in function
        return False
    takes = any(p.kind in (p.POSITIONAL_ONLY, p.POSITIONAL_OR_KEYWORD)
                and (p.default is p.empty or p.name == "block")
                for p in list(signature.parameters.values())[others:others + 1])
    try:
        signature.bind(*range(others + takes))
    except TypeError as error:
        raise BadInput(f"{getattr(callback, '__name__', 'a callback')}{signature} is to be called "
                       f"with {others} argument{'s' * (others != 1)}, and then the block if it takes "
                       f"that: {error}") from None
    return takes


def with_block(callback: Callable, grid: Grid, others: int) -> Callable:
    """Takes the engine's block, then `others` arguments; `callback` gets a Block if it asks."""
    if takes_block(callback, others):
        return lambda lent, *arguments: callback(*arguments, Block(grid, lent))
    return lambda lent, *arguments: callback(*arguments)
