# What an operator can do at the wrong moment

2027-01-04. The section on a slow ledger was added on 2027-01-05.

## The problem
The fault tests kill machines, but they do not mistype, repeat a command or close a stream, as people do. So a reviewer tried some
forty such things by hand: low resource limits, odd umasks, directories that were moved, copied or partly deleted, and flipped
bits. `tests/cluster/test_operator.py` has the cases that did harm. Three of them needed a decision. None is a matter of speed, so
nothing was timed.

## `resume --from-start` on every machine
This option tells a job to drop its commit and start again. Each launcher that was given it changed the ledger's record. So a
launcher that started late dropped a commit that had been made since the fresh start, or even undid the outcome of a finished job.
Telling people to give the option to only one machine would not help, because `blockwork slurm` passes it to every node.

A live coordinator keeps rewriting its status in the ledger, and `last-record` is a machine's own copy of the ledger's record.

| option | verdict |
| --- | --- |
| Refuse while the coordinator's status is changing. | The job would lose the late machine. It also does not protect a job that has since finished or stopped. |
| Count fresh starts in the record. | This is exact, but it changes the record for the sake of one command. It was not built. |
| **Act only if the status is not changing, and the record's coordinator is a process that this machine's `last-record` names.** | It needs nothing new. Any machine that takes up the job again either becomes its coordinator or finds one, so a coordinator that this machine has not heard of shows that the job has run since. |

We chose the last. It costs a wait of 1.5 s to see whether the status changes. When in doubt it keeps the commit: a machine that
missed a whole launch of the job ignores the option and says so. If it is then given the option again, it acts.

## A ledger that is not there
An absent directory reads as version 0 of the ledger, as it does for a new job. So a machine that came up before its shared file
system was mounted began a new ledger under the mount point, and ran the job from the start, using the same stores that held the
commit.

Such a machine now refuses to start if its `last-record` has a commit and a later version than the ledger has. That copy is not
synced, so this check catches the accident but is not a promise.

## A ledger that is slow to answer (2027-01-05)
In a reviewer's fault run, `blockwork node` was run again on the second holder of a finished job's result, and was paused for 15 s
as it began. It exited with status 0 and wrote nothing. Its single first read of the ledger had timed out, and it took that to
mean that the job had not ended. When it later saw the job's outcome, it left the output to the machine that had written it the
first time. The same timeout also skipped the check for a ledger that has gone back, so such a job ran from the start. We
reproduced both faults with a record that cannot be read for a while, and both are now tests.

A machine that has been in the job before now waits for the ledger to answer, as a resume already did. It says that it is waiting,
and SIGINT or SIGTERM ends the wait with status 1. The alternative was to act on the first record that the launcher sees later.
But by then its node has started, and may have begun a new ledger and deleted its replicas. The price of our choice is that such a
machine starts its workers only once the ledger answers.

`--from-start` had a similar flaw, which we found by reading and have no test for. Reads that timed out looked like a
coordinator's status that was not changing. A node now compares the status once more, after a read that did get an answer.

## Two known limits, tried
[The promises](../docs/promises.md#not-promised) named these two limits from a reading of the code. A reviewer tried them on three
nodes of one host. Both have since been removed by [quarantine](quarantine.md).

| on one machine | what happened |
| --- | --- |
| A callback never returns, or `load` blocks on a pipe. | After 45 s, status still said "running", with all three machines alive. Once that machine was killed, the others gave the right answer. That took under a second after `kill -9` of its node, and 18 to 20 s after a plain `kill` of its launcher or its node. |
| `load` throws, because its file is absent. | All three machines exited with status 1 and "block 4 failed in round 0", followed by the callback's message. |

## What was left as it was
- A launcher that is killed while it writes the output leaves a hidden temporary file, `.blockwork-*.part`, beside it.
- If no store can hold the result, the job computes it again and again, saying that nothing more is being saved.
  ([It now pauses](saving.md#a-result-that-no-store-can-hold).)
- A new machine that finds a finished job in the ledger cannot tell whether it is late or the name in `--job` has been reused. It
  names the machines that hold the result, and exits with status 0.
