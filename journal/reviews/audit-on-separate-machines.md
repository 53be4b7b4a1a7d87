# The audit on separate machines

Does Blockwork keep [its promises](../../docs/promises.md) while machines fail under load? Reviewers who had written none of it recorded jobs from
outside, broke their machines at random, and checked the record against each promise. This audit was of commit

    ae0fd942f88b610c2e106ff183d000bc063156bb

**Much has changed since, and this page does not cover it.** It is from before the search that found [the bugs](../bugs/README.md), most of which it missed.
[The audit of 0.1.0](audit-of-0.1.0.md), on one host, has later verdicts.
The rest of this page is about the commit above. Each run was made once. **Every promise that it checks was kept**, through 153 faults on 16 separate
machines and 291 in two runs on one host. [Earlier audits](#earlier-runs) did not all pass, and a reading found [wrong answers that no audit had seen](#what-no-audit-had-seen).

## How it works

The audit has a job of its own, written on the public API, whose merges show any change of order and any repeat. Each of its callbacks writes what it was given
and what it gave to a file, its *history*. The census and the drill run too, and their answers are compared with `reference/`. A *checker* then reads the histories, every
answer of `blockwork status`, and the list of faults. It fails a run for any breach of a promise, or for a *stall* of over 45 s: a time in which a job gets no further
than it has been. On separate machines it also demands 100 faults, 10 of them while blocks are moving, and both paths of recovery: *replay*, which runs only the lost
blocks again, and *rollback*, which runs all. The *observer* is a machine that only asks for status. The [glossary](../../docs/glossary.md) has the other words, and [tests/audit](../../tests/audit/README.md) says how to repeat it all.

To show that the checker can fail, we gave it 46 real records that had been altered on purpose. It rejected each for the right reason, and there is such a mutation for every breach that it can name.

| | separate machines | one host: single jobs | one host: a series of jobs |
| --- | --- | --- | --- |
| machines | 16 virtual ones of one core, 3 more for etcd, and the observer | 5 to a job, in network namespaces, with 3 etcd members | 8, likewise |
| jobs | three at a time for 385 s: 11 of the audit's own, 161 censuses, 40 drills | 8 of its own, 2 censuses | three at a time for 360 s: 7 of its own, 562 censuses, 141 drills |
| conditions | every link at 100 Mbit/s for 100 s, under merges that send all to one; a slow disk; a slow machine | a busy host | a busy host; links at 100 Mbit/s towards the end |
| faults | 153 | 170 | 121 |
| of those, while blocks were moving | 31, by the logs and histories | 15, by status | 39, by the logs and histories |
| replays, rollbacks, moves, pauses | 66, 87, 23, 19 | 70, 74, 20, 19 | 59, 80, 32, 4 |
| callbacks, statuses, launchers recorded | 560,424; 14,996; 6,998 | 1,098,193; 4,301; 354 | 371,153; 21,114; 11,569 |
| the longest stall | 24.4 s | not measured | 19.7 s |
| the verdict | passed | passed | passed |

## The faults

A *partition* is a network fault that lets nothing through between some machines. A machine that *hangs* stops without closing its connections.

| | separate machines | of those, while blocks were moving | one host: single jobs |
| --- | --- | --- | --- |
| a machine is killed | 7 | 4 | 3 |
| two are killed at once | 9 | 1 | 8 |
| a machine hangs | 12 | 4 | 8 |
| a machine and its disk stay gone | 17 | 2 | 17 |
| a worker is killed or stopped | 11 | 2 | 12 |
| a machine pauses | 10 | 2 | 10 |
| a one-way partition | 17 | 8 | 16 |
| a two-way partition, of one machine or into two sides | 22 | 1 | 28 |
| a partition between workers only | 5 | 1 | 13 |
| a partition from the ledger | 1 | | 7 |
| a machine returns with an old disk | 12 | 3 | 9 |
| with an empty disk | 9 | | 6 |
| with a corrupt disk | 10 | 3 | 5 |
| every disk is hidden at once | | | 9 |
| everything is killed | | | 10 |
| etcd loses its quorum | | | 9 |
| a loss of power, which drops unsynced writes: 6 of a machine, and 1 each of a rack, all 16, an etcd member, all three, and everything | 11 | not timed | |
| **in all** | **153** | **31** | **170** |

## The promises

The four numbered ones are those of [promises.md](../../docs/promises.md). The others are from the design, the README and these pages.

| promise | how it was checked | verdict |
| --- | --- | --- |
| **1.** A merge takes every block once, in the declared order | Every merge, scan, split merge, scattered array and gathered list, under a custom order, against what the blocks offered. Catalogs and drills against `reference/` | kept |
| Floating-point sums have the same bits under `auto` | every sum, against one fixed binary tree | kept |
| Loops and conditions follow merged values | every `repeat_while` and `when`, also after a rollback changed the value | kept |
| **2.** What is committed is on two machines, and the job goes on from it | No member runs a round again that status has shown as committed, and only states that a block had are restored. Machines and their disks were destroyed just after a commit was shown, and stayed gone | kept |
| **3.** A block receives exactly what was sent for the round, once | Every message of exchanges, ghost swaps, quiet loops and redistributions, by sender and in order | kept |
| **4.** Blocks with no live replica are named, and no answer is partial | Every pause names blocks, two of whose holders had met a fault, unless the job has yet to load input that is not re-readable. With all disks hidden, it names all. Every answer traces back through the whole plan of every block | kept |
| A fault may cost time, never a right answer | all of the above | kept |
| A machine with an old or empty disk catches up before it answers | Status is asked on it, and takes back no commit and no end. Started after the end, it gives the right answer or none | kept; without the ledger, status shows what it last knew, and says so |
| What is confirmed as saved is never lost | `committed_round` never falls, and a catalog that was reported is there at the end, also when every machine and etcd lose power and their unsynced writes | kept |
| A pause ends by itself when a replica returns | the hidden disks are given back | kept |
| Once faults end, the job finishes if machines that reach each other have every block | every job, unaided | kept. While faults went on, one on separate machines stalled for 24.4 s; the next longest stall there was 15.6 s |
| The result, a gathered list included, is on two machines, or the job says that it is not | after each job every machine is asked for it again | kept |
| Input that is not re-readable is committed before round 1 | none of it that counts is loaded after round 1 began | kept |
| Re-readable input never counts as a commit | no status shows round 0 as committed, unless the input was of the other kind | kept |
| A quiet loop calls only blocks that received something | every such call | kept |
| A callback that is not deterministic leads to a rollback, not a mixed answer | promises 1 and 3 on that variant | kept |
| Exit status 0 only for a complete answer; no fault fails a job or crashes a process; nothing outlives its launcher | every launcher, worker and run of status; none may be killed but by a fault. One that finds the job finished may be refused only if it was never a member, or has lost its disk | kept |
| Status answers within a second or two | every one was timed, and the checker allows 2 s | kept: 1.5 s at most on separate machines |

That a pause names *exactly* the right blocks is seen from outside only when all are missing. No census moved blocks for being hot,
as it has no loop to measure them in.

## Promised, but left to other tests

The audit gives no verdict on these. `make test` runs every test that is named. Files named `test_*` are in
`tests/cluster/` unless a folder is given, other `.cpp` files are the simulator's checkers, and `Suite.Name` is a unit test or a story of the simulator.

| promise | test |
| --- | --- |
| **Merges and rounds** | |
| Every power-of-two schedule gives the same bits; any other, the same on every run | `test_merges.py`: `every_power_of_two`, `any_other_schedule`, `same_bits_when_a_machine_dies` |
| `auto` follows the network, pads an awkward count of blocks, and says what it chose | `CostModel.FollowsTheNetwork`; `test_merges.py`: `awkward_counts`, `auto_says` |
| There is no barrier | `Promise.ThereIsNoBarrier` |
| Nothing is all-to-all, and no worker's load grows with the job | `Scale.On1000Machines` |
| Memory is bounded: how far a block runs ahead, states that wait to be saved or restored, and the log for replay | `lead.cpp`, `restores.cpp`, `Story.AWorkerStopsSavingWhileItsNodeHasMuchToWrite`; `test_limits.py`: `no_more_for_replay`, by the peak of real memory |
| Blocks that stay hot, or sit on a slow machine, are moved; an even load is not | `test_moves.py` |
| The census's catalog is the reference's for any decomposition, and the same to the byte for any layout | `test_census.py`; `test_census_faults.py`: `layouts_and_schedules` |
| **Commits** | |
| `--commit auto` spends about 2% of the run, and begins a commit at least every ten minutes | `Promise.AutoSpendsAboutAFiftiethOfTheRunOnCommits`, `Promise.AutoCommitsEveryTenMinutesWhateverItCosts` |
| It commits once a minute unless that costs over a tenth of the run, and often enough for a job to finish under repeated failures | `Promise.AutoCommitsOnceAMinuteUnlessThatCostsATenthOfTheRun`, `Promise.AJobFinishesThough*`, `checkpoint_policy_test.cpp` |
| State that has not changed is not sent again, and what no commit needs is deleted | `Promise.StateThatHasNotChangedIsNotSentAgain`, `garbage.cpp` |
| A machine's replicas go to a handful of others, far from it | `Promise.AMachinesCopiesGoToAFewMachinesFarFromIt` |
| Both replicas are synced before a commit counts, and a lost one is made again | `replicas.cpp` |
| A checkpoint with one replica is not shown as `committed_round`; a job that is down to one machine goes on, and says so | `test_launcher.py`: `one_copy`; `test_drill.py`: `down_to_one_machine` |
| **Recovery** | |
| Replay runs only the lost blocks again, and one death evicts one machine, within seconds | `recovery.cpp` |
| A machine stays within `--memory`; a full or damaged spill file costs no right answer | `test_memory.py`, by the peak of real memory; `Simulation.SeedsWithSpilling` and `SeedsWithEverything`; `Spilling.*` |
| Beyond `--replay-log` all blocks roll back; the census's log grows while memory is spare | `test_limits.py`: `replayed_only_if`; `LogPool.ALogOutgrowsThePoolOnlyWhileMemoryIsSpare` |
| A pause names every block that has no replica, and no others but those saved in the same shard | `pauses.cpp` |
| A long callback is not taken for a death; a stopped worker is | `test_launcher.py`: `long_callback_and_strangers`, `stopped_worker` |
| The larger side of a partition goes on; of two halves, the coordinator's | `test_partitions.py`: `is_partitioned_from_the_others`; `Promise.OfTwoHalvesTheCoordinatorsGoesOn` |
| A side without the ledger decides and reports nothing | `test_partitions.py`: `never_reports_without`, `without_a_quorum` |
| A full link is waited for, and a death or a black hole is still noticed | `test_congestion.py`; `test_partitions.py`: `black_hole` |
| Round trips of up to 20 s allow progress | `Promise.AJobFinishesWithRoundTripsOfNearly20Seconds` |
| After everything has stopped, a machine that is late is waited for | `Promise.AfterEverythingStoppedAMachineThatIsLateIsWaitedFor` |
| Nodes start in any order, late or again; clocks may jump | `test_deaths.py`: `any_order`, `clocks_that_jump` |
| Full, slow and silent disks cost only time; a disk may be moved; a read-only one is refused | `test_disks.py`; `test_limits.py`: `read_only` |
| A callback that throws, or crashes three times, fails the job by name | `test_errors.py`: `failing_callback`, `three_crashes` |
| **The ledger** | |
| The directory takes no lock, and no stale writer wins | `LedgerContract.RacingWritersWinEachVersionOnceAndAPausedOneDelaysNobody`; `test_local_machines.py` |
| The job's own etcd survives a member's death or a lost disk, and waits if two are gone | `Etcd.RidesOutThePauseAndTheDeathOfEachMember`, `Etcd.NeverLetsAnOldDiskVote`, `Etcd.WaitsForADiskWhenTwoAreGone` |
| A ledger that goes back in time is refused | `Etcd.AClientRefusesAClusterThatWentBackInTime`, `DirectoryLedger.ShowsThatItWentBackInTimeAndIsNotWrittenThen` |
| **Refusals** | |
| Another program, plan, input or secret is refused with status 2, as is input that changes | `test_refusals.py`; `python/test_faults.py`: `refuses_other` |
| A ledger that is older than a machine's own copy, or is not mounted yet, is refused, and nothing is deleted | `test_operator.py`: `before_its_ledger_is_mounted`, `ledger_is_lost` |
| No job is given the result of another | `python/test_faults.py`: `result_of_another`, `refuses_a_second_job` |
| A second `load` and a Python variable that changes between two steps are refused | `Callbacks.AJobLoadsOnceAndNotInALoop`; `python/test_errors.py`: `two_values_of_one_variable` |
| Strangers, garbage and damaged frames get nothing in; the secret stays private | `test_refusals.py`: `garbage`, `another_job`, `secret_is_private`; `Tls.AnyFlippedBitIsCaught`, `Etcd.AdmitsOnlyClientsWithItsCertificate` |
| Bad usage or input ends with status 2 and one line | `test_errors.py`: `bad_usage`; `test_census_input.py` |
| **The operator** | |
| The second holder writes the output if the first is silent for 2 s, or has not finished in 10 | `test_limits.py`: `second_holder` |
| Output appears by rename, a Zarr store's too | `test_deaths.py`: `other_holder`; `python/test_xarray.py`: `a_failed_job_leaves` |
| Ctrl-C or Slurm's time limit commits if it can, ends within 20 s, and names the command that resumes | `test_launcher.py`: `a_signal_saves`; `test_limits.py`: `cannot_commit`; `test_slurm.py`: `time_limit` |
| Under Slurm a job outlives a node, and continues when requeued | `test_slurm.py`: `death_of_a_node`, `requeued` |
| `resume` goes on from the commit; only `restart` and `--from-start` drop it | `test_launcher.py`: `resume_after_everything`, `operator_restarts`, `from_the_start` |
| `--from-start` acts once, however many machines are given it; `restart` is refused while the ledger is silent | `test_operator.py`: `acts_once`; `test_launcher.py`: `take_a_silent_ledger` |
| An answer that cannot be printed is a failure; an output never replaces a pipe, a device or the input | `test_errors.py`: `cannot_be_printed`; `test_operator.py`: `no_plain_file`, `replace_the_input` |
| A job says so when its ledger takes no writes | `test_operator.py`: `takes_no_writes` |
| Each worker has its own offset in a file that was open for reading | `test_launcher.py`: `its_own_offset` |
| Status shows the round before a long callback, and answers without a quorum | `test_launcher.py`: `round_before_a_long`, `no_quorum` |
| The report needs no network, and serves for a job in any state | `test_report.py` |
| `--check` finds a merge that is not associative, a callback that is not deterministic, and state that is not saved | `test_check.py`, `python/test_check.py` |
| In Python, masked cells become NaN, and an array and its views still share memory after a recovery | `python/test_plan.py`: `masked_element`; `python/test_xarray.py`: `masked_cells`; `python/test_pickling.py` |
| Python keeps these promises, and the tutorial runs as it is shown | `python/test_plan.py`, `python/test_faults.py`, `python/test_pickling.py`, `python/test_examples.py` |

**What no test shows.**
- That no code or command comes over the network. No message can carry one, which only reading `src/protocol/messages/` shows.
- Round trips of seconds on real sockets, beyond those of `test_congestion.py`: the hosts that we had cannot delay packets.
- Speed. `make bench` measures it, and `make test` never asserts it. So it checks that the waits of 2, 10 and 20 s end, and `make soak` that they end in time.

## Earlier runs

All were on separate machines, with the same seed and plan of faults. Faults follow the clock as well as the seed, so no two runs meet the same ones,
and a run that passes does not prove a fix. The two that failed for their stalls passed every check of a promise. Two still earlier trials, made while the audit was being built, are not listed.

| commit | faults, and those in a move | longest stall | verdict | |
| --- | --- | --- | --- | --- |
| `1d62e9bdaad3d414c544403fa5996b14b6fe7d5e` | 131, 12 | 62 s | **failed** | Finding 7 came next, and later a change to [the measure of a stall](changed-tests.md#the-audits-measure-of-a-stall-3afaec6). By the new one this record gives 32.2 s, with its `--commit 40` supplied by hand |
| `3a004fcaa5afdb329dff7ae48938ae1e0cbbc23f` | 125, 7 | 88 s | **failed** | By either measure, and for too few faults in a move. Finding 8 |
| `29d42fe6c9a7dfebf562ef015a45643915c413a4` | 132, 17 | 35 s | passed | By either measure |
| `b977d2d55ae4ca746b41ad107a4ba54a3ec60317` | 149, 29 | 28.9 s | passed | Its observer was lax: it could drop the record of a hang at the very end (fixed in 07b9acd). Finding 9 |
| `ae0fd942f88b610c2e106ff183d000bc063156bb` | 153, 31 | 24.4 s | passed | The run above |

## What was found and fixed

Earlier runs and the simulator found these. None gave a wrong answer or lost a commit. A name like `Story.Name` is a test in the simulator, and a *seed* is one of its random runs.

| | what happened | the fix | commit | regression test |
| --- | --- | --- | --- | --- |
| 1 | **A pause never ended.** A lasting partition separated the coordinator from both holders of some blocks, though other machines reached them all | One of those takes over | 61b475b | `partitioned_from_both_holders`, `Story.ACoordinatorPartitionedFromBothHoldersGivesWayToOneThatReachesThem` |
| 2 | **A result had one replica**, beside a machine that had been given up on after faults that had since healed (simulator) | That machine is tried once more, for 2 s | ac6dea9 | `Story.AMachineThatWasGivenUpOnStillTakesTheResult`, `Story.APartitionHealsBeforeTheLastTryForASecondCopy` |
| 3 | **The same**, beside a machine whose full disk was freed while it was paused (simulator) | It tries its disk on waking | e9febc5 | `Story.ADiskThatWasFreedDuringAPauseTakesTheResult` |
| 4 | **A catalog was reported, and then lost.** Its machine lost power a second later, and the rename had not been synced | The folder is synced, and so is a Zarr store's metadata | 8dd8ba0 | `name_is_synced` |
| 5 | **A black hole was taken for a full link.** When large packets or single streams were dropped while new connections passed, the job stood still for 83 to 168 s | It counts as a partition again, and costs 4 to 7 s | 378b6c3 | `black_hole` |
| 6 | **Status said "starting"** for a moment after a takeover, however far the job had come | It no longer does | 8dd8ba0 | `Status.AJobWithBlocksPlacedIsRunningEvenWithNoStatusOfItsEpoch` |
| 7 | **A pause outlived its cause.** One holder died, and the other's replica was corrupted. Later checkpoints made that replica whole, but nothing looked at it again (seed 167108) | Its machine looks again. The first fix [missed three cases](../simulator.md#found-by-reading) | 3a004fc, 0445010 | `Story.ALaterCheckpointRepairsADamagedReplica`, `replica_manager_test.cpp` |
| 8 | **A stall of 88 s on full links**, in the run of 3a004fc, 29 s of it after a partition had healed. We put it down to TCP's backing off. [That mechanism has been reproduced](../congestion.md#longer-timeouts-let-tcp-back-off-too-far), but **the whole stall has not**, so the cause is still an inference | TCP's timeout is bounded at 2 s, on Linux 6.15 or later, which these machines had | 29d42fe; its test, a643a2c | `Connection.IsStillTryingOftenWhenALongPartitionHeals` |
| 9 | **[A connection outlived its peer's loss of power](../transport.md#a-connection-that-outlived-its-peer)**, in the record of b977d2d. The first answer to the returned machine went into it and was lost, which once held a job for about 10 s | The kernel probes idle connections for replicas | 6afdf54 | `no_connection_is_kept` |
| 10 | **[A block still had one replica 18 s after the last fault](../simulator.md#one-more-in-a-million-618537)** (seed 618537). A timeout that had been lengthened for congestion was multiplied by each failed try | The time for the link is added once. A million seeds then passed | 9d8c08c | `Story.FailedTriesDoNotMultiplyTheWaitForALag` |

### What no audit had seen

Before the last run, reviewers [read the tree as its next maintainers would](second-reading.md), beside the rules of style: one read all of the system and only
reported, and one for each folder read and fixed it. Another read their changes, and the last auditor the two later ones to `src/`. Besides untidiness they found **wrong answers that need no fault**, with exit status 0:
workers that shared the offset of an open file, a `combine` whose result was dropped, masked cells merged as data, and more. They also found **a lost commit**:
`blockwork restart`, given while the ledger was silent, dropped a healthy job's (1e6880a). No audit had seen any of these, since its jobs do none of those things.
They are fixed, but [a second search](../quiet-mistakes.md) found about as many as the first, so there are probably more.

### Other checks of the audited commit

- From a fresh clone in a minimal Debian root, `make demo` and `make test` installed all that they need, and passed. Three tests were skipped for want of the satellite data.
- The campaigns of `make soak` on real processes passed: 654 faults in network namespaces, 603 on local machines, and 4,096 workers on one host with a death.
  The million seeds passed on the same `src/`. The long campaigns of fuzzing, etcd's members and the huge merge were not repeated.

## Not fixed

These cost only time. The figures are from the runs that are named.

- **A job can still stall for tens of seconds.** The 24.4 s of the last run were in a job that had just lost two machines and met three more faults, one of them a partition into halves that paused it for over 6 s.
  The 35 s of 29d42fe were on full links, and [mostly the time that the bytes need](../congestion.md).
- **A healthy coordinator can be replaced on a congested link.** In the run of b977d2d, a machine that was cut off one way, and already evicted, took over its role for 4.6 s.
  The coordinator shows that it is alive by rewriting its status in the ledger, and the 400 ms after which that counts as stopped do not grow with congestion. That is the probable cause, but it
  is inferred: the simulator does not delay the ledger on a congested link.
- **Faults that come faster than commits can hold a job back.** That was the 62 s of 1d62e9b, in a job with `--commit 40` and callbacks that were not deterministic. Forty rounds
  took 7.5 s, and a fault came about every 7. It went back to round 0 ten times, and committed as soon as it was left alone for that long. The checker now leaves such work out of a stall.
- One of those ten followed a stream between two healthy machines that went unanswered, 5 s after a partition had healed and 3 s after
  a third machine lost power. We do not know why.
- A machine whose own link out fills up may be evicted once, since its report of the congestion waits in the same queue (3 of 5 runs at 20 Mbit/s, on one host).
- A block that is hot only in the outer of two loops is seldom moved.

## Tests that were changed

When a fault test is changed, a reviewer who did not change it checks that it is as strict. [The journal](changed-tests.md) has every verdict.
