"""How a halo goes on across the north fold of a tripolar grid: see include/blockwork/fold.hpp."""

import dataclasses
from collections.abc import Callable, Hashable, Mapping, Sequence
from typing import Any

import numpy as np

from .. import _engine
from ._description import header_of
from .._errors import BadInput

AS_EDGE = 'to take the fold for an edge, give fold="edge"'
FOR_EACH = 'a word for each field, as in fold=["vector", "scalar"] or fold={"u": "vector"}'
Words = str | Sequence[str] | Mapping[Hashable, str] | None  # the argument `fold`


@dataclasses.dataclass(frozen=True)
class Fold:
    """Each point (j, i) is the same place as its twin, (row_sum - j, column_sum - i)."""

    y: Hashable
    x: Hashable
    rows: int
    columns: int
    row_sum: int
    column_sum: int
    in_engine: Any = dataclasses.field(compare=False, repr=False)
    negates: bool = False  # a vector's component along the grid has the other sign at its twin

    def read(self, read: Callable[[list[range]], np.ndarray], dims: Sequence[Hashable], box: list[range]) -> np.ndarray:
        """A box that may reach past the last row. `read` is given boxes that do not, and must wrap their columns."""
        rows = box[axis := dims.index(self.y)]
        if rows.stop <= self.rows:
            return read(box)
        inside, beyond = ([*box[:axis], part, *box[axis + 1:]]
                          for part in (range(rows.start, self.rows), range(max(rows.start, self.rows), rows.stop)))
        cells = self._from_twins(read, dims, beyond)  # first, since a chunk may be dropped once its block has read it
        return np.concatenate([*([read(inside)] if inside[axis] else []), cells], axis)

    def _from_twins(self, read: Callable[[list[range]], np.ndarray], dims: Sequence[Hashable],
                    box: list[range]) -> np.ndarray:
        twins = dict(zip(dims, box))
        sums = {dim: total for dim, total in ((self.y, self.row_sum), (self.x, self.column_sum)) if dim in twins}
        twins |= {dim: range(total + 1 - twins[dim].stop, total + 1 - twins[dim].start) for dim, total in sums.items()}
        return self.signed(np.flip(read(list(twins.values())), list(map(dims.index, sums))))

    def signed(self, cells: np.ndarray) -> np.ndarray:
        if self.negates and cells.dtype.kind not in "ifc":
            raise BadInput(f"a vector changes its sign across the north fold, so it cannot hold {cells.dtype}")
        return -cells if self.negates else cells


def is_edge(fold: Any, takes_words: bool = False) -> bool:
    """Of the argument. Signs do not matter to a call that only connects cells, so it takes no other word."""
    says_edge = isinstance(fold, str) and fold == "edge"
    if not (says_edge or takes_words or fold is None):
        raise BadInput(f'`fold` must be "edge" or None, and not {fold!r}')
    return says_edge


def is_stated_scalar(field: Any) -> bool:
    return bool(field.dtype == bool or _engine.is_stated_scalar(header_of(field, getattr(field, "name", None) or "")))


def words_for(fold: Words, names: Sequence[Hashable], also: Sequence[Hashable] = ()) -> list[str | None]:
    """What the argument says of the fields of these names, and `also` of those that only a dict can name."""
    words: list[Any] = [fold] * len(names)
    if isinstance(fold, Mapping):
        if unknown := [name for name in fold if name not in (*names, *also)]:
            raise BadInput(f"`fold` names {unknown[0]!r}, but the fields are named {list(names)}")
        words = list(map(fold.get, [*names, *also]))
    elif isinstance(fold, (list, tuple)):
        if len(words := list(fold)) != len(names):
            raise BadInput(f"`fold` needs a word for each of the {len(names)} fields, and not {fold!r}")
    if not all(word is None or (isinstance(word, str) and word in ("scalar", "vector")) for word in words):
        raise BadInput('`fold` must be "scalar" or "vector", a list of those or a dict of them by name, or "edge", '
                       f"and not {fold!r}")
    return words + [None] * (len(names) + len(also) - len(words))


def sign_is_unknown(what: str, are_several: bool) -> BadInput:
    each = f", or {FOR_EACH}" if are_several else ""
    return BadInput(f"the halo of {what} reaches across the grid's north fold, where a vector's component along x or y "
                    f'changes its sign: give fold="vector" if it is one, or else fold="scalar"{each}')
