"""The one route from an xarray Dataset to files for `blockwork census`.

The Dataset is described as NetCDF files, through xarray's public interface alone, and the census's
own rules recognise the grid from that description. So it makes no difference whether the Dataset
was sliced, chunked or loaded. The velocities are then copied into those files, unless files exist
that hold just this Dataset and are recognised in the same way.
"""

import contextlib
import os
import re
import tempfile
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import numpy as np

from . import _census_copy, _census_in_place, _datasets, _identity, _model_grids, _versions
from ._errors import BadInput
from ._packing import PACKING
from ._retries import repeated
from ._watching import Watch
from ._xarray import Files

_LEAST_FILL = 1e30  # NetCDF's default is 1e37, and no velocity is


def files_for(dataset: Any, options: Mapping[str, Any], folder_for_copy: Callable[[], str]) -> list[str]:
    """`options` are the census's. Raises BadInput if the Dataset no longer says where its velocities lie."""
    named = {options[name] for name in ("u", "v", "ssh", "x", "y", "mask") if options.get(name)}
    if missing := named - set(dataset.variables):
        raise BadInput(f"the Dataset has no variable {min(missing)!r}, but only {list(dataset.data_vars)}")
    files, used = Files(), [dataset[name] for name in _census_copy.used_names(dataset, named)]
    files.inspect(used)
    description = _census_copy.Description(dataset, options, named)
    try:
        model, files_suffice = _recognise(description, options), True
    except BadInput:  # the script may have given the fields coordinates that their files do not name
        description.name_coordinates()
        model, files_suffice = _recognise(description, options), False
    u, v = dataset[model.field_names()[0]], dataset[model.field_names()[-1]]
    paths = _census_in_place.files_of(dataset, named) if files_suffice else None
    if paths and (in_files := _model_grids.recognise(paths, options).summary) != model.summary:
        raise BadInput(f"the Dataset reads as {model.summary}. But its files read as {in_files}. "
                       "Pass the paths instead, or say which is meant with stagger=, or with x= and y=")
    may_share_coordinates = description.are_together(u.name, v.name) or not files_suffice
    if not options.get("stagger") and u.name != v.name and may_share_coordinates:
        _refuse_lost_stagger(dataset, u, v, model)
    if not options.get("x"):
        _refuse_lost_coordinates(dataset, u, model)
    if paths is None:
        if model.components.name == "grid" and not (options.get("components") or options.get("ssh")):
            _refuse_other_directions(dataset, u, model)
        if not options.get("stagger") and u.name != v.name and may_share_coordinates:
            _refuse_merged_stores(dataset, u, v, model)
        for field in u, v:
            _refuse_mixed_units(dataset, field)
            _refuse_lost_land(dataset, field, description)
        _versions.warn_if_untested()
        folder, watch = folder_for_copy(), Watch(lists_remote=False)  # the census itself watches only the copy
        with watch.reading(one.variable._data for one in used):
            files.inspect(used, afresh=True)
            paths = description.write(folder)
        watch.check()
    return paths


def _recognise(description: _census_copy.Description, options: Mapping[str, Any]) -> Any:
    with tempfile.TemporaryDirectory(prefix="blockwork-census-") as folder:
        try:
            return _model_grids.recognise(description.write(folder, with_fields=False), options)
        except BadInput as error:
            raise BadInput(re.sub(r"--stagger after \(NEMO\), before \(MITgcm\) or none",
                                  'give stagger="after" (NEMO), "before" (MITgcm) or "none"',
                                  str(error).replace(folder + os.sep, ""))) from None


def _unread_files(dataset: Any, name: str) -> list[str]:
    """The files and stores that a lazy variable reads, which neither arithmetic nor `drop_encoding` hides."""
    paths = _identity.paths_of(dataset[name].drop_encoding())
    return sorted({os.path.dirname(path) if os.path.isdir(path) else path for path in paths})


def _sources(dataset: Any, name: str) -> Iterator[tuple[str, Any]]:
    """The path and the Dataset of the file that a variable came from. If it has forgotten that, as it does in
    arithmetic, those of all that the rest of the Dataset remembers, and that it has yet to read."""
    own = dataset.variables[name].encoding.get("source")
    others = [one.encoding.get("source") for one in (dataset, *dataset.variables.values())]
    for path in filter(os.path.exists, [own] if own else dict.fromkeys(
            filter(None, [*others, *_unread_files(dataset, name)[:1]]))):
        try:
            file = _census_copy.open_file(path, decode_times=False)
        except (OSError, ValueError):
            continue
        with file:
            yield path, file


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


def _refuse_other_directions(dataset: Any, u: Any, model: Any) -> None:
    """A model's u points toward rising columns of its file, and v toward rising rows."""
    def points(source: Any) -> np.ndarray:
        x, y = (source.variables[name] for name in names)
        first = (0,) * (x.ndim - 2)
        return repeated(lambda: x[first].values.astype(float) + 1j * y[first].values)

    names = model.coordinate_names()
    if dataset.variables[names[0]].ndim < 2 or min((ours := points(dataset)).shape) < 2:
        return
    for path, file in _sources(dataset, names[0]):
        if not all(name in file.variables and file.variables[name].ndim >= 2 for name in names):
            continue
        if _is_turned(ours, points(file)):
            raise BadInput(f"the Dataset was reversed or transposed, so {u.name} may no longer point toward rising "
                           f"columns as in {path}. Leave the axes in that order; or if you have turned the velocities "
                           'too, give components="grid"')


def _refuse_mixed_units(dataset: Any, field: Any) -> None:
    """xarray joins files whatever their units, and keeps those of the first."""
    paths_by_unit: dict[str, str] = {}
    if len(paths := _unread_files(dataset, field.name)) < 2:
        return
    with contextlib.suppress(BadInput):  # the engine cannot read them
        files = _datasets.Dataset(paths)
        for number, path in enumerate(files.paths):
            with contextlib.suppress(BadInput):  # it has other variables
                if units := str(files.in_file(field.name, number).attrs.get("units", "")).lower():
                    paths_by_unit.setdefault(re.sub("entim|illim", "m", units)[:2] if re.match(
                        "cm|centim|mm|millim", units) else "m", path)
    if len(paths_by_unit) > 1:
        raise BadInput(f"{field.name} has other units in {' than in '.join(list(paths_by_unit.values())[:2])}. Convert "
                       "one of the files; or if you have converted it in the script, call .load() first")


def _unmasked_land(dataset: Any, field: Any) -> Iterator[tuple[str, Any, float]]:
    """For each file of a field in which xarray gives land a value: its path, the first plane's land, and that value."""
    for path, file in _sources(dataset, field.name):
        names = [field.name] if field.name in file.variables else [  # it was renamed
            name for name in file.data_vars if _census_copy.VELOCITIES.fullmatch(str(name))
            and str(name)[0].lower() == str(field.name)[0].lower()]
        for name in (name for name in names if file.variables[name].ndim >= 2):
            plane = file[name][first := (0,) * (file[name].ndim - 2)]
            with contextlib.suppress(BadInput):  # the engine cannot read it
                is_land = np.isnan(_datasets.open(path, name)[first].values) & np.isfinite(plane.values)
                if is_land.any():
                    yield path, plane.copy(data=is_land), plane.values[is_land][0]


def _cells_on(land: Any, plane: Any) -> np.ndarray:
    """Those of a plane that its coordinates place on the land of a file."""
    indexes = [(land.indexes.get(dim), plane.indexes.get(dim)) for dim in plane.dims]
    if set(land.dims) != set(plane.dims) or any(a is None or b is None or not a.is_unique for a, b in indexes):
        return np.empty(0)
    rows, columns = (theirs.get_indexer(ours) for theirs, ours in indexes)
    return plane.values[land.transpose(*plane.dims).values[np.ix_(rows, columns)] & np.outer(rows >= 0, columns >= 0)]


def _refuse_lost_land(dataset: Any, field: Any, description: _census_copy.Description) -> None:
    """xarray gives a value to land that it does not mask, and after arithmetic nothing says which value that is."""
    is_computed = "dtype" not in field.encoding
    plane = repeated(field[(0,) * (field.ndim - 2)].compute)
    ours = plane.values
    if is_computed and field.dtype.kind == "f" and (abs(ours[np.isfinite(ours)]) > _LEAST_FILL).any():
        raise BadInput(f"xarray does not mask the land of {field.name}, which holds a fill value. Pass the paths "
                       "instead, or mask it with .where() first")
    for path, land, value in _unmasked_land(dataset, field):
        if is_computed:
            is_lost = not np.isnan(ours).any() or (ours == value).any()
        elif field.attrs.keys() & set(PACKING) or np.isclose(ours, value, rtol=1e-6, atol=0).any():
            continue  # the copy will have the file's own number for it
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
        with _census_copy.open_file(of_u[0], decode_times=False) as one, \
                _census_copy.open_file(of_v[0], decode_times=False) as other:
            may_differ = any(name in one.variables and name in other.variables
                             and not one.variables[name].equals(other.variables[name]) for name in names)
    else:  # merging aligns the axes, but keeps any one of two maps
        is_of_zarr = any("chunks" in one.encoding and "source" not in one.encoding
                         for one in (u, v, dataset[names[0]]))
        may_differ = is_of_zarr and model.components.name == "grid" and not any(
            u.name in file and v.name in file for _, file in _sources(dataset, u.name))
    if may_differ:
        raise BadInput(f"{u.name} and {v.name} may have been merged from different files or stores, and now have the "
                       'same coordinates. Pass the paths instead, or give stagger="after", "before" or "none"')


def _refuse_lost_coordinates(dataset: Any, u: Any, model: Any) -> None:
    """Arithmetic drops the names of a field's coordinates, and the first that fit may be another field's."""
    longitudes = [name for name, variable in dataset.variables.items()
                  if variable.dims[-2:] == u.dims[-2:] and _census_copy.is_longitude(name, variable)]
    has_forgotten = not u.encoding and "coordinates" not in u.attrs
    if has_forgotten and len(longitudes) > 1 and model.coordinate_names()[0] in longitudes:
        raise BadInput(f"{u.name} no longer says which of {longitudes} is its longitude: give x= and y=")
