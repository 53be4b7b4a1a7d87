"""Refuses a plan that carries a merged value around a loop by assigning it.

    total = job.merge(...)
    with job.repeat(3):
        job.each(lambda state, block, total=total: block.get(total))
        total = job.merge(...)

The body of a `with` runs once, so every iteration would read the first merge. `Job.carry` is the way to write this.
"""

from collections.abc import Collection
from typing import Any

from .._errors import BadInput
from .._fingerprint._code import variables_of
from .._fingerprint._variables import Variables
from ._block import Carried, Merged
from ._grid import Grid
from ._places import declaring_frames, merges_in


def check_value(grid: Grid, value: Any) -> None:
    if not (isinstance(value, Merged) and value._grid is grid):
        raise BadInput("carry and update take merges of this job, as in job.carry(job.merge(...))")


def check_update(grid: Grid, carried: Any, value: Any) -> None:
    check_value(grid, carried)
    check_value(grid, value)
    if not isinstance(carried, Carried):
        raise BadInput("a merge's result cannot be changed: make the first argument of update with job.carry(...)")
    if carried._kind != value._kind:
        raise BadInput("update takes two merges of one kind, such as two of job.merge or two of job.histogram")


def refuse_copies(variables: Variables, updated: Collection[Merged]) -> None:
    """After `old = total`, both follow an update of `total`. A callback that names both expects two values."""
    for function in variables.functions() if updated else ():
        code, defaults = function.__code__, function.__defaults__ or ()
        named = {name: one for name, _, one in variables_of(function)} | (function.__kwdefaults__ or {})
        named |= dict(zip(reversed(code.co_varnames[:code.co_argcount]), reversed(defaults)))
        for merged in updated:
            if len(names := [name for name, one in named.items() if one is merged]) > 1:
                raise BadInput(f"`{names[0]}` and `{names[1]}` are one carried value, so `update` changes both. "
                               f"To keep an earlier value, make the second by job.carry({names[0]})")


class Handles:
    """The merges that the variables around a `with` statement name as it begins."""

    def __init__(self, grid: Grid, variables: Variables, kind: str, around: list[tuple[str, int]],
                 may_be_named: bool) -> None:
        self._grid, self._variables = grid, variables
        # The condition of a loop has just been declared, and is asked in each iteration.
        self._callbacks_before = len(variables.callbacks) - (kind == "repeat_while")
        # If such a condition does not hold, a later step would read what an earlier iteration has left.
        self._may_be_skipped_later = kind == "when" and bool(around)
        self._frames = declaring_frames() if may_be_named else []
        self._before = merges_in(self._frames, grid)

    def check_unchanged(self) -> None:
        """Call it as the `with` statement ends. A variable may be used again for a merge that has no bearing."""
        after = merges_in(self._frames, self._grid) if self._before else {}
        changed = [place for place, one in self._before.items() if after.get(place, one) is not one]
        if changed and not self._may_be_skipped_later:
            inside = Variables(self._grid)
            inside.callbacks = self._variables.callbacks[self._callbacks_before:]
            held = set(map(id, inside.reachable()))
            changed = [place for place in changed if id(self._before[place]) in held]
        for name in [*sorted((name for _, name in changed), key=len), *self._variables.changed_merges()]:
            raise BadInput(f"`{name}` is assigned inside a loop or a condition, but its steps are declared only once, "
                           f"and would not follow that: begin with `{name} = job.carry(job.merge(...))`, and in "
                           f"place of the assignment write `job.update({name}, job.merge(...))`. To keep its old "
                           f"value, write `old = job.carry({name})`")
