"""Turns the arguments of a reduction into the engine's, and its result into a DataArray."""

import functools
import math
from collections.abc import Callable, Collection, Hashable, Iterable, Mapping
from typing import TYPE_CHECKING, Any

import numpy as np

from .. import _engine
from .._fingerprint import _identity
from .._reading import _maps
from .._reading._dask import repeatable
from .._reading._datasets import Variable
from .._reading._dimensions import is_same_coordinate, labels_of
from .._errors import BadInput
from .._reading._input import names_in

if TYPE_CHECKING:
    import xarray

Part = tuple[list[int], list[int], np.ndarray]  # the corners of a box of the result, and its values


def _is_left_to_workers(by: Any, dims: Collection[Hashable]) -> bool:
    """Groups that are lazy and as large as the field, such as eddies or classes of density."""
    return getattr(by, "chunks", None) is not None and len(dims) > 1 and set(by.dims) == set(dims)


def _with_lazy_groups(cells: "xarray.Dataset", by: Any) -> tuple["xarray.Dataset", Any]:
    """xarray leaves groups lazy only if it is told their labels, so find those, a chunk at a time."""
    import xarray

    labels = cells.coords.get(by) if isinstance(by, str) else by
    if not isinstance(labels, xarray.DataArray) or labels.chunks is None:
        return cells, by
    if not _is_left_to_workers(labels, cells.dims) or labels.dtype.kind not in "biuf" or labels.name in cells.dims:
        labels = repeatable(labels).compute()
        return (cells.assign_coords({by: labels}), by) if isinstance(by, str) else (cells, labels)
    name, found = labels.name or "group", _distinct(labels.data)
    return cells.assign_coords({name: labels.variable}), {name: xarray.groupers.UniqueGrouper(labels=found)}


def _distinct(array: Any) -> np.ndarray:
    """The values of an array of Dask, apart from NaN, in order."""
    import dask

    chunks = repeatable(array).to_delayed().flat
    found = np.unique(np.concatenate(dask.compute(*map(dask.delayed(np.unique), chunks))))
    return found[found == found]


class _Groups:
    """Has xarray's `groupby` say which cells belong together, without giving it the field's values."""

    def __init__(self, by: Any, sizes: Mapping[Hashable, int], field: Any) -> None:
        import xarray

        coords, given = getattr(field, "coords", {}), by
        for dim, labels in getattr(by, "indexes", {}).items():
            own = labels_of(field, dim) if isinstance(field, Variable) else None
            if (dim in coords and not labels.equals(coords[dim].to_index())) or (
                    own is not None and len(own) == len(labels) and not is_same_coordinate(own, labels)):
                raise BadInput(f"the field cannot be grouped by that: they have different coordinates along {dim}, "
                               "so align them, as with by.reindex_like(field)")
        along_each = {f"_along_{axis}": (dim, np.zeros(length, bool))
                      for axis, (dim, length) in enumerate(sizes.items())}
        try:
            cells, by = _with_lazy_groups(xarray.Dataset(along_each, coords), by)
            grouped = cells.groupby(by)
            codes = grouped.encoded.codes
        except (AssertionError, AttributeError, KeyError, TypeError, ValueError) as error:
            reason = f"its coordinates are {list(coords)}" if isinstance(error, KeyError) else error
            what = by if isinstance(by, str) else "that"
            raise BadInput(f"the field cannot be grouped by {what}: {reason}") from None
        if any(sizes.get(dim) != length for dim, length in codes.sizes.items()):
            raise BadInput(f"`by` has the sizes {dict(codes.sizes)}, but the field {dict(sizes)}")
        _maps.refuse_other_cells({"the field": field, "`by`": given})
        self.dims = [dim for dim in sizes if dim in codes.dims]
        self.lazy = codes.variable if _is_left_to_workers(codes, sizes) else None
        self.are_given = isinstance(given, Mapping) or len(grouped.groupers) > 1  # and not found in the cells
        self.of_cell = None if self.lazy is not None else np.ascontiguousarray(
            codes.variable.compute().set_dims(list(sizes)).values, np.int32)
        self.coords = {one.name: xarray.Variable(one.name, one.full_index, one.unique_coord.attrs)
                       for one in grouped.groupers}
        self.shape = tuple(map(len, self.coords.values()))
        self.count = math.prod(self.shape)


class Reduction:
    """What to compute, and how the result is labelled. Raises BadInput.

    Attributes:
        dims, coords: those of the result.
        names_in_file: a name for each axis of the engine's result; None if that cannot be written.
        identity: what decides the result, for the job's fingerprint.
    """

    def __init__(self, how: str, dim: Any, by: Any, sizes: Mapping[Hashable, int], field: Any) -> None:
        """Only the coordinates of `field` count, if it has any."""
        statistics = dict(_engine.Statistic.__members__)
        count_or_nan = statistics.pop("count_or_nan")
        if not isinstance(how, str) or how not in statistics:
            raise BadInput(f"`how` must be one of {', '.join(statistics)}, and not {how!r}")
        self._how, self._sizes = how, dict(sizes)
        groups = None if by is None else _Groups(by, sizes, field)
        self._reduced = self._dims_to_reduce(dim, groups)
        # As in xarray, groups make no difference unless their dimensions are reduced.
        self._groups = groups if groups and set(groups.dims) & set(self._reduced) else None
        if groups and not self._groups and groups.of_cell is not None and (groups.of_cell < 0).any():
            raise BadInput(f"`dim` does not name {groups.dims[0]}, so `by` would only drop the cells that are in no "
                           "group: select the others first, and leave out `by`")
        if self._groups and (kept := [name for name in self._groups.dims if name not in self._reduced]):
            raise BadInput(f"`by` varies along {kept[0]}, so `dim` must name that too")

        dims = list(sizes)
        self._group_axis = dims.index(self._groups.dims[0]) if self._groups else None
        statistic = count_or_nan if how == "count" and self._may_have_empty_groups() else statistics[how]
        self._arguments = statistic, list(sizes.values()), [dims.index(name) for name in self._reduced]
        of_cell = self._groups and self._groups.of_cell
        self.engine = _engine.Reduction(
            *self._arguments, *([] if of_cell is None else [of_cell, self._groups.count, self._group_axis]))
        self._label(dict(getattr(field, "coords", {})))
        self.identity = repr((how, self._reduced, self.dims, self._groups and self._groups.shape,
                              None if of_cell is None else _identity.checksum(of_cell)))

    def read_groups_with(self, field_of: Callable[[Any], Any]) -> None:
        """Call it with `Job._field` before `engine` is used in a step. Until then that lacks any lazy groups."""
        if (groups := self._groups) and groups.lazy is not None:
            self.engine = _engine.Reduction(*self._arguments, field_of(groups.lazy), groups.count, self._group_axis)

    def _dims_to_reduce(self, dim: Any, groups: _Groups | None) -> list[Hashable]:
        if dim is None or dim is ...:
            return groups.dims if groups and dim is None else list(self._sizes)
        names = list(dict.fromkeys(names_in(dim)))
        for name in names or [dim]:
            if not names or name not in self._sizes:
                raise BadInput(f"`dim` names {name!r}, which is no dimension of the field; "
                               f"choose from: {', '.join(map(str, self._sizes))}")
        return names

    def _label(self, coords: Mapping[Hashable, Any]) -> None:
        """The groups take the place of their dimension if they have only one, and otherwise come last."""
        groups = self._groups
        new = list(groups.coords) if groups else []
        self._unordered_dims = [name for axis, dim in enumerate(self._sizes) for name in (
            new if axis == self._group_axis else [] if dim in self._reduced else [dim])]
        stay = groups is None or len(groups.dims) == len(new) == 1
        self.dims = self._unordered_dims if stay else [dim for dim in self._sizes if dim not in self._reduced] + new
        if len(set(self.dims)) < len(self.dims):
            raise BadInput(f"the result would have the dimensions {self.dims}: give `by` another name")
        self.coords = {name: getattr(coordinate, "variable", coordinate) for name, coordinate in coords.items()
                       if not set(coordinate.dims) & set(self._reduced)} | (groups.coords if groups else {})
        self.names_in_file = None if not self.dims or len(new) > 1 else [
            str(new[0]) if axis == self._group_axis else "" if dim in self._reduced else str(dim)
            for axis, dim in enumerate(self._sizes)]

    def to_dataarray(self, parts: Iterable[Part], dtype: np.dtype | None, name: Hashable,
                     attrs: Mapping[str, Any]) -> "xarray.DataArray":
        """`dtype` is the field's, if that is known."""
        import xarray

        groups, whole = self._groups, None
        for lower, upper, values in parts:
            if whole is None:
                whole = np.empty([groups.count if groups and axis == self._group_axis else 1 if dim in self._reduced
                                  else length for axis, (dim, length) in enumerate(self._sizes.items())], values.dtype)
            whole[tuple(map(slice, lower, upper))] = array_of((lower, upper, values))
        assert whole is not None
        if self._how in ("min", "max"):
            whole = self._in_type_of_field(whole, whole.dtype if dtype is None else dtype)
        if self._how == "count" and not np.isnan(whole).any():
            whole = whole.astype(np.int64, copy=False)
        sizes = self._sizes | (dict(zip(groups.coords, groups.shape)) if groups else {})
        array = xarray.DataArray(whole.reshape([sizes[dim] for dim in self._unordered_dims]), self.coords,
                                 self._unordered_dims, name, dict(attrs))
        return array.transpose(*self.dims)

    def _in_type_of_field(self, extremes: np.ndarray, dtype: np.dtype) -> np.ndarray:
        """A group without cells has no extreme, so as in xarray it makes integers into floats."""
        if dtype.kind == "f" or not self.has_empty_groups():
            return extremes.astype(dtype, copy=False)
        extremes = extremes.astype(float)
        np.moveaxis(extremes, self._group_axis or 0, 0)[self._empty_groups] = np.nan
        return extremes

    def _may_have_empty_groups(self) -> bool:
        """Without reading lazy groups."""
        return self._groups.are_given if self._groups and self._groups.lazy is not None else self.has_empty_groups()

    def has_empty_groups(self) -> bool:
        return self._groups is not None and len(self._empty_groups) > 0

    @functools.cached_property
    def _empty_groups(self) -> np.ndarray:
        assert self._groups is not None
        lazy = self._groups.lazy
        met = self._groups.of_cell if lazy is None else _distinct(lazy.data)
        return np.setdiff1d(np.arange(self._groups.count), met)


def array_of(part: Part) -> np.ndarray:
    lower, upper, values = part
    return values.reshape(np.subtract(upper, lower))
