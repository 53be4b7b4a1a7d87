"""Joins an earlier output of `compute` with what is to follow it.

The record is never decoded. The new part is encoded as the record is, and only stored numbers are compared and joined.
"""

import hashlib
import json
import os
import re
from collections.abc import Hashable, Mapping
from typing import Any, NamedTuple

import numpy as np

from .. import _engine
from .._errors import BadInput
from .._plans import _fields, _sources
from .._reading import _input, _threads
from .._writing import _outputs, _read_back
from .._writing._attribute_rules import without_storage
from .._writing._encoding import DECODERS, Encoding, Unencoded, decoding_of, is_netcdf
from .._writing._encodings import bounds_among, encodings_of, unencoded
from .._writing._plain_values import is_stacked, kind_of
from ._dataset_call import as_dask, identity_of, in_memory, is_large_coordinate
from ._joined_cells import JoinedCells


class Succession(NamedTuple):
    """As bw::detail::Succession. The job fails rather than replace any other output than the one that it has read."""

    stamp: str  # empty if there was none
    note: str
    part: str  # the same for each call that appends these labels to this path


def succession_of(path: Any, dataset: Any, dim: Hashable) -> Succession:
    """Raises BadInput for another program's file, and if a job has died with the earlier output set aside."""
    if dim not in dataset.sizes:
        raise BadInput(f"`append_dim` names {dim!r}, which is no dimension of the field; choose from: "
                       f"{', '.join(map(str, dataset.sizes))}")
    labels = {name: dataset.variables[name] for name in _names_of_labels(dataset, dim)}
    stamp = _engine.stamp_of_earlier_output(_outputs.absolute(path).rstrip("/"))
    identity = identity_of(labels)
    return Succession(stamp, hashlib.sha256((stamp + identity).encode()).hexdigest()[:32],
                      identity + ascii(os.fspath(path)))


def topic_of(path: Any) -> str:
    """By this a job notes that it extends the record. Machines may have that in other folders."""
    return "compute " + ascii(os.path.basename(os.fspath(path).rstrip("/")))


def names_for_blocks(dataset: Any) -> list[Hashable]:
    """The script computes the others: small coordinates, the bounds of dates, single numbers and texts."""
    def is_for_blocks(name: Hashable, variable: Any) -> bool:
        if name in dataset.coords or not isinstance(variable.dtype, np.dtype):
            return is_large_coordinate(variable)
        return variable.ndim > 0 and variable.dtype.kind in "biufcmM" and name not in bounds

    bounds = bounds_among(dataset.variables)
    return [name for name, one in dataset.variables.items() if one.size > 0 and is_for_blocks(name, one)]


def _has_dates(variable: Any) -> bool:
    return variable.dtype.kind == "M" or (variable.dtype == object and variable.size > 0 and hasattr(
        variable[0].values.item(), "calendar"))


def _names_of_labels(dataset: Any, dim: Hashable) -> list[Hashable]:
    """Only they can tell a script that is run again from one that has more of the same values to append."""
    if dim in dataset.coords and dataset.variables[dim].dims == (dim,):
        return list(dataset.indexes[dim].names) if is_stacked(dim, dataset.variables[dim]) else [dim]
    if names := [name for name, one in dataset.coords.variables.items() if one.dims == (dim,) and _has_dates(one)]:
        return [min(names, key=str)]
    raise BadInput(f"{dim} has no coordinate, so a script that is resumed would append the same cells twice: give "
                   f"it one, as with .assign_coords({dim}=...)")


def _are_same(old: np.ndarray, new: np.ndarray, tolerance: float = 0) -> np.ndarray:
    are_same = (old == new) | ((old != old) & (new != new))
    return are_same | (abs(old - new) <= tolerance) if tolerance else are_same


class Append:
    """Of `part` to the record at `path`. Raises BadInput unless the two differ only along `dim`."""

    def __init__(self, path: Any, part: Any, dim: Hashable, encoding: Mapping[Hashable, Any]) -> None:
        self._path, self._part, self._dim = os.fspath(path), part, dim
        self._record = self._opened(**dict.fromkeys(DECODERS, False))
        settings = json.loads(self._record.attrs.get("blockwork_settings", "{}"))
        self.fixed_types: list[str] | None = json.loads(settings.get("fixed_types", "null"))
        """The variables whose `dtype` the first call gave. None if another call or an earlier release wrote it."""
        samples = {name: part.variables[name].to_base_variable().copy(deep=False, data=np.broadcast_to(
            np.zeros((), _sources.type_of(part[name])), part[name].shape)) for name in names_for_blocks(part)}
        self._small = in_memory(part.drop_vars(list(samples)), _input.Input())
        self._variables = unencoded(path, self._small.variables, samples, encoding)
        self._match_with_record()
        # A script that is run again asks for the type that its first part had, before a later one widened the record.
        widened = [error for one in self._variables.values() if (error := self._drop_narrower_type(one))]
        self._encodings = encodings_of(self._variables)
        self._along = [name for name, one in self._variables.items() if dim in one.sample.dims]
        for name in self._variables:
            if name not in self._along and not self._is_same(name, self._variables[name].record):
                raise BadInput(f"cannot append to {self._path}: its {name}, which lacks {dim}, differs from the new "
                               "one")
        self.end_in_record = self._find_in_record()
        """None unless the record has this part already, as it does when a script is run again."""
        if self.end_in_record is None and widened:
            raise widened[0]

    def _opened(self, **decoding: Any) -> Any:
        return _read_back.open_dataset(_outputs.absolute(self._path), decode_coords=False,
                                       concat_characters=is_netcdf(self._path), **decoding)

    def _match_with_record(self) -> None:
        if odd := self._record.variables.keys() ^ set(map(str, self._variables)):
            raise BadInput(f"cannot append to {self._path}: only one of it and the new field has {min(odd)}")
        for name, one in self._variables.items():
            old, new = self._record.variables[str(name)].to_base_variable(), one.sample
            if set(old.dims) != set(new.dims) or {**old.sizes, self._dim: 0} != {**new.sizes, self._dim: 0}:
                raise one.conflict(f"has the sizes {dict(old.sizes)}, and the new one {dict(new.sizes)}")
            one.record, one.is_label = old, name in self._part.coords and new.dims == (self._dim,)
            one.is_type_fixed = None if self.fixed_types is None else str(name) in self.fixed_types

    @staticmethod
    def _drop_narrower_type(variable: Unencoded) -> BadInput | None:
        if (given := variable.given_type()) is None or given == variable.record.dtype:
            return None
        error = variable.other_encoding("dtype")
        if not np.can_cast(given, variable.record.dtype):
            raise error
        del variable.given["dtype"]
        if variable.is_label and given.kind == variable.sample.dtype.kind == "f":
            variable.sample = variable.sample.astype(given)
        return error

    def _old(self, name: Hashable, record: Any = None) -> np.ndarray:
        values = np.asarray((self._variables[name].record if record is None else record).values)
        return self._encodings[name].kept(np.array(values.tolist(), str) if values.dtype.kind in "OT" else values)

    def _new(self, name: Hashable) -> np.ndarray:
        variable = self._variables[name]
        return self._encodings[name].stored(np.asarray(variable.sample.transpose(*variable.record.dims).values))

    def _is_same(self, name: Hashable, record: Any) -> bool:
        """Whether the new part would be stored as this part of the record is."""
        encoding = self._encodings[name]
        if self._variables[name].is_in_memory:
            old, stored = self._old(name, record), self._new(name)
            if self.fixed_types is None and old.dtype.kind == stored.dtype.kind == "U":
                old = np.where((old == "nan") & (stored == ""), "", old)  # as the second release stored missing text
            return bool(_are_same(old, stored, encoding.tolerance).all())
        new = self._part.variables[name].to_base_variable().transpose(*record.dims)
        new = new if new.chunks else new.chunk("auto")
        are_same = record.chunk(new.chunksizes).data.map_blocks(
            lambda old, cells: _are_same(encoding.kept(old), encoding.stored(_fields.unmasked(cells))), new.data,
            meta=np.empty((0,) * new.ndim, bool))
        with _threads.pool_for(are_same) as pool:
            return bool(are_same.all().compute(scheduler="threads", pool=pool))

    def _positions_of_labels(self, names: list[Hashable]) -> tuple[np.ndarray, np.ndarray]:
        """Of those in the record that the new part has too, and the reverse."""
        import pandas

        olds, news = [self._old(name) for name in names], [self._new(name) for name in names]
        for name, old, new in zip(names, olds, news):
            if tolerance := self._encodings[name].tolerance:
                known = pandas.Index(np.unique(old[~np.isnan(old)]))
                nearest = known.get_indexer(new, method="nearest", tolerance=tolerance)
                new[nearest >= 0] = known[nearest[nearest >= 0]]
        old_labels, new_labels = map(pandas.MultiIndex.from_arrays, ([one.astype(object) for one in arrays]
                                                                     for arrays in (olds, news)))
        return np.flatnonzero(old_labels.isin(new_labels)), np.flatnonzero(new_labels.isin(old_labels))

    def _find_in_record(self) -> int | None:
        names, dim = _names_of_labels(self._part, self._dim), self._dim
        in_record, in_part = self._positions_of_labels(names)
        labels = self._small.variables[names[0]].to_index()
        if not in_part.size:
            if len(names) == 1 and self._is_axis_of_time(names[0]):
                self._refuse_earlier_dates(names[0], labels)
            return None
        picked = slice(in_record[0], in_record[-1] + 1) if (np.diff(in_record) == 1).all() else in_record
        if len(in_record) == len(labels) and all(self._is_same(name, self._variables[name].record[{dim: picked}])
                                                 for name in self._along):
            return int(in_record[-1]) + 1
        raise BadInput(f"cannot append to {self._path}: it has the {dim} {labels[in_part[0]]} already, "
                       "but not all of the new values; select only what is new")

    def _is_axis_of_time(self, name: Hashable) -> bool:
        """Dates may also lie beside a dimension of profiles or members, which come in any order."""
        are_dates = kind_of(self._variables[name].sample) == "dates" or bool(
            re.search(r" since +[-+]?\d", str(self._part.variables[name].attrs.get("units"))))
        return are_dates and (name == self._dim or "time" in str(self._dim).lower())

    def _refuse_earlier_dates(self, name: Hashable, labels: Any) -> None:
        """Tracks, rolling means and slices of time would all be wrong in a record that is out of order."""
        old, is_known = self._old(name), ~labels.isna()
        if kind_of(self._variables[name].sample) == "numbers":
            attrs = self._variables[name].record.attrs
            fills = [fill for key in ("_FillValue", "missing_value") for fill in np.ravel(attrs.get(key, ()))]
            old, is_known = old[~np.isin(old, fills)], is_known & ~np.isin(self._new(name), fills)
        if old.size and (old[1:] >= old[:-1]).all() and (is_early := is_known & (self._new(name) < old[-1])).any():
            raise BadInput(f"cannot append to {self._path}: the new {name} {labels[is_early][0]} lies before its "
                           "last one. To insert it, join the two with xarray.concat and .sortby, and compute that into "
                           "another output")

    def chunks(self) -> dict[Hashable, int]:
        own = [self._variables[name] for name in self._part.data_vars]
        by_size = sorted(own, key=lambda one: (not one.is_in_memory, one.record.size, str(one.name)))
        return {dim: length for one in by_size
                for dim, length in one.record.encoding.get("preferred_chunks", {}).items() if dim in one.record.dims}

    def joined(self) -> tuple[Any, dict[Hashable, Encoding]]:
        """The Dataset to write, and the encoding of each of its variables."""
        variables, encodings = {}, {}
        for name, one in self._variables.items():
            encodings[name] = Encoding(self._encodings[name].attrs)
            if one.is_in_memory:
                variables[name] = self._joined_in_memory(name)
            elif name in self._along:
                encodings[name] = both = JoinedCells(one, self._encodings[name], self._dim)
                variables[name] = both.lazy(self._part.variables[name], self.chunks())
            else:  # which has been shown to give the same stored numbers
                variables[name] = self._part.variables[name].transpose(*one.record.dims)
                encodings[name] = self._encodings[name]
            new = self._part.variables[name]
            variables[name].encoding = variables[name].encoding | {"coordinates": " ".join(
                str(known.get("coordinates", "")) for known in (one.record.attrs, new.attrs, new.encoding))}
        return self._dataset_of(variables), encodings

    def _joined_in_memory(self, name: Hashable) -> Any:
        record, cells = self._variables[name].record, self._old(name)
        if name in self._along:
            cells = np.concatenate([cells, self._new(name)], record.dims.index(self._dim))
        return type(record)(record.dims, cells)

    def _dataset_of(self, variables: Mapping[Hashable, Any]) -> Any:
        attrs = self._part.attrs | {key: value for key, value in self._record.attrs.items()
                                    if key != "coordinates" and not key.startswith("blockwork")}
        return type(self._part)({name: variables[name] for name in self._part.data_vars},
                                {name: variables[name] for name in self._part.coords if name in variables}, attrs)

    def result(self, written: Any = None) -> Any:
        """The record up to the end of this part, and decoded as that is. `written` is what `joined` has become."""
        import xarray

        small = {name: self._encodings[name] for name in self._along if self._variables[name].is_in_memory}
        large = {name: one for name, one in self._encodings.items() if not self._variables[name].is_in_memory}
        if written is None:
            opened = self._opened(**decoding_of(large), drop_variables=[
                str(name) for name in self._variables if name not in large]).variables
            found = {name: as_dask(opened[str(name)]) for name in large} | {
                name: xarray.Variable(self._variables[name].record.dims, self._old(name)) for name in small}
        else:
            found = {name: written.variables[name] for name in large} | {
                name: self._joined_in_memory(name) for name in small}
        variables = {name: self._as_given(name, _decoded(one, small[name]) if name in small else one)[
            {dim: slice(self.end_in_record) for dim in one.dims if dim == self._dim}] for name, one in found.items()}
        others = self._small.drop_dims(self._dim)
        return self._dataset_of({name: others.variables[name] for name in others.data_vars} | variables).assign_coords(
            others.coords)

    def _as_given(self, name: Hashable, variable: Any) -> Any:
        """With the record's attributes, but for those by which it has been decoded, and in the new part's time zone."""
        import pandas

        encoding, dtype = self._encodings[name], self._part.variables[name].dtype
        attrs = without_storage(encoding.attrs)
        if not encoding.decoding.get("mask_and_scale"):
            attrs |= {key: value for key, value in encoding.attrs.items() if key in self._part.variables[name].attrs}
        if kind_of(self._variables[name].sample) in ("dates", "durations"):
            attrs = {key: value for key, value in attrs.items() if key not in ("units", "calendar")}
        if isinstance(dtype, pandas.DatetimeTZDtype):
            del attrs["time_zone"]
            dates = pandas.DatetimeIndex(variable.values, tz="UTC").tz_convert(dtype.tz)
            variable = type(variable)(variable.dims, dates)
        variable.attrs = attrs
        variable.encoding.pop("dtype", None)  # as in DatasetCall.run_and_read_back
        return variable


def _decoded(stored: Any, encoding: Encoding) -> Any:
    import xarray

    if stored.dtype.kind in "SU":
        return stored
    alone = xarray.Dataset({"_": (stored.dims, stored.values, encoding.attrs)})
    return xarray.Variable(stored.dims, xarray.decode_cf(alone, **decoding_of({"_": encoding}))["_"].values)
