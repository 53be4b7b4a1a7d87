"""Gives each callback its own random numbers, even from a generator that all callbacks share.

Every worker inherits a copy of each generator. Left alone, all would draw the same numbers, and a
replay would draw others. So a shared generator is seeded before each callback, from `block.seed`.
"""

import itertools
import random
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import numpy.random

_GOLDEN_RATIO = 0x9E3779B97F4A7C15


def _generator_behind(value: Any) -> Any:
    """The generator that `value` is, or that it is a method or the module of; or else None."""
    if value is random:
        value = random.seed
    owner = value.__self__ if type(value).__name__ in ("method", "builtin_function_or_method") else value
    if isinstance(owner, np.random.Generator):
        return owner.bit_generator
    return owner if isinstance(owner, (np.random.RandomState, random.Random)) else None


def _seeder_of(generator: Any) -> Callable[[int], None]:
    """It draws one number now, so that the script's own seed counts, and two jobs differ."""
    if isinstance(generator, random.Random):
        base = generator.getrandbits(64)
        return lambda seed: generator.seed(base ^ seed)
    if isinstance(generator, np.random.BitGenerator):
        base = int(generator.random_raw())
        return lambda seed: setattr(generator, "state", type(generator)(base ^ seed).state)
    if not isinstance(generator._bit_generator, np.random.MT19937):  # the only kind that it can seed
        return _seeder_of(generator._bit_generator)
    base = int(generator.randint(2**32, dtype="u4"))
    return lambda seed: generator.seed((base ^ seed) % 2**32)


class Generators:
    """The shared generators of one job."""

    def __init__(self) -> None:
        self._callbacks = itertools.count()
        self._seeders: list[Callable[[int], None]] = []

    def find(self, named_by_callbacks: Iterable[Any]) -> None:
        """Call as the job starts. NumPy's global generator always counts, since SciPy and others
        draw from it unseen. Python's counts only if it is named, since seeding it is slow, and a
        forked interpreter gives it a new seed anyway."""
        found = map(_generator_behind, [np.random.rand, *named_by_callbacks])
        distinct = {id(generator): generator for generator in found if generator is not None}
        self._seeders = list(map(_seeder_of, distinct.values()))

    def seeded(self, call: Callable) -> Callable:
        """Wraps a function whose first argument is the engine's block."""
        salt = next(self._callbacks) * _GOLDEN_RATIO % 2**64  # send and receive are one step

        def seed_and_call(lent: Any, *arguments: Any) -> Any:
            seed = lent.seed() ^ salt
            for seeder in self._seeders:
                seeder(seed)
            return call(lent, *arguments)

        return seed_and_call
