# Generators that were spawned in a callback repeated on every worker

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** With `qmc.LatinHypercube(seed=rng)`, 16 members had 4 distinct values on 4 workers. A `SeedSequence` and Dask's generator repeated likewise, and `import random` in a callback ignored the script's seed.

**Cause.** Only a generator's state was seeded. Its children come from its seed sequence, whose count each worker advanced by itself.

**Fix.** The seed also lengthens the key that children inherit, and leaves the sequence's own numbers alone. A bare sequence is treated so if the analyst's code calls `spawn`. Dask's generators, and modules that a callback imports, are found too.

**Test.** `test_sharing.py::test_generators_that_are_spawned_or_imported_in_a_callback_are_seeded_too`

**Review.** A reviewer drew in nine other ways, among them a frozen distribution, a generator expression and Philox with a key. Only [a generator in a table](generators-in-a-table-repeat.md) repeated.

**Cost.** Seeding a generator makes one more seed sequence.
