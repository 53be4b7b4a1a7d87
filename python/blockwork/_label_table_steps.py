"""Declares the steps of `measure` and `link`, for the calls and for the methods of `Job`."""

from collections.abc import Callable, Hashable, Mapping
from typing import Any

from . import _engine
from ._block import Answer
from ._errors import BadInput
from ._label_step import whole_number

STATISTICS = "sum", "mean", "min", "max"


def checked_fields(fields: Any) -> Mapping[str, Any]:
    """A Dataset will do, since it maps names to fields."""
    if not isinstance(fields, Mapping) or not all(isinstance(name, str) for name in fields):
        raise BadInput("`fields` maps names to fields, as in measure(labels, {'temp': temp})")
    return fields


def declare_measure(job: Any, labels: Any, fields: Mapping[str, Any], weights: Any,
                    receive: Callable | None = None) -> Answer | None:
    """`labels`, `weights` and the values of `fields` are the engine's sources."""
    _check_scopes(job, "measure")
    names = ["id", "cells", *(f"{name}_{statistic}" for name in fields for statistic in STATISTICS)]
    job._identity.append(repr(("measure", names, weights is None)))
    return _deliver(job, _engine.MeasureStep(job._plan, labels, list(fields.values()), weights), names, receive)


def declare_link(job: Any, labels: Any, along: int | Hashable, gap: int,
                 receive: Callable | None = None) -> Answer | None:
    _check_scopes(job, "link")
    settings = job.grid.axis_numbers([along])[0], min(whole_number(gap, "gap", 0), 2 ** 63 - 1)
    job._identity.append(repr(("link", settings)))
    return _deliver(job, _engine.LinkStep(job._plan, labels, *settings), ["id", "next", "overlap", "gap"], receive)


def _check_scopes(job: Any, name: str) -> None:
    if job.grid.windows and [kind for kind, _ in job._open_scopes[-1:]] != ["each_window"]:
        raise BadInput(f"the grid has windows: declare {name} directly inside `with job.each_window():`")


def _deliver(job: Any, step: Any, names: list[str], receive: Callable | None) -> Answer | None:
    import pandas

    def frame(arrays: list) -> pandas.DataFrame:
        return pandas.DataFrame(dict(zip(names, arrays, strict=True)), copy=False)

    if receive is None:
        arrays_of = step.gather(job._plan)
        return Answer(job.grid, lambda result: frame(arrays_of(result)))
    call = job._receiver_of_value(receive)
    step.receive(job._plan, lambda state, arrays, lent: call(state, frame(arrays), lent))
    return None
