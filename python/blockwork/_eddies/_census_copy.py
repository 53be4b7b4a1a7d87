"""Writes what the census may use of a Dataset as NetCDF, in the form in which its files had it.

xarray and the census decode some files differently: xarray ignores the fill value of packed ROMS
output, for one, and unpacks in float32. So values are packed again, and only the census decodes.
And `xr.merge` keeps one of two coordinates of the same name, which is all that tells a C-grid's u
from its v. So fields from different files go into different files again, each with its own.
"""

import concurrent.futures
import contextlib
import functools
import hashlib
import os
import re
import sys
import warnings
from collections.abc import Callable, Collection, Iterator, Mapping
from typing import Any

import numpy as np

from .._plans import _fields
from .._reading import _graphs, _urls
from .._reading._description import Role, header_of
from .._errors import BadInput
from .._reading._packing import DESCRIBING, PACKING, NotAsStored, StoredForm
from .._reading._replaced import open_afresh
from .._reading._retries import repeated

# The names that the census looks for by itself: see docs/spec/grids.md.
VELOCITIES = re.compile("[uv](|o|oce)|vozocrtx|vomecrty|[UV](|VEL)")
_COORDINATES = re.compile("(?i:.*(lon|lat).*)|[xy]_rho|glamt|gphit|XC|YC")

_MAX_CELLS_AT_ONCE = 1 << 24


def _units(variable: Any) -> str:
    return str(variable.attrs.get("units") or variable.attrs.get("Unit", "")).lower()


def _stated_role(variable: Any) -> Any:
    """By its attributes alone."""
    return header_of(variable).role()


def _is_coordinate(name: Any, variable: Any) -> bool:
    return _stated_role(variable) in (Role.x, Role.y) or bool(
        _COORDINATES.fullmatch(str(name)) and re.fullmatch("|degrees?|rad.*|[ck]?m|(kilo)?met.*", _units(variable)))


def _holds_dates(variable: Any) -> bool:
    return variable.dtype.kind == "M" or " since " in str((variable.encoding | variable.attrs).get("units"))


def is_longitude(name: Any, variable: Any) -> bool:
    return _is_coordinate(name, variable) and bool(
        re.match("degree[s_ ]*e", _units(variable)) or "lon" in f"{name} {variable.attrs.get('standard_name')}".lower())


def is_longitude_or_latitude(name: Any, variable: Any) -> bool:
    """More strictly than `_is_coordinate`, to which "relative_depth" would be one."""
    return bool(re.match("degree[s_ ]*[en]", _units(variable)) or (_is_coordinate(name, variable) and re.search(
        "(^|_|geo|^[tux])(lon|lat)(g|gitude|itude)?($|_)|^(glamt|gphit|[xy]c|[xy]_rho)$", str(name).lower())))


def is_eastward(variable: Any) -> bool:
    return header_of(variable).direction().name == "east"


def axes_of(dataset: Any, names: Collection[str]) -> list[tuple[Any, str | None]]:
    """For each axis of these variables in turn, the engine's description and the name of its coordinate."""
    lines = [header_of(variable, name) for name, variable in dataset.variables.items() if variable.ndim == 1]
    return [axis for name in names for axis in header_of(dataset.variables[name], name).axes(lines)]


def used_names(dataset: Any, named: Collection[str]) -> list[str]:
    """The variables that can bear on the catalog. `named` are those that options name."""
    variables = dataset.variables
    wanted = {name for name, variable in variables.items() if variable.dtype.kind in "fiub" and (
        name in named or VELOCITIES.fullmatch(str(name)) or _is_coordinate(name, variable))}
    axes = {axis for name in wanted for axis in variables[name].dims}
    wanted |= {coordinate for axis, coordinate in axes_of(dataset, wanted) if axis.role != Role.time}
    wanted |= {name for name in dataset.coords if variables[name].ndim == 0 and _holds_dates(variables[name])}
    return [name for name in variables if name in wanted or (name in axes and variables[name].dims == (name,))]


def open_file(path: str, **options: Any) -> Any:
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")  # whatever opening it has to say, it has said once
        if path in _urls.openers:
            return _urls.openers[path](**options)
        return open_afresh(path, engine="zarr" if os.path.isdir(path) else None, **options)


def digest_of(path: str) -> str:
    """The same cells give a copy with the same bytes."""
    with open(path, "rb") as copy:
        return hashlib.file_digest(copy, "sha256").hexdigest()


class Description:
    """For each file to be written, its variables. Those of fields stay lazy until they are written."""

    def __init__(self, dataset: Any, options: Mapping[str, Any], named: Collection[str],
                 projections_of: Callable[[str], dict[str, dict[str, Any]]]) -> None:
        """`projections_of` gives the attributes of the variables that may be a field's `grid_mapping`."""
        self._dataset = dataset
        self.may_have_lost_land: set[str] = set()  # fields whose files have land that they lack
        variables = {name: dataset.variables[name] for name in used_names(dataset, named)}
        self._fields = [name for name, variable in variables.items() if variable.dims != (name,) and (
            VELOCITIES.fullmatch(str(name)) or name in map(options.get, ("u", "v", "ssh"))
            or name in (options.get("measure") or ()))]
        self._projections = {name: attrs for field in self._fields for name, attrs in projections_of(field).items()}
        self.chosen_coordinates: Collection[str] = ()  # those that the census takes for the cells'
        self.time_axes: dict[str, str] = {}  # of each field, the one that the census takes for time, or ""
        self._has_values: dict[str, np.ndarray] = {}  # for each field with snapshots, whether each has any
        self._files: dict[str | None, dict[str, Any]] = {}
        for name in self._fields:  # one that was computed has no source, and goes with another
            source = variables[name].encoding.get("source")
            self._files.setdefault(source, {})[name] = variables[name]
        if None in self._files and len(self._files) > 1:
            self._files[next(filter(None, self._files))].update(self._files.pop(None))
        self._files = self._files or {None: {}}
        self._others = {name: self._without_repeats(name, variable) for name, variable in variables.items()
                        if name not in self._fields}
        self._repeated = {name: variables[name] for name, kept in self._others.items()
                          if kept is not variables[name] and _is_coordinate(name, kept)}
        self._others |= self._dates_beside_axis()
        self._place(self._others, must_tell_stagger=not (options.get("stagger") or options.get("ssh")))

    def _without_repeats(self, name: str, variable: Any) -> Any:
        """`open_mfdataset` repeats coordinates and masks along time. The census would take the first file's."""
        leading = {self._dataset.variables[field].dims[:1] for field in self._fields}
        is_repeated = variable.ndim > 2 and variable.shape[0] > 1 and variable.dims[:1] in leading and (
            _is_coordinate(name, variable) or all(variable[0].equals(variable[i]) for i in range(1, len(variable))))
        return variable[0] if is_repeated else variable

    def _dates_beside_axis(self) -> dict[str, Any]:
        """The coordinates that give the dates of an axis of time which has none of its own."""
        variables = self._dataset.variables
        undated = {axis for field in self._fields for axis in variables[field].dims[:-2]
                   if axis not in variables or not _holds_dates(variables[axis])}
        return {name: variables[name] for name in self._dataset.coords
                if variables[name].dims in [(axis,) for axis in undated] and _holds_dates(variables[name])}

    def _refuse_moving_coordinates(self) -> None:
        """As the census would the files. Models write NaN, 0 or -1 for the tiles that they leave out."""
        for name, variable in self._repeated.items():
            if name not in self.chosen_coordinates and not is_longitude_or_latitude(name, variable):
                continue  # a field such as relative_vorticity
            first = variable[0].values
            for step in range(1, len(variable)):
                later = variable[step].values
                apart = np.where(np.isin(first, (0, -1)) | np.isin(later, (0, -1)), 0, abs(later - first))
                if (np.minimum(apart, abs(apart - 360)) > 2.0 ** -22 * np.nanmax(abs(first))).any():
                    raise BadInput(f"{name} has other values in snapshot {step} than in the first: give snapshots on "
                                   "the same grid")

    def _place(self, others: dict[str, Any], must_tell_stagger: bool) -> None:
        """Puts each variable that is no field beside the fields that it came with, or else in a grid file."""
        with_fields = list(self._files)
        own = _own_coordinates(self._files, others) if len(with_fields) > 1 else {}
        if own is None and must_tell_stagger:
            raise BadInput(f"{' and '.join(self._fields)} were merged from different files, and the coordinates that "
                           "each had there cannot be found again. Pass the paths instead, or give "
                           'stagger="after", "before" or "none"')
        for name, variable in others.items():
            source = variable.encoding.get("source")
            for file in with_fields:
                if name in (own or {}).get(file, ()):
                    self._files[file][name] = (own or {})[file][name]
                elif variable.dims == (name,) or source in (file, None) or file is None or (
                        variable.ndim < 2 and not _is_coordinate(name, variable)):
                    self._files[file][name] = variable
            if not any(name in self._files[file] for file in with_fields):
                self._files.setdefault("grid", {})[name] = variable

    def are_together(self, u: str, v: str) -> bool:
        return any(u in variables and v in variables for variables in self._files.values())

    def name_coordinates(self) -> None:
        """Makes each field name the coordinates that it has in the Dataset, from whatever file."""
        for variables in self._files.values():
            for name in variables.keys() & self._fields:
                variables[name] = variables[name].copy(deep=False)
                variables[name].attrs["coordinates"] = " ".join(
                    str(other) for other in self._dataset[name].coords if other in self._others)

    def write(self, folder: str, with_fields: bool = True) -> list[str]:
        """Returns the paths. Little of a field is in memory at any time."""
        if with_fields:
            self._refuse_moving_coordinates()
        paths, changed = [], set()
        for variables in self._files.values():
            paths.append(os.path.join(folder, "Dataset" + (f"-{len(paths) + 1}" if paths else "")))
            while True:
                try:
                    self._write_file(variables, paths[-1], changed, with_fields)
                    break
                except NotAsStored as error:
                    changed.add(*error.args)
        return paths

    def _write_file(self, variables: dict[str, Any], path: str, changed: set[str], with_fields: bool) -> None:
        import netCDF4
        import xarray

        axes = {name: _as_axis(variable) for name, variable in variables.items()
                if variable.dims == (name,) or (variable.ndim < 2 and _holds_dates(variable))}
        dates = " ".join(str(name) for name, variable in axes.items() if variable.dims != (name,))
        # These mark a made-up ocean, and NEMO's files.
        source = {key: str(self._dataset.attrs.get(key, "")) for key in ("source", "title")}
        xarray.Dataset(coords=axes, attrs=source).to_netcdf(path, engine="netcdf4")
        with netCDF4.Dataset(path, "a") as file:
            for name, attrs in self._projections.items():
                if name not in variables:
                    file.createVariable(name, "i4").setncatts(attrs)
            for name, variable in variables.items():
                if name in axes:
                    continue
                form = StoredForm(name, variable, is_changed=name in changed)
                stored = form.create_in(file)
                if name in self._fields and "dtype" not in variable.encoding:
                    stored.blockwork_computed = "yes"  # so the census looks for land that has become a value
                if name in self._fields and name in changed | self.may_have_lost_land:
                    stored.blockwork_changed = "yes"  # likewise
                if dates and name in self._fields:
                    stored.coordinates = f"{getattr(stored, 'coordinates', '')} {dates}"
                if with_fields or name not in self._fields:
                    with _reading_here(variable) as read:
                        for index in _slices(variable.shape):
                            part = repeated(functools.partial(read, variable[index]))
                            if name in self._fields:
                                form.refuse_unknown_land(part)
                                self._note_snapshots(name, index, part)
                            stored[index] = form.pack(part)

    def _note_snapshots(self, name: str, index: Any, part: np.ndarray) -> None:
        field = self._dataset.variables[name]
        if self.time_axes.get(name) not in field.dims:
            return
        axis, place = field.dims.index(self.time_axes[name]), () if index is ... else index
        has = self._has_values.setdefault(name, np.zeros(field.shape[axis], bool))
        if axis >= len(place):
            has |= np.isfinite(part).any(axis=tuple(one for one in range(part.ndim) if one != axis - len(place)))
        elif not has[place[axis]]:
            has[place[axis]] = np.isfinite(part).any()

    def refuse_padded_snapshots(self, u: str, v: str) -> None:
        """After `write`. xarray's outer join gives NaN for a velocity whose file is missing, which would be land."""
        for one, other in (u, v), (v, u):
            has, other_has = self._has_values.get(one), self._has_values.get(other)
            if has is None or other_has is None or not has.any():
                return
            if (lacking := np.flatnonzero(other_has & ~has)).size:
                raise BadInput(f"snapshot {lacking[0]} has values of {other} but none of {one}, as when xarray has "
                               f"joined files and one of {one} was missing. Add it, leave out that snapshot, or pass "
                               "the paths instead")


def _cells_of(part: Any, **options: Any) -> np.ndarray:
    """`values` would drop a mask that Dask's chunks have."""
    if not hasattr(part._data, "dask"):
        return part.values
    cells = part._data.compute(**options)
    return _fields.unmasked(cells) if part.dtype.kind == "f" else np.asarray(cells)


@contextlib.contextmanager
def _reading_here(variable: Any) -> Iterator[Callable[[Any], np.ndarray]]:
    """Gives what reads a part of it. In Dask's other processes, no `Watch` would see Zarr miss a chunk."""
    if not _is_computed_elsewhere(variable._data):
        yield _cells_of
        return
    import dask.threaded

    with concurrent.futures.ThreadPoolExecutor(_graphs.thread_count(variable._data)) as pool:
        yield functools.partial(_cells_of, scheduler=dask.threaded.get, pool=pool)


def _is_computed_elsewhere(data: Any) -> bool:
    """And need not be, as an array must that was persisted on a cluster."""
    if not hasattr(data, "dask"):
        return False
    import dask.threaded

    if dask.base.get_scheduler(collections=[data]) in (dask.threaded.get, dask.local.get_sync):
        return False
    return not ("distributed" in sys.modules and sys.modules["distributed"].futures_of(data))


def _as_axis(variable: Any) -> Any:
    """Dates keep their units and calendar. Other values are written as they are."""
    import xarray

    encoding = {key: variable.encoding[key] for key in ("units", "calendar") if key in variable.encoding}
    attrs = {key: value for key, value in variable.attrs.items()
             if key in (*DESCRIBING, *PACKING, "calendar")}
    return xarray.Variable(variable.dims, variable.values, attrs,
                           encoding | {"dtype": "f8"} if encoding and variable.dtype.kind in "MmO" else {})


def _slices(shape: tuple[int, ...]) -> Iterator[Any]:
    leading = next((n for n in range(len(shape) - 1) if np.prod(shape[n:]) <= _MAX_CELLS_AT_ONCE), len(shape) - 2)
    return (index or ... for index in np.ndindex(shape[:max(leading, 0)]))


def _own_coordinates(files: Mapping[Any, dict[str, Any]], others: dict[str, Any]) -> dict[Any, dict[str, Any]] | None:
    """For each file of fields, its own versions of the Dataset's horizontal coordinates, cut as those were.

    None if the files' versions differ, and the Dataset's are no box of them.
    """
    plane = {variable.dims[-2:] for variables in files.values() for variable in variables.values()}
    if len(plane) > 1:  # each field has axes of its own, so nothing was lost in merging
        return {}
    axes, = plane
    kept = {name: variable for name, variable in others.items() if variable.dims in (axes, axes[:1], axes[1:])
            and (variable.dims == (name,) or _is_coordinate(name, variable))}
    sources = {name: variable.encoding["source"] for name, variable in kept.items() if "source" in variable.encoding}
    try:
        versions = {path: _read(path, kept) for path in {*files, *sources.values()}}
    except (OSError, ValueError):
        return None
    whole = {name: version for path in files for name, version in versions[path].items()}
    differing = {name for path in files for name, version in versions[path].items() if not version.equals(whole[name])}
    whole |= {name: versions[path][name] for name, path in sources.items() if name in versions[path]}
    differing |= {name for path in files for name, version in versions[path].items()
                  if name in sources and not version.equals(whole[name])}
    box = _find_box({name: (kept[name], whole[name]) for name in differing}) if differing else {}
    if box is None:
        return None
    return {path: {name: version.isel(box, missing_dims="ignore") if name in differing else kept[name]
                   for name, version in versions[path].items()} for path in files}


def _read(path: str, like: dict[str, Any]) -> dict[str, Any]:
    with open_file(path, decode_times=False) as file:
        return {name: file.variables[name].load() for name, variable in like.items()
                if name in file.variables and file.variables[name].dims == variable.dims}


def _find_box(pairs: dict[str, tuple[Any, Any]]) -> dict[str, slice] | None:
    """Where each first variable lies in its second, if they agree on one place."""
    parts = [(part.dims, part.values, whole.values) for part, whole in pairs.values()]
    sizes = {axis: (part.sizes[axis], whole.sizes[axis]) for part, whole in pairs.values() for axis in part.dims}
    if any(not 0 < size <= of_whole for size, of_whole in sizes.values()):
        return None
    possible = np.ones([of_whole - size + 1 for size, of_whole in sizes.values()], bool)
    for dims, part, whole in parts:  # the middle cell rules out nearly all places
        middle = tuple(size // 2 for size in part.shape)
        seen = whole[tuple(slice(at, at + of_whole - size + 1)
                           for at, size, of_whole in zip(middle, part.shape, whole.shape))]
        fits = (seen == part[middle]) | np.isnan(part[middle])
        possible &= fits.transpose([dims.index(axis) for axis in sizes if axis in dims])[
            tuple(slice(None) if axis in dims else None for axis in sizes)]
    for corner in np.argwhere(possible):
        box = {axis: slice(start, start + sizes[axis][0]) for axis, start in zip(sizes, corner)}
        if all(np.array_equal(whole[tuple(map(box.get, dims))], part, equal_nan=True) for dims, part, whole in parts):
            return box
    return None
