"""A resumed script passes a census whose outputs a later call has extended. Until it has passed that call too, those
files hold more than they did at this point of the first run, so no call may read them."""

import os
from collections.abc import Iterable
from typing import Any

from .._errors import BadInput
from .._fingerprint import _identity
from .._fingerprint._digest import Digest
from ._xarray import path_of

_outputs: set[str] = set()


def _place_of(path: str) -> str:
    return (path if "://" in path else os.path.realpath(path)).rstrip("/") + "/"


def note(outputs: Iterable[str], are_ahead: bool) -> None:
    (_outputs.update if are_ahead else _outputs.difference_update)(map(_place_of, outputs))


def refuse(paths: Iterable[str] = (), arrays: Iterable[Any] = ()) -> None:
    """Raises BadInput if one of these lies in such an output."""
    if not _outputs:
        return
    (digest := Digest(())).of(list(arrays))
    of_arrays = [path for one in digest.arrays for path in [path_of(one), *_identity.paths_of_leaf(one)] if path]
    for place in map(_place_of, [*paths, *of_arrays]):
        for output in filter(place.startswith, _outputs):
            raise BadInput(f"{output.rstrip('/')} has been extended since the script first came here, so this call "
                           "would give another answer; run the rest of the script as a new one")
