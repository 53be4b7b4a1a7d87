"""Which cells a reduction takes together: its argument `by`, or the bins of a histogram."""

import dataclasses
import functools
import math
from collections.abc import Callable, Collection, Hashable, Mapping, Sequence
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from .._errors import BadInput
from .._reading import _maps, _threads
from .._reading._dask import repeatable
from .._reading._datasets import Variable
from .._reading._dimensions import is_same_coordinate, labels_of

if TYPE_CHECKING:
    import xarray

_MAX_LOADED_CELLS = 1 << 22
_MAX_CELLS_FOR_XARRAY = 1 << 16  # in memory; it would sort them, which takes longer than the reduction


class Classes(NamedTuple):
    """As bw::Classes: a variable, and either the edges of its bins or the values that are its labels."""

    variable: Any
    edges: Sequence[float] = ()
    labels: Sequence[float] = ()


@dataclasses.dataclass
class Groups:
    """It has either `codes`, which give each cell's group or -1, or `classes`."""

    sizes: dict[Hashable, int]  # of the dimensions along which they vary
    coords: dict[Hashable, Any]  # one for each dimension that they add to the result
    codes: Any = None
    classes: Sequence[Classes] = ()
    find_codes: Callable[[], Any] | None = None  # unless all are known to have cells, or the empty ones sum to 0
    are_bins_of_histogram: bool = False
    layers: Sequence[Hashable] = ()  # among `sizes`, but not the field's: along these, a cell is in several groups

    @property
    def result_sizes(self) -> dict[Hashable, int]:
        return {name: len(labels) for name, labels in self.coords.items()}

    @property
    def count(self) -> int:
        return math.prod(self.result_sizes.values())

    @property
    def are_read_by_blocks(self) -> bool:
        return self.codes is None or self.codes.chunks is not None

    def may_be_empty(self) -> bool:
        """Without reading what is left to the blocks."""
        return self.find_codes is not None and (self.are_read_by_blocks or len(self.empty) > 0)

    @functools.cached_property
    def empty(self) -> np.ndarray:
        """The numbers of the groups that have no cells."""
        numbers = np.arange(self.count)
        return np.setdiff1d(numbers, _distinct(self.find_codes())) if self.find_codes else numbers[:0]


def _distinct_in(values: np.ndarray) -> np.ndarray:
    """Neighbors are mostly equal, so it sorts only the first value of each run."""
    values = np.ma.compressed(values)
    return np.unique(np.append(values[:1], values[1:][values[1:] != values[:-1]]))


def _distinct(variable: Any) -> np.ndarray:
    """Its values apart from NaN, in order. It reads a part at a time."""
    if variable.chunks is not None:
        import dask

        with _threads.keeping_netcdf_open():
            parts = dask.compute(*map(dask.delayed(_distinct_in), repeatable(variable.data).to_delayed().flat))
    else:
        step = max(_MAX_LOADED_CELLS * len(variable) // variable.size, 1)
        parts = [_distinct_in(variable[first:first + step].values) for first in range(0, len(variable), step)]
    found = np.unique(np.concatenate(parts))
    return found[found == found]


def _is_left_to_workers(by: Any, dims: Collection[Hashable]) -> bool:
    """Groups that are large, or lazy and as large as the field, such as eddies or classes of density."""
    if getattr(by, "ndim", 0) < 2 or by.dtype.kind not in "biuf":
        return False
    return by.size > _MAX_LOADED_CELLS or (
        set(by.dims) == set(dims) and (by.chunks is not None or by.size > _MAX_CELLS_FOR_XARRAY))


def with_resamplers(by: Any) -> Any:
    """Makes a frequency, as in {"time": "MS"}, into what `groupby` takes."""
    from xarray.groupers import TimeResampler

    if not isinstance(by, Mapping):
        return by
    return {name: TimeResampler(one) if isinstance(one, str) else one for name, one in by.items()}


def names_of_groups(by: Any) -> list[str]:
    """Those of the variables that it groups by."""
    given = by if isinstance(by, (Mapping, list, tuple)) else [by]
    return [name for one in given if isinstance(name := getattr(one, "name", one), str)]


def names_of_labels(by: Any) -> list[str]:
    """Of those, the ones that give way to the result's labels. Bins get a name of their own."""
    from xarray.groupers import BinGrouper

    return [name for name in names_of_groups(by) if not (isinstance(by, Mapping) and isinstance(by[name], BinGrouper))]


def _with_labels(cells: "xarray.Dataset", by: Any) -> tuple["xarray.Dataset", Any]:
    """Finds the labels of groups that are left to the workers."""
    import xarray
    from xarray.groupers import UniqueGrouper

    labels = cells.coords.get(by) if isinstance(by, str) else by
    if not isinstance(labels, xarray.DataArray):
        return cells, by
    if _is_left_to_workers(labels, cells.dims) and labels.name not in cells.dims:
        name = labels.name or "group"
        return cells.assign_coords({name: labels.variable}), {name: UniqueGrouper(labels=_distinct(labels.variable))}
    if labels.chunks is None:
        return cells, by
    with _threads.keeping_netcdf_open():
        labels = repeatable(labels).compute()
    return (cells.assign_coords({by: labels}), by) if isinstance(by, str) else (cells, labels)


def _exact_floats(given: Any) -> np.ndarray | None:
    """None unless it is a list of numbers, so small that they also compare exactly with any integer."""
    numbers = np.asarray(given)
    if numbers.ndim != 1 or numbers.dtype.kind not in "biuf" or not numbers.size:
        return None
    floats = numbers.astype(float)
    return floats if ((abs(floats) < 2**53) | np.isinf(floats)).all() else None


def _classes_of(variable: Any, grouper: Any) -> Classes | None:
    """None if the engine has no such classes, and xarray must find each cell's."""
    from xarray.groupers import BinGrouper, UniqueGrouper

    if type(grouper) is UniqueGrouper and (labels := _exact_floats(grouper.labels)) is not None:
        return Classes(variable, labels=labels.tolist()) if len(np.unique(labels)) == len(labels) else None
    if type(grouper) is not BinGrouper or grouper.labels is not None or (edges := _exact_floats(grouper.bins)) is None:
        return None
    if len(edges) < 2 or (np.nextafter(edges[:-1], np.inf) >= edges[1:]).any():
        return None
    # The engine's bins have their lower edges, and the last has both. Those of pandas may have their upper ones.
    moved = slice(int(grouper.include_lowest), -1) if grouper.right else slice(-1, None)
    edges[moved] = np.nextafter(edges[moved], np.inf if grouper.right else -np.inf)
    return Classes(variable, edges=edges.tolist())


def _coords_of(grouped: Any) -> dict[Hashable, Any]:
    import xarray

    return {one.name: xarray.Variable(one.name, one.full_index, one.unique_coord.attrs) for one in grouped.groupers}


def _grouped_by_engine(cells: "xarray.Dataset", by: Any) -> Groups | None:
    """xarray only labels the groups, for which a few values will do."""
    import xarray

    if not isinstance(by, Mapping) or not by:
        return None
    classes = []
    coords: dict[Hashable, Any] = {}
    for name, grouper in by.items():
        variable = cells.coords.get(name)
        if not _is_left_to_workers(variable, cells.dims) or not (own := _classes_of(variable.variable, grouper)):
            return None
        name = variable.name  # which is "month" for "time.month"
        sample = xarray.Dataset(coords={name: ("_sample", np.asarray(own.edges or grouper.labels), variable.attrs)})
        coords |= _coords_of(sample.groupby({name: grouper}))
        classes.append(own)
    sizes = {dim: length for own in classes for dim, length in own.variable.sizes.items()}
    return Groups(sizes, coords, classes=classes, find_codes=lambda: cells.groupby(by).encoded.codes.variable)


def _grouped_by_xarray(cells: "xarray.Dataset", by: Any) -> Groups:
    grouped = cells.groupby(by)
    codes = grouped.encoded.codes.variable
    if codes.chunks is not None and not _is_left_to_workers(codes, cells.dims):
        with _threads.keeping_netcdf_open():
            codes = codes.compute()
    return Groups(dict(codes.sizes), _coords_of(grouped), codes, find_codes=lambda: codes)


def groups_of(by: Any, sizes: Mapping[Hashable, int], coords: Mapping[Hashable, Any], field: Any) -> Groups:
    """Those of xarray's `groupby`, which is not given the field's values. Raises BadInput."""
    import xarray

    for dim, labels in getattr(by, "indexes", {}).items():
        own = labels_of(field, dim) if isinstance(field, Variable) else None
        if (dim in coords and not labels.equals(coords[dim].to_index())) or (
                own is not None and len(own) == len(labels) and not is_same_coordinate(own, labels)):
            raise BadInput(f"the field cannot be grouped by that: they have different coordinates along {dim}, "
                           "so align them, as with by.reindex_like(field)")
    along_each = {f"_along_{axis}": (dim, np.zeros(length, bool))
                  for axis, (dim, length) in enumerate(sizes.items())}
    try:
        cells, groupers = _with_labels(xarray.Dataset(along_each, coords), with_resamplers(by))
        groups = _grouped_by_engine(cells, groupers) or _grouped_by_xarray(cells, groupers)
    except (AssertionError, AttributeError, KeyError, TypeError, ValueError) as error:
        reason = f"its coordinates are {list(coords)}" if isinstance(error, KeyError) else error
        what = by if isinstance(by, str) else "that"
        raise BadInput(f"the field cannot be grouped by {what}: {reason}") from None
    groups.layers = [dim for dim in groups.sizes if dim not in sizes and isinstance(by, Mapping)]
    sizes = dict(sizes) | {dim: groups.sizes[dim] for dim in groups.layers}
    if any(sizes.get(dim) != length for dim, length in groups.sizes.items()):
        raise BadInput(f"`by` has the sizes {groups.sizes}, but the field {dict(sizes)}")
    _maps.refuse_other_cells({"the field": field, "`by`": by})
    groups.sizes = {dim: length for dim, length in sizes.items() if dim in groups.sizes}
    if not isinstance(by, Mapping) and len(groups.coords) == 1 and groups.are_read_by_blocks:
        groups.find_codes = None  # the labels were found in the cells
    return groups
