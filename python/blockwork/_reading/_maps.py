"""Compares the longitudes and latitudes of fields on a curvilinear grid, which have no index along its axes."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from ._description import Role, header_of, times_of
from ._dimensions import is_reordered
from .._errors import BadInput
from ._retries import repeated

_SAMPLED_ROWS = 4
_MAX_LINE_CELLS = 1 << 20  # of a line that is read whole
_MAX_STEPS_APART = 0.75  # the points of a staggered grid are half a step apart, and other cells at least one


def _is_horizontal(name: Any, variable: Any) -> bool:
    return header_of(variable, name).role() in (Role.x, Role.y)


def _maps_of(field: Any) -> dict[Any, Any]:
    """By their names and their axes. One that `open_mfdataset` has repeated along time counts once.

    A section is no map, since it does not show the step across it, by half of which it may be staggered.
    """
    found = {}
    for name, coordinate in getattr(field, "coords", {}).items():
        variable = coordinate.variable
        if variable.ndim >= 2 and variable.dtype.kind in "fiu" and _is_horizontal(name, variable):
            axes = [dim for dim in variable.dims if dim not in times_of(field)][-2:]
            if len(axes) == 2 and min(map(variable.sizes.get, axes)) >= 2 and variable.size > 0:
                others = {dim: 0 for dim in variable.dims if dim not in axes}
                found[name, frozenset(axes)] = variable[others] if others else variable
    return found


def _lines_of(field: Any) -> dict[Any, Any]:
    """Its 1-D longitudes and latitudes that are no index, by their names and their axes."""
    return {(name, one.dims): one.variable for name, one in getattr(field, "coords", {}).items()
            if one.ndim == 1 and one.dims != (name,) and one.dtype.kind in "fiu"
            and _is_horizontal(name, one.variable)}


def _values_of(line: Any) -> np.ndarray:
    return repeated(lambda: line.to_base_variable().compute(scheduler="synchronous").values)


def _checksums_of(line: Any) -> tuple[int, int]:
    """One that depends on the order of its values, and one that does not. It is read in parts."""
    from pandas.util import hash_array

    ordered = unordered = 0
    step = max([_MAX_LINE_CELLS, *(line.chunks or [()])[0]])
    for start in range(0, line.size, step):
        part = _values_of(line[start:start + step])
        for at in range(0, part.size, _MAX_LINE_CELLS):
            hashes = hash_array(part[at:at + _MAX_LINE_CELLS].astype("f8"))
            ordered += int((hashes * (np.arange(hashes.size, dtype="u8") + np.uint64(start + at))).sum())
            unordered += int(hashes.sum())
    return ordered % 2 ** 64, unordered % 2 ** 64


def _are_reordered(a: Any, b: Any) -> bool:
    """Other values pass, since a section may be staggered. The positions of observations may not fit in memory."""
    if a._data is b._data or a.size != b.size or (a.chunks and b.chunks and a.data.name == b.data.name):
        return False
    if a.size <= _MAX_LINE_CELLS:
        return is_reordered(_values_of(a), _values_of(b))
    if is_reordered(_values_of(a[::a.size - 1]), _values_of(b[::b.size - 1])):
        return True
    (order, values), (its_order, its_values) = _checksums_of(a), _checksums_of(b)
    return values == its_values and order != its_order


def _sample(variable: Any, dims: tuple) -> np.ndarray:
    """A few pairs of neighbouring rows, since a whole map may be large. Models write 0, -1 or a fill value for tiles of
    land, which shows as a number that changes along neither axis."""
    plane = variable.transpose(*dims)
    rows = {(2 * i + 1) * (len(plane) - 1) // (2 * _SAMPLED_ROWS) for i in range(_SAMPLED_ROWS)}
    pairs = np.array([repeated(lambda: plane[row:row + 2].compute(scheduler="synchronous").values)
                      for row in sorted(rows)], float)
    corners = pairs[:, 0, :-1]
    fills = corners[(corners == pairs[:, 1, :-1]) & (corners == pairs[:, 0, 1:])]
    return np.where(np.isin(pairs, (0, -1, *np.unique(fills))) | (abs(pairs) > 1e15), np.nan, pairs)


def _are_apart(a: Any, b: Any) -> bool:
    """Whether most of their points belong to different cells. A seam or a pole may make a few seem to."""
    if a is b or (a._data is b._data and a.dims == b.dims):
        return False
    ours, theirs = _sample(a, a.dims), _sample(b, a.dims)
    wraps = not (abs(ours) > 720).any()

    def distance(to: np.ndarray, start: np.ndarray) -> np.ndarray:
        return abs((to - start + 180) % 360 - 180 if wraps else to - start)

    here = ours[:, 0, :-1]
    steps = distance(ours[:, 1, :-1], here) + distance(ours[:, 0, 1:], here)
    excess = distance(theirs[:, 0, :-1], here) - _MAX_STEPS_APART * steps - 2.0 ** -22 * abs(here)
    return np.count_nonzero(excess > 0) > np.count_nonzero(excess <= 0)


def refuse_other_cells(fields: Mapping[str, Any]) -> None:
    """Raises BadInput if two have different maps under one name. The keys are what the message calls the fields."""
    first: dict[Any, tuple[str, Any]] = {}
    for name, field in fields.items():
        for key, own in (_maps_of(field) | _lines_of(field)).items():
            other, its_map = first.setdefault(key, (name, own))
            if (_are_apart if own.ndim > 1 else _are_reordered)(its_map, own):
                raise BadInput(f"{name} and {other} have different coordinates in {key[0]}: select the same cells in "
                               "the same order, or call .reset_coords(drop=True) on one to match their cells by "
                               "position")
