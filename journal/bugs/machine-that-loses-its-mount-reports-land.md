# A machine that lost its mount reported its snapshots as land

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** One of three machines lost its mount in mid-run, and the catalog had 7,878 eddies for 10,406. On one host, a store that was out of sight for 30 ms did the same.

**Cause.** Any chunk that could not be opened was the fill value, once the process had seen the array's directory a single time.

**Fix.** A chunk is the fill value only if the job's listing of its array lacks it. A listed chunk that cannot be opened, or has another stamp, is an error of that machine. Without a listing, absence counts only if the array's metadata is seen between two looks.

**Test.** `test_missing_input.py::test_a_machine_that_loses_its_mount_leaves_its_blocks_to_the_others`, `test_what_is_out_of_sight_for_a_moment_does_not_become_land`

**Review.** A store, or its folder of chunks, was moved away while one block read it, through six kinds of array. The engine's reader held for declared arrays, and [the other routes](chunk-out-of-sight-is-land-by-another-route.md) did not.

**Cost.** About 70 bytes of memory for each chunk, once for each machine. A shared array of over half a million chunks is listed by every machine. Without a listing, an absent chunk costs three opens.
