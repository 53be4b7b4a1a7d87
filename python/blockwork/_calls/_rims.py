"""The thin blocks on which the depth of a function is checked, at the cost of a block's surface.

Where there is a halo, a rim is the two layers of cells on either side of a block's edge, so both neighbors compute it.
Where there is none, no neighbor's cells have been read, and the function must not look along the axis at all. One layer
from the middle of the block shows that as well. See journal/overlap-rims.md.
"""

import dataclasses
import math
from collections.abc import Sequence

Box = list[range]  # the cells along each axis, without the halo

_MAX_SHARE = 1 / 16  # of a block's cells, for a rim that can be cut to a strip
_CHEAP_CELLS = 1 << 15


@dataclasses.dataclass
class Rims:
    """The arguments are those of `DepthCheck`."""

    cells: Sequence[int]
    periodic: Sequence[int]
    depths: Sequence[int]
    named: Sequence[int]

    def _in_grid(self, axis: int, first: int, end: int) -> range:
        return range(first, end) if axis in self.periodic else range(max(first, 0), min(end, self.cells[axis]))

    def around(self, box: Box) -> Box:
        """What a block reads at once, so that its rims need no reading of their own."""
        return [self._in_grid(axis, along.start - 1, along.stop + 1) if self._straddles(box, axis) else along
                for axis, along in enumerate(box)]

    def _straddles(self, box: Box, axis: int) -> bool:
        return self.depths[axis] > 0 or len(box[axis]) == self.cells[axis]

    def along(self, box: Box, axis: int) -> list[Box]:
        """Those across an axis that is divided or periodic."""
        own = box[axis]
        edges = [rim for edge in (own.stop, own.start) if len(rim := self._in_grid(axis, edge - 1, edge + 1)) == 2]
        layers = edges if self._straddles(box, axis) else [own[len(own) // 2:][:1]] if len(own) > 2 else (
            [own[:1], own[1:]] if len(own) == 2 else edges[:1])
        return [[*box[:axis], layer, *box[axis + 1:]] for layer in layers]

    def _cells_with_halo(self, box: Box) -> int:
        return math.prod(len(along) + 2 * width for along, width in zip(box, self.depths))

    def strip_of(self, rim: Box, box: Box, axis: int) -> Box:
        """A block of a few maps is all surface. So each such block tries another strip of them."""
        count = int(self._cells_with_halo(rim) / max(_MAX_SHARE * self._cells_with_halo(box), _CHEAP_CELLS))
        across = max((other for other in self.named if other != axis), default=None,
                     key=lambda other: min(len(rim[other]) // (8 * self.depths[other] + 1), count))
        if count < 2 or across is None:
            return rim
        length = max(len(rim[across]) // count, 2)
        first = box[axis].start // len(box[axis]) * 7919 % -(-len(rim[across]) // length) * length
        return [*rim[:across], rim[across][first:first + length], *rim[across + 1:]]
