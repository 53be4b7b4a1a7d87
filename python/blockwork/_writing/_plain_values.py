"""Brings what xarray and pandas hold in memory to what a file can: numbers, dates, durations, text or bytes."""

from collections.abc import Hashable
from typing import Any

import numpy as np

from .._errors import BadInput


def is_stacked(name: Hashable, variable: Any) -> bool:
    """No file can hold a MultiIndex. Its levels are coordinates too, and those are written."""
    return variable.dims == (name,) and variable.dtype == object and variable.to_index().nlevels > 1


def exact_cast(values: np.ndarray, dtype: Any) -> np.ndarray | None:
    """None if that would change one of the numbers. NumPy itself compares 2**60 + 1 with a float as a float."""
    if values.dtype == dtype:
        return values
    if values.dtype.kind == "c" and np.dtype(dtype).kind != "c":
        return None if values.imag.any() else exact_cast(values.real, dtype)
    with np.errstate(all="ignore"):
        cast = values.astype(dtype)
        back = (cast if values.dtype.kind == "c" else cast.real).astype(values.dtype)
    return cast if np.array_equal(back, values, equal_nan=True) and np.array_equal(
        cast, values, equal_nan=True) else None


def kind_of(variable: Any) -> str:
    """Of a variable that is plain."""
    if variable.dtype.kind in "biufc":
        return "numbers"
    return {"M": "dates", "O": "dates", "m": "durations", "S": "bytes"}.get(variable.dtype.kind, "text")


def plain(name: Hashable, variable: Any) -> Any:
    """An xarray.Variable whose only objects are dates of cftime. Raises BadInput if a file cannot hold its values."""
    import pandas
    import xarray

    values, attrs = np.asarray(variable.values), dict(variable.attrs)
    if isinstance(variable.dtype, pandas.DatetimeTZDtype):
        attrs["time_zone"] = str(variable.dtype.tz)
        values = _in_utc(values.ravel()).reshape(values.shape)
    elif not isinstance(variable.dtype, np.dtype) and variable.dtype.kind in "biu" and pandas.isna(values).any():
        # pandas has made floats of the integers, which may have rounded them.
        values = np.full(values.shape, np.nan) if pandas.isna(values).all() else variable.to_index().to_numpy(object)
    if values.dtype.kind in "OT":  # the second is text without a width, as from Zarr 3
        values = _from_objects(name, values.astype(object).ravel()).reshape(values.shape)
    if values.dtype.kind == "U" and not _is_utf8_without_nul("".join(values.ravel().tolist())):
        raise BadInput(f"the text of {name} has a character that a file cannot hold: remove it, or make bytes of it")
    return xarray.Variable(variable.dims, values, attrs)


def _in_utc(dates: np.ndarray) -> np.ndarray:
    """As the times of CF are."""
    import pandas

    return pandas.to_datetime(dates, utc=True).tz_localize(None).to_numpy()


def _is_utf8_without_nul(text: str) -> bool:
    return "\0" not in text and text.encode(errors="replace").decode() == text


def _from_objects(name: Hashable, objects: np.ndarray) -> np.ndarray:
    """What is missing becomes NaN, NaT or an empty text, as in xarray. Intervals and the like become text."""
    import pandas

    is_missing = pandas.isna(objects)
    present = objects[~is_missing]
    kind = pandas.api.types.infer_dtype(present)
    if kind in ("integer", "floating", "mixed-integer-float", "boolean", "complex"):
        numbers = np.array(np.where(is_missing, np.nan, objects).tolist())
        if numbers.dtype == object or numbers[~is_missing].tolist() != [np.asarray(one).item() for one in present]:
            raise BadInput(f"{name} has integers that would be rounded beside its other values: fill in what is "
                           "missing, and convert it with .astype('int64')")
        return numbers
    if kind in ("datetime", "datetime64") or (kind == "empty" and any(one is pandas.NaT for one in objects)):
        return _in_utc(objects)
    if kind in ("timedelta", "timedelta64"):
        return pandas.to_timedelta(objects).to_numpy()
    if kind == "bytes":
        return np.where(is_missing, b"", objects).astype(bytes)
    if any(hasattr(one, "calendar") for one in present):
        if len({getattr(one, "calendar", None) for one in objects}) > 1:
            raise BadInput(f"{name} has dates of cftime beside missing or other values, which no reader would get "
                           "back: fill those in, or drop it")
        return objects
    if len({isinstance(one, str) for one in present}) > 1:
        raise BadInput(f"{name} has both text and other values: convert it with .astype(str)")
    return np.array(["" if is_absent else str(one) for one, is_absent in zip(objects, is_missing)], str)
