"""Gives each callback its own random numbers, even from a generator that all callbacks share.

Every worker inherits a copy of each generator. Left alone, all would draw the same numbers, and a
replay would draw others. So a shared generator is seeded before each callback, from `block.seed`.
"""

import itertools
import random
import weakref
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np
import numpy.random

_GOLDEN_RATIO = 0x9E3779B97F4A7C15
_WORDS = 624  # in the state of a Mersenne Twister, and in the seed that Python asks the system for
_MAX_DRAWN_STATES = 4096  # through which an unseeded generator is followed

# For each of Python's generators that nobody had seeded when it was last seen, its state then.
_unseeded: weakref.WeakKeyDictionary[random.Random, tuple[int, ...]] = weakref.WeakKeyDictionary()


def _is_as_the_system_seeded_it(words: tuple[int, ...]) -> bool:
    """Seeding mixes a key into a fixed state in two passes, and both can be undone. A script's key is a few words,
    which are repeated to fill the state. The system's is as long as the state."""
    def mixed(state: np.ndarray, factor: int) -> np.ndarray:
        return (state[:-1] ^ state[:-1] >> 30) * np.uint32(factor)

    state = np.array(words, np.uint32)
    after_first = (state[3:] + np.arange(3, _WORDS, dtype=np.uint32)) ^ mixed(state[2:], 1566083941)
    fixed = np.random.RandomState(19650218).get_state()[1]
    key = after_first[1:] - (fixed[4:] ^ mixed(after_first, 1664525))
    return words[0] == 1 << 31 and len(set(key)) >= len(key) - 2  # two words may be equal by chance


def _is_unseeded(generator: random.Random) -> bool:
    """Python's generators do not remember that. If it cannot be shown, the answer is no."""
    state = random.Random.getstate(generator)
    is_unseeded = _is_as_the_system_seeded_it(words := state[1][:_WORDS])
    if not is_unseeded and generator in _unseeded:
        follower = random.Random(0)
        follower.setstate((state[0], (*_unseeded.pop(generator), _WORDS), None))
        for _ in range(_MAX_DRAWN_STATES):
            if is_unseeded := follower.getstate()[1][:_WORDS] == words:
                break
            follower.getrandbits(32 * _WORDS)
    if is_unseeded:
        _unseeded[generator] = words
    return is_unseeded


_is_unseeded(random.seed.__self__)  # before the script draws from it


def seeded_state(generator: Any) -> Any:
    """For a job's fingerprint. None if the system gave the seed: any numbers will then do, on any machine."""
    if isinstance(generator, random.Random):
        is_unseeded = isinstance(generator, random.SystemRandom) or _is_unseeded(generator)
        return None if is_unseeded else random.Random.getstate(generator)
    bits = getattr(generator, "_bit_generator", generator)
    sequence = bits if isinstance(bits, np.random.SeedSequence) else bits.seed_seq  # legacy seeding drops it
    if isinstance(entropy := getattr(sequence, "entropy", None), int) and entropy >= 2**64:
        return None  # the system's have 128 bits
    return bits.state, getattr(sequence, "state", None)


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
        seeded_state(generator)  # which can tell that it is unseeded only until it is drawn from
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
