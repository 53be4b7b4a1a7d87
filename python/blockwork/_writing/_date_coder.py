"""Decodes NumPy's dates from reals as they were computed.

For a distant epoch xarray goes through cftime, which cuts 59.999997 s off at 59, and takes NaN for the epoch.
"""

import functools
from typing import Any

import numpy as np
import xarray
from xarray.coding.variables import lazy_elemwise_func

from ._time_units import NANOSECONDS, Clock, parts_of, tick_ns


def _dates(stored: Any, units: str, calendar: str, time_unit: Any, has_whole_seconds: bool) -> np.ndarray:
    numbers, clock, unit_ns = np.ravel(stored), Clock(units, calendar), NANOSECONDS[str(parts_of(units)[0])]
    is_missing = np.isnan(numbers)
    filled = np.where(is_missing, clock.offset_ns // unit_ns, numbers.astype(float))
    dates = xarray.coders.CFDatetimeCoder(time_unit=time_unit).decode(
        xarray.Variable("date", filled, {"units": units, "calendar": calendar})).values
    if dates.dtype in ("M8[s]", "M8[ms]"):
        lacking_ns = filled * unit_ns - clock.count(dates).astype(float)
        dates = dates + np.rint(lacking_ns / tick_ns(dates.dtype)).astype(int)
    elif has_whole_seconds and dates.dtype.kind == "M":
        seconds = (dates + np.timedelta64(500, "ms")).astype("M8[s]")
        is_whole = (clock.count(seconds) / unit_ns).astype(float) == filled
        dates = seconds.astype(f"M8[{time_unit}]") if is_whole.all() else np.where(is_whole, seconds, dates)
    return np.where(is_missing, np.datetime64("NaT", "s"), dates).reshape(np.shape(stored))


class DateCoder(xarray.coders.CFDatetimeCoder):
    """Many nanoseconds share one real. If the call's own dates are whole seconds, so are the others that can be."""

    def __init__(self, time_unit: Any, has_whole_seconds: bool) -> None:
        super().__init__(time_unit=time_unit)
        self._options = {"time_unit": time_unit, "has_whole_seconds": has_whole_seconds}

    def decode(self, variable: Any, name: Any = None) -> Any:
        attrs = dict(variable.attrs)
        moved = {"units": attrs.pop("units"), "calendar": attrs.pop("calendar", "standard")}
        dates = functools.partial(_dates, **moved, **self._options)
        ends = [variable[(end,) * variable.ndim].values for end in (0, -1)] if variable.size else [np.nan]
        return xarray.Variable(variable.dims, lazy_elemwise_func(variable._data, dates, dates(ends).dtype), attrs,
                               variable.encoding | moved, fastpath=True)
