"""Values that a client shares with a module, such as `np.nan` or a constant of the analyst's.

Code may compare one by its identity, as `np.nan in missing` and `mode is model.MEAN` do. So each is sent with its
places in the modules, and a machine takes the one that its import has made, if that is just like the copy.
"""

import contextlib
import functools
import importlib
import struct
import sys
from collections.abc import Iterator
from types import FunctionType, ModuleType
from typing import Any

from .._fingerprint._code import is_analysts
from ._shared_objects import Place, _in_modules, _is_generator, _is_plain, _member

# Pickle keeps the identity of these itself.
_UNIQUE = (bool, type(None), type, FunctionType, ModuleType)


@functools.lru_cache(maxsize=1024)
def _may_be_marker(kind: Any) -> bool:
    """As `dataclasses.MISSING` is. No copy of such an object equals it."""
    return kind is object or (kind.__module__ != "builtins" and not issubclass(kind, _UNIQUE) and all(
        getattr(kind, name) is getattr(object, name) for name in ("__eq__", "__reduce__", "__reduce_ex__")))


def _places_in_libraries(of_nan: bool) -> dict[int, list[Place]]:
    """By the id of the value. All other packages take their NaN from these two."""
    places: dict[int, list[Place]] = {}
    for name in ["numpy", "math"] if of_nan else list(sys.modules):
        if type(module := sys.modules.get(name)) is ModuleType:
            for key, one in list(vars(module).items()):
                places.setdefault(id(one), []).append((name, key))
    return places


def _parts(value: Any) -> list[Any]:
    if type(value) in (list, tuple, set, frozenset):
        return list(value)
    if type(value) is dict:
        return [*value, *value.values()]
    return [list(part) if isinstance(part, Iterator) else part for part in value.__reduce_ex__(4)]


def _are_alike(first: Any, second: Any) -> bool:
    """Whether nothing but their identity tells them apart. A job draws from a generator, so two are never alike."""
    pairs, seen = [(first, second)], set()
    for a, b in pairs:  # which grows
        if a is b or (id(a), id(b)) in seen:
            continue
        seen.add((id(a), id(b)))
        if type(a) is not type(b) or isinstance(a, _UNIQUE) or _is_generator(a):
            return False
        if type(a) in (int, float, str, bytes):
            if struct.pack("d", a) != struct.pack("d", b) if type(a) is float else a != b:
                return False
            continue
        try:
            pairs += zip(_parts(a), _parts(b), strict=True)
        except Exception:  # A class may say with any exception that it cannot be pickled.
            return False
    return True


class SentValues:
    """The client's side."""

    def __init__(self) -> None:
        self._found: dict[int, tuple[list[Place], Any]] = {}  # It holds each value, so that its id is not used again.
        self._copy_follows = False
        self._in_libraries = functools.cache(_places_in_libraries)
        for place, value in _in_modules():
            kind: Any = type(value)
            if not (issubclass(kind, _UNIQUE) or _is_generator(value) or _is_plain(kind) or (
                    kind is int and -5 <= value <= 256)):
                self._found.setdefault(id(value), ([], value))[0].append(place)
        self._tags: dict[int, list[int]] = {}  # of those that are sent, each with its number
        self._open: list[list[int]] = []  # the tags of those that pickle is in the middle of
        self.libraries: list[str] = []  # whose values are sent

    def persistent_id(self, value: Any) -> Any:
        """Pickle asks this about every value, and so also about both parts of the pair that it returns."""
        if self._copy_follows:
            self._copy_follows = False
            return None
        if id(value) not in self._found:
            kind: Any = type(value)
            if self._open and value is self._open[-1]:
                self._open.pop()
            if value == value if kind is float else not _may_be_marker(kind) or getattr(value, "__dict__", None):
                return None
            places = [one for one in self._in_libraries(kind is float).get(id(value), []) if not is_analysts(one[0])]
            self._found[id(value)] = places, value
            self.libraries += [module for module, _ in places[:1]]
        tag = self._tags.setdefault(id(value), [len(self._tags)])
        if tag in self._open:  # It holds itself, so a machine would compare a copy that is still incomplete.
            self._found[id(value)][0].clear()
        self._open.append(tag)
        self._copy_follows = True
        return value, tag

    def places(self) -> list[list[Place]]:
        """Of the values that have been sent, in the order of their numbers."""
        return [self._found[key][0] for key in self._tags]


def _at(places: list[Place]) -> Iterator[Any]:
    """A module that the job does not import has no code that could compare anything."""
    for module, *path in places:
        with contextlib.suppress(AttributeError, LookupError, TypeError):
            yield functools.reduce(_member, path, sys.modules[module])


class ReceivedValues:
    """A machine's side. `modules` are those that the job will import."""

    def __init__(self, modules: list[str], places: list[list[Place]]) -> None:
        for name in modules if any(places) else ():
            with contextlib.suppress(ImportError, AttributeError, OSError):  # Loading the job reports that.
                importlib.import_module(name)
        self._places = places
        self._chosen: dict[int, Any] = {}

    def persistent_load(self, sent: Any) -> Any:
        """Pickle would make two of a NaN that is sent twice."""
        copy, [number] = sent
        if number not in self._chosen:
            self._chosen[number] = next((one for one in _at(self._places[number]) if _are_alike(one, copy)), copy)
        return self._chosen[number]
