"""Which cells a reduction takes together: its argument `by`."""

import functools
import math
from collections.abc import Collection, Hashable, Mapping
from typing import TYPE_CHECKING, Any

import numpy as np

from . import _identity
from ._errors import BadInput

if TYPE_CHECKING:
    import xarray

_MAX_LOADED_CELLS = 1 << 22


def _is_left_to_workers(by: Any, dims: Collection[Hashable]) -> bool:
    """Groups that are lazy, and large or as large as the field, such as eddies or classes of density."""
    return by.chunks is not None and by.ndim > 1 and (set(by.dims) == set(dims) or by.size > _MAX_LOADED_CELLS)


def _as_dask(labels: Any) -> Any:
    """xarray would load whole what was opened without Dask."""
    is_in_file = labels.chunks is None and not getattr(labels.variable, "_in_memory", True)
    return labels.chunk("auto") if is_in_file and labels.size > _MAX_LOADED_CELLS else labels


def _with_lazy_groups(cells: "xarray.Dataset", by: Any) -> tuple["xarray.Dataset", Any]:
    """xarray leaves groups lazy only if it is told their labels, so find those, a chunk at a time."""
    import xarray

    cells = cells.assign_coords({name: _as_dask(one).variable for name, one in cells.coords.items() if one.ndim > 1})
    labels = cells.coords.get(by) if isinstance(by, str) else by
    if not isinstance(labels, xarray.DataArray) or (labels := _as_dask(labels)).chunks is None:
        return cells, by
    if not _is_left_to_workers(labels, cells.dims) or labels.dtype.kind not in "biuf" or labels.name in cells.dims:
        return (cells.assign_coords({by: labels.compute()}), by) if isinstance(by, str) else (cells, labels.compute())
    name, found = labels.name or "group", _distinct(labels.data)
    return cells.assign_coords({name: labels.variable}), {name: xarray.groupers.UniqueGrouper(labels=found)}


def _distinct(array: Any) -> np.ndarray:
    """The values of an array of Dask, apart from NaN, in order."""
    import dask

    found = np.unique(np.concatenate(dask.compute(*map(dask.delayed(np.unique), array.to_delayed().flat))))
    return found[found == found]


class Groups:
    """Has xarray's `groupby` say which cells belong together, without giving it the field's values."""

    def __init__(self, by: Any, sizes: Mapping[Hashable, int], coords: Mapping[Hashable, Any]) -> None:
        import xarray

        for dim, labels in getattr(by, "indexes", {}).items():
            if dim in coords and not labels.equals(coords[dim].to_index()):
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
        self.dims = [dim for dim in sizes if dim in codes.dims]
        self.is_lazy = _is_left_to_workers(codes, sizes)
        self.codes = codes.variable if self.is_lazy else codes.variable.compute()  # each cell's group, or -1
        self.coords = {one.name: xarray.Variable(one.name, one.full_index, one.unique_coord.attrs)
                       for one in grouped.groupers}
        self.shape = tuple(map(len, self.coords.values()))
        self.count = math.prod(self.shape)
        # Lazy codes are input of the job, and count in its fingerprint as that.
        self.identity = self.codes.dims, self.shape, self.is_lazy or _identity.checksum(
            np.ascontiguousarray(self.codes.values))

    @functools.cached_property
    def empty(self) -> np.ndarray:
        """The numbers of the groups that have no cells."""
        return np.setdiff1d(np.arange(self.count), _distinct(self.codes.data) if self.is_lazy else self.codes.values)
