"""The labels of a census, on the dimensions and coordinates of its input."""

import contextlib
import os
from collections.abc import Hashable
from typing import TYPE_CHECKING, Any

import numpy as np

from .. import _engine
from .._calls._library import as_dask
from .._errors import BadInput
from .._reading._description import Role, describe, header_of, units_of
from .._writing import _outputs, _read_back
from ._census_description import is_longitude, is_longitude_or_latitude

if TYPE_CHECKING:
    import xarray

_ROLES = {"time": Role.time, "depth": Role.vertical, "j": Role.y, "i": Role.x}
_COORDINATES = {"time": "time", "depth": "depth", "j": "y", "i": "x"}

# By path. The labels get the coordinates of `like`, so only these show a job that their file is as it was opened.
_as_opened: dict[str, Any] = {}


def open_labels(path: str | os.PathLike, like: "xarray.DataArray | xarray.Dataset") -> "xarray.DataArray":
    """Opens the labels of a census so that they line up with its input, as in `temperature.where(labels >= 0)`.

    Args:
        path: the `labels` of `census`, or the command's `--labels`.
        like: a variable on the cells of the input, such as its temperature; or the input's Dataset.
            It may be a part of the input, but a curvilinear grid must have all its rows and columns.

    Returns:
        The `id` of each cell's eddy in the catalog, lazily, with the dimensions, the order and the
        coordinates of `like`. A cell has -1 if it is in no eddy, or if the census has left it out:
        outside `select`, or where the grid repeats other cells. So no cell counts twice.

    Raises:
        BadInput: if `like` is not on the cells of that census.

    Example:
        >>> catalog = census(ocean, labels="labels.zarr")  # doctest: +SKIP
        >>> in_eddies = ocean.thetao.where(open_labels("labels.zarr", ocean.thetao) >= 0)  # doctest: +SKIP
    """
    import xarray

    if not isinstance(like, (xarray.DataArray, xarray.Dataset)):
        raise BadInput(f"`like` must be a DataArray or a Dataset of the census's input, not a {type(like).__name__}")
    _engine.note_read_by_program([os.fsencode(_outputs.absolute(path))])
    file = _read_back.open_dataset(_outputs.absolute(path), mask_and_scale=False, decode_times=False,
                                   decode_timedelta=False)
    if "eddy" in file and file["eddy"].dims[2:] in (("tile", "j", "i"), ("cell",)):
        raise BadInput(f"{os.fspath(path)} holds labels on tiles, which `open_labels` cannot line up; they have the "
                       "input's own order of cells, so open them with xarray and mask_and_scale=False")
    if "eddy" not in file or file["eddy"].dims != tuple(_ROLES):
        raise BadInput(f"{os.fspath(path)} does not hold the labels of a census")
    _as_opened[_outputs.absolute(path)] = file["eddy"].reset_coords(drop=True)
    like = _variable_on_cells(file, like) if isinstance(like, xarray.Dataset) else like
    scalars = _scalar_axes(file, like)
    like = like.expand_dims(scalars)
    dims = _dims_of(file, like)
    places = {own: _places(file, own, like, dim) for own, dim in dims.items()}
    _check_maps(file, like, dims, places)
    _check_nominal_axes(file, like, dims)
    labels = as_dask(file["eddy"]).variable.isel({own: 0 for own in _ROLES if own not in dims})
    for own, found in places.items():
        if not np.array_equal(found, np.arange(file.sizes[own])):
            # A cell that the labels lack takes the place of its neighbor, so that chunks are read in order.
            nearest = np.maximum.accumulate(np.where(found >= 0, np.arange(found.size), np.argmax(found >= 0)))
            labels = labels.isel({own: found[nearest]})
    for own, found in places.items():
        if (found < 0).any():
            labels = labels.where(xarray.Variable(own, found >= 0), -1)
    order = sorted(dims, key=lambda own: like.dims.index(dims[own]))
    coords = {name: one.variable for name, one in like.coords.items() if set(one.dims) <= set(dims.values())}
    lined_up = xarray.DataArray(labels.transpose(*order)._data, coords, [dims[own] for own in order], "eddy",
                                {"long_name": file["eddy"].attrs["long_name"]})
    return lined_up.squeeze(scalars) if scalars else lined_up


def _scalar_axes(file: Any, like: Any) -> list[Hashable]:
    """The time and the depth of which `like` has picked one, if the labels have theirs to compare."""
    roles = {axis.role for axis in describe(like).values()}
    scalars = {name: describe(like.expand_dims([name]))[name].role for name, one in like.coords.items() if not one.dims}
    found = []
    for own in "time", "depth":
        name = file.attrs.get(f"input_{own}")
        if own not in file.variables or name in like.dims or _ROLES[own] in roles or (own == "depth" and not name):
            continue
        # The date of an input without a time axis is in the labels too.
        fitting = [one for one, role in scalars.items() if role == _ROLES[own]]
        found += [name] if name in scalars else [own] if own in fitting else fitting if len(fitting) == 1 else []
    return found


def _not_on_cells(reason: str) -> BadInput:
    return BadInput(f"{reason}: give a variable on the cells of the census's input as `like`, such as its temperature")


def _variable_on_cells(file: Any, dataset: Any) -> Any:
    """On a staggered grid, the cells may have other dimensions than either velocity."""
    names = {file.attrs.get(f"input_{own}") for own in _ROLES} - {None}
    shape = sorted(file.attrs.get("input_shape", file["eddy"].shape[2:]))
    variables = sorted(dataset.data_vars.values(), key=lambda one: -one.ndim)
    found = [one for one in variables if names and names <= set(one.dims)] or [
        one for one in variables if sorted(one.shape[-2:]) == shape]
    if not found or len({frozenset(one.dims) for one in found if one.ndim == found[0].ndim}) > 1:
        raise _not_on_cells("the Dataset does not show which of its dimensions are those of the cells")
    return found[0]


def _dims_of(file: Any, like: Any) -> dict[str, Hashable]:
    """For the labels' dimensions, those of `like`: by name, else by role, and else by position."""
    dims = {own: name for own in _ROLES if (name := file.attrs.get(f"input_{own}")) in like.dims}
    roles = {dim: axis.role for dim, axis in describe(like).items()}
    for by_role in True, False:
        for own in reversed(_ROLES):
            is_in_input = f"input_{own}" in file.attrs or "input_shape" not in file.attrs or file.sizes[own] > 1
            free = [dim for dim, role in roles.items() if dim not in dims.values()
                    and role == (_ROLES[own] if by_role else Role.unknown)]
            if own not in dims and free and (is_in_input or like.sizes[free[-1]] == 1):
                dims[own] = free[-1]
    if lacking := [own for own in _ROLES if own not in dims and (file.sizes[own] > 1 or own in "ji")]:
        raise _not_on_cells(f"`like` has no dimension for the labels' {_COORDINATES[lacking[0]]}")
    return dims


def _places(file: Any, own: str, like: Any, dim: Hashable) -> np.ndarray:
    """For each cell of `like` along a dimension, its place in the labels, or -1."""
    import xarray

    name, length = describe(like)[dim].coordinate, like.sizes[dim]
    ours = file.variables.get(_COORDINATES[own])
    theirs = None if name is None else like[name].values
    if own == "time" and ours is not None and theirs is not None and theirs.dtype.kind in "fiu":
        ours, theirs = _counted_alike(ours, like[name].variable)
    elif own == "time" and ours is not None and theirs is not None and theirs.dtype.kind in "MmO":
        coder = xarray.coders.CFDatetimeCoder(use_cftime=theirs.dtype.kind == "O" or None)
        ours = xarray.decode_cf(file[["time"]], decode_times=coder, decode_timedelta=True)["time"].variable
    is_comparable = ours is not None and theirs is not None and ours.ndim == 1 and (
        own != "depth" or "input_depth" in file.attrs or file.sizes[own] > 1)
    # On a regular grid the labels have the cells' coordinates, and a hole has a cell that the input lacks.
    cells = file[own].values if own in "ji" else np.arange(file.sizes[own])
    whole = dict(zip("ji", file.attrs.get("input_shape", ()))).get(own, cells.max() + 1)
    kept = np.flatnonzero(cells >= 0)
    found = cells[kept] if length == whole else None
    if is_comparable:
        here, there, tolerance, period = _as_numbers(ours[kept], theirs, is_longitude(_COORDINATES[own], ours))
        if found is None or (_distance(here, there[found], period) > tolerance).any():
            found = _nearest(here, there, tolerance, period)
    if found is None or (found < 0).all() or np.unique(found[found >= 0]).size < np.count_nonzero(found >= 0):
        raise _not_on_cells(f"{dim} does not have the cells of the labels' {_COORDINATES[own]}")
    places = np.full(length, -1)
    places[found[found >= 0]] = kept[found >= 0]
    if (found < 0).any() and (places < 0).any():  # then -1 would not mean that the census has left a cell out
        raise _not_on_cells(f"{dim} and the labels' {_COORDINATES[own]} each have cells that the other lacks")
    return places


def _counted_alike(ours: Any, theirs: Any) -> tuple[Any, np.ndarray]:
    """Two times that are numbers are decoded if they differ in their units, as daily files do in their epochs."""
    import xarray

    def decoded(time: Any, use_cftime: bool | None) -> Any:
        about = {"units": units_of(time), "calendar": time.attrs.get("calendar", "standard")}
        return xarray.decode_cf(xarray.Dataset({"time": ("place", time.values, about)}), decode_timedelta=True,
                                decode_times=xarray.coders.CFDatetimeCoder(use_cftime=use_cftime))["time"].variable

    units = units_of(ours), units_of(theirs)
    if not all(units) or units[0] == units[1] or _engine.same_units(*units):
        return ours, theirs.values
    for use_cftime in None, True:  # only one of the two may fit into NumPy's dates
        with contextlib.suppress(ImportError, OverflowError, TypeError, ValueError):
            here, there = decoded(ours, use_cftime), decoded(theirs, use_cftime)
            if here.dtype.kind == there.dtype.kind in "MmO":
                return here, there.values
    raise BadInput(f"`like` counts its time in {units[1]!r}, and the labels in {units[0]!r}: give it their units")


def _as_numbers(ours: Any, theirs: Any, wraps: bool) -> tuple[np.ndarray, np.ndarray, float, float]:
    """Also how far two may differ and be the same, and the period of the axis."""
    here = ours.values
    if theirs.dtype.kind in "MmO":
        try:
            here, there = ((one - theirs[0]).astype("m8[us]").astype(float) for one in (here, theirs))
        except TypeError:
            raise _not_on_cells("`like` has another kind of dates than the labels") from None
        return here, there, 1e3, np.inf
    here, there = here.astype(float), theirs.astype(float)
    steps = np.diff(np.unique(here))
    rounding = 2.0 ** -21 * max(np.abs(here).max(), 360 * wraps)
    return here, there, min(rounding, steps.min(initial=np.inf) / 4), 360 if wraps else np.inf


def _distance(one: np.ndarray, other: np.ndarray, period: float) -> np.ndarray:
    apart = abs(one - other) % period
    return np.minimum(apart, period - apart)


def _nearest(here: np.ndarray, there: np.ndarray, tolerance: float, period: float) -> np.ndarray:
    """For each of `here`, the first place in `there` with its value, or -1."""
    here, there = (one % period if period < np.inf else one for one in (here, there))
    values, firsts = np.unique(there, return_index=True)
    after = np.searchsorted(values, here)
    found = np.full(here.size, -1)
    for side in after % values.size, after - 1:
        found = np.where(_distance(here, values[side], period) <= tolerance, firsts[side], found)
    return found


def _has_maps(file: Any) -> bool:
    return bool(file["x"].ndim == 2 and is_longitude("x", file["x"].variable) and min(file["x"].shape) >= 2)


def _maps_of(like: Any, dims: dict[str, Hashable]) -> dict[Hashable, Any]:
    return {name: one.variable for name, one in like.coords.items()
            if set(one.dims) == {dims["j"], dims["i"]} and is_longitude_or_latitude(name, one.variable)}


def _check_maps(file: Any, like: Any, dims: dict[str, Hashable], places: dict[str, np.ndarray]) -> None:
    """A curvilinear grid is matched by position, so it must not have been reversed or rolled."""
    import xarray

    if not _has_maps(file):
        return
    if not (maps := _maps_of(like, dims)):
        return _check_handedness(file, like, dims)
    shares = np.random.default_rng(0).random((2, 25))
    cells = {own: (known := np.flatnonzero(places[own] >= 0))[(share * known.size).astype(int)]
             for own, share in zip("ji", shares)}
    rows, columns = (places[own][cells[own]] for own in "ji")
    for own_map in "x", "y":
        ours = file[own_map].values
        step = sum(_distance(ours[rows, columns], next_to, 360)
                   for next_to in (ours[abs(rows - 1), columns], ours[rows, abs(columns - 1)]))
        misses = [np.mean(_distance(ours[rows, columns], one.isel(
            {dims[own]: xarray.Variable("point", cells[own]) for own in "ji"}).values, 360) > 0.75 * step + 1e-4)
            for name, one in maps.items() if is_longitude(name, one) == (own_map == "x")]
        if min(misses, default=0) > 0.75:  # a model may leave the maps of its land empty
            raise _not_on_cells("the longitudes and latitudes of `like` are not those of the labels")


def _check_nominal_axes(file: Any, like: Any, dims: dict[str, Hashable]) -> None:
    """The 1-D axes of a curvilinear grid may be given other values, but the input's own must not lie elsewhere."""
    if _maps_of(like, dims) and _has_maps(file):  # which have been compared, and tell more
        return
    for own in "ji":
        ours, axis = file.attrs.get(f"input_{own}_samples"), like.coords.variables.get(dims[own])
        if ours is None or axis is None or axis.ndim != 1 or axis.dtype.kind not in "fiu":
            continue
        here, there = np.array(ours, float), axis.values.astype(float)
        period = 360 if own == "i" and axis.dtype.kind == "f" and np.ptp(here) < 360 else np.inf
        tolerance = np.diff(np.unique(there)).min(initial=np.inf) / 100
        in_place = there[np.arange(here.size) * (there.size - 1) // (here.size - 1)]
        if (_distance(here, in_place, period) > tolerance).any() and (
                _nearest(here, there, tolerance, period) >= 0).all():
            raise BadInput(f"{dims[own]} has the cells of the census's input in another order: give `like` as it was "
                           "opened, and sort or roll the labels afterwards")


def _check_handedness(file: Any, like: Any, dims: dict[str, Hashable]) -> None:
    """About a rotated pole, `like` has only 1-D angles. Its rising y lies to the left of its rising x."""
    axes = [describe(like)[dims[own]].coordinate for own in "ij"]
    if None in axes or [header_of(like[name], name).angle() for name in axes] != ["longitude", "latitude"]:
        return
    row, column = ((size - 1) // 2 for size in file["x"].shape)
    x, y = (np.radians(file[name][row:row + 2, column:column + 2].values.ravel()[:3]) for name in "xy")
    turn = np.linalg.det([np.cos(y) * np.cos(x), np.cos(y) * np.sin(x), np.sin(y)]) if np.isfinite(x + y).all() else 0
    if turn * np.prod([np.median(np.diff(like[name].values)) for name in axes]) < 0:
        raise _not_on_cells("an axis of `like` runs the other way than that of the labels")
