# Two of many blocks drew the same numbers from NumPy's global generator

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the clients, by reading.

**How it showed.** 65,536 blocks each called `np.random.rand` in four steps. Ten of the numbers were repeats, since two callbacks had the same stream.

**Cause.** A `RandomState` was seeded with the low 32 bits of the block's seed.

**Fix.** It is given all 64.

**Test.** `test_sharing.py::test_seeds_that_differ_only_beyond_32_bits_give_other_numbers`

**Review.** It was only read, and its test run.

**Cost.** Seeding takes some microseconds longer.
