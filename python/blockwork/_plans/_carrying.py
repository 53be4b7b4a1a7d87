"""Refuses a plan that carries a merged value around a loop by assigning it.

    total = job.merge(...)
    with job.repeat(3):
        job.each(lambda state, block, total=total: block.get(total))
        total = job.merge(...)

The body of a `with` runs once, so every iteration would read the first merge. `Job.update` is the way to write this.
"""

import inspect
from collections.abc import Iterator
from types import FrameType
from typing import Any

from .._errors import BadInput
from .._fingerprint._code import is_analysts
from .._fingerprint._variables import Variables
from ._block import Merged, NativeMerged
from ._grid import Grid

_HANDLES = (Merged, NativeMerged)


def check_update(grid: Grid, carried: Any, value: Any) -> None:
    if not all(isinstance(one, Merged) and one._grid is grid for one in (carried, value)):
        raise BadInput("update takes two merges of this job: give the first a value by a merge before the loop")
    if carried._kind != value._kind:
        raise BadInput("update takes two merges of one kind, such as two of job.merge or two of job.histogram")


def _declaring_frame() -> FrameType | None:
    frame = inspect.currentframe()
    while frame is not None and frame.f_globals.get("__name__", "").partition(".")[0] in ("blockwork", "contextlib"):
        frame = frame.f_back
    return frame


def _places_in(frame: FrameType) -> Iterator[tuple[str, Any]]:
    """The frame's variables, and the members of the dicts, lists and objects of the analyst's that they hold."""
    for name, value in (frame.f_globals | frame.f_locals).items():
        yield name, value
        if type(value) is dict:
            yield from ((f"{name}[{key!r}]", one) for key, one in value.items() if type(one) in _HANDLES)
        elif type(value) is list:
            yield from ((f"{name}[{index}]", one) for index, one in enumerate(value) if type(one) in _HANDLES)
        elif is_analysts(str(type(value).__module__)) or type(value).__name__ == "SimpleNamespace":
            yield from ((f"{name}.{key}", one) for key, one in getattr(value, "__dict__", {}).items())


class Handles:
    """The merges that the variables around a `with` statement name as it begins."""

    def __init__(self, grid: Grid, variables: Variables, kind: str, around: list[tuple[str, int]]) -> None:
        self._grid, self._variables = grid, variables
        self._callbacks_before = len(variables.callbacks)
        # If such a condition does not hold, a later step would read what an earlier iteration has left.
        self._may_be_skipped_later = kind == "when" and bool(around)
        self._frame = _declaring_frame()
        self._before = self._named()

    def _named(self) -> dict[str, Merged]:
        places = _places_in(self._frame) if self._frame is not None else ()
        return {name: one for name, one in places if type(one) in _HANDLES and one._grid is self._grid}

    def check_unchanged(self) -> None:
        """Call it as the `with` statement ends. A variable may be used again for a merge that has no bearing."""
        after = self._named() if self._before else {}
        changed = [name for name, one in self._before.items() if after.get(name, one) is not one]
        if changed and not self._may_be_skipped_later:
            inside = Variables(self._grid)
            inside.callbacks = self._variables.callbacks[self._callbacks_before:]
            held = set(map(id, inside.reachable()))
            changed = [name for name in changed if id(self._before[name]) in held]
        for name in [*changed, *self._variables.changed_merges()]:
            raise BadInput(f"`{name}` is assigned inside a loop or a condition, but its steps are declared only once, "
                           f"and would not follow that: in place of `{name} = job.merge(...)`, write "
                           f"`job.update({name}, job.merge(...))`")
