# Faults on real processes

**Problem.** The simulator runs the protocol, but not the sockets, the launcher, etcd or the files around the store. A reviewer who
had written none of it set out to break those. Six of the seven defects below lay in that part. None gave a wrong answer: they
hung the job, lost its output, kept a machine away or misled the operator. All figures are from a busy shared host.

## The choice: machines made of namespaces

- **Namespaces without names.** Each machine has its own network, mounts and steady clock, held by a process that reads a pipe from the
  test. With `ip netns add`, a killed test would leave them behind. Every machine's disk is a small tmpfs at the same path, so none can
  read another's store, and filling it is easy. The price is that syncs are free; stand-in machines use the real disk.
- **Landing a fault in mid-job.** The census of a test takes a tenth of a second. A larger one would cost minutes and still be a
  race. So a preloaded library (`tests/cluster/shim.cpp`) *rations* the sends between workers, and a test grants more only while
  it waits for progress. The programs are the real ones. The same library delays or holds syncs, which puts a death inside a
  commit for certain, and moves the wall clock. We did not try a throttle on the block device: it slows everyone who shares it,
  and cannot hold one sync.
- **Recovery hides crashes.** A worker that breaks an invariant is replaced, and the answer is right. So the tests also fail on any
  death that they did not cause.

## What was found

| | how it showed | cause | cure |
| --- | --- | --- | --- |
| 1 | Every survivor exited with 0, and there was no catalog. | A holder of the result claimed the delivery in the ledger, then died writing it. The other believed the claim. | The ledger records a delivery only after it. The second holder writes too if that takes 10 s. (3afecf7) |
| 2 | A machine with a corrupt disk could not return. | Its `job.json` was damaged, which counted as bad input. | The ledger decides which job this is. (3afecf7) |
| 3 | A job stayed paused although the machine with its copies was started again. | That disk was full, and the launcher gave up on rewriting `job.json`. | It goes on without. (3afecf7) |
| 4 | A node with the wrong secret waited for ever, showing the job's progress. | It could reach the ledger but no node, so nothing told it, and it was free to take over. | The secret is part of the fingerprint. (3afecf7) |
| 5 | A disk that never answered hung the job, as "running". | Only errors counted as failure, and heartbeats do not touch the disk. | 30 s without an answer is a failure. That doubles whenever the disk answers after all, so a huge sync cannot evict a machine again and again. (e657116) |
| 6 | A cut between workers hung the job, in 3 of 190 tests of one run and in none of another. | A connection was watched from each `send` until the kernel had nothing outstanding. Frames still queued in the worker then went out unwatched. The rationing made this likely; a long callback can do it too. | It is watched while anything is queued. (89b111e) |
| 7 | After the launcher and its etcd were killed, status showed commit 4, having shown 16. | It fell back on the launcher's copy of the record, which lags. Nothing was lost, but it read as if. | Status keeps what it has shown. (c2c3254) |

Findings 1 to 5 and 7 were guessed from the code, and each was seen to fail before it was mended. Two more:

- The first campaign hung twice on "the ledger does not answer". A clock had jumped back to before etcd's certificates were made. That
  is TLS doing its work, so it is now a stated assumption and the test's certificates are older; but the job now says why (16cbb57).
- Under the address sanitizer, 5 of the first 50 or so jobs on stand-in machines hung, one before any fault. The one hang that we
  caught alive was a worker waiting for a lock in the sanitizer's allocator, held by another thread of its node at the fork. With
  a16e8be, the same seeds pass; [a newer sanitizer](processes.md#what-failed) has since replaced that cure. Nodes still fork while
  they have threads, which relies on the allocator being ready for it, as glibc's is.

## Where the tests were wrong

- A cut meant for workers alone cut everything: nft 1.0.6 seems to merge `sport != 7000 dport != 7000` into one comparison. The answers were
  right. Only the check of the *reason* for the eviction showed it.
- The rule for resets also swallowed the resets, and so was one more silent cut.
- A refused send kept a worker inside its event loop, so it never reported, and a pause was never named. (The rationing refuses sends.)

## The campaigns

A campaign strikes many jobs with random faults. `tests/soak/faults.sh` runs jobs of 3 to 5 machines, with up to three faults at
once, lasting 0.1 to 8 s. It checks every answer, that `committed_round` never falls, that the job ends once the faults do, and
that a pause stands only if every holder's disk was ruined. `faults_stand_ins.sh` strikes unrationed jobs at random moments. A
seed fixes the dice but not the timing, so it does not replay exactly.

| run | faults | jobs | failed |
| --- | --- | --- | --- |
| first | 344 or more | | 2, the certificates |
| at 16cbb57 | 744 | 71 | 0 |
| at 89b111e, other seeds | 1,012 | 78 | 0 |
| likewise, with sanitizers | 328 | 19 | 0 |
| **at c8d12c7, as `make soak` runs it, but 8 jobs at a time: 4 minutes** | **676** | **60** | **0** |
| at about 7f26aa3, other seeds | 635 | 51 | 0 |
| stand-ins, at 3afecf7 | 402 | 392 | 0 |
| stand-ins, at c8d12c7, with sanitizers | 121 | 109 | 0 |

The 676 were:

| kind | count |
| --- | --- |
| deaths | 34 silent, 23 kills, 16 of two machines, 26 of everything, 27 of a worker |
| pauses | 34 of a machine, 30 of a node alone, 30 of a worker |
| cuts | 19 two-way, 33 one-way, 36 of workers, 47 by reset, 34 from the ledger, 34 partitions |
| disks | 26 empty, 23 corrupt, 10 old, 15 ruined under a live node, 32 full, 34 slow |
| etcd | 40 members killed, 31 paused, 4 quorums lost |
| clocks | 38 jumps |

103 struck during a recovery, and 29 during a pause. They led to 160 replays, 151 rollbacks, 138 tries to take over and 17 pauses.

**The campaigns found less than the named tests did.** They missed finding 6 in over a thousand faults, because they heal every cut within
seconds and TCP then makes good the loss. A fault that stays is the harder one, so most of the named tests leave theirs in place.
