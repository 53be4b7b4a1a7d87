"""Reads the variables that xarray has opened lazily with the library's own reader.

Such a variable is a stack of wrappers, or a graph of Dask, above arrays in files. Where all that it
does to them is to decode, slice, transpose and join, it is translated into a `View`: the stored
values come from the engine, and are decoded by xarray's own functions. Arithmetic on views becomes
an `Expression`. All of this looks at the private parts of both libraries, so whatever is not
recognised is left to them.
"""

import bisect
import contextlib
import dataclasses
import itertools
import operator
import os
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np

from . import _engine
from ._datasets import Selection, selected, selection_of
from ._identity import leaves_under

Decoder = tuple[Callable[[np.ndarray], np.ndarray], ...]  # to be applied in this order
Chunks = tuple[tuple[int, ...], ...]  # Dask's: the lengths along each axis

# BadInput is a ValueError: xarray may well have a codec that the engine lacks.
_NOT_RECOGNISED = (AttributeError, LookupError, StopIteration, TypeError, ValueError)
_TRANSPARENT = {"MemoryCachedArray", "CopyOnWriteArray", "ImplicitToExplicitIndexingAdapter"}
_OPERATORS = [getattr(operator, name) for name in (
    "abs add and_ eq floordiv ge gt invert le lt mod mul ne neg or_ pow sub truediv xor".split())]
_NETCDF = {"NetCDF4ArrayWrapper", "H5NetCDFArrayWrapper", "ScipyArrayWrapper"}


def _require(condition: Any) -> None:
    if not condition:
        raise ValueError("not recognised")


@dataclasses.dataclass(frozen=True)
class View:
    """Stored values, and how to decode them. Each file has its own decoder, from a cell of `axis`."""

    stored: Any  # a variable of the engine
    decoders: tuple[Decoder, ...]
    starts: tuple[int, ...] = (0,)
    axis: int = 0

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(self.stored.shape())

    def then(self, decode: Callable[[np.ndarray], np.ndarray]) -> "View":
        return dataclasses.replace(self, decoders=tuple((*steps, decode) for steps in self.decoders))

    def select(self, selection: Selection) -> "View":
        kept = [item for item in selection if not isinstance(item, int)]
        _require(kept and all(item is None or len(item) > 0 for item in kept))
        position = [i for i, item in enumerate(selection) if item is not None][self.axis]
        along = selection[position]
        first, last = (along[0], along[-1]) if isinstance(along, range) else (along, along)
        files = slice(bisect.bisect(self.starts, first) - 1, bisect.bisect(self.starts, last))
        axis = sum(not isinstance(item, int) for item in selection[:position])
        return View(selected(self.stored, selection), self.decoders[files],
                    tuple(max(start - first, 0) for start in self.starts[files]),
                    axis if isinstance(along, range) else 0)

    def transpose(self, order: Sequence[int]) -> "View":
        if list(order) == sorted(order):
            return self
        return View(self.stored.with_axes(order), self.decoders, self.starts, order.index(self.axis))

    @staticmethod
    def join(views: Sequence["View"], axis: int) -> "View":
        _require(len({view.stored.type() for view in views}) == 1)
        offsets = itertools.accumulate((view.shape[axis] for view in views), initial=0)
        return View(_engine.Variable.join([view.stored for view in views], axis),
                    tuple(decoder for view in views for decoder in view.decoders),
                    tuple(offset + start for view, offset in zip(views, offsets)
                          for start in view.starts), axis)

    def read(self, lower: Sequence[int], upper: Sequence[int]) -> np.ndarray:
        stored = np.empty(np.subtract(upper, lower), self.stored.type())
        self.stored.read_stored(stored, lower, lower, upper)
        first = bisect.bisect(self.starts, lower[self.axis])
        end = bisect.bisect_left(self.starts, upper[self.axis])
        parts = np.split(stored, [start - lower[self.axis] for start in self.starts[first:end]],
                         self.axis)
        for i, decoder in enumerate(self.decoders[first - 1:][:len(parts)]):
            for decode in decoder:
                parts[i] = np.asarray(decode(parts[i]))
        return parts[0] if len(parts) == 1 else np.concatenate(parts, self.axis)


@dataclasses.dataclass(frozen=True)
class Expression:
    """An operator or a ufunc of NumPy. Its operands are numbers, and views of one shape."""

    function: Callable[..., np.ndarray]
    operands: tuple[Any, ...]

    def _map(self, change: Callable[[Any], Any]) -> tuple[Any, ...]:
        return tuple(change(one) if isinstance(one, (View, Expression)) else one for one in self.operands)

    @property
    def shape(self) -> tuple[int, ...]:
        shape, = {one.shape for one in self.operands if isinstance(one, (View, Expression))}
        return shape

    def select(self, selection: Selection) -> "Expression":
        return Expression(self.function, self._map(lambda view: view.select(selection)))

    def transpose(self, order: Sequence[int]) -> "Expression":
        return Expression(self.function, self._map(lambda view: view.transpose(order)))

    def read(self, lower: Sequence[int], upper: Sequence[int]) -> np.ndarray:
        return self.function(*self._map(lambda view: view.read(lower, upper)))


def _is_elementwise(function: Any) -> bool:
    if isinstance(function, np.ufunc):
        return function.nout == 1 and function.signature is None
    return function in _OPERATORS


def _array_in_file(leaf: Any) -> tuple[str, str | None]:
    """The path of a NetCDF file and the variable's name; or the directory of a Zarr array."""
    if type(leaf).__name__ == "ZarrArrayWrapper":
        _require(type(leaf._array.store).__name__ == "LocalStore")
        return os.path.abspath(os.path.join(leaf._array.store.root, leaf._array.path)), None
    _require(type(leaf).__name__ in _NETCDF)
    manager = leaf.datastore._manager
    _require(manager._mode == "r" and getattr(leaf.datastore, "_group", None) in (None, "", "/"))
    path = os.fspath(manager._args[0])
    _require(isinstance(path, str) and os.path.isabs(path))
    return path, leaf.variable_name


def _data_of(source: Any) -> list[Any]:
    """What lies beneath each variable of an xarray object. Nothing for any other object."""
    if not type(source).__module__.startswith("xarray."):
        return []
    variables = source.data_vars.values() if hasattr(type(source), "data_vars") else [source]
    return [getattr(getattr(one, "variable", one), "_data", None) for one in variables]


def _as_range(index: Any) -> Any:
    """A slice for an array of consecutive indices."""
    if not isinstance(index, np.ndarray):
        return index
    _require(index.size > 0 and (np.diff(index.ravel()) == 1).all())
    return slice(int(index.flat[0]), int(index.flat[-1]) + 1)


class _Probe:
    """Stands for one of Dask's chunks in a task, and notes how the task indexes it."""

    def __init__(self, key: tuple, index: Any = ()) -> None:
        self.key, self.index = key, index

    def __getitem__(self, index: Any) -> "_Probe":
        _require(self.index == ())
        return _Probe(self.key, index)


class _Graph:
    """Translates the layers of a Dask array. Each gives a view, and its chunks if they are known."""

    def __init__(self, graph: Any, view_of: Callable[[Any], View]) -> None:
        self._graph, self._view_of = graph, view_of

    def translate(self, name: str) -> tuple[Any, Chunks | None]:
        layer, inputs = self._graph.layers[name], self._graph.dependencies[name]
        if inputs == {f"original-{name}"}:
            opened, = self._graph.layers[f"original-{name}"].values()
            chunks, = [slices.chunks for slices in layer.io_deps.values()]
            return self._view_of(opened), chunks
        kind = name.rpartition("-")[0]
        if kind == "concatenate":
            return self._concatenation(name)
        if _is_elementwise(getattr(getattr(layer, "task", None), "func", None)):
            return self._expression(layer)
        below, = inputs
        view, chunks = self.translate(below)
        if kind == "getitem":
            return self._slicing(name, view, chunks)
        if kind == "transpose":
            indices, = [axes for source, axes in layer.indices if axes is not None]
            order = [indices.index(axis) for axis in layer.output_indices]
            return view.transpose(order), chunks and tuple(chunks[axis] for axis in order)
        _require(kind == "rechunk-merge")
        return view, None

    def _expression(self, layer: Any) -> tuple[Expression, Chunks | None]:
        from dask.blockwise import blockwise_token

        _require(not layer.task.kwargs and not layer.new_axes)
        inputs = {blockwise_token(i): source for i, source in enumerate(layer.indices)}
        operands, chunks = [], None
        for argument in layer.task.args:
            source, axes = inputs[argument.key] if hasattr(argument, "key") else (argument, None)
            if axes is None:
                source = getattr(source, "value", source)
                _require(isinstance(source, (int, float, np.number)))
            else:
                _require(tuple(axes) == tuple(layer.output_indices))
                source, chunks = self.translate(source)
            operands.append(source)
        expression = Expression(layer.task.func, tuple(operands))
        _require(expression.shape)
        return expression, chunks

    def _line(self, name: str, axis: int) -> Iterator[_Probe]:
        """What each chunk along one edge of a layer is made from. The rest follows from the edges."""
        from dask.core import get, keys_in_tasks

        layer = self._graph.layers[name]
        position = [0] * (len(next(iter(layer))) - 1)
        while (key := (name, *position)) in layer:
            source, = keys_in_tasks(self._graph, [layer[key]])
            probe, = get({source: _Probe(source), key: layer[key]}, [key])
            _require(isinstance(probe, _Probe))
            yield probe
            position[axis] += 1

    def _concatenation(self, name: str) -> tuple[View, Chunks | None]:
        layer = self._graph.layers[name]
        for axis in range(len(next(iter(layer))) - 1):
            parts = [probe.key[0] for probe in self._line(name, axis) if probe.key[1 + axis] == 0]
            if len(parts) > 1:
                views, chunks = zip(*map(self.translate, parts))
                if not all(chunks):
                    return View.join(views, axis), None
                along = sum((one[axis] for one in chunks), ())
                return View.join(views, axis), (*chunks[0][:axis], along, *chunks[0][axis + 1:])
        return self.translate(*self._graph.dependencies[name])

    def _slicing(self, name: str, view: View, chunks: Any) -> tuple[View, Chunks]:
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
            _require(all(a.stop == b.start for a, b in itertools.pairwise(ranges)))
            if selection[i] is not None:
                selection[i] = range(ranges[0].start, ranges[-1].stop)
            new_chunks.append(tuple(1 if along is None else len(along) for along in ranges))
        return view.select(selection), tuple(new_chunks)


class Files:
    """The files beneath some xarray objects, inspected once, before the workers are forked."""

    _MAX_VIEWS = 256

    def __init__(self) -> None:
        self._files: dict[str, Any] = {}
        self._views: dict[Any, tuple[Any, View | Expression | None]] = {}

    def add(self, sources: Sequence[Any]) -> None:
        """Also forgets all views, since a variable may have been loaded and changed."""
        paths = sorted({path for source in sources for path, _ in self._arrays_under(source)}
                       - self._files.keys())
        with contextlib.suppress(*_NOT_RECOGNISED):
            self._files.update(zip(paths, _engine.Dataset(paths).files()) if paths else ())
        self._views.clear()
        for source in sources:  # once, and not in every worker
            self.view_of(source)

    @staticmethod
    def _arrays_under(source: Any) -> Iterator[tuple[str, str | None]]:
        for leaf in itertools.chain(*map(leaves_under, _data_of(source))):
            with contextlib.suppress(*_NOT_RECOGNISED):
                yield _array_in_file(leaf)

    def _stored(self, path: str, name: str | None) -> Any:
        return self._files[path].variable(name or self._files[path].first_name())

    def stored_under(self, source: Any) -> dict[str, Any]:
        """For each path beneath `source` that the engine can read, a variable in it."""
        found = {}
        for path, name in self._arrays_under(source):
            with contextlib.suppress(*_NOT_RECOGNISED):
                found[path] = found.get(path) or self._stored(path, name)
        return found

    def view_of(self, source: Any) -> View | Expression | None:
        """None unless `source` is an xarray variable whose values a view is sure to give."""
        if not self._files or not hasattr(type(source), "shape") or not _data_of(source):
            return None
        data, = _data_of(source)
        key = data.name if hasattr(data, "dask") else id(data)
        if key not in self._views:
            if len(self._views) == self._MAX_VIEWS:
                self._views.popitem()
            self._views[key] = data, self._translate(data)  # `data` keeps its id taken
        return self._views[key][1]

    def _translate(self, data: Any) -> View | Expression | None:
        try:
            view = (_Graph(data.dask, self._view_of_stack).translate(data.name)[0]
                    if hasattr(data, "dask") else self._view_of_stack(data))
            return view if view.shape == data.shape and data.dtype.kind in "biuf" else None
        except Exception:  # a task of Dask may raise anything when it is given a probe
            return None

    def _view_of_stack(self, lazy: Any) -> View:
        kind = type(lazy).__name__
        if not hasattr(lazy, "array"):
            view = View(self._stored(*_array_in_file(lazy)), ((),))
            _require(view.shape == lazy.shape and lazy.dtype.name == view.stored.type())
            return view
        view = self._view_of_stack(lazy.array)
        if kind == "_ElementwiseFunctionArray":
            return view.then(lazy.func)
        if kind == "BooleanTypeArray":
            return view.then(lambda values: values.astype(bool))
        if kind == "LazilyIndexedArray":
            return view.select(selection_of(tuple(map(_as_range, lazy.key.tuple)), view.shape))
        if kind == "LazilyVectorizedIndexedArray":  # which is how xarray transposes
            _require(all(index.size == max(index.shape) > 1 for index in lazy.key.tuple))
            places = [int(np.argmax(index.shape)) for index in lazy.key.tuple]
            _require(sorted(places) == list(range(len(lazy.shape))))
            view = view.select(selection_of(tuple(map(_as_range, lazy.key.tuple)), view.shape))
            return view.transpose([places.index(axis) for axis in range(len(places))])
        _require(kind in _TRANSPARENT or kind == "NativeEndiannessArray")
        return view
