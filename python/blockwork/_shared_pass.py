"""Makes one step of those that follow each other in a plan, and differ only in their statistics.

Each would otherwise read the cells and merge along the same blocks again. See journal/wider-reduce.md.
"""

import copy
from collections.abc import Hashable
from typing import Any

import numpy as np

from . import _engine
from ._folding import Folding
from ._input import Input
from ._reduction import Part, Reduction, Request


class SharedPass:
    """`dtype` is that of the cells, if it is known."""

    def __init__(self, cells: Any, dtype: np.dtype | None, source: Any, request: Request, folding: Folding,
                 reader: Input) -> None:
        self._cells, self._source, self._folding, self._reader = cells, source, folding, reader
        self._request = copy.copy(request)
        self._request.statistics = list(request.statistics)
        # In a list with anything else, extremes become doubles, from which their type must be restored.
        self._keeps_extremes_apart = dtype is None or (dtype.kind in "iu" and dtype.itemsize == 8)
        self._key = self._key_of(cells, request)
        self._parts: tuple[Any, list[Part]] = None, []

    def _key_of(self, cells: Any, request: Request) -> Hashable:
        groups = request.groups
        return (cells if isinstance(cells, str) else id(getattr(cells, "variable", cells)), tuple(request.reduced),
                groups and (groups.identity, groups.is_lazy and groups.codes.data.name),
                id(getattr(request.weights, "variable", None)),
                self._keeps_extremes_apart and set(request.statistics) <= {"min", "max"})

    def add(self, cells: Any, request: Request) -> bool:
        """Says whether that reduction can be part of this one, and if so makes it."""
        if self._key_of(cells, request) != self._key:
            return False
        self._request.statistics += [how for how in request.statistics if how not in self._request.statistics]
        return True

    def declare(self, plan: Any) -> None:
        engine = Reduction(self._request, self._folding, self._reader).engine
        self._gather = _engine.reduce_to_script(plan, self._source, engine)

    def parts_of(self, result: Any, request: Request) -> list[Part]:
        """As if `request` had been a step of its own."""
        if self._parts[0] is not result:
            self._parts = result, _engine.reduced_parts(result, self._gather)
        known = self._request.statistics
        rows = list(map(known.index, request.statistics))
        return [(lower, upper, values.reshape(len(known), -1)[rows]) for lower, upper, values in self._parts[1]
                if values.size]
