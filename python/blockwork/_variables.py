"""Refuses a plan whose callbacks count on one variable having two values.

    for depth in (0, 10):
        totals.append(job.merge(lambda tile: tile[depth].sum(), operator.add))

Callbacks run once the loop has ended, so both of these would give the total at depth 10.
"""

import contextlib
import dis
import inspect
import itertools
from collections.abc import Iterator
from types import CodeType
from typing import Any

from ._block import Merged
from ._errors import BadInput
from ._grid import Grid


def _global_names(code: CodeType) -> Iterator[str]:
    yield from (step.argval for step in dis.get_instructions(code) if step.opname == "LOAD_GLOBAL")
    for inner in code.co_consts:
        if isinstance(inner, CodeType):
            yield from _global_names(inner)


def _variables_of(function: Any) -> Iterator[tuple[str, Any, Any]]:
    """Those from outside that it names: each one's name, what holds it, and its present value."""
    for name in _global_names(function.__code__):
        yield name, function.__globals__, function.__globals__.get(name)
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or ()):
        with contextlib.suppress(ValueError):  # not set yet
            yield name, cell, cell.cell_contents


def _is_same(a: Any, b: Any) -> bool:
    return a is b or (type(a) is type(b) and isinstance(a, (int, float, str)) and a == b)


class Variables:
    """The value of each variable when a callback that names it was first declared."""

    def __init__(self, grid: Grid) -> None:
        self._grid = grid
        self._first: dict[tuple[str, int], tuple[Any, Any]] = {}  # the holder keeps its id taken

    def check(self, *callbacks: Any) -> None:
        functions = filter(inspect.isfunction, callbacks)
        for name, holder, value in itertools.chain(*map(_variables_of, functions)):
            # A variable may be set after the callback is declared. Until then it is unset, or is
            # left from the last time that a notebook's cell was run.
            if value is None or (isinstance(value, Merged) and value._grid is not self._grid):
                continue
            _, first = self._first.setdefault((name, id(holder)), (holder, value))
            if not _is_same(first, value):
                raise BadInput(
                    f"`{name}` has changed since an earlier step that uses it was declared, but "
                    "callbacks run later, and all would see its last value: give each its own, as "
                    f"in `lambda state, {name}={name}: ...`, or use another name")
