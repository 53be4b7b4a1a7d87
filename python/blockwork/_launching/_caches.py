"""The results that a `functools.cache` holds. They need not be what its function would now return, so they are sent.

Python has no call that lists or sets them.
"""

import functools
import gc
from types import FunctionType
from typing import Any

Entry = tuple[tuple[Any, ...], dict[str, Any], Any]  # the arguments, the keywords and the result


def is_cache(value: Any) -> bool:
    return type(value).__name__ == "_lru_cache_wrapper"


def _results_by_key(cache: Any) -> list[tuple[Any, Any]]:
    """One of limited size shows the collector its type, and then a key, a result and a type for each entry."""
    held, about = gc.get_referents(cache), cache.cache_info()
    if about.maxsize is None:
        return next(list(one.items()) for one in held if type(one) is dict and one is not vars(cache))
    return list(zip(held[1::3], held[2::3]))[:about.currsize]


@functools.cache
def _mark_of_keywords() -> Any:
    (probe := functools.cache(lambda key: None))(key=0)
    return _results_by_key(probe)[0][0][0]


def entries_of(cache: Any) -> list[Entry]:
    """A key has the arguments, then a mark and each keyword with its value, and last the types, if those count."""
    entries, is_typed = [], cache.cache_parameters()["typed"]
    for key, result in _results_by_key(cache) if type(cache.__wrapped__) is FunctionType else ():
        parts = key if type(key) is tuple else (key,)
        count = next((at for at, one in enumerate(parts) if one is _mark_of_keywords()), len(parts) // (1 + is_typed))
        named = parts[count + 1:]
        if is_typed:
            named = named[:max(0, len(named) - count) // 3 * 2]
        entries.append((parts[:count], dict(zip(named[::2], named[1::2])), result))
    return entries


def fill(cache: Any, entries: list[Entry]) -> None:
    """Calls it for each entry, while its function has code that only returns that entry's result."""
    cache.cache_clear()
    if not entries:
        return
    function, results = cache.__wrapped__, [result for _, _, result in reversed(entries)]
    own, stub = function.__code__, (lambda *arguments, **keywords: "results".pop()).__code__  # type: ignore
    function.__code__ = stub.replace(co_consts=tuple(results if one == "results" else one for one in stub.co_consts),
                                     co_freevars=own.co_freevars)
    try:
        for at, (arguments, keywords, _) in enumerate(entries):
            del results[len(entries) - at:]  # The copies of two keys may be equal.
            cache(*arguments, **keywords)
    finally:
        function.__code__ = own
