"""Objects of which a client has one, and of which a machine would get two: one by an import, and one as a copy.

That matters where an object is compared by its identity, and for generators of random numbers. Those are sent as their
place in a module, together with their state.
"""

import contextlib
import functools
import importlib
import operator
import pickle
import random
import sys
from collections.abc import Callable, Iterator
from typing import Any, cast

import numpy as np

from .._fingerprint._code import is_analysts
from .._workers._random import _generator_behind

Place = tuple[Any, ...]  # the name of a module, and then attributes and keys

_MAX_DEPTH = 4


def _members(value: Any) -> dict[Any, Any]:
    if type(value) is dict:
        return {key: one for key, one in value.items() if type(key) in (int, str)}
    if type(value) in (list, tuple):
        return dict(enumerate(value))
    if type(value) is np.random.Generator:
        return {"bit_generator": value.bit_generator}
    kind = value if issubclass(type(value), type) else type(value)
    return dict(getattr(value, "__dict__", {})) if is_analysts(str(kind.__module__)) else {}


def _member(value: Any, key: Any) -> Any:
    return value[key] if type(value) in (dict, list, tuple) else getattr(value, key)


def _is_generator(value: Any) -> bool:
    return type(value) is not random.SystemRandom and issubclass(type(value), (
        random.Random, np.random.RandomState, np.random.Generator, np.random.BitGenerator, np.random.SeedSequence))


@functools.lru_cache(maxsize=1024)
def _is_plain(kind: Any) -> bool:
    """Whether its objects are the analyst's, or bare, and have all their state in their attributes."""
    hooks = {"__getstate__", "__new__", "__reduce__", "__reduce_ex__", "__setstate__", "__slots__"}
    return all(is_analysts(str(base.__module__)) and base.__module__ != "__main__" and not hooks & vars(base).keys()
               for base in kind.__mro__[:-1] if base.__module__ not in ("abc", "typing"))


def _in_modules() -> Iterator[tuple[Place, Any]]:
    found: list[tuple[Place, Any]] = [(("numpy.random", "rand", "__self__"), _generator_behind(np.random.rand)),
                                      (("random", "seed", "__self__"), _generator_behind(random))]
    for name, module in list(sys.modules.items()):
        if module is not sys.modules["__main__"] and is_analysts(name) and getattr(module, "__file__", None):
            found += [((name, key), one) for key, one in list(vars(module).items()) if key[:2] != "__"]
    seen = set()
    for place, value in found:  # which grows
        yield place, value
        if type(value) not in (int, float, str) and id(value) not in seen and len(place) <= _MAX_DEPTH:
            seen.add(id(value))
            found += [((*place, key), one) for key, one in _members(value).items()]


def _shared() -> dict[int, tuple[list[Place], Any]]:
    """By its id, each such object with all of its places."""
    found: dict[int, tuple[list[Place], Any]] = {}
    for place, value in _in_modules():
        if _is_generator(value) or _is_plain(cast(Any, type(value))):
            found.setdefault(id(value), ([], value))[0].append(place)
    return found


def _state_of(generator: Any) -> Any:
    if isinstance(generator, random.Random):
        return generator.getstate()
    if isinstance(generator, np.random.RandomState):
        return generator.get_state(legacy=False)
    generator = getattr(generator, "bit_generator", generator)
    return generator.state, getattr(getattr(generator, "seed_seq", None), "state", None)


def _restore(value: Any, state: Any) -> None:
    if isinstance(value, random.Random):
        value.setstate(state)
    elif isinstance(value, np.random.RandomState):
        value.set_state(state)
    elif isinstance(value, np.random.SeedSequence):
        np.random.SeedSequence.__init__(value, **state[0])
    elif _is_generator(value):
        (bits := getattr(value, "bit_generator", value)).state = state[0]
        if state[1] is not None:
            np.random.SeedSequence.__init__(bits.seed_seq, **state[1])
    else:
        vars(value).clear()
        vars(value).update(state)


@functools.lru_cache(maxsize=1)
def _by_place(modules_loaded: int) -> dict[Place, tuple[list[Place], Any]]:
    return {place: (places, value) for places, value in _shared().values() for place in places}


def _kind(value: Any) -> Any:
    return type(value), type(value) is np.random.Generator and type(value.bit_generator)


def _put(value: Any, places: list[Place]) -> None:
    for module, *path, key in places:
        with contextlib.suppress(AttributeError, LookupError, TypeError):  # It is not loaded, or cannot be changed.
            holder = functools.reduce(_member, path, sys.modules[module])
            assign: Any = operator.setitem if type(holder) in (dict, list) else setattr
            assign(holder, key, value)


def _own_or(copy: Any, places: list[Place]) -> Any:
    """On a machine, the object that is to have these places, as one has in the client.

    The client may have assigned to any of them. So one that the import has made will do only if it has no other place.
    """
    importlib.import_module(places[0][0])
    imported = filter(None, map(_by_place(len(sys.modules)).get, places))
    chosen = next((one for own, one in imported if _kind(one) == _kind(copy) and set(own) <= set(places)), copy)
    _put(chosen, places)
    return chosen


def _own_or_new(places: list[Place], kind: type) -> Any:
    return _own_or(object.__new__(kind), places)


def _is_fixed(place: Place) -> bool:
    """Nothing can be assigned to it, so the object that a machine has there takes the other places too."""
    return len(place) > 2 and place[-1] in ("__self__", "bit_generator")


def _own_generator(places: list[Place], pickled: bytes, *owners: Any) -> Any:
    """The Generators that draw from a bit generator are given as `owners`, so that they are in their places first."""
    sent, own = pickle.loads(pickled), None
    for module, *path in filter(_is_fixed, places):
        with contextlib.suppress(AttributeError, LookupError, TypeError):
            own = own or functools.reduce(_member, path, sys.modules[module])
    if type(own) is type(sent):
        _put(own, places)
    else:
        own = _own_or(sent, places)
    if own is _generator_behind(np.random.rand):  # The script may have given it another kind of bit generator.
        np.random.set_bit_generator(sent._bit_generator)
    _restore(own, _state_of(sent))
    return own


class SharedObjects:
    """The client's, which it looks for in the analyst's modules."""

    def __init__(self) -> None:
        self._found = _shared()
        self._sent_generators: dict[int, Any] = {}

    def recipe(self, value: Any) -> Any:
        """As `__reduce__` gives it, or None if a copy will do. Call it for all that is sent."""
        if _is_generator(value):
            self._sent_generators[id(value)] = value
        if id(value) not in self._found:
            return None
        places, _ = self._found[id(value)]
        if _is_generator(value):
            owners = [one for _, one in self._found.values()
                      if type(one) is np.random.Generator and one.bit_generator is value]
            return _own_generator, (places, pickle.dumps(value), *owners)
        return _own_or_new, (places, type(value)), getattr(value, "__dict__", None), None, None, _restore

    def generators(self) -> "Generators":
        return Generators(list(self._sent_generators.values()),
                          {tuple(places): one for places, one in self._found.values()
                           if _is_generator(one) and id(one) not in self._sent_generators})


class Generators:
    """A job draws from each that it can reach, so that the next job gets other numbers. On a pool a machine does that,
    and so it starts with the client's states, and sends its own back with the answer."""

    def __init__(self, sent: list[Any], in_modules: dict[tuple[Place, ...], Any]) -> None:
        self._all: dict[Any, Any] = {**dict(enumerate(sent)), **in_modules}
        self._hidden: dict[str, tuple[Any, Any]] = {}
        self._pickled = {places: pickle.dumps(in_modules[places])
                         for places in sorted(in_modules, key=lambda places: any(map(_is_fixed, places)))}

    def _unknown_among(self, values: list[Any]) -> dict[Any, Any]:
        known = set(map(id, self._all.values()))
        unknown = [one for one in values if _is_generator(one) and id(one) not in known]
        return {f"hidden {number}": one for number, one in enumerate(unknown)}

    def add_hidden(self, values: list[Any]) -> None:
        """Those that have no place, such as the default of an argument, go by their order among what a digest meets."""
        self._all |= (hidden := self._unknown_among(values))
        self._hidden = {key: (_kind(one), _state_of(one)) for key, one in hidden.items()}

    def take_over_hidden(self, values: Callable[[], list[Any]]) -> None:
        for key, one in self._unknown_among(values() if self._hidden else []).items():
            if key in self._hidden and self._hidden[key][0] == _kind(one):
                _restore(one, self._hidden[key][1])
                self._all[key] = one

    def __getstate__(self) -> dict[str, Any]:
        """A machine is not to import a module only because it has a generator."""
        return vars(self) | {"_all": {key: one for key, one in self._all.items() if type(key) is int}}

    def take_over(self) -> None:
        """On a machine, once it has imported the job's modules."""
        self._all |= {places: _own_generator(loaded, pickled) for places, pickled in self._pickled.items()
                      if (loaded := [place for place in places if place[0] in sys.modules])}

    def states(self) -> dict[Any, Any]:
        return {key: _state_of(one) for key, one in self._all.items()}

    def restore(self, states: dict[Any, Any]) -> None:
        for key, state in states.items():
            _restore(self._all[key], state)
