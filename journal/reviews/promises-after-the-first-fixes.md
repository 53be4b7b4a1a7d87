# The promises, checked after the first fixes

2027-01-06

A reviewer who wrote none of the code checked [the numbered promises](../../docs/promise-list.md) from outside, with [tests/soak/promises](../../tests/soak/promises/README.md), at

    2ec3d86a72db65af28ec3f181e4bf6ec78a8e16c

That was the head of the fixes for commits before they were rebased, so it may not be in the history. It is 65173674 with those fixes. It has those for the library, security,
scripts, output and progress, and the first twelve for input. **It lacks those for the fingerprint**, and all that came later. So this check must be repeated.

**The recorded runs showed no wrong answer and no lost commit in 303 faults. Directed trials showed six bugs, two of which lose data.**

## The run

`tests/soak/promises.sh --seed 421000 --seconds 360 --fault-seconds 20` was run once, on a busy host. Every node was a process of its own.
It made 49 trials on 3 to 40 machines: 15 of the recording job, 5 of the census on files, 5 of a script of the library's calls, and 24 stories. The ledger was a directory in 22, a bucket in 24, and etcd in only 3.
They recorded 113,551 callbacks, 6,811 statuses and 544 launchers.

| faults | count |
| --- | --- |
| a machine or its node dies, or gets SIGTERM | 39 |
| a machine, its node or its launcher pauses | 27 |
| a worker is killed or stopped | 11 |
| a partition, the loss of some kind of packet, or garbage | 66 |
| the ledger is cut off, paused, killed or full, or loses a member's disk | 8 |
| everything is killed, stopped or paused, and then resumed; also in scripts of several jobs | 25 |
| a machine returns with an empty or old disk | 54 |
| a store is wiped under its live node | 4 |
| a disk hangs; gives errors | 5; 5 |
| a store's disk is full; is nearly full; the output's folder is full | 12; 4; 2 |
| unsynced writes are dropped on one machine; on all, with the ledger and the output | 5; 8 |
| a store's mount is lost; the input's | 3; 2 |
| the input is changed | 4 |
| a ledger is used again; goes back | 2; 1 |
| writes to a bucket are kept back (22 requests were delivered late) | 12 |
| an output is edited; deleted | 2; 2 |
| **in all** | **303** |

No corrupt disk, hung ledger or absent ledger was drawn. Every trial on ext4 that was not a story also lost its power after the end, which is not counted.

**The checker rejected all 50 kinds of doctored record**, each for the right promise. No record of that run suited two of them, so four more trials were made (seeds 422000 to 422002 and 422100), which broke no promise.
The new kinds are a commit, a copy or an output lost with the power; rows lost after a wipe; a stall behind a hung or nearly full disk; a commit or a catalog spoiled by a late request; a wrong catalog after changed input,
a lost mount or a used ledger; a ledger that has gone back and is used; a resumed script with another result; and each call of the library off by one bit.

## What showed

The first six were repeated by scripts of their own, each with a control that passed.

| kind | what happens | cause | promises |
| --- | --- | --- | --- |
| lost data | A job is done, but its output could not be written. It is resumed while the ledger is not mounted, and deletes its result. | `hand_over_stores` takes "done" for "published". | 10, 11, 66 |
| lost data | A ledger from a backup is accepted by all, if a machine that had died earlier comes up first. The newer commit is dropped (caveat F). | `check_not_gone_back` compares only versions, which that machine raises. | 10, 27, 66 |
| hang | The disk of the publisher's store hangs while it delivers the result. Nobody takes over. It is new with the fixes for output. | The lease is renewed for as long as the launcher lives, also while it blocks in its own log. | 53, 78 |
| refusal | With etcd, a script's second call of the library is always refused. It takes no fault. | `join` reads the record through registers that were opened for the first job. | 55, 61, 71 |
| failure | `finish` adds to the job's output, and its machine dies. The second holder refuses the file, and so does every resume. | The seal is broken, and that is taken for a user's edit. | 7, 51, 78 |
| other | After a loss of power, every machine ignores `--from-start`. It takes a file system that does not flush at a rename. | `last-record` is not synced, and an empty one counts as "others have gone on". | 62 |
| other | Seed 421014: a machine whose disk was full at its first start exited with 2, and blamed "No such file or directory". The job went on. | Not looked into. | 71 |
| other | Seed 421016: a staging area was left after a script. | Not looked into. The last loss of power may have undone its removal. | 81 |

## Verdicts

"Kept" means only that the run put the promise to the test, often in just one form, and saw no breach.

| verdict | promises |
| --- | --- |
| **broken**, as above (13) | 7, 10, 11, 27, 51, 53, 55, 61, 62, 66, 71, 78, 81 |
| **broken** by the bugs that were open in `journal/bugs` at that commit, which were not run again (8) | 6, 19, 60, 75, 77, 89, 95, 96 |
| **broken** according to two other reviewers, who worked at the same time on nearby commits. Their scripts were not run here, and some may be fixed by now (20) | 3, 21, 23, 25, 54, 57, 70, 73, 74, 76, 79, 83, 85, 86, 91, 92, 94, 97, 98, 117 |
| kept (63) | 1, 2, 4, 5, 8, 9, 12, 13, 14, 15, 16, 17, 18, 20, 22, 24, 26, 28, 29, 30, 31, 32, 33, 34, 35, 36, 37, 38, 39, 40, 43, 44, 46, 47, 50, 56, 58, 59, 64, 65, 67, 68, 69, 72, 82, 84, 87, 88, 93, 100, 101, 102, 104, 105, 106, 107, 110, 118, 122, 123, 125, 126, 127 |
| not checked (30) | 41, 42, 45, 48, 49, 52, 63, 80, 90, 99, 103, 108, 109, 111, 112, 113, 114, 115, 116, 119, 120, 121, 124, 128, 129, 130, 131, 132, 133, 134 |

The census read files that `blockwork synth` had made, and none from a real model. `tests/soak/audit.sh` and the reproducers of the known bugs were not run.
