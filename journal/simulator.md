# The simulator: what it checks against, and what it found

2027-01-04

## The problem
The promises must hold under faults that coincide within a few milliseconds. Tests on real processes give only a few runs a
second, and cannot repeat a run. So a simulator runs the real protocol on simulated machines, and one number, the *seed*, decides
the whole run. *Checkers* watch each run for a broken promise. [The simulator's README](../tests/simulation/README.md) says how to
use it. The times on this page were taken on a busy shared host, where a seed costs about 3 to 7 ms of one core.

## The options and the choices
**The checkers compare with a serial model and with the simulated disks, and never with the protocol's own account of itself.**
The model takes every block through each step in turn, and keeps a hash of every state and every inbox. Each callback of the real
run is compared with the model as it begins, and each commit as it lands. So a failure shows at the first wrong step, and not only
in the answer. Our first idea was to put a step counter inside each block's state. We dropped that before building it. Every state
would have changed in every round, so two commits would never have shared a blob, and bug 1 below occurs in exactly that case.

**A job that is not deterministic records its own random numbers.** They travel in the blocks' states, and come out in the last
merge. The model then runs again with the same numbers, and must give the same answer. That tests the promise of one consistent
history, without our having to know which history won.

**Faults are aimed.** Half of them are triggered by an event and not by the time, such as a compare-and-swap, a sync, a restore,
or a message of a certain round. Each run uses only some kinds of fault, so that rare pairs of them meet. Some partitions, pauses
and full disks never heal by themselves. At first all of them healed, and a job that simply waited passed the check for liveness.
Letting them last found bugs 6, 7 and 9.

**Planted bugs stay out of `src/`.** To show that the checkers can fail, we plant bugs in a copy of the source at build time. All
of them are in one extra executable, behind a switch. There were 16 when this was written, and every checker catches at least one.
They also measure how good the random scenarios are. The bug "trust a replayed value" was first caught in seed 10,554. It was
caught in seed 815 once jobs often drew a random number just before a merge whose result they then read.

## Bugs found
Each rate is from the campaign that found the bug. A *story* is a scenario that was written by hand to meet the bug again, in
`tests/simulation/stories/`. We saw each story fail with its fix taken out.

| | what was wrong | how often | fix | story |
| --- | --- | --- | --- | --- |
| 1 | A commit could land before a node had read back the manifest of its own unchanged shard. The node then deleted that shard's blobs, concluded that its disk was failing, and was evicted **with no fault at all**. | 1 in 40,000 | 01e34d3 | `ACommitOfUnchangedBlocks...` |
| 2 | A machine that returned with one bad blob **deleted the good blobs** of that shard. Also, two holders that had each lost a different blob paused the job for ever. | 1 in 200 | 39f6dbd | `TwoDamagedCopiesRepairEachOther` |
| 3 | Damage to the replica of an older commit counted as a failing disk. That evicted the machine, or left the result with one replica. | 1 in 25,000 | c763ea0 | `DamageToAnOldCopy...` |
| 4 | A replay whose merged value came out differently took another branch of the plan, and its messages broke an invariant in a survivor. | 1 in 100,000 | f0884fc | `AReplayTakesAnotherWay...` |
| 5 | A result that was made on a machine with a failing disk got no second replica, although another machine could have taken one. | 1 in 100,000 | e363476 | none |
| 6 | A coordinator that was cut off from the ledger alone was never replaced, because everyone still heard it. | 1 in 800 | 4211ee4 | `ACoordinatorThatLosesOnlyTheLedger...` |
| 7 | The only two machines with working disks could not reach each other. They were evicted in turn for ever, while the job waited for a commit. | 1 in 300,000 | f0a7f94 | `TheOnlyTwoDisksThatWork...` |
| 8 | A worker relayed a merged value from beyond the checkpoint round, and was then sent the same configuration again. It raised its limit and **ran past the checkpoint round**. An assertion stopped it. | 1 in 40,000 | 577fb24 | `AWorkerKeepsToItsLimit...` |
| 9 | A lasting partition between a machine and the one that holds its second replica got them evicted in turn, with a recovery each time. | 1 in 150,000 | 6772b81 | `CopiesGoAroundAPartition...` |
| 10 | This is a deeper form of bug 4. The messages came from the right senders but from another step, and a callback **read them as its own type** and crashed. Envelopes now name their step. | 3 in a million | 9c328c1 | none |
| 11 | A damaged blob in a machine's own shard also kept that machine from taking the result's second replica. | 1 in a million | db0b15e | none |

None of them gave a wrong answer. The first million seeds, which we ran after fixing bug 9, took 10 minutes on 11 cores and had
four failures, from bugs 10 and 11. After those fixes the four seeds passed, and so did 130,000 seeds, of which 100,000 were new.

### Later findings
**Seed 247875, one in a million at c61a9dd.** A job reported its result with one replica, and said so, although another machine's
full disk had been freed five seconds earlier. That machine had been paused, and its wait before trying the disk again counted
only the time for which it was running. The wait now counts all time. Also, a result with one replica now waits 2 s for a second
while another member is alive.

**Seed 135200, one in the next million, where the checker was wrong.** A result with one replica was proposed while the other disk
really was full. That write to the ledger landed 5.7 s late, when the disk no longer was. The checker now decides whether one
replica is allowed at the moment when the write is sent. Our first change moved only one of its comparisons to that moment, and a
reviewer showed that this allowed more than before.

### Found by reading
**A damaged replica that had become whole again was still overlooked.** A block that has not changed is saved as the same blob, so
a later checkpoint can repair the replica of the last commit. Since seed 167108, a machine had checked a damaged replica again
after it saved its own shard or fetched another machine's. No seed in 400,000 needed the second of those checks, so
`stories/replica_manager_test.cpp` drives one `ReplicaManager` by hand. It showed that the check is needed, and that three more
orders of events defeated both checks. In the first, the replica is still being verified when the checkpoint is saved. In the
second, a request for the blob is outstanding, to a holder that lacks it too. In the third, the later shard is only partly
fetched.

| option | outcome |
| --- | --- |
| Check again once the later shard is synced, and restart such a request. | Seed 167108 failed. In it the later shard is damaged too, and is never synced. |
| **Remember which blobs a replica lacks, and check again when the last of them has been written.** | We chose this. It is one rule, however the blobs arrive. |

**A failure with a very long message never ended the job.** What a callback throws goes into the ledger's record. With a message
of 12 MB, a job on etcd was still "running" after 15 s, because the record was too large to write. Now 8 KiB are kept from each
end of the message. The simulator could not find this, since its ledger takes records of any size.

**One trigger in nine never fired.** No event was called `call:again`, so the faults that were meant for a block's second run were
injected only when their wait ran out. That trigger fires now, except in the stories that depend on older seeds.

### One more in a million (618537)
With that trigger firing, we ran the million seeds again. In one of them a block still had a single replica 18 s after the last
fault. A machine had restarted behind a congested link. The answers to its requests were lost, and it timed out twice before it
learned that the round-trip time was 4 s. A transfer's timeout was lengthened for the congestion and then *multiplied* by its
number of failures, so the machine waited 18 s before it asked a healthy machine again. The time for congestion is now added only
once, and a story repeats the seed. The same product
[would explain a wait of 10 s](transport.md#a-connection-that-outlived-its-peer) that we saw on separate machines.

## At full scale
We simulated 65,536 blocks on 4,096 workers. The job had two exchanges and two merges with the schedule 16,16,16,16, a commit
every 2 rounds, and a machine that hangs in the third level of the first merge. The table gives the most that any one process sent
and received.

| machines | role | messages | bytes | peers |
| --- | --- | --- | --- | --- |
| 16 (4,096 blocks) | worker | 316 | 25 kB | 43 |
| | coordinator | 2,564 | 0.55 MB | 16 |
| 256 | worker | 282 | 24 kB | 61 |
| | node | 2,724 | 4.3 MB | 93 |
| | coordinator | 30,025 | 9.4 MB | 256 |
| 1,000 | worker | 285 | 21 kB | 75 |
| | node | 999 | 11 MB | 47 |
| | coordinator | 111,401 | 31 MB | 1,000 |

The ledger's record is 93 kB on 256 machines and 187 kB on 1,000, where etcd allows 1,536 kB.

At first the coordinator sent each new record to every node itself. A record grows with the number of machines, so that cost was
quadratic: **65 MB on 256 machines and 575 MB on 1,000**. At the 70 MiB/s of one stream, we estimate that this would take 0.9 s
and 8 s, on the connections that also carry heartbeats. Records now go down a tree with a fan-out of 16 (20372b8), and the
coordinator sends one directly only to a node that is still behind after half a second. The price is one or two more hops for each
record, and the megabytes in the table's rows for nodes. With up to 17 machines the tree has one level, so nothing changes.

## Wrong guesses
**Our first fix for bug 9 was wrong.** We kept an evicted machine out for longer (0b3c1de, since undone). That only made the
evictions alternate more slowly, and the same seed failed again. The coordinator now remembers which pairs of machines were
partitioned, and sends their replicas elsewhere.

**We assumed that a seed means the same run under every compiler.** A story that depends on a seed passed with GCC and failed with
Clang. Two random draws were arguments of one call, and the two compilers evaluate arguments in opposite orders. With the draws in
sequence the story passes unchanged, and 61 seeds give the same trace from both compilers, line for line.

**The simulator itself was wrong in these ways:**

- It demanded that a job end under two lasting one-way partitions, which left no two machines able to talk in both directions. TCP
  could not keep such a partition one-way for ever, so one now becomes two-way after 20 s.
- It demanded that a job end when every member's disk was full, and that a replica be repaired when the only one left was corrupt.
  The simulated operator now frees the disks, and a repair is demanded only from an intact replica.
- Its time limit ignored a disk that stays slow. The limit now counts that disk's real latency.
- It demanded two replicas of a result whenever two machines were alive. If there is no second disk that works, the design gives the answer from one.
- It took a rollback for needless if a callback had failed after a replay, although the design demands one then.
- The model miscounted the rounds of a merge of arrays with more than 64 blocks.

A reviewer found that most of these exemptions were wider than they had to be, and narrowed them: see [changed-tests](reviews/changed-tests.md).

**Seed 61081138 outlasts the checker of liveness.** One disk of three is full, and the other two machines cannot reach each other. Each is rolled back three times before it is given up as a target for replicas,
and a slow callback makes most tries cost 25 s more. With the checker left out, the job ends at 249 s, against a limit of 201 s. On real nodes a job with those faults ended after six recoveries. Neither the product nor the checker was changed.
Seed 5061411052 outlasts it too: a replica on a slow disk is still fetching pieces, one every few seconds, and the checker counts only rounds and commits. Without it, that job ends at 295 s.
