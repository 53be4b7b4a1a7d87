"""Finds the files that hold just a given Dataset, so that the census can read it where it lies.

That is so of one that `open_dataset`, `open_mfdataset` or `open_zarr` gave, and that was not changed.
Telling looks at xarray's and Dask's private parts, so whatever is not recognised counts as changed.
"""

import contextlib
import os
from collections.abc import Collection
from typing import Any

import numpy as np

from .._reading import _versions
from ._census_description import VELOCITIES, dates_beside_axes, open_file, used_names
from .._reading._lazy import NOT_RECOGNISED, require
from .._reading._packing import is_packed_alike
from .._reading._references import SCHEME
from .._reading._xarray import _array_in_file

_DECODERS = {"ImplicitToExplicitIndexingAdapter", "MemoryCachedArray", "CopyOnWriteArray",
             "LazilyIndexedArray", "_ElementwiseFunctionArray", "NativeEndiannessArray"}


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
    require(stored_name == name and not path.startswith(SCHEME))  # those are known only array by array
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
            require(len(steps) < 3)  # a chunk that was persisted on a cluster depends on itself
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


def _is_decoded_alike(ours: Any, theirs: Any) -> bool:
    """Not if the script has corrected an attribute before `decode_cf`, or has dropped the encoding."""
    return is_packed_alike(ours.attrs | ours.encoding, theirs.attrs | theirs.encoding)


def _is_joined(name: str, ours: Any, paths: list[str]) -> bool:
    """Whether these files have the values of a scalar or of one axis, one part after another."""
    def flat(variable: Any) -> Any:
        return variable.to_base_variable().set_dims(ours.dims or "_") if variable.ndim == 0 else variable

    start = 0
    for path in paths:
        with open_file(path) as file:
            part = flat(file.variables[name])
            if not part.equals(flat(ours)[start:start + part.size]):
                return False
            start += part.size
    return start == ours.size


def _grid_mappings(dataset: Any, field: str) -> dict[Any, Any]:
    """The attributes of each variable that may be the field's."""
    named = _grid_mapping_of(dataset.variables[field]).replace(":", " ").split()
    return {name: one.attrs for name, one in dataset.variables.items()
            if one.ndim < 2 and (name in named or "grid_mapping_name" in one.attrs)}


def _grid_mapping_of(variable: Any) -> str:
    return str((variable.encoding | variable.attrs).get("grid_mapping") or "")


def _has_attributes(file: Any, name: str, attrs: dict[Any, Any]) -> bool:
    return name in file.variables and file.variables[name].attrs.keys() == attrs.keys() and all(
        np.array_equal(value, attrs[key]) for key, value in file.variables[name].attrs.items())


def _find_files(dataset: Any, named: Collection[str]) -> list[str]:
    used = used_names(dataset, named)
    lazy = {name: _files_behind(dataset.variables[name], name)
            for name in used if not dataset.variables[name]._in_memory}
    paths = list(dict.fromkeys(path for files in sorted(lazy.values(), key=len, reverse=True) for path in files))
    fields = [name for name in used if name in named or VELOCITIES.fullmatch(name)]
    with contextlib.ExitStack() as stack:
        files = {path: stack.enter_context(open_file(path)) for path in {files[0] for files in lazy.values()}}
        for file in files.values():
            require(set(used_names(file, named)) <= set(used))
        for name in used:
            ours = dataset.variables[name]
            holders = [path for path in paths if path in files and name in files[path].variables]
            require(holders)
            theirs = files[holders[0]].variables[name]
            require(theirs.dims == ours.dims[ours.ndim - theirs.ndim:])
            require(all(ours.attrs.get(key) == theirs.attrs.get(key)
                        for key in ("units", "Unit", "standard_name", "long_name", "axis", "positive")))
            if name in lazy:
                # The census joins a field over every file that has it, and takes all else from the first.
                require(set(holders) <= set(lazy[name]) if name in fields else holders[0] == lazy[name][0])
                require(lazy[name] == [path for path in paths if path in lazy[name]])
                require(_is_decoded_alike(ours, theirs) and _grid_mapping_of(ours) == _grid_mapping_of(theirs))
            elif ours.dims == (name,) and theirs.shape[0] < ours.size:
                along = [lazy[other] for other in lazy if name in dataset.variables[other].dims]
                require(_is_joined(name, ours, max(along, key=len)))
            else:
                require(theirs.equals(ours))
        for name, attrs in (item for field in fields for item in _grid_mappings(dataset, field).items()):
            require(any(_has_attributes(file, name, attrs) for file in files.values()))
        deepest = max((dataset.variables[name].ndim for name in fields), default=0)  # a mask needs no dates
        moving = [name for name in fields if dataset.variables[name].ndim == deepest]
        for name, ours in dates_beside_axes(dataset, moving).items():
            if name not in used:
                series = max((one for one in lazy.values() if name in files[one[0]].variables), key=len, default=[])
                require(series and (name in dataset.coords) == (name in files[series[0]].coords))
                require(_is_joined(name, ours, series))
    return paths


def files_of(dataset: Any, named: Collection[str]) -> list[str] | None:
    """The files that hold just this Dataset, or None. `named` are the variables that options name."""
    if _versions.untested():
        return None
    with contextlib.suppress(OSError, *NOT_RECOGNISED):
        return _find_files(dataset, named) or None
    return None
