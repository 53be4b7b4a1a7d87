"""What a job's fingerprint takes from a generator of random numbers.

One that the script has seeded counts by its state. One that the system has seeded must not, since it differs on every
machine. Neither Python nor NumPy remembers which it was, so a state counts only if it shows that the seed was short.
"""

import random
from typing import Any

import numpy as np

_WORDS = 624  # in the state of a Mersenne Twister, and in the seed that Python asks the system for


def _words_after(seed: int) -> Any:
    return np.random.RandomState(seed).get_state(legacy=False)["state"]["key"]


_FIXED_STATE = _words_after(19650218)  # from which Python's seeding starts


def _has_short_key(words: Any) -> bool:
    """Python's seeding mixes a key into a fixed state in two passes, and both can be undone until it is drawn from. A
    script's key is a few words, which are repeated to fill the state. The system's is as long as the state."""
    def mixed(state: np.ndarray, factor: int) -> np.ndarray:
        return (state[:-1] ^ state[:-1] >> 30) * np.uint32(factor)

    state = np.array(words, np.uint32)
    after_first = (state[3:] + np.arange(3, _WORDS, dtype=np.uint32)) ^ mixed(state[2:], 1566083941)
    key = after_first[1:] - (_FIXED_STATE[4:] ^ mixed(after_first, 1664525))
    return len(set(key)) < _WORDS // 2


def _has_short_seed(bits: Any, sequence: Any) -> bool:
    if sequence is None and isinstance(bits, np.random.MT19937):  # as after `np.random.seed`, with or without a seed
        words = bits.state["state"]["key"]
        return np.array_equal(words, _words_after(words[0])) or _has_short_key(words)
    entropy = getattr(sequence, "entropy", None)
    return not isinstance(entropy, int) or entropy < 2**64  # the system gives 128 bits


def seeded_state(generator: Any) -> Any:
    """Of a generator, a bit generator or a SeedSequence. None if the system may have seeded it."""
    if isinstance(generator, random.SystemRandom):
        return None
    if isinstance(generator, random.Random):
        state = random.Random.getstate(generator)
        return state if _has_short_key(state[1][:_WORDS]) else None
    bits = getattr(generator, "_bit_generator", generator)
    sequence = bits if isinstance(bits, np.random.SeedSequence) else bits.seed_seq
    if _has_short_seed(bits, sequence):
        return bits.state, getattr(sequence, "state", None)
    # `np.random.seed` would have dropped the sequence, so any numbers will do. SciPy's distributions hold this one.
    return "not seeded" if bits is np.random.get_bit_generator() and sequence is not None and (
        isinstance(bits, np.random.MT19937)) else None
