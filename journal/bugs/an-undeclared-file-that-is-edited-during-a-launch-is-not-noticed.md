# An undeclared file that is edited during a launch is not noticed

Group: identity. Kind: unnoticed change. Rank: 3. State: no fix is possible.

**Found by.** An independent reading of the tests that have changed since 7dd1fa42. That release had a test of it, which went with the sampled steps.

**How it shows.** A callback reads the file `forcing`, which the job does not declare. A machine dies, the file goes from 7 to 8, and the machine returns.
The job ends with status 0, although its first step has read 7 and its last has read 8. In 7dd1fa42 the machine that returned ran samples of the earlier steps, saw the difference, and ended the job with status 2.
If no machine returned, that release did not notice it either.

**Cause.** [Saved work belongs to one launch](../launches.md), so the machine that returns runs no callback. Those of the first launch go on, and only [declared input](../declared-input.md) is compared.
So promise 6 holds only for declared files.

**Why no fix is possible.** Compare this job with a sound one whose first step has the constant 7, and whose last has 8, while someone edits an unrelated file called `forcing`. Blockwork is given the same plan, states, messages and files in both.
They differ only in a system call inside a callback. So whatever refuses the first without watching its callbacks also refuses the second. We went through these ways, on paper:

| way | why it fails |
| --- | --- |
| Watch what callbacks open, by a preloaded library, an audit hook or fanotify | That is the watcher which [was removed](../after-the-watchers.md) |
| Run earlier steps again, and compare | That is the sampled trial. Running all of them doubles the work, and still misses a file that is changed and changed back |
| Compare every file in the working directory | It refuses each job beside which a log grows, and misses files elsewhere. This page's own test needs its file `go` to appear |
| Compare only files whose time of access is new | Clusters mount with `noatime` or `relatime`, and any other reader sets that time too |
| Forbid undeclared files, by Landlock | Libraries open tables and plug-ins as they run, and released programs that open a file in a callback would fail |
| Give the workers a snapshot | It takes privileges and a file system that has snapshots |

**The default.** All declared input is compared before each commit. A serial program would mix the two versions too.

**To avoid it.** Name the file in `rereadable=`.

**Test.** `tests/cluster/test_identity.py::test_a_file_behind_the_callbacks_that_changes_while_a_machine_is_away_is_not_mixed_in`, which is expected to fail.
