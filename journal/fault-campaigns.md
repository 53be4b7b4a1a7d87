# Injecting faults into real processes

2027-01-04

> **Replaced in part.** The second holder no longer writes the output after a fixed wait, as in the first finding. It [claims that role in the ledger](publishing.md).

## The problem
The simulator runs the protocol, but it does not run the sockets, the launcher, etcd, or the files around the store. A reviewer
who had written none of those set out to break them. Six of the seven defects below lay in that part of the system. None gave a
wrong answer. They hung the job, lost its output, kept a machine from rejoining, or misled the operator. All figures are from a
busy shared host.

## The options and the choices
- **Machines are made of namespaces that have no names.** Each machine has its own network, mounts and steady clock. The
  namespaces are held by a process that reads a pipe from the test, so they vanish with the test. With `ip netns add`, a killed
  test would leave them behind. Every machine's disk is a small tmpfs at the same path, so no machine can read another's store,
  and it is easy to fill one. The price is that syncs cost nothing, so we also test on local machines, which use the real disk.
- **A preloaded library holds the job, so that a fault lands in the middle of it.** A test's census takes a tenth of a second. A
  larger one would cost minutes, and would still be a race. So `tests/cluster/shim.cpp` limits the number of sends between
  workers, and a test allows more only while it is waiting for progress. The programs are the real ones. The same library can
  delay or hold syncs, which puts a death inside a commit for certain, and it can shift the wall clock. We did not try throttling
  the block device, which slows everyone who shares it and cannot hold a single sync.
- **A test fails on any death that it did not cause,** because recovery hides crashes. A worker that breaks an invariant is
  replaced, and the answer is still right.

## What was found
| | how it showed | cause | fix |
| --- | --- | --- | --- |
| 1 | Every survivor exited with 0, and there was no catalog. | A holder of the result recorded in the ledger that it was writing the output, and died while writing. The other holder believed the record. | The ledger records the output only after it is written. The second holder also writes it if that takes 10 s. (3afecf7) |
| 2 | A machine with a corrupt disk could not return. | Its `job.json` was damaged, which counted as bad input. | The ledger decides which job this is. (3afecf7) |
| 3 | A job stayed paused, although the machine with the missing replicas was started again. | That machine's disk was full, and its launcher gave up when it could not rewrite `job.json`. | The launcher goes on without doing so. (3afecf7) |
| 4 | A node with the wrong secret waited for ever, while it showed the job's progress. | It could reach the ledger but no other node, so nothing told it of the mistake. It could even have taken over as coordinator. | The secret is part of the fingerprint. (3afecf7) |
| 5 | A disk that never answered hung the job, whose status stayed "running". | Only errors counted as a disk's failure, and heartbeats do not touch the disk. | A disk that gives no answer for 30 s has failed. That timeout doubles whenever the disk answers after all, so that a huge sync cannot evict a machine again and again. (e657116) |
| 6 | A partition between workers hung the job, in 3 of 190 tests of one run and in none of another. | A connection was watched from each `send` only until the kernel had nothing outstanding. Frames that were still queued in the worker then went out unwatched. The shim's limit on sends made this likely, but a long callback can do it too. | A connection is watched for as long as anything is queued. (89b111e) |
| 7 | After the launcher and its etcd were killed, status showed commit 4, although it had earlier shown 16. | It fell back on the launcher's copy of the record, which lags behind. Nothing was lost, but it looked as if it had been. | Status remembers what it has shown. (c2c3254) |

The reviewer guessed findings 1 to 5 and 7 from the code, and saw each fail before it was fixed. There were two more findings.

- The first campaign hung twice with "the ledger does not answer". A clock had jumped back to a time before etcd's certificates
  were made. TLS is right to refuse that, so it is now a stated assumption, and the tests' certificates are dated earlier. The job
  now also says why it cannot connect (16cbb57).
- Under the address sanitizer, 5 of the first 50 or so jobs on local machines hung, one of them before any fault. In the one hang
  that we could inspect, a worker was waiting for a lock in the sanitizer's allocator, which another thread of its node had held
  at the fork. With a16e8be the same seeds pass, and [a newer sanitizer](processes.md#wrong-guesses) has since replaced that fix.
  Nodes still fork while they have threads, which relies on the allocator being prepared for that, as glibc's is.

## The campaigns
A campaign injects random faults into many jobs. `tests/soak/faults.sh` runs jobs of 3 to 5 machines, with up to three faults at
once, each lasting 0.1 to 8 s. It checks every answer, that `committed_round` never falls, that the job ends once the faults do,
and that a pause lasts only if every holder's disk was ruined. `faults_local.sh` injects faults at random moments into jobs that
run at full speed on local machines. A seed fixes the random draws but not the timing, so a run cannot be repeated exactly.

| run | faults | jobs | failed |
| --- | --- | --- | --- |
| first | 344 or more | | 2, because of the certificates |
| at 16cbb57 | 744 | 71 | 0 |
| at 89b111e, other seeds | 1,012 | 78 | 0 |
| likewise, with sanitizers | 328 | 19 | 0 |
| **at c8d12c7, as `make soak` runs it, but 8 jobs at a time: 4 minutes** | **676** | **60** | **0** |
| at about 7f26aa3, other seeds | 635 | 51 | 0 |
| local machines, at 3afecf7 | 402 | 392 | 0 |
| local machines, at c8d12c7, with sanitizers | 121 | 109 | 0 |

The 676 faults were of these kinds:

| kind | count |
| --- | --- |
| deaths | 34 hangs, 23 kills, 16 of two machines, 26 of everything, 27 of a worker |
| pauses | 34 of a machine, 30 of a node alone, 30 of a worker |
| network | 19 two-way, 33 one-way, 36 between workers, 47 by reset, 34 from the ledger, 34 splits into two sides |
| disks | 26 empty, 23 corrupt, 10 old, 15 ruined under a live node, 32 full, 34 slow |
| etcd | 40 members killed, 31 paused, 4 quorums lost |
| clocks | 38 jumps |

Of those, 103 came during a recovery and 29 during a pause. They led to 160 replays, 151 rollbacks, 138 attempts to take over as coordinator, and 17 pauses.

## Wrong guesses
**The campaigns found less than the tests with one chosen fault did.** They missed finding 6 in over a thousand faults, because
they heal every partition within seconds, and TCP then makes up for the loss. A fault that lasts is harder to survive, so most of
the other tests leave theirs in place.

The tests themselves were wrong in three ways.

- A partition that was meant for workers alone blocked everything. It seems that nft 1.0.6 merges `sport != 7000 dport != 7000`
  into one comparison. The answers were still right, and only the check of the *reason* for the eviction showed the mistake.
- The rule that was meant to reset connections also dropped the resets, so it was just one more silent partition.
- The shim limits sends by refusing them. A refused send kept a worker inside its event loop, so the worker never reported to its
  node, and a pause was never announced.
