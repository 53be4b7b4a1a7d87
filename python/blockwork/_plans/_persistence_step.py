"""Declares the steps of a merge tree, for `bw.persistence` and `Job.persistence`."""

import numbers
from typing import Any

from .. import _engine
from ._block import Answer
from .._reading._adjacency import Adjacency
from .._errors import BadInput
from .._reading._north_fold import AS_EDGE, is_edge


def declare(job: Any, source: Any, of: str, min_persistence: float, adjacency: Adjacency, fold: str | None) -> Answer:
    if of not in ("maxima", "minima"):
        raise BadInput(f'`of` must be "maxima" or "minima", and not {of!r}')
    if not isinstance(min_persistence, numbers.Real):
        raise BadInput(f"min_persistence must be a number, and not {min_persistence!r}")
    if not is_edge(fold) and adjacency.fold_on_grid(job.grid, range(len(job.grid.cells))):
        raise BadInput("a merge tree does not go on across this grid's north fold, so a peak there would be listed on "
                       f"both sides: {AS_EDGE}")
    import pandas

    job._identity.append(repr(breaks := adjacency.breaks(job.grid)))
    columns_of = _engine.Persistence(job._plan, source, of == "maxima", float(min_persistence),
                                     breaks).gather(job._plan)
    return Answer(job.grid, lambda result: pandas.DataFrame(columns_of(result), copy=False))
