# The generators of an ensemble gave each worker the same numbers, if they were as many as the blocks

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of the clients and connectors.

**How it showed.** Each of 100 blocks drew from all of 100 generators. On four workers, 3,800 of 10,000 numbers were distinct. Generators in a DataArray, its attributes or a structured array repeated too.

**Cause.** Of a list of over 64 that is as long as the blocks, only `[block.id]` was seeded. Those containers were not searched.

**Fix.** They are searched. If no callback names `id`, all of a list of up to 1,024 are seeded. Otherwise eight of the others are watched during each callback, and the job is refused if one has been drawn from.

**Test.** `test_sharing.py::test_every_block_may_draw_from_all_members_though_they_are_as_many_as_the_blocks`, `test_but_of_a_long_list_that_may_have_one_for_each_block_only_from_its_own`, `test_generators_in_xarrays_objects_and_in_records_are_seeded_too`

**Review.** The reviewer's first case passes. Jobs of 500 blocks that each take their own generator from a DataArray, or without `block.id`, had become [40 times slower](every-block-seeds-the-generators-of-all.md).

**Cost.** That refusal. The watch is a sample: it is sure to see blocks that draw from all, and nearly sure if each draws from one other, but can miss a few such blocks.
