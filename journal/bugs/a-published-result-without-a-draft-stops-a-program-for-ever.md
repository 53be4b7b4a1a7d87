# A program waits for ever if a result's holders are lost after it is published, and before they save a draft

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reader of [the fix for an unconfirmed draft](an-unconfirmed-draft-stops-a-program-for-ever.md). The test below confirmed it.

**How it showed.** A script ran a census on three nodes with `--jobs-dir`. Each of the result's two holders was killed as its census returned. The catalog was published. The third machine said where, and then waited without another word.

**Cause.** A job that runs in a process of its own is published before the script saves its result. `JobSequence::is_result_overdue` has a holder give the result again, and confirms a draft if there is one.
With neither, `wait_for_leader` waits for a result that nobody will save. By reading, the same happens to any job if the directory was too full for the draft.

**Fix.** A machine that has seen the job published, and then for 20 s neither a result nor a live leader, names the holders and both remedies. It goes on waiting, as it does for a result that is not yet published, and follows as soon as a holder is resumed.
It cannot go on by itself: all copies of the result are gone, and so may be the disk with the catalog. Nor may it compute a published job again unasked, since a holder that has only stalled may go on with the first result.

**Test.** `test_several_jobs.py::test_nor_is_one_waited_for_in_silence_whose_holders_have_left_no_draft`. It also resumes a holder, and sees the program end.

**Review.** A reviewer read the fix, and saw its test fail on an earlier build and pass on two busy cores. The test is stricter than it was.

**Cost.** None. The notice also comes if a holder takes over 20 s to read its catalog back.
