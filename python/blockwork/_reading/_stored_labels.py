"""Decodes the labels that files hold now, and matches those of a coordinate with them. `_remembered` judges that."""

import contextlib
import dataclasses
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import numpy as np

from ._lazy import NOT_RECOGNISED, Picked, View
from ._packing import PACKING
from ._stamps import Coordinate


@dataclasses.dataclass(frozen=True, eq=False)
class Labels:
    """A coordinate of an array that xarray has opened, as that array's file has it now."""

    leaf: Any
    path: str
    name: str
    stored: Coordinate
    length: int  # as it was opened, if it is a dimension's. Snapshots may have been appended.


def holds_dates(coordinate: Any) -> bool:
    return " since " in str(coordinate.attrs.get("units")) or coordinate.dtype.kind == "M" or (
        coordinate.dtype.kind == "O" and hasattr(coordinate, "dt"))


def _decoded_like(ours: Any, stored: Coordinate, time_unit: str) -> np.ndarray:
    import xarray

    times: Any = ours.dtype.kind in "MO" and xarray.coders.CFDatetimeCoder(use_cftime=ours.dtype.kind == "O" or None)
    if ours.dtype.kind == "M":
        times.time_unit = time_unit
    return xarray.conventions.decode_cf_variable(
        "", xarray.Variable("axis", np.ravel(stored.cells), stored.attrs), decode_times=times,
        decode_timedelta=ours.dtype.kind == "m", mask_and_scale=not ours.attrs.keys() & set(PACKING)).values


def _has_other_epoch(ours: Any, stored: Coordinate) -> bool:
    """Of dates that xarray has left as numbers. The libraries differ in which zeros of a text they keep."""
    own, theirs = (str(one.attrs.get("units")).replace("\0", "") for one in (ours, stored))
    return " since " in own and own != theirs


def decodings(ours: Any, files: list[Labels]) -> Iterator[dict[Labels, np.ndarray]]:
    """The values of those that can be decoded as ours is. Fractions of a day are rounded by the unit that the script
    asked for, which need not be the one that it got, so there is one answer for each unit."""
    # Only the first file of a series gives its units to dates that were left as numbers.
    is_other = all(_has_other_epoch(ours, one.stored) for one in files)
    distinct = {} if is_other else {id(one.stored): one.stored for one in files}
    for unit in ("ns", "us", "ms", "s") if ours.dtype.kind == "M" else ("",):
        decoded = {}
        for key, stored in distinct.items():
            with contextlib.suppress(OverflowError, *NOT_RECOGNISED):
                if (values := _decoded_like(ours, stored, unit)).dtype.kind == ours.dtype.kind:
                    decoded[key] = values.astype(ours.dtype)
        yield {one: decoded[id(one.stored)][:one.length] for one in files if id(one.stored) in decoded}


def keys_of(values: np.ndarray) -> list[Any]:
    """cftime's dates become text, since those of two calendars cannot be compared."""
    return [one.isoformat() if hasattr(one, "calendar") else one if one == one else None
            for one in values.ravel().tolist()]


def is_equal(ours: np.ndarray, theirs: np.ndarray, is_exact: bool) -> bool:
    """The files of a series may differ in how their latitudes were rounded."""
    if ours.size == theirs.size and ours.dtype.kind == "f":
        return bool(np.allclose(ours.ravel(), theirs, rtol=0 if is_exact else 2. ** -22, atol=0, equal_nan=True))
    return ours.size == theirs.size and keys_of(ours) == keys_of(theirs)


def all_remembered(ours: Any) -> np.ndarray:
    """A slice of a coordinate is a view, which keeps all the labels that were loaded."""
    whole = values = ours.values
    while isinstance(whole.base, np.ndarray):
        whole = whole.base
    if whole.dtype == np.int64 and values.dtype.kind in "mM":
        return whole.view(values.dtype)
    return whole if whole.dtype == values.dtype else values


def is_series_of(remembered: np.ndarray, parts: Iterable[np.ndarray]) -> bool:
    """Whether it is all of the distinct parts, one after another."""
    places = {key: place for place, key in enumerate(keys_of(remembered))}
    distinct = {tuple(keys_of(part)) for part in parts if part.size}
    return keys_of(remembered) == [key for part in sorted(distinct, key=lambda keys: places.get(keys[0], -1))
                                   for key in part]


def _segments_of(view: View | Picked) -> list[Any]:
    return (view.view if isinstance(view, Picked) else view).stored.segments()


def _paths_in(view: View | Picked) -> set[str]:
    return {path for path, *_ in _segments_of(view)}


def paths_at_odds(view: View | Picked, ours: Any, theirs: Mapping[str, np.ndarray]) -> Iterator[str]:
    """The files that do not have our values at the very positions that the view takes from them."""
    values, dim = ours.values.ravel(), ours.name
    for path, dims, lower, upper, origin, axes in _segments_of(view):
        if path not in theirs or dim not in dims:
            continue
        here, indexes = values, np.array([origin[stored_axis := dims.index(dim)]])
        if stored_axis in axes:
            axis = axes.index(stored_axis)
            along = view.positions[axis] if isinstance(view, Picked) else np.arange(view.shape[axis])
            if len(along) != len(values):
                yield path
                continue
            is_here = (lower[axis] <= along) & (along < upper[axis])
            here, indexes = values[is_here], indexes + along[is_here] - lower[axis]
        if (indexes >= len(theirs[path])).any() or not is_equal(here, theirs[path][indexes], holds_dates(ours)):
            yield path
