# A tiny store that claimed a huge axis made the census exhaust the memory

Group: security. Kind: crash. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da, without a reproducer.

**How it showed.** A reviewer's Zarr store claimed 2^31 cells along an axis, and had almost no chunks.

**Cause.** A model's grid keeps a number for each index of each axis, and took the lengths on trust.

**Fix.** An axis of a model's field or coordinate that is longer than 2^26 is refused first.

**Test.** `test_census_input.py::test_an_axis_that_only_claims_to_be_huge_is_refused_before_it_takes_memory`

**Cost.** That new refusal.
