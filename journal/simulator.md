# The simulator: what it judges by, and what it found

**Problem.** The promises must hold under faults that meet inside windows of a few milliseconds.
Real processes give a few runs a second and cannot repeat one. So a simulator runs the real protocol
on simulated machines, and one number, the *seed*, decides the whole run. *Checkers* watch it. [Its
README](../tests/simulation/README.md) says how to use it. Times here were taken on a busy shared
host.

## Choices

**Judge by a serial model and by the disks, never by the protocol's own account of itself.** The model takes
every block through each step in turn and keeps a digest of every state and inbox. Each callback of
the real run is compared with it as it begins, and each commit as it lands, so a failure shows at
the first wrong step rather than in the answer. A first idea was a step counter inside each block's
state. It was dropped before it was built: every state would have changed in every round, so commits
would never have shared blobs, and bug 1 below lives exactly there.

**A job that is not deterministic records its own dice.** The rolls travel in the state and come out
in the last merge. The model runs again with them, and must give the same answer. That tests "one
consistent history" without knowing which history won.

**Aim the faults.** Half are set off by an event (a swap, a sync, a restore, a letter of some round)
rather than by the time, and each run uses only some kinds, so that rare pairs meet. Some cuts,
pauses and full disks never heal by themselves. When all of them healed, a job that simply waited
passed the liveness check; letting them last found bugs 6, 7 and 9.

**Planted bugs stay out of `src/`.** They are edits to a copy, made at build time, all in one extra
executable behind a switch. There were 16 at this writing, and every checker catches at least one.
They also measure the generator: "trust a replayed value" was first caught in seed 10,554, and in
seed 815 once jobs often rolled a die just before a merge that they then read.

A seed costs about 3 to 7 ms of one core.

## Bugs found
Rates are from the campaign that found each. A *story* is a scenario written by hand to meet the bug again, in
`tests/simulation/stories/`; each was
seen to fail with its fix taken out.

| | what was wrong | how often | fix | story |
| --- | --- | --- | --- | --- |
| 1 | If a commit landed before a node had read back the manifest of its own unchanged part, it deleted the part's blobs, took its disk for failing, and was evicted **with no fault at all** | 1 in 40,000 | 01e34d3 | `ACommitOfUnchangedBlocks...` |
| 2 | A machine that returned with one bad blob **deleted the good ones** of that part. And two holders that had each lost a different blob paused the job for ever | 1 in 200 | 39f6dbd | `TwoDamagedCopiesMendEachOther` |
| 3 | Damage to an older commit's copy counted as a failing disk, which evicted the machine or left the result with one copy | 1 in 25,000 | c763ea0 | `DamageToAnOldCopy...` |
| 4 | A replay whose merged value came out differently took another way through the plan, and its letters broke an invariant in a survivor | 1 in 100,000 | f0884fc | `AReplayTakesAnotherWay...` |
| 5 | A result made on a machine with a failing disk got no second copy, though another machine could take one | 1 in 100,000 | e363476 | none |
| 6 | A coordinator cut off from the ledger alone was never replaced, since everyone still heard it | 1 in 800 | 4211ee4 | `ACoordinatorThatLosesOnlyTheLedger...` |
| 7 | The only two working disks were cut off from each other: the two machines were evicted in turn for ever, waiting for a commit | 1 in 300,000 | f0a7f94 | `TheOnlyTwoDisksThatWork...` |
| 8 | A worker that relayed a merged value from beyond a cut, and was then given the same orders again, raised its limit and **ran past the cut**. An invariant stopped it | 1 in 40,000 | 577fb24 | `AWorkerKeepsToItsLimit...` |
| 9 | A lasting cut between a machine and the one that backs it up evicted them in turn, a recovery each time | 1 in 150,000 | 6772b81 | `CopiesGoAroundACut...` |
| 10 | Bug 4 again, deeper: the letters came from the right senders but from another step, and a callback **read them as its own type** and crashed. Letters now name their step | 3 in a million | 9c328c1 | none |
| 11 | A damaged blob that spoiled a machine's own part also kept it from taking the result's second copy | 1 in a million | db0b15e | none |

None of them gave a wrong answer. For bug 9 the first guess was wrong: keeping an evicted machine out for longer
(0b3c1de, since undone) only slowed the turns down, and the same seed failed again. The coordinator
now remembers which pairs were cut, and sends their copies elsewhere.

The first million seeds, run after fix 9, took 10 minutes on 11 cores and had four failures: bugs 10
and 11. After those fixes the four passed, and so did 130,000 seeds, 100,000 of them new.

## Where the simulator was wrong
- It wanted an ending under two lasting one-way cuts that left no two machines able to talk both
  ways. TCP could not keep such a cut one-way for ever, so one now becomes two-way after 20 s.
- It wanted an ending when every member's disk was full, and a repair when the only copy left had
  rotted. The simulated operator now frees the disks, and a repair is asked for only from a whole copy.
- Its time limit ignored a disk that stays slow. The limit now counts that disk's real latency.
- It wanted two copies of a result whenever two machines lived. With no second disk that works, the
  design gives the answer from one.
- It took the rollback that follows a callback's failure after a replay for a needless one.
- The model counted the rounds of an array merge wrongly beyond 64 blocks.

A reviewer found most of these excuses wider than they had to be, and narrowed them: see
[changed-tests](changed-tests.md).

## At full scale
65,536 blocks on 4,096 workers: two exchanges and two merges by 16,16,16,16, a commit every 2 rounds,
and a silent death in the first merge's third level. The most that any one process sent and received:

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

The record is 93 kB on 256 machines and 187 kB on 1,000, against etcd's 1,536.

At first the coordinator sent each new record to every node itself. A record grows with the
machines, so that was quadratic: **65 MB on 256 machines and 575 MB on 1,000**. At the 70 MiB/s of
one stream that is an estimated 0.9 s and 8 s, on the connections that carry heartbeats. Records now
go down a tree 16 wide (20372b8), and the coordinator tells directly only a node that is still behind
after half a second. The price is a hop or two for each record, and the megabytes in the node rows.
Up to 17 machines, the tree is the same star as before.

## Later findings
**A seed meant different things to different compilers.** A story that is pinned to a seed passed with GCC and failed
with Clang. Two draws were arguments of one call, and the compilers evaluate those in opposite orders. With the draws in
sequence the story passes unchanged, and 61 seeds give the same trace, line for line, from both.

**One seed in a million, at c61a9dd (247875).** A result was reported with one copy, and said so, beside a machine whose
full disk had been freed five seconds earlier. That machine had been paused, and the wait before it tries its disk again
counted only time awake. It now counts all time, and a result with one copy waits 2 s while another member lives.

**And one in the next million (135200), where the checker was wrong.** A result with one copy was proposed while the other
disk really was full, and that swap landed 5.7 s late, when it no longer was. The checker now judges the whole excuse when
the swap is sent. Our first change moved only one comparison there, and a reviewer showed that this excused more than before.

## Found by reading
**A damaged copy that had become whole again was still overlooked.** A block that has not changed is saved as the same blob, so a later cut
can mend the commit's copy. Since seed 167108, a machine looked again after saving its own part or fetching another's. No seed in 400,000 needed
the second, so `stories/keeper_test.cpp` drives one keeper by hand. It is needed, and three more orders of events defeated both: the copy is still being checked
as the cut is saved; an errand is asking for the blob, of a holder that lacks it too; or the later part is only partly fetched.

| option | outcome |
| --- | --- |
| look again once the later part is synced, and restart such an errand | seed 167108 failed: there the later part is damaged too, and is never synced |
| **remember which blobs a copy lacks, and look again when the last has been written** | chosen: one rule, however the blobs come |

**A failure that said too much never ended the job.** What a callback throws goes into the record. With 12 MB of it, a job on etcd was still
"running" after 15 s, since the record was too large to swap. Now 8 KiB are kept from each end. The simulator's ledger takes any size.

**One trigger in nine never fired.** No event was called `call:again`, so the faults that were meant for a block's second run struck when their
wait was over. It fires now, except in the stories that are pinned to older seeds.

## One more in a million (618537)
With that trigger firing, the million seeds were run again, and in one a block still had a single copy 18 s after the last fault. A machine had restarted behind
a crowded link. The answers to its requests were lost, and it timed out twice before it learned that the lag was 4 s. A transfer's patience was stretched by
the lag and then *multiplied* by its failures, so it waited 18 s to ask a healthy machine again. The time for the lag is now added once. A story pins the seed.
The same product [fits a wait of 10 s](transport.md#a-connection-that-outlived-its-peer) on separate machines.
