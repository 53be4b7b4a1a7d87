# After `--unchanged`, a result without its notes was given whatever changed

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that refuses such a result](a-job-that-ends-without-its-notes-gives-its-old-result.md).

**How it showed.** A job ended while no note of what its callbacks read could be written. It was resumed with `--unchanged`. A file that it had read was then edited, and a plain resume gave the old answer with status 0.

**Cause.** `--unchanged` removed the mark of the lacking notes, and no callback runs again that could make them.

**Fix.** The mark stays for as long as the saved work does.

**Test.** `test_resuming.py::test_the_users_word_covers_one_launch`

**Cost.** Every resume of that result needs `--unchanged`.

**Review.** On one machine, a reviewer resumed twice with `--unchanged`, and the mark stayed. A plain resume was then refused, both before and after an edit, and named both remedies. `--from-start` gave the new answer. The test passed five times of five on two cores.
By the code, the mark is removed and then made again, so a launcher that is killed between the two loses it. That was not tried.
