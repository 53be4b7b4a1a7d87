"""The versions of coordinates for which a pool's client vouches.

Only the client has the Datasets and handles that show whether a file is as xarray opened it. So it makes that
comparison, and each machine only makes sure that it sees the same versions.
"""

import hashlib
from collections.abc import Iterable
from typing import Any, NamedTuple

import numpy as np

from .._errors import BadInput
from ._age import beneath, version
from ._stamps import Coordinate


class Seen(NamedTuple):
    leaf: Any  # an array that xarray has opened
    name: str  # of one of its coordinates, or the path of what holds those
    version: Any


_of_client: dict[tuple[int, str], Seen] = {}


def take_from_client(versions: Iterable[Seen]) -> None:
    _of_client.update(((id(one.leaf), one.name), one) for one in versions)


def is_vouched_for(seen: Seen, path: str) -> bool:
    """Raises BadInput if the client saw another version."""
    theirs = _of_client.get((id(seen.leaf), seen.name))
    if theirs and theirs.version != seen.version:
        raise BadInput(f"{path} was replaced or changed after the call had been sent to the pool: make the call again")
    return theirs is not None


def version_of_path(path: str) -> Any:
    """None for a URL, and for what has been deleted."""
    try:
        return hashlib.sha256(repr([version(one) for one in [path, *sorted(beneath(path))]]).encode()).digest()
    except OSError:
        return None


def version_of_labels(stored: Coordinate, length: int) -> tuple[Any, ...]:
    """It leaves out later snapshots, and is the same whichever library has read them."""
    cells = np.ravel(stored.cells)[:length]
    return (hashlib.sha256(cells.astype(cells.dtype.kind + "8").tobytes()).digest(),
            *(str(stored.attrs.get(name)).replace("\0", "") for name in ("units", "calendar")),
            *(np.ravel(stored.attrs.get(name, ())).tolist() for name in ("scale_factor", "add_offset")))
