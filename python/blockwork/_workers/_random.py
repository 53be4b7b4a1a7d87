"""Gives each callback its own random numbers, even from a generator that all callbacks share.

Every worker inherits a copy of each generator. Left alone, all would draw the same numbers, and a
replay would draw others. So a shared generator is seeded before each callback, from `block.seed`.
"""

import functools
import inspect
import itertools
import pickle
import random
import weakref
from collections.abc import Callable, Sequence
from types import FunctionType, SimpleNamespace
from typing import Any

import numpy as np
import numpy.random

from .._fingerprint._code import is_analysts, names_in_code
from .._errors import BadInput
from ._pickling import Tagged
from ._refusals import raise_if_refused

_GOLDEN_RATIO = 0x9E3779B97F4A7C15
_MAX_SEEDED_FOR_OTHER_BLOCKS = 64
_MAX_SEEDED_WITHOUT_ID = 1024  # if no callback names `id` or `position`, the list is hardly one for each block
_WATCHED_OF_OTHER_BLOCKS = 8


def _generator_behind(value: Any) -> Any:
    """The generator that `value` is, or that it is a method or the module of; or else None."""
    if value is random:
        value = random.seed
    owner = value.__self__ if type(value).__name__ in ("method", "builtin_function_or_method") else value
    if type(owner).__module__ == "dask.array.random":
        owner = getattr(owner, "_bit_generator", None) or getattr(owner, "_numpy_state", None)
    if isinstance(owner, np.random.Generator):
        return owner.bit_generator
    kinds = np.random.RandomState, np.random.BitGenerator, np.random.SeedSequence, random.Random
    return owner if isinstance(owner, kinds) else None


def _sequence_of(generator: Any) -> np.random.SeedSequence | None:
    """That from which it spawns others, as SciPy has it do unseen."""
    sequence = getattr(generator, "_seed_seq", generator)
    return sequence if isinstance(sequence, np.random.SeedSequence) else None


def _spawn_key_setter(generator: Any) -> Callable[..., None]:
    """Its arguments lengthen the key that children inherit. The sequence's own numbers stay as they are."""
    if (sequence := _sequence_of(generator)) is None:
        return lambda *more: None
    state, key, pool = sequence.state, sequence.spawn_key, sequence.pool.copy()

    def set_key(*more: int) -> None:
        np.random.SeedSequence.__init__(sequence, **state | {"spawn_key": (*key, *more)})
        sequence.pool[:] = pool

    return set_key


def _names(name: str, reachable: Sequence[Any]) -> bool:
    """Whether the analyst's code has that name."""
    return any(type(value) is FunctionType and is_analysts(value.__globals__.get("__name__", ""))
               and name in names_in_code(value.__code__) for value in reachable)


def may_draw(reachable: Sequence[Any]) -> bool:
    """Whether a function that can reach these is seen to have a shared generator."""
    return _names("random", reachable) or any(one is np.random or _generator_behind(one) is not None
                                              for one in reachable)


def _state_of(generator: Any) -> Any:
    if isinstance(generator, random.Random):
        return generator.getstate()
    return pickle.dumps(getattr(generator, "_bit_generator", generator).state)


def _seeder_of(generator: Any) -> Callable[[int], None]:
    """It draws one number now, so that the script's own seed counts, and two jobs differ."""
    if isinstance(generator, random.Random):
        base = generator.getrandbits(64)
        return lambda seed: generator.seed(base ^ seed)
    if isinstance(generator, np.random.SeedSequence):
        base, set_key = int(generator.spawn(1)[0].generate_state(1, np.uint64)[0]), _spawn_key_setter(generator)
        return lambda seed: set_key(base ^ seed)
    if isinstance(generator, np.random.BitGenerator):
        base, set_key = int(generator.random_raw()), _spawn_key_setter(generator)

        def seed_both(seed: int) -> None:
            generator.state = type(generator)(base ^ seed).state
            set_key(base ^ seed)

        return seed_both
    if not isinstance(generator._bit_generator, np.random.MT19937):  # the only kind that it can seed
        return _seeder_of(generator._bit_generator)
    base = int(generator.randint(2**32, dtype="u4"))
    return lambda seed: generator.seed(divmod(base ^ seed, 2**32))  # one word would be the same in two of many blocks


def _resetter_of(generator: Any) -> Callable[[], None]:
    """Puts it back as it is now."""
    if isinstance(generator, random.Random):
        return functools.partial(generator.setstate, generator.getstate())
    if isinstance(generator, np.random.RandomState):
        return functools.partial(generator.set_state, generator.get_state(legacy=False))
    reset_key, state = _spawn_key_setter(generator), generator.state

    def reset() -> None:
        reset_key()
        if isinstance(generator, np.random.BitGenerator):
            generator.state = state

    return reset


class _OneForEachBlock:
    """A list of generators, for `generators[block.id]`. A block is loaded with its own as the script made it.

    Of a long list only the block's own is seeded, or a step would take time with the square of the blocks. A few
    of the others are watched during each callback, since their numbers would depend on the worker.
    """

    def __init__(self, generators: list[Any], max_seeded: int) -> None:
        self._generators, self._is_long = generators, len(generators) > max_seeded
        self._resetters = list(map(_resetter_of, generators))
        self._seeders = list(map(_seeder_of, generators))
        for reset in self._resetters:
            reset()

    def seed(self, seed: int, lent: Any) -> list[tuple[Any, Any]]:
        """Returns some generators that it has not seeded, with their states."""
        block = lent.id() if hasattr(lent, "id") else None  # a condition has none
        is_long = block is not None and self._is_long
        for seeder in [self._seeders[block]] if is_long else self._seeders:
            seeder(seed)
        if block is not None and lent.round() == 0 and not lent.window():  # a job that slides loads each window
            self._resetters[block]()
        count = len(self._generators)
        others = {(seed + i * count // _WATCHED_OF_OTHER_BLOCKS) % count for i in range(_WATCHED_OF_OTHER_BLOCKS)}
        return [(self._generators[i], _state_of(self._generators[i])) for i in others if is_long and i != block]

    def seed_if_short(self, seed: int) -> None:
        if not self._is_long:
            self.seed(seed, None)


class Generators:
    """The shared generators of one job."""

    def __init__(self) -> None:
        self._callbacks = itertools.count()
        self._seeders: list[Callable[[int], None]] = []
        self._of_numpy: list[Any] = []  # any thread may draw from Python's own, as for the pause before a retry
        self._lists: list[_OneForEachBlock] = []
        self._functions: list[Callable] = []

    def _for_engine(self, function: Callable) -> Callable:
        """A callback may name its job, and Python collects no cycle through the engine. So only the job holds it."""
        self._functions.append(function)
        reference: Any = weakref.ref(function)
        return lambda *arguments: reference()(*arguments)

    def find(self, reachable: Sequence[Any], block_count: int) -> None:
        """Call as the job starts, with all that callbacks can reach. NumPy's global generator always counts, since
        SciPy and others draw from it unseen. Python's counts only if it is named, since seeding it is slow, and a
        forked interpreter gives it a new seed anyway."""
        found = map(_generator_behind, [np.random.rand, *reachable])
        distinct = {id(generator): generator for generator in found
                    if generator is not None and not isinstance(generator, random.SystemRandom)}
        for legacy in [one for one in distinct.values() if isinstance(one, np.random.RandomState)]:
            distinct.pop(id(legacy._bit_generator), None)
        # A sequence changes only by spawning, and a script may have one for each of a million members.
        spawns = _names("spawn", reachable)
        owned = {id(_sequence_of(one)) for one in distinct.values() if isinstance(one, np.random.BitGenerator)}
        distinct = {key: one for key, one in distinct.items()
                    if not isinstance(one, np.random.SeedSequence) or (spawns and key not in owned)}
        self._lists = []
        for value in reachable:
            if type(value) in (list, tuple) and len(value) == block_count > 1:
                own = set(ids := [id(_generator_behind(one)) for one in value]) & distinct.keys()
                if len(own) == block_count:
                    names_own = _names("id", reachable) or _names("position", reachable)
                    max_seeded = _MAX_SEEDED_FOR_OTHER_BLOCKS if names_own else _MAX_SEEDED_WITHOUT_ID
                    self._lists.append(_OneForEachBlock(list(map(distinct.pop, ids)), max_seeded))
        self._seeders = list(map(_seeder_of, distinct.values()))
        self._of_numpy = [one for one in distinct.values() if not isinstance(one, random.Random)]

    def forbidden_to(self, function: Callable) -> Callable:
        """For one that cannot be seeded, such as a `combine` of slices, which depend on the machines."""
        def call_and_check(*arguments: Any) -> Any:
            before = list(map(_state_of, self._of_numpy))
            result = function(*arguments)
            if list(map(_state_of, self._of_numpy)) != before:
                raise BadInput("the `combine` or `finish` of a merge of arrays has drawn from a generator that it did "
                               "not name when it was declared: give it one, as in rvs(random_state=rng), or use merge")
            return result

        is_compiled = inspect.isbuiltin(function) or isinstance(function, np.ufunc)
        return function if is_compiled else self._for_engine(call_and_check)

    def seeded_once(self, function: Callable) -> Callable:
        """For one that runs for no block, and in no loop."""
        call = self.seeded(lambda lent, *arguments: function(*arguments))
        return functools.partial(call, SimpleNamespace(seed=lambda: 0))

    def seeded_combine(self, combine: Callable) -> Callable[[Tagged, Tagged], Tagged]:
        """It runs for no block, so its seed comes from the first and the last block that it covers."""
        def seed_and_combine(earlier: Tagged, later: Tagged) -> Tagged:
            seed = (earlier.first_seed * _GOLDEN_RATIO + later.last_seed) % 2**64
            for seeder in self._seeders:
                seeder(seed)
            for generators in self._lists:
                generators.seed_if_short(seed)
            combined = combine(earlier.value, later.value)
            raise_if_refused()
            return Tagged(combined, earlier.first_seed, later.last_seed)

        return self._for_engine(seed_and_combine)

    def seeded(self, call: Callable) -> Callable:
        """Wraps a function whose first argument is the engine's block, or the context of a condition."""
        salt = next(self._callbacks) * _GOLDEN_RATIO % 2**64  # send and receive are one step

        def seed_and_call(lent: Any, *arguments: Any) -> Any:
            seed = lent.seed() ^ salt
            for seeder in self._seeders:
                seeder(seed)
            unseeded = [one for generators in self._lists for one in generators.seed(seed, lent)]
            returned = call(lent, *arguments)
            raise_if_refused()
            if any(_state_of(generator) != state for generator, state in unseeded):
                raise BadInput("a list has as many generators as the job has blocks, so each block may draw only from "
                               "[block.id]: use np.random.default_rng([block.seed, member]) instead, or other blocks")
            return returned

        return self._for_engine(seed_and_call)
