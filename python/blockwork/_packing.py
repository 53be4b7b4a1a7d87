"""Undoes xarray's decoding of a variable, so that a copy holds the numbers that its file did."""

import warnings
from typing import Any

import numpy as np

from ._errors import BadInput

# The attributes that say what the stored numbers mean. xarray moves them to `encoding` as it decodes.
PACKING = "_FillValue", "missing_value", "scale_factor", "add_offset", "_Unsigned"
DESCRIBING = "units", "Unit", "standard_name", "coordinates"
_IN_STORED_UNITS = "valid_range", "valid_min", "valid_max"


def has_unmasked_land(variable: Any) -> bool:
    """Packed ROMS output has a fill value that no integer can hold, and zeros on land, which xarray unpacks."""
    encoding = getattr(variable, "encoding", {})
    fills = [fill for key in PACKING[:2] for fill in np.ravel(encoding.get(key, [])) if isinstance(fill, np.floating)]
    return np.dtype(encoding.get("dtype", float)).kind in "iu" and any(abs(fill) > 2.0 ** 64 for fill in fills)


class NotAsStored(Exception):
    """The values of the variable that it names are not those of any numbers in its packing."""


def _cast(numbers: Any, dtype: np.dtype) -> np.ndarray:
    """As docs/spec/census.md casts a fill value to the type of its variable."""
    numbers = np.ravel(numbers)
    if dtype.kind == "f":
        return numbers.astype(dtype)
    if numbers.dtype.kind not in "iu":
        numbers = numbers.astype(float)
        numbers = np.where(abs(numbers) > 2.0 ** 64, 0, numbers)[~np.isnan(numbers)].astype(np.int64)
    return numbers.astype(dtype)


class StoredForm:
    """The type and attributes with which a variable is written, and the numbers that stand for its values."""

    def __init__(self, name: str, variable: Any, is_changed: bool) -> None:
        self._name, self._variable = name, variable
        undone = {key: variable.encoding[key] for key in PACKING if variable.encoding.get(key) is not None}
        stored_type = np.dtype(variable.encoding.get("dtype", variable.dtype))
        self._packs = bool(undone) and variable.dtype.kind == "f" and (
            stored_type.kind in "iu" or "scale_factor" in undone or "add_offset" in undone)
        if is_changed:
            self._refuse_if_land_is_lost()
            undone, self._packs = {}, False
        self._undone = undone
        self._attrs = {key: value for key, value in (variable.encoding | variable.attrs).items()
                       if key in (*DESCRIBING, *([] if is_changed else _IN_STORED_UNITS)) and value is not None}
        self._attrs |= undone | {key: variable.attrs[key] for key in PACKING if key in variable.attrs}
        dtype = stored_type if self._packs else variable.dtype
        self._signed = np.dtype({"bool": "i1", "float16": "f4"}.get(dtype.name, dtype.name))
        is_unsigned = str(self._attrs.pop("_Unsigned", "")).lower() == "true" and self._signed.kind == "i"
        self._dtype = np.dtype(f"u{self._signed.itemsize}") if is_unsigned else self._signed
        self._fill, self._missing = (_cast(self._attrs.pop(key, []), self._signed).view(self._dtype)
                                     for key in ("_FillValue", "missing_value"))

    def _refuse_if_land_is_lost(self) -> None:
        if has_unmasked_land(self._variable):
            raise BadInput(f"xarray has not masked the land of {self._name}, whose fill value does not fit its type. "
                           "Nor can it be found again, since the values were changed or come from files that are "
                           "packed differently. Pass the paths instead, or mask it with .where()")

    def create_in(self, file: Any) -> Any:
        for axis, size in self._variable.sizes.items():
            if axis not in file.dimensions:
                file.createDimension(axis, size)
        stored = file.createVariable(self._name, self._dtype, self._variable.dims,
                                     fill_value=self._fill[0] if self._fill.size else False)
        stored.set_auto_maskandscale(False)
        stored.setncatts(self._attrs | ({"missing_value": self._missing} if self._missing.size else {}))
        return stored

    def pack(self, values: np.ndarray) -> np.ndarray:
        """Raises NotAsStored unless xarray would unpack the result to the same values."""
        import xarray

        if not self._packs:
            return values.astype(self._dtype, copy=False)
        absent, marks = np.isnan(values), np.concatenate([self._fill, self._missing])
        scale, offset = np.ravel(self._undone.get("scale_factor", 1)), np.ravel(self._undone.get("add_offset", 0))
        with warnings.catch_warnings():
            warnings.simplefilter("ignore")  # of values beyond the type, which the comparison below finds
            exact = (values.astype(float) - offset) / scale
            stored = (exact if self._dtype.kind == "f" else np.rint(exact)).astype(self._dtype)
            as_read = xarray.Dataset({"cells": (("cell",), stored.view(self._signed).ravel(), self._undone)})
            again = xarray.decode_cf(as_read)["cells"].values.reshape(values.shape)
        if self._dtype.kind != "f" and absent.any():
            if not marks.size:
                raise NotAsStored(self._name)
            stored[absent] = marks[0]
        if not ((again == values) | absent).all():
            raise NotAsStored(self._name)
        return stored
