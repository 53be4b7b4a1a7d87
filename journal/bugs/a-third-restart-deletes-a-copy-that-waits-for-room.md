# While a job waited for room, a third `restart` deleted the sound lasting copy

Group: commits. Kind: lost data. Rank: 4. State: fixed.

**Found by.** [A check](../reviews/fourth-fixes-of-66255f74.md) of [the fix for a new machine with a full disk](a-new-machine-with-a-full-disk-deletes-the-lasting-copy.md).

**How it showed.** No machine of a new fleet had room to read the lasting copy. Status counted down to a redo that never came, and the job advised `blockwork restart`.
Each restart set the copy aside, and the job returned to it at once, since all of its objects were there. The third let it go, and 10 s later its folder was empty.

**Cause.** The limit of three is for a copy that is whole and yet unreadable. But it counted each time that the copy was given up, whether or not a read had failed.

**Fix.** Only a failed read counts against a copy, so neither a full disk nor a missing mount does. The job returns to a copy only when some member has room for it and sees its folder.
While it waits for room, it gives that as its `reason`, counts nothing down, and `restart` is refused. With `--on-loss wait`, the first restart had dropped the copy.

**Test.** `test_lasting.py::test_a_job_that_waits_for_room_to_read_its_copy_says_so_and_is_not_restarted`, and `LastingSources.OnlyAFailedReadCountsAgainstACopy`.

Two checkers of the simulator had to learn this kind of pause. `lineages.cpp` no longer demands a countdown during it, and `pauses.cpp` allows it once a store has failed or stalled.

**Cost.** If the copy is really lost too, the job computes nothing until some disk has room. It could not finish without that anyway.
