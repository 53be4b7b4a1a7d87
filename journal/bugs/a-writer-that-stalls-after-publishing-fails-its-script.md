# A writer that stalled just after publishing made other machines of its script fail

Group: scripts. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the promises, with seed 490108 of `tests/soak/promises.sh`.

**How it showed.** The writer of a `bw.map_overlap` was paused for 4 s, and the second holder published again. Then the first, and a machine that was never touched, exited with 1: the output was "no longer what this call wrote".

**Cause.** The first writer woke and saved its result over its successor's, with the summary of its own publication. A machine that followed the leader took the ledger's summaries only if it was several jobs behind.

**Fix.** It always takes the ledger's.

**Test.** `test_between_jobs.py::test_a_writer_that_stalls_just_after_publishing_takes_part_in_the_next_job`

**Review.** A reviewer ran the first case again, and it passed. No other trigger was tried.

**Cost.** Each machine reads the ledger once more after a job that has outputs, and waits for it if it is silent.
