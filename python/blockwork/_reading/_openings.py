"""`open_dataset`, and the stamps of the coordinates with which xarray has opened its arrays."""

import functools
import glob
import importlib.util
import os
import weakref
from collections.abc import Callable
from typing import TYPE_CHECKING, Any

from .._errors import BadInput
from .._fingerprint._identity import stacks_under
from . import _age, _stamps
from ._retries import repeated
from ._stored_labels import Labels, decodings, holds_dates, is_equal
from ._vouched import version_of_labels
from ._xarray import Files, name_of

if TYPE_CHECKING:
    import xarray

# For each opening, by the group and the name of a coordinate, its length and its version.
_stamps_by_opening: dict[int, dict[tuple[Any, str], tuple[int, Any]]] = {}


def is_zarr(leaf: Any) -> bool:
    return type(leaf).__name__ == "ZarrArrayWrapper"


def leaves_of(lazy: Any) -> list[Any]:
    return [stack[-1] for stack in stacks_under(lazy)]


def _opening_of(leaf: Any) -> tuple[Any, Any]:
    """An object that xarray makes anew each time that it opens a file, and the group in that."""
    return (leaf._array, None) if is_zarr(leaf) else (leaf.datastore._manager, getattr(leaf.datastore, "_group", None))


def stamp(labels: Labels) -> None:
    """For labels that are known to be those with which their array was opened."""
    opening, group = _opening_of(labels.leaf)
    if id(opening) not in _stamps_by_opening:
        weakref.finalize(opening, functools.partial(_stamps_by_opening.pop, id(opening), None))
    _stamps_by_opening.setdefault(id(opening), {})[group, labels.name] = (
        labels.length, version_of_labels(labels.stored, labels.length))


def matches_stamp(labels: Labels) -> bool | None:
    """None if there is no stamp."""
    opening, group = _opening_of(labels.leaf)
    known = _stamps_by_opening.get(id(opening), {}).get((group, labels.name))
    return known and known[1] == version_of_labels(labels.stored, known[0])


def _stamped(dataset: "xarray.Dataset") -> "xarray.Dataset":
    """Of one file or store, as xarray has just opened it."""
    files, stored = Files(), dict[str, _stamps.Coordinate | None]()
    for variable in dataset.variables.values():
        for leaf in filter(name_of, leaves_of(variable._data)):
            path = str(name_of(leaf))
            # Maps of coordinates are large, and the age of an old file says as much.
            names = [*files.dims_of(leaf), *(
                name for name in files.listed_coordinates(leaf)
                if getattr(dataset.variables.get(name), "ndim", 0) < 2 or not _age.is_old(path))]
            for name in names:
                is_new = name not in stored
                if is_new:
                    stored[name] = repeated(functools.partial(
                        _stamps.coordinates_beside, leaf._array if is_zarr(leaf) else leaf, [name])).get(name)
                if found := stored[name]:
                    stamp(labels := Labels(leaf, path, name, found, dataset.sizes.get(name, found.cells.size)))
                    if is_new and name in dataset.indexes:
                        _refuse_other(dataset[name], labels)
    return dataset


def _refuse_other(ours: Any, labels: Labels) -> None:
    if not any(labels in theirs and is_equal(ours.values, theirs[labels], holds_dates(ours))
               for theirs in decodings(ours, [labels])):
        raise BadInput(f"{labels.path} was replaced while xarray was opening it, as its coordinate {labels.name!r} "
                       "shows: open it again")


def open_dataset(paths: Any, preprocess: Callable[["xarray.Dataset"], "xarray.Dataset"] | None = None,
                 **options: Any) -> "xarray.Dataset":
    """Opens files or stores with xarray, and notes their coordinates, so that a call can tell if one is replaced.

    A call needs this for a file that is newer than your process, if the array has lost or changed some of its
    coordinates, as after `resample`, `rename` or `mean`.

    Args:
        paths: whatever `xarray.open_dataset` takes; or a list or a pattern, which go to `xarray.open_mfdataset`.
        preprocess: is applied to each file's Dataset, as in `xarray.open_mfdataset`.
        options: those of that function. If Dask is installed, `chunks` is `{}` by default, so that arithmetic is lazy.
            A Zarr store needs `engine="zarr"`, unless it is a folder or its name ends in .zarr.

    Returns:
        The `xarray.Dataset`.

    Example:
        >>> import blockwork as bw, xarray as xr
        >>> _ = bw.compute(xr.DataArray([20., 22., 27.], {"day": [1, 2, 3]}, name="sst"), "days.zarr")
        >>> float(bw.compute(bw.open_dataset("days.zarr").sst.mean("day")))
        23.0
    """
    import xarray

    def prepared(dataset: "xarray.Dataset") -> "xarray.Dataset":
        return preprocess(_stamped(dataset)) if preprocess else _stamped(dataset)

    is_path = isinstance(paths, (str, os.PathLike)) and "://" not in str(paths)
    if is_path and os.path.isdir(os.path.expanduser(paths)):
        options.setdefault("engine", "zarr")
    if importlib.util.find_spec("dask"):
        options.setdefault("chunks", {})
    if isinstance(paths, (list, tuple)) or (is_path and glob.has_magic(str(paths)) and not os.path.exists(paths)):
        return xarray.open_mfdataset(paths, preprocess=prepared, **options)
    return prepared(xarray.open_dataset(paths, **options))
