"""The one route from an xarray Dataset to files for `blockwork census`.

The Dataset is described as NetCDF files, through xarray's public interface alone, and the census's
own rules recognise the grid from that description. So it makes no difference whether the Dataset
was sliced, chunked or loaded. The velocities are then copied into those files, unless files exist
that hold just this Dataset and are recognised in the same way.
"""

import contextlib
import os
import tempfile
from collections.abc import Callable, Mapping
from typing import Any

from . import _census_copy, _census_in_place, _model_grids, _versions
from ._errors import BadInput
from ._xarray import Files


def files_for(dataset: Any, options: Mapping[str, Any], folder_for_copy: Callable[[], str]) -> list[str]:
    """`options` are the census's. Raises BadInput if the Dataset no longer says where its velocities lie."""
    named = {options[name] for name in ("u", "v", "ssh", "x", "y", "mask") if options.get(name)}
    if missing := named - set(dataset.variables):
        raise BadInput(f"the Dataset has no variable {min(missing)!r}, but only {list(dataset.data_vars)}")
    Files().inspect([dataset.variables[name] for name in _census_copy.used_names(dataset, named)])
    description = _census_copy.Description(dataset, options, named)
    try:
        model, files_suffice = _recognise(description, options), True
    except BadInput:  # the script may have given the fields coordinates that their files do not name
        description.name_coordinates()
        model, files_suffice = _recognise(description, options), False
    u, v = dataset[model.field_names()[0]], dataset[model.field_names()[-1]]
    may_share_coordinates = description.are_together(u.name, v.name) or not files_suffice
    if not options.get("stagger") and u.name != v.name and may_share_coordinates:
        _refuse_lost_stagger(dataset, u, v, model)
    if not options.get("x"):
        _refuse_lost_coordinates(dataset, u, model)
    paths = _census_in_place.files_of(dataset, named) if files_suffice else None
    if paths is None:
        _versions.warn_if_untested()
        return description.write(folder_for_copy())
    if (in_files := _model_grids.recognise(paths, options).summary) != model.summary:
        raise BadInput(f"the Dataset reads as {model.summary}. But its files read as {in_files}. "
                       "Pass the paths instead, or say which is meant with stagger=, or with x= and y=")
    return paths


def _recognise(description: _census_copy.Description, options: Mapping[str, Any]) -> Any:
    with tempfile.TemporaryDirectory(prefix="blockwork-census-") as folder:
        try:
            return _model_grids.recognise(description.write(folder, with_fields=False), options)
        except BadInput as error:
            raise BadInput(str(error).replace(folder + os.sep, "")) from None


def _refuse_lost_stagger(dataset: Any, u: Any, v: Any, model: Any) -> None:
    """Once a C-grid's files are merged, u and v share one's coordinates. Arithmetic then drops their sources."""
    if model.stagger.name != "none" or u.dims[-2:] != v.dims[-2:]:
        return
    were_apart = u.dims != v.dims or {"depthu", "depthv"} <= set(dataset.variables)  # as NEMO names its levels
    source = dataset[model.coordinate_names()[0]].encoding.get("source")
    if model.components.name == "grid":
        were_apart |= len({field.encoding.get("source") for field in (u, v)} - {None}) > 1
    if model.components.name == "grid" and source:
        with contextlib.suppress(OSError, ValueError), _census_copy.open_file(source, decode_times=False) as file:
            were_apart |= (u.name in file) != (v.name in file)
    if were_apart:
        raise BadInput(f"{u.name} and {v.name} seem to have been merged from different files, and now have the same "
                       'coordinates. Pass the paths instead, or give stagger="after", "before" or "none"')


def _refuse_lost_coordinates(dataset: Any, u: Any, model: Any) -> None:
    """Arithmetic drops the names of a field's coordinates, and the first that fit may be another field's."""
    longitudes = [name for name, variable in dataset.variables.items()
                  if variable.dims[-2:] == u.dims[-2:] and _census_copy.is_longitude(name, variable)]
    has_forgotten = not u.encoding and "coordinates" not in u.attrs
    if has_forgotten and len(longitudes) > 1 and model.coordinate_names()[0] in longitudes:
        raise BadInput(f"{u.name} no longer says which of {longitudes} is its longitude: give x= and y=")
