# One death between two jobs stopped a script on two machines

Group: commits. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer of [the wait for a second store](job-that-starts-alone-does-not-save-its-input.md), which brought it.

**How it showed.** One of two machines was killed after a script's first job. The second job, whose `load` was not declared re-readable, stayed paused until that machine was started again. Before the wait was added, the script ended well.

**Cause.** A later job expects the machines that survived the one before. After a death within that job, [the last survivor](last-survivor-says-that-it-is-saving.md) goes on alone. After one a moment later, it expected two, and waited.

**Fix.** If such a job expects only two machines, one that is still alone after 10 s goes on as the last survivor does. It keeps one replica of the input, which is therefore not loaded twice, and says that it is not saving.
A script's first job still waits, and so does a later one that expects three or more.

**Test.** `test_several_jobs.py::test_after_a_death_between_two_jobs_only_one_off_input_waits_for_a_store`

**Review.** None by another. Its author ran four scripts on two machines through 57 random faults, and no promise was broken.

**Cost.** That input has one copy until another machine joins, also if the other was only late. With one machine, no job can keep both promise 7 and promise 29.

**Later.** That fix was taken back, since [it put such input at risk](a-lone-survivor-runs-on-input-with-no-second-copy.md). The job pauses, says why, and goes on when any second machine is started.
