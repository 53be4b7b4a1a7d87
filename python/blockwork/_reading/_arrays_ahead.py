"""Refuses lazy arrays of a record that is ahead of the script (see `_ahead`), whoever has opened them."""

from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from .._fingerprint import _identity
from .._fingerprint._digest import Digest
from . import _ahead, _places
from ._xarray import path_of

_allowed: dict[int, Any] = {}  # by their ids, which stay their own while they are held here


def _arrays_among(values: Iterable[Any]) -> Iterator[Any]:
    for value in values:
        if hasattr(value, "dims") or hasattr(value, "chunks") or hasattr(value, "chunking"):
            yield value
        elif isinstance(value, (list, tuple, Mapping)):
            yield from _arrays_among(value.values() if isinstance(value, Mapping) else value)


def _stored_under(values: Iterable[Any]) -> list[Any]:
    (digest := Digest(())).of(list(_arrays_among(values)))
    return digest.arrays


def allow(returned: Any) -> None:
    """What an append returns ends with its own part, and so does all that is derived from that."""
    if _ahead.is_any():
        _allowed.update({id(one): one for one in _stored_under([returned])})
    else:
        _allowed.clear()


def refuse_stored(arrays: Iterable[Any]) -> None:
    """Of those that a Digest has found."""
    _ahead.refuse(path for one in arrays if id(one) not in _allowed
                  for path in [path_of(one), *_identity.paths_of_leaf(one), *_places._of_leaf(one)] if path)


def refuse(arguments: Iterable[Any]) -> None:
    if _ahead.is_any():
        refuse_stored(_stored_under(arguments))
