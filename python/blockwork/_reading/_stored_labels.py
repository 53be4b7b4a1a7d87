"""Decodes the labels that files hold now, and matches those of a coordinate with them. `_remembered` judges that."""

import contextlib
import dataclasses
import os
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

import numpy as np

from .._fingerprint._identity import stacks_under
from ._lazy import NOT_RECOGNISED, Picked, View
from ._packing import PACKING
from ._stamps import Coordinate


@dataclasses.dataclass(frozen=True, eq=False)
class _Axis:
    """A dimension of an array that xarray has opened, with the coordinate that its file has now."""

    leaf: Any
    path: str
    dims: tuple[str, ...]  # all of that array
    dim: str
    stored: Coordinate

    @property
    def length(self) -> int:
        """As it was opened. Snapshots may have been appended."""
        return self.leaf.shape[self.dims.index(self.dim)]


def _length_of(axes: list[_Axis]) -> int:
    """Of the files of a series together."""
    return sum({axis.path: axis.length for axis in axes}.values())


def _holds_dates(coordinate: Any) -> bool:
    return " since " in str(coordinate.attrs.get("units")) or (not isinstance(coordinate, Coordinate) and (
        coordinate.dtype.kind == "M" or (coordinate.dtype.kind == "O" and hasattr(coordinate, "dt"))))


def _decoded_like(ours: Any, stored: Coordinate, time_unit: str) -> np.ndarray:
    import xarray

    times: Any = ours.dtype.kind in "MO" and xarray.coders.CFDatetimeCoder(use_cftime=ours.dtype.kind == "O" or None)
    if ours.dtype.kind == "M":
        times.time_unit = time_unit
    return xarray.conventions.decode_cf_variable("", xarray.Variable("axis", *stored), decode_times=times,
                                                 decode_timedelta=ours.dtype.kind == "m",
                                                 mask_and_scale=not ours.attrs.keys() & set(PACKING)).values


def _has_other_epoch(ours: Any, stored: Coordinate) -> bool:
    """Of dates that xarray has left as numbers. The libraries differ in which zeros of a text they keep."""
    own, theirs = (str(one.attrs.get("units")).replace("\0", "") for one in (ours, stored))
    return " since " in own and own != theirs


def _keys(values: np.ndarray) -> list[Any]:
    """cftime's dates become text, since those of two calendars cannot be compared."""
    return [one.isoformat() if hasattr(one, "calendar") else one if one == one else None
            for one in values.ravel().tolist()]


def _is_equal(ours: np.ndarray, theirs: np.ndarray, is_exact: bool) -> bool:
    """The files of a series may differ in how their latitudes were rounded."""
    return ours.size == theirs.size and (_keys(ours) == _keys(theirs) or (
        not is_exact and ours.dtype.kind == "f" and np.allclose(ours, theirs, rtol=2. ** -22, atol=0, equal_nan=True)))


def _all_remembered(ours: Any) -> np.ndarray:
    """A slice of a coordinate is a view, which keeps all the labels that were loaded."""
    whole = values = ours.values
    while isinstance(whole.base, np.ndarray):
        whole = whole.base
    if whole.dtype == np.int64 and values.dtype.kind in "mM":
        return whole.view(values.dtype)
    return whole if whole.dtype == values.dtype else values


def _decodings(ours: Any, axes: list[_Axis]) -> Iterator[dict[str, np.ndarray]]:
    """By their paths, the files' coordinates that can be decoded as ours is. Fractions of a day are rounded by the unit
    that the script asked for, which need not be the one that it got, so there is one for each unit."""
    for unit in ("ns", "us", "ms", "s") if ours.dtype.kind == "M" else ("",):
        theirs = {}
        for axis in axes:
            with contextlib.suppress(OverflowError, *NOT_RECOGNISED):
                if (values := _decoded_like(ours, axis.stored, unit)).dtype.kind == ours.dtype.kind:
                    theirs[axis.path] = values.astype(ours.dtype)
        yield theirs


def _as_opened(axes: list[_Axis], theirs: Mapping[str, np.ndarray]) -> dict[_Axis, np.ndarray]:
    return {axis: theirs[axis.path][:axis.length] for axis in axes if axis.path in theirs}


def _has_same_labels(values: np.ndarray, of_axes: Mapping[_Axis, np.ndarray]) -> bool:
    return set(_keys(values)) == {key for own in of_axes.values() for key in _keys(own)}


def _places_of(values: np.ndarray) -> dict[Any, int]:
    return {key: place for place, key in enumerate(_keys(values))}


def _rearranged(ours: Any, of_axes: Mapping[_Axis, np.ndarray]) -> Iterator[_Axis]:
    """Those whose labels a coordinate remembers in another order, or only in part if they are no dates."""
    remembered = _all_remembered(ours)
    others = {axis: labels for axis, labels in of_axes.items()
              if labels.dtype.kind == "O" or not np.array_equal(labels, remembered)}
    places = _places_of(remembered) if others else {}
    for axis, labels in others.items():
        at = [places[key] for key in _keys(labels) if key in places]
        if at != sorted(at) or (0 < len(at) < len(labels) and not _holds_dates(ours)):
            yield axis


def _held_in_order(values: np.ndarray, of_axes: Mapping[_Axis, np.ndarray]) -> set[_Axis]:
    places = _places_of(values)
    found = {axis: [places.get(key, -1) for key in _keys(own)] for axis, own in of_axes.items()}
    return {axis for axis, at in found.items() if -1 not in at and at == sorted(at)}


def _segments_of(view: View | Picked) -> list[Any]:
    return (view.view if isinstance(view, Picked) else view).stored.segments()


def _paths_in(view: View | Picked) -> set[str]:
    return {path for path, *_ in _segments_of(view)}


def _length_along(view: View | Picked, dim: str) -> int | None:
    _, dims, *_, axes = _segments_of(view)[0]
    return view.shape[axes.index(dims.index(dim))] if dim in dims and dims.index(dim) in axes else None


def _paths_at_odds(view: View | Picked, ours: Any, dim: str, theirs: Mapping[str, np.ndarray],
                   may_pad: bool = False) -> Iterator[str]:
    """The files that do not have our values at the very positions that the view takes from them.

    To pad an array of Dask, xarray repeats the position before each new label, or else the first, and then masks those
    cells. So with `may_pad`, a repeat does not count, and the first position may have our value in any of its places.
    """
    values, is_exact = ours.values.ravel(), _holds_dates(ours)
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
            if may_pad and not (is_exact and (along == along[0]).all()):  # no other date would show a move
                starts = np.flatnonzero(np.diff(along, prepend=-1, append=-1))  # of the runs of one position
                own = _keys(theirs[path][indexes[0] + along[0] - lower[axis]:][:1]) if is_here[0] else []
                starts[0] = next((i for i, key in enumerate(_keys(values[:starts[1]])) if key in own), 0)
                is_here &= np.isin(np.arange(len(along)), starts)
            here, indexes = values[is_here], indexes + along[is_here] - lower[axis]
        if (indexes >= len(theirs[path])).any() or not _is_equal(here, theirs[path][indexes], is_exact):
            yield path


def _overrides(other: _Axis, axis: _Axis, ours: Any) -> bool:
    """Whether our values are those that another file has for the same cells, as after a merge with join="override"."""
    if other.dim != axis.dim or other.length != axis.length or ours.dtype.kind not in "fiu" or axis.length < 2:
        return False
    kept, lost = (_decoded_like(ours, one.stored, "")[:axis.length].astype(float) for one in (other, axis))
    return bool(np.isin(ours, kept).all() and not np.isin(ours, lost).all()
                and kept.shape == lost.shape and abs(kept - lost).max() < abs(np.diff(kept)).min())


def _leaves(lazy: Any) -> list[Any]:
    return [stack[-1] for stack in stacks_under(lazy)]


def _unsliced(axes: list[_Axis], held: set[_Axis], slices: Iterable[tuple[list[View | Picked], Any]], ours: Any,
              theirs: Mapping[str, np.ndarray]) -> list[_Axis]:
    """Those whose values are not all `held`, and from whose files no slice takes just ours. Nor may another slice of
    that length take others, as in `diff`, since it is then unknown whose coordinate this is."""
    dim, proved, refuted = axes[0].dim, set(held), set[str]()
    for views, beneath in slices:
        agreeing = [view for view in views if _paths_in(view) & theirs.keys()
                    and not any(_paths_at_odds(view, ours, dim, theirs))]
        others = [view for view in views if view not in agreeing]
        refuted.update(*(_paths_at_odds(view, ours, dim, theirs, may_pad=True) for view in others
                         if _length_along(view, dim) == ours.size))
        if agreeing and not proved.issuperset(axes):  # the files that this slice leaves out do not matter
            paths = set().union(*map(_paths_in, others)).difference(*map(_paths_in, agreeing))
            leaves = set(map(id, _leaves(beneath)))
            proved |= {axis for axis in axes if id(axis.leaf) in leaves and axis.path not in paths}
    return sorted((axis for axis in axes if axis not in proved or axis.path in refuted),
                  key=lambda axis: axis.path not in refuted)  # the message names the first


def _is_foreign(ours: Any, paths: Iterable[str]) -> bool:
    return isinstance(source := ours.encoding.get("source"), str) and os.path.exists(source) and source not in paths
