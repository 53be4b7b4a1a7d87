"""Hints for merges, and the arrays of radix-k merges, which the engine knows only as bytes."""

import inspect
import math
import zlib
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from .. import _engine
from .._workers import _pickling
from . import _extremes, _fields
from .._errors import BadInput
from ._grid import whole_numbers


def hints(schedule: Sequence[int], split: bool | None = None) -> Any:
    name = "when_it_pays" if split is None else "always" if split else "never"
    return _engine.MergeHints(whole_numbers(schedule), _engine.Split[name])


def tagging(call: Callable) -> Callable:
    """The engine's `value_of`. The seeds that it adds are for `combine`, which has no block."""
    return lambda state, lent: _pickling.Tagged(call(lent, state), seed := lent.seed(), seed)


def checked(combine: Callable) -> Callable:
    """Refuses a `combine` that loses its result, and explains the errors of one that is built in,
    such as `sum`, which have no line of the script to point to."""
    watched = _Watched(combine)

    def both(earlier: Any, later: Any) -> Any:
        try:
            result = watched(earlier, later)
            if result is None and earlier is not None and later is not None:
                raise TypeError("combine returned None: did it forget to return its result?")
            return result
        except Exception as error:
            advice = ("Did it forget to return its result?" if earlier is None or later is None
                      else "It takes two values, as operator.add and max do.")
            error.add_note(f"A merge called combine({type(earlier).__name__}, "
                           f"{type(later).__name__}). {advice}")
            raise

    return both


class _Watched:
    """A `combine` whose first few calls are watched, until it is seen not to build its result in
    `later` and then return `earlier`. One that does so gives the first block's value for all."""

    _MAX_CALLS_WATCHED = 8

    def __init__(self, combine: Callable) -> None:
        self._combine = _extremes.associative(combine)
        is_built_in = inspect.isbuiltin(combine) or isinstance(combine, np.ufunc)
        self._calls_left = 0 if is_built_in else self._MAX_CALLS_WATCHED

    def __call__(self, earlier: Any, later: Any) -> Any:
        if self._calls_left == 0:
            return self._combine(earlier, later)
        result, is_suspect = self._watch(earlier, later)
        # A sound one may use up a `later` that adds nothing, but not in both orders.
        if is_suspect and _digest(earlier) != _digest(later):
            try:
                _, is_wrong = self._watch(*map(_pickling.as_if_restored, (later, earlier)))
            except Exception:  # it may insist on the order
                is_wrong = False
            if is_wrong:
                raise TypeError("combine changes `later` but returns `earlier`, so its work is "
                                "lost: return the one that it changes")
        self._calls_left = max(self._calls_left - 1, 0)  # only now, since a failure is tried again
        return result

    def _watch(self, earlier: Any, later: Any) -> tuple[Any, bool]:
        before = _digest(earlier), _digest(later)
        result = self._combine(earlier, later)
        if result is not earlier or _digest(earlier) != before[0]:
            self._calls_left = 0
            return result, False
        return result, _digest(later) != before[1]


def _digest(value: Any) -> list[int]:
    return [zlib.crc32(part.view(np.uint8) if isinstance(part, np.ndarray) else part)
            for part in _pickling.pack(value)]


def checked_list(given: Any) -> Any:
    """A block's part of a gathered list."""
    if given is None or isinstance(given, (list, tuple)) or (hasattr(given, "shape") and np.ndim(given) > 0):
        return given
    raise TypeError(f"gather needs a list, an array, a DataFrame or None, and not a {type(given).__name__}")


def _only_counts_rows(index: Any) -> bool:
    """As opposed to one that holds keys, as after `groupby`."""
    import pandas

    return index.identical(pandas.RangeIndex(len(index)))


def joined_lists(parts: list[Any]) -> Any:
    """Empty parts are left out, since their type is often not what was meant."""
    parts = [part for part in parts if len(part) > 0] or parts[:1]
    if parts and all(hasattr(part, "iloc") for part in parts):
        import pandas

        return pandas.concat(parts, ignore_index=all(_only_counts_rows(part.index) for part in parts))
    if parts and all(isinstance(part, np.ndarray) for part in parts):
        return (np.ma.concatenate if any(map(np.ma.isMaskedArray, parts)) else np.concatenate)(parts)
    if any(hasattr(part, "columns") for part in parts):
        raise BadInput("some blocks gave a DataFrame to gather, and others did not")
    return [item for part in parts for item in part]


class Elements:
    """The shape and type of a merge's arrays. The dtype "4f4" makes four numbers one element."""

    def __init__(self, shape: int | Sequence[int], dtype: Any) -> None:
        self.shape = tuple(whole_numbers(shape))
        self.count = math.prod(self.shape)
        self.dtype = np.dtype(dtype)
        if self.dtype.hasobject or self.dtype.itemsize == 0:
            raise BadInput(f"arrays of {self.dtype} cannot be split; use merge")

    def flat(self, memory: Any) -> np.ndarray:
        return np.frombuffer(memory, self.dtype)

    def whole(self, memory: Any) -> np.ndarray:
        return self.flat(memory).reshape(self.shape + self.dtype.shape)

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
        watched = _Watched(combine)

        def both(earlier: Any, later: Any) -> np.ndarray:
            flat = self.flat(earlier)
            return self.checked(watched(flat, self.flat(later)), flat.shape)

        return both
