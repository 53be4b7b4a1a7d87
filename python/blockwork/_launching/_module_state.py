"""The state of the analyst's modules, as the client has it.

A job whose code names a value that the script has changed is refused, since setting it may have had other effects. But
code also reaches values in ways that nobody can foresee, as by `getattr` or an accessor of xarray. So a machine is
given all that differs from its own import, since one value may say that another is filled.

Small, plain values are sent at once, and the others as digests. A machine that lacks one of those asks for it.
"""

import contextlib
import datetime
import pathlib
import sys
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from types import CellType, FunctionType, ModuleType
from typing import Any, NoReturn

import numpy as np

from .._errors import BadInput
from .._fingerprint._code import is_analysts
from .._fingerprint._digest import Digest, Lookup
from .._fingerprint._orders import InOrder
from ._shared_objects import Place, _is_generator

_PLAIN = {type(None), bool, int, float, complex, str, bytes, range, slice, pathlib.PosixPath, datetime.date,
          datetime.datetime, datetime.timedelta}
_MAX_NUMBERS = 10_000  # More are data, which would be sent with every call.
_ABSENT: Any = object()
_CANNOT_BE_SENT = ("which this process has changed, and which cannot be sent to a pool. Reload that module, so that "
                   "each machine makes its own, or run this job here, with pool=False")
_IS_NOT_ASKED_FOR = "which has another value on some of the pool's machines. Pass its value to your function instead"


class LacksState(BadInput):
    """A machine's answer. Its second argument has the places of the values that it needs."""

    def __str__(self) -> str:
        return str(self.args[0])


class CannotLoad(BadInput):
    """A machine could not unpickle what it was sent."""


class UsesUnsent(BaseException):
    """It is no `Exception`, since a callback may turn those into NaN. The client gets a BadInput."""


class Unsent:
    """Takes the place of a value that a machine lacks, so that only a job which uses it is refused."""

    _note: pathlib.Path  # see `refusing_unsent`

    def __init__(self, place: Place, why: str = _CANNOT_BE_SENT) -> None:
        self._refusal = f"the job uses `{'.'.join(map(str, place))}`, {why}"

    def _refuse(self, *arguments: Any, **keywords: Any) -> NoReturn:
        with contextlib.suppress(OSError), open(self._note, "a", encoding="utf-8") as note:
            note.write("" if note.tell() else f"{self._refusal}\n")
        raise UsesUnsent(self._refusal)

    def __getattr__(self, name: str) -> NoReturn:
        raise AttributeError(name) if name.startswith("_") else self._refuse()

    __array__ = __bool__ = __call__ = __enter__ = __getitem__ = __iter__ = __len__ = __setitem__ = _refuse
    __eq__ = __format__ = __hash__ = __str__ = _refuse


@contextlib.contextmanager
def refusing_unsent(note: pathlib.Path) -> Iterator[None]:
    """Raises BadInput if any process of the job has used an `Unsent`, even under a bare `except:`."""
    Unsent._note = note
    try:
        yield
    finally:
        if note.exists() and (refusals := note.read_text(encoding="utf-8")):
            raise BadInput(refusals.partition("\n")[0]) from None


def _defaults_to_send(place: Place, value: Any, can_send: Callable[[Any], bool]) -> Any:
    """One that cannot be sent must not take the others with it."""
    if place[-1] == "__defaults__":
        return tuple(one if can_send(one) else Unsent(place) for one in value)
    return {name: one if can_send(one) else Unsent(place) for name, one in value.items()}


def _not_asked_for(place: Place, own: Any) -> Any:
    unsent = Unsent(place, _IS_NOT_ASKED_FOR)
    if place[-1] == "__defaults__":
        return (unsent,) * len(own) if type(own) is tuple else ()
    return dict.fromkeys(own if type(own) is dict else (), unsent) if place[-1] == "__kwdefaults__" else unsent


def _is_setting(value: Any) -> bool:
    found, count = [value], 0
    for one in found:  # which grows
        kind = type(one)
        count += one.size if kind is np.ndarray else len(one) if kind in (dict, list, tuple, str, bytes) else 1
        if count > _MAX_NUMBERS:
            return False
        if kind in (dict, list, tuple, set, frozenset):
            found += [*one, *one.values()] if kind is dict else one
        elif one.dtype.hasobject if kind is np.ndarray or issubclass(kind, np.generic) else kind not in _PLAIN:
            return False
    return True


def is_cache(value: Any) -> bool:
    return type(value).__name__ == "_lru_cache_wrapper"


def _home_of(value: Any) -> Place | None:
    """The place at which an import makes it, if it is a module, a class or a function."""
    if issubclass(kind := type(value), ModuleType):
        return tuple(str(vars(value).get("__name__")).rsplit(".", 1))
    if not (issubclass(kind, (type, FunctionType, staticmethod, classmethod)) or is_cache(value)):
        return None
    name = getattr(value, "__qualname__", "<none>")
    return None if "<" in name or value.__module__ == "__main__" else (value.__module__, *name.split("."))


def _members(holder: Any) -> dict[Any, Any]:
    """Of a module or a class; or of a function, whose defaults and closure may hold a table under another name."""
    if type(holder) is CellType:
        with contextlib.suppress(ValueError):  # It is not set yet.
            return {"cell_contents": holder.cell_contents}
        return {}
    members: dict[Any, Any] = {
        key: one for key, one in list(getattr(holder, "__dict__", {}).items())
        if not (str(key)[:1] == str(key)[-1:] == "_") or type(one) is FunctionType}  # Those are Python's own.
    if type(holder) is FunctionType:
        members |= dict(enumerate(holder.__closure__ or ()))
        members |= {name: one for name in ("__defaults__", "__kwdefaults__") if (one := getattr(holder, name))}
    return members


def _assign(holder: Any, key: Any, value: Any) -> None:
    if isinstance(holder, type):
        type.__setattr__(holder, key, value)  # No setter is to run again.
    else:
        setattr(holder, key, value)


def _sharing_memory(values: Iterable[Any]) -> set[int]:
    """The ids of the arrays of which one is a view of another. Their copies would be apart."""
    by_base: dict[int, set[int]] = {}
    for array in (one for one in values if type(one) is np.ndarray and one.flags.writeable):
        by_base.setdefault(id(array if array.base is None else array.base), set()).add(id(array))
    return {one for group in by_base.values() if len(group) > 1 for one in group}


def _fits(sent: Any, own: np.ndarray) -> bool:
    return type(sent) is np.ndarray and (sent.shape, sent.dtype) == (own.shape, own.dtype)


def _state() -> Iterator[tuple[Place, Any, Any]]:
    """Each place, with what holds it and its value. Code that is at its home is no state, but it may hold some."""
    found: list[tuple[Place, Any]] = [
        ((name,), module) for name, module in list(sys.modules.items())
        if module is not sys.modules["__main__"] and is_analysts(name) and getattr(module, "__file__", None)]
    for place, holder in found:  # which grows
        yield place, holder, _ABSENT
        for key, one in _members(holder).items():
            is_wrapped = key == "__wrapped__" and place.count(key) < 8  # A wrapper may name itself.
            if type(one) is CellType or is_wrapped or _home_of(one) == (*place, key):
                found.append(((*place, key), one))
            else:
                yield (*place, key), holder, one


class _DigestOfState(Digest):
    """It does not follow code into a module, which has places of its own. Generators are sent by themselves."""

    def of_any(self, value: Any) -> str:
        try:
            return self.of(value)
        except Exception as error:  # The job may never use it.
            return type(error).__name__

    def _hash(self, value: Any) -> str:
        """A notebook has streams of another kind."""
        is_stream = type(value).__name__ == "OutStream" or any(
            value is one for one in (sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__) if one is not None)
        return "a stream" if is_stream else super()._hash(value)

    def _parts(self, value: Any) -> Iterable[Any]:
        if home := _home_of(value):
            return home
        if type(value) is FunctionType:
            return [value.__code__, Lookup(_members(value))]
        if type(value) is CellType:
            return [_members(value)]
        return [] if _is_generator(value) else super()._parts(set(value) if issubclass(type(value), InOrder) else value)


class ModuleState:
    """`asked` has the places for which machines have asked, and for each whether to try sending its value."""

    def __init__(self, asked: Mapping[Place, bool], can_send: Callable[[Any], bool]) -> None:
        values = {place: one for place, _, one in _state() if one is not _ABSENT}
        digest = _DigestOfState()
        self._digests = {place: digest.of_any(one) for place, one in values.items()}
        self._values = {place: one for place, one in values.items()
                        if _is_setting(one) or (asked.get(place) and can_send(one))}
        self._values |= {place: _defaults_to_send(place, values[place], can_send if asked[place] else _is_setting)
                         for place in (asked.keys() & values.keys()) - self._values.keys()
                         if place[-1] in ("__defaults__", "__kwdefaults__")}
        self._unsent = {place for place in values if place in asked and place not in self._values}
        sharing = _sharing_memory(values.values())
        self._of_views = {place for place, one in values.items() if id(one) in sharing}
        self._of_code = {place for place, one in values.items() if _home_of(one)}

    def _differences(self) -> dict[Place, tuple[Any, Any]]:
        """The holder and this machine's value of each. A reload leaves code in place that no file has any more."""
        own, digest = {place: (holder, one) for place, holder, one in _state()}, _DigestOfState()
        found = {}
        for place, sent in self._digests.items():
            if place in own:
                if own[place][1] is _ABSENT or digest.of_any(own[place][1]) != sent:
                    found[place] = own[place[:-1]][0], own[place][1]
            elif place[:-1] in own and own[place[:-1]][1] is _ABSENT and place not in self._of_code:
                found[place] = own[place[:-1]]
        return found

    def apply(self, left_out: Container[str], agree: Callable[[set[Place]], set[Place]]) -> None:
        """On a machine, once it has imported the job's modules."""
        differences = self._differences()
        lacking = differences.keys() - self._values.keys() - self._unsent
        if asked := agree(lacking):
            raise LacksState("the machines have asked for the state of your modules", asked)
        sharing = _sharing_memory(one for _, _, one in _state()) if self._of_views else set()
        for place, (holder, own) in differences.items():
            if place in self._of_views and id(own) in sharing and _fits(self._values.get(place), own):
                own[...] = self._values[place]
            elif place in self._values:
                _assign(holder, place[-1], self._values[place])
            elif place[-1] not in left_out:
                _assign(holder, place[-1], _not_asked_for(place, own) if place in lacking else Unsent(place))
