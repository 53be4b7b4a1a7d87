"""Declares the steps of a merge tree, for `bw.persistence` and `Job.persistence`."""

import numbers
from typing import Any

from .. import _engine
from ._block import Answer
from .._reading._description import Adjacency
from .._errors import BadInput


def declare(job: Any, source: Any, of: str, min_persistence: float, adjacency: Adjacency) -> Answer:
    if of not in ("maxima", "minima"):
        raise BadInput(f'`of` must be "maxima" or "minima", and not {of!r}')
    if not isinstance(min_persistence, numbers.Real):
        raise BadInput(f"min_persistence must be a number, and not {min_persistence!r}")
    import pandas

    columns_of = _engine.Persistence(job._plan, source, of == "maxima", float(min_persistence),
                                     adjacency.breaks(job.grid)).gather(job._plan)
    return Answer(job.grid, lambda result: pandas.DataFrame(columns_of(result), copy=False))
