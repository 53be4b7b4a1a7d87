"""Works out which cells a layer of Dask takes from the layers beneath it, if it only slices, picks, joins or rechunks.

It follows every task with positions in place of cells. Anything that it cannot follow raises one of NOT_RECOGNISED.
"""

import itertools
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from ._layers import call_in, functions
from ._lazy import require

Chunks = tuple[tuple[int, ...], ...]  # Dask's: the lengths along each axis
Position = tuple[int, ...]  # of a chunk in its array


class Part(NamedTuple):
    """Some cells of the layer `source`.

    Each item is the position along an axis that is dropped, those along one that is kept, or None for a new one.
    """

    source: Any
    items: tuple[Any, ...]

    def axes(self) -> list[int]:
        """The places among the items of the axes that it has."""
        return [place for place, item in enumerate(self.items) if type(item) is not int]


def _length(item: Sequence[int] | None) -> int:
    return 1 if item is None else len(item)


def _indexed(part: Part, index: tuple[Any, ...]) -> Part:
    # NumPy may reorder the axes if a list stands beside another list, or beside a number.
    require(type(index) is tuple and (np.ndarray not in (types := list(map(type, index)))
                                      or types.count(slice) == len(index) - 1))
    items: list[Any] = []
    wanted = list(reversed(index))
    for along in part.items:
        if type(along) is int:
            items.append(along)
            continue
        while (item := wanted.pop()) is None:
            items.append(None)
        if type(item) is np.ndarray:
            require(item.ndim == 1 and item.dtype.kind in "iu")
            items.append(_chained([[along[i] for i in item.tolist()]]))
        else:
            require(type(item) in (slice, int) or isinstance(item, np.integer))
            items.append(along[item])
    require(all(item is None for item in wanted))
    return Part(part.source, (*items, *wanted))


def _chained(items: Sequence[Any]) -> Any:
    """The positions of all, as a range if they are consecutive."""
    if len(items) == 1 and type(items[0]) is not list:
        return items[0]
    if all(type(item) is range and item.step == 1 for item in items) and all(
            a.stop == b.start for a, b in itertools.pairwise(items)) and all(items):
        return range(items[0].start, items[-1].stop)
    positions = tuple(itertools.chain(*items))
    consecutive = range(positions[0], positions[0] + len(positions))
    return consecutive if positions == tuple(consecutive) else positions


def _edges(parts: Mapping[Position, Part]) -> list[list[Any]]:
    """For each axis, the items of the chunks along it. These must decide all the other chunks."""
    first, last = min(parts), max(parts)
    corner, spans = parts[first], [range(start, end + 1) for start, end in zip(first, last)]
    edges = [[parts[(*first[:axis], i, *first[axis + 1:])].items[place] for i in span]
             for axis, (place, span) in enumerate(zip(corner.axes(), spans, strict=True))]
    along = iter(edges)
    products = itertools.product(*([item] if type(item) is int else next(along) for item in corner.items))
    require(all(parts[position] == (corner.source, items)
                for position, items in zip(itertools.product(*spans), products)))
    return edges


def _joined(parts: Mapping[Position, Part]) -> Part:
    corner, edges = parts[min(parts)], iter(_edges(parts))
    return Part(corner.source, tuple(item if type(item) is int else _chained(next(edges)) for item in corner.items))


class Rearrangement:
    """`chunks_of` gives the chunks of a layer beneath this one."""

    def __init__(self, name: Any, layer: Mapping[Any, Any], chunks_of: Callable[[Any], Chunks]) -> None:
        self._tasks, self._chunks_of = dict(layer), chunks_of
        self._ranges: dict[Any, list[list[range]]] = {}
        self._parts = {key[1:]: self._follow(task) for key, task in self._tasks.items()
                       if type(key) is tuple and key[0] == name}

    def chunks(self) -> Chunks:
        last, places = max(self._parts), self._parts[min(self._parts)].axes()
        return tuple(tuple(_length(self._parts[tuple(i * (other == axis) for other in range(len(last)))].items[place])
                           for i in range(last[axis] + 1)) for axis, place in enumerate(places))

    def parts(self) -> tuple[list[Part], int]:
        """Those that make up the layer when they are joined, and the axis of that."""
        first = self._parts[min(self._parts)]
        other = min((position for position, part in self._parts.items() if part.source != first.source), default=None)
        if other is None:
            return [_joined(self._parts)], 0
        axis, = np.flatnonzero(other).tolist()
        in_order = sorted(self._parts.items(), key=lambda pair: pair[0][axis])
        runs = [dict(run) for _, run in itertools.groupby(in_order, lambda pair: pair[1].source)]
        require(all(max(a)[axis] < min(b)[axis] for a, b in itertools.pairwise(runs)))
        return list(map(_joined, runs)), axis

    def _chunk(self, source: Any, *position: int) -> Part:
        if source not in self._ranges:
            self._ranges[source] = [list(itertools.starmap(range, itertools.pairwise(itertools.accumulate(
                lengths, initial=0)))) for lengths in self._chunks_of(source)]
        return Part(source, tuple(along[i] for along, i in zip(self._ranges[source], position, strict=True)))

    def _members(self, listed: Any) -> Sequence[Any]:
        require(type(listed) is list or call_in(listed).kwargs == {"constructor": list})
        return listed if type(listed) is list else listed.args

    def _nested(self, listed: Any, position: Position = ()) -> dict[Position, Part]:
        if type(listed) is not list and "constructor" not in call_in(listed).kwargs:
            return {position: self._follow(listed)}
        return {inner: part for i, member in enumerate(self._members(listed))
                for inner, part in self._nested(member, (*position, i)).items()}

    def _index_at(self, reference: Any) -> Any:
        """Dask keeps each list of positions under a key of its own, behind a number."""
        (_, index), = call_in(self._tasks[reference.key]).args
        return index

    def _follow(self, task: Any) -> Part:
        (function, args, kwargs), known = call_in(task), functions()
        require(not kwargs)
        if function is None:
            return self._follow(self._tasks[args[0]]) if args[0] in self._tasks else self._chunk(*args[0])
        if function is known["getitem"] or function is known["_getitem"]:
            chunk, index = args
            return _indexed(self._follow(chunk), index if function is known["getitem"] else self._index_at(index))
        if function is known["concatenate3"]:
            return _joined(self._nested(*args))
        parts = list(map(self._follow, self._members(args[0])))
        if function is known["concatenate_shaped"]:
            return _joined(dict(zip(itertools.product(*map(range, args[1])), parts, strict=True)))
        require(function is known["concatenate_arrays"])
        (_, order, axis), axes = args, range(len(parts[0].axes()))
        whole = _joined({tuple(i * (other == axis) for other in axes): part for i, part in enumerate(parts)})
        return _indexed(whole, tuple(np.argsort(self._index_at(order)) if other == axis else slice(None)
                                     for other in axes))
