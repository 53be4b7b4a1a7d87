"""Finds the variables that name a job's merges while its plan is declared, however deep they hold them."""

import collections
import contextlib
import gc
import inspect
from collections.abc import Iterable, Iterator
from types import FrameType, FunctionType, MemberDescriptorType, ModuleType, SimpleNamespace
from typing import Any

from .._fingerprint._code import is_analysts, is_analysts_code, variables_of
from ._block import Merged
from ._grid import Grid


def declaring_frames() -> list[FrameType]:
    """The one that has called Blockwork, and those of the analyst's that have called it in turn."""
    frames: list[FrameType] = []
    frame = inspect.currentframe()
    while frame is not None:
        module = str(frame.f_globals.get("__name__", ""))
        if module.partition(".")[0] not in ("blockwork", "contextlib") and (not frames or is_analysts(module)):
            frames.append(frame)
        frame = frame.f_back
    return frames


def _attributes(value: Any) -> Iterator[tuple[str, Any]]:
    kind = type(value)
    if kind is FunctionType and is_analysts_code(value):
        yield from ((name, one) for name, holder, one in variables_of(value) if holder is not value.__globals__)
    elif kind is SimpleNamespace or (issubclass(kind, (type, ModuleType)) and is_analysts_code(value)):
        yield from list(vars(value).items())
    elif is_analysts(str(kind.__module__)):
        yield from list(vars(value).items()) if kind.__dictoffset__ else ()
        for name, slot in [item for base in kind.__mro__ for item in vars(base).items()]:
            if type(slot) is MemberDescriptorType:
                with contextlib.suppress(AttributeError):  # It is not set.
                    yield name, slot.__get__(value)


def _members(value: Any) -> Iterator[tuple[str, Any, Any]]:
    """The format of each one's name, its key and its value. Python does not track what cannot hold a merge."""
    items: Iterable[tuple[Any, Any]] = ()
    if issubclass(type(value), dict):
        items = list(dict.items(value))
    kind: Any
    for kind in list, tuple, collections.deque:
        if issubclass(type(value), kind) and any(map(gc.is_tracked, kind.__iter__(value))):
            members = list(kind.__iter__(value))
            items = [*enumerate(members), (-1, members[-1])]  # A loop may carry a merge by appending it.
    yield from (("[{!r}]", key, one) for key, one in items if gc.is_tracked(one))
    yield from ((".{}", name, one) for name, one in _attributes(value) if gc.is_tracked(one))


def _is_plain_data(value: Any) -> bool:
    """A quick test for a large table of numbers and texts. It may say no for one that is deeply nested."""
    level = [value]
    for _ in range(4):
        if not set(map(type, level)) <= {dict, list, tuple}:
            return False
        tracked = list(filter(gc.is_tracked, gc.get_referents(*level)))
        level = list(dict(zip(map(id, tracked), tracked)).values())
    return not level


def _in_words(path: tuple) -> str:
    parts = []
    while path:
        path, form, key = path
        parts.append(form.format(key))
    return "".join(reversed(parts))


def merges_in(frames: list[FrameType], grid: Grid) -> dict[tuple[int, str], Merged]:
    """By the number of a scope, and a place in it such as `solver.sums['heat']`."""
    modules = {id(frame.f_globals): frame.f_globals for frame in frames}
    scopes = [*modules.values(), *(frame.f_locals for frame in frames if frame.f_locals is not frame.f_globals)]
    found: dict[tuple[int, str], Merged] = {}
    barren: dict[int, Any] = {}  # They hold no merge, so they need not be searched under another name.
    for number, name, root in [(number, *item) for number, scope in enumerate(scopes) for item in list(scope.items())]:
        queue: list[tuple[tuple, Any]] = [(((), "{}", name), root)]
        seen, count = {}, len(found)
        for path, value in queue:  # which grows
            if issubclass(type(value), Merged):
                if value._grid is grid:
                    found[number, _in_words(path)] = value
            elif id(value) not in seen and id(value) not in barren and not _is_plain_data(value):
                seen[id(value)] = value
                queue += [((path, form, key), one) for form, key, one in _members(value)]
        if len(found) == count:
            barren |= seen
    return found
