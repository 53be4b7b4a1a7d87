"""Makes sure that the files beneath an array of xarray have the coordinates with which they were opened.

xarray loads coordinates as it opens a file, but reads cells later, and keeps no time of the opening. If a forecast has
moved on meanwhile, new cells would get old dates. So each coordinate of each file needs one of these proofs:

- the file is older than the process;
- it matches a stamp: that of `open_dataset`, of a call's result, of a pool's client, or an ETag;
- the array still has that coordinate, unchanged, or the handle of a NetCDF-4 file does.

See journal/replaced-stores.md.
"""

import contextlib
import functools
import os
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from .. import _engine
from .._errors import BadInput
from .._fingerprint._identity import is_url, stacks_under
from . import _age, _openings, _reader_process, _references, _stamps, _vouched
from ._layers import has_permutation
from ._openings import is_zarr, leaves_of
from ._packing import PACKING
from ._remote import pickle_of
from ._replaced import OPEN_AGAIN, is_held_open
from ._retries import repeated
from ._stamps import Coordinate
from ._stored_labels import (Labels, _paths_in, all_remembered, decodings, holds_dates, is_equal, is_series_of, keys_of,
                             paths_at_odds)
from ._xarray import Files, is_unchanged_result, name_of, path_of

_USE_OURS = "open it with bw.open_dataset in place of xarray's function"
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


def _replaced(labels: Labels, otherwise: str = "") -> BadInput:
    return BadInput(f"{labels.path} was replaced after xarray had opened it, as its coordinate {labels.name!r} shows: "
                    f"{OPEN_AGAIN}{otherwise}")


def _has_encoding(coordinate: Any) -> bool:
    return bool(coordinate.encoding.keys() & {"dtype", "preferred_chunks"})


def _is_permuted(lazy: Any) -> bool:
    """Labels that the script has sorted look just like those of a store that has been written again in that order."""
    keys = (key for stack in stacks_under(lazy) for one in stack
            for key in getattr(getattr(one, "key", ()), "tuple", ()))
    return any(isinstance(key, np.ndarray) and (np.diff(key.ravel()) < 0).any() for key in keys) or (
        hasattr(lazy, "dask") and has_permutation(lazy.dask))


class _Comparison:
    def __init__(self, files: Files, reader: _reader_process.ReaderProcess) -> None:
        self._files, self._reader = files, reader
        self._stored: dict[tuple[str, str], Coordinate | None] = {}  # by the file or store, and the name
        self._maps: dict[str, Coordinate] = {}  # by their versions, since each file of a series repeats them
        self._is_old, self._version_of = functools.cache(_age.is_old), functools.cache(_vouched.version_of_path)
        self._open_store = functools.cache(lambda path: _engine.Dataset([path]).files()[0])
        self.seen: list[_vouched.Seen] = []

    def unproved(self, array: Any) -> Iterator[Labels]:
        """Those that neither their age, a stamp, nor this array shows to be as they were opened."""
        leaves = list({id(leaf): leaf for leaf in leaves_of(array.variable._data) if name_of(leaf)}.values())
        doubted: dict[str, list[Any]] = {}
        for leaf in leaves:
            for name in self._doubted_names(leaf, array):
                doubted.setdefault(name, []).append(leaf)
        for name, own in doubted.items():
            in_doubt = [labels for leaf in own if (labels := self._labels(leaf, name)) and not self._is_stamped(labels)]
            if in_doubt and name in array.coords and self._is_from_file(array, array[name]):
                ids = {id(one.leaf) for one in in_doubt}
                others = [self._labels(leaf, name) for leaf in leaves
                          if id(leaf) not in ids and name in self._files.dims_of(leaf)]
                in_doubt = self._differing(array, array[name], in_doubt, list(filter(None, others)))
            yield from in_doubt

    def refuse(self, array: Any, labels: Labels) -> None:
        """For those that are unproved, unless another array of the call or a server's clock proves them."""
        if _openings.matches_stamp(labels):
            return
        if labels.name in array.coords and self._is_contradicted(array[labels.name], labels):
            raise _replaced(labels, f". (If it is the script that has changed that coordinate, {_USE_OURS}.)")
        if not (self._files.is_inspected(labels.leaf) and is_url(labels.path) and _age.are_old_objects(
                self._urls_of(labels))):
            raise BadInput(f"nothing shows whether {labels.path} was replaced after xarray had opened it, since it may "
                           f"be newer than this process, and the array no longer has its coordinate {labels.name!r} as "
                           f"that is stored: {_USE_OURS}")

    def _doubted_names(self, leaf: Any, array: Any) -> list[str]:
        """The coordinates that may have changed since the opening. One that is still lazy is read with the cells."""
        path, is_result = str(name_of(leaf)), is_unchanged_result(leaf)
        if not is_zarr(leaf) and (is_result or self._is_as_opened(leaf, path) or self._files.has_etag_as_opened(leaf)):
            return []
        names = [*self._files.dims_of(leaf), *(
            name for name in ([] if is_result else self._files.listed_coordinates(leaf))
            if name not in array.coords or array[name].variable._in_memory)]
        if is_zarr(leaf) and _references.has_references(leaf._array):
            return [name for name in dict.fromkeys(names) if not _references.is_old_coordinate(leaf._array, name)]
        return [name for name in dict.fromkeys(names) if not is_zarr(leaf) or not self._is_as_opened(
            leaf, f"{os.path.dirname(path)}/{name}", beside=path)]

    def _labels(self, leaf: Any, name: str) -> Labels | None:
        path, dims = str(name_of(leaf)), self._files.dims_of(leaf)
        place = os.path.dirname(path) if is_zarr(leaf) else path if path_of(leaf) else f"{path} {id(leaf.datastore)}"
        if (place, name) not in self._stored:
            found = self._files.coordinate(leaf, name, self._open_store) or self._read_by_library(leaf, path, name)
            if found and found.cells.ndim > 1:
                found = self._maps.setdefault(repr(_vouched.version_of_labels(found, found.cells.size)), found)
            self._stored[place, name] = found
        stored = self._stored[place, name]
        return stored and Labels(leaf, path, name, stored,
                                 leaf.shape[dims.index(name)] if name in dims else stored.cells.size)

    def _is_stamped(self, labels: Labels) -> bool:
        """Raises BadInput if it has another stamp."""
        leaf, version = labels.leaf, _vouched.version_of_labels(labels.stored, labels.length)
        self.seen.append(_vouched.Seen(leaf, labels.name, version))
        if _vouched.is_vouched_for(self.seen[-1], labels.path):
            return True
        as_written = getattr(leaf._array.store, "versions_of_labels", {}).get(labels.name) if is_zarr(leaf) else None
        if (matches := as_written == version if as_written else _openings.matches_stamp(labels)) is False:
            raise _replaced(labels)
        return matches or (self._files.is_inspected(leaf) and _handle_remembers(leaf, labels.name, labels.stored))

    def _is_as_opened(self, leaf: Any, path: str, beside: str | None = None) -> bool:
        """By the age of a file, or of a Zarr coordinate and the array that it lies `beside`."""
        seen = _vouched.Seen(leaf, path, self._version_of(path))
        if self._is_old(beside or path) and (not beside or self._is_old(path, True)):
            self.seen.append(seen)
            return True
        return _vouched.is_vouched_for(seen, beside or path)

    def _read_by_library(self, leaf: Any, path: str, name: str) -> Coordinate | None:
        if is_zarr(leaf):
            return repeated(lambda: _stamps.coordinates_beside(leaf._array, [name])).get(name)
        if self._files.is_inspected(leaf):
            return None
        if _stamps.place_of(leaf):  # the script's own handle remembers the old file, but workers open the new one
            with contextlib.suppress(Exception):  # only the script can open it, and a job is refused for that
                return self._reader.call(path, _reader_process.coordinates, pickle_of(leaf), [name]).get(name)
        return _stamps.coordinates_beside(leaf, [name]).get(name)

    def _is_from_file(self, array: Any, ours: Any) -> bool:
        """Dates that the script has moved by a day look just like those of a forecast that has moved on. But they
        have no encoding, which a mere selection loses only by `drop_encoding`."""
        return _has_encoding(ours) or (not array.encoding and bool(self._files.selections_in(array)[0]))

    def _differing(self, array: Any, ours: Any, in_doubt: list[Labels], others: list[Labels]) -> list[Labels]:
        """Those for which our coordinate is neither all of the labels, nor those of the cells that the array takes."""
        remembered, is_permuted = all_remembered(ours), _is_permuted(array.variable._data)
        for theirs in decodings(ours, files := [*in_doubt, *others]):
            whole = set() if is_permuted else {
                one for one, values in theirs.items() if is_equal(remembered, values, holds_dates(ours))}
            if not whole and not is_permuted and len(theirs) == len(files) and is_series_of(
                    remembered, theirs.values()):
                whole = set(files)
                if ours.size == remembered.size:  # Two files may have swapped their names.
                    whole -= self._by_position(array, ours, theirs, only_whole=True)[1]
            for one in whole.intersection(in_doubt):
                _openings.stamp(one)
            in_doubt = [one for one in in_doubt if one not in whole]
            # A slice that is given the labels of its neighbours looks like one of a store that has moved on.
            is_slice = remembered.size > ours.size and not is_permuted
            lengths = {one.path: one.length for one in files}
            if in_doubt and not (is_slice and remembered.size in (sum(lengths.values()), *(
                    one.length for one in in_doubt))):
                covered, at_odds = self._by_position(array, ours, theirs)
                in_doubt = [one for one in in_doubt if one not in covered or one in at_odds]
            if not in_doubt:
                break
        return in_doubt

    def _by_position(self, array: Any, ours: Any, theirs: dict[Labels, np.ndarray],
                     only_whole: bool = False) -> tuple[set[Labels], set[Labels]]:
        """Those from whose files it is known which cells the array takes, and those that have other labels there."""
        whole, parts = self._files.selections_in(array)
        by_path = {one.path: values for one, values in theirs.items()}
        covered, at_odds = set[int](), set[str]()
        for views, beneath in [([whole], array.variable._data)] if whole else parts:
            covered.update(map(id, leaves_of(beneath)))
            for view in views:
                if not only_whole or (view.shape == array.shape and _paths_in(view) >= by_path.keys()):
                    at_odds.update(paths_at_odds(view, ours, by_path))
        is_known = bool(whole) or not hasattr(array.variable._data, "dask") or not has_permutation(
            array.variable._data.dask, without=[one.dask for _, one in self._files.selections_in(array)[1]])
        return ({one for one in theirs if is_known and id(one.leaf) in covered
                 and one.name in self._files.dims_of(one.leaf)}, {one for one in theirs if one.path in at_odds})

    @staticmethod
    def _is_contradicted(ours: Any, labels: Labels) -> bool:
        """Whether our coordinate has come from a file, and has as many labels as this one, but others."""
        if not _has_encoding(ours) or (remembered := all_remembered(ours)).size != labels.length:
            return False
        return not any(labels in theirs and set(keys_of(remembered)) == set(keys_of(theirs[labels]))
                       for theirs in decodings(ours, [labels]))

    def _urls_of(self, labels: Labels) -> list[str]:
        """Of the objects that say what the labels are, and which array they belong to."""
        if not is_zarr(labels.leaf):
            return [labels.path]
        own = f"{os.path.dirname(labels.path)}/{labels.name}"
        return [*(f"{folder}/{name}" for folder in (labels.path, own) for name in ("zarr.json", ".zarray", ".zattrs")),
                *(f"{own}/{key}" for key in repeated(lambda: _stamps.chunks_beside(labels.leaf._array, labels.name)))]


def refuse_if_moved(sources: Iterable[Any], files: Files) -> list[_vouched.Seen]:
    """Raises BadInput unless the lazy arrays of xarray among `sources` agree with the versions that it returns."""
    sources = [one for one in sources if str(type(one).__module__).startswith("xarray.")]
    with contextlib.ExitStack() as cleanup:
        cleanup.callback((reader := _reader_process.ReaderProcess()).stop)
        comparison = _Comparison(files, reader)
        arrays = [array for source in {id(one): one for one in sources}.values() for array in _arrays_in(source)]
        for array, labels in [(array, labels) for array in arrays for labels in comparison.unproved(array)]:
            comparison.refuse(array, labels)
    return comparison.seen


def vouch_for(sources: Iterable[Any]) -> list[_vouched.Seen]:
    """As `refuse_if_moved`, for a pool's client. That reads no header of an array whose files are all old."""
    arrays = [array for source in sources for array in _arrays_in(source)]
    (files := Files()).inspect([array for array in arrays if not all(
        _age.is_old(path) for path in filter(None, map(name_of, leaves_of(array.variable._data))))])
    return refuse_if_moved(arrays, files)
