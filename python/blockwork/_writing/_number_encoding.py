"""How numbers are stored: in which type, whether they are packed, and what marks a missing one."""

from typing import Any

import numpy as np

from .._errors import BadInput
from .._plans import _fields
from .._reading._packing import IN_STORED_UNITS, PACKING
from ._attribute_rules import MARKS, SCALING, is_same, without_epoch, without_storage
from ._encoding import KEYS, Encoding, Unencoded, storable_type
from ._plain_values import exact_cast
from ._stored_numbers import as_read, in_type, marks_of, refuse_default_fill, refuse_outside_range, storage_of


class NumberEncoding(Encoding):
    """Raises BadInput for an encoding that makes no sense, or that the record contradicts.

    Attributes:
        dtype: that of the stored numbers.
    """

    def __init__(self, variable: Unencoded) -> None:
        super().__init__(without_storage(variable.sample.attrs))
        self._variable, self._declared = variable, storable_type(variable.sample.dtype)
        if self._declared.kind == "b":
            self.attrs = without_epoch(self.attrs)
        self._own = storage_of(variable.sample.attrs, self._declared)
        self._own_marks = marks_of(self._own, self._declared)
        self.dtype: np.dtype = variable.given_type() or self._declared
        self._check_given()
        storage = self._as_given() if variable.record is None else self._as_in_record()
        self._is_scaled = bool(storage.keys() & set(SCALING) - self._own.keys())
        self._marks = marks_of(storage, self.dtype)
        self._new_marks = np.setdiff1d(self._marks, in_type(self._own_marks, self.dtype))
        if self._is_scaled or self.dtype != self._declared:  # a range is in the terms of the numbers that were given
            storage = {key: value for key, value in storage.items() if key in PACKING}
        self.attrs |= storage
        for one in variable.sample, variable.record:  # this is how xarray knows durations that it has not decoded
            if one is not None and str(one.attrs.get("dtype")).startswith("timedelta64") and self.dtype.kind in "iuf":
                self.attrs["dtype"] = one.attrs["dtype"]
        self.decoding["mask_and_scale"] = self._is_scaled or self._new_marks.size > 0

    def _check_given(self) -> None:
        name, given = self._variable.name, self._variable.given
        if given and (self._declared.kind not in "biuf" or self.dtype.kind not in "iuf"):
            raise BadInput(f"an encoding can store only real numbers as real numbers, and not {name}, which holds "
                           f"{self._declared}, as {self.dtype}")
        for key in (key for key in KEYS[1:] if key in given):
            if np.ndim(given[key]) or np.asarray(given[key]).dtype.kind not in "iuf":
                raise BadInput(f"the {key} of {name} must be a number, and not {given[key]!r}")
            if key != "_FillValue" and (not np.isfinite(given[key]) or (key == "scale_factor" and given[key] == 0)):
                raise BadInput(f"the {key} of {name} cannot be {given[key]}")
            if key in self._own and not is_same(self._own[key], np.nan):
                raise BadInput(f"{name} has {key} both as an attribute and in its encoding: remove one")
        if (self._own.keys() & set(SCALING) and given.keys() & set(SCALING)) or (
                "_Unsigned" in self._own and self.dtype != self._declared):
            raise BadInput(f"{name} is packed already, as its attributes say: unpack it with xarray.decode_cf, or give "
                           "it no encoding")

    def _given_packing(self) -> dict[str, Any]:
        given = self._variable.given
        # xarray unpacks in the type of the factor, and float32 would round a large stored number and its fill value.
        is_narrow = np.can_cast(self.dtype, np.float32)
        packing = {key: given[key] if is_narrow and isinstance(given[key], np.float32) else float(given[key])
                   for key in SCALING if key in given}
        if "_FillValue" in given:
            if not (fill := in_type(given["_FillValue"], self.dtype)).size:
                raise BadInput(f"{self.dtype} cannot hold the _FillValue of {self._variable.name}, "
                               f"{given['_FillValue']}")
            packing["_FillValue"] = fill[0]
        return packing

    def _as_given(self) -> dict[str, Any]:
        storage = storage_of(self._own, self.dtype) | self._given_packing()
        if self._variable.is_in_memory and self.dtype.kind == "f" and not self._variable.given:
            storage.setdefault("_FillValue", self.dtype.type(np.nan))  # as xarray has it
        return storage

    def _as_in_record(self) -> dict[str, Any]:
        variable, record = self._variable, self._variable.record
        self.dtype = record.dtype
        storage, own = storage_of(record.attrs, record.dtype), storage_of(self._own, record.dtype)
        for key, value in self._given_packing().items():
            # The fill value stays that of float32 if the record has been widened since.
            forms = [value, *in_type(value, np.dtype(np.float32))] if key == "_FillValue" else [value]
            if not any(is_same(form, storage.get(key, np.nan)) for form in forms):
                raise variable.other_encoding(key)
        marks, own_marks = marks_of(storage, record.dtype), marks_of(own, record.dtype)
        # A mark that a chosen type cannot hold becomes the record's own, as it did in the first part.
        may_lose_marks = variable.is_type_fixed or "dtype" in variable.given
        has_other_marks = (own_marks.size < self._own_marks.size and not may_lose_marks) or (
            not np.isin(own_marks, marks).all())
        for key in (SCALING if self._own.keys() & set(SCALING) else ()) + (MARKS if has_other_marks else ()):
            if not is_same(self._own.get(key), storage.get(key)):
                raise variable.conflict(f"has the {key} {storage.get(key)}, and the new one {self._own.get(key)}")
        if "dtype" not in variable.given and "_Unsigned" not in storage and not (
                storage.keys() & set(SCALING) - own.keys()):
            self.dtype = self._wide_enough(is_packed=marks.size > own_marks.size and not variable.given)
        if self._declared.kind == "c" != self.dtype.kind:
            raise variable.conflict("holds real numbers, and the new one complex ones")
        # A range stays only if the new part has it too, and so is checked against it.
        return storage_of({key: value for key, value in storage.items()
                           if key in PACKING or is_same(value, own.get(key))}, self.dtype)

    def _wide_enough(self, is_packed: bool) -> np.dtype:
        """A type that an encoding has chosen stays. Any other grows to hold both parts."""
        variable, old, new = self._variable, self._variable.record.dtype, self._declared
        if variable.is_type_fixed or (variable.is_in_memory and exact_cast(variable.sample.values, old) is not None):
            return old
        # Of a record that does not say, reals and integers with a fill value are taken for packed.
        if variable.is_type_fixed is None and new.kind == "f" and (
                is_packed or (old.kind == "f" and not variable.is_label)):
            return old
        both = np.promote_types(old, new)
        if new.kind in "biu" and both.kind == "f":  # each new value is checked instead
            return old if old.kind == "f" or old.itemsize == 8 else np.dtype(np.int64)
        return both

    def stored(self, cells: np.ndarray) -> np.ndarray:
        name = self._variable.name
        # The type may follow the values, as that of xarray's quantile does in a field with land.
        if cells.dtype.kind not in "biuf" + self._declared.kind or not _fields.can_hold(self._declared, cells):
            raise BadInput(f"{name} was to hold {self._declared}, but has {cells.dtype} in a block: convert it to "
                           "one type with .astype")
        cells = _fields.rounded(cells, self._declared).astype(self._declared, copy=False)
        if self._own.keys() & set(IN_STORED_UNITS):
            refuse_outside_range(name, cells, self._own)
        if self.dtype != self._declared or self.decoding["mask_and_scale"]:
            cells = self._converted(cells.reshape(-1)).reshape(cells.shape)
        if self._is_scaled or self.dtype != self._declared or not self._variable.may_have_default_fill:
            refuse_default_fill(name, cells, self.attrs, self._variable.path)
        return cells

    def _converted(self, given: np.ndarray) -> np.ndarray:
        """Unlike xarray, it refuses a value that would wrap around, or would be read back as missing."""
        name, is_missing = self._variable.name, np.isnan(given) | np.isin(given, self._own_marks)
        cells, dtype = given, as_read(np.empty(0, self.dtype), self.attrs if self._is_scaled else {}).dtype
        if self._is_scaled and self.attrs.keys() & {"scale_factor", "add_offset"}:
            cells = (cells - np.float64(self.attrs.get("add_offset", 0))) / np.float64(
                self.attrs.get("scale_factor", 1))
        if dtype.kind not in "fc" and not self._marks.size and is_missing.any():
            raise BadInput(f"{name} has NaN, which {dtype} cannot hold: give its encoding a _FillValue")
        cells = np.where(is_missing, cells.dtype.type(0), cells)
        if self._new_marks.size and given.dtype.kind in "iu" and exact_cast(cells, np.float64) is None:
            raise BadInput(f"{name} has integers that xarray would round, since it reads a variable with a _FillValue "
                           "as reals: leave that out of its encoding, or make it an attribute to store them even so")
        packed: np.ndarray | None
        if cells.dtype.kind in "fc" and dtype.kind in "fc":
            with np.errstate(all="ignore"):
                packed = cells.astype(dtype)
            packed = packed if np.array_equal(np.isinf(packed), np.isinf(cells)) else None
        else:
            packed = exact_cast(np.rint(cells) if cells.dtype.kind == "f" else cells, dtype)
        if packed is None or (np.isin(packed := packed.view(self.dtype), self._marks) & ~is_missing).any():
            raise BadInput(f"{name} has a value that its encoding as {self.dtype} cannot hold, or that would become "
                           "its _FillValue: give a wider dtype, or a larger scale_factor"
                           + ("" if self._variable.record is None else ", in a copy of the record"))
        if is_missing.any():
            packed[is_missing] = self._marks[0] if self._marks.size else np.nan
            for mark in self._own_marks:
                if np.isin(same := in_type(mark, self.dtype), self._marks).any():
                    packed[given == mark] = same[0]
        return packed

    def kept(self, numbers: np.ndarray) -> np.ndarray:
        if (cast := exact_cast(numbers, self.dtype)) is None:
            raise large_integers(self._variable)
        return cast


def large_integers(variable: Unencoded) -> BadInput:
    old, new = variable.record.dtype, variable.sample.dtype
    return variable.conflict(f"is {old} and the new one {new}, and one has integers that would be rounded; convert the "
                             f"new one with .astype({old.name!r})")
