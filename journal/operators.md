# What an operator can do at the wrong moment

**Problem.** The fault tests kill machines, but do not mistype, repeat a command or close a stream. A reviewer tried some forty
such things by hand: low limits, odd masks, directories moved, copied and partly deleted, flipped bits. Nothing here is a matter
of speed. `tests/cluster/test_operator.py` holds those that did harm.

## `resume --from-start` on every machine
Each launcher amended the record. One that came late dropped a commit made since, or took back a finished ending.
`blockwork slurm` passes the option to every node, so telling people to give it to only one did not help there.

| option | verdict |
| --- | --- |
| refuse while the pulse moves | loses the late machine, and does not protect a job that has since finished or stopped |
| count fresh starts in the record | exact, but changes the record for the sake of one command; not built |
| **act only if the pulse is still, and the coordinator is a process that this machine's `last-record` names** | needs nothing new, since any machine that takes a job up again becomes its coordinator or finds one |

The *pulse* is the counter that a live coordinator keeps writing in the ledger, and `last-record` is a machine's own copy of the
ledger's record. We chose the last option. It costs a wait of 1.5 s for the pulse, and in doubt it keeps the commit:
a machine that missed a whole launch ignores the option, and says so. Given again after that, it acts.

## A ledger that is not there
An absent directory reads as version 0, as for a new job. A machine that came up before its shared file system began a
ledger under the mount point and ran from the start, in the stores that held the commit. It is now refused if its `last-record`
has a commit and a later version than the ledger. That copy is not synced, so this catches the accident and is no promise.

## A ledger that is slow to answer (2027-01-05)
In a reviewer's fault run, `blockwork node` was run again on the second holder of a finished job's result, and was paused for 15 s as it began.
It exited with status 0 and wrote nothing. Its one first read of the ledger had timed out, and it took that silence for a job that had not ended.
When it then saw the ending, it left the output to the machine that had written it the first time. The same silence skipped the refusal of a
ledger that has gone back, so such a job ran from the start. We reproduced both with a record that cannot be read for a while, and both are now tests.

A machine that has been in the job before now waits for an answer, as a resume already did. It says so, and SIGINT or SIGTERM ends the wait with status 1.
We could instead have taken the first record that the launcher sees later. But by then its node has started, and may have begun a new ledger and deleted its copies.
The price is that such a machine starts its workers only once the ledger answers.

`--from-start` had a similar flaw, which we found by reading and have no test for: reads that timed out looked like a pulse that stood still.
A node now compares the pulse once more after a read that did get an answer.

## Two limits, tried
[The promises](../docs/promises.md#not-promised) named these from a reading of the code. A reviewer tried them on three nodes of one host.

| on one machine | what happened |
| --- | --- |
| a callback never returns, or `load` blocks on a pipe | After 45 s status still said "running", with all three alive. The others then gave the right answer: within a second of `kill -9` of its node, and 18 to 20 s after a plain `kill` of its launcher or node |
| `load` throws, as its file is absent | All three ended with status 1 and "block 4 failed in round 0", followed by the callback's message |

## Left as it is
- A launcher that is killed while it writes the output leaves a hidden draft, `.blockwork-*.part`, beside it.
- If no store can hold the result, the job computes it again and again, saying that nothing more is being saved.
- A new machine that finds a finished job in the ledger cannot tell a reused `--job` from its own lateness. It names the machines
  that hold the result, and exits with status 0.
