"""Compares the coordinates that an array of xarray remembers with those that its files hold now.

xarray loads coordinates as it opens a file, but reads cells later. If a forecast has moved on meanwhile, new cells
would get old dates. So unless its files are older than the process, the array must agree with them, or else another
array on the same opening must. So may the handle of a NetCDF-4 file, if xarray has kept it open.
See journal/declared-input.md.
"""

import contextlib
import functools
import gc
import os
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import numpy as np

from .. import _engine
from . import _age, _reader_process, _stamps, _vouched
from .._errors import BadInput
from ._lazy import Picked
from ._packing import PACKING
from ._remote import pickle_of
from ._replaced import OPEN_AGAIN, is_held_open
from ._retries import repeated
from ._stamps import Coordinate
from ._stored_labels import (_Axis, _all_remembered, _as_opened, _decodings, _has_other_epoch, _has_same_labels,
                             _held_in_order, _holds_dates, _is_equal, _is_foreign, _keys, _leaves, _length_of,
                             _overrides, _paths_at_odds, _paths_in, _rearranged, _unsliced)
from ._xarray import Files, is_unchanged_result, name_of, path_of

_KEEP_IT = "keep the Dataset as it was opened in a variable of its own"
_MAX_CACHED_BYTES, _MAX_CACHED_CHUNKS = 64 << 10, 500  # HDF5's defaults for a contiguous variable, and for chunks


def _handle_remembers(leaf: Any, dim: str, stored: Coordinate) -> bool:
    """Whether xarray still has the handle through which it loaded this coordinate, and that has these labels.

    HDF5 keeps a small variable in the handle's cache, even if the file is then overwritten in place.
    """
    if type(leaf).__name__ != "NetCDF4ArrayWrapper" or not is_held_open(leaf):
        return False
    file = leaf.datastore.ds
    # xarray turns the masking off in each variable that it loads, so a handle that it has opened again has that on.
    if file.disk_format != "HDF5" or (variable := file.variables.get(dim)) is None or variable.mask:
        return False
    chunks = 1 if isinstance(lengths := variable.chunking(), str) else variable.size // lengths[0]
    if stored.cells.nbytes > _MAX_CACHED_BYTES or chunks > _MAX_CACHED_CHUNKS:
        return False
    with contextlib.suppress(OSError, RuntimeError):  # the handle looks for something where the old file had it
        loaded = _stamps.coordinates_beside(leaf, [dim]).get(dim)
        return loaded is not None and np.array_equal(loaded.cells, stored.cells) and all(
            str(loaded.attrs.get(name)) == str(stored.attrs.get(name)) for name in ("units", "calendar", *PACKING))
    return False


def _arrays_in(source: Any) -> Iterator[Any]:
    import xarray

    if isinstance(source, xarray.Dataset):
        yield from (source[name] for name, one in source.data_vars.variables.items() if not one._in_memory)
    elif isinstance(source, xarray.DataArray) and not (source.variable._in_memory or isinstance(
            source.variable._data, xarray.core.indexing.PandasIndexingAdapter)):
        yield source


def _replaced(path: str, name: str) -> BadInput:
    return BadInput(f"{path} was replaced after xarray had opened it, as its coordinate {name!r} shows: "
                    f"{OPEN_AGAIN}. (If it is the script that has changed that coordinate, {_KEEP_IT}.)")


def _refuse_first(axes: list[_Axis], refuted: set[_Axis]) -> None:
    for axis in filter(refuted.__contains__, axes):
        raise _replaced(axis.path, axis.dim)


class _Comparison:
    def __init__(self, files: Files, reader: _reader_process.ReaderProcess) -> None:
        self._files, self._reader = files, reader
        self._axes: dict[int, list[_Axis]] = {}  # by the ids of xarray's arrays in files
        self._stored: dict[tuple[str, str], Coordinate | None] = {}  # by the file or store, and the dimension
        self._young: dict[int, str] = {}  # the paths of those that may have changed since the opening
        self._orders: dict[tuple, tuple] = {}  # each holds its labels, so that their address stays taken
        self._is_old, self._version_of = functools.cache(_age.is_old), functools.cache(_vouched.version_of_path)
        self._open_store = functools.cache(lambda path: _engine.Dataset([path]).files()[0])
        self.seen: list[_vouched.Seen] = []

    def axes_under(self, array: Any) -> list[_Axis]:
        return [axis for leaf in _leaves(array.variable._data) for axis in self._axes_of(leaf)]

    def check(self, array: Any, all_axes: list[_Axis]) -> None:
        axes = self.axes_under(array)
        self._check_other_dates(array)
        for dim in dict.fromkeys(axis.dim for axis in axes):
            along = [axis for axis in axes if axis.dim == dim]
            self._check_order(along, all_axes)
            if not (names := self._names_for(array, along)):
                self._check_by_others(along, all_axes)
                continue
            if not all(outcomes := [self._unproved(array, array[name], along, all_axes) for name in names]):
                continue
            if self._is_contradicted(array, array[names[0]], along):
                raise _replaced(outcomes[0][0].path, dim)
            raise BadInput(f"the script has changed or regrouped the coordinate {dim!r}, so nothing shows whether "
                           f"{outcomes[0][0].path} was replaced after xarray had opened it: {_KEEP_IT}")

    def _check_other_dates(self, array: Any) -> None:
        """Such as the `valid_time` of a forecast's steps, which xarray caches once the script has looked at them."""
        young = set(map(id, _leaves(array.variable._data))) & self._young.keys()
        proved, refuted = set[tuple[int, str]](), set[tuple[int, str]]()
        for ours, carriers in self._cached_dates if young else ():
            leaves = [leaf for one in carriers for leaf in _leaves(one.variable._data)]
            found = {(id(leaf), ours.name): self._are_stored_as(ours, leaf, ours.name)
                     for leaf in leaves if id(leaf) in young}
            proved.update(filter(found.get, found))
            # The script may have renamed them, or taken them from another file.
            names = {ours.name}.union(*(str(one.encoding.get("coordinates", "")).split() for one in carriers))
            if (at_odds := [key for key in found if found[key] is False]) and not any(
                    self._are_stored_as(ours, leaf, name) for leaf in leaves for name in names):
                refuted.update(at_odds)
        for number, name in refuted - proved:
            raise _replaced(self._young[number], name)

    def _are_stored_as(self, ours: Any, leaf: Any, name: str) -> bool | None:
        """None unless these dates may have been read from all of the variable of that name."""
        if not (path := name_of(leaf)) or _is_foreign(ours, [path]):
            return None
        if not (stored := self._stored_beside(leaf, path, name)) or stored.cells.size != ours.size:
            return None
        if self._is_vouched_for(leaf, name, _vouched.version_of_labels(stored, ours.size), path):
            return True
        axis = _Axis(leaf, path, (), name, stored._replace(cells=np.ravel(stored.cells)))
        return any(_has_same_labels(ours.values, {axis: theirs[path]}) for theirs in _decodings(ours, [axis]) if theirs)

    @functools.cached_property
    def _cached_dates(self) -> list[tuple[Any, list[Any]]]:
        """The coordinates of dates that are still in the cache of their opening, with the arrays that have each."""
        found: dict[tuple, tuple[Any, list[Any]]] = {}
        for kept in self._kept:
            for name, one in kept.coords.variables.items():
                if type(one._data).__name__ == "MemoryCachedArray" and one._in_memory and _holds_dates(kept[name]):
                    carriers = found.setdefault((name, *_keys(one.values)), (kept[name], []))[1]
                    carriers += [array for array in _arrays_in(kept) if name in array.coords]
        return list(found.values())

    def _check_by_others(self, axes: list[_Axis], all_axes: list[_Axis]) -> None:
        """For a coordinate that the array has lost, but by which it may have selected or grouped its cells."""
        dim, proved, refuted = axes[0].dim, set[_Axis](), set[_Axis]()
        for other, shared in self._others_on(axes):
            if not proved.issuperset(shared) and dim in self._names_for(other, shared):
                failed = self._unproved(other, other[dim], shared, all_axes)
                proved |= set(shared).difference(failed)
                refuted.update(failed if failed and self._is_contradicted(other, other[dim], shared) else ())
        _refuse_first(axes, refuted - proved)

    def _check_order(self, axes: list[_Axis], all_axes: list[_Axis]) -> None:
        """The files' labels in another order pass for the script's `sortby`, unless an array that only selects cells
        has them at other positions."""
        dim, proved, refuted = axes[0].dim, set[_Axis](), set[_Axis]()
        others = [(other, shared, *self._order_of(other[dim], shared)) for other, shared in self._others_on(axes)
                  if dim in self._names_for(other, shared)]
        in_doubt = {axis for *_, doubted in others for axis in doubted}
        for other, shared, theirs, doubted in others:
            if in_doubt <= proved:
                return
            if self._only_selects(other) and (view := self._files.selections_in(other)[0]):
                at_odds = set(_paths_at_odds(view, other[dim], dim, theirs))
                refuted.update(axis for axis in doubted if axis.path in at_odds
                               and not any(_overrides(one, axis, other[dim]) for one in all_axes))
                agreeing = _paths_in(view) - at_odds if other[dim].size > 1 else set()
                proved.update(axis for axis in shared if axis.path in agreeing)
        _refuse_first(axes, refuted - proved)

    def _order_of(self, ours: Any, axes: list[_Axis]) -> tuple[dict[str, np.ndarray], list[_Axis]]:
        """The files' labels, and `_rearranged` of them. All slices of one coordinate share the answer."""
        labels = np.asarray(_all_remembered(ours))
        key = labels.ctypes.data, labels.shape, labels.dtype, *((axis.path, axis.dim, axis.length) for axis in axes)
        if key not in self._orders:
            theirs = next(_decodings(ours, axes)) if labels.size > 1 or not _holds_dates(ours) else {}
            self._orders[key] = theirs, {axis.path for axis in _rearranged(ours, _as_opened(axes, theirs))}, labels
        theirs, paths, _ = self._orders[key]
        return theirs, [axis for axis in axes if axis.path in paths]

    def _is_contradicted(self, array: Any, ours: Any, axes: list[_Axis]) -> bool:
        """Of an array that is not proved: whether labels that came from its files, and not from the script, differ."""
        def differs_as_a_whole(labels: Any, axes: list[_Axis]) -> bool:
            remembered = _all_remembered(labels)
            return "dtype" in labels.encoding and remembered.size in (_length_of(axes), axes[0].length) and (
                all(_has_other_epoch(labels, axis.stored) for axis in axes)
                or not any(_has_same_labels(remembered, _as_opened(axes, one)) for one in _decodings(labels, axes)))

        return differs_as_a_whole(ours, axes) or ("dtype" in ours.encoding and self._only_selects(array)) or any(
            differs_as_a_whole(other[axes[0].dim], shared) for other, shared in self._others_on(axes))

    def _only_selects(self, array: Any) -> bool:
        """As opposed to repeating cells, or to joining parts of one file as `roll` does, which may leave the labels."""
        view, graph = self._files.selections_in(array)[0], getattr(array.variable._data, "dask", None)
        repeats = isinstance(view, Picked) and any(len(np.unique(along)) < len(along) for along in view.positions)
        return bool(view) and not repeats and not (graph and any(len(users) > 1 for users in graph.dependents.values()))

    def _unproved(self, array: Any, ours: Any, axes: list[_Axis], all_axes: list[_Axis]) -> list[_Axis]:
        """Those that neither this array nor another on the same opening shows to be as they were opened."""
        are_dates, dim = _holds_dates(ours), axes[0].dim
        # Dates that the script has moved by a day look just like those of a forecast that has moved on.
        is_computed = are_dates and "dtype" not in ours.encoding and "dtype" in array.encoding
        doubted = axes if is_computed else self._doubted(array, ours, axes, is_strict=False)
        if not are_dates:
            doubted = [axis for axis in doubted if not any(_overrides(other, axis, ours) for other in all_axes)]
        if not doubted and (not are_dates or ours.size >= _length_of(axes)):
            return doubted
        proved, refuted = set(axes).difference(doubted), set[_Axis]()
        for other, shared in self._others_on(axes):
            # So does a lag. If the script still has all the dates as they were opened, then those decide.
            is_whole = other[dim].size == _length_of(shared)
            if is_whole or not proved.issuperset(shared):
                failed = self._doubted(other, other[dim], shared, is_strict=True)
                if is_whole and not failed and len(shared) == len(axes):
                    return []
                proved |= set(shared).difference(failed)
                refuted |= set(failed if is_whole else ())
        return [axis for axis in dict.fromkeys([*doubted, *axes]) if axis not in proved or axis in refuted]

    def _axes_of(self, leaf: Any) -> list[_Axis]:
        """Those whose coordinates may have changed since the opening."""
        if id(leaf) not in self._axes:
            axes = self._axes.setdefault(id(leaf), [])
            is_zarr = type(leaf).__name__ == "ZarrArrayWrapper"
            path = name_of(leaf)
            is_result = path and is_unchanged_result(leaf)
            if not path or (not is_zarr and (
                    is_result or self._is_as_opened(leaf, path) or self._files.has_etag_as_opened(leaf))):
                return axes
            as_written = getattr(leaf._array.store, "versions_of_labels", {}) if is_result else {}
            listed = str(leaf._array.attrs.get("coordinates", "")).split() if is_zarr else ()
            if not is_result and not (self._is_old(path) and all(
                    self._is_old(f"{os.path.dirname(path)}/{name}", True) for name in listed)):
                self._young[id(leaf)] = path
            dims = self._files.dims_of(leaf)
            for dim in dims:
                if is_zarr and self._is_as_opened(leaf, f"{os.path.dirname(path)}/{dim}", beside=path):
                    continue
                if not (stored := self._stored_beside(leaf, path, dim)):
                    continue
                axis = _Axis(leaf, path, dims, dim, stored)
                version = _vouched.version_of_labels(stored, axis.length)
                if not self._is_vouched_for(leaf, dim, version, path) and version != as_written.get(dim) and not (
                        self._files.is_inspected(leaf) and _handle_remembers(leaf, dim, stored)):
                    axes.append(axis)
        return self._axes[id(leaf)]

    def _stored_beside(self, leaf: Any, path: str, name: str) -> Coordinate | None:
        place = (os.path.dirname(path) if type(leaf).__name__ == "ZarrArrayWrapper" else
                 path if path_of(leaf) else f"{path} {id(leaf.datastore)}")
        if (place, name) not in self._stored:
            self._stored[place, name] = (self._files.coordinate(leaf, name, self._open_store)
                                         or self._read_by_library(leaf, path, name))
        return self._stored[place, name]

    def _is_as_opened(self, leaf: Any, path: str, beside: str | None = None) -> bool:
        """By the age of a file, or of a Zarr coordinate and the array that it lies `beside`."""
        seen = _vouched.Seen(leaf, path, self._version_of(path))
        if self._is_old(beside or path) and (not beside or self._is_old(path, True)):
            self.seen.append(seen)
            return True
        return _vouched.is_vouched_for(seen, beside or path)

    def _is_vouched_for(self, leaf: Any, dim: str, version: Any, path: str) -> bool:
        self.seen.append(_vouched.Seen(leaf, dim, version))
        return _vouched.is_vouched_for(self.seen[-1], path)

    def _read_by_library(self, leaf: Any, path: str, dim: str) -> Coordinate | None:
        if type(leaf).__name__ == "ZarrArrayWrapper":
            return repeated(lambda: _stamps.coordinates_beside(leaf._array, [dim])).get(dim)
        if self._files.is_inspected(leaf):
            return None
        if _stamps.place_of(leaf):  # the script's own handle remembers the old file, but workers open the new one
            with contextlib.suppress(Exception):  # only the script can open it, and a job is refused for that
                return self._reader.call(path, _reader_process.coordinates, pickle_of(leaf), [dim]).get(dim)
        return _stamps.coordinates_beside(leaf, [dim]).get(dim)

    @staticmethod
    def _names_for(array: Any, axes: list[_Axis]) -> list[Any]:
        """The coordinates of which one should be that of these axes. Dates always count, but any other that the script
        has computed or has taken from another file is its own statement, and no memory of this one."""
        dim, dims, are_dates = axes[0].dim, axes[0].dims, _holds_dates(axes[0].stored)
        may_be_renamed = are_dates or len(dims) == array.ndim
        names = [dim] if dim in array.coords else [
            name for name in array.dims if may_be_renamed and name in array.coords and name not in dims]
        return [name for name in names if (ours := array[name]).ndim <= 1 and _holds_dates(ours) == are_dates and (
            are_dates or ("dtype" in ours.encoding and not _is_foreign(ours, (axis.path for axis in axes))))]

    @functools.cached_property
    def _kept(self) -> list[Any]:
        """All of the script's DataArrays and Datasets."""
        import xarray

        return [one for one in gc.get_referrers(xarray.DataArray, xarray.Dataset)  # each instance refers to its class
                if type(one) in (xarray.DataArray, xarray.Dataset) and hasattr(one, "_indexes")]

    def _others_on(self, axes: list[_Axis]) -> Iterator[tuple[Any, list[_Axis]]]:
        """The script's arrays that have this coordinate as it was read from some file, with their share of the axes."""
        dim = axes[0].dim
        for kept in (one for one in self._kept if dim in one.coords and "dtype" in one[dim].encoding):
            for other in (one for one in _arrays_in(kept) if dim in one.coords):
                leaves = set(map(id, _leaves(other.variable._data)))
                if shared := [axis for axis in axes if id(axis.leaf) in leaves]:
                    yield other, shared

    def _doubted(self, array: Any, ours: Any, axes: list[_Axis], is_strict: bool) -> list[_Axis]:
        """Those that the coordinate `ours` of an array does not show to be as they were opened."""
        other_epoch = [] if any(not _has_other_epoch(ours, axis.stored) for axis in axes) else axes
        for theirs in _decodings(ours, axes):
            if not (axes := self._differing(array, ours, axes, theirs, is_strict)):
                break
        return other_epoch or axes

    def _differing(self, array: Any, ours: Any, axes: list[_Axis], theirs: Mapping[str, np.ndarray],
                   is_strict: bool) -> list[_Axis]:
        as_opened, are_dates, remembered = _as_opened(axes, theirs), _holds_dates(ours), _all_remembered(ours)
        if len(as_opened) == len(axes) and _has_same_labels(remembered, as_opened) and (
                remembered.size == _length_of(axes) if are_dates and remembered.size == ours.size else
                remembered.size > ours.size and _held_in_order(remembered, as_opened) == set(axes)):
            return []
        axes = [axis for axis in axes if (
            not _is_equal(ours.values, as_opened[axis], are_dates) if axis in as_opened else is_strict or are_dates)]
        if not axes:
            return axes
        dim = axes[0].dim
        whole, parts = self._files.selections_in(array)
        if whole:
            at_odds = {*_paths_at_odds(whole, ours, dim, theirs), *_paths_in(whole).difference(theirs)}
            return [axis for axis in axes if axis.path in at_odds]
        # Dask computes it. So either it has all of a file's values, in order, or it has those of one of its slices.
        axes = _unsliced(axes, _held_in_order(ours.values, as_opened), parts, ours, theirs)
        if axes and not (are_dates or is_strict) and set(_keys(ours.values)) <= {
                key for values in theirs.values() for key in _keys(values)}:
            return []  # as after `sortby`. Unlike dates, these do not move along their axis from one run to the next
        return axes


def refuse_if_moved(sources: Iterable[Any], files: Files) -> list[_vouched.Seen]:
    """Raises BadInput unless the lazy arrays of xarray among `sources` agree with the versions that it returns."""
    sources = [one for one in sources if str(type(one).__module__).startswith("xarray.")]
    with contextlib.ExitStack() as cleanup:
        cleanup.callback((reader := _reader_process.ReaderProcess()).stop)
        comparison = _Comparison(files, reader)
        arrays = [array for source in {id(one): one for one in sources}.values() for array in _arrays_in(source)]
        all_axes = [axis for array in arrays for axis in comparison.axes_under(array)]
        for array in arrays:
            comparison.check(array, all_axes)
    return comparison.seen


def vouch_for(sources: Iterable[Any]) -> list[_vouched.Seen]:
    """As `refuse_if_moved`, for a pool's client. That reads no header of an array whose files are all old."""
    arrays = [array for source in sources for array in _arrays_in(source)]
    (files := Files()).inspect([array for array in arrays if not all(
        _age.is_old(path) for path in filter(None, map(name_of, _leaves(array.variable._data))))])
    return refuse_if_moved(arrays, files)
