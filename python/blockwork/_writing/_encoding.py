"""How a variable's values are stored: in which type, and whether they are packed into integers."""

from collections.abc import Hashable, Mapping
from typing import Any

import numpy as np

from .._errors import BadInput
from .._plans import _fields

KEYS = "dtype", "scale_factor", "add_offset", "_FillValue"
_UNITS = {"s": "seconds", "ms": "milliseconds", "us": "microseconds", "ns": "nanoseconds"}


class Encoding:
    """Of one variable, which is like `sample`. `given` has some of `KEYS`, as in xarray. Raises BadInput.

    Attributes:
        attrs: the variable's attributes in the file.
    """

    def __init__(self, name: Hashable, sample: Any, given: Mapping[str, Any]) -> None:
        self._name, self._dtype = name, sample.dtype
        if not isinstance(sample.dtype, np.dtype) or sample.dtype.kind not in "biufcmM":
            raise BadInput(f"{name} holds {sample.dtype}, which the blocks cannot write: drop it, make it a number, or "
                           "give no `output`")
        self._given = given = {key: value for key, value in given.items() if value is not None}
        self.attrs = {key: value for key, value in sample.attrs.items() if key not in ("coordinates", "dtype")}
        try:
            self._stored = np.dtype(given.get("dtype", sample.dtype)).newbyteorder("=")
        except TypeError:
            raise BadInput(f"the encoding of {name} has the dtype {given['dtype']!r}, which is no type") from None
        if self._stored == np.float16:  # which NetCDF lacks
            self._stored = np.dtype(np.float32)
        if given:
            self._declare_packing()
        if sample.dtype.kind == "M":  # dates and durations are stored as the integers that NumPy holds
            unit = _UNITS[np.datetime_data(sample.dtype)[0]]
            self.attrs |= {"units": f"{unit} since 1970-01-01", "calendar": "proleptic_gregorian"}
        if sample.dtype.kind == "m":
            self.attrs |= {"units": _UNITS[np.datetime_data(sample.dtype)[0]], "dtype": str(sample.dtype)}

    def _declare_packing(self) -> None:
        name, given = self._name, self._given
        if self._dtype.kind not in "biuf" or self._stored.kind not in "iuf":
            raise BadInput(f"an encoding can store only real numbers as real numbers, and not {name}, which holds "
                           f"{self._dtype}, as {self._stored}")
        for key in (key for key in KEYS[1:] if key in given):
            if key in self.attrs:
                raise BadInput(f"{name} has {key} both as an attribute and in its encoding: remove one")
            if np.ndim(given[key]) or np.asarray(given[key]).dtype.kind not in "iuf":
                raise BadInput(f"the {key} of {name} must be a number, and not {given[key]!r}")
        for key in given.keys() & {"scale_factor", "add_offset"}:
            if not np.isfinite(given[key]) or (key == "scale_factor" and given[key] == 0):
                raise BadInput(f"the {key} of {name} cannot be {given[key]}")
        self.attrs |= {key: 1.0 * given[key] for key in ("scale_factor", "add_offset") if key in given}
        if "_FillValue" in given:
            if not _fields.can_hold(self._stored, np.asarray(given["_FillValue"])):
                raise BadInput(f"{self._stored} cannot hold the _FillValue of {name}, {given['_FillValue']}")
            self.attrs["_FillValue"] = self._stored.type(given["_FillValue"])

    def stored(self, cells: np.ndarray) -> np.ndarray:
        if self._dtype.kind in "mM":
            return cells.astype(self._dtype).view("i8")
        if self._given:
            return self._packed(cells)
        # The type may follow the values, as that of xarray's quantile does in a field with land.
        if cells.dtype.kind not in "biuf" + self._dtype.kind or not _fields.can_hold(self._stored, cells):
            raise BadInput(f"{self._name} was to hold {self._dtype}, but has {cells.dtype} in a block: convert it to "
                           "one type with .astype")
        return _fields.rounded(cells, self._stored).astype(self._stored, copy=False)

    def _packed(self, cells: np.ndarray) -> np.ndarray:
        """Unlike xarray, it refuses a value that would wrap around, or would be read back as absent."""
        name, given, is_absent = self._name, self._given, np.isnan(cells)
        if "scale_factor" in given or "add_offset" in given:
            cells = (cells - np.float64(given.get("add_offset", 0))) / np.float64(given.get("scale_factor", 1))
        if self._stored.kind != "f" and cells.dtype.kind == "f":
            if "_FillValue" not in given and is_absent.any():
                raise BadInput(f"{name} has NaN, which {self._stored} cannot hold: give its encoding a _FillValue")
            cells = np.where(is_absent, 0, np.rint(cells))
        with np.errstate(all="ignore"):
            packed = cells.astype(self._stored)
        fits = np.array_equal(np.isinf(packed), np.isinf(cells)) if self._stored.kind == "f" else (
            np.array_equal(packed, cells))
        if not fits or ("_FillValue" in given and ((packed == self.attrs["_FillValue"]) & ~is_absent).any()):
            raise BadInput(f"{name} has a value that its encoding as {self._stored} cannot hold, or that would become "
                           "its _FillValue: give a wider dtype, or a larger scale_factor")
        if "_FillValue" in given:
            packed[is_absent] = self.attrs["_FillValue"]
        return packed
