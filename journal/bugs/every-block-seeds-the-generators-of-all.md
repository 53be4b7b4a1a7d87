# Every block seeded the generators of all, if it took its own by position or from a DataArray

Group: library. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of the library's fixes.

**How it showed.** A job of 500 blocks took 11 s for 0.3 s, and the time grew with the square of the blocks. That came with [an earlier fix](generators-of-members-repeat.md).

**Cause.** Only a list, in a job that names `id`, was taken to have one generator for each block.

**Fix.** `position` counts as `id` does, and the objects in a DataArray or in a field of records count as a list.

**Test.** `test_sharing.py::test_a_block_that_takes_its_own_generator_does_not_wait_for_all_to_be_seeded`

**Review.** A reviewer read the change, and ran its test seven times on two busy cores. It counts seedings, not time.

**Cost.** Such jobs are refused, as others are, if a block is seen to draw from another's generator. One that names neither, and picks by `block.bounds`, still seeds all of up to 1,024: 12 s for three steps of 500 blocks.
