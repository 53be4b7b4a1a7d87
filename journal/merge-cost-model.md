# How `auto` chooses a schedule

## The problem
The best group size moves with the value and the network. Among 32 machines at 100 Mbit/s, one receiver
takes six times as long as pairs for 2 MiB, and is as quick as anything for 64 B. The first rule (groups
of 8, or 4 above 1 MiB) could not know that.

## The model (`src/layout/cost_model.cpp`)
A merge costs the sum of its rounds, and a round what its busiest worker pays:

    latency + further peers x cost of a message + bytes / min(peers x one stream, intake)
      + folding + memory for values that wait + 40 ns for every block

Which letters cross workers or machines follows from how many of each a run of blocks touches, in the
declared order and the present placement. A shortest path over the doublings gives the best power-of-two
schedule, once for each level at which splitting might begin. The same terms choose the fan-out for
handing back, where a large result flows in chunks of 128 KiB.

Two bandwidths are needed. In the plain-socket figures of the design, pairs moved 65 MiB/s and one
receiver 233, and no single number makes groups of 4 beat both.

**What is measured.** The first worker to reach a merge reports the values' size, and times a pair that
the merge will combine anyway. (With one block on each worker there is none: growth is taken as 1 and the
time guessed.) The coordinator times empty echoes from one node and from 16 as the job starts. Only for a
result of 16 KiB or more does it ask for large echoes, from one node and from four, growing until one
takes 20 ms or is 8 values or 2 MiB long. Speeds inside a machine are constants.

## Its errors
![predicted against measured](merge-cost-model.png)

Every figure here is from one **busy shared host**, with a load of 45 to 105 on 32 cores. The capped ones
use 32 network namespaces with a token bucket each way. **Nothing was measured on separate machines, or
with added latency**; `bench/merges.py` says how to. Medians in ms, from the last run, one block on each
machine, arrays gathered:

| | value | auto | best fixed | ratio | auto, not split | best not split | pairwise | one receiver |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 16 stand-ins | 64 B | 2.3 (16) | 2.5 (16) | 0.95 | 2.5 (16) | 2.5 | 3.1 | 2.5 |
| | 64 KiB | 2.7 (4,4) | 2.6 (16) | 1.04 | 2.6 (4,4) | 2.6 | 2.7 | 2.6 |
| | 2 MiB | 17.3 (4,4 split) | 12.1 (16 split) | **1.42** | 18.9 (pairs) | 14.7 | 16.1 | 25.2 |
| 32 at 100 Mbit/s | 64 B | 2.8 (32) | 3.2 (32) | 0.88 | 3.2 (32) | 3.2 | 3.8 | 3.2 |
| | 64 KiB | 21.1 (4,8 split) | 12.7 (8,4 split) | **1.67** | 32.7 (pairs) | 31.9 | 31.9 | 170 |
| | 2 MiB | 512 (4,8 split) | 381 (8,4 split) | **1.34** | 941 (pairs) | 924 | 924 | 5,542 |

The target of 10% is missed in three rows. How much of that is noise is not known: one schedule under two
names differed by up to 27% within a run, the 2 MiB stand-in row gave 0.95, 1.10 and 1.15 in earlier runs
(of earlier versions of the model), and in the quietest run 4,8 split took 11.2 ms for 64 KiB against a
best of 11.0.

Where the wire is the limit, unsplit merges are predicted to 2% (median; 15% at worst). Where waiting for a
core is the limit, the model is low by up to 11 times, since it keeps the least of several echoes.

Radix-k of 4 MiB at 100 Mbit/s took 843 ms gathered and 773 ms spread, against 1,832 ms for pairs, which
is the best unsplit: 2.2 times as fast.

## What failed
- **Taking the slowest of 16 echoes for the cost of 16 messages.** Under load that gave 0.45 ms a message,
  and so pairs: 3.3 ms where one group took 2.8. What exceeds a quarter of the latency now counts as latency.
- **Choosing after two echoes.** They ran while the workers were being forked, and the prediction was 3.5
  times too high. A merge now waits for all eight, unless they have taken 20 ms.
- **Timing a fold into fresh memory.** It predicted 350 to 730 ms for 180. It is now the least of three,
  in place.
- **Adding a split round's bytes in and out.** Right for a processor, but a wire carries both at once:
  22.5 ms predicted, 11.2 measured.
- **One split level for everything.** It has the fewest rounds, but 32 machines that each send 4 MiB to all
  took 1,650 to 2,200 ms, against 910 to 1,210 for 8,4. Each competing stream now costs 0.5%, which is enough to
  change the choice and far from the real loss.
- **Starting each sender at a different receiver,** in case all were swamping the same one. A spread merge
  of 2 MiB took 450 ms against 430 without, so it was dropped. Spread merges on the capped network still take
  twice their prediction. We suspect acknowledgements queued behind data, but have not shown it.

The chunked hand-back and its fan-out were reasoned, and have one measurement: an ordinary merge of 2 MiB at
100 Mbit/s, handed back whole with a fan-out of 2, took 1,440 to 1,630 ms against 1,310 predicted.
