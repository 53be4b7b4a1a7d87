import dataclasses
import operator
from collections.abc import Sequence
from typing import Any

from .. import _engine
from .._errors import BadInput


@dataclasses.dataclass(frozen=True)
class Tiles:
    """Divides the last two axes of a grid into tiles of one shape, such as the faces of a cubed sphere.

    Their rows follow one another, so an array `(..., tile, j, i)` is reshaped to `(..., tile * j, i)`. Two tiles touch
    only where they are joined. `ModelGrid.tiles` has the joins that a model's coordinates show.

    Args:
        count: how many there are.
        joins: each once, as `(tile, side, other_tile, other_side, is_reversed)`. The sides "west" and "east" are a
            tile's first and last column, and "south" and "north" its first and last row. A join is reversed if the
            first cell of one side faces the last of the other.

    Example:
        >>> import blockwork as bw
        >>> two = bw.Tiles(2, [(0, "east", 1, "south", True)])
        >>> bw.Grid(cells=(20, 10), tiles=two).blocks
        (2, 1)
    """

    count: int
    joins: Sequence[tuple[int, str, int, str, bool]] = ()

    def _for_engine(self) -> Any:
        sides = _engine.TileSide.__members__
        if any(len(join) != 5 or not {join[1], join[3]} <= sides.keys() for join in self.joins):
            raise BadInput(f"a join is (tile, side, other_tile, other_side, is_reversed), with sides of {list(sides)}")
        return _engine.Tiles(operator.index(self.count), [
            (operator.index(tile), sides[side], operator.index(other), sides[other_side], bool(is_reversed))
            for tile, side, other, other_side, is_reversed in self.joins])
