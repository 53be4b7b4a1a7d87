"""Finds and checks the arrays whose ghost cells `swap_ghosts` fills."""

import functools
import zlib
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from ._grid import Grid


@functools.lru_cache(maxsize=256)
def _hash_of(cell_types: tuple) -> int:
    return zlib.crc32(repr(cell_types).encode())


def _objection(array: Any, shape: tuple[int, ...]) -> str | None:
    if type(array) is not np.ndarray or array.dtype.hasobject:
        return f"a NumPy array of numbers, not {type(array).__name__}; name the array to swap"
    if array.shape[:len(shape)] != shape:
        return f"an array of shape {shape}, which is block.ghost_shape, not {array.shape}"
    if not (array.flags.c_contiguous and array.flags.writeable):
        return "a writable array in C order; keep array.copy() in the state"
    return None


def ghost_arrays(finders: Sequence[Callable], grid: Grid) -> Callable[[Any, Any], tuple[list, int]]:
    """Finds and checks the arrays of a swap, and hashes the types of their cells."""
    @functools.lru_cache(maxsize=1 << 16)
    def ghost_shape(window: int | None, block: int) -> tuple[int, ...]:
        return grid.in_window(window or 0).ghost_shape(block)

    blocks_seen: set[int] = set()

    def arrays_of(state: Any, lent: Any) -> tuple[list, int]:
        block = lent.id()
        shape = ghost_shape(lent.window(), block)
        arrays = [finder(lent, state) for finder in finders] or [state]
        for array in arrays:
            if objection := _objection(array, shape):
                raise ValueError(f"swap_ghosts needs {objection}")
        if block not in blocks_seen:
            for finder, array in zip(finders, arrays):
                if array.size and not np.may_share_memory(array, finder(lent, state)):
                    raise ValueError("swap_ghosts needs an array that is in the state: this field "
                                     "gives a new copy each time, whose ghosts would be lost")
            blocks_seen.add(block)  # only now, since a block that fails is tried again
        return arrays, _hash_of(tuple([(a.dtype, a.shape[len(shape):]) for a in arrays]))

    return arrays_of
