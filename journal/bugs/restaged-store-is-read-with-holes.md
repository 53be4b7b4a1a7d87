# Chunks that were removed and copied back during a job became land

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Twenty snapshots were deleted and restored with their times while the census ran. It ended with status 0 and without their eddies.

**Cause.** The last check saw the old names, sizes and times again, and nothing had noted the gap.

**Fix.** A chunk is the fill value only if the job's listing of its array lacks it. A listed chunk that cannot be opened, or has another stamp, is an error of that machine. Stamps also have the inode and its time of change.

**Test.** `test_missing_input.py::test_what_is_out_of_sight_for_a_moment_does_not_become_land[chunks]`

**Review.** A reviewer took a chunk of a coordinate away for `bw.open` and put it back before the job, in formats 2 and 3. A chunk was also emptied, and made a folder. Each was refused.

**Cost.** None.
