# A machine that stalls through a job which uses a path again does not rejoin

Group: scripts. Kind: broken promise. Rank: 4. State: open.

**Found by.** An independent check of [the fix for stalled machines](a-stalled-machine-reads-the-output-of-a-later-job.md), whose cost it is. It breaks promises 37 and 55.

**How it showed.** A script on two machines made three appends, and read nothing. One machine stalled through the second, and exited with 1 when it woke. The other had died by then, so the script needed a resume. Nothing was wrong or lost.

**Cause.** The machine runs the code between two jobs after the second has replaced the first one's output. Blockwork cannot see whether that code reads the file, so it must not let this process give the answer.

**Why it is not fixed.** None of these ways was built.

| way | what speaks against it |
| --- | --- |
| Start the script again in that process | It would pass the appends as a resume does, and [read ahead](a-resumed-script-reads-ahead-in-a-record-of-compute.md). A plain output that has been replaced cannot be passed at all. |
| Let it work in the later jobs, but never lead | A job may give its result to any machine, which then runs `finish` and leads. Only a job that is not closed can keep a machine from that. Its code could also still write what it has misread. |
| Have the others wait for it | A dead machine would then stop the script, against promise 7. |
| Have it wait, idle, for the script's end | It would look healthy and do nothing, so whatever restarts failed machines would not bring it back. |

If the script has already ended well when it wakes, it exits with 0.

**To avoid it.** Give each job a path of its own. In a loop of appends, give that machine its command again.

**Test.** `test_overtaken_machines.py::test_one_that_has_read_nothing_rejoins`, which is expected to fail.
