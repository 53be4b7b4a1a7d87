"""Declares the steps of a labelling, for `bw.label` and `Job.label`."""

import functools
import numbers
from collections.abc import Callable, Hashable, Mapping, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from .. import _engine
from . import _sources
from ._block import Answer
from .._reading._adjacency import Adjacency
from .._errors import BadInput, warn
from .._reading._north_fold import AS_EDGE, is_edge
from .._reading._time_gaps import gaps_along

if TYPE_CHECKING:
    import pandas

SUMMARIES = "sum", "min", "max"


def checked_measure(measure: Any) -> Mapping[str, Any]:
    """A Dataset will do, since it maps names to fields."""
    if measure is None:
        return {}
    if not isinstance(measure, Mapping) or not all(isinstance(name, str) for name in measure):
        raise BadInput("`measure` maps names to fields, as in measure={'temp': temp}")
    return measure


def whole_number(value: Any, argument: str, least: int) -> int:
    if not isinstance(value, numbers.Integral) or value < least:
        raise BadInput(f"`{argument}` must be a whole number, {least} or more, and not {value!r}")
    return int(value)


def _bound(bound: Any, argument: str, dtype: np.dtype) -> int | float | None:
    """The bound with which the engine selects the cells of that type that `cells > bound` or `cells < bound` does."""
    if bound is None:
        return None
    if np.ndim(bound) > 0:
        raise BadInput(f"`{argument}` must be one number: for a threshold that varies, label `field - threshold` "
                       f"with {argument}=0")
    if hasattr(bound, "dtype"):
        bound = np.asarray(bound)[()]
    if not isinstance(bound, (numbers.Real, np.bool_)) or bound != bound:
        raise BadInput(f"`{argument}` must be a number or None, and not {bound!r}")
    exact = int(bound) if isinstance(bound, numbers.Integral) and -2 ** 63 <= int(bound) < 2 ** 64 else float(bound)
    with np.errstate(over="ignore"):
        if dtype.kind == "f" and not isinstance(bound, np.generic):  # Python's numbers take the array's type
            return float(dtype.type(float(bound)))
        if _sources.working_type(dtype) != np.float32:
            return exact
        # The engine would round to the nearest float32, which may put a cell on the wrong side.
        rounded, outward = np.float32(exact), np.float32(-np.inf if argument == "above" else np.inf)
        is_inside = float(rounded) > exact if argument == "above" else float(rounded) < exact
        return float(np.nextafter(rounded, outward) if is_inside else rounded)


def _column_names(dims: Sequence[Hashable], measure: Mapping[str, Any], is_tracked: bool) -> list[str]:
    names = ["id", "cells", *SUMMARIES, *(f"{end}_{dim}" for dim in dims for end in ("first", "last")),
             *(f"{name}_{summary}" for name in measure for summary in SUMMARIES), *["track"] * is_tracked]
    if twice := [name for name in names if names.count(name) > 1]:
        raise BadInput(f"two columns would be named {twice[0]}: give the measure another name")
    return names


class LabelStep:
    """Making one declares the labelling. Its methods declare what is done with the results.

    `cells` is what the analyst gave, and `source` and `measured` are the engine's sources.
    `type_found()` gives the type of the array that `source` last found in a state. Tracks end at the gaps in the times
    of the first of `dated` that has any. Nothing connects across the holes of `adjacency`, and regions go on
    across its north fold unless `fold` is "edge". `remedy` is that of `Adjacency.fold_on_grid`.
    """

    def __init__(self, job: Any, cells: Any, source: Any, measured: Mapping[str, Any], *, above: Any,
                 below: Any, connectivity: int, min_cells: int, track_axis: int | None, keep_labels: bool,
                 type_found: Callable[[], np.dtype] | None = None, dated: Sequence[Any] = (),
                 adjacency: Adjacency, fold: str | None, remedy: str | None = None) -> None:
        if above is None and below is None:
            if not hasattr(cells, "dtype"):
                raise BadInput("an array in the state needs `above` or `below`: for a mask, give above=0")
            above = 0 if cells.dtype == bool else None
        dims = job.grid._dimensions.names()
        self._job, self._names = job, _column_names(dims, measured, track_axis is not None)
        dtype = _sources.type_of(cells) if hasattr(cells, "dtype") else None

        @functools.cache
        def bounds_for(dtype: np.dtype) -> tuple:
            return _bound(above, "above", dtype), _bound(below, "below", dtype)

        settings = (*bounds_for(np.dtype("i8") if dtype is None else dtype),  # for integers they stay as given
                    min(whole_number(connectivity, "connectivity", 1), len(dims)),
                    min(whole_number(min_cells, "min_cells", 0), 2 ** 63 - 1), track_axis, keep_labels)
        if None not in settings[:2] and settings[0] >= settings[1]:
            warn(f"no value is both above {above} and below {below}. For both extremes, label abs(field), or a "
                 "mask such as (field < low) | (field > high)")
        if connectivity > len(dims):
            warn(f"connectivity={connectivity} connects through corners too, since it counts dimensions and not "
                 "neighbors. On a map, give 1 for 4 neighbors, and 2 for 8")
        breaks = adjacency.breaks(job.grid, but=None if track_axis is None else dims[track_axis])
        if track_axis is not None:
            breaks[track_axis] = gaps_along(dated, dims[track_axis], job.grid._dimensions._cells[track_axis])
        connected = set(range(len(dims))) - {track_axis}
        across = None if is_edge(fold) else adjacency.fold_on_grid(job.grid, connected, remedy)
        if across and connectivity != 1 and any(length > 1 for axis, length in enumerate(job.grid._dimensions._cells)
                                                if axis not in (across.y, across.x, track_axis)):
            raise BadInput("regions that also extend along a third dimension cross the north fold only with "
                           f"connectivity=1: give that; or {AS_EDGE}")
        job._identity.append(repr((self._names, settings[:2], breaks)))  # `_names` has the measures' order
        self._step = _engine.LabelStep(job._plan, source, lambda: bounds_for(type_found() if dtype is None else dtype),
                                       list(measured.values()), *settings[2:], breaks, across and across.in_engine,
                                       job.grid.axis_numbers([across.y, across.x]) if across else [-2, -1])

    def use_labels(self, output: Any, receive: Callable | None = None) -> None:
        """Writes the labels to the engine's field `output`, or calls `receive(state, labels)`, or both."""
        grid, call = self._job.grid, receive and self._job._receiver_of_value(receive)

        def receiver(state: Any, labels: np.ndarray, lent: Any) -> Any:
            return call(state, labels.reshape(grid.in_window(lent.window() or 0).shape(lent.id())), lent)

        self._step.use_labels(self._job._plan, output, receive and receiver)

    def receive_regions(self, receive: Callable) -> None:
        call = self._job._receiver_of_value(receive)
        self._step.receive_regions(self._job._plan, lambda state, arrays, lent: call(state, self._frame(arrays), lent))

    def gather_regions(self) -> "Answer[pandas.DataFrame]":
        gather = self._step.gather_regions(self._job._plan)
        return Answer(self._job.grid, lambda result: self._frame(self._step.gathered_regions(result, gather)))

    def _frame(self, arrays: list[np.ndarray]) -> "pandas.DataFrame":
        import pandas

        return pandas.DataFrame(dict(zip(self._names, arrays)), copy=False)
