"""Interprets what a job's callbacks return, and refuses the likely mistakes."""

from collections.abc import Iterator
from typing import Any

import numpy as np


def new_or(state: Any, returned: Any) -> Any:
    return state if returned is None else returned


def check_nothing_is_lost(returned: Any, state: Any) -> None:
    """Refuses a `send` that returns something which would be silently ignored."""
    if returned is None or returned is state:
        return
    if isinstance(returned, Iterator):
        raise TypeError("send gave a generator, which nothing runs: call outbox.send in a loop")
    if type(returned) is type(state) and not _is_only_sends(returned):
        raise TypeError("send cannot return a new state: change it in place, or in receive")


def _is_only_sends(returned: Any) -> bool:
    """A list of None is what a comprehension of sends gives."""
    return isinstance(returned, (list, tuple)) and all(item is None for item in returned)


def is_busy(returned: Any, state: Any) -> bool:
    """Reads what `send` returned in a quiet loop. A count or a queue is refused, since its meaning is unclear."""
    if isinstance(returned, (bool, np.bool_)):
        return bool(returned)
    check_nothing_is_lost(returned, state)
    if returned is None or returned is state or _is_only_sends(returned):
        return False
    if isinstance(returned, np.ndarray) or returned:
        raise TypeError("in a quiet loop, send returns True if it is still busy, or else False or "
                        f"None, and not a {type(returned).__name__}")
    return False
