"""What a job's fingerprint takes from a generator of random numbers.

One that the script has seeded counts by its state. One that the system has seeded must not: it differs on every
machine, and any numbers will do. Neither Python nor NumPy remembers which it was, so that is found out here.
"""

import collections
import contextlib
import enum
import gc
import pickle
import random
import weakref
from collections.abc import Iterator
from typing import Any

import numpy as np
import numpy.random.bit_generator

_WORDS = 624  # in the state of a Mersenne Twister, and in the seed that Python asks the system for
_FIXED_STATE = np.random.RandomState(19650218).get_state()[1]  # from which Python's seeding starts
_MAX_DRAWN_STATES = 4096  # through which an unseeded generator is followed


class Seeded(enum.Enum):
    by_script = enum.auto()
    by_system = enum.auto()
    unknown = enum.auto()  # machines may differ in it, but a resume must not


class _SystemEntropy(int):
    """A seed that NumPy has asked the system for. A SeedSequence keeps it as it is given."""

    def __reduce__(self) -> tuple:
        return int, (int(self),)


def _marked_entropy(bits: int, draw: Any = getattr(numpy.random.bit_generator, "randbits", None)) -> int:
    _recent_entropy.append(entropy := _SystemEntropy(draw(bits)))
    return entropy


# `np.random.seed()` drops its SeedSequence, so the last few seeds are kept here.
_recent_entropy: collections.deque[int] = collections.deque(maxlen=32)
_global_entropy = getattr(np.random.get_bit_generator().seed_seq, "entropy", None)
_unmarked_entropy = {one.entropy for one in gc.get_objects()  # from before this module was imported
                     if type(one) is np.random.SeedSequence and type(one.entropy) is int}
setattr(numpy.random.bit_generator, "randbits", _marked_entropy)
_marks_entropy = type(np.random.SeedSequence().entropy) is _SystemEntropy

# For each of Python's generators that nobody had seeded when it was last seen, its state then.
_unseeded: weakref.WeakKeyDictionary[random.Random, tuple[int, ...]] = weakref.WeakKeyDictionary()


def _seeder_of_fresh(words: tuple[int, ...]) -> Seeded:
    """Python's seeding mixes a key into a fixed state in two passes, and both can be undone. A script's key is a few
    words, which are repeated to fill the state. The system's is as long as the state."""
    def mixed(state: np.ndarray, factor: int) -> np.ndarray:
        return (state[:-1] ^ state[:-1] >> 30) * np.uint32(factor)

    if words[0] != 1 << 31:  # it has been drawn from
        return Seeded.unknown
    state = np.array(words, np.uint32)
    after_first = (state[3:] + np.arange(3, _WORDS, dtype=np.uint32)) ^ mixed(state[2:], 1566083941)
    key = after_first[1:] - (_FIXED_STATE[4:] ^ mixed(after_first, 1664525))
    return Seeded.by_system if len(set(key)) >= len(key) - 2 else Seeded.by_script  # two may be equal by chance


def _seeder_of_pythons(generator: random.Random) -> Seeded:
    state = random.Random.getstate(generator)
    seeder = _seeder_of_fresh(words := state[1][:_WORDS])
    if seeder is Seeded.unknown and generator in _unseeded:
        follower = random.Random(0)
        follower.setstate((state[0], (*_unseeded.pop(generator), _WORDS), None))
        for _ in range(_MAX_DRAWN_STATES):
            if follower.getstate()[1][:_WORDS] == words:
                seeder = Seeded.by_system
                break
            follower.getrandbits(32 * _WORDS)
    if seeder is Seeded.by_system:
        _unseeded[generator] = words
    return seeder


_seeder_of_pythons(random.seed.__self__)  # before the script draws from it


def _comes_from(bits: Any, sequence: Any, max_states: int = _MAX_DRAWN_STATES) -> bool:
    """Whether drawing has taken it from that seed to its state, as opposed to `jumped` or an assignment."""
    follower = type(bits)(sequence)
    if isinstance(bits, np.random.MT19937):
        key = bits.state["state"]["key"]
        for _ in range(max_states):
            if (follower.state["state"]["key"] == key).all():
                return True
            follower.random_raw(_WORDS, output=False)
        return False
    now, first = bits.state["state"], follower.state["state"]
    if isinstance(bits, np.random.SFC64):  # its last word counts the draws
        follower.random_raw((int(now["state"][3]) - int(first["state"][3])) % 2**26, output=False)
        return np.array_equal(now["state"], follower.state["state"]["state"])
    return any(name in now and np.array_equal(now[name], first[name]) for name in ("inc", "key"))  # these never change


def _seeder_of_numpys(bits: Any, sequence: Any) -> Seeded:
    entropy = getattr(sequence, "entropy", None)
    if sequence is None and isinstance(bits, np.random.MT19937):
        is_systems = any(_comes_from(bits, recent, max_states=16) for recent in list(_recent_entropy))
        return Seeded.by_system if is_systems else Seeded.by_script
    if not isinstance(entropy, int) or entropy < 2**64:
        return Seeded.by_script
    if type(entropy) is _SystemEntropy or entropy == _global_entropy:
        return Seeded.by_system if bits is sequence or _comes_from(bits, sequence) else Seeded.unknown
    return Seeded.unknown if entropy in _unmarked_entropy or not _marks_entropy else Seeded.by_script


def state_of(generator: Any) -> tuple[Seeded, Any]:
    """Of a generator, a bit generator or a SeedSequence."""
    if isinstance(generator, random.SystemRandom):
        return Seeded.by_system, None
    if isinstance(generator, random.Random):
        return _seeder_of_pythons(generator), random.Random.getstate(generator)
    bits = getattr(generator, "_bit_generator", generator)
    sequence = bits if isinstance(bits, np.random.SeedSequence) else bits.seed_seq
    seeder = _seeder_of_numpys(bits, sequence)
    return seeder, (bits.state, getattr(sequence, "state", None) if seeder is Seeded.by_script else None)


_after_last_job: list[Any] = [None, None]  # the global generator's state then, and what stood for it


@contextlib.contextmanager
def global_state() -> Iterator[Any]:
    """Gives the state in which the script has left NumPy's global generator, or None if the system seeded it.

    A job draws from it within the context. That does not count, since a resumed script may skip the job.
    """
    bits = np.random.get_bit_generator()
    if pickle.dumps(bits.state) != _after_last_job[0]:
        _after_last_job[1] = None if state_of(bits)[0] is Seeded.by_system else bits.state
    yield _after_last_job[1]
    _after_last_job[0] = pickle.dumps(bits.state)
