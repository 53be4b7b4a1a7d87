"""A resumed script passes an append whose record a later call has extended. Until it has passed that call too, those
files hold more than they did at this point of the first run, so Blockwork opens and reads them for no call."""

import os
from collections.abc import Iterable

from .._errors import BadInput

_outputs: set[str] = set()
_reached: set[str] = set()


def _place_of(path: str) -> str:
    return (path if "://" in path else os.path.realpath(path)).rstrip("/") + "/"


def note(outputs: Iterable[str], are_ahead: bool) -> None:
    places = set(map(_place_of, outputs))
    _outputs.difference_update(places)
    (_outputs if are_ahead else _reached).update(places)


def is_any() -> bool:
    return bool(_outputs)


def has_been_reached(output: str) -> bool:
    """Whether an append of this process has found that record not to be ahead."""
    return _place_of(output) in _reached


def refuse(paths: Iterable[str]) -> None:
    """Raises BadInput if one of these lies in such an output."""
    for place in map(_place_of, paths if _outputs else ()):
        for output in filter(place.startswith, _outputs):
            raise BadInput(f"{output.rstrip('/')} has been extended since the script first came here, so this call "
                           "would give another answer; give it what the append has returned, or run the rest of the "
                           "script as a new one")
