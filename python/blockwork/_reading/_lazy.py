"""Lazy arrays, of which any box can be read. `_xarray` and `_dask` translate variables into these.

A box is given by two corners: its first cell, and the cell just past its last.
"""

import bisect
import contextlib
import contextvars
import dataclasses
import functools
import itertools
import operator
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np

from .. import _engine
from ._datasets import Selection, selected
from .._fingerprint._digest import digest_of
from .._fingerprint._identity import checksum, checksum_of_values, origin, times_left_to

Corner = Sequence[int]
Decoder = tuple[Callable[[np.ndarray], np.ndarray], ...]  # to be applied in this order
Boundaries = list[list[int]]  # for each axis, the first cell of every chunk but the first

# BadInput is a ValueError, and is included because xarray may have a codec that the engine lacks.
NOT_RECOGNISED = (AttributeError, LookupError, StopIteration, TypeError, ValueError)


def require(condition: Any) -> None:
    """Gives up a translation, which leaves the reading to xarray or Dask."""
    if not condition:
        raise ValueError("not recognised")


_boxes_read: contextvars.ContextVar[dict | None] = contextvars.ContextVar("boxes_read", default=None)


@contextlib.contextmanager
def sharing_reads() -> Iterator[None]:
    """Keeps what is read inside it, so that expressions which share an input read it once. That is read-only.

    The chunk cache does not do that, since it frees a chunk as soon as each of its cells has been read.
    """
    token = _boxes_read.set({})
    try:
        yield
    finally:
        _boxes_read.reset(token)


class LazyArray:
    """Those that can be part of a larger one also have `select` and `transpose`."""

    shape: tuple[int, ...]
    computes_whole_chunks = False  # whether a part of a chunk costs as much as all of it, in every block anew

    def read(self, lower: Corner, upper: Corner) -> np.ndarray:
        """The box is not empty. The result may be a view that must not be changed."""
        raise NotImplementedError

    def prefetch(self, lower: Corner, upper: Corner) -> None:
        """Hints that the box will be read soon."""

    def chunk_boundaries(self) -> Boundaries:
        """Empty if the array can be divided anywhere at no cost."""
        return []

    def fingerprint(self) -> int | None:
        """Of how the values come from the files, whose contents it does not cover. None if that is not known."""
        return None


@dataclasses.dataclass(frozen=True, eq=False)
class Indexed(LazyArray):
    """Anything that can be indexed with slices, such as an array in memory."""

    array: Any

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(self.array.shape)

    def select(self, selection: Selection) -> "Indexed":
        return Indexed(self.array[tuple(slice(item.start, item.stop) if isinstance(item, range) else item
                                        for item in selection)])

    def transpose(self, order: Sequence[int]) -> "Indexed":
        return Indexed(self.array.transpose(order))

    def read(self, lower: Corner, upper: Corner) -> np.ndarray:
        return self.array[tuple(map(slice, lower, upper))]

    def fingerprint(self) -> int:
        return checksum_of_values(digest_of(self.array))


@dataclasses.dataclass(frozen=True, eq=False)
class View(LazyArray):
    """Stored values, and how to decode them. Each file has a decoder, from a cell along `axis` on."""

    stored: Any  # a variable of the engine
    decoders: tuple[Decoder, ...]
    starts: tuple[int, ...] = (0,)
    axis: int = 0
    history: tuple = ()  # the selections, transpositions and joins that led to it

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(self.stored.shape())

    def then(self, decode: Callable[[np.ndarray], np.ndarray]) -> "View":
        return dataclasses.replace(self, decoders=tuple((*steps, decode) for steps in self.decoders))

    def select(self, selection: Selection) -> "View":
        kept = [item for item in selection if not isinstance(item, int)]
        require(kept and all(item is None or len(item) > 0 for item in kept))
        position = [i for i, item in enumerate(selection) if item is not None][self.axis]
        along = selection[position]
        first, last = (along[0], along[-1]) if isinstance(along, range) else (along, along)
        files = slice(bisect.bisect(self.starts, first) - 1, bisect.bisect(self.starts, last))
        axis = sum(not isinstance(item, int) for item in selection[:position])
        return View(selected(self.stored, selection), self.decoders[files],
                    tuple(max(start - first, 0) for start in self.starts[files]),
                    axis if isinstance(along, range) else 0, (*self.history, list(selection)))

    def transpose(self, order: Sequence[int]) -> "View":
        if list(order) == sorted(order):
            return self
        return View(self.stored.with_axes(order), self.decoders, self.starts, order.index(self.axis),
                    (*self.history, tuple(order)))

    @staticmethod
    def join(views: Sequence["View"], axis: int) -> "View":
        require(len({view.stored.type() for view in views}) == 1)
        require(all(view.axis == axis or len(view.starts) == 1 for view in views))
        offsets = itertools.accumulate((view.shape[axis] for view in views), initial=0)
        with times_left_to(None):
            history = (axis, *(view.fingerprint() for view in views))
        return View(_engine.Variable.join([view.stored for view in views], axis),
                    tuple(decoder for view in views for decoder in view.decoders),
                    tuple(offset + start for view, offset in zip(views, offsets)
                          for start in view.starts), axis, history)

    @functools.cached_property
    def _identity(self) -> tuple:
        return self.stored.name(), repr((self.stored.files(), self.history)), self.decoders

    def read(self, lower: Corner, upper: Corner) -> np.ndarray:
        if (boxes_read := _boxes_read.get()) is None:
            return self._read(lower, upper)
        for start, end, cells in (boxes := boxes_read.setdefault(self._identity, [])):
            if all(map(operator.le, [*start, *upper], [*lower, *end])):
                return cells[tuple(slice(low - first, high - first) for first, low, high in zip(start, lower, upper))]
        boxes.append((lower, upper, self._read(lower, upper)))
        boxes[-1][2].flags.writeable = False
        return boxes[-1][2]

    def _read(self, lower: Corner, upper: Corner) -> np.ndarray:
        stored = np.empty(list(map(operator.sub, upper, lower)), self.stored.type())
        self.stored.read_stored(stored, lower, lower, upper)
        first = bisect.bisect(self.starts, lower[self.axis])
        end = bisect.bisect_left(self.starts, upper[self.axis])
        offsets = [start - lower[self.axis] for start in self.starts[first:end]]
        parts = np.split(stored, offsets, self.axis) if offsets else [stored]
        for i, decoder in enumerate(self.decoders[first - 1:end]):
            for decode in decoder:
                parts[i] = np.asarray(decode(parts[i]))
        return parts[0] if len(parts) == 1 else np.concatenate(parts, self.axis)

    def prefetch(self, lower: Corner, upper: Corner) -> None:
        self.stored.prefetch(lower, upper)

    def chunk_boundaries(self) -> Boundaries:
        axes = range(len(self.shape)) if self.stored.is_compressed() else []
        return [self.stored.chunk_boundaries(axis) for axis in axes]

    def fingerprint(self) -> int:
        return checksum_of_values(self.stored.name(), origin(self.stored.files(), self.stored.name()), self.history,
                                  digest_of(self.decoders))


@dataclasses.dataclass(frozen=True, eq=False)
class Picked(LazyArray):
    """The cells of an array at some positions along each axis: every other row, say, or each day's month."""

    view: Any  # a View, or any other lazy array that can be part of a larger one
    positions: tuple[np.ndarray, ...]

    _MAX_SPAN_PER_CELL = 4  # positions that lie further apart than this are read separately

    @staticmethod
    def of(array: Any, key: Sequence[Any]) -> Any:
        """`key` has an integer, a slice or a list of positions for each axis, or None for a new one."""
        if isinstance(array, Expression):
            return array.picked(key)
        view, old = (array.view, array.positions) if isinstance(array, Picked) else (
            array, map(range, array.shape))
        axes = iter(old)
        picked = [None if item is None else _positions(next(axes), item) for item in key]
        require(next(axes, None) is None)
        boxed = [range(item.min(), item.max() + 1) if isinstance(item, np.ndarray) else item for item in picked]
        view = view.select(boxed)
        if not any(isinstance(item, np.ndarray) for item in picked):
            return view
        kept = [item for item in picked if not isinstance(item, int)]
        return Picked(view, tuple(item - item.min() if isinstance(item, np.ndarray) else np.arange(length)
                                  for item, length in zip(kept, view.shape)))

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(map(len, self.positions))

    def then(self, decode: Callable[[np.ndarray], np.ndarray]) -> "Picked":
        return Picked(self.view.then(decode), self.positions)

    def select(self, selection: Selection) -> "View | Picked":
        return Picked.of(self, [slice(item.start, item.stop) if isinstance(item, range) else item
                                for item in selection])

    def transpose(self, order: Sequence[int]) -> "Picked":
        return Picked(self.view.transpose(order), tuple(self.positions[axis] for axis in order))

    def read(self, lower: Corner, upper: Corner) -> np.ndarray:
        return self._take([along[start:end] for along, start, end in zip(self.positions, lower, upper)])

    def _take(self, positions: list[np.ndarray]) -> np.ndarray:
        lower = [int(along.min()) for along in positions]
        upper = [int(along.max()) + 1 for along in positions]
        for axis, along in enumerate(positions[:-1]):  # a row is cheaper to read whole
            if upper[axis] - lower[axis] > self._MAX_SPAN_PER_CELL * len(along):
                return np.concatenate([self._take([*positions[:axis], half, *positions[axis + 1:]])
                                       for half in np.array_split(along, 2)], axis)
        cells = self.view.read(lower, upper)
        for axis, along in enumerate(positions):
            if not _is_consecutive(along):
                cells = cells.take(along - lower[axis], axis)
        return cells

    def chunk_boundaries(self) -> Boundaries:
        return [(np.flatnonzero(np.diff(np.searchsorted(boundaries, along, "right"))) + 1).tolist()
                for boundaries, along in zip(self.view.chunk_boundaries(), self.positions)]

    def fingerprint(self) -> int:
        return checksum_of_values(self.view.fingerprint(), *map(checksum, self.positions))


def is_stored(array: Any) -> bool:
    """Whether it only selects cells of files."""
    return isinstance(array.view if isinstance(array, Picked) else array, View)


def _is_consecutive(positions: np.ndarray) -> bool:
    return bool((np.diff(positions) == 1).all())


def _positions(along: range | np.ndarray, item: Any) -> int | range | np.ndarray:
    """Those that `item` picks from `along`, as a range if they are consecutive."""
    if isinstance(item, (int, np.integer)):
        return int(along[item])
    picked = along[item] if isinstance(item, slice) else np.asarray(along)[np.ravel(item)]
    require(len(picked) > 0)
    if (picked.step == 1 if isinstance(picked, range) else False) or _is_consecutive(picked):
        return range(int(picked[0]), int(picked[-1]) + 1)
    return np.asarray(picked)


@dataclasses.dataclass(frozen=True, eq=False)
class Expression(LazyArray):
    """A function that works cell by cell. Its operands are numbers, and lazy arrays that all have
    the same number of axes. An axis of length 1 is broadcast."""

    function: Callable[..., np.ndarray]
    operands: tuple[Any, ...]
    shape: tuple[int, ...] = dataclasses.field(init=False)
    height: int = dataclasses.field(init=False)

    def __post_init__(self) -> None:
        shapes = [one.shape for one in self.operands if isinstance(one, LazyArray)]
        require(len(set(map(len, shapes))) == 1)
        object.__setattr__(self, "shape", np.broadcast_shapes(*shapes))
        object.__setattr__(self, "height", 1 + max(getattr(one, "height", 0) for one in _lazy_operands(self)))

    def nodes(self) -> list[LazyArray]:
        """Each distinct part once, after its operands. The tallest operand comes first, so that few wait for it."""
        order: list[LazyArray] = []
        seen: set[int] = set()
        waiting: list[tuple[LazyArray, bool]] = [(self, False)]
        while waiting:
            node, has_operands = waiting.pop()
            if has_operands:
                order.append(node)
            elif id(node) not in seen:
                seen.add(id(node))
                operands = sorted(reversed(_lazy_operands(node)), key=lambda one: getattr(one, "height", 0))
                waiting += [(node, True), *((one, False) for one in operands)]
        return order

    def _evaluate(self, of_leaf: Callable, of_function: Callable) -> Any:
        """An operand that occurs several times, as in `u * u`, is evaluated once. Each goes after its last use."""
        nodes, known = self.nodes(), {}
        last_user = {id(one): node for node in nodes for one in _lazy_operands(node)}
        for node in nodes:
            known[id(node)] = of_leaf(node) if not isinstance(node, Expression) else of_function(
                node.function, tuple(known[id(one)] if isinstance(one, LazyArray) else one for one in node.operands))
            for one in _lazy_operands(node):
                if last_user[id(one)] is node:
                    known.pop(id(one), None)
        return known[id(self)]

    def _leaves(self) -> list[LazyArray]:
        return [node for node in self.nodes() if not isinstance(node, Expression)]

    def select(self, selection: Selection) -> "Expression":
        return self.picked([slice(item.start, item.stop) if isinstance(item, range) else item for item in selection])

    def picked(self, key: Sequence[Any]) -> "Expression":
        """`key` is as for `Picked.of`."""
        def of_leaf(leaf: Any) -> LazyArray:
            is_broadcast = iter(map(operator.ne, leaf.shape, self.shape))
            return Picked.of(leaf, [item if item is None or not next(is_broadcast) else
                                    0 if isinstance(item, (int, np.integer)) else slice(None) for item in key])

        return self._evaluate(of_leaf, Expression)

    def transpose(self, order: Sequence[int]) -> "Expression":
        return self._evaluate(lambda leaf: leaf.transpose(order), Expression)

    def read(self, lower: Corner, upper: Corner) -> np.ndarray:
        return self._evaluate(lambda leaf: leaf.read(*_broadcast_box(leaf, lower, upper)),
                              lambda function, operands: function(*operands))

    def prefetch(self, lower: Corner, upper: Corner) -> None:
        for leaf in self._leaves():
            leaf.prefetch(*_broadcast_box(leaf, lower, upper))

    def chunk_boundaries(self) -> Boundaries:
        return next(filter(None, (leaf.chunk_boundaries() for leaf in self._leaves()
                                  if leaf.shape == self.shape)), [])

    def fingerprint(self) -> int:
        return self._evaluate(lambda leaf: leaf.fingerprint(),
                              lambda function, operands: checksum_of_values(digest_of((function, operands))))


def _lazy_operands(node: LazyArray) -> list[LazyArray]:
    return [one for one in node.operands if isinstance(one, LazyArray)] if isinstance(node, Expression) else []


def _broadcast_box(operand: LazyArray, lower: Corner, upper: Corner) -> tuple[Corner, Corner]:
    shape = operand.shape
    return ([start if length > 1 else 0 for start, length in zip(lower, shape)],
            [end if length > 1 else 1 for end, length in zip(upper, shape)])
