"""Translates a Dask array into a lazy array, so that the engine's reader reads the files beneath it.

Slicing, picking, transposing, joining, coarsening and functions that work cell by cell are translated,
and need Dask no more. Any other graph is left to Dask a chunk at a time, with the engine's reader in place of
xarray's. Either way, a small result of a large computation, such as the mean in
`sst - sst.mean("time")`, is computed once before the job, since every block would need it.

A step is known only by its function and its arguments (see `_layers`). Any other is left to Dask.
"""

import bisect
import contextlib
import copy
import functools
import itertools
import math
import operator
import types
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any

import numpy as np

from .._errors import BadInput
from .._plans import _fields
from . import _graphs, _threads, _versions
from ._backend import DecodedByXarray
from ._coarsened import Coarsened, factors_of
from ._layers import Kind, call_in, elementwise_function, kind_of
from ._lazy import (NOT_RECOGNISED, Boundaries, Corner, Expression, Indexed, LazyArray, Picked, View, is_stored,
                    require)
from ._rearranging import Chunks, Rearrangement
from ._retries import repeated

Translation = tuple[Any, Chunks | None]  # a lazy array, and its chunks if they are known

# These only move cells, or work cell by cell. None changes the chunks that it is given.
_PLAIN = {Kind.READING, Kind.ELEMENTWISE, Kind.TRANSPOSING, Kind.SLICING, Kind.REARRANGING, Kind.BROADCASTING}

# Limits on what is computed before the job: any array, and one that is in memory already or is the
# result of a reduction.
_MAX_TINY_BYTES = 1 << 12
_MAX_SHARED_BYTES = 256 << 20
_MIN_REDUCTION_FACTOR = 4
_CHUNKS_WORTH_A_JOB = 32

_MAX_COPIED_BYTES = 64 << 20  # of an array that a task holds
_MAX_COPIES = 2  # of each layer, on average, in a formula that is sliced again

_copying_layers: dict[int, Any] = {}  # by the ids of the layers for which they stand


def _bytes_of(layer: Any) -> float:
    """NaN unless the layer is known to be a plain array."""
    about = getattr(layer, "collection_annotations", None) or {}
    if not about.get("chunk_type", "").endswith("numpy.ndarray"):
        return math.nan
    return math.prod(about["shape"]) * about["dtype"].itemsize


def _hides_axes(layer: Any) -> bool:
    """Whether its chunks may be larger than its shape says. That of `apply_ufunc` lacks the core dimensions."""
    return bool(getattr(layer, "concatenate", False)) and any(
        set(axes or ()) - set(layer.output_indices) for _, axes in layer.indices)


def _joined(chunks: dict[tuple[int, ...], np.ndarray]) -> tuple[np.ndarray, Chunks]:
    """One array from those at a box of positions."""
    first, last = min(chunks), max(chunks)
    axes = [range(start, end + 1) for start, end in zip(first, last)]

    def nested(position: tuple[int, ...]) -> Any:
        return chunks[position] if len(position) == len(axes) else [
            nested((*position, i)) for i in axes[len(position)]]

    lengths = tuple(tuple(chunks[(*first[:axis], i, *first[axis + 1:])].shape[axis] for i in along)
                    for axis, along in enumerate(axes))
    return np.asarray(chunks[first]) if len(chunks) == 1 else np.block(nested(())), lengths


def _as_kept(chunk: Any) -> Any:
    """What stands in a graph for a chunk that is computed already. An inner step of a reduction may declare an array,
    and yet give a dict or a tuple. Dask would look for tasks in that, so it becomes a task that gives a copy."""
    if isinstance(chunk, (dict, list, tuple)):
        return (functools.partial(copy.deepcopy, chunk),)
    return np.asanyarray(chunk)


class _ForGetter:
    """Stands in a graph for an array that xarray has opened. A task may change its chunk, so it gets no shared one."""

    def __init__(self, view: LazyArray, dtype: np.dtype, otherwise: Any) -> None:
        self._view, self._otherwise = view, view.wrapped if isinstance(view, DecodedByXarray) else otherwise
        self.shape, self.ndim, self.dtype = view.shape, len(view.shape), dtype

    def __getitem__(self, key: Any) -> np.ndarray:
        if isinstance(key, tuple) and len(key) == self.ndim and all(
                isinstance(item, slice) and item.step in (None, 1) for item in key):
            lower, upper = zip(*(item.indices(length)[:2] for item, length in zip(key, self.shape)))
            if all(map(operator.lt, lower, upper)):
                return np.require(self._view.read(lower, upper), requirements="WE")
        try:
            dropped = tuple(0 if isinstance(item, (int, np.integer)) else slice(None) for item in key)
            part = Picked.of(self._view, [[item] if isinstance(item, (int, np.integer)) else item for item in key])
        except NOT_RECOGNISED:
            return self._otherwise[key]
        return np.require(part.read([0] * len(part.shape), part.shape)[dropped], requirements="WE")

    def __dask_tokenize__(self) -> int:
        return id(self)


def _copy_of(array: np.ndarray) -> np.ndarray:
    return array.copy("K")


def _detached(result: Any) -> Any:
    """A small view of a copy would keep all of that copy in memory."""
    is_part = isinstance(result, np.ndarray) and isinstance(result.base, np.ndarray)
    return _copy_of(result) if is_part and result.nbytes < result.base.nbytes else result


class _GivingCopies:
    """Stands in a graph for an array in memory, whose slices would be views."""

    def __init__(self, array: Any) -> None:
        self.array = array
        self.shape, self.ndim, self.dtype = array.shape, len(array.shape), array.dtype

    def __getitem__(self, key: Any) -> np.ndarray:
        return _copy_of(np.asanyarray(self.array[key]))

    def __dask_tokenize__(self) -> int:
        return id(self)


def _is_in_memory(value: Any) -> bool:
    value = _graphs.unboxed(value)
    while type(value).__module__.startswith("xarray.core.indexing") and hasattr(value, "array"):
        value = value.array
    return isinstance(value, np.ndarray)


def _with_copies(part: Any) -> Any:
    """A task, or a part of one, that works on copies of the arrays which it holds. It is the same object if it holds
    none. Many tasks may each take a little of one large array, so that is not copied."""
    from dask._task_spec import Task

    if type(array := _graphs.unboxed(part)) in (np.ndarray, np.ma.MaskedArray):
        return Task(getattr(part, "key", None), _copy_of, array) if array.nbytes <= _MAX_COPIED_BYTES else part
    if type(part) is not Task:
        return part
    arguments = [_with_copies(one) for one in part.args]
    if getattr(part.func, "__name__", "") == "_execute_subgraph":  # tasks that were fused
        fused = {key: _with_copies(one) for key, one in part.args[0].items()}
        arguments[0] = fused if any(map(operator.is_not, fused.values(), part.args[0].values())) else part.args[0]
    is_same = all(map(operator.is_, arguments, part.args))
    return part if is_same else Task(part.key, part.func, *arguments, **part.kwargs)


def _copying_layer(layer: Any) -> Any:
    """None if it holds no array. It is remembered, since each block may slice the same graph."""
    from dask.highlevelgraph import MaterializedLayer

    def giving_copies(key: Any, value: Any) -> Any:
        if str(key).startswith("original-"):
            return _GivingCopies(_graphs.unboxed(value)) if _is_in_memory(value) else value
        if isinstance(key, tuple) and isinstance(chunk := _graphs.unboxed(value), np.ndarray):
            return _copy_of, chunk
        if not _versions.is_tested("dask") or type(task := _with_copies(value)).__name__ != "Task" or task is value:
            return value
        return type(task)(key, _detached, task)

    if id(layer) not in _copying_layers:
        tasks = {key: giving_copies(key, value) for key, value in layer.items()}
        _copying_layers[id(layer)] = None if all(map(operator.is_, tasks.values(), layer.values())) else (
            MaterializedLayer(tasks, collection_annotations=layer.collection_annotations))
        weakref.finalize(layer, _copying_layers.pop, id(layer), None)
    return _copying_layers[id(layer)]


def _copying_slices(layer: Any) -> Any:
    """A layer of slices, which gives copies and not views."""
    from dask.highlevelgraph import MaterializedLayer

    if id(layer) not in _copying_layers:
        tasks = {key: (copy.copy, task) for key, task in layer.items()}
        _copying_layers[id(layer)] = MaterializedLayer(tasks, collection_annotations=layer.collection_annotations)
        weakref.finalize(layer, _copying_layers.pop, id(layer), None)
    return _copying_layers[id(layer)]


def _on_copies(graph: Any) -> Any:
    """Dask runs each task once, so one may change its argument. We run it again for each block and pass that needs its
    chunk, so it must not be given the arrays that the graph itself holds."""
    from dask.highlevelgraph import HighLevelGraph, MaterializedLayer

    def is_harmless(name: Any) -> bool:
        layer, inputs = graph.layers[name], graph.dependencies[name]
        if not inputs and type(layer) is MaterializedLayer:
            return str(name).startswith("original-") or _is_in_memory(next(iter(layer.values()), None))
        return kind_of(graph, name) in _PLAIN

    def is_slicing(name: Any) -> bool:
        return kind_of(graph, name) is Kind.SLICING and name not in graph.layers[name]

    if not hasattr(graph, "layers") or all(map(is_harmless, graph.layers)):
        return graph
    copying = {name: safe for name, layer in graph.layers.items()  # one of `dask.delayed` has a single task
               if type(layer) is MaterializedLayer and (not graph.dependencies[name] or name in layer)
               and (safe := _copying_layer(layer)) is not None}
    # One level may be all that is used of a large chunk, so what is only sliced is copied after that.
    waiting = [name for name in copying if is_harmless(name)] if _versions.is_tested("dask") else []
    while waiting:
        users = graph.dependents[name := waiting.pop()]
        if name in copying and users and all(map(is_slicing, users)):
            del copying[name]
            copying |= {user: _copying_slices(graph.layers[user]) for user in users}
            waiting += users
    return HighLevelGraph({**graph.layers, **copying}, graph.dependencies) if copying else graph


def repeatable(array: Any) -> Any:
    """An array of Dask or of xarray that gives the same cells however often it is computed. Any other is left alone."""
    data = getattr(array, "variable", array)._data if type(array).__module__.startswith("xarray.") else array
    if not type(data).__module__.startswith("dask.array.core") or (graph := _on_copies(data.dask)) is data.dask:
        return array
    copying = type(data)(graph, data.name, data.chunks, meta=data._meta)
    return copying if data is array else array.copy(deep=False, data=copying)


class ComputedByDask(LazyArray):
    """Runs the tasks of the chunks that a box touches. It keeps the last of those chunks, since the
    next box is likely to lie in them too."""

    computes_whole_chunks = True

    def __init__(self, array: Any) -> None:
        self._array, self.shape = array, array.shape
        self._starts = [list(itertools.accumulate(lengths, initial=0)) for lengths in array.chunks]
        self._kept: dict[tuple[int, ...], np.ndarray] = {}
        self.share_tasks([self])

    @staticmethod
    def share_tasks(arrays: Sequence["ComputedByDask"]) -> None:
        """Gives them one graph. Optimized apart, each would have its own copy of a step that they share."""
        from dask.highlevelgraph import HighLevelGraph

        graph = HighLevelGraph.merge(*(one._array.dask for one in arrays))
        tasks = dict(arrays[0]._array.__dask_optimize__(graph, [one._array.__dask_keys__() for one in arrays]))
        for array in arrays:
            array._tasks = tasks

    @staticmethod
    def compute(boxes: Iterable[tuple["ComputedByDask", Corner, Corner]]) -> None:
        """Has each array keep the chunks of its box. A task that several of them share runs once."""
        import dask
        from dask.optimization import cull

        lacking: dict[int, list[tuple[ComputedByDask, tuple[int, ...]]]] = {}  # by the id of their graph
        for array, lower, upper in boxes:
            wanted = array._positions_in(lower, upper)
            array._kept = {position: array._kept[position] for position in wanted if position in array._kept}
            for position in (position for position in wanted if position not in array._kept):
                lacking.setdefault(id(array._tasks), []).append((array, position))
        for chunks in lacking.values():
            keys = [(array._array.name, *position) for array, position in chunks]
            for (array, position), chunk in zip(chunks, dask.get(cull(chunks[0][0]._tasks, keys)[0], keys)):
                stated = tuple(lengths[i] for lengths, i in zip(array._array.chunks, position))
                if any(map(operator.gt, np.shape(chunk), stated)):
                    raise BadInput(f"a task of Dask gave a chunk of shape {np.shape(chunk)}, but its array says "
                                   f"{stated}: state the `chunks` of map_blocks, or the `shape` of apply_along_axis")
                array._kept[position] = _fields.unmasked(chunk)

    def _positions_in(self, lower: Corner, upper: Corner) -> list[tuple[int, ...]]:
        return list(itertools.product(*[range(bisect.bisect(starts, start) - 1, bisect.bisect_left(starts, end))
                                        for starts, start, end in zip(self._starts, lower, upper)]))

    def read(self, lower: Corner, upper: Corner) -> np.ndarray:
        self.compute([(self, lower, upper)])

        def part(position: tuple[int, ...]) -> np.ndarray:
            return self._kept[position][tuple(slice(max(start - starts[i], 0), end - starts[i]) for
                                              starts, i, start, end in zip(self._starts, position, lower, upper))]

        parts = {position: part(position) for position in self._kept}
        dtype = np.result_type(*{one.dtype for one in parts.values()})  # masked chunks of integers may differ
        return _joined({position: _fields.exactly(one, dtype) for position, one in parts.items()})[0]

    def chunk_boundaries(self) -> Boundaries:
        return [sorted(set(starts) - {0, starts[-1]}) for starts in self._starts]


class Translator:
    """Translates one Dask array.

    Args:
        view_of: translates an array that xarray has opened.
        computed: by the names of layers, the chunks that were computed before the job. It adds to them.
        reading: gives the context in which it reads what lies beneath some arrays for that.
        is_read_once: whether the job reads each cell only once, and so gains nothing by having the result beforehand.
    """

    def __init__(self, array: Any, view_of: Callable[[Any], LazyArray],
                 computed: dict[str, dict[tuple, np.ndarray]],
                 reading: Callable[[list[Any]], contextlib.AbstractContextManager], is_read_once: bool = False) -> None:
        self._array, self._graph, self._is_read_once = array, array.dask, is_read_once
        self._view_of, self._computed, self._reading = view_of, computed, reading
        self._translate = functools.cache(self._translate)
        self._max_bytes: dict[str, float] = {}

    def lazy_array(self, may_translate: bool) -> LazyArray:
        self._compute_small_results()
        with contextlib.suppress(Exception):  # even RecursionError, since Dask can evaluate any graph
            # What `from_array` makes of an array has that array's cells, in any version.
            require(may_translate or self._kind(self._array.name) is Kind.READING)
            translated, _ = self._translate(self._array.name)
            if translated.shape == self._array.shape:
                return translated
        array, graph = self._array, self._graph_for(self._array.name)
        return ComputedByDask(type(array)(graph, array.name, array.chunks, meta=array._meta))

    def selection(self, name: str) -> LazyArray | None:
        """Of one layer, without computing anything."""
        with contextlib.suppress(Exception):
            return self._translate(name)[0]
        return None

    def slices(self) -> Iterator[tuple[list[View | Picked], Any]]:
        """For each of the topmost layers that are selections of files, or formulas of those: the views in it, and the
        graph beneath it."""
        waiting, seen = [self._array.name], set()
        while waiting:
            if (name := waiting.pop()) in seen:
                continue
            seen.add(name)
            nodes = part.nodes() if isinstance(part := self.selection(name), Expression) else [part]
            if any(node is None or isinstance(node, Coarsened) or (isinstance(node, Picked) and not is_stored(node))
                   for node in nodes):
                waiting += self._graph.dependencies[name]
            else:
                yield list(filter(is_stored, nodes)), types.SimpleNamespace(dask=self._graph.cull_layers([name]))

    def _kind(self, name: str) -> Kind:
        return kind_of(self._graph, name)

    def _graph_for(self, name: str) -> Any:
        """The layers that one needs, with the engine's reader and with what is computed already."""
        from dask.highlevelgraph import HighLevelGraph

        layers, dependencies, waiting = {}, {}, [name]
        while waiting:
            if (name := waiting.pop()) in layers:
                continue
            layers[name] = self._computed.get(name, self._graph.layers[name])
            dependencies[name] = set() if name in self._computed else self._graph.dependencies[name]
            waiting += dependencies[name]
            if name.startswith("original-"):
                with contextlib.suppress(*NOT_RECOGNISED):
                    layers[name] = {key: _ForGetter(self._view_of(opened), opened.dtype, opened)
                                    for key, opened in layers[name].items()}
        return _on_copies(HighLevelGraph(layers, dependencies))

    def _small_results(self) -> Iterator[str]:
        waiting, seen = [self._array.name], set(self._computed)
        while waiting:
            if (name := waiting.pop()) in seen:
                continue
            seen.add(name)
            if self._is_worth_computing(name):
                yield name
            else:
                waiting += sorted(self._graph.dependencies[name])

    def _compute_small_results(self) -> None:
        import dask.threaded

        with contextlib.ExitStack() as cleanup:
            pool = None
            for name in self._small_results():
                pool = pool or cleanup.enter_context(_threads.pool_for(self._array))
                keys = [key for key in self._graph.layers[name].get_output_keys() if key[0] == name]
                with self._reading([types.SimpleNamespace(dask=self._graph.cull_layers([name]))]):
                    graph = dask.array.optimize(self._graph_for(name), keys)
                    chunks = repeated(functools.partial(dask.threaded.get, graph, keys, pool=pool))
                self._computed[name] = dict(zip(keys, map(_as_kept, chunks)))

    def _is_worth_computing(self, name: str) -> bool:
        layer, inputs = self._graph.layers[name], self._graph.dependencies[name]
        if _hides_axes(layer):
            return False
        if _bytes_of(layer) > 0 and layer.collection_annotations["shape"] == ():
            return True
        if self._kind(name) in _PLAIN:
            return False
        if not inputs and name.startswith(("array-", "xarray-")):
            return _bytes_of(layer) <= _MAX_SHARED_BYTES
        if _bytes_of(layer) <= _MAX_TINY_BYTES:
            return True
        is_small = _bytes_of(layer) <= min(_MAX_SHARED_BYTES, self._max_bytes_under(name) / _MIN_REDUCTION_FACTOR)
        return is_small and not (self._is_read_once and self._divides_among_blocks(name))

    def _divides_among_blocks(self, name: str) -> bool:
        """As a coarsened field does: it is not broadcast, and has chunks enough for each block to compute its own."""
        layer = self._graph.layers[name]
        is_broadcast = math.prod(layer.collection_annotations["shape"]) < self._array.size
        return not is_broadcast and (len(layer) >= _CHUNKS_WORTH_A_JOB or (
            self._kind(name) is Kind.AVERAGING and self.selection(name) is not None))

    def _max_bytes_under(self, name: str) -> float:
        """Of the arrays that a layer is computed from. A slice does not count what it leaves out."""
        known, waiting = self._max_bytes, [name]
        while waiting:  # a graph may be too deep for recursion
            inputs = self._graph.dependencies[waiting[-1]]
            if self._kind(waiting[-1]) in (Kind.SLICING, Kind.REARRANGING) and len(inputs) == 1 and not (
                    _bytes_of(self._graph.layers[waiting[-1]]) == _bytes_of(self._graph.layers[min(inputs)])):
                inputs = ()
            if unknown := [one for one in inputs if one not in known]:
                waiting += unknown
                continue
            own = np.nan_to_num(_bytes_of(self._graph.layers[last := waiting.pop()]))
            known[last] = max([own, *map(known.__getitem__, inputs)])
        return known[name]

    def _translate(self, name: str) -> Translation:
        layer, inputs = self._graph.layers[name], self._graph.dependencies[name]
        if name in self._computed:
            require(all(isinstance(chunk, np.ndarray) for chunk in self._computed[name].values()))
            # Later steps may look at a mask, as `filled` does, so it is left to Dask.
            require(not any(map(np.ma.isMaskedArray, self._computed[name].values())))
            array, chunks = _joined({key[1:]: chunk for key, chunk in self._computed[name].items()})
            return Indexed(array), chunks
        kind = self._kind(name)
        if kind is Kind.READING:
            (below,), (chunks,) = inputs, [slices.chunks for slices in layer.io_deps.values()]
            opened, = self._graph.layers[below].values()
            return self._view_of(opened), chunks
        if kind is Kind.ELEMENTWISE:
            return self._expression(layer, elementwise_function(layer))
        return {Kind.SLICING: self._rearrangement, Kind.REARRANGING: self._rearrangement,
                Kind.TRANSPOSING: self._transposition, Kind.BROADCASTING: self._broadcast,
                Kind.AVERAGING: self._coarsening}[kind](name)

    def _to_copy(self, name: str) -> Translation:
        """A slice copies the formula beneath it, so the copies multiply with each pass of a filter."""
        array, chunks = self._translate(name)
        require(not isinstance(array, Expression) or len(array.nodes()) <= _MAX_COPIES * len(self._graph.layers))
        return array, chunks

    def _transposition(self, name: str) -> Translation:
        layer = self._graph.layers[name]
        (below, indices), = layer.indices
        order = [indices.index(axis) for axis in layer.output_indices]
        require(len(layer.task.args) == 1 and layer.task.kwargs == {"axes": tuple(order)})
        array, chunks = self._to_copy(below)
        return array.transpose(order), chunks and tuple(chunks[axis] for axis in order)

    def _broadcast(self, name: str) -> Translation:
        layer, (below,) = self._graph.layers[name], self._graph.dependencies[name]
        (array, old), about = self._to_copy(below), layer.collection_annotations
        for (_, *position), task in layer.items():
            (_, *source), shape = call_in(task).args
            require(all(lengths == (1,) or (i == j and lengths[i] == length) for lengths, i, j, length in zip(
                reversed(old), reversed(source), reversed(position), reversed(shape))))
        target = Indexed(np.broadcast_to(False, about["shape"]))
        return Expression(lambda cells, target: np.broadcast_to(cells, target.shape),
                          (_with_axes(array, len(target.shape)), target)), about.get("chunks")  # older versions lack it

    def _rearrangement(self, name: str) -> Translation:
        def cells_of(source: str, items: tuple[Any, ...]) -> Any:
            array, _ = self._to_copy(source)
            return array if items == tuple(map(range, array.shape)) else Picked.of(array, [
                slice(item.start, item.stop) if type(item) is range and item.step == 1 else item for item in items])

        rearrangement = Rearrangement(name, self._graph.layers[name], lambda below: self._translate(below)[1])
        parts, axis = rearrangement.parts()
        arrays = list(itertools.starmap(cells_of, parts))
        return arrays[0] if len(arrays) == 1 else View.join(arrays, axis), rearrangement.chunks()

    def _expression(self, layer: Any, function: Callable) -> Translation:
        from dask.blockwise import blockwise_token

        inputs = {blockwise_token(i): source for i, source in enumerate(layer.indices)}
        ndim, operands, chunks_of = len(layer.output_indices), [], {}
        for argument in layer.task.args:
            source, axes = inputs[argument.key] if hasattr(argument, "key") else (argument, None)
            if axes is None:
                source = getattr(source, "value", source)
                require(source is None or (isinstance(source, (int, float, np.generic, np.ndarray))
                                           and np.ndim(source) == 0))
            else:
                require(tuple(axes) == tuple(layer.output_indices[ndim - len(axes):]))
                source, chunks = self._translate(source)
                for axis, lengths in zip(axes, chunks or ()):  # `map_blocks` pairs chunks without aligning them
                    require(chunks_of.setdefault((axis, sum(lengths)), lengths) == lengths)
                source = _with_axes(source, ndim)
            operands.append(source)
        expression = Expression(function, tuple(operands))
        chunks = tuple(map(chunks_of.get, zip(layer.output_indices, expression.shape)))
        return expression, chunks if all(chunks) else None

    def _coarsening(self, name: str) -> Translation:
        from dask.array.reductions import mean_chunk, nannumel

        layers, (of_chunks,) = self._graph.layers, self._graph.dependencies[name]
        reshaped, = self._graph.dependencies[of_chunks]
        task, about = layers[of_chunks].task, layers[name].collection_annotations
        require(task.func.func is mean_chunk and about["dtype"].name in ("float32", "float64")
                and task.func.keywords == dict(sum=np.nansum, numel=nannumel, dtype=about["dtype"]))
        sources = [call_in(one).args[0].key for _, one in sorted(layers[reshaped].items())]
        require(self._kind(reshaped) is Kind.RESHAPING and all(map(operator.lt, sources, sources[1:])))
        array, _ = self._translate(*self._graph.dependencies[reshaped])
        factors = factors_of(array.shape, layers[reshaped].collection_annotations["shape"], task.kwargs["axis"])
        require((coarsened := Coarsened(array, factors, about["dtype"])).shape == tuple(about["shape"]))
        return coarsened, about.get("chunks")


def _with_axes(array: Any, ndim: int) -> Any:
    """Adds leading axes of length 1, as broadcasting does."""
    missing = ndim - len(array.shape)
    return array.select([None] * missing + list(map(range, array.shape))) if missing else array
