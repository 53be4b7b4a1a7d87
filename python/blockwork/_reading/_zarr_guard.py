"""Refuses a callback's read of a Zarr store that is neither the job's input nor its scratch.

Zarr takes any chunk that it cannot find for the fill value, so a store that nobody compares could turn into land
with no error. The guard is set in workers only, on Zarr's public calls.
"""

import functools
import os
import pathlib
from collections.abc import Callable, Collection
from typing import Any

from . import _stamps
from .._errors import BadInput
from ._places import places_of

_READS = {"Array": [f"get_{kind}_selection" for kind in ("basic", "block", "coordinate", "mask", "orthogonal")],
          "AsyncArray": ["getitem", *(f"get_{kind}_selection" for kind in ("coordinate", "mask", "orthogonal"))]}


def _containment(places: Collection[str]) -> Callable[[str], bool]:
    """Whether a path or a URL is one of these, or lies beneath one."""
    def names(place: str) -> set[str]:
        return {str(pathlib.PurePath(one)) for one in ([place] if "://" in place else [
            os.path.abspath(place), os.path.realpath(place)])}

    roots = functools.cache(lambda: set().union(*map(names, places)))  # most jobs never ask
    return functools.lru_cache(1 << 12)(lambda place: any(
        str(above) in roots() for name in names(place) for above in (name, *pathlib.PurePath(name).parents)))


def guard(zarr: Any, inputs: Collection[str], scratch: Collection[str]) -> None:
    """A remote array that the script has opened does not come here, since `_remote` reads for it."""
    is_input, is_scratch = _containment(inputs), _containment(scratch)

    def check(array: Any) -> None:
        store = _stamps.unwrapped(array.store)
        if isinstance(store, zarr.storage.MemoryStore) or (hasattr(store, "fs") and _stamps.is_in_memory(store.fs)):
            return
        place, is_local = next(places_of(array), ""), not _stamps.is_remote(store)
        if place and (is_scratch(place) or (is_local and is_input(place))):
            return
        raise BadInput(f"a callback reads {_stamps.without_secrets(place or str(array.store_path))}, which is not the "
                       "job's input, so a change to it would go unnoticed: open it in the script"
                       + (", or name it in load(..., rereadable=)" if is_local else "")
                       + ". If the job itself writes it, name its path in job.leave_out_of_fingerprint")

    def checking(plain: Callable) -> Callable:
        @functools.wraps(plain)
        def read(array: Any, *arguments: Any, **keywords: Any) -> Any:
            check(array)
            return plain(array, *arguments, **keywords)

        return read

    for name, methods in _READS.items():
        kind = getattr(zarr, name)
        for method in filter(functools.partial(hasattr, kind), methods):
            setattr(kind, method, checking(getattr(kind, method)))
