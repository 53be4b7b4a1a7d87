"""How the engine saves and restores the state of a block.

A job that was not told the names of its axes learns them from the first variable that it reads. A
worker that only restores blocks must know them too, so they are saved with each state.
"""

import pickle
from collections.abc import Callable, Hashable
from typing import Any

from . import _pickling
from .._reading._dimensions import joined_lessons

_axis_of: dict[Hashable, int] = {}
_before_saving: list[Callable[[], None]] = []


def save_with_states(axis_of: dict[Hashable, int]) -> None:
    """Call once in each worker."""
    global _axis_of
    _axis_of = axis_of


def check_may_save() -> None:
    for call in _before_saving:
        call()


def pack(state: Any) -> list[Any]:
    check_may_save()
    return [*_pickling.pack(state, keep_views=True), pickle.dumps(_axis_of)]


def unpack(parts: list[Any]) -> Any:
    _axis_of.update(joined_lessons((_axis_of, {}), (pickle.loads(parts[-1]), {}))[0])
    return _pickling.unpack(parts[:-1])


def check_before_saving(check: Callable[[], None]) -> None:
    """If it raises, the state is not saved."""
    _before_saving.append(check)
