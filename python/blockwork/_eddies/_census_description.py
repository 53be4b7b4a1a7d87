"""Describes to the engine what the census may use of a Dataset, as files in the form that its own had.

xarray and the census decode some files differently: xarray ignores the fill value of packed ROMS
output, for one, and unpacks in float32. So values are packed again, and only the census decodes.
And `xr.merge` keeps one of two coordinates of the same name, which is all that tells a C-grid's u
from its v. So fields from different files go into different files again, each with its own.
"""

import contextlib
import functools
import os
import re
import warnings
from collections.abc import Callable, Collection, Mapping
from typing import Any

import numpy as np

from .. import _engine
from .._fingerprint._digest import as_input, digest_of
from .._reading import _urls
from .._reading._description import Role, header_of
from .._errors import BadInput
from .._reading._packing import DESCRIBING, OF_TIMES, PACKING
from .._reading._replaced import open_afresh
from .._reading._script_input import ScriptInput
from .._writing._outputs import _attributes, _type_of
from ._census_cells import Cells, InMemory, Lazy
from ._padded_snapshots import PaddedSnapshots

# The names that the census looks for by itself: see docs/spec/grids.md.
VELOCITIES = re.compile("[uv](|o|oce)|vozocrtx|vomecrty|[UV](|VEL)")
_COORDINATES = re.compile("(?i:.*(lon|lat).*)|[xy]_rho|glamt|gphit|XC|YC")
_PLAIN_NAMES = {"lon", "lat", "longitude", "latitude"}


def _units(variable: Any) -> str:
    return str(variable.attrs.get("units") or variable.attrs.get("Unit", "")).lower()


def _stated_role(variable: Any) -> Any:
    """By its attributes alone."""
    return header_of(variable).role()


def _is_coordinate(name: Any, variable: Any) -> bool:
    return _stated_role(variable) in (Role.x, Role.y) or bool(
        _COORDINATES.fullmatch(str(name)) and re.fullmatch("|degrees?|rad.*|[ck]?m|(kilo)?met.*", _units(variable)))


def _holds_dates(variable: Any) -> bool:
    is_cftime = variable.dtype.kind == "O" and variable.ndim < 2 and variable.size and hasattr(
        variable.values.flat[0], "calendar")
    units = str((variable.encoding | variable.attrs).get("units"))
    return variable.dtype.kind == "M" or is_cftime or " since " in units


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


def dates_beside_axes(dataset: Any, fields: Collection[str]) -> dict[str, Any]:
    """The variables among which the census looks for the dates of fields whose own axes have none."""
    variables = dataset.variables
    dates = {name: one for name, one in variables.items() if one.ndim < 2 and _holds_dates(one)}
    undated = {(axis,) for field in fields for axis in variables[field].dims[:-2] if axis not in dates}
    lacks_dates = any(dates.keys().isdisjoint(variables[field].dims) for field in fields)
    # A coordinate that the script has made overrules a plain variable.
    assigned = {one.dims for name, one in dates.items() if name in dataset.coords and "dtype" not in one.encoding}
    return {name: one for name, one in dates.items() if (one.dims in undated or (lacks_dates and one.size == 1))
            and (name in dataset.coords or one.dims not in assigned)}


def open_file(path: str, **options: Any) -> Any:
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")  # whatever opening it has to say, it has said once
        if path in _urls.openers:
            return _urls.openers[path](**options)
        return open_afresh(path, engine="zarr" if os.path.isdir(path) else None, **options)


class Description:
    """For each of those files, its variables. The fields are blank until `add_cells` is called."""

    def __init__(self, script: ScriptInput, options: Mapping[str, Any], named: Collection[str],
                 projections_of: Callable[[str], dict[str, dict[str, Any]]]) -> None:
        """`projections_of` gives the attributes of the variables that may be a field's `grid_mapping`."""
        self._script, self._dataset = script, (dataset := script.dataset)
        self.may_have_lost_land: set[str] = set()  # fields whose files have land that they lack
        self.stated_fills: dict[str, list[Any]] = {}  # by field: the `_FillValue` of its file, as a stored number
        variables = {name: dataset.variables[name] for name in used_names(dataset, named)}
        self._fields = [name for name, variable in variables.items() if variable.dims != (name,) and (
            VELOCITIES.fullmatch(str(name)) or name in map(options.get, ("u", "v", "ssh"))
            or name in (options.get("measure") or ()))]
        self._projections = {name: attrs for field in self._fields for name, attrs in projections_of(field).items()}
        self.chosen_coordinates: Collection[str] = ()  # those that the census takes for the cells'
        self._cells: dict[int, tuple[Any, Cells]] = {}  # by its id, a variable and its cells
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
        self._others |= dates_beside_axes(dataset, self._fields)
        self._place(self._others, must_tell_stagger=not (options.get("stagger") or options.get("ssh")))
        # Fields from different files may lie on different points, so the Dataset's maps need not be theirs.
        is_from_one_file = any(set(self._fields) <= file.keys() for file in self._files.values())
        for name in self._fields if is_from_one_file else ():
            self._name_new_maps(name)

    def _without_repeats(self, name: str, variable: Any) -> Any:
        """`open_mfdataset` repeats coordinates and masks along time. The census would take the first file's."""
        leading = {self._dataset.variables[field].dims[:1] for field in self._fields
                   if not any(axis.role == Role.tiles for axis, _ in axes_of(self._dataset, [field])[:1])}
        is_repeated = variable.ndim > 2 and variable.shape[0] > 1 and variable.dims[:1] in leading and (
            _is_coordinate(name, variable) or all(variable[0].equals(variable[i]) for i in range(1, len(variable))))
        return variable[0] if is_repeated else variable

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

    def _maps_of(self, field: str) -> dict[str, Any]:
        """The longitudes and latitudes among its coordinates in the Dataset, other than its axes."""
        return {name: one for name, one in self._others.items() if name in self._dataset[field].coords
                and one.dims not in ((), (name,)) and is_longitude_or_latitude(name, one)}

    def _set_names(self, field: str, names: Collection[str]) -> None:
        variables = next(file for file in self._files.values() if field in file)
        variables[field] = variables[field].copy(deep=False)
        variables[field].attrs["coordinates"] = " ".join(map(str, names))

    def _name_new_maps(self, field: str) -> None:
        """A computed field has forgotten the names of its maps, and no field names those that the script gave it.
        That matters beside 1-D axes, which the census would otherwise take."""
        variable, maps = self._dataset.variables[field], self._maps_of(field)
        named, source = _named_coordinates(variable), variable.encoding.get("source")
        if not all(axis in self._dataset.variables for axis in variable.dims[-2:]):
            return
        if maps and maps.keys().isdisjoint(named) and (
                source is None or any(one.encoding.get("source") != source for one in maps.values())):
            self._set_names(field, [*(name for name in named if name in self._dataset.variables), *maps])
        elif not (maps or named or source) and (lost := self._lost_names(field)):
            self._set_names(field, lost)

    def _lost_names(self, field: str) -> list[str]:
        """The coordinates that it names, or named in the file of its axes, and that the Dataset lacks. Those that stood
        for the axes themselves were only renamed."""
        variables = self._dataset.variables
        variable, named = variables[field], _named_coordinates(variables[field])
        owners = [variable, *(variables[axis] for axis in variable.dims[-2:] if axis in variables)]
        if source := next(filter(None, (one.encoding.get("source") for one in owners)), None):
            with contextlib.suppress(OSError, ValueError), open_file(source, decode_times=False) as file:
                if not named and field in file.variables and file.variables[field].dims[-2:] == variable.dims[-2:]:
                    named = _named_coordinates(file.variables[field])
                lines = {name for name, one in file.variables.items() if one.ndim < 2}
                named = [name for name in named if name not in lines and not (
                    name in _PLAIN_NAMES and name not in file.variables and lines & _PLAIN_NAMES)]
        return [name for name in named if name not in variables]

    def name_coordinates(self) -> None:
        """Makes each field name the coordinates that it has in the Dataset, from whatever file. Maps that nothing has
        replaced stay named, so that the census does not take the 1-D axes for true ones."""
        for name in self._fields:
            own = [other for other in self._dataset[name].coords if other in self._others]
            self._set_names(name, own if self._maps_of(name) else own + self._lost_names(name))

    def add_cells(self, time_axes: Mapping[str, str]) -> None:
        """`time_axes` has that of u and that of v, if xarray may have padded their snapshots."""
        with self._script.reading(*self._repeated.values()):
            self._refuse_moving_coordinates()
        dims = {name: self._dataset.variables[name].dims for name in time_axes}
        axes = {name: dims[name].index(axis) for name, axis in time_axes.items() if axis in dims[name]}
        padded = PaddedSnapshots(self._script, axes)
        for name, variable in self._field_variables().items():
            cells = InMemory(name, variable, self._script, is_field=True) if variable._in_memory else Lazy(
                name, variable, self._script)
            if not cells.form.is_changed:
                cells.form.heed(self.stated_fills.get(name, []))
            self._cells[id(variable)] = variable, cells
            if name in axes and len(axes) == 2:
                if isinstance(cells, Lazy):
                    cells.on_read = functools.partial(padded.check_box, name)
                else:
                    padded.check_all(name)

    def _field_variables(self) -> dict[str, Any]:
        return {name: one for file in self._files.values() for name, one in file.items() if name in self._fields}

    def sampling(self) -> contextlib.AbstractContextManager[None]:
        """The engine looks at a few cells of the fields while it plans."""
        return self._script.reading(*self._field_variables().values())

    def _cells_of(self, name: str, variable: Any) -> Cells:
        if id(variable) not in self._cells:
            if name in self._fields:
                return Cells(name, variable)
            stored = _as_axis(variable) if _is_axis(name, variable) else variable
            self._cells[id(variable)] = variable, InMemory(name, stored, self._script, is_field=False)
        return self._cells[id(variable)][1]

    def _headers(self, variables: dict[str, Any]) -> list[tuple[tuple, Cells]]:
        """For each variable of one file: its name, dimensions, shape, type and attributes; and its cells."""
        dates = " ".join(str(name) for name, one in variables.items()
                         if _is_axis(name, one) and one.dims != (name,) and name in self._dataset.coords)
        headers = []
        for name, variable in sorted(variables.items(), key=lambda item: not _is_axis(*item)):
            cells = self._cells_of(name, variable)
            attrs = cells.form.attributes()
            if name in self._fields and "dtype" not in variable.encoding:
                attrs["blockwork_computed"] = "yes"  # so the census looks for land that has become a value
            if name in self._fields and (cells.form.is_changed or name in self.may_have_lost_land):
                attrs["blockwork_changed"] = "yes"  # likewise
            if dates and name in self._fields:
                attrs["coordinates"] = f"{attrs.get('coordinates', '')} {dates}"
            dtype = np.dtype("S1") if cells.variable.encoding.get("is_text") else cells.form.dtype
            headers.append(((str(name), list(map(str, variable.dims)), variable.shape, _type_of(dtype),
                             _attributes(attrs)), cells))
        for name in sorted(self._projections.keys() - variables.keys()):
            headers.append(((name, [], (), ("i", 4), _attributes(self._projections[name])), Cells(name, _zero())))
        return headers

    def _about_files(self) -> dict[str, tuple]:
        """These mark a made-up ocean, and NEMO's files."""
        return _attributes({key: str(self._dataset.attrs.get(key, "")) for key in ("source", "title")})

    def for_engine(self) -> Any:
        """The engine's Dataset."""
        return _engine.dataset_of([
            _engine.supplied_file("Dataset" + (f"-{number + 1}" if number else ""), self._about_files(),
                                  [(*header, cells.supplier()) for header, cells in self._headers(variables)])
            for number, variables in enumerate(self._files.values())])

    def digest_of_cells(self) -> str:
        """By this an append knows the outputs that were made from the same Dataset."""
        return digest_of([as_input(cells.source) if isinstance(cells, Lazy) else cells.source
                          for file in map(self._headers, self._files.values()) for _, cells in file
                          if isinstance(cells, (Lazy, InMemory))])

    def declare_in(self, job: Any) -> None:
        """Makes the lazy fields the job's input, and puts all else into its fingerprint."""
        files = list(map(self._headers, self._files.values()))
        job.grid._input = self._script.reader
        job._sources += [cells.source for file in files for _, cells in file if isinstance(cells, Lazy)]
        job._other_inputs.append(self._dataset)  # no output may replace its files
        job._identity += [repr([self._about_files(), *([header for header, _ in file] for file in files)]), digest_of(
            [cells.source for file in files for _, cells in file if isinstance(cells, InMemory)])]


def _named_coordinates(field: Any) -> list[str]:
    return str((field.encoding | field.attrs).get("coordinates") or "").split()


def _zero() -> Any:
    import xarray

    return xarray.Variable((), np.int32(0))


def _is_axis(name: str, variable: Any) -> bool:
    return variable.dims == (name,) or (variable.ndim < 2 and _holds_dates(variable))


def _as_axis(variable: Any) -> Any:
    """As xarray would write it. Dates keep their units and calendar. Of text, the census needs only the length."""
    import xarray

    encoding = {key: variable.encoding[key] for key in ("units", "calendar") if key in variable.encoding}
    attrs = {key: value for key, value in variable.attrs.items()
             if key in (*DESCRIBING, *PACKING, *OF_TIMES) and not isinstance(value, (np.datetime64, np.timedelta64))}
    stored = xarray.conventions.encode_cf_variable(xarray.Variable(
        variable.dims, variable.values, attrs,
        encoding | {"dtype": "f8"} if encoding and variable.dtype.kind in "MmO" else {}))
    if stored.dtype.kind not in "fiu":
        return xarray.Variable(variable.dims, np.zeros(variable.shape, "i1"), attrs, {"is_text": True})
    if "units" in encoding and "calendar" not in encoding and attrs.keys() & set(OF_TIMES):
        stored.attrs.pop("calendar", None)  # which xarray has only presumed
    return xarray.Variable(variable.dims, stored.values, stored.attrs)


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
