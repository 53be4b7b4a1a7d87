"""Turns an xarray Dataset into files for `blockwork census`.

A Dataset that is just its files, as `open_dataset`, `open_mfdataset` and `open_zarr` give it, is read
where it lies. One that was sliced, computed or changed is copied, a slice at a time. Telling the two
apart looks at xarray's and dask's private parts, so whatever is not recognized counts as changed.
"""

import contextlib
import os
import re
import warnings
from collections.abc import Collection
from typing import Any

import numpy as np

from ._lazy import NOT_RECOGNISED, require
from ._xarray import _array_in_file

# The names that the census looks for by itself: see docs/spec/grids.md.
_VELOCITIES = re.compile("[uv](|o|oce)|vozocrtx|vomecrty|[UV](|VEL)")
_COORDINATES = re.compile("(?i:.*(lon|lat).*)|[xy]_rho|glamt|gphit|XC|YC")

_DECODERS = {"ImplicitToExplicitIndexingAdapter", "MemoryCachedArray", "CopyOnWriteArray",
             "LazilyIndexedArray", "_ElementwiseFunctionArray", "NativeEndiannessArray"}

# The attributes that say what the stored numbers mean. xarray moves them to `encoding` as it decodes.
_PACKING = ("_FillValue", "missing_value", "scale_factor", "add_offset")


def _is_coordinate(name: Any, variable: Any) -> bool:
    units = str(variable.attrs.get("units", "")).lower()
    if re.match("degrees?[_ ]?[en]", units):
        return True
    return bool(_COORDINATES.fullmatch(str(name))) and bool(re.fullmatch("|degrees?|k?m|(kilo)?met.*", units))


def _used_names(dataset: Any, named: Collection[str]) -> list[str]:
    """The variables that can bear on the catalog."""
    return [name for name, variable in dataset.variables.items()
            if name in named or variable.dims == (name,) or _VELOCITIES.fullmatch(str(name))
            or _is_coordinate(name, variable)]


def _file_behind(array: Any, name: str) -> tuple[str, tuple[int, ...]]:
    """The path and shape, if the array is all of one file's variable of that name."""
    while type(array).__name__ in _DECODERS:
        if hasattr(array, "key"):
            require(all(isinstance(part, slice) and part.indices(size) == (0, size, 1)
                        for part, size in zip(array.key.tuple, array.array.shape, strict=True)))
        array = array.array
    path, stored_name = _array_in_file(array)
    if stored_name is None:  # an array of a Zarr store
        path, stored_name = os.path.split(path)
    require(stored_name == name)
    return path, array.shape


def _files_behind(variable: Any, name: str) -> list[str]:
    """In order, if the variable is their variables of that name, joined along its first axis."""
    if variable.chunks is None:
        return [_file_behind(variable._data, name)[0]]
    graph = variable.data.dask
    needs = graph.get_all_dependencies()
    roots = []
    for chunk in range(len(variable.chunks[0])):
        key, steps = (variable.data.name, chunk) + (0,) * (variable.ndim - 1), []
        while needs[key]:
            steps.append(key[0].split("-")[0])
            (key,) = needs[key]
        roots += [key] if key not in roots[-1:] else []
        is_stacked = graph[key].ndim < variable.ndim  # on a new axis, which `getitem` adds
        require(steps in ([["concatenate", "getitem", "open_dataset"]] if is_stacked else
                          [["open_dataset"], ["concatenate", "open_dataset"]]))
    paths, shapes = zip(*(_file_behind(graph[root], name) for root in roots))
    shapes = [(1,) * (variable.ndim - len(shape)) + shape for shape in shapes]
    require(sum(shape[0] for shape in shapes) == variable.shape[0])
    require({shape[1:] for shape in shapes} == {variable.shape[1:]})
    return list(paths)


def _open(path: str) -> Any:
    import xarray

    return xarray.open_dataset(path, engine="zarr" if os.path.isdir(path) else None)


def _is_decoded_alike(ours: Any, theirs: Any) -> bool:
    """Not if the script has corrected an attribute before `decode_cf`, or if only xarray heeds one."""
    mine, stored = ours.attrs | ours.encoding, theirs.attrs | theirs.encoding
    keys = [key for key in _PACKING if ours.encoding or key in mine]  # `drop_encoding` changes no value
    return "_Unsigned" not in mine | stored and all(
        np.array_equal(mine.get(key, []), stored.get(key, []), equal_nan=True) for key in keys)


def _is_joined_axis(axis: Any, paths: list[str]) -> bool:
    """Whether these files have the coordinate's values, one part after another."""
    start = 0
    for path in paths:
        with _open(path) as file:
            part = file.variables[axis.dims[0]]
            if not part.equals(axis[start:start + part.size]):
                return False
            start += part.size
    return start == axis.size


def _find_files(dataset: Any, named: Collection[str]) -> list[str]:
    used = _used_names(dataset, named)
    lazy = {name: _files_behind(dataset.variables[name], name)
            for name in used if not dataset.variables[name]._in_memory}
    paths = list(dict.fromkeys(path for files in sorted(lazy.values(), key=len, reverse=True) for path in files))
    with contextlib.ExitStack() as stack:
        files = {path: stack.enter_context(_open(path)) for path in {files[0] for files in lazy.values()}}
        for file in files.values():
            require(set(_used_names(file, named)) <= set(used))
        for name in used:
            ours = dataset.variables[name]
            holders = [path for path in paths if path in files and name in files[path].variables]
            require(holders)
            theirs = files[holders[0]].variables[name]
            require(theirs.dims == ours.dims[ours.ndim - theirs.ndim:])
            require(all(ours.attrs.get(key) == theirs.attrs.get(key) for key in ("units", "standard_name")))
            if name in lazy:
                # The census joins a field over every file that has it, and takes all else from the first.
                is_field = name in named or _VELOCITIES.fullmatch(name)
                require(set(holders) <= set(lazy[name]) if is_field else holders[0] == lazy[name][0])
                require(lazy[name] == [path for path in paths if path in lazy[name]])
                require(_is_decoded_alike(ours, theirs))
            elif ours.dims == (name,) and theirs.shape[0] < ours.size:
                along = [lazy[other] for other in lazy if name in dataset.variables[other].dims]
                require(_is_joined_axis(ours, max(along, key=len)))
            else:
                require(theirs.equals(ours))
    return paths


def files_of(dataset: Any, named: Collection[str]) -> list[str] | None:
    """The files that hold just this Dataset, or None. `named` are the variables that options name."""
    with contextlib.suppress(OSError, *NOT_RECOGNISED), warnings.catch_warnings():
        warnings.simplefilter("ignore")  # whatever opening them has to say, it has said once
        return _find_files(dataset, named) or None
    return None


def copy_to_file(dataset: Any, named: Collection[str], path: str | os.PathLike) -> None:
    """Writes the variables that the census may use as NetCDF, with little of them in memory."""
    import netCDF4
    import xarray

    used = _used_names(dataset, named)
    axes = [name for name in used if dataset.variables[name].dims == (name,)]
    dataset.reset_coords()[axes].drop_encoding().to_netcdf(path, engine="netcdf4")
    with netCDF4.Dataset(path, "a") as file:
        for name in used:
            variable = dataset.variables[name]
            if name in axes or variable.dtype.kind not in "fiub":
                continue
            if "_Unsigned" in variable.attrs:  # which the census does not heed
                variable = xarray.conventions.decode_cf_variable(name, variable)
            if variable.ndim == 3 and _is_coordinate(name, variable):
                variable = variable[0]  # `open_mfdataset` repeats it along time
            coordinates = [other for other in dataset[name].coords if other in used and other not in axes]
            _copy(variable, file, name, variable.encoding.get("coordinates") or " ".join(coordinates))


def _copy(variable: Any, file: Any, name: str, coordinates: str) -> None:
    for axis, size in variable.sizes.items():
        if axis not in file.dimensions:
            file.createDimension(axis, size)
    dtype = "i1" if variable.dtype.kind == "b" else variable.dtype.newbyteorder("=")
    stored = file.createVariable(name, dtype, variable.dims, fill_value=variable.attrs.get("_FillValue", False))
    stored.set_auto_maskandscale(False)
    kept = ("units", "Unit", "standard_name", "scale_factor", "add_offset", "missing_value", "coordinates")
    stored.setncatts({"coordinates": coordinates} | {key: variable.attrs[key] for key in kept if key in variable.attrs})
    max_cells = 1 << 26
    leading = next((n for n in range(variable.ndim) if np.prod(variable.shape[n:]) <= max_cells), 0)
    for index in np.ndindex(variable.shape[:leading]):
        stored[index or ...] = variable[index].values
