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

In a split round messages cost four times as much, and overlap with the wire. Splitting must promise a
gain of 10% to be chosen.

## On 32 separate machines
Virtual machines of one core (AMD EPYC, TCP with BBR), one block on each, arrays gathered, and etcd on the
root's machine. Traffic goes through tunnels that use the same core. **Speeds vary between machines by up
to a factor of two, and between runs.** "Far" adds 20 ms each way; "capped" is 100 Mbit/s each way.
`merge_bench` checked every answer. A run takes the median of 4 to 50 merges for each way; times are the
medians of the runs, in ms. Ratios are `auto` over that run's best fixed way: median / worst, target 1.1.

| | value | runs | auto | best fixed | ratio | ratio if none may split | pairwise | one receiver |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plain | 64 B | 4 | 4.7 (4,8; once 32) | 4.5 (16,2 or 8,4) | 1.05 / **1.65** | 1.04 / 1.11 | 5.7 | 5.5 |
| | 64 KiB | 3 | 8.4 (4,8) | 8.1 (4,4,2 or 8,4) | 1.10 / **1.12** | 1.02 / 1.11 | 9.8 | 14.0 |
| | 2 MiB | 4 | 44 (4,8 split) | 35 (split, 2 or 3 levels) | **1.36 / 1.53** | 1.21 / 1.22 | 97 | 297 |
| far | 64 B | 3 | 68 (32; once 4,8) | 47 (32) | **1.44 / 1.88** | 1.05 / 1.07 | 127 | 47 |
| | 64 KiB | 2 | 72 (32 split) | 60 (32) | **1.21 / 1.29** | 1.23 / 1.31 | 136 | 60 |
| | 2 MiB | 2 | 121 (32 split) | 97 (32 split) | **1.24 / 1.27** | 1.90 / 1.94 | 485 | 426 |
| capped | 64 B | 2 | 6.8 (4,8 or 32) | 5.6 (16,2 or 4,4,2) | **1.22 / 1.37** | 1.17 / 1.30 | 7.0 | 6.9 |
| | 64 KiB | 3 | 22.4 (8,4 or 16,2 split) | 18.9 (8,4 split) | **1.11 / 1.24** | 1.06 / 1.06 | 61 | 338 |
| | 2 MiB | 2 | 808 (4,8 split) | 815 (pairs or 4,8 split) | 1.00 / 1.07 | 1.41 / 1.43 | 888 | did not finish |

**The target is met in every run of one row, and by the median in two of nine;** a third is on the line. The choice does follow
the best one: fewer levels when far, splitting from 64 KiB when capped and at 2 MiB when not. The rows for
64 B and for capped 2 MiB include a run from before the corrections below, which do not change those
choices. The last of those rows leaves out the unsplit groups of 8 and more. The misses have three causes:

- **Noise, which here exceeds 10%.** For far 2 MiB and capped 64 KiB, `auto` mostly chose the very schedule
  that won. For plain 2 MiB one schedule took 35 and 63 ms under two names in one run, and 57 and 37 in
  another. The least of 16 noisy medians flatters the rivals, and `auto` always goes first in a lap. Still,
  8,4 split usually beat 4,8 split, which the model prices the same to 1%.
- **The first merge chooses too early.** With 20 ms added it has two echoes, which we think still pay for
  opening connections, and takes a message to cost 1.1 to 2.4 ms instead of 0.05. So it hands back in two
  levels. The job's second merge, the one that may not split, is within 7%. The plain and capped runs that
  chose 32 for 64 B had measured 0.7 to 0.9 ms one way, against 0.35 to 0.65. Not mended.
- **Large echoes stop growing too soon.** Any that takes 20 ms is trusted, so on the far network the first
  one is, at 2 MB/s, which looks like TCP's slow start. Predictions for 2 MiB are 3 to 30 times too high,
  and 64 KiB is split needlessly. Capped, one stream often reads 5 MB/s instead of 12, and groups of 4 are
  chosen over pairs. One plain run read 2 MB/s too. Not mended: echoes should grow until they last several
  round trips. Only repeated merges were timed; a single one would meet cold connections itself.

Where latency is all, the model is right: far unsplit merges of 64 B were predicted to 2% (12% at worst)
once the echoes were in.

**One receiver on a full link does not finish.** With 31 machines sending 2 MiB each to one at 100 Mbit/s,
which needs over 5 s, the receiver is evicted as cut off or silent within 4 s. The next to hold the root
meets the same end. Both tries made 22 recoveries, and were stopped after 90 and 60 s; the second had etcd
on another machine. No wrong answer was given, and none of the other 41 jobs made a recovery. `auto` never
chose this, but `--schedule 32` can, and a merge of long lists brings as much to its root. Not mended.

**What these runs corrected** (0d6b147):

| the model had | measured | ratio before | after |
| --- | --- | --- | --- |
| a split round pay 1.5 latencies, and streams collide on any network | one latency; when far, one split level is best | 1.68 (far, 2 MiB), 1.65 (4 MiB) | 1.24, 1.08 |
| a split round's messages cost 1.5 times the usual | 3 to 5 times, by a rough fit | 1.44 (plain, 64 KiB) | 0.99 and 1.46 |
| any predicted gain justify splitting | split merges run further behind their predictions | 0.99 and 1.46 | 1.10 and 1.12 |

The constants were fitted on the machines that then judged them. Asking a gain of 25% also stopped
16 stand-ins from splitting 2 MiB, which gave 1.22 to 1.68 on a busy host, against 1.25 to 1.47 when they split.

## On one idle host
16 stand-in machines on 32 cores, at 12d327c, before the corrections above. Medians in ms of one run;
[results](results.md) has the machine and the other rivals.

| value | auto | predicted | best fixed | ratio | auto, not split | predicted | best not split |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 64 B | 0.27 (16) | 0.46 | 0.23 (4,4) | **1.15** | 0.26 (16) | 0.46 | 0.23 |
| 64 KiB | 0.62 (4,4) | 0.81 | 0.61 (4,4) | 1.01 | 0.61 (4,4) | 0.81 | 0.61 |
| 2 MiB | 5.35 (16 split) | 5.93 | 5.20 (8,2 split) | 1.03 | 6.54 (pairs) | 8.18 | 6.69 |

Here the model is high, by 11 to 77%. The one miss is 0.04 ms behind the best.

## Its errors on one host
![predicted against measured](merge-cost-model.png)

The plot and the table are from before those corrections, and from one **busy shared host**, with a load of
45 to 105 on 32 cores. The capped rows use 32 network namespaces with a token bucket each way.
Medians in ms, from the last run, one block on each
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
is the best unsplit: 2.2 times as fast. [Separate machines](radix-k.md#on-32-separate-machines) reached only 1.6.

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
  took 1,650 to 2,200 ms, against 910 to 1,210 for 8,4. Each competing stream now costs 0.5%, if the wire is
  full, which is enough to change the choice and far from the real loss.
- **Starting each sender at a different receiver,** in case all were swamping the same one. A spread merge
  of 2 MiB took 450 ms against 430 without, so it was dropped. Spread merges on the capped network still take
  twice their prediction. We suspect acknowledgements queued behind data, but have not shown it.

The chunked hand-back and its fan-out were reasoned, and have one measurement: an ordinary merge of 2 MiB at
100 Mbit/s, handed back whole with a fan-out of 2, took 1,440 to 1,630 ms against 1,310 predicted.
