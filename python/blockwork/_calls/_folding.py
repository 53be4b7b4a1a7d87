"""Lays a variable of any number of dimensions on the engine's axes, of which there are at most four.

An axis stands for no dimension, for one, or for several that are folded into it in C order, as `reshape` does.
"""

import itertools
import math
from collections.abc import Collection, Hashable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from .. import _engine
from .._plans._sources import BroadcastReader, type_of, working_type
from .._reading._input import Input
from .._reading._lazy import Corner
from ._matching import MAX_DIMS

Axis = tuple[Hashable, ...]
Box = dict[Hashable, range]


def _boxes_of(start: int, stop: int, shape: Sequence[int]) -> Iterator[tuple[range, ...]]:
    """The few boxes that make up a range of positions in C order."""
    if not shape:
        yield ()
        return
    inner = math.prod(shape[1:])
    while start < stop:
        first, within = divmod(start, inner)
        if within == 0 and (count := (stop - start) // inner):
            yield range(first, first + count), *map(range, shape[1:])
            start += count * inner
        else:
            end = min(stop - first * inner, inner)
            yield from ((range(first, first + 1), *rest) for rest in _boxes_of(within, end, shape[1:]))
            start = first * inner + end


class Folding:
    def __init__(self, axes: Sequence[Axis], sizes: Mapping[Hashable, int]) -> None:
        self.axes, self.sizes = list(axes), dict(sizes)
        self.dims = [dim for axis in axes for dim in axis]
        self.shape = [math.prod(sizes[dim] for dim in axis) for axis in axes]

    @classmethod
    def of(cls, sizes: Mapping[Hashable, int], reduced: Collection[Hashable], rank: int = 0) -> "Folding":
        """Folds only dimensions that are both reduced or both kept: those of length 1 first, then neighbors.

        With `rank`, it adds empty axes in front to make so many.
        """
        axes: list[Axis] = [(dim,) for dim in sizes]
        while len(axes) > MAX_DIMS:
            lengths = cls(axes, sizes).shape
            *_, a, b = min((min(lengths[a], lengths[b]) > 1, b - a, a, b)
                           for a, b in itertools.combinations(range(len(axes)), 2)
                           if (axes[a][0] in reduced) == (axes[b][0] in reduced))
            axes[a] += axes.pop(b)
        return cls([()] * (rank - len(axes)) + axes, sizes)

    def beside(self, other: "Folding") -> "Folding":
        """With as many axes as `other`. Those that both have are in the same places, and the rest in the last."""
        own = [axis for axis in self.axes if axis and axis not in other.axes]
        return Folding([axis if axis and axis in self.axes else own.pop() if own else ()
                        for axis in reversed(other.axes)][::-1], self.sizes)

    def parts(self, lower: Corner, upper: Corner) -> Iterator[tuple[Box, tuple[slice, ...]]]:
        """Divides a box of the axes into boxes of the dimensions, and says where in the first each lies."""
        def along(axis: Axis, start: int, stop: int) -> Iterator[tuple[Box, slice]]:
            offset = 0
            for ranges in _boxes_of(start, stop, [self.sizes[dim] for dim in axis]) if start < stop else ():
                yield dict(zip(axis, ranges)), slice(offset, offset := offset + math.prod(map(len, ranges)))

        for parts in itertools.product(*map(along, self.axes, lower, upper)):
            yield {dim: span for box, _ in parts for dim, span in box.items()}, tuple(place for _, place in parts)

    def chunk_boundaries(self, of_dims: Mapping[Hashable, list[int]]) -> list[list[int]]:
        """Those of a later dimension of an axis count only if the earlier ones have chunks of length 1."""
        def along(axis: Axis) -> list[int]:
            if not axis:
                return []
            count, inner = self.sizes[axis[0]], math.prod(self.sizes[dim] for dim in axis[1:])
            later = along(axis[1:]) if len(of_dims[axis[0]]) == count - 1 else []
            return [first * inner + offset for first in [0, *of_dims[axis[0]]] for offset in [0, *later]][1:]

        return list(map(along, self.axes))

    def narrowed_to(self, dims: Collection[Hashable]) -> "Folding":
        """With length 1 along the axes that have none of `dims`."""
        return Folding([axis if set(axis) & set(dims) else () for axis in self.axes], self.sizes)


class FoldedInputs:
    """Makes the engine's inputs for one job, which must then be told of `variables`."""

    def __init__(self, reader: Input) -> None:
        self._reader = reader
        self._as_read: dict[int, tuple[Any, Any]] = {}  # by its id, each variable as it was given and as it is read
        self.variables: list[Any] = []  # one for each use, so that the fingerprint tells which served for what

    def _squeezed(self, variable: Any) -> Any:
        """The engine's own reader has four axes, and xarray reads a variable that has more, which is slower."""
        if id(variable) not in self._as_read:
            lone = {dim: 0 for dim, length in variable.sizes.items() if length == 1}
            surplus = dict(list(lone.items())[:max(variable.ndim - MAX_DIMS, 0)])
            self._as_read[id(variable)] = variable, variable.isel(surplus) if surplus else variable
        return self._as_read[id(variable)][1]

    def field(self, variable: Any, folding: Folding) -> Any:
        """For a variable that has some of the dimensions."""
        self.variables.append(variable := self._squeezed(variable))
        dtype = working_type(type_of(variable))
        return _engine.Input(folding.shape, np.empty(0, dtype), _FoldedReader(variable, self._reader, dtype, folding))

    def chunk_boundaries(self, folding: Folding) -> list[list[int]]:
        """Those of the first variable that spans the axes, and is not free to divide."""
        for variable in self.variables:
            sizes = dict.fromkeys(folding.dims, 1) | dict(variable.sizes)
            if sizes == folding.sizes and (chunks := self._reader.chunk_boundaries(variable)):
                own = dict(zip(variable.dims, chunks))
                return folding.chunk_boundaries({dim: own.get(dim, []) for dim in sizes})
        return []


class _FoldedReader(BroadcastReader):
    def __init__(self, variable: Any, reader: Input, dtype: np.dtype, folding: Folding) -> None:
        self._place(variable, reader, dtype, list(map(folding.dims.index, variable.dims)), len(folding.dims))
        self._folding, self._is_plain = folding, all(len(axis) == 1 for axis in folding.axes)

    def _parts(self, lower: Corner, upper: Corner) -> list[tuple[tuple[Corner, Corner], tuple[slice, ...]]]:
        if self._is_plain:
            return [((lower, upper), ())]
        return [(([span.start for span in box.values()], [span.stop for span in box.values()]), place)
                for box, place in self._folding.parts(lower, upper)]

    def read(self, lower: Corner, upper: Corner) -> np.ndarray:
        shape, parts = np.subtract(upper, lower), self._parts(lower, upper)
        if len(parts) == 1:
            return super().read(*parts[0][0]).reshape(shape)
        cells = np.empty(shape, self._dtype)
        for corners, place in parts:
            cells[place] = super().read(*corners).reshape(cells[place].shape)
        return cells

    def prefetch(self, lower: Corner, upper: Corner) -> None:
        for corners, _ in self._parts(lower, upper):
            super().prefetch(*corners)
