"""Reads the variables that xarray has opened lazily with the library's own reader.

Such a variable is a stack of wrappers, or a graph of Dask (see `_dask`), above arrays in files. If
the wrappers only decode, index and transpose, the stack is translated into a lazy array: the stored
values come from the engine, and are decoded by xarray's own functions. This looks at xarray's
private parts, so whatever it does not recognise is left to xarray.
"""

import contextlib
import itertools
import os
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from . import _engine
from ._dask import Translator
from ._errors import BadInput
from ._identity import leaves_under
from ._lazy import NOT_RECOGNISED, LazyArray, Picked, View, require

_TRANSPARENT = {"MemoryCachedArray", "CopyOnWriteArray", "ImplicitToExplicitIndexingAdapter"}
_PACKING = "scale_factor", "add_offset", "_FillValue", "missing_value"
_NETCDF = {"NetCDF4ArrayWrapper", "H5NetCDFArrayWrapper", "ScipyArrayWrapper"}


def _array_in_file(leaf: Any) -> tuple[str, str | None]:
    """The path of a NetCDF file and the variable's name; or the directory of a Zarr array."""
    if type(leaf).__name__ == "ZarrArrayWrapper":
        require(type(leaf._array.store).__name__ == "LocalStore")
        return os.path.abspath(os.path.join(leaf._array.store.root, leaf._array.path)), None
    require(type(leaf).__name__ in _NETCDF)
    manager = leaf.datastore._manager
    require(manager._mode == "r" and getattr(leaf.datastore, "_group", None) in (None, "", "/"))
    path = os.fspath(manager._args[0])
    require(isinstance(path, str) and os.path.isabs(path))
    return path, leaf.variable_name


def _packing(attributes: dict[str, Any]) -> dict[str, Any]:
    """Those that decode a variable, as text, so that NaN equals NaN."""
    return {name: str(np.ravel(attributes[name]).astype(float).tolist()) for name in _PACKING if name in attributes}


def _data_of(source: Any) -> list[Any]:
    """What lies beneath each variable of an xarray object. Nothing for any other object."""
    if not type(source).__module__.startswith("xarray."):
        return []
    variables = source.data_vars.values() if hasattr(type(source), "data_vars") else [source]
    return [getattr(getattr(one, "variable", one), "_data", None) for one in variables]


class Files:
    """The files beneath some xarray objects, inspected once, before the workers are forked."""

    _MAX_VIEWS = 256

    def __init__(self) -> None:
        self._files: dict[str, Any] = {}
        self._views: dict[Any, tuple[Any, LazyArray | None]] = {}
        self._computed: dict[str, dict[tuple, np.ndarray]] = {}  # see Translator

    def add(self, sources: Sequence[Any]) -> None:
        """Also forgets all views, since a variable may have been loaded and changed."""
        paths = sorted({path for source in sources for path, _ in self._arrays_under(source)}
                       - self._files.keys())
        with contextlib.suppress(*NOT_RECOGNISED):
            self._files.update(zip(paths, _engine.Dataset(paths).files()) if paths else ())
        for leaf in (leaf for source in sources for data in _data_of(source) for leaf in leaves_under(data)):
            if path := self._path_if_replaced(leaf):
                raise BadInput(f"{path} was replaced after xarray had opened it: open it again")
        self._views.clear()
        for source in sources:  # once, and not in every worker
            self.view_of(source)

    def _path_if_replaced(self, leaf: Any) -> str | None:
        """The engine would read the new file, and xarray decode that by the old one's attributes."""
        with contextlib.suppress(*NOT_RECOGNISED):
            require(type(leaf).__name__ == "NetCDF4ArrayWrapper")
            (path, name), manager = _array_in_file(leaf), leaf.datastore._manager
            as_opened = manager._cache[manager._key].variables[name].__dict__  # unless xarray has closed the file
            now = {attribute: value for attribute, (_, value) in self._stored(path, name).attributes().items()}
            return path if _packing(as_opened) != _packing(now) else None
        return None

    @staticmethod
    def _arrays_under(source: Any) -> Iterator[tuple[str, str | None]]:
        for leaf in itertools.chain(*map(leaves_under, _data_of(source))):
            with contextlib.suppress(*NOT_RECOGNISED):
                yield _array_in_file(leaf)

    def _stored(self, path: str, name: str | None) -> Any:
        return self._files[path].variable(name or self._files[path].first_name())

    def stored_under(self, source: Any) -> dict[str, Any]:
        """For each path beneath `source` that the engine can read, a variable in it."""
        found = {}
        for path, name in self._arrays_under(source):
            with contextlib.suppress(*NOT_RECOGNISED):
                found[path] = found.get(path) or self._stored(path, name)
        return found

    def view_of(self, source: Any) -> LazyArray | None:
        """None unless `source` is an xarray variable that is lazy, and whose values the result is sure to give."""
        if not hasattr(type(source), "shape") or not _data_of(source):
            return None
        data, = _data_of(source)
        key = data.name if hasattr(data, "dask") else id(data)
        if key not in self._views:
            if len(self._views) == self._MAX_VIEWS:
                self._views.popitem()
            self._views[key] = data, self._translate(data)  # `data` keeps its id taken
        return self._views[key][1]

    def _translate(self, data: Any) -> LazyArray | None:
        if data.dtype.kind not in "biuf" or 0 in data.shape or not data.shape:
            return None
        with contextlib.suppress(*NOT_RECOGNISED):
            if hasattr(data, "dask"):
                return Translator(data, self._view_of_stack, self._computed).lazy_array()
            view = self._view_of_stack(data)
            return view if view.shape == data.shape else None
        return None

    def _view_of_stack(self, lazy: Any) -> View | Picked:
        kind = type(lazy).__name__
        if not hasattr(lazy, "array"):
            view = View(self._stored(*_array_in_file(lazy)), ((),))
            require(view.shape == lazy.shape and lazy.dtype.name == view.stored.type())
            return view
        view = self._view_of_stack(lazy.array)
        if kind == "_ElementwiseFunctionArray":
            return view.then(lazy.func)
        if kind == "BooleanTypeArray":
            return view.then(lambda values: values.astype(bool))
        if kind == "LazilyIndexedArray":
            return Picked.of(view, lazy.key.tuple)
        if kind == "LazilyVectorizedIndexedArray":  # which is how xarray transposes
            require(all(index.size == max(index.shape) > 1 for index in lazy.key.tuple))
            places = [int(np.argmax(index.shape)) for index in lazy.key.tuple]
            require(sorted(places) == list(range(len(lazy.shape))))
            view = Picked.of(view, lazy.key.tuple)
            return view.transpose([places.index(axis) for axis in range(len(places))])
        require(kind in _TRANSPARENT or kind == "NativeEndiannessArray")
        return view
