import copy
import dataclasses
import math
import operator
from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from typing import Any, Literal

from .. import _engine
from .._reading._dimensions import Dimensions
from .._launching._recipes import remade
from .._errors import BadInput
from .._reading._input import Input, is_flag, names_in, periodic_names
from .._reading._tiles import Tiles

Neighbors = Literal["all", "faces"]
Axes = int | Hashable | Sequence[int | Hashable]
Slices = tuple[slice, ...]


def whole_numbers(given: int | Sequence[int]) -> list[int]:
    return [operator.index(n) for n in (given if isinstance(given, Iterable) else [given])]


def _axis_number(axis: Any, axis_of: Mapping[Hashable, int]) -> int:
    if isinstance(axis, str) and axis not in axis_of:
        raise BadInput(f"the grid has no axis named {axis!r}; its names are {list(axis_of)}, "
                       "which `dims` sets")
    return axis_of[axis] if axis in axis_of else operator.index(axis)


def _periodic_flags(periodic: Any, dims: Sequence[Hashable]) -> list[bool]:
    given = periodic_names(periodic)
    if isinstance(periodic, Iterable) and not isinstance(periodic, Mapping) and all(map(is_flag, given)):
        return list(map(bool, given))
    for name in names_in(periodic) if isinstance(periodic, Mapping) else given:
        if name not in dims:
            raise BadInput(f"`periodic` takes True or False for each axis, or names among {list(dims)}, which `dims` "
                           f"sets, and not {name!r}")
    return [name in given for name in dims]


def neighbors_named(name: Neighbors) -> object:
    if name not in ("all", "faces"):
        raise BadInput(f"neighbors must be 'all' or 'faces', not {name!r}")
    return _engine.Neighbors[name]


@dataclasses.dataclass(frozen=True)
class Windows:
    """Takes a long axis a few blocks at a time, so that memory does not depend on its length.

    Args:
        axis: its number or its name.
        blocks: how many blocks along it are in each window.
        max_block_cells: if given, a longer block is divided at the multiples of this.
    """

    axis: int | Hashable = 0
    blocks: int = 1
    max_block_cells: int | None = None


class Grid:
    """Cells along up to four axes, divided into blocks. Blocks are numbered from 0, in C order.

    Args:
        cells: how many along each axis; by default, one for each block. A mapping such as
            `variable.sizes` also names the axes.
        blocks: how many along each axis. A job that has no grid gives only `blocks=count`.
        ghost: the width of the ghost layer: one number for all axes, or one for each.
        periodic: for each axis, whether it wraps around; or the names of those that do.
        boundaries: for each axis, the first cell of every block after the first; or nothing, for blocks
            of near equal size.
        dims: the names of the axes, by which the dimensions of variables are matched to them. By
            default they come from the first variable that `load` is given, or else from the first
            that is read.
        windows: to go along one axis in `Windows`; see `Job.each_window`. Then `blocks`, ids and
            positions are those of one window, and `block.grid` has the present window's bounds.
        tiles: if the last two axes hold several `Tiles`. No block lies in two, so the blocks along the rows are a
            multiple of their count, and by default that count. Links, ghosts and labels cross the joins.
    """

    _recipe: Any

    @remade
    def __init__(self, cells: int | Sequence[int] | Mapping[Any, int] = (),
                 blocks: int | Sequence[int] = (),
                 ghost: int | Sequence[int] = (), periodic: Sequence[bool] | str | Iterable[str] = (),
                 boundaries: Sequence[Sequence[int]] = (), dims: Sequence[Hashable] = (),
                 windows: Windows | None = None, tiles: Tiles | None = None) -> None:
        if isinstance(cells, Mapping):
            dims = dims or list(cells)
            cells = [cells[name] for name in dims]
        self.windows, self.tiles = windows, tiles
        flags = _periodic_flags(periodic, dims)
        self._periodic_axes = {axis for axis, wraps in enumerate(flags) if wraps}
        self._boundaries = [whole_numbers(along) for along in boundaries]
        axis_of = {name: axis for axis, name in enumerate(dims)}
        self._decomposition = _engine.Decomposition(
            whole_numbers(cells), whole_numbers(blocks), whole_numbers(ghost),
            flags, self._boundaries,
            windows and _engine.Windows(_axis_number(windows.axis, axis_of), windows.blocks,
                                        windows.max_block_cells), tiles and tiles._for_engine())
        self.window_count: int = self._decomposition.window_count()
        self.cells: tuple[int, ...] = self._decomposition.cells()
        self.blocks: tuple[int, ...] = self._decomposition.blocks()
        self.ghost: tuple[int, ...] = self._decomposition.ghost()
        self._dimensions = Dimensions(self.cells, dims)
        self._input = Input()
        self.block_count: int = math.prod(self.blocks)
        self.interior: Slices = tuple(slice(width, -width or None) for width in self.ghost)
        """Picks a block's own cells out of an array that has the ghost layer."""

    def in_window(self, window: int) -> "Grid":
        """The same grid, with the bounds that its blocks have in that window."""
        other = copy.copy(self)
        other._decomposition, other._recipe = self._decomposition.in_window(window), None
        return other

    def position(self, block: int) -> tuple[int, ...]:
        """Where a block lies in the grid of blocks."""
        return self._decomposition.position(block)

    def block_at(self, position: Sequence[int]) -> int:
        """The inverse of `position`. Wraps along periodic axes; IndexError past other edges."""
        return self._decomposition.block_at(whole_numbers(position))

    def owner(self, cell: Sequence[int]) -> int:
        """The block that holds a cell. Wraps along periodic axes; IndexError past other edges."""
        return self._decomposition.owner(whole_numbers(cell))

    def bounds(self, block: int) -> Slices:
        """Picks a block's own cells out of an array of the whole grid."""
        return tuple(map(slice, *self._decomposition.bounds(block)))

    def shape(self, block: int) -> tuple[int, ...]:
        """Of a block's own cells."""
        lower, upper = self._decomposition.bounds(block)
        return tuple(map(operator.sub, upper, lower))

    def ghost_shape(self, block: int) -> tuple[int, ...]:
        """Of a block with the ghost layer on every side, also past the edges of the grid."""
        return tuple(count + 2 * width for count, width in zip(self.shape(block), self.ghost))

    def axis_numbers(self, axes: Axes) -> list[int]:
        """The numbers of one axis or several, each given by its number or its name."""
        several = axes if isinstance(axes, Iterable) and not isinstance(axes, str) else [axes]
        return [_axis_number(axis, self._dimensions.axis_of) for axis in several]

    def adjacent(self, neighbors: Neighbors = "all", axes: Axes = ()) -> _engine.Links:
        """Links between adjacent blocks, along the given axes only (by default, all of them)."""
        numbers = self.axis_numbers(axes)
        links = _engine.Links.adjacent(self._decomposition, neighbors_named(neighbors), numbers)
        vars(links)["made_from"] = self, neighbors, numbers  # so that they travel to a pool as a rule
        return links

    def neighbors(self, block: int, neighbors: Neighbors = "all", axes: Axes = ()) -> dict[tuple[int, ...], int]:
        """The blocks that `adjacent` links one to, by direction: -1, 0 or 1 along each axis.

        Along a periodic axis of one or two blocks, the same block lies in several directions. An inbox
        names only the sender, so there a message must say in which direction it was sent.

        Example:
            >>> import blockwork as bw
            >>> bw.Grid(blocks=(2, 2), periodic=(False, True)).neighbors(0, "faces")
            {(0, -1): 1, (0, 1): 1, (1, 0): 2}
        """
        return _engine.neighbors_of(self._decomposition, block, neighbors_named(neighbors), self.axis_numbers(axes))

    def links(self, targets_of: Callable[[int], Iterable[int]]) -> _engine.Links:
        """Any graph: `targets_of(block)` gives the blocks to which that one may send."""
        targets = [whole_numbers(list(targets_of(block))) for block in range(self.block_count)]
        return _engine.Links(self._decomposition, targets)
