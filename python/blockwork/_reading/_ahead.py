"""A resumed script passes an append whose record a later call has extended. Until it has passed that call too, those
files hold more than they did at this point of the first run, so Blockwork opens and reads them for no call."""

import os
from collections.abc import Iterable

from .. import _engine
from .._errors import BadInput

_outputs: set[str] = set()
_reached: set[str] = set()
_unread: set[str] = set()  # of those that were reached, while this machine catches up with others
_inputs: dict[str, str | None] = {}  # of the jobs so far, with their places once those have been needed
_read_first: set[str] = set()  # records that a job had read when the script first appended to them


def _place_of(path: str) -> str:
    return (path if "://" in path else os.path.realpath(path)).rstrip("/") + "/"


def note(outputs: Iterable[str], are_ahead: bool) -> None:
    places = set(map(_place_of, outputs))
    _outputs.difference_update(places)
    _unread.difference_update(places)
    (_outputs if are_ahead else _reached).update(places)


def note_passed(outputs: Iterable[str]) -> None:
    """Other machines may extend these records at any time, so the engine must know whether this one reads them."""
    if _engine.is_catching_up():
        _unread.update(set(map(_place_of, outputs)) - _outputs)


def is_any() -> bool:
    """Whether a record is ahead, or may come to be."""
    if _unread and not _engine.is_catching_up():
        _unread.clear()
    return bool(_outputs or _unread)


def note_inputs(paths: Iterable[str]) -> None:
    _inputs.update(dict.fromkeys(paths))


def was_read_before_appends(record: str) -> bool:
    """Call it at each append, before `note`."""
    if (place := _place_of(record)) not in _outputs and place not in _reached:
        _inputs.update({path: _place_of(path) for path, known in list(_inputs.items()) if not known})
        if any(known and known.startswith(place) for known in list(_inputs.values())):
            _read_first.add(place)
    return place in _read_first


def has_been_reached(output: str) -> bool:
    """Whether an append of this process has found that record not to be ahead."""
    return _place_of(output) in _reached


def refuse(paths: Iterable[str]) -> None:
    """Raises BadInput if one of these lies in such an output."""
    for place in map(_place_of, paths if is_any() else ()):
        for record in filter(place.startswith, _unread):
            _engine.note_read_of_record(os.fsencode(record.rstrip("/")))
        for output in filter(place.startswith, _outputs):
            raise BadInput(f"{output.rstrip('/')} has been extended since the script first came here, so this call "
                           "would give another answer; give it what the append has returned, or run the rest of the "
                           "script as a new one")
