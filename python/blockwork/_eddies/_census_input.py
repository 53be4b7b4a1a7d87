"""The one route from an xarray Dataset to the input of the census.

The Dataset is described as files, through xarray's public interface alone, and the census's own
rules recognise the grid from that description. So it makes no difference whether the Dataset was
sliced, chunked or loaded. The description is then given the velocities' cells, unless files exist
that hold just this Dataset and are recognised in the same way.
"""

import contextlib
import os
import re
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple

import numpy as np

from .. import _engine
from .._fingerprint import _identity
from .._reading import _datasets, _model_grids, _versions
from . import _census_description, _census_in_place, _stored_units
from .._errors import BadInput
from .._reading._packing import LEAST_FILL, PACKING, holds_fill
from .._reading._places import places_of
from .._reading._retries import repeated
from .._reading._script_input import ScriptInput
from .._reading._xarray import name_of

# Those of the cells, whatever a field names, as in `find_known_grid` in libs/grids/stagger.cpp.
_KNOWN_PAIRS = {"lon_rho": "lat_rho", "x_rho": "y_rho", "glamt": "gphit", "geolon": "geolat", "XC": "YC"}
_KNOWN_LONGITUDES = _KNOWN_PAIRS.keys() - {"x_rho"}

_MAX_SAMPLED_CELLS = 1 << 20


class CensusInput(NamedTuple):
    paths: list[str]
    description: _census_description.Description | None = None  # in place of those


def input_for(dataset: Any, options: dict[str, Any], rereadable: Iterable[Any],
              stated: Mapping[str, str]) -> CensusInput:
    """`options` are the census's, and gain what only the Dataset tells. `stated` has the units that the analyst has
    given to measured variables. Raises BadInput if the Dataset no longer says where its velocities lie."""
    options |= _names_by_standard_names(dataset, options)
    named = {options[name] for name in ("u", "v", "ssh", "x", "y", "mask") if options.get(name)}
    named |= set(options.get("measure") or ())
    if missing := named - set(dataset.variables):
        raise BadInput(f"the Dataset has no variable {min(missing)!r}, but only {list(dataset.data_vars)}")
    named |= _twins(options) & set(dataset.variables)
    if stated:
        dataset = dataset.copy(deep=False)
        for name, units in stated.items():
            dataset.variables[name].attrs["units"] = units
    script = ScriptInput(dataset, _census_description.used_names(dataset, named), rereadable)
    dataset = script.dataset
    description = _census_description.Description(script, options, named, lambda name: _projections_of(dataset, name))
    try:
        model, files_suffice = _model_grids.recognise(description.for_engine(), options), True
    except BadInput as error:
        if "may be the maps of the cells" in str(error):  # a file may know their old names
            _refuse_renamed_cells(dataset)
            raise
        description.name_coordinates()  # the script may have given the fields some that their files do not name
        model, files_suffice = _model_grids.recognise(description.for_engine(), options), False
    u, v = dataset[model.field_names()[0]], dataset[model.field_names()[-1]]
    paths = _census_in_place.files_of(dataset, named) if files_suffice and not stated else None
    in_files = _summary_of(paths, options) if paths else None
    if in_files is None:
        paths = None
    elif in_files != model.summary:
        raise BadInput(f"the Dataset reads as {model.summary}. But its files read as {in_files}. "
                       "Pass the paths instead, or say which is meant with stagger=, or with x= and y=")
    may_share_coordinates = not model.is_healpix() and (description.are_together(u.name, v.name) or not files_suffice)
    if not options.get("stagger") and u.name != v.name and may_share_coordinates:
        _refuse_lost_stagger(dataset, u, v, model)
    has_chosen_maps = not (options.get("x") or model.is_healpix())
    if has_chosen_maps:
        _refuse_lost_coordinates(dataset, u, model)
    if paths is None:
        if has_chosen_maps:
            _refuse_lost_maps(dataset, u, model)
            if model.stagger.name != "none" and model.coordinate_names()[0] not in _KNOWN_LONGITUDES:
                _refuse_renamed_cells(dataset, model.coordinate_names()[0])
            if model.stagger.name != "none" or options.get("ssh"):
                _refuse_dropped_cells(dataset, u, model)
        if not options.get("units"):
            _refuse_lost_units(dataset, u, v)
        if model.components.name == "grid" and not (options.get("components") or options.get("ssh")):
            _refuse_lost_orientation(dataset, u)
            _refuse_other_directions(dataset, u, model)
        if not options.get("stagger") and u.name != v.name and may_share_coordinates:
            _refuse_merged_stores(dataset, u, v, model)
        read_u, read_v = _as_read(u, model.dimensions(0)), _as_read(v, model.dimensions(len(model.field_names()) - 1))
        _refuse_interleaved(read_u, read_v)
        _refuse_doubled_axes(read_u)
        for field in read_u, read_v, *(dataset[name] for name in options.get("measure") or ()):
            description.stated_fills[field.name] = _stated_fills(dataset, field)
        for field in read_u, read_v:
            _stored_units.refuse_mixed_velocity(field)
            if not options.get("land_is_marked"):
                _refuse_lost_land(dataset, field, description)
        for name in (name for name in options.get("measure") or () if name not in stated):
            _stored_units.refuse_mixed_measure(dataset[name])
        _versions.warn_if_untested()
        description.chosen_coordinates = model.coordinate_names()
        time_axes = {name: model.dimensions(at)[0] for at, name in enumerate(model.field_names())}
        description.add_cells({} if _read_same_files(dataset, u.name, v.name) else time_axes)
    return CensusInput([], description) if paths is None else CensusInput(paths)


def _summary_of(paths: list[str], options: Mapping[str, Any]) -> str | None:
    """None if the files have a format, a codec, a type or repeated maps that only xarray can read."""
    try:
        return _model_grids.recognise(paths, options).summary
    except BadInput as error:
        if re.search("uses the unknown codec|does not hold integers, float32|has a map for each|format of HDF5",
                     str(error)):
            return None
        raise


def _names_by_standard_names(dataset: Any, options: Mapping[str, Any]) -> dict[str, str]:
    """Found beforehand, so that other variables with such names need not be described."""
    if any(map(options.get, ("u", "v", "ssh"))):
        return {}
    u, v = _engine.velocity_names({str(name): str(variable.attrs.get("standard_name", ""))
                                   for name, variable in dataset.variables.items()})
    return {} if all(map(_census_description.VELOCITIES.fullmatch, (u, v))) else {"u": u, "v": v}


def _as_read(field: Any, dimensions: list[str]) -> Any:
    """With the axes that the census reads, in its order."""
    axes = [axis for name in dimensions for axis in field.dims if str(axis) == name]
    return field.isel({axis: 0 for axis in field.dims if axis not in axes}).transpose(*axes)


def _twins(options: Mapping[str, Any]) -> set[str]:
    """Of a velocity that is named alone, which `pair_with_named` in libs/grids/field_names.cpp must see."""
    if bool(options.get("u")) == bool(options.get("v")):
        return set()
    name = options.get("u") or options["v"]
    letters = {"u": "v", "U": "V"} if options.get("u") else {"v": "u", "V": "U"}
    return {name[:at] + letters[one] + name[at + 1:] for at, one in enumerate(name) if one in letters} - {"u", "v"}


def _unread_files(dataset: Any, name: str) -> list[str]:
    """The files and stores that a lazy variable reads, which neither arithmetic nor `drop_encoding` hides."""
    paths = _identity.paths_of(dataset[name].drop_encoding())
    return sorted({os.path.dirname(path) if os.path.isdir(path) else path for path in paths})


def _read_same_files(dataset: Any, u: str, v: str) -> bool:
    """Of lazy variables. The path of a Zarr array is that of its store and then its name."""
    of_u, of_v = ({path.removesuffix(f"/{name}") for path in places_of(dataset[name])} for name in (u, v))
    return bool(of_u) and of_u == of_v


def _sources(dataset: Any, name: str) -> Iterator[tuple[str, Any]]:
    """The path and the Dataset of the file that a variable came from. If it has forgotten that, as it does in
    arithmetic, those of all that the rest of the Dataset remembers, and that it has yet to read."""
    own = dataset.variables[name].encoding.get("source")
    others = [one.encoding.get("source") for one in (dataset, *dataset.variables.values())]
    for path in filter(os.path.exists, [own] if own else dict.fromkeys(
            filter(None, [*others, *_unread_files(dataset, name)[:1]]))):
        try:
            file = _census_description.open_file(path, decode_times=False)
        except (OSError, ValueError):
            continue
        with file:
            yield path, file


def _are_numbers(value: Any) -> bool:
    """Of the kinds that an attribute of NetCDF can have."""
    try:
        return np.ndim(value) < 2 and np.asarray(value).dtype.kind in "fiu" and np.asarray(value).dtype.char not in "eg"
    except ValueError:  # a ragged list
        return False


def _projections_of(dataset: Any, name: str) -> dict[str, dict[str, Any]]:
    """`dataset[["u", "v"]]` drops a grid mapping, so it may be only in the file."""
    field = dataset.variables[name]
    words = str((field.encoding | field.attrs).get("grid_mapping") or "").split()
    named = {word[:-1] for word in words if word.endswith(":")} or set(words)
    found = {other: variable.attrs for other, variable in dataset.variables.items()
             if other in named or "grid_mapping_name" in variable.attrs}
    for _, file in _sources(dataset, name) if named - found.keys() else ():
        found |= {other: file.variables[other].attrs for other in named - found.keys() if other in file.variables}
    return {other: {key: value for key, value in attrs.items() if re.fullmatch("[a-zA-Z]\\w*", str(key)) and (
        isinstance(value, str) or _are_numbers(value))}
        for other, attrs in found.items()}


def _steps(to: np.ndarray, start: Any, wraps: bool) -> np.ndarray:
    """Between points, which are complex numbers."""
    step = to - start
    return (step.real + 180) % 360 - 180 + 1j * step.imag if wraps else step


def _is_turned(ours: np.ndarray, theirs: np.ndarray) -> bool:
    """Whether the rows or columns of a map of points run otherwise than those of the map that it came from.

    The script may have wrapped, rounded, averaged or shifted them.
    """
    wraps = bool(np.nanmax(abs(theirs.real)) <= 720 and np.nanmax(abs(theirs.imag)) <= 90)
    votes = []
    for share in 0.5, 0.3, 0.7:
        row, column = (int(share * (length - 1)) for length in ours.shape)
        points = ours[[row, row + 1, row], [column, column, column + 1]]
        near = 0.25 * abs(_steps(points[1:], points[0], wraps)).min()
        places = [np.argwhere(abs(_steps(theirs, point, wraps)) < near) for point in points]
        if all(len(place) == 1 for place in places):
            down, across = places[1][0] - places[0][0], places[2][0] - places[0][0]
            votes.append(not (down[0] > abs(down[1]) and across[1] > abs(across[0])))
    if votes:
        return 2 * sum(votes) > len(votes)

    def handedness(points: np.ndarray) -> float:
        down, across = (_steps(next_to, points[:-1, :-1], wraps) for next_to in (points[1:, :-1], points[:-1, 1:]))
        return np.sign(np.nansum(np.sign((across.conj() * down).imag)))

    return handedness(ours) * handedness(theirs) < 0


def _is_length(coordinate: Any) -> bool:
    return bool(re.fullmatch("k?m|(kilo)?met.*", str(coordinate.attrs.get("units")).lower()))


def _refuse_other_directions(dataset: Any, u: Any, model: Any) -> None:
    """A model's u points toward rising columns of its file, and v toward rising rows."""
    def points(source: Any) -> np.ndarray:
        x, y = (source.variables[name] for name in names)
        if x.dims[-2:] == cells[::-1] and (source is dataset or is_transposed):
            x, y = (one.transpose(..., *cells) for one in (x, y))
        first = (0,) * (x.ndim - 2) if source is dataset or not model.tiles() else ...  # ours may be any of the tiles
        return repeated(lambda: x[first].values.astype(float) + 1j * y[first].values).reshape(-1, x.shape[-1])

    names = model.coordinate_names()
    cells = model.dimensions(0)[-2], model.dimensions(1)[-1]
    is_transposed = u.dims.index(cells[0]) > u.dims.index(model.dimensions(0)[-1])  # by the census, as x was first
    if dataset.variables[names[0]].ndim < 2 or min((ours := points(dataset)).shape) < 2:
        return
    axes = [dataset.variables[axis] for axis in u.dims[-2:] if axis in dataset.variables]
    if not _is_length(dataset.variables[names[0]]) and len(axes) == 2 and all(map(_is_length, axes)):
        return  # on a projection, they point toward rising x and y in any order
    for path, file in _sources(dataset, names[0]):
        if not all(name in file.variables and file.variables[name].ndim >= 2 for name in names):
            continue
        if _is_turned(ours, points(file)):
            raise BadInput(f"the Dataset was reversed or transposed, so {u.name} may no longer point toward rising "
                           f"columns as in {path}. Leave the axes in that order; or if you have turned the velocities "
                           'too, give components="grid"')


def _unmasked_land(dataset: Any, field: Any) -> Iterator[tuple[str, Any, float]]:
    """For each file of a field in which xarray gives land a value: its path, the first plane's land, and that value."""
    for path, file in _sources(dataset, field.name):
        names = [field.name] if field.name in file.variables else [  # it was renamed
            name for name in file.data_vars if _census_description.VELOCITIES.fullmatch(str(name))
            and str(name)[0].lower() == str(field.name)[0].lower()]
        for name in (name for name in names if file.variables[name].ndim >= 2):
            plane = file[name][(0,) * (file[name].ndim - 2)]
            with contextlib.suppress(BadInput):  # the engine cannot read it
                stored = _datasets.open(_datasets.Names([path]), name, apply_valid_range=True)
                is_land = np.isnan(stored[(0,) * (len(stored.shape) - 2)].values) & np.isfinite(plane.values)
                if is_land.any():
                    yield path, plane.copy(data=is_land), plane.values[is_land][0]


def _stated_fills(dataset: Any, field: Any) -> list[Any]:
    """Of a field's file, since xarray drops the `_FillValue` of a Zarr array for its `fill_value`, and a NaN that
    integers cannot hold. Raises BadInput if the script cannot have the right values for that reason."""
    def has_nan(variable: Any) -> Any:
        return np.isnan(repeated(lambda: variable[(0,) * (variable.ndim - 2)].values))

    fills = []
    for path, file in _sources(dataset, field.name):
        if field.name not in file.variables or (theirs := file.variables[field.name]).ndim < 2 or not theirs.size:
            continue
        try:
            stored = _datasets.open(_datasets.Names([path]), field.name, ignore_valid_range=True)
        except BadInput as error:
            if "cannot hold its _FillValue" in str(error) and not has_nan(field).any():
                raise
            continue
        kind, stated = stored._raw.attributes().get("_FillValue", ("other", None))
        kept = theirs.encoding.get("_FillValue")
        if kind in ("text", "other") or kept is None or np.array_equal(stated, [kept], equal_nan=True):
            continue
        if kept == 0 and (has_nan(theirs) & ~has_nan(stored)).any() and has_nan(field).any():
            raise BadInput(f"xarray takes Zarr's default fill of 0 for the _FillValue of {field.name} in {path}, and "
                           "so masks its zeros. Pass the paths instead")
        if "dtype" in field.encoding:
            fills.extend(np.array(stated).astype(kind))
    return fills


def _cells_on(land: Any, plane: Any) -> np.ndarray:
    """Those of a plane that its coordinates place on the land of a file."""
    indexes = [(land.indexes.get(dim), plane.indexes.get(dim)) for dim in plane.dims]
    if set(land.dims) != set(plane.dims) or any(a is None or b is None or not a.is_unique for a, b in indexes):
        return np.empty(0)
    rows, columns = (theirs.get_indexer(ours) for theirs, ours in indexes)
    return plane.values[land.transpose(*plane.dims).values[np.ix_(rows, columns)] & np.outer(rows >= 0, columns >= 0)]


def _refuse_lost_land(dataset: Any, field: Any, description: _census_description.Description) -> None:
    """xarray gives a value to land that it does not mask, and after arithmetic nothing says which value that is."""
    is_computed = "dtype" not in field.encoding
    plane = repeated(field[(0,) * (field.ndim - 2)].compute)
    ours = plane.values
    if is_computed and field.dtype.kind == "f" and (abs(ours[np.isfinite(ours)]) > LEAST_FILL).any():
        raise holds_fill(field.name)
    for path, land, value in _unmasked_land(dataset, field):
        if is_computed:
            is_lost = not np.isnan(ours).any() or (ours == value).any()
        elif field.attrs.keys() & set(PACKING) or np.isclose(ours, value, rtol=1e-6, atol=0).any():
            continue  # the census will be given the file's own number for it
        else:  # `coarsen` and `copy(data=...)` keep the encoding
            is_lost = False
            description.may_have_lost_land.add(field.name)
        on_land = _cells_on(land, plane)  # NaN elsewhere may be that of a region
        if is_lost or 2 * np.count_nonzero(abs(on_land) > 0) > on_land.size:
            raise BadInput(f"xarray does not mask the land of {field.name} in {path}, and it cannot be found again "
                           "after arithmetic. Pass the paths instead, or mask it with .where() first. If the Dataset "
                           "has no such land, call .load().drop_encoding()")


def _refuse_lost_stagger(dataset: Any, u: Any, v: Any, model: Any) -> None:
    """Once a C-grid's files are merged, u and v share one's coordinates. Arithmetic then drops their sources."""
    if model.stagger.name != "none" or u.dims[-2:] != v.dims[-2:]:
        return
    were_apart = u.dims != v.dims or {"depthu", "depthv"} <= set(dataset.variables)  # as NEMO names its levels
    if model.components.name == "grid":
        were_apart |= any((u.name in file) != (v.name in file)
                          for name in (model.coordinate_names()[0], u.name, v.name)
                          for _, file in _sources(dataset, name))
    if were_apart:
        raise BadInput(f"{u.name} and {v.name} seem to have been merged from different files, and now have the same "
                       'coordinates. Pass the paths instead, or give stagger="after", "before" or "none"')


def _refuse_merged_stores(dataset: Any, u: Any, v: Any, model: Any) -> None:
    """xarray records no source for a variable of Zarr, and `xr.merge` drops that of the Dataset."""
    if model.stagger.name != "none" or u.dims[-2:] != v.dims[-2:]:
        return
    names = model.coordinate_names()
    of_u, of_v = _unread_files(dataset, u.name), _unread_files(dataset, v.name)
    if of_u and of_v:
        if set(of_u) & set(of_v):
            return
        with _census_description.open_file(of_u[0], decode_times=False) as one, \
                _census_description.open_file(of_v[0], decode_times=False) as other:
            may_differ = any(name in one.variables and name in other.variables
                             and not one.variables[name].equals(other.variables[name]) for name in names)
    else:  # merging keeps any one of two maps, and with join="override" also one of two axes
        of_zarr = ["chunks" in one.encoding and "source" not in one.encoding for one in (u, v, dataset[names[0]])]
        stores = [{os.path.dirname(path) for *_, leaf in _identity.stacks_under(one.variable._data)
                   if (path := name_of(leaf))} for one in (u, v)]
        # A product of eastward velocities has one grid. A source that is a URL shows that nothing was merged.
        may_be_apart = all(of_zarr[:2]) and stores[0].isdisjoint(stores[1]) and not (
            _census_description.is_eastward(u) or "://" in str(dataset.encoding.get("source")))
        may_differ = (any(of_zarr) if model.components.name == "grid" else may_be_apart) and not any(
            u.name in file and v.name in file for _, file in _sources(dataset, u.name))
    if may_differ:
        raise BadInput(f"{u.name} and {v.name} may have been merged from different files or stores, and now have the "
                       'same coordinates. Pass the paths instead, or give stagger="after", "before" or "none"')


def _refuse_interleaved(u: Any, v: Any) -> None:
    """xarray's outer join of a C-grid's axes leaves no cell with both velocities, so all would be land."""
    if u.name == v.name or u.dims[-2:] != v.dims[-2:]:
        return
    has_u, has_v = (np.isfinite(repeated(one[(0,) * (one.ndim - 2)].compute).values) for one in (u, v))
    if has_u.any() and has_v.any() and not (has_u & has_v).any():
        raise BadInput(f"no cell has both {u.name} and {v.name}, as when xarray has joined the axes of a staggered "
                       "grid. Pass the paths instead")


def _refuse_doubled_axes(field: Any) -> None:
    """xarray's outer join keeps both versions of an axis on which files differ, if only by rounding. Each snapshot
    then has stripes of NaN, which would be land."""
    def has_values(axis: Any, places: Any) -> np.ndarray:
        part = field.variable.isel(dict.fromkeys(field.dims[:-2], 0) | {axis: places})
        return np.isfinite(repeated(part.compute).values).any(
            axis=tuple(number for number, other in enumerate(part.dims) if other != axis))

    for axis in field.dims[-3:]:
        if axis not in field.coords or field[axis].dtype.kind != "f" or field.sizes[axis] < 3:
            continue
        steps = np.pad(abs(np.diff(field[axis].values)), 1)
        twins = np.flatnonzero(100 * steps[1:-1] < np.maximum(steps[:-2], steps[2:]))
        if axis in field.dims[-2:]:
            has = has_values(axis, slice(None))
            is_striped = (has[twins] != has[twins + 1]).any() or (has.sum() >= 8 and not (has[1:] & has[:-1]).any())
        else:  # each level is a plane to read. Those at 0, 5 and 1000 m are uneven, but none is doubled
            twins = twins[100 * steps[1:-1][twins] < abs(field[axis].values[twins])]
            is_striped = twins.size > 0 and has_values(axis, slice(twins[0], twins[0] + 2)).sum() == 1
        if is_striped:
            raise BadInput(f"{field.name} has stripes of NaN along {axis}, as when xarray has joined files that differ "
                           'in that axis. Pass the paths instead, or if it is only by rounding, give join="override"')


def _refuse_lost_coordinates(dataset: Any, u: Any, model: Any) -> None:
    """Arithmetic drops the names of a field's coordinates, and the first that fit may be another field's."""
    longitudes = [name for name, variable in dataset.variables.items()
                  if variable.dims[-2:] == u.dims[-2:] and _census_description.is_longitude(name, variable)]
    has_forgotten = not u.encoding and "coordinates" not in u.attrs
    if has_forgotten and len(longitudes) > 1 and model.coordinate_names()[0] in longitudes:
        raise BadInput(f"{u.name} no longer says which of {longitudes} is its longitude: give x= and y=")


def _refuse_lost_maps(dataset: Any, u: Any, model: Any) -> None:
    """Only the names of a field's coordinates say that its 1-D axes are nominal, as in MOM5, or which of two maps is
    its own. Arithmetic drops those names, and `rename` leaves the old ones."""
    named = str((u.encoding | u.attrs).get("coordinates") or "").split()
    is_stale = any(name not in dataset.variables and re.search("lon|lat", name, re.I) for name in named)
    if not is_stale and (named or "dtype" in u.encoding):
        return
    maps = {name: variable for name, variable in dataset.variables.items() if variable.dims[-2:] == u.dims[-2:]
            and variable.ndim > 1 and _census_description.is_longitude_or_latitude(name, variable)}
    longitudes = [name for name, variable in maps.items() if _census_description.is_longitude(name, variable)]
    x, y = model.coordinate_names()[:2]
    if is_stale and len(longitudes) > 1 and x in longitudes and x not in _KNOWN_LONGITUDES:
        raise BadInput(f"{u.name} no longer says which of {longitudes} is its longitude: give x= and y=")
    axis = dataset.variables[y]
    if axis.ndim > 1 or not longitudes or _is_length(axis):
        return
    for name in sorted(maps.keys() - longitudes):  # as `has_nominal_axes` in libs/grids/file_variable.cpp
        for row in 0, -1:
            line = repeated(maps[name][(0,) * (maps[name].ndim - 2) + (row,)].compute).values
            if (line := line[abs(line) <= 90]).size and np.ptp(line) > np.ptp(axis.values) / axis.size:
                raise BadInput(f"{u.name} no longer says whether it lies on {x} and {y}, or on the bent grid of "
                               f"{name}: give x= and y=")


def _refuse_renamed_cells(dataset: Any, chosen: str | None = None) -> None:
    """The census knows the cells of a C-grid only by the names of their maps, and without those takes others."""
    for name, ours in dataset.variables.items():
        if name == chosen or ours.ndim < 2 or not (
                "source" in ours.encoding and _census_description.is_longitude(name, ours)):
            continue
        for path, file in _sources(dataset, name):
            for old in sorted(_KNOWN_LONGITUDES & set(file.variables)) if name not in file.variables else ():
                if file.variables[old].dims[-2:] == ours.dims[-2:]:
                    raise BadInput(f"{name} seems to be {old} of {path}, and only by that name is it known to be the "
                                   "longitude of the cells: give x= and y=")


def _lie_off_axes(file: Any, maps: tuple[str, str], x: Any, y: Any) -> bool:
    """Whether a file's maps differ from its 1-D axes, where those have the values of `x` and `y`.

    As `lies_off_axes` in libs/grids/stagger.cpp. Not if the script has put the fields on other axes.
    """
    def places(axis: Any, ours: Any) -> np.ndarray:
        theirs, mine = (np.round(one.values.astype(float) % 360, 3) for one in (file.variables[axis], ours))
        found = np.flatnonzero(np.isin(theirs, mine))
        return found if 2 * found.size > ours.size else found[:0]

    lon, lat = (file.variables[name] for name in maps)
    if not all(axis in file.variables for axis in lon.dims[-2:]) or lon.dims != lat.dims:
        return False
    rows, columns = places(lon.dims[-2], y), places(lon.dims[-1], x)
    if min(rows.size, columns.size) < 2:
        return False
    rows = rows[::1 + rows.size * columns.size // _MAX_SAMPLED_CELLS]
    ys, xs = (file.variables[axis].values.astype(float) for axis in lon.dims[-2:])
    lon, lat = (repeated(one[(0,) * (one.ndim - 2) + (rows,)].compute).values[:, columns] for one in (lon, lat))
    narrowing = np.cos(np.radians(ys[rows, None]))
    apart = _steps(lon + 1j * lat, xs[columns] + 1j * ys[rows, None], wraps=True)
    cell = np.hypot(np.gradient(np.unwrap(xs, period=360))[columns] * narrowing, np.gradient(ys)[rows, None])
    shifts = np.hypot(apart.real * narrowing, apart.imag) / cell
    repeats = (np.diff(lon) == 0) & (np.diff(lat) == 0)  # the constant of a tile that the model left out
    is_known = (abs(lat) <= 90) & ~np.pad(repeats, [(0, 0), (0, 1)]) & ~np.pad(repeats, [(0, 0), (1, 0)])
    return 100 * np.count_nonzero(shifts[is_known] > 0.25) > np.count_nonzero(is_known)


def _refuse_dropped_cells(dataset: Any, u: Any, model: Any) -> None:
    """`dataset[["uo", "vo"]]` drops the maps of a C-grid's cells, which are on the axes of neither."""
    names = model.coordinate_names()[:2]
    x, y = (dataset.variables[name] for name in names)
    if names[0] in _KNOWN_PAIRS or (x.ndim > 1 and model.stagger.name == "none") or (
            x.ndim == 1 and not str(x.attrs.get("units")).lower().startswith("degree")):
        return
    for path, file in _sources(dataset, u.name):
        maps = next((pair for pair in _KNOWN_PAIRS.items() if set(pair) <= set(file.variables)), None)
        if maps and file.variables[maps[0]].ndim > 1 and (x.ndim > 1 or _lie_off_axes(file, maps, x, y)):
            raise BadInput(f"the Dataset lacks {' and '.join(maps)} of {path}, which are the maps of its cells, and "
                           f"{' and '.join(names)} would give another catalog. Keep those maps; or if they have "
                           "other names now, give x= and y=")


def _refuse_lost_orientation(dataset: Any, u: Any) -> None:
    """Without the name that says so, a velocity that has been turned to the east would be turned again."""
    for path, file in _sources(dataset, u.name) if not u.attrs.get("standard_name") else ():
        if u.name in file.variables and _census_description.is_eastward(file.variables[u.name]):
            raise BadInput(f"{u.name} is eastward in {path}, but has lost its standard_name or long_name: give "
                           'components="east", or "grid" if you have turned it')


def _refuse_lost_units(dataset: Any, u: Any, v: Any) -> None:
    """Without its `units`, a field in centimetres would not be converted."""
    for field in u, v:
        for path, file in _sources(dataset, field.name) if not field.attrs.get("units") else ():
            units = str(file.variables[field.name].attrs.get("units", "")) if field.name in file.variables else ""
            if (unit := _engine.parse_unit(units)) and unit.scale != 1:
                raise BadInput(f"{field.name} is in {units} in {path}, but has lost its units: give "
                               f'units="{units}", or those to which you have converted it')
