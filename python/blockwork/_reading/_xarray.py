"""Reads the variables that xarray has opened lazily with the library's own reader.

Such a variable is a stack of wrappers, or a graph of Dask (see `_dask`), above arrays in files. If
the wrappers only decode, index and transpose, the stack is translated into a lazy array: the stored
values come from the engine, and are decoded by xarray's own functions. This looks at xarray's
private parts, so whatever it does not recognise is left to xarray. Unless `_versions` knows them, xarray
runs the wrappers itself, above the engine's reader (see `_backend`).
"""

import atexit
import contextlib
import functools
import itertools
import os
import weakref
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from typing import Any, cast

import numpy as np

from .. import _engine
from . import _references, _urls, _versions
from ._backend import DecodedByXarray
from ._dask import ComputedByDask, Translator
from .._errors import BadInput
from .._fingerprint._identity import is_url, normalised, paths_of_leaf, stacks_under
from ._lazy import NOT_RECOGNISED, LazyArray, Picked, View, is_stored, require
from ._replaced import OPEN_AGAIN, ReplacementCheck, is_held_open, refuse_replaced_by_xarray
from ._retries import repeated
from ._stamps import Coordinate, name_if_remote, unwrapped, without_secrets
from ._watching import Watch

_TRANSPARENT = {"MemoryCachedArray", "CopyOnWriteArray", "ImplicitToExplicitIndexingAdapter"}
_NETCDF = {"NetCDF4ArrayWrapper", "H5NetCDFArrayWrapper", "ScipyArrayWrapper"}

_to_close: weakref.WeakSet = weakref.WeakSet()


def close_at_exit(array: Any) -> None:
    """A job's callbacks may keep an array until the process ends. HDF5 then crashes if it has to close one of
    Python's file objects."""
    if type(array).__name__ == "H5NetCDFArrayWrapper":
        _to_close.add(array.datastore._manager)
    elif type(array).__module__.startswith("h5py") and array.file.driver == "fileobj":
        atexit.register(array.file.close)


@atexit.register
def _close_files() -> None:
    for manager in list(_to_close):
        manager.close()


def _refuse_replaced_result(reader: Any) -> bool:
    """The engine reads by name, and so bypasses the checks with which _read_back.py opens a call's result.

    Returns whether it is the reader of a result.
    """
    if is_result := type(reader).__module__.startswith("blockwork."):
        reader.refuse_if_replaced()
    return is_result


def is_unchanged_result(leaf: Any) -> bool:
    """Whether it lies in a call's lazy result, which knows its own version. Raises BadInput if that is gone."""
    is_zarr = type(leaf).__name__ == "ZarrArrayWrapper"
    return _refuse_replaced_result(leaf._array.store if is_zarr else getattr(leaf.datastore._manager, "_opener", None))


def _path_of_zarr(array: Any) -> str:
    _refuse_replaced_result(array.store)
    if _references.has_references(array):
        return _references.path_of_references(array)
    if type(array.store).__name__ not in ("LocalStore", "FolderStore"):
        return _urls.url_of_zarr(array)
    return normalised(os.path.join(array.store.root, array.path))


def _name_of_zarr(array: Any) -> str | None:
    """Its folder or its URL, whether or not the engine can read that. None if it has neither."""
    store = unwrapped(array.store)
    root = str(store) if type(store).__name__ == "ObjectStore" else getattr(store, "root", None)
    if hasattr(store, "fs"):
        root = getattr(store.fs, "sync_fs", store.fs).unstrip_protocol(store.path).removeprefix("file://")
    return root and f"{without_secrets(str(root))}/{array.path}"


def name_of(leaf: Any) -> str | None:
    """The path or URL of an array that xarray has opened, whether or not the engine can read that."""
    if type(leaf).__name__ == "ZarrArrayWrapper":
        return path_of(leaf) or _name_of_zarr(leaf._array) or next(paths_of_leaf(leaf), None)
    if type(leaf).__name__ not in _NETCDF:
        return None
    return path_of(leaf) or name_if_remote(leaf) or next(paths_of_leaf(leaf), None)


def path_of(array: Any) -> str | None:
    """Where the engine finds an array of Zarr, or of one of xarray's backends; or None."""
    with contextlib.suppress(*NOT_RECOGNISED):
        return _path_of_zarr(array) if type(array).__module__.startswith("zarr") else _array_in_file(array)[0]
    return None


def _array_in_file(leaf: Any) -> tuple[str, str | None]:
    """The path of a NetCDF file and the variable's name; or the directory of a Zarr array. Either may be a URL."""
    if type(leaf).__name__ == "ZarrArrayWrapper":
        return _path_of_zarr(leaf._array), None
    require(type(leaf).__name__ in _NETCDF)
    manager = leaf.datastore._manager
    require(manager._mode == "r" and (type(leaf).__name__ == "ScipyArrayWrapper"
                                      or leaf.datastore._group in (None, "", "/")))
    _refuse_replaced_result(manager._opener)
    if hasattr(file := manager._args[0], "fs"):
        close_at_exit(leaf)
        engine = "scipy" if type(leaf).__name__ == "ScipyArrayWrapper" else "h5netcdf"
        return _urls.url_of_file(file, engine), leaf.variable_name
    path = os.fspath(file)
    require(isinstance(path, str) and os.path.isabs(path))
    return path, leaf.variable_name


def _variables_of(source: Any) -> list[Any]:
    """Nothing unless it is an object of xarray."""
    if not type(source).__module__.startswith("xarray."):
        return []
    return [getattr(one, "variable", one)
            for one in (source.data_vars.values() if hasattr(type(source), "data_vars") else [source])]


def _data_of(source: Any) -> list[Any]:
    """What lies beneath each variable of an xarray object."""
    return [getattr(variable, "_data", None) for variable in _variables_of(source)]


class Files:
    """The files beneath some xarray objects, inspected once, before the workers are forked."""

    _MAX_VIEWS = 256

    def __init__(self) -> None:
        self._files: dict[str, Any] = {}
        self._checked: dict[int, Any] = {}  # xarray's arrays in files, by their ids
        self._misread: dict[int, str] = {}  # why, for those of them that their own library cannot read rightly
        self._views: dict[Any, tuple[Any, LazyArray | None]] = {}
        self._computed: dict[str, dict[tuple, np.ndarray]] = {}  # see Translator
        self.is_read_once = False  # likewise
        self._watch, self._script = Watch(), os.getpid()

    def add(self, sources: Sequence[Any]) -> None:
        """Also forgets all views, since a variable may have been loaded and changed."""
        self._views.clear()
        self.inspect(sources)

    def inspect(self, sources: Sequence[Any]) -> None:
        """Reads the headers. Raises BadInput if a file is no longer the one that xarray opened."""
        paths = sorted({path for source in sources for path, _ in self._arrays_under(source)}
                       - self._files.keys())
        with contextlib.suppress(*NOT_RECOGNISED):
            self._files.update(zip(paths, _engine.Dataset(paths).files()) if paths else ())
        check = functools.cache(ReplacementCheck)
        for variable in (variable for source in sources for variable in _variables_of(source)):
            for stack in stacks_under(getattr(variable, "_data", None)):
                if id(stack[-1]) not in self._checked and (path := self._path_if_replaced(variable, stack, check)):
                    raise BadInput(f"{path} was replaced after xarray had opened it: {OPEN_AGAIN}. (If you have "
                                   "only changed its scale or fill value in the script, call .drop_encoding())")
                if path_of(stack[-1]) not in self._files or len(stack[-1].shape) > 4:
                    refuse_replaced_by_xarray(stack)
                self._checked[id(stack[-1])] = stack[-1]
                self._note_if_misread(stack[-1])

    def _note_if_misread(self, leaf: Any) -> None:
        """See check_extent in netcdf4.cpp. The library shifts such a variable's cells, and leaves others unset."""
        if type(leaf).__name__ == "NetCDF4ArrayWrapper":
            try:
                self._stored(*_array_in_file(leaf))
            except (BadInput, *NOT_RECOGNISED) as error:
                if "stops short of the end" in str(error):
                    self._misread[id(leaf)] = str(error)

    def refuse_if_misread(self, source: Any) -> None:
        """Before xarray reads it. That is no sooner, since a job may use only the other variables of a dataset."""
        for stack in itertools.chain(*map(stacks_under, _data_of(source) or [source])) if self._misread else ():
            if reason := self._misread.get(id(stack[-1])):
                raise BadInput(f"{reason}, or open it with engine='h5netcdf', since the NetCDF library misreads it")

    def is_inspected(self, leaf: Any) -> bool:
        return path_of(leaf) in self._files

    def has_etag_as_opened(self, leaf: Any) -> bool:
        """Of a remote file, which is then the one that xarray opened."""
        with contextlib.suppress(*NOT_RECOGNISED):
            return _urls.etag_of(leaf.datastore._manager._args[0]) == self._files[path_of(leaf)].etag() != ""
        return False

    def dims_of(self, leaf: Any) -> tuple[str, ...]:
        """As they are stored."""
        with contextlib.suppress(*NOT_RECOGNISED):
            if type(leaf).__name__ == "ZarrArrayWrapper":
                array = leaf._array
                return tuple(getattr(array.metadata, "dimension_names", None) or array.attrs["_ARRAY_DIMENSIONS"])
            return tuple(self._stored(*_array_in_file(leaf)).dimensions() if (
                self.is_inspected(leaf) and len(leaf.shape) <= 4) else repeated(leaf.get_array).dimensions)
        return ()

    def listed_coordinates(self, leaf: Any) -> list[str]:
        """Those in its attribute `coordinates`."""
        listed = ""
        with contextlib.suppress(*NOT_RECOGNISED):
            if type(leaf).__name__ == "ZarrArrayWrapper":
                listed = leaf._array.attrs["coordinates"]
            elif self.is_inspected(leaf) and len(leaf.shape) <= 4:
                listed = self._stored(*_array_in_file(leaf)).attributes()["coordinates"][1]
            else:
                listed = leaf.datastore.open_store_variable(leaf.variable_name, repeated(leaf.get_array)).attrs[
                    "coordinates"]
        return str(listed).replace("\0", "").split()

    def coordinate(self, leaf: Any, dim: str, open_store: Callable[[str], Any]) -> Coordinate | None:
        """As the engine reads it now beside an array that xarray has opened; or None. That of Zarr is in the store."""
        with contextlib.suppress(*NOT_RECOGNISED):
            path, name = _array_in_file(leaf)
            file = self._files[path]
            stored = (file if name else open_store(os.path.dirname(path))).variable(dim)
            return Coordinate(View(stored, ((),)).read([0] * len(stored.shape()), stored.shape()), {
                key: value if kind == "text" else np.array(value).astype(kind).squeeze()[()]
                for key, (kind, value) in stored.attributes().items() if kind != "other"})
        return None

    def selections_in(self, array: Any) -> tuple[View | Picked | None, Iterable[tuple[list[View | Picked], Any]]]:
        """The view that a DataArray is, if it only selects cells; and what `Translator.slices` gives. It computes
        nothing, and is not gated by `_versions`, since it decides only whether the array is refused."""
        data, = _data_of(array)
        if not hasattr(data, "dask"):
            with contextlib.suppress(*NOT_RECOGNISED):
                return self._view_of_stack(data), ()
            return None, ()
        translator = Translator(data, self._view_of_stack, {}, self.reading)
        whole = translator.selection(data.name)
        return whole if is_stored(whole) else None, translator.slices()

    @classmethod
    def of_local_netcdf(cls, variables: Iterable[Any]) -> "Files":
        """For `selections_in`. Unlike `inspect`, it reads no cells, and leaves out a file that may be replaced."""
        files, check, paths, doubted = cls(), ReplacementCheck(), set(), set()
        for *_, leaf in (stack for one in variables for data in _data_of(one) for stack in stacks_under(data)):
            with contextlib.suppress(BadInput, OSError, *NOT_RECOGNISED):
                path, name = _array_in_file(leaf)
                require(name and not is_url(path) and not _versions.untested())
                (doubted if is_held_open(leaf) and check.holds_another_file(leaf, path, None) else paths).add(path)
        with contextlib.suppress(BadInput, *NOT_RECOGNISED):
            files._files.update(zip(kept := sorted(paths - doubted), _engine.Dataset(kept).files()))
        return files

    def _path_if_replaced(self, variable: Any, stack: list[Any], check: Callable[[], ReplacementCheck]) -> str | None:
        def is_replaced() -> bool:
            if name and is_url(path) and (as_opened := _urls.etag_of(stack[-1].datastore._manager._args[0])):
                return as_opened != self._files[path].etag()
            remembered = variable.attrs | variable.encoding if variable.encoding.get("source") == path else None
            stored = name and self._stored(path, name)  # a Zarr array is compared by Zarr itself
            return check().is_replaced(stack, path, stored, remembered)

        with contextlib.suppress(*NOT_RECOGNISED):
            path, name = _array_in_file(stack[-1])
            require(not name or len(stack[-1].shape) <= 4)  # xarray reads any other itself
            return path if (_urls.patiently(path, is_replaced) if is_url(path) else is_replaced()) else None
        return None

    @staticmethod
    def _arrays_under(source: Any) -> Iterator[tuple[str, str | None]]:
        for stack in itertools.chain(*map(stacks_under, _data_of(source))):
            with contextlib.suppress(*NOT_RECOGNISED):
                yield _array_in_file(stack[-1])

    def _stored(self, path: str, name: str | None) -> Any:
        return self._files[path].variable(name or self._files[path].first_name())

    def stored_under(self, source: Any) -> dict[str, Any]:
        """For each path beneath `source` that the engine can read, a variable in it."""
        found = {}
        for path, name in self._arrays_under(source):
            with contextlib.suppress(*NOT_RECOGNISED):
                found[path] = found.get(path) or self._stored(path, name)
        return found

    def etag_of(self, url: str) -> str:
        return self._files[url].etag() if url in self._files else ""

    def list_chunks(self, arrays: Iterable[Any], without: Container[str]) -> set[str]:
        """Has the engine list those of these Zarr arrays that it may read. Returns their paths."""
        listed = set()
        paths = {path_of(array) for array in arrays if type(array).__module__.startswith("zarr")}
        for path in sorted(paths & self._files.keys()):
            with contextlib.suppress(BadInput, *NOT_RECOGNISED):  # the job may not even use it
                if path not in without:
                    self._stored(path, None).rereadable()
                    listed.add(path)
        return listed

    def view_of(self, source: Any) -> LazyArray | None:
        """None unless `source` is an xarray variable that is lazy, and whose values the result is sure to give."""
        if not hasattr(type(source), "shape") or not _data_of(source):
            return None
        return self.translation_of(*_data_of(source))

    def is_translated(self, data: Any) -> bool:
        """Whether an array of Dask is already known to need none of its tasks."""
        view = self._views.get(data.name, (None, None))[1]
        return view is not None and not isinstance(view, ComputedByDask)

    def translation_of(self, data: Any) -> LazyArray | None:
        """As `view_of`, for what lies beneath such a variable."""
        key = data.name if hasattr(data, "dask") else id(data)
        if key not in self._views:
            if len(self._views) == self._MAX_VIEWS:
                self._views.popitem()
            self._views[key] = data, self._translate(data)  # `data` keeps its id taken
        return self._views[key][1]

    def share_tasks(self, sources: Iterable[Any]) -> None:
        """Gives one graph to those of these variables that are left to Dask."""
        arrays = {data.name: data for source in sources for data in _data_of(source) if hasattr(data, "dask")}
        left = [name for name, data in arrays.items() if isinstance(self.translation_of(data), ComputedByDask)]
        if len(left) > 1:
            # A step that was computed beforehand for one of them must not run again for another.
            for name in (name for name in left if self._computed.keys() & arrays[name].dask.layers.keys()):
                self._views.pop(name, None)
            views = [self.translation_of(arrays[name]) for name in left]
            ComputedByDask.share_tasks([view for view in views if isinstance(view, ComputedByDask)])

    def _translate(self, data: Any) -> LazyArray | None:
        if data.dtype.kind not in "biuf" or 0 in data.shape or not data.shape:
            return None
        with contextlib.suppress(*NOT_RECOGNISED):
            if hasattr(data, "dask"):
                translator = Translator(data, self._reader_of_stack, self._computed, self.reading, self.is_read_once)
                return translator.lazy_array(may_translate=not _versions.untested())
            view = self._reader_of_stack(data)
            return view if view.shape == data.shape else None
        return None

    def reading(self, lazy_arrays: list[Any]) -> contextlib.AbstractContextManager:
        """What a worker reads is watched by its job."""
        return self._watch.reading(lazy_arrays) if os.getpid() == self._script else contextlib.nullcontext()

    def check_computed(self) -> None:
        """Raises BadInput if what was computed before the job may come from another version of its input."""
        self._watch.check()

    def _reader_of_stack(self, lazy: Any) -> LazyArray:
        if _versions.is_tested("xarray"):
            return self._view_of_stack(lazy)
        stack, likely = next(stacks_under(lazy)), None
        require(stack[0] is lazy)  # and so no graph of Dask lies between
        with contextlib.suppress(*NOT_RECOGNISED):
            likely = view if (view := self._view_of_stack(lazy)).shape == lazy.shape else None
        return DecodedByXarray(stack, self._view_of_leaf(stack[-1]), likely)

    def _view_of_leaf(self, leaf: Any) -> View:
        view = View(self._stored(*_array_in_file(leaf)), ((),))
        require(view.shape == leaf.shape and leaf.dtype.name == view.stored.type())
        return view

    def _view_of_stack(self, lazy: Any) -> View | Picked:
        kind = type(lazy).__name__
        if kind == "DaskIndexingAdapter":  # as kerchunk's backend leaves beneath xarray's own wrappers
            selection = Translator(lazy.array, self._view_of_stack, {}, self.reading).selection(lazy.array.name)
            require(is_stored(selection))
            return cast(View | Picked, selection)
        if not hasattr(lazy, "array"):
            return self._view_of_leaf(lazy)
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
