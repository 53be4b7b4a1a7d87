"""Which attributes describe a variable's stored numbers, which its meaning, and what a file can hold of them.

A variable that has one of `PACKING` among its attributes holds stored numbers, as it does when it was opened with
`mask_and_scale=False`. Any other holds values, and nothing that it remembers of its old file is written.
"""

import re
from collections.abc import Mapping
from typing import Any

import numpy as np

from .._reading._packing import IN_STORED_UNITS, PACKING

Attributes = Mapping[str, Any]

MARKS = "_FillValue", "missing_value"
SCALING = "scale_factor", "add_offset", "_Unsigned"
STORAGE = *PACKING, *IN_STORED_UNITS, "actual_range", "_Encoding", "coordinates", "dtype"
BOUNDS = "bounds", "climatology"

# Two parts of a record must agree in the first even if one lacks it, and in the second if both have it.
_ESSENTIAL = "units", "calendar", "time_zone"
_MEANING = ("Unit", "standard_name", "flag_values", "flag_masks", "flag_meanings", "positive", "axis", "cell_methods",
            "grid_mapping", "formula_terms", "units_metadata", "month_lengths", "leap_year", "leap_month", *BOUNDS)


def without_storage(attrs: Attributes) -> dict[str, Any]:
    return {name: value for name, value in attrs.items() if name not in STORAGE}


def without_epoch(attrs: Attributes) -> dict[str, Any]:
    """For labels, counts and the like, which xarray would read as dates if they had "days since 2000" as units."""
    is_dates = "since" in str(attrs.get("units"))
    return {name: value for name, value in attrs.items() if not (is_dates and name in ("units", "calendar"))}


def as_in_file(value: Any) -> str | list[str] | np.ndarray:
    """Numbers keep their type, and a list of texts stays one. Anything else becomes a text."""
    try:
        items = np.ravel(value) if not isinstance(value, (str, Mapping)) else np.array([])
    except ValueError:  # lists of unequal lengths
        items = np.array([])
    if items.size > 0 and items.dtype.kind in "iuf":
        return items.astype(np.float32) if items.dtype == np.float16 else items
    if items.size > 0 and np.ndim(value) > 0 and all(isinstance(item, str) for item in items):
        return list(map(str, items))
    return value.decode(errors="replace") if isinstance(value, bytes) else str(value)


def is_same(one: Any, other: Any) -> bool:
    """Whether two attributes read back alike. Zarr keeps neither the type of a number nor the length 1 of a list."""
    one, other = np.ravel(as_in_file(one)), np.ravel(as_in_file(other))
    if "U" in (one.dtype.kind, other.dtype.kind):
        return bool(one.tolist() == other.tolist())
    return np.array_equal(one, other, equal_nan=True)


def _gist(key: str, value: Any) -> Any:
    """In `cell_methods`, parentheses hold remarks such as a model's time step."""
    if not isinstance(value, str):
        return value
    return " ".join((re.sub(r"\(.*?\)", "", value) if key == "cell_methods" else value).split())


def conflict_of_meaning(earlier: Attributes, later: Attributes) -> str | None:
    """The name of an attribute by which the same numbers would mean something else in the two."""
    # A variable that names a projection has all of its meaning in its attributes.
    keys = earlier.keys() - {"long_name", "comment", *STORAGE} if "grid_mapping_name" in earlier else _MEANING
    shared = sorted(key for key in keys if key in earlier and key in later)
    return next((key for key in (*_ESSENTIAL, *shared)
                 if not is_same(_gist(key, earlier.get(key)), _gist(key, later.get(key)))), None)
