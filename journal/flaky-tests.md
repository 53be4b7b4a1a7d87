# Tests that failed now and then

**The problem.** `make test` failed once in CI with no fault of the change. A test that fails one time in fifty is not found by running it again.

**What finds them.** The first six whole passes on a busy 32-core host found nothing. Eight tests at a time pinned to two cores did, at the first try:

    taskset -c 0,1 /usr/bin/python3 -m pytest -n 8 tests

Each suspected cause was then made to happen on purpose, before anything was changed.

| what failed | the cause | how we know | the cure |
| --- | --- | --- | --- |
| The test of Slurm's time limit | The test read the state twice, and took `SIGNALING` for an end | Polled without a break, 6 of 8 jobs showed it between two `RUNNING` | Wait for a final state, and return that one |
| The test that bad copies do not end a pause | Two machines were cut off, killed, and the cut healed. Their kernels then delivered the heartbeats that had queued behind it. The coordinator heard of copies, went on, and paused again 0.2 s later | With 0.6 to 1.5 s between the cut and the kill, 16 of 48 runs failed; with the cure, none of 48 | Those packets are lost before the cut heals, as they are when a machine loses power |
| Reading a job's log | A worker was killed in the middle of one `write`, which Linux ends at a page. The node's next note followed on the same line, and the report lost it | The line was cut at byte 8,192 exactly | Every reader takes a line's last note. A file for each worker would not do: a full disk cuts notes too |
| nothing yet | Pids come round quickly where there are 32,768, so an ended job's session could be another test's | By reading | The harness notices a reused pid |

**A wrong guess.** Our first guess for the second row was that longer waits on a crowded link had revived the dead. The logs had
no note of any lag.

**Left as it is.** A late heartbeat cannot be told from that of a live machine whose cut has healed, so it may lift a pause for a moment. Nothing
is restored from the dead machine, and the job pauses again.
