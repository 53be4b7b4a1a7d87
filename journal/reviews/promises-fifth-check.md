# The promises, checked a fifth time

2027-01-06

A reviewer who wrote none of the code repeated [the fourth check](promises-fourth-check.md) on the merged fixes, at

    d8f2d04511f31803f65683e632e3599419fb7c97

**No job under faults gave a wrong answer or lost a commit. But neither campaign passed: one new bug showed, and one scene failed.**
Each run was made once, on a host with 32 cores and a load of up to 160. Later commits were not checked. Nor were the installing and [the audit](audit-on-separate-machines.md#how-it-works) run.

## What ran

| what | what it met | result |
| --- | --- | --- |
| `promises.sh --seed 500000 --first all --seconds 600 --jobs 5` | 703 faults in 122 trials; 160,352 callbacks | **Fails** in 1, by B. Its own table has 132 promises kept, number 45 broken, and number 134 not checked. It rejected 174 kinds of doctored record, and accepted none. |
| the campaign of the first search, from seed 505000 for 300 s | 275 faults in 23 trials; 254,383 callbacks | **Fails** in 7: one by A, and six [as documented](#the-other-failures). |
| `named_tests.py` | 161 cases, and 30 more for the 22 open bugs | All 161 pass, and the 30 fail as expected. |
| the 211 reproducers of the first bugs | | 205 gave 0, and none showed its bug. Six gave [no verdict](#the-other-failures). |
| the 31 scripts that first showed 29 later bugs, among them A to D of the fourth check | | All gave 0. |

| faults | `promises.sh` | the older campaign |
| --- | --- | --- |
| the ledger: lost, old, reused, full, hung, paused or cut off; late requests | 50 | 15 |
| kills, and losses of power | 120 | 46 |
| pauses | 74 | 54 |
| SIGTERM, Ctrl-C and a requeue | 25 | 11 |
| the network: cuts, splits, and lost, slow or forged packets | 165 | 87 |
| disks: empty, old, full, failed, hung, corrupt or unsynced | 211 | 62 |
| input and output: changed, deleted, damaged or silent | 31 | 0 |
| others, such as clocks that jump | 27 | 0 |

## What showed

**A. A writer that has a folder of its own, and is stopped just after it publishes, cannot rejoin its script** ([since fixed](../bugs/a-restarted-writer-takes-its-own-file-for-anothers.md); seed 505014; promises 35, 55 and 71). The second holder publishes on its own disk, and goes on.
The same command on the first then exits with 1: its file "is no longer what this call wrote". The others finish rightly. A kill inside `finish` repeated it 2 of 2 times. It passes without the kill, or if that file is removed.
By reading, [the fix for a writer that stalls](../bugs/a-stalled-writer-takes-its-own-file-for-anothers.md) knows only what the same process has published.

**B. The standby did not take the coordinator's role** ([open](../bugs/a-paused-standby-loses-the-role-to-the-next-in-line.md); seed 500004; promise 45). Of 210 local machines, m2 took it, and not the reserved m1. The answer was right.
The scene keeps no logs, so the cause is by reading: the standby is only 0.2 s ahead of the next in line (`Timeouts::turn_of`), which a busy host can use up.
It did not repeat in 12 drills of that size. A standby that was paused for 3 s did lose the role to m2.

## The other failures

Every record of the older campaign that failed was examined. In six trials (505000, 505005, 505012, 505015, 505019 and 505021), seven machines exited with 2, since the run had "ended without this machine".
Each had been started on an empty disk after the job was done, with a folder of its own. [cluster.md](../../docs/cluster.md#the-output) gives that status, which that checker does not know.
In 505015 the machine had itself given the result before its disk was emptied, so the message named it as the writer.

Seed 505007 passed, but took 69 s and then 91 s to end a machine that came back after its script's end. By reading, it waits 30 s for each earlier job whose output is on another's disk.

Of the reproducers without a verdict, two are [blinded by their fixes](promises-third-check.md#the-reproducers), and `larger_ulimit_v_kills_the_nodes` ran out of time.
Three are newly blinded: `resume_fails_if_a_finished_call_is_skipped`, `resume_of_a_second_call_is_refused_without_dir` and `resume_gives_a_later_call_the_first_calls_workers`.
They remove a file for which a callback looks, and [such a resume is now refused](../bugs/resume-mixes-what-a-callback-looks-up.md), though the file only slows the callback down. Copies that leave the file in place gave 0.

## Verdicts

These join the campaign's table to the record of `named_tests.py`. "Kept" means that a run put the promise to the test, often in one form only, and saw no breach.

| verdict | promises |
| --- | --- |
| **broken** by B alone (1) | 45 |
| **broken** by the 22 bugs that were open, and three of them by A too (21) | 6, 10, 27, 29, 35, 51, 53, 55, 60, 61, 62, 66, 71, 78, 79, 88, 89, 91, 92, 95, 96 |
| kept (111) | all others |
| not checked (1) | 134 |
