"""Counts dates and durations exactly, in Python's integers of nanoseconds, which never overflow."""

import contextlib
import datetime
import warnings
from typing import Any

import numpy as np

NANOSECONDS = {"days": 86400 * 10**9, "hours": 3600 * 10**9, "minutes": 60 * 10**9, "seconds": 10**9,
               "milliseconds": 10**6, "microseconds": 10**3, "nanoseconds": 1}
_SHORT = {"d": "days", "h": "hours", "hr": "hours", "min": "minutes", "s": "seconds", "sec": "seconds",
          "ms": "milliseconds", "us": "microseconds", "ns": "nanoseconds"}
_SYNONYMS = {"gregorian": "standard", "365_day": "noleap", "366_day": "all_leap"}
GREGORIAN = "standard", "proleptic_gregorian"
_FIELDS = "year", "month", "day", "hour", "minute", "second", "microsecond"


def parts_of(units: Any) -> tuple[str | None, str]:
    """One of `NANOSECONDS` or None, and what follows "since"."""
    word, _, epoch = (part.strip() for part in str(units).partition(" since "))
    word = word.lower()
    unit = _SHORT.get(word) or _SHORT.get(word.removesuffix("s")) or word.removesuffix("s") + "s"
    return unit if unit in NANOSECONDS else None, epoch


def tick_ns(dtype: np.dtype) -> int:
    return NANOSECONDS[_SHORT[np.datetime_data(dtype)[0]]]


def canonical(calendar: Any) -> str:
    return _SYNONYMS.get(str(calendar).lower(), str(calendar).lower())


def _encoded_by_xarray(date: Any, **encoding: Any) -> Any:
    import xarray

    with warnings.catch_warnings(action="ignore"):  # that it takes a finer unit
        return xarray.coders.CFDatetimeCoder().encode(xarray.Variable("date", np.array([date]), encoding=encoding))


def days_since(date: Any) -> str:
    return str(_encoded_by_xarray(date).attrs["units"])


class Clock:
    """Counts from the epoch of `units`, or from zero without a calendar. Raises ValueError if xarray knows neither.

    Attributes:
        units: as every reader can parse them.
        offset_ns: what it counts for the start of 1970.
    """

    def __init__(self, units: str, calendar: str | None) -> None:
        self.units, self._calendar, self.offset_ns = units, calendar and canonical(calendar), 0
        unit, epoch = parts_of(units)
        if unit is None or bool(epoch) != bool(calendar):
            raise ValueError("those are not units of " + ("dates" if calendar else "a duration"))
        if calendar:
            start = np.datetime64(0, "s") if self._calendar in GREGORIAN else self._date(1970, 1, 1)
            exact, spelled = (_encoded_by_xarray(start, units=f"days since {epoch}", calendar=self._calendar,
                                                 dtype=np.dtype(dtype)) for dtype in ("i8", "f8"))
            self.offset_ns = int(exact.values[0]) * NANOSECONDS[exact.attrs["units"].split()[0]]
            self.units = f"{unit} since {parts_of(spelled.attrs['units'])[1]}"

    def _date(self, *fields: int, **options: Any) -> Any:
        import cftime

        return cftime.datetime(*fields, calendar=self._calendar, **options)

    def count(self, values: np.ndarray) -> np.ndarray:
        """Nanoseconds, for one axis of values that has no NaT. Raises ValueError for a date that the calendar lacks."""
        if values.dtype.kind == "M" and self._calendar != "proleptic_gregorian" and (
                self._calendar != "standard" or (values.astype("M8[D]") < np.datetime64("1582-10-15")).any()):
            return self.count((rounded := values.astype("M8[us]")).astype(object)) + (values - rounded).astype(
                "m8[ns]").view("i8").astype(object)
        if values.dtype != object:
            return values.astype("i8").astype(object) * tick_ns(values.dtype) + self.offset_ns
        with warnings.catch_warnings(action="ignore"):  # about the years before 1
            return np.array([self._since_1970(date) // datetime.timedelta(microseconds=1) * 1000 + self.offset_ns
                             for date in values], object)

    def _since_1970(self, date: Any) -> datetime.timedelta:
        """A date of another calendar stands for the one that is spelled alike, as in xarray."""
        if getattr(date, "calendar", None) != self._calendar:
            date = self._date(*(getattr(date, field) for field in _FIELDS))
        return date - self._date(1970, 1, 1, has_year_zero=date.has_year_zero)

    def has_epoch_of(self, units: Any) -> bool:
        with contextlib.suppress(ValueError):
            return Clock(units, self._calendar).offset_ns == self.offset_ns
        return False
