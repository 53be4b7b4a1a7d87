# Rounds that go on at full speed through faults

2027-01-09

## The problem
An independent check ran an analyst's own rounds through 843 faults in 214 runs. No answer was wrong, but nine ordinary faults made a job take up to eight times as long, or never end.
They had one cause. Blocks moved only at a commit, a commit needed all blocks at the end of one round, none was asked for during a replay, and blocks ran up to 16 rounds ahead however long a round took.
So just when a job most needed to move or to save, it could do neither. The simulator had missed all of it, because its checkers asked only whether a run ends.

We planned four rules. Three are built, in part or whole. [What is left](#what-is-left) says how we would build the rest.

## What each rule gains
These are seconds on real processes, in network namespaces, with work that sleeps. Each is a single run on a busy shared host. The first column is from the independent check, unless it has a star.
Each column adds its rule to those before it. A dash means that it was not run.

| fault | before | rule 2 | and rule 1 | and rule 4 |
| --- | --- | --- | --- | --- |
| four deaths in a step of 30 s | 60 | 60 | 35 | 35 |
| the shared file system is full for 10 s, in a job of 25 s | over 200 | - | 25 | 25 |
| SIGTERM in a loop with rounds of 5 s | nothing saved | saved after 5 | - | saved after 5 |
| SIGTERM in a long step | nothing saved | - | - | needs rule 3 |
| 14 of 16 machines are replaced, in a job of 30 s | 141 to 152 | 153 | 56 | 56 |
| 14 of 16 machines come 2 s late, in a step of 10 s | 80 | 80 | 13 | 15 |
| the network is down for 5 s, in a job of 25 s | 140 | - | 33 | 34 |
| 40 iterations after a death, which need 17 s | 23.5 | 18.3 | 18.3 | 18.4 |
| one machine loses a tenth of its packets, in a job of 15 s | over 90 | - | 25 | 27 |
| *A loop of 20 iterations on 12 machines:* no fault | 24.7* | 24.8 | 24.7 | 24.8 |
| a machine is replaced | 26.0* | 26.3 | 25.7 | 25.2 |
| a death every 3 s | 58.7* | 43.1 | 31.2 | 34.0 |
| a death every second | over 110 | - | 57.8 | **over 150; over 80** |
| the coordinator dies; half are replaced | 28; 29 | - | - | 27.3; 27.2 |
| the coordinator cannot send; cannot receive | 56; 44 | - | - | 27.2; 26.6 |
| another machine cannot send; one disk is full | 35; 31 | - | - | 26.4; 26.1 |
| a notice every 3 s; a machine stops for 1 s of every 2 | 32; 43 | - | - | 32.1; 37.5 |

The column of rule 1 already had rule 4's parts for the file system and for lost packets, so the last column adds only the part for the network. It was run at a load of over 100, and the others at 30 to 80.

**A death every second is still a cliff.** In the one run that we traced, blocks were restored too slowly: requests for their states kept timing out, after a second each. Even after a rollback, no iteration and its commit fitted between two deaths.
Each new coordinator also forgot how far the job had come, and so put that rollback off. That is fixed, but a further run then rolled back six times, and had not ended after 120 s. The timeouts were not traced further.

The drills HEAVY, FINE and MERGE ran three times each beside the old build, at a load of about 100. Their times varied by up to half from run to run, so they show no small difference: HEAVY took 17 to 25 s before and 18 to 28 s after, FINE 8.6 to 14 s and 6.6 to 14 s, and MERGE 3.2 to 3.4 s and 2.8 to 3.7 s.
A drill whose replay log fills took 28 to 32 s before, and 27 to 31 s with the one commit that it now makes. With a late death it rolled back before, and was replayed after. Its log still overflows for a while, since it fills sooner than a commit can be afforded.

## Rule 2: a checkpoint is bounded in seconds
A checkpoint is taken at the furthest round of any block, so the lead of that block is what a commit, a notice or a move waits for. `RunAhead` bounds it in two ways.

- **The band.** A worker takes blocks ahead of each other only to keep them in the cache. If a turn takes 5 ms there is nothing to gain, and the band is one round. Otherwise it is as many rounds as take 2 s, up to 16.
  This replaces the rule that kept blocks in step if a callback took 250 ms. It alone cured the slow iterations after a death: a worker had run its inner blocks ahead while its neighbors waited for the outer ones.
- **The lead.** The band is only an order, and an idle worker ignores it. So the node tells its workers the job's slowest round, and a worker begins no new round once it has spent 4 s on rounds that lie more than one beyond that block's.

A checkpoint is now asked for during a replay too. It commits only once the replay is verified, as before. And once a replay log is half full, a commit is due if it costs under a tenth of the run and 5 s of work are unsaved.

| option | why not |
| --- | --- |
| A lead in rounds, from the mean time of a round | The levels of a merge are rounds that take no time. Each would wait for a message from the coordinator. Not built. |
| Charging every turn to its round | A turn can take under a microsecond. One sample in each 10 ms of work is enough. |
| Holding blocks in every round | Built first, and `BadMachine.NoneIsSuspectedWhenEveryCallbackIsSlow` failed: a machine began a slow step alone while the others were held, and was taken to hang. Blocks are now held only from a loop's second iteration on. |
| Holding a worker that spills | Each round that a block runs at one go saves it [a trip to the disk](bugs/a-loop-without-messages-spills-in-every-round.md). Such a worker is not held, and its checkpoints are not bounded. |

## Rule 1: place by the predicted finish
`quickest_course` is a pure function that compares staying, moving at the next commit, and rolling back to place all blocks anew. It replaces the count of deaths that called a replay hopeless, and a separate estimate for idle machines.
Each worker reports how many stages its blocks have passed since the commit, and how long it has been busy. The `Forecaster` turns those into the time to the next checkpoint and the work that a rollback would throw away.

Deaths count against a replay only while the slowest block is behind its own best. In a long step it never is, so those deaths cost only their own blocks. Lost blocks go first to idle machines, until those have as much left to do as the others.

Our wrong guesses, all found by the new checker:

- **That a rollback is cheaper than a move, since it needs no commit.** With costly commits the job rolled back to gain a tenth. It is now charged what a move is, and wins only by not waiting.
- **That all stages cost the same.** After one cheap exchange, a long step seemed two thirds done before it had begun: 48 s for an ideal of 18 s. New work is now priced by the latest stages.
- **That blocks do no work before their merge has a schedule.** With small values all of them do: 97 s for an ideal of 36 s.
- **That the old margin of a tenth would do for moves.** One replacement among 12 machines gains a little less, and so stayed idle. The margin is now 3%.

Moves also used measured costs when only some workers had any, so the others' blocks counted as free. They now use them only if all have.

## Rule 4: suspect what the machines share
- **The network.** A member that misses a coordinator which hears fewer than half raises the count in the record that holders already used. While that goes on, the coordinator evicts nobody, for as long as the rest would need to compute the unsaved work again, and a minute at most.
  Without a sign it waits 3.5 s, as it did before in a small job. Messages that were on their way are still lost after 3 s, and a loop then rolls back. So this saves mostly long steps: two seeds went from 139 s and 129 s to 52 s and 51 s.
- **The file system.** If most stores fail together, each gets 5 s to pass its probe before its blocks go to the first that does.
- **Lost packets.** We wanted one rule, that a machine is slow if its partners wait for it. But the machine that receives a large merge is waited for too, and moving its blocks would only move the wait. The trial of links did not seem fit either, since it takes the best of three transfers. Neither was tried.
  So a node counts the probes that it loses on its best path. It counts as slow if that is 7% while it waits for a third of the time, and three quarters of the machines lose none. **This adds a detector, and replaces none.**
  A first version blamed one of eight equally lossy machines, because the others had not yet had enough answers to report. Losses must now show in two windows in a row.

## The checker
`checkers/pace.cpp` allows a run twice its ideal, plus 10 s for each fault. The ideal is the time in which the machines that were there could have done the job's work, and the work that died with machines.
The seeds have 3 to 16 machines, loops and long steps, cheap and costly commits, and one kind of fault each.

| rules | seeds | failed | over 1.5 times the ideal |
| --- | --- | --- | --- |
| rule 2 | 400 | 55 | 30% |
| and rule 1, as first written | 400 | 3 | 18% |
| with the wrong guesses mended | 3,000 | 2 | 13% |
| and rule 4 for the network | 1,500 | 0 | 11% |
| the same, on new seeds | 2,500 | 2 | 10% of those that are timed |

**Seeds 800000101024 and 800000101524 still fail,** with 42 s and 37 s for an ideal of 12.5 s. All disks fill near the end of a long step, but a store learns that only when it writes. So they fail one by one, and each is evicted for those that have not tried yet.
The cure is probably to have every store pass a probe before the first is evicted.

Six cliffs are planted in `planted/bugs.toml`, under names that begin with `pace-`. The checker catches one, and stories catch the others. Every sixth seed is now a random job with late machines instead, so that the checkers of safety meet the new rollbacks too.

## What is left
**Blocks that are not loaded do not yet move for nothing.** A rollback stands in for that. If k of n machines have worked for a time t, it costs t·k/n, so it is cheap when many are idle, and is not chosen when few are. One late machine in a long step therefore stays idle until another dies.
The obstacle is that envelopes within a machine are not logged, and a block that is not loaded may have some in its mailbox. Rule 3 would make such a move an ordinary one at a commit, so we would build that first.

**The coordinator decides only once every worker has answered in the present generation.** A worker in a callback of 25 s puts a rollback off for as long.

**Rule 3, saving inside a long step, is not built.** A step that outlasts the time between two preemptions still never ends. We would build it so:

1. Give a checkpoint a flag `inside_step`. Its round R is the job's slowest, and it holds each block either after round R, or *prepared* in round R+1: after its local steps and its value for a merge, but before it sends. With no commit and re-readable input, a block may also be *unloaded*, as an empty blob.
   No saved block has sent or received anything of round R+1, so the cut is consistent, and `committed_round` stays a round that every block has passed.
2. Put the phase in the first byte of the block's blob. `BlockTable::on_epoch` restores it, and `BlockRunner::take_turn` already goes on from `prepared`. Partial values are saved already. Invariant 20 then reads "after round R, or prepared in R+1".
3. Blocks pass that place long before a checkpoint is asked for, and today's question ("how far have you come?") would find them beyond it. Holding them there would let large merge values pile up.
   So a worker saves each block *as it passes*, once its time in one round has exceeded a few seconds, and lets it go on. It needs no request for that. The blocks that passed earlier, during those few seconds, are saved as they were after round R, which is what the last commit holds if R is its round. So the coordinator first commits round R, and accepts an inside checkpoint only on top of that commit.
4. A commit inside the step is then a manifest that names the old blobs of some blocks and the new blobs of others. Each further one only adds blobs. The coordinator asks for one by the usual interval and at a notice, and no block waits for it.
5. A block that is restored as prepared sends again, so the replay logs must be kept from round R, as they are now. A block that was saved and then sent something else is caught by the digests, as now. `AllSaved` must still wait for a verified replay (invariant 21).
   A block's blob counts only for the epoch that restored it, as a piece of output does.
6. The output log is cut by rounds, but a prepared block has emitted pieces of round R+1 that it will not emit again. Save those with its blob, and emit them again on restore. The log then needs no change.
7. `checkers/commits.cpp` must accept either state of the model for each block, and `checkers/recovery.cpp` must see that no saved step runs again. A job that rolls dice is the test that matters.
8. Blocks that such a commit holds as unloaded or unprepared can move at it, if their worker holds them meanwhile. Their mailboxes may have envelopes of round R+1 from their own machine, so those must be logged from the start of a long step.
9. `bw.reduce` over a long axis has one callback for each block, and must go through that axis in windows to have anything to save.

**Also not done.** Steps outside any loop have only the band, and no bound on their lead. Broken connections are not mended from the replay log. The terminal and the report do not say what a recovery cost, and only the log names a rollback that places blocks anew. The record still grows with every name that has joined.
