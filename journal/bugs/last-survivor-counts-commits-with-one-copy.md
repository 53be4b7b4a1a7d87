# The last survivor of a script counted commits that had one copy

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The reviewer's reproducer for [a survivor that said it was saving](last-survivor-says-that-it-is-saving.md), which still failed after that fix.

**How it showed.** In the script's next job, status said `saving: false`, but `commits` rose and `unsaved_rounds` stayed small. Promise 31 says that with one disk nothing counts as saved.

**Cause.** Only `saving` had been corrected for a later job that runs as a job of one machine.

**Fix.** Status counts no commits there, and all rounds as unsaved, until a second machine joins. The one replica is still written, since a resume would otherwise load one-off input again. `unsaved_seconds` is still what a resume would repeat.

**Test.** `test_several_jobs.py::test_the_last_survivor_says_in_its_next_job_that_it_is_not_saving`

**Review.** A reviewer read the change, and ran the first reproducer again. It passes.

**Cost.** None.
