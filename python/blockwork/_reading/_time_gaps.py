"""Finds the times along a field's tracked dimension. The engine says where they have gaps."""

import re
from collections.abc import Hashable, Iterable
from typing import Any

import numpy as np

from .. import _engine
from ._datasets import Variable
from ._dimensions import names_of, stored_labels


def _parsed(times: np.ndarray) -> np.ndarray:
    """Dates that are text, as in 2020-01-31 or WRF's 2020-01-31_06:00:00. Anything else stays as it is."""
    texts = [time.decode(errors="replace") if isinstance(time, bytes) else str(time) for time in times]
    found = [re.match(r"\d{4}-\d\d-\d\d([T_ ]\d\d(:\d\d){0,2})?", text) for text in texts]
    try:
        return np.array([one[0].replace("_", "T") for one in found if one], "M8[s]") if all(found) else times
    except ValueError:  # a 30th of February
        return times


def _seconds(times: np.ndarray) -> np.ndarray | None:
    """None unless they are dates or durations, of NumPy, pandas or cftime, or as text."""
    if times.size and isinstance(times[0], (str, bytes)):
        times = _parsed(times)
    if times.dtype.kind in "Mm":
        known = times[~np.isnat(times)]
        return (times - known[0]) / np.timedelta64(1, "s") if known.size else None
    if times.dtype.kind != "O":
        return None
    dates = [time.start_time if hasattr(time, "start_time") else time for time in times]  # of a pandas.Period
    if not all(hasattr(date, "day") for date in dates):
        return None
    return np.array([(date - dates[0]).total_seconds() for date in dates])


def _gaps_of(field: Any, dim: Hashable) -> list[int] | None:
    """None if the field has no coordinate there."""
    if isinstance(field, Variable):
        return _engine.gaps_along(field._raw, field.dims.index(str(dim)))
    if not hasattr(field, "coords"):
        numbers = stored_labels(field, str(dim))
        return None if numbers is None else _engine.gaps_in_time(numbers.tolist(), "", "")
    # Dates go before a bare index, also under another name.
    along = sorted((one for one in field.coords.values() if one.dims == (dim,)), key=lambda one: one.name != dim)
    for coordinate in along:
        if (seconds := _seconds(coordinate.values)) is not None:
            return _engine.gaps_in_time(seconds.tolist(), "s", "")
    undecoded = [one for one in along if " since " in str(one.attrs.get("units"))]
    for coordinate in undecoded + [one for one in along if one.name == dim]:
        if coordinate.dtype.kind in "fiu":
            units, calendar = (str(coordinate.attrs.get(key, "")) for key in ("units", "calendar"))
            return _engine.gaps_in_time(coordinate.values.astype(float).tolist(), units, calendar)
    return None


def gaps_along(fields: Iterable[Any], dim: Hashable, length: int) -> list[int]:
    """The positions before which tracks end, by the first of the fields that has a coordinate of that length."""
    for field in fields:
        names = names_of(field) or ()
        if dim in names and field.shape[names.index(dim)] == length and (gaps := _gaps_of(field, dim)) is not None:
            return gaps
    return []
