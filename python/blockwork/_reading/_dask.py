"""Translates a Dask array into a lazy array, so that the engine's reader reads the files beneath it.

Slicing, picking, transposing, joining, coarsening and functions that work cell by cell are translated,
and need Dask no more. Any other graph is left to Dask a chunk at a time, with the engine's reader in place of
xarray's. Either way, a small result of a large computation, such as the mean in
`sst - sst.mean("time")`, is computed once before the job, since every block would need it.

This looks at Dask's private parts, so whatever it does not recognise is left to Dask.
"""

import bisect
import concurrent.futures
import contextlib
import copy
import functools
import itertools
import math
import operator
import types
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from .._plans import _fields
from . import _graphs, _versions
from ._backend import DecodedByXarray
from ._coarsened import Coarsened, factors_of
from ._datasets import selection_of
from ._lazy import (NOT_RECOGNISED, Boundaries, Corner, Expression, Indexed, LazyArray, Picked, View, is_stored,
                    require)
from ._retries import repeated

Chunks = tuple[tuple[int, ...], ...]  # Dask's: the lengths along each axis
Translation = tuple[Any, Chunks | None]  # a lazy array, and its chunks if they are known

_OPERATORS = [getattr(operator, name) for name in (
    "abs add and_ eq floordiv ge gt invert le lt mod mul ne neg or_ pow sub truediv xor".split())]
_REARRANGEMENTS = {"broadcast_to", "concatenate", "getitem", "rechunk-merge", "transpose"}
_MEAN = "mean_agg-aggregate"

# Limits on what is computed before the job: any array, and one that is in memory already or is the
# result of a reduction.
_MAX_TINY_BYTES = 1 << 12
_MAX_SHARED_BYTES = 256 << 20
_MIN_REDUCTION_FACTOR = 4
_CHUNKS_WORTH_A_JOB = 32

_MAX_COPIED_BYTES = 64 << 20  # of an array that a task holds
_MAX_COPIES = 2  # of each layer, on average, in a formula that is sliced again

_copying_layers: dict[int, Any] = {}  # by the ids of the layers for which they stand


def _kind(name: str) -> str:
    return name.rpartition("-")[0]


def _is_elementwise(function: Any) -> bool:
    if isinstance(function, np.ufunc):
        return function.nout == 1 and function.signature is None and not function.__name__.endswith("(vectorized)")
    return function in [*_OPERATORS, np.where, np.clip]


def _elementwise_function(layer: Any) -> Callable | None:
    """That of a layer which works cell by cell."""
    from dask.array import chunk

    task = getattr(layer, "task", None)
    function = getattr(task, "func", None)
    is_typed = getattr(function, "__name__", "") == "_enforce_dtype"
    if function is chunk.astype or (is_typed and _is_elementwise(task.kwargs["enforce_dtype_function"])):
        return functools.partial(function, **task.kwargs)
    return function if _is_elementwise(function) and not task.kwargs and not layer.new_axes else None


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


class _ForGetter:
    """Stands in a graph for an array that xarray has opened."""

    def __init__(self, view: LazyArray, dtype: np.dtype, otherwise: Any) -> None:
        self._view, self._otherwise = view, view.wrapped if isinstance(view, DecodedByXarray) else otherwise
        self.shape, self.ndim, self.dtype = view.shape, len(view.shape), dtype

    def __getitem__(self, key: Any) -> np.ndarray:
        if isinstance(key, tuple) and len(key) == self.ndim and all(
                isinstance(item, slice) and item.step in (None, 1) for item in key):
            lower, upper = zip(*(item.indices(length)[:2] for item, length in zip(key, self.shape)))
            if all(map(operator.lt, lower, upper)):
                return np.asarray(self._view.read(lower, upper))
        try:
            dropped = tuple(0 if isinstance(item, (int, np.integer)) else slice(None) for item in key)
            part = Picked.of(self._view, [[item] if isinstance(item, (int, np.integer)) else item for item in key])
        except NOT_RECOGNISED:
            return self._otherwise[key]
        return np.asarray(part.read([0] * len(part.shape), part.shape)[dropped])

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
        return f"original-{name}" in inputs or _kind(str(name)) in _REARRANGEMENTS or bool(_elementwise_function(layer))

    def is_slicing(name: Any) -> bool:
        layer = graph.layers[name]
        return _kind(str(name)) == "getitem" and type(layer) is MaterializedLayer and name not in layer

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
        import dask

        optimized, = dask.optimize(array)
        self._tasks, self._name = dict(optimized.__dask_graph__()), optimized.name
        self.shape = array.shape
        self._starts = [list(itertools.accumulate(lengths, initial=0)) for lengths in array.chunks]
        self._kept: dict[tuple[int, ...], np.ndarray] = {}

    def read(self, lower: Corner, upper: Corner) -> np.ndarray:
        import dask
        from dask.optimization import cull

        wanted = list(itertools.product(*[
            range(bisect.bisect(starts, start) - 1, bisect.bisect_left(starts, end))
            for starts, start, end in zip(self._starts, lower, upper)]))
        self._kept = {position: self._kept[position] for position in wanted if position in self._kept}
        if keys := [(self._name, *position) for position in wanted if position not in self._kept]:
            computed = dask.get(cull(self._tasks, keys)[0], keys)
            self._kept |= {key[1:]: _fields.unmasked(chunk) for key, chunk in zip(keys, computed)}

        def part(position: tuple[int, ...]) -> np.ndarray:
            return self._kept[position][tuple(slice(max(start - starts[i], 0), end - starts[i]) for
                                              starts, i, start, end in zip(self._starts, position, lower, upper))]

        parts = {position: part(position) for position in wanted}
        dtype = np.result_type(*{one.dtype for one in parts.values()})  # masked chunks of integers may differ
        return _joined({position: _fields.exactly(one, dtype) for position, one in parts.items()})[0]

    def chunk_boundaries(self) -> Boundaries:
        return [sorted(set(starts) - {0, starts[-1]}) for starts in self._starts]


class _Probe:
    """Stands for one of Dask's chunks in a task, and notes how the task indexes it."""

    def __init__(self, key: tuple, index: Any = ()) -> None:
        self.key, self.index = key, index

    def __getitem__(self, index: Any) -> "_Probe":
        require(self.index == ())
        return _Probe(self.key, index)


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
        with contextlib.suppress(Exception):  # a task may raise anything when it is given a probe
            # What `from_array` makes of an array has that array's cells, in any version.
            require(may_translate or self._graph.dependencies[self._array.name] == {f"original-{self._array.name}"})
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
        """For each layer that joins files, or takes a slice of them or of a formula: the views in it, and the graph
        beneath it."""
        for name in self._graph.layers:
            if _kind(str(name)) in ("concatenate", "getitem") and (part := self.selection(name)):
                nodes = part.nodes() if isinstance(part, Expression) else [part]
                yield ([node for node in nodes if is_stored(node)],
                       types.SimpleNamespace(dask=self._graph.cull_layers([name])))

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

    def _compute_small_results(self) -> None:
        import dask.threaded

        waiting, seen = [self._array.name], set(self._computed)
        while waiting:
            if (name := waiting.pop()) in seen:
                continue
            seen.add(name)
            if not self._is_worth_computing(name):
                waiting += sorted(self._graph.dependencies[name])
                continue
            keys = [key for key in self._graph.layers[name].get_output_keys() if key[0] == name]
            # The pool's threads must have ended before the workers are forked.
            with (self._reading([types.SimpleNamespace(dask=self._graph.cull_layers([name]))]),
                  concurrent.futures.ThreadPoolExecutor(_graphs.thread_count(self._array)) as pool):
                graph = dask.array.optimize(self._graph_for(name), keys)
                chunks = repeated(functools.partial(dask.threaded.get, graph, keys, pool=pool))
            self._computed[name] = dict(zip(keys, map(np.asanyarray, chunks)))

    def _is_worth_computing(self, name: str) -> bool:
        layer, inputs = self._graph.layers[name], self._graph.dependencies[name]
        if _hides_axes(layer):
            return False
        if _bytes_of(layer) > 0 and layer.collection_annotations["shape"] == ():
            return True
        if _kind(name) in _REARRANGEMENTS or _elementwise_function(layer) or f"original-{name}" in inputs:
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
            _kind(name) == _MEAN and self.selection(name) is not None))

    def _max_bytes_under(self, name: str) -> float:
        """Of the arrays that a layer is computed from. A slice does not count what it leaves out."""
        known, waiting = self._max_bytes, [name]
        while waiting:  # a graph may be too deep for recursion
            inputs = () if _kind(waiting[-1]) == "getitem" else self._graph.dependencies[waiting[-1]]
            if unknown := [one for one in inputs if one not in known]:
                waiting += unknown
                continue
            own = np.nan_to_num(_bytes_of(self._graph.layers[last := waiting.pop()]))
            known[last] = max([own, *map(known.__getitem__, inputs)])
        return known[name]

    def _translate(self, name: str) -> Translation:
        layer, inputs = self._graph.layers[name], self._graph.dependencies[name]
        if name in self._computed:
            # Later steps may look at a mask, as `filled` does, so it is left to Dask.
            require(not any(map(np.ma.isMaskedArray, self._computed[name].values())))
            array, chunks = _joined({key[1:]: chunk for key, chunk in self._computed[name].items()})
            return Indexed(array), chunks
        if inputs == {f"original-{name}"}:
            opened, = self._graph.layers[f"original-{name}"].values()
            chunks, = [slices.chunks for slices in layer.io_deps.values()]
            return self._view_of(opened), chunks
        if function := _elementwise_function(layer):
            return self._expression(layer, function)
        if _kind(name) == _MEAN:
            return self._coarsening(name)
        require(_kind(name) in _REARRANGEMENTS)
        if _kind(name) == "concatenate":
            return self._concatenation(name)
        below, = inputs
        array, chunks = self._translate(below)
        # A slice copies the formula beneath it, so the copies multiply with each pass of a filter.
        require(not isinstance(array, Expression) or len(array.nodes()) <= _MAX_COPIES * len(self._graph.layers))
        if _kind(name) == "getitem" and any(str(key).startswith("shuffle-taker-") for key in layer):
            return self._picking(name, array, chunks)
        if _kind(name) == "getitem":
            return self._slicing(name, array, chunks)
        if _kind(name) == "transpose":
            indices, = [axes for source, axes in layer.indices if axes is not None]
            order = [indices.index(axis) for axis in layer.output_indices]
            return array.transpose(order), chunks and tuple(chunks[axis] for axis in order)
        chunks = (layer.collection_annotations or {}).get("chunks")  # which older versions lack
        if _kind(name) == "broadcast_to":
            target = Indexed(np.broadcast_to(False, layer.collection_annotations["shape"]))
            return Expression(lambda cells, target: np.broadcast_to(cells, target.shape),
                              (_with_axes(array, len(target.shape)), target)), chunks
        return array, chunks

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
                chunks_of |= {(axis, sum(lengths)): lengths for axis, lengths in zip(axes, chunks or ())}
                source = _with_axes(source, ndim)
            operands.append(source)
        expression = Expression(function, tuple(operands))
        chunks = tuple(map(chunks_of.get, zip(layer.output_indices, expression.shape)))
        return expression, chunks if all(chunks) else None

    def _line(self, name: str, axis: int) -> Iterator[_Probe]:
        """What each chunk along one edge of a layer is made from. The rest follows from the edges."""
        from dask.core import get, keys_in_tasks

        layer = self._graph.layers[name]
        position = [0] * (len(next(iter(layer))) - 1)
        while (key := (name, *position)) in layer:
            source, = keys_in_tasks(self._graph, [layer[key]])
            require(source[0] in self._graph.dependencies[name])  # and no earlier step within this layer
            probe, = get({source: _Probe(source), key: layer[key]}, [key])
            require(isinstance(probe, _Probe))
            yield probe
            position[axis] += 1

    def _concatenation(self, name: str) -> Translation:
        layer = self._graph.layers[name]
        for axis in range(len(next(iter(layer))) - 1):
            parts = [probe.key[0] for probe in self._line(name, axis) if probe.key[1 + axis] == 0]
            if len(parts) > 1:
                views, chunks = zip(*map(self._translate, parts))
                if not all(chunks):
                    return View.join(views, axis), None
                along = sum((one[axis] for one in chunks), ())
                return View.join(views, axis), (*chunks[0][:axis], along, *chunks[0][axis + 1:])
        return self._translate(*self._graph.dependencies[name])

    def _coarsening(self, name: str) -> Translation:
        from dask.array.reductions import mean_chunk, nannumel

        layers, (of_chunks,) = self._graph.layers, self._graph.dependencies[name]
        reshaped, = self._graph.dependencies[of_chunks]
        task, about = layers[of_chunks].task, layers[name].collection_annotations
        require(_kind(reshaped) == "reshape" and task.func.func is mean_chunk and about["dtype"].name in (
            "float32", "float64") and task.func.keywords == dict(sum=np.nansum, numel=nannumel, dtype=about["dtype"]))
        array, _ = self._translate(*self._graph.dependencies[reshaped])
        factors = factors_of(array.shape, layers[reshaped].collection_annotations["shape"], task.kwargs["axis"])
        require((coarsened := Coarsened(array, factors, about["dtype"])).shape == tuple(about["shape"]))
        return coarsened, about.get("chunks")

    def _picking(self, name: str, array: Any, chunks: Any) -> Translation:
        """Positions along one axis, as in `clim.sel(month=time.dt.month)`. The tasks are run on the positions."""
        from dask.core import get
        from dask.optimization import cull

        layer, (below,) = self._graph.layers[name], self._graph.dependencies[name]
        # The layer of `a[[2, 0], ::-1]` also slices other axes, which positions along this one would not show.
        require(all((key[0] if isinstance(key, tuple) else key).startswith((name, "shuffle-")) for key in layer))
        axis, = {axis for key in layer if str(key).startswith("shuffle-taker-")
                 for axis, item in enumerate(layer[key].value[1]) if not isinstance(item, slice) or item != slice(None)}

        def along_axis(item: Any, otherwise: Any) -> list[Any]:
            return [item if other == axis else otherwise for other in range(len(chunks))]

        starts = itertools.accumulate(chunks[axis], initial=0)
        positions = {(below, *along_axis(i, 0)): np.arange(start, end).reshape(along_axis(-1, 1))
                     for i, (start, end) in enumerate(itertools.pairwise(starts))}
        about = layer.collection_annotations
        keys = list(itertools.takewhile(layer.__contains__, ((name, *along_axis(i, 0)) for i in itertools.count())))
        picked = [np.ravel(part) for part in get(cull(dict(layer) | positions, keys)[0], keys)]
        result = Picked.of(array, along_axis(np.concatenate(picked), slice(None)))
        require(result.shape == tuple(about["shape"]))
        return result, (*chunks[:axis], tuple(map(len, picked)), *chunks[axis + 1:])

    def _slicing(self, name: str, array: Any, chunks: Any) -> Translation:
        offsets = [list(itertools.accumulate(lengths, initial=0)) for lengths in chunks]

        def picked_by(probe: _Probe) -> list[Any]:
            """In the cells of the whole input."""
            position = probe.key[1:]
            shape = [lengths[i] for lengths, i in zip(chunks, position)]
            starts = iter([along[i] for along, i in zip(offsets, position)])
            shifted: list[Any] = []
            for item in selection_of(probe.index, shape):
                start = 0 if item is None else next(starts)
                shifted.append(range(item.start + start, item.stop + start)
                               if isinstance(item, range) else item if item is None else item + start)
            return shifted

        selection = picked_by(next(self._line(name, 0)))
        kept = [i for i, item in enumerate(selection) if not isinstance(item, int)]
        new_chunks = []
        for axis, i in enumerate(kept):
            ranges = [picked_by(probe)[i] for probe in self._line(name, axis)]
            require(all(a.stop == b.start for a, b in itertools.pairwise(ranges)))
            if selection[i] is not None:
                selection[i] = range(ranges[0].start, ranges[-1].stop)
            new_chunks.append(tuple(1 if along is None else len(along) for along in ranges))
        return array.select(selection), tuple(new_chunks)


def _with_axes(array: Any, ndim: int) -> Any:
    """Adds leading axes of length 1, as broadcasting does."""
    missing = ndim - len(array.shape)
    return array.select([None] * missing + list(map(range, array.shape))) if missing else array
