"""Checks the fields of a call, and matches them by the names of their dimensions."""

import functools
import os
from collections.abc import Container, Hashable, Mapping
from typing import Any

import numpy as np

from .._plans import _fields, _sources
from .._reading import _input, _maps
from .._writing import _outputs
from .._writing._attribute_rules import without_storage
from .._reading._adjacency import Adjacency
from .._reading._datasets import Variable
from .._reading._description import surplus_dims
from .._reading._dimensions import is_reordered, is_same_coordinate, labels_of, names_of, stored_labels
from .._errors import BadInput
from .._reading._packing import has_unmasked_land

MAX_DIMS = 4


def _without_mask(array: Any) -> Any:
    """xarray would drop the mask of a variable of netCDF4, and round the integers of other masked arrays."""
    if np.ma.isMaskedArray(getattr(array, "_meta", None)):
        dtype = _sources.type_of(array)
        convert = _fields.rounded if array.dtype.kind == "f" else _fields.exactly
        return array.map_blocks(lambda chunk: _fields.exactly(convert(_fields.unmasked(chunk), dtype), dtype),
                                dtype=dtype, meta=np.empty((0,) * array.ndim, dtype))
    is_masked = np.ma.isMaskedArray(array) or type(array).__module__.startswith("netCDF4")
    return _fields.unmasked(array[...]) if is_masked else array


def refuse_unmasked_land(field: Any, name: str) -> None:
    if has_unmasked_land(field):
        raise BadInput(f"xarray has not masked the land of {name}, as it does not match the fill value, so land would "
                       "count as a value: mask it with .where(), or open it with bw.open. If it has no land, call "
                       ".drop_encoding()")


def _checked(field: Any, name: str) -> Any:
    if hasattr(field, "data_vars"):
        raise BadInput(f"{name} is a Dataset: pick one of its variables, which are {list(field.data_vars)}")
    if not isinstance(field, Variable) and not hasattr(field, "coords"):
        if not hasattr(field, "shape") and not isinstance(field, (int, float)):
            raise BadInput(f"{name} must be an xarray.DataArray, and not a {type(field).__name__}")
        import xarray

        field = xarray.DataArray(_without_mask(field))
    _sources.working_type(field.dtype, name)
    refuse_unmasked_land(field, name)
    if len(set(field.dims)) < len(field.dims):
        raise BadInput(f"{name} has a dimension twice: {field.dims}")
    return field


def _is_bare(given: Any, checked: Any, is_beside_file: bool) -> bool:
    """Whether xarray has made up the names of its dimensions, as for an array of NumPy, Dask, netCDF4 or Zarr.

    Those that it made up for a DataArray are kept, unless they would have to match the names in a file.
    """
    is_made_up = checked.dims == tuple(f"dim_{axis}" for axis in range(len(checked.dims)))
    may_be_renamed = not isinstance(getattr(given, "dims", None), tuple) or (
        is_beside_file and hasattr(checked, "rename"))
    return bool(checked.dims) and is_made_up and may_be_renamed


def _named(given: Mapping[str, Any]) -> dict[str, Any]:
    """The fields, once checked. An array keeps the names that its file has. One without any is matched to the last
    axes of the others, as in NumPy."""
    fields = {name: _checked(field, name) for name, field in given.items()}
    stored = {name: dims for name, field in given.items()
              if _has_stored_names(field) and (dims := names_of(field)) and len(set(dims)) == len(dims)}
    bare = [name for name in fields if _is_bare(given[name], fields[name], is_beside_file=bool(stored))]
    unnamed = [name for name in bare if name not in stored]
    if unnamed and any(not str(dim).startswith("dim_") for field in fields.values() for dim in field.dims):
        raise BadInput(f"{unnamed[0]} is a NumPy array or the like, but fields are matched by the names of their "
                       "dimensions: pass a DataArray, such as other.copy(data=array)")
    widest = max(fields, key=lambda name: (len(fields[name].dims), name not in unnamed))
    grid = stored.get(widest, fields[widest].dims)
    if widest in unnamed and stored:
        raise BadInput(f"{widest} has no names for its dimensions, but {next(iter(stored))} has: pass a DataArray")
    for name in bare:
        dims = stored.get(name) or grid[-fields[name].ndim:]
        if widest in stored and len(dims) == len(grid) and all(a == b or (a not in grid and b not in dims)
                                                               for a, b in zip(dims, grid)):
            dims = grid  # as in `block.read`, "x" and "x_face" stand for one axis
        fields[name] = fields[name].rename({old: new for old, new in zip(fields[name].dims, dims) if old != new})
    return fields


def _has_stored_names(given: Any) -> bool:
    return type(given).__module__.startswith(("netCDF4", "zarr")) and names_of(given) is not None


def _labels_as_given(given: Any, named: Any, dim: Hashable) -> Any:
    if _has_stored_names(given):
        return stored_labels(given, names_of(given)[named.dims.index(dim)])
    return labels_of(named, dim)


def _are_dates_against(labels: Any, numbers: np.ndarray) -> bool:
    """The numbers that a file has for its dates rise with them."""
    labels = np.asarray(labels)
    if len(labels) < 2 or not (labels.dtype.kind in "Mm" or hasattr(labels[0], "calendar")):
        return False
    return any((dates[1:] > dates[:-1]).all() and (own[1:] < own[:-1]).all()
               for dates, own in ((labels, numbers), (labels[::-1], numbers[::-1])))


class Fields(Mapping[str, Any]):
    """Fields that are known to match, and the grid to which they broadcast.

    Its dimensions are in the order of the first field that has them all, or else in the order in
    which they first appear. The keys are what messages call the fields. Raises BadInput.
    `named` are the dimensions that the call names, which are the last to be left out as surplus.
    With `has_any_rank`, none is left out, and the caller lays them on the engine's axes.
    """

    def __init__(self, fields: Mapping[str, Any], named: Container[Hashable] = (), has_any_rank: bool = False) -> None:
        self._fields = _named(fields)
        sizes = self._matched_sizes()
        whole = [field for field in self.values() if len(field.dims) == len(sizes)]
        self._all_dims = tuple(whole[0].dims if whole else sizes)
        self.surplus: list[Hashable] = []
        """The dimensions of length 1 that are left out, since there are too many otherwise."""
        if len(sizes) > MAX_DIMS and not has_any_rank:
            in_order = {dim: sizes[dim] for dim in self._all_dims}
            self.surplus = (surplus_dims(in_order | {dim: 2 for dim in in_order if dim in named}, self.coords)
                            or surplus_dims(in_order, self.coords))
        for name, field in self.items() if self.surplus else ():
            self._fields[name] = field.isel(**{dim: 0 for dim in self.surplus if dim in field.dims})
        self.dims: tuple[Hashable, ...] = tuple(dim for dim in self._all_dims if dim not in self.surplus)
        self.sizes: dict[Hashable, int] = {dim: sizes[dim] for dim in self.dims}
        self.shape: tuple[int, ...] = tuple(self.sizes.values())
        if not self.dims or (len(self.dims) > MAX_DIMS and not has_any_rank):
            raise BadInput(f"a field has 1 to {MAX_DIMS} dimensions, and not {len(self.dims)}: {self.dims}")
        if 0 in self.shape:
            raise BadInput(f"{next(iter(self))} has no cells: its sizes are {self.sizes}")
        _maps.refuse_other_cells(self)
        self._check_order_in_files(fields)
        self.reader = _input.Input()

    def __getitem__(self, name: str) -> Any:
        return self._fields[name]

    def __iter__(self) -> Any:
        return iter(self._fields)

    def __len__(self) -> int:
        return len(self._fields)

    def _matched_sizes(self) -> dict[Hashable, int]:
        sizes: dict[Hashable, tuple[str, int]] = {}
        labels: dict[Hashable, tuple[str, Any]] = {}
        for name, field in self.items():
            for dim, length in field.sizes.items():
                other, its_length = sizes.setdefault(dim, (name, length))
                if length != its_length:
                    raise BadInput(f"{name} has {length} cells along {dim}, but {other} has {its_length}")
                if len(self) > 1 and (own := labels_of(field, dim)) is not None:
                    other, its_labels = labels.setdefault(dim, (name, own))
                    if not is_same_coordinate(its_labels, own):
                        raise BadInput(f"{name} and {other} have different coordinates along {dim}: in xarray, align "
                                       f"them, or call .drop_vars({dim!r}) on one to match their cells by position")
        return {dim: length for dim, (_, length) in sizes.items()}

    def _check_order_in_files(self, given: Mapping[str, Any]) -> None:
        """A variable of netCDF4 or Zarr cannot drop its coordinates, so it may have others, such as a later day's."""
        bare = [name for name in self if _has_stored_names(given[name])]
        for name in bare if len(self) > 1 else ():
            for dim in self[name].dims:
                if (own := _labels_as_given(given[name], self[name], dim)) is None:
                    continue
                for other in (other for other in self if other != name and dim in self[other].dims):
                    theirs = _labels_as_given(given[other], self[other], dim)
                    if theirs is not None and (is_reordered(theirs, own) or _are_dates_against(theirs, own)):
                        raise BadInput(f"{name} and {other} have their {dim} in different orders: open them with "
                                       "xarray, and call .reindex_like(other) on one")

    def axis(self, dim: Hashable, argument: str = "dim") -> int:
        """Raises BadInput, which names the argument, if there is no such dimension."""
        if not isinstance(dim, Hashable) or dim not in self.dims:
            raise BadInput(f"`{argument}` names {dim!r}, which is no dimension of the field; "
                           f"choose from: {', '.join(map(str, self.dims))}")
        return self.dims.index(dim)

    def check_names(self, **arguments: Any) -> None:
        """Of arguments that name dimensions, such as `periodic="lon"` and `blocks={"time": 4}`."""
        for argument, dims in arguments.items():
            for dim in _input.names_in(dims) if argument != "blocks" or isinstance(dims, Mapping) else ():
                self.axis(dim, argument)

    def restored(self, result: Any, without: Container[Hashable] = ()) -> Any:
        """A DataArray with the surplus dimensions again, but for those that it has been reduced along."""
        for dim in self.surplus:
            if dim in without:
                result = result.drop_vars(dim, errors="ignore")
                continue
            earlier = self._all_dims[:self._all_dims.index(dim)]
            result = result.expand_dims(dim, max((result.dims.index(one) + 1 for one in earlier if one in result.dims),
                                                 default=0))
        return result

    @functools.cached_property
    def adjacency(self) -> Adjacency:
        return Adjacency(self.values(), next(iter(self.values())))

    @property
    def coords(self) -> dict[Hashable, Any]:
        """Of all the fields. Where they differ, the earlier field's."""
        coords: dict[Hashable, Any] = {}
        for field in self.values():
            for name, coordinate in getattr(field, "coords", {}).items():
                coords.setdefault(name, coordinate)
        return coords

    @property
    def attrs(self) -> dict[str, Any]:
        """Those of the first field that also hold for a result."""
        return without_storage(next(iter(self.values())).attrs)

    def chunk_boundaries(self) -> list[list[int]]:
        """Along the grid's axes, those of the first field that spans it and is not free to divide."""
        for field in self.values():
            if set(field.dims) == set(self.dims) and (boundaries := self.reader.chunk_boundaries(field)):
                return [boundaries[field.dims.index(dim)] for dim in self.dims]
        return []

    @staticmethod
    def check_output(path: Any) -> None:
        if not isinstance(path, (str, os.PathLike)) or not os.fspath(path).rstrip("/").endswith((".nc", ".zarr")):
            raise BadInput(f"`output` must be a path that ends in .zarr or .nc, and not {path!r}")
        target = os.path.realpath(_outputs.absolute(path))
        if "://" not in os.fspath(path) and not os.path.isdir(os.path.dirname(target)):
            raise BadInput(f"cannot write {os.fspath(path)}: there is no folder {os.path.dirname(target)}")
