"""Hints for merges, and the arrays of radix-k merges, which the engine knows only as bytes."""

import math
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from . import _engine, _fields
from ._errors import BadInput
from ._grid import whole_numbers


def hints(schedule: Sequence[int], split: bool | None = None) -> Any:
    name = "when_it_pays" if split is None else "always" if split else "never"
    return _engine.MergeHints(whole_numbers(schedule), _engine.Split[name])


def explained(combine: Callable) -> Callable:
    """The error of a built-in `combine`, such as `sum`, has no line of the script to point to."""
    def both(earlier: Any, later: Any) -> Any:
        try:
            return combine(earlier, later)
        except Exception as error:
            advice = ("Did it forget to return its result?" if earlier is None or later is None
                      else "It takes two values, as operator.add and max do.")
            error.add_note(f"A merge called combine({type(earlier).__name__}, "
                           f"{type(later).__name__}). {advice}")
            raise

    return both


class Elements:
    """The shape and type of a merge's arrays. The dtype "4f4" makes four numbers one element."""

    def __init__(self, shape: int | Sequence[int], dtype: Any) -> None:
        self.shape = tuple(whole_numbers(shape))
        self.count = math.prod(self.shape)
        self.dtype = np.dtype(dtype)
        if self.dtype.hasobject or self.dtype.itemsize == 0:
            raise BadInput(f"arrays of {self.dtype} cannot be split; use merge")

    def piece(self, memory: Any) -> np.ndarray:
        return np.frombuffer(memory, self.dtype)

    def whole(self, memory: Any) -> np.ndarray:
        return self.piece(memory).reshape(self.shape + self.dtype.shape)

    def checked(self, array: Any, shape: tuple[int, ...] | None = None) -> np.ndarray:
        shape = self.shape + self.dtype.shape if shape is None else shape
        if np.shape(array) != shape:
            raise ValueError(f"a merge of arrays needs shape {shape}, not {np.shape(array)}")
        array = _fields.unmasked(array) if np.ma.is_masked(array) else np.asarray(array)
        converted = array.astype(self.dtype.base, "C", "same_kind", copy=False)
        if converted is not array and not _fields.can_hold(converted.dtype, array):
            raise ValueError(f"a merge of arrays of {converted.dtype} cannot hold numbers from "
                             f"{array.min()} to {array.max()}")
        return converted

    def combiner(self, combine: Callable) -> Callable:
        def both(earlier: Any, later: Any) -> np.ndarray:
            piece = self.piece(earlier)
            return self.checked(combine(piece, self.piece(later)), piece.shape)

        return both
