"""Decides the attributes and the encoding of every variable that a call writes. See journal/encoding-outputs.md."""

import dataclasses
import os
from collections.abc import Collection, Hashable, Mapping
from typing import Any

import numpy as np

from .._errors import BadInput
from ._attribute_rules import BOUNDS, conflict_of_meaning, without_storage
from ._encoding import Encoding, Unencoded
from ._number_encoding import NumberEncoding
from ._plain_values import is_stacked, kind_of, plain
from ._time_encoding import time_encodings
from ._time_units import parts_of

Variables = Mapping[Hashable, Any]  # xarray's


def _links_of(variable: Any, names: Collection[Hashable]) -> dict[str, str]:
    """The attributes that name other variables. With decode_coords="all", xarray moves them to the encoding."""
    both = variable.encoding | variable.attrs
    return {key: both[key] for key in (*BOUNDS, "grid_mapping")
            if isinstance(both.get(key), str) and both[key] in names}


def coordinates_attribute(name: Hashable, variables: Variables, coords: Collection[Hashable]) -> dict[str, str]:
    """It lists xarray's coordinates, and those of the variable's file that are mere variables to xarray, as they are
    with decode_cf=False or after reset_coords."""
    variable = variables[name]
    named = str((variable.encoding | variable.attrs).get("coordinates", "")).split()
    listed = sorted(str(other) for other, one in variables.items() if (other in coords or other in named)
                    and other != name and one.dims != (other,) and set(one.dims) <= set(variable.dims))
    return {"coordinates": " ".join(listed)} if listed and name not in coords else {}


def bounds_among(variables: Variables) -> dict[Hashable, Hashable]:
    """For each variable that holds the bounds of another's dates or durations, the name of that one."""
    times = sorted((name for name, one in variables.items() if one.dtype.kind in "MmO"), key=str)
    return {bounds: name for name in times for key, bounds in _links_of(variables[name], times).items()
            if key in BOUNDS and variables[bounds].ndim > variables[name].ndim}


def _means_default_fill(variable: Any) -> bool:
    """A variable that is unchanged from a NetCDF file does, and so does one that only describes a projection. xarray
    drops the encoding in any arithmetic, and only that of Zarr has "chunks"."""
    known = variable.encoding
    return "grid_mapping_name" in variable.attrs or (
        "dtype" in known and known["dtype"] == variable.dtype and "source" in known and "chunks" not in known)


def unencoded(path: str | os.PathLike, in_memory: Variables, samples: Variables = {},
              encoding: Mapping[Hashable, Any] = {}) -> dict[Hashable, Unencoded]:
    """`samples` have only the type and the attributes of what the blocks will write. `encoding` has the caller's dict
    for some of the variables, or the Encoding that an append has decided on."""
    variables, described = {name: getattr(one, "variable", one) for name, one in {**in_memory, **samples}.items()}, {}
    for name, one in variables.items():
        if name in samples and (not isinstance(one.dtype, np.dtype) or one.dtype.kind not in "biufcmM"):
            raise BadInput(f"{name} holds {one.dtype}, which the blocks cannot write: drop it, make it a number, or "
                           "give no `output`")
        if name in samples or not is_stacked(name, one):
            sample = one.copy(deep=False) if name in samples else plain(name, one)
            sample.attrs = _links_of(one, variables) | sample.attrs
            described[name] = Unencoded(name, sample, name not in samples, os.fspath(path), _means_default_fill(one))
            if isinstance(given := encoding.get(name, {}), Encoding):
                described[name].decided = given
            else:
                described[name].given = {key: value for key, value in given.items() if value is not None}
    return described


def encodings_of(variables: Mapping[Hashable, Unencoded]) -> dict[Hashable, Encoding]:
    """Raises BadInput for an encoding that makes no sense, and for a variable that cannot follow its record."""
    owners = bounds_among({name: one.sample for name, one in variables.items()})
    variables = {name: _with_implied_units(one, variables.get(owners.get(name))) for name, one in variables.items()}
    encodings: dict[Hashable, Encoding] = {}
    groups: dict[Hashable, list[Unencoded]] = {}
    for name, one in sorted(variables.items(), key=lambda item: item[0] in owners):
        _refuse_other_kind(one)
        if one.decided:
            encodings[name] = one.decided
        elif (kind := kind_of(one.sample)) == "numbers":
            encodings[name] = NumberEncoding(one)
        elif kind in ("text", "bytes"):
            encodings[name] = Encoding(without_storage(one.sample.attrs))
            if kind == "bytes" and "_Encoding" in one.sample.attrs:  # they are text that has not been decoded
                encodings[name].attrs["_Encoding"] = one.sample.attrs["_Encoding"]
        else:  # a record may have bounds in units of their own, which they keep
            units = None if one.record is None else one.record.attrs["units"]
            groups.setdefault((owners.get(name, name), kind, units), []).append(one)
    for group in groups.values():
        encodings |= zip((one.name for one in group), time_encodings(group))
    for name, one in variables.items():
        if one.record is not None:
            encodings[name].attrs = _with_attributes_of_record(one, encodings[name].attrs)
    return {name: encodings[name] for name in variables}


def stored_variables(variables: Mapping[Hashable, Unencoded], encodings: Mapping[Hashable, Encoding] | None = None,
                     ) -> dict[Hashable, Any]:
    """Those that are in memory, as their file holds them."""
    import xarray

    encodings = encodings or encodings_of(variables)
    return {name: xarray.Variable(one.sample.dims, encodings[name].stored(np.asarray(one.sample.values)),
                                  encodings[name].attrs) for name, one in variables.items() if one.is_in_memory}


def _with_implied_units(variable: Unencoded, owner: Unencoded | None) -> Unencoded:
    """In a file, bounds may leave out the units of their coordinate, and dates the standard calendar."""
    if variable.record is None or kind_of(variable.sample) != "dates":
        return variable
    record = variable.record.copy(deep=False)
    inherited = {} if owner is None else owner.record.attrs
    record.attrs = {"calendar": "standard"} | {
        key: inherited[key] for key in ("units", "calendar") if key in inherited} | record.attrs
    return dataclasses.replace(variable, record=record)


def _refuse_other_kind(variable: Unencoded) -> None:
    if (record := variable.record) is None:
        return
    old, new = "text" if record.dtype == object else kind_of(record), kind_of(variable.sample)
    unit, epoch = parts_of(record.attrs.get("units"))
    if old == "numbers" != new and unit:
        old = "dates" if epoch else "durations"
    if old != new:
        raise variable.conflict(f"holds {old}, and the new one {new}")


def _with_attributes_of_record(variable: Unencoded, attrs: dict[str, Any]) -> dict[str, Any]:
    old = without_storage(variable.record.attrs)
    if kind_of(variable.sample) in ("dates", "durations"):  # whose units were taken from the record
        old |= {key: attrs[key] for key in ("units", "calendar") if key in attrs}
    if key := conflict_of_meaning(old, attrs):
        raise variable.conflict(f"has the {key} {old.get(key)}, and the new one {attrs.get(key)}; convert the new one, "
                                "or correct its attribute")
    return attrs | old
