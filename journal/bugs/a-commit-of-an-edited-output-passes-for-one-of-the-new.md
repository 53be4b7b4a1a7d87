# On separate machines, work on an edited output passed for work on the one that was written again

Group: scripts. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer of [the fix that knows an output by its seal](a-rewritten-output-strands-a-job-on-nodes.md), which brought it.

**How it showed.** The first job's output was edited while the second read it. That one committed, and was stopped. The resume said to move the file away, and the next one wrote it again.
It then went on from the commit, and gave the edited file's answer with status 0.

**Cause.** A commit may hold what was read from a changed file. That is safe only because [the file can never have its version again](../changed-input.md), and the seal gave it back.

**Fix.** An unfinished job goes on with an output that has been written again only with `--unchanged`, which the refusal names. Once the old file is gone, nothing tells one that was edited from one that was only removed.
A job whose result is saved needs no such word.

**Test.** `test_resumed_input.py::test_a_commit_that_came_of_an_edited_output_is_not_taken_for_one_of_the_new`, and the one before it.

**Review.** A reviewer read the fix, and killed a script that renames the output before its reader. Each of eight resumes asked for `--unchanged`, but in four [the other machine was refused outright](a-renamed-output-is-unknown-to-a-machine-that-waited.md).

**Cost.** One refused resume, which keeps the commit. One more small file is synced for each job that depends on an earlier output.
