"""Python's `min` and `max` keep a NaN that comes first and drop one that comes second, so they are not associative."""

import functools
from collections.abc import Callable
from typing import Any

from .._errors import BadInput


def _is_missing(value: Any) -> bool:
    """NaN, NaT and NumPy's masked constant do not equal themselves."""
    return not value == value


def _are_tied(first: Any, second: Any) -> bool:
    try:
        return bool(first <= second)
    except TypeError:  # The class has only `<`, which is all that `min` and `max` need.
        return True


def associative(combine: Callable) -> Callable:
    """Makes `min` and `max` skip missing values. Returns any other function as it is."""
    function, key = combine, None
    if isinstance(combine, functools.partial) and not combine.args:
        function, key = combine.func, combine.keywords.get("key")
    if function is not min and function is not max:
        return combine

    def extreme(earlier: Any, later: Any) -> Any:
        first, second = (earlier, later) if key is None else (key(earlier), key(later))
        if first < second or second < first:
            return combine(earlier, later)
        if _is_missing(first):
            return later
        if _is_missing(second) or _are_tied(first, second):
            return earlier
        raise BadInput(f"{function.__name__} met values that have no order, such as pairs with a NaN: let a block "
                       f"without a value give {'-' if function is max else ''}math.inf in place of the NaN")

    return extreme
