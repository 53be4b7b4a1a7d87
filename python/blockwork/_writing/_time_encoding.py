"""How dates and durations are stored: as counts of the coarsest unit in which they are whole numbers."""

import dataclasses
import math
from collections.abc import Sequence
from typing import Any

import numpy as np

from .._errors import BadInput
from ._attribute_rules import SCALING, without_storage
from ._encoding import KEYS, Encoding, Unencoded
from ._number_encoding import NumberEncoding
from ._plain_values import exact_cast
from ._stored_numbers import in_type, marks_of, refuse_default_fill
from ._time_units import GREGORIAN, NANOSECONDS, Clock, canonical, days_since, parts_of, tick_ns


def _is_missing(values: np.ndarray) -> np.ndarray:
    return np.zeros(values.shape, bool) if values.dtype == object else np.isnat(values)


def _known(variable: Unencoded) -> np.ndarray:
    values = variable.sample.values.ravel() if variable.is_in_memory else np.empty(0, variable.sample.dtype)
    return values[~_is_missing(values)]


def time_encodings(group: Sequence[Unencoded]) -> list["TimeEncoding"]:
    """For a variable and its bounds, which by the CF conventions have its units."""
    shared = {key: one.given[key] for one in reversed(group) for key in ("units", "calendar") if key in one.given}
    for one in (one for one in group if one.given | shared != shared | one.given):
        raise BadInput(f"{one.name} holds the bounds of {group[0].name}, so its encoding cannot have other units or "
                       "another calendar: leave those out")
    group = [dataclasses.replace(one, given=one.given | shared) for one in group]
    lead, calendar = group[0], _calendar_of(group[0])
    try:
        units = shared.get("units") or _usual_units(group) if lead.record is None else lead.record.attrs["units"]
        clock = Clock(units, calendar)
        counts = [clock.count(_known(one)) for one in group]
    except (ValueError, OverflowError) as error:
        raise BadInput(f"cannot store {lead.name} with those units and that calendar: {error}") from None
    units = clock.units if lead.record is None and "units" in shared else units
    unit, epoch = parts_of(units)
    unit_ns = step_ns = NANOSECONDS[str(unit)]
    asked_ns = NANOSECONDS.get(str(parts_of(shared.get("units"))[0]), 0)
    is_asked_for = asked_ns == unit_ns
    if lead.record is not None and "units" in shared and not (clock.has_epoch_of(shared["units"]) and (
            is_asked_for or (lead.record.dtype.kind in "iu" and asked_ns > unit_ns))):
        raise lead.other_encoding("units")
    for one, own in zip(group, counts) if _needs_whole_counts(group, is_asked_for) else ():
        step_ns = math.gcd(step_ns, *own)
        # Values that only the blocks will see get the unit that NumPy holds them in, unless another has been chosen.
        if not one.is_in_memory and "units" not in shared and not clock.offset_ns and (
                one.record is None or one.record.dtype == np.int64):
            step_ns = math.gcd(step_ns, tick_ns(one.sample.dtype))
    finest = next(word for word, size_ns in NANOSECONDS.items() if step_ns % size_ns == 0)
    attrs = {"units": units if finest == unit else f"{finest} since {epoch}" if epoch else finest}
    return [TimeEncoding(one, clock, attrs | ({"calendar": calendar} if calendar else {}), own)
            for one, own in zip(group, counts)]


def _calendar_of(variable: Unencoded) -> str | None:
    if variable.sample.dtype.kind == "m":
        return None
    is_of_numpy = variable.sample.dtype.kind == "M"
    own = variable.given.get("calendar") or ("proleptic_gregorian" if is_of_numpy else _known(variable)[0].calendar)
    if variable.record is None:
        return str(own)
    calendar = variable.record.attrs["calendar"]
    # xarray gives NumPy's dates for either Gregorian calendar.
    if canonical(calendar) not in (GREGORIAN if is_of_numpy and "calendar" not in variable.given else [canonical(own)]):
        raise variable.conflict(f"has dates of the {calendar} calendar, and the new one of the {own} calendar")
    return str(calendar)


def _usual_units(group: Sequence[Unencoded]) -> str:
    """From the first date, as in xarray. But only from 1970 does int64 reach all of NumPy's nanoseconds."""
    if group[0].sample.dtype.kind == "m":
        return "days"
    dates = _known(group[0])
    if not dates.size or not all(one.is_in_memory for one in group) or (
            dates.dtype == "M8[ns]" and np.ptp(dates.astype("M8[Y]").view("i8")) > 290):
        return "days since 1970-01-01"
    return days_since(dates[0])


def _needs_whole_counts(group: Sequence[Unencoded], is_unit_asked_for: bool) -> bool:
    """As in xarray, a unit that is asked for gives way to a type of integers only if that is asked for too."""
    records = [one.record for one in group if one.record is not None]
    if any(one.given.keys() & set(SCALING) for one in group) or any(
            one.dtype.kind == "f" or one.attrs.keys() & set(SCALING) for one in records):
        return False
    return not is_unit_asked_for if (dtype := group[0].given_type()) is None else dtype.kind != "f"


class TimeEncoding(Encoding):
    """It refuses whatever would round more than float64 does. `counts` are those of the values that are known."""

    def __init__(self, variable: Unencoded, clock: Clock, attrs: dict[str, Any], counts: np.ndarray) -> None:
        import xarray

        self._variable, self._clock, record = variable, clock, variable.record
        self._unit_ns = NANOSECONDS[str(parts_of(attrs["units"])[0])]
        self.dtype = self._type_for(counts)
        given = {key: variable.given[key] for key in KEYS if key in variable.given} | {"dtype": self.dtype}
        packing = NumberEncoding(dataclasses.replace(
            variable, sample=xarray.Variable((), np.zeros((), self.dtype)), given=given,
            record=record if record is None else xarray.Variable((), np.zeros((), self.dtype), record.attrs))).attrs
        super().__init__(without_storage(variable.sample.attrs) | attrs | packing)
        may_lack_some = not variable.is_in_memory or len(counts) < variable.sample.size
        if may_lack_some and self.dtype.kind in "iu" and not marks_of(self.attrs, self.dtype).size:
            limits = np.iinfo(self.dtype)
            self.attrs["_FillValue"] = self.dtype.type(limits.min or limits.max)
        self._marks = marks_of(self.attrs, self.dtype)
        self._declare_decoding(counts)
        if self.dtype.kind == "f" and len(counts):  # another program may have rounded the same date otherwise
            self.tolerance = 4 * float(np.spacing(np.abs(counts).max() / self._unit_ns)) + (
                1000 / self._unit_ns if self._unit_ns > 10**9 else 0)

    def _type_for(self, counts: np.ndarray) -> np.dtype:
        variable, record = self._variable, self._variable.record
        if (given := variable.given_type()) is not None:
            return given if record is None else record.dtype
        if record is not None and (record.attrs.keys() & set(SCALING) or (
                variable.is_in_memory and self._numbers(counts, record.dtype, {}) is not None)):
            return record.dtype
        steps = list(counts) if variable.is_in_memory else [tick_ns(variable.sample.dtype), self._clock.offset_ns]
        is_whole = not any(step % self._unit_ns for step in steps) and (record is None or record.dtype.kind != "f")
        holds_fill = in_type(variable.given.get("_FillValue", 0), np.dtype(np.int64)).size
        return np.dtype(np.int64 if is_whole and holds_fill else np.float64)

    def _declare_decoding(self, counts: np.ndarray) -> None:
        from xarray import coders

        from ._date_coder import DateCoder

        dtype, record = self._variable.sample.dtype, self._variable.record
        if dtype != object and record is not None and self._unit_ns < tick_ns(dtype):
            dtype = next(finer for unit in ("ms", "us", "ns")
                         if tick_ns(finer := np.dtype(f"{dtype.kind}8[{unit}]")) == self._unit_ns)
        self.decoding["mask_and_scale"] = True
        if dtype.kind == "m":
            self.attrs["dtype"], self.decoding["decode_timedelta"] = dtype.name, True
        elif (dtype.kind, self.dtype.kind) == ("M", "f") and canonical(self.attrs["calendar"]) in GREGORIAN:
            has_whole_seconds = not any(counts % 10**9) if counts.size else dtype == "M8[s]"
            self.decoding["decode_times"] = DateCoder(np.datetime_data(dtype)[0], has_whole_seconds)
        else:
            options: Any = {"use_cftime": True} if dtype == object else {"time_unit": np.datetime_data(dtype)[0]}
            self.decoding["decode_times"] = coders.CFDatetimeCoder(**options)

    def _numbers(self, counts: np.ndarray, dtype: np.dtype, packing: dict[str, Any]) -> np.ndarray | None:
        scale, offset = float(packing.get("scale_factor", 1)), float(packing.get("add_offset", 0))
        if dtype.kind == "f" or (scale, offset) != (1, 0):
            reals = (counts / self._unit_ns).astype(float)
            packed = (reals - offset) / scale if dtype.kind == "f" else np.rint((reals - offset) / scale)
            return exact_cast(packed, dtype) if np.allclose(packed * scale + offset, reals, 1e-15, 0) else None
        limits, whole = np.iinfo(dtype), counts // self._unit_ns
        fits = (whole * self._unit_ns == counts) & (whole >= limits.min) & (whole <= limits.max)
        return whole.astype(dtype) if fits.all() else None

    def stored(self, cells: np.ndarray) -> np.ndarray:
        name, declared = self._variable.name, self._variable.sample.dtype
        if cells.dtype != declared:
            if cells.dtype.kind != declared.kind or not np.array_equal(
                    cells.astype(declared).astype(cells.dtype), cells, equal_nan=True):
                raise BadInput(f"{name} was to hold {declared}, but has {cells.dtype} in a block: convert it to one "
                               "type with .astype")
            cells = cells.astype(declared)
        known = cells[is_known := ~_is_missing(cells)]
        is_as_held = declared != object and not self.attrs.keys() & set(SCALING) and (
            self.dtype, self._unit_ns, self._clock.offset_ns) == (np.int64, tick_ns(declared), 0)
        numbers = known.astype("i8") if is_as_held else self._numbers(self._clock.count(known), self.dtype, self.attrs)
        if numbers is None or np.isin(numbers, self._marks).any():
            raise BadInput(f"{name} has a value that {self.dtype} cannot hold in {self.attrs['units']}, or that would "
                           "become its _FillValue: give a wider dtype, or other units"
                           + ("" if self._variable.record is None else ", in a copy of the record"))
        refuse_default_fill(name, numbers, self.attrs, self._variable.path)
        return self._with_missing(numbers, is_known)

    def kept(self, numbers: np.ndarray) -> np.ndarray:
        attrs = self._variable.record.attrs
        factor = NANOSECONDS[str(parts_of(attrs["units"])[0])] // self._unit_ns
        # xarray takes the least int64 for NaT, even if no attribute says so.
        is_known = ~(np.isnan(numbers) | np.isin(numbers, marks_of(attrs, numbers.dtype)) | (numbers == -2**63))
        known: Any = numbers[is_known]
        if factor > 1:
            known = None if attrs.keys() & set(SCALING) else known.astype(np.longdouble) * factor
        if known is None or (known := exact_cast(known, self.dtype)) is None or np.isin(known, self._marks).any():
            raise self._variable.conflict(f"has values that {self.dtype} cannot hold in {self.attrs['units']}, which "
                                          f"the new ones need; round those to {parts_of(attrs['units'])[0]}")
        return self._with_missing(known, is_known)

    def _with_missing(self, known: np.ndarray, is_known: np.ndarray) -> np.ndarray:
        stored = np.empty(is_known.shape, self.dtype)
        stored[is_known] = known
        if not is_known.all():
            stored[~is_known] = self._marks[0] if self._marks.size else np.nan
        return stored
