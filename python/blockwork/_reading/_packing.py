"""Undoes xarray's decoding of a variable, so that the census is given the numbers that its file holds."""

import functools
import warnings
from collections.abc import Mapping
from typing import Any

import numpy as np

from .._errors import BadInput

# The attributes that say what the stored numbers mean. xarray moves them to `encoding` as it decodes.
PACKING = "_FillValue", "missing_value", "scale_factor", "add_offset", "_Unsigned"
DESCRIBING = "units", "Unit", "standard_name", "long_name", "axis", "positive", "coordinates", "grid_mapping"
OF_TIMES = "calendar", "calendar_type", "month_lengths", "time_origin"
IN_STORED_UNITS = "valid_range", "valid_min", "valid_max"

_DEFAULT_FILL = 9.969209968386869e36  # NetCDF's, for real numbers
LEAST_FILL = np.float64(1e30)  # no velocity is so large


def _as_xarray_decodes(stored: np.ndarray, packing: dict[str, Any]) -> np.ndarray:
    import xarray

    with warnings.catch_warnings():
        warnings.simplefilter("ignore")  # whatever the attributes give it to say, it has said once
        decoded = xarray.decode_cf(xarray.Dataset({"cells": (("cell",), stored.ravel(), packing)}))
        return decoded["cells"].values.reshape(stored.shape)


def _undone(variable: Any) -> dict[str, Any]:
    """The attributes by which xarray has decoded it."""
    encoding = getattr(variable, "encoding", {})
    return {key: encoding[key] for key in PACKING if encoding.get(key) is not None}


def _meant_type(dtype: np.dtype, attrs: Mapping[str, Any]) -> np.dtype:
    kind = {"true": "u", "1": "u", "false": "i", "0": "i"}.get(str(attrs.get("_Unsigned")).lower())
    return np.dtype(f"{kind}{dtype.itemsize}") if kind and dtype.kind in "iu" else dtype


def _marks_that_count(attrs: Mapping[str, Any], dtype: np.dtype) -> list[np.ndarray]:
    """Those of `_FillValue` and of `missing_value`. If the type can hold any of them, the others are left out."""
    marks = [np.ravel(attrs.get(key, [])) for key in ("_FillValue", "missing_value")]
    if dtype.kind == "f" or any(one.dtype.kind not in "fiu" for one in marks):
        return marks
    limits = np.iinfo(dtype), np.iinfo(_meant_type(dtype, attrs))
    least, greatest = float(min(one.min for one in limits)), float(max(one.max for one in limits))
    fitting = [one[(one == np.trunc(one)) & (least <= one) & (one <= greatest)] for one in marks]
    return fitting if any(one.size for one in fitting) else marks


def has_unmasked_land(variable: Any) -> bool:
    """Whether xarray unpacks its missing integers as if they were values.

    Packed ROMS output has a fill value that no integer can hold, and zeros on land. And xarray rounds an
    int32 to the type of a float32 scale before it compares it with the fill value.
    """
    undone = _undone(variable)
    if not undone or (dtype := np.dtype(variable.encoding.get("dtype", float))).kind not in "iu":
        return False
    fills = [fill for marks in _marks_that_count(undone, dtype) for fill in marks
             if isinstance(fill, np.number) and (abs(float(fill)) > 2.0 ** 64 or fill in _cast(fill, dtype))]
    return any(not np.isnan(_as_xarray_decodes(_cast(fill, dtype), undone)).all() for fill in fills)


def is_packed_alike(one: Mapping[str, Any], other: Mapping[str, Any]) -> bool:
    return str(one.get("_Unsigned")) == str(other.get("_Unsigned")) and all(
        np.array_equal(np.ravel(one.get(key, [])), np.ravel(other.get(key, [])), equal_nan=True)
        for key in PACKING if key != "_Unsigned")


def holds_fill(name: str) -> BadInput:
    return BadInput(f"xarray does not mask the land of {name}, which holds a fill value. Pass the paths instead, or "
                    "mask it with .where() first")


def refuse_if_left_shuffled(name: str, variable: Any) -> None:
    """The NetCDF library writes an `elementsize` of 0, for which Zarr leaves the bytes as they are."""
    for codec in (*(variable.encoding.get("filters") or ()), *(variable.encoding.get("compressors") or ())):
        if str(getattr(codec, "elementsize", None)) == "0":
            raise BadInput(f"xarray does not undo the NetCDF library's shuffle of {name} in Zarr, and so reads noise. "
                           "Pass the paths instead")


class NotAsStored(Exception):
    """The values of the variable that it names are not those of any numbers in its packing."""


def _cast(numbers: Any, dtype: np.dtype) -> np.ndarray:
    """As docs/spec/fields.md casts a fill value to the type of its variable."""
    numbers = np.ravel(numbers)
    if dtype.kind == "f":
        return numbers.astype(dtype)
    if numbers.dtype.kind not in "iu":
        numbers = numbers.astype(float)
        numbers = np.where(abs(numbers) > 2.0 ** 64, 0, numbers)[~np.isnan(numbers)].astype(np.int64)
    return numbers.astype(dtype)


class StoredForm:
    """The type and attributes with which a file would store a variable, and the numbers that stand for its values."""

    def __init__(self, name: str, variable: Any, is_changed: bool) -> None:
        self._name, self._variable, self.is_changed = name, variable, is_changed
        undone = _undone(variable)
        stored_type = np.dtype(variable.encoding.get("dtype", variable.dtype))
        self.packs = bool(undone) and variable.dtype.kind == "f" and (
            stored_type.kind in "iu" or "scale_factor" in undone or "add_offset" in undone)
        if is_changed:
            self._refuse_if_land_is_lost()
            undone, self.packs = {}, False
        self._undone = undone
        self._attrs = {key: value for key, value in (variable.encoding | variable.attrs).items()
                       if key in (*DESCRIBING, *OF_TIMES) and value is not None}
        if "grid_mapping" in self._attrs:  # a script may have put an object there
            self._attrs["grid_mapping"] = str(self._attrs["grid_mapping"])
        self._attrs |= undone | {key: variable.attrs[key] for key in PACKING if key in variable.attrs}
        dtype = stored_type if self.packs else variable.dtype
        self.signed_type = np.dtype({"bool": "i1", "float16": "f4"}.get(dtype.name, dtype.name))
        self.dtype = _meant_type(self.signed_type, self._attrs)
        self._fill, self._missing = (_cast(marks, self.signed_type).view(self.dtype)
                                     for marks in _marks_that_count(self._attrs, self.signed_type))
        for key in "_FillValue", "missing_value", "_Unsigned":
            self._attrs.pop(key, None)

    def heed(self, marks: Any) -> None:
        """Adds marks of missing values that its file states, and that xarray has dropped."""
        known = np.concatenate([self._fill, self._missing]).view(self.signed_type)
        marks, _ = _marks_that_count({"_FillValue": marks, "missing_value": known}, self.signed_type)
        if marks.size:
            self._missing = np.union1d(self._missing, _cast(marks, self.signed_type).view(self.dtype))

    def _refuse_if_land_is_lost(self) -> None:
        if has_unmasked_land(self._variable):
            raise BadInput(f"xarray has not masked the land of {self._name}. Nor can it be found again, since the "
                           "values were changed or come from files that are packed differently. "
                           "Pass the paths instead, or mask it with .where()")

    def refuse_unknown_land(self, values: np.ndarray) -> None:
        """Of a field. Arithmetic moves a fill value that xarray has not masked, perhaps only deep down."""
        if values.dtype.kind != "f":
            return
        marks = [*self._fill, *self._missing, *([] if self._fill.size else [_DEFAULT_FILL])]
        # Even without arithmetic, a series has the fill value of its first file, and the others may have none.
        is_suspect = values == _DEFAULT_FILL if "dtype" in self._variable.encoding else (
            np.isfinite(values) & (abs(values) > LEAST_FILL))
        if not np.isin(values[is_suspect], marks).all():
            raise holds_fill(self._name)

    def attributes(self) -> dict[str, Any]:
        marks = {"_FillValue": self._fill[:1], "missing_value": self._missing}
        return self._attrs | {key: numbers for key, numbers in marks.items() if numbers.size}

    @functools.cached_property
    def _all_decoded(self) -> np.ndarray:
        numbers = np.arange(1 << 8 * self.dtype.itemsize, dtype=f"u{self.dtype.itemsize}")
        return _as_xarray_decodes(numbers.view(self.signed_type), self._undone)

    def _decoded(self, stored: np.ndarray) -> np.ndarray:
        if self.dtype.itemsize <= 2:
            return self._all_decoded[stored.view(f"u{self.dtype.itemsize}")]
        return _as_xarray_decodes(stored.view(self.signed_type), self._undone)

    def pack(self, values: np.ndarray) -> np.ndarray:
        """Raises NotAsStored unless xarray would unpack the result to the same values."""
        if not self.packs:
            return values.astype(self.dtype, copy=False)
        marks = np.concatenate([self._fill, self._missing])
        absent = np.isnan(values) | np.isin(values, self._decoded(marks))
        scale, offset = np.ravel(self._undone.get("scale_factor", 1)), np.ravel(self._undone.get("add_offset", 0))
        with np.errstate(all="ignore"):  # the comparison below finds values beyond the type
            exact = (values.astype(float) - offset) / scale
            stored = (exact if self.dtype.kind == "f" else np.rint(exact)).astype(self.dtype)
        again = self._decoded(stored)
        # Where the stored numbers are finer than the values, xarray has rounded them for good.
        tolerance = 2 * np.finfo(values.dtype).eps if self.dtype.itemsize >= values.itemsize else 0
        if not (np.isclose(again, values, rtol=tolerance, atol=0) | absent).all():
            raise NotAsStored(self._name)
        if self.dtype.kind != "f" and absent.any() and not marks.size:
            raise NotAsStored(self._name)
        if marks.size:
            stored[absent] = marks[0]
        return stored
