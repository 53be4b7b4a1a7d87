"""Checks the fields of a call, and matches them by the names of their dimensions."""

import os
from collections.abc import Hashable, Mapping
from typing import Any

import numpy as np

from . import _fields, _input, _outputs, _sources
from ._datasets import Variable
from ._dimensions import is_same_coordinate, labels_of
from ._errors import BadInput
from ._packing import has_unmasked_land

MAX_DIMS = 4

# These describe how the input was stored, and would make a reader change the output's values.
_STORAGE_ATTRIBUTES = {"_Encoding", "_FillValue", "_Unsigned", "actual_range", "add_offset", "coordinates", "dtype",
                       "missing_value", "scale_factor", "valid_max", "valid_min", "valid_range"}


def without_epoch(attrs: Mapping[str, Any]) -> dict[str, Any]:
    """For labels, counts and the like, which xarray would read as dates if they had "days since 2000" as units."""
    is_dates = "since" in str(attrs.get("units"))
    return {name: value for name, value in attrs.items() if not (is_dates and name in ("units", "calendar"))}


def _without_mask(array: Any) -> Any:
    """xarray would drop the mask of a variable of netCDF4, and round the integers of other masked arrays."""
    if np.ma.isMaskedArray(getattr(array, "_meta", None)):
        dtype = _sources.type_of(array)
        return array.map_blocks(lambda chunk: _fields.exactly(_fields.unmasked(chunk), dtype), dtype=dtype,
                                meta=np.empty((0,) * array.ndim, dtype))
    is_masked = np.ma.isMaskedArray(array) or type(array).__module__.startswith("netCDF4")
    return _fields.unmasked(array[...]) if is_masked else array


def _checked(field: Any, name: str) -> Any:
    if hasattr(field, "data_vars"):
        raise BadInput(f"{name} is a Dataset: pick one of its variables, which are {list(field.data_vars)}")
    if not isinstance(field, Variable) and not hasattr(field, "coords"):
        if not hasattr(field, "shape") and not isinstance(field, (int, float)):
            raise BadInput(f"{name} must be an xarray.DataArray, and not a {type(field).__name__}")
        import xarray

        field = xarray.DataArray(_without_mask(field))
    _sources.working_type(field.dtype, name)
    if has_unmasked_land(field):
        raise BadInput(f"xarray has not masked the land of {name}, as it does not match the fill value, so land would "
                       "count as a value: mask it with .where(), or open it with bw.open. If it has no land, call "
                       ".drop_encoding()")
    if len(set(field.dims)) < len(field.dims):
        raise BadInput(f"{name} has a dimension twice: {field.dims}")
    return field


class Fields(Mapping[str, Any]):
    """Fields that are known to match, and the grid to which they broadcast.

    Its dimensions are in the order of the first field that has them all, or else in the order in
    which they first appear. The keys are what messages call the fields. Raises BadInput.
    """

    def __init__(self, fields: Mapping[str, Any]) -> None:
        self._fields = {name: _checked(field, name) for name, field in fields.items()}
        unnamed = [name for name, field in fields.items() if isinstance(field, np.ndarray) and field.ndim > 0]
        if unnamed and any(not str(dim).startswith("dim_") for field in self.values() for dim in field.dims):
            raise BadInput(f"{unnamed[0]} is a NumPy array, but fields are matched by the names of their dimensions: "
                           "pass a DataArray, such as other.copy(data=array)")
        sizes = self._matched_sizes()
        whole = [field for field in self.values() if len(field.dims) == len(sizes)]
        self.dims: tuple[Hashable, ...] = tuple(whole[0].dims if whole else sizes)
        self.sizes: dict[Hashable, int] = {dim: sizes[dim] for dim in self.dims}
        self.shape: tuple[int, ...] = tuple(self.sizes.values())
        if not 1 <= len(self.dims) <= MAX_DIMS:
            raise BadInput(f"a field has 1 to {MAX_DIMS} dimensions, and not {len(self.dims)}: {self.dims}")
        if 0 in self.shape:
            raise BadInput(f"{next(iter(self))} has no cells: its sizes are {self.sizes}")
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
        first = next(iter(self.values()))
        return {name: value for name, value in first.attrs.items() if name not in _STORAGE_ATTRIBUTES}

    def chunk_boundaries(self) -> list[list[int]]:
        """Along the grid's axes, those of the first field that spans it and is not free to divide."""
        for field in self.values():
            if len(field.dims) == len(self.dims) and (boundaries := self.reader.chunk_boundaries(field)):
                return [boundaries[field.dims.index(dim)] for dim in self.dims]
        return []

    def check_output(self, path: Any) -> None:
        if not isinstance(path, (str, os.PathLike)) or not os.fspath(path).rstrip("/").endswith((".nc", ".zarr")):
            raise BadInput(f"`output` must be a path that ends in .zarr or .nc, and not {path!r}")
        target = os.path.realpath(_outputs.absolute(path))
        if "://" not in os.fspath(path) and not os.path.isdir(os.path.dirname(target)):
            raise BadInput(f"cannot write {os.fspath(path)}: there is no folder {os.path.dirname(target)}")
