# A file that was copied over itself was read as zeros

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** `cp -p` staged the same file again while it was mapped, and the catalog was wrong.

**Cause.** The mapping showed zeros and trusted the last check, by which time the size and the time were back.

**Fix.** A stamp has a version: the inode and its time of change, or for a machine's own copy a hash of the contents.

**Test.** `test_missing_input.py::test_a_file_that_gets_its_size_and_time_back_is_refused[False]`

**Cost.** See [the next of its kind](input-of-the-same-size-and-time-is-mixed.md).
