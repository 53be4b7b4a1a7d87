"""What readers make of stored numbers by their attributes, and the checks that they hide no value."""

from collections.abc import Hashable
from typing import Any

import numpy as np

from .._errors import BadInput
from .._reading._packing import IN_STORED_UNITS, PACKING
from ._attribute_rules import MARKS, SCALING, Attributes, is_same
from ._encoding import is_netcdf
from ._plain_values import exact_cast

# Without a _FillValue, readers of NetCDF take these for missing. Bytes have none, since filling is turned off for them.
# That of reals is no number that anyone computes, but land that xarray has not masked, so it stays missing.
_DEFAULT_FILLS = {"int16": 1 - 2**15, "int32": 1 - 2**31, "int64": 2 - 2**63,
                  "uint16": 2**16 - 1, "uint32": 2**32 - 1, "uint64": 2**64 - 2}


def in_type(attribute: Any, dtype: np.dtype) -> np.ndarray:
    """Those of an attribute's numbers that a cell of this type can equal."""
    numbers = np.ravel(attribute)
    if numbers.dtype.kind not in "iuf" or dtype.kind == "b":
        return np.empty(0, dtype)
    if dtype.kind in "fc":
        with np.errstate(all="ignore"):
            cast = numbers.astype(dtype).real
        return cast[np.isinf(cast) == np.isinf(numbers)]
    return np.array([number for number in numbers if exact_cast(np.array([number]), dtype) is not None], dtype)


def marks_of(attrs: Attributes, dtype: np.dtype) -> np.ndarray:
    """The numbers that stand for a missing value, with the _FillValue first. NaN does so anyway."""
    marks = np.concatenate([in_type(attrs.get(key, ()), dtype) for key in MARKS])
    return np.array(list(dict.fromkeys(marks[~np.isnan(marks)])), marks.dtype)


def _stands_for_zero(mark: Any) -> bool:
    """Beside integers, as in packed ROMS output: see docs/spec/fields.md."""
    return bool((abs(in_type(mark, np.dtype(float))) > 2.**64).any())


def storage_of(attrs: Attributes, dtype: np.dtype) -> dict[str, Any]:
    """Those of the attributes that describe stored numbers of this type. The others are left from another variable."""
    if dtype.kind == "b":
        return {}
    storage = {key: attrs[key] for key in SCALING if key in attrs and (key != "_Unsigned" or dtype.kind in "iu")}
    for key in (key for key in MARKS if key in attrs):
        marks = in_type(attrs[key], dtype)
        if "scale_factor" in storage and dtype.kind in "iu" and _stands_for_zero(attrs[key]):
            marks = np.zeros(1, dtype)
        if marks.size:
            storage[key] = marks[0] if marks.size == 1 else marks
    if not storage.keys() & set(SCALING) and not marks_of(storage, dtype).size:
        return storage
    # Readers disagree on a range of reals beside integers, and on the reverse.
    return storage | {key: attrs[key] for key in (*IN_STORED_UNITS, "actual_range") if key in attrs and (
        key == "actual_range" or ((np.ravel(attrs[key]).dtype.kind == "f") == (dtype.kind == "f")
                                  and in_type(attrs[key], dtype).size == np.size(attrs[key])))}


def is_scaled(storage: Attributes) -> bool:
    """Whether the stored numbers are others than their values."""
    return not (is_same(storage.get("scale_factor", 1), 1) and is_same(storage.get("add_offset", 0), 0)) or (
        str(storage.get("_Unsigned")).lower() == "true")


def not_decoded(name: str, storage: Attributes, result: str) -> BadInput:
    return BadInput(f"{name} holds stored numbers, and its {' and '.join(key for key in PACKING if key in storage)} "
                    f"need not hold for {result}: open it without mask_and_scale=False, or decode it with "
                    "xarray.decode_cf. If you mean the stored numbers, call .drop_attrs(deep=False).drop_encoding()")


def as_read(numbers: np.ndarray, attrs: Attributes) -> np.ndarray:
    is_unsigned = numbers.dtype.kind == "i" and str(attrs.get("_Unsigned")).lower() == "true"
    return numbers.view(numbers.dtype.str.replace("i", "u")) if is_unsigned else numbers


def refuse_outside_range(name: Hashable, numbers: np.ndarray, attrs: Attributes) -> None:
    for key in (key for key in IN_STORED_UNITS if key in attrs and numbers.dtype.kind in "iuf"):
        cells, ends = as_read(numbers, attrs), as_read(in_type(attrs[key], numbers.dtype), attrs)
        if np.ravel(attrs[key]).dtype.kind == "f" != numbers.dtype.kind and not attrs.keys() & set(SCALING):
            ends = np.ravel(attrs[key])
        if ends.size != (2 if key == "valid_range" else 1):
            continue
        is_outside = ((cells < ends[0]) & (key != "valid_max")) | ((cells > ends[-1]) & (key != "valid_min"))
        if (odd := np.setdiff1d(numbers[is_outside], marks_of(attrs, numbers.dtype), assume_unique=True)).size:
            raise BadInput(f"{name} has the number {odd[0]}, which its {key} of {attrs[key]} would hide from readers: "
                           "remove that attribute")


def refuse_default_fill(name: Hashable, numbers: np.ndarray, attrs: Attributes, path: str) -> None:
    if not is_netcdf(path) or (fill := _DEFAULT_FILLS.get(numbers.dtype.name)) is None:
        return
    is_meant = in_type(attrs.get("_FillValue", ()), numbers.dtype).size or fill in marks_of(attrs, numbers.dtype)
    if not is_meant and (numbers == fill).any():
        raise BadInput(f"{name} would be stored with the number {fill}, which in NetCDF marks a missing "
                       f"{numbers.dtype} by default: give it a wider dtype or a _FillValue, or write Zarr")


def refuse_hidden(name: Hashable, numbers: np.ndarray, attrs: Attributes, path: str) -> None:
    """For numbers that are written with just the attributes that the analyst gave."""
    refuse_outside_range(name, numbers, attrs)
    refuse_default_fill(name, numbers, attrs, path)
    for key in (key for key in MARKS if key in attrs and numbers.dtype.kind in "iu"):
        if _stands_for_zero(attrs[key]) and not numbers.all():
            raise BadInput(f"{name} holds integers, whose zeros its {key} of {attrs[key]} would hide from readers: "
                           "remove that attribute")
