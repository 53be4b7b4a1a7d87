# How `auto` chooses a schedule

## The problem
A merge combines values in groups, level by level, and its *schedule* is the group size at each: 4,8 is groups
of 4 and then one of 8. A level of a merge of arrays may also be [*split*](radix-k.md), each member combining
one slice. `--schedule auto` has to choose.

The best group size moves with the value and the network. Among 32 machines at 100 Mbit/s, one receiver
takes six times as long as pairs for 2 MiB, and is as quick as anything for 64 B. The first rule (groups
of 8, or 4 above 1 MiB) could not know that.

## The choice: a model (`src/layout/cost_model.cpp`)
A merge costs the sum of its rounds, and a round what its busiest worker pays:

    latency + a first packet + further peers x cost of a message + bytes / min(peers x one stream, intake)
      + folding + memory for values that wait + rewriting a value that grew + 40 ns for every block

Which letters cross workers or machines follows from how many of each a run of blocks touches, in the
declared order and the present placement. A shortest path over the doublings gives the best power-of-two
schedule, once for each level at which splitting might begin. The same terms choose the *fan-out* for
handing the result back: how many machines each passes it on to. There a large result flows in chunks of 128 KiB.

Two bandwidths are needed. In our first measurements, on plain sockets, pairs moved 65 MiB/s and one
receiver 233, and no single number makes groups of 4 beat both.

**What is measured.** The first worker to reach a merge reports the values' size, and times a pair that the
merge will combine anyway. (With one block on each worker there is none: growth is taken as 1 and the time
guessed.) The coordinator times *echoes*, which are replies of a size that it asks for: empty ones from one node
and from 16 as the job starts, beside the loading. Only for a result of 16 KiB or more does it ask for large
ones, from four nodes and then from one. `src/layout/soundings.cpp` reads them. Speeds inside a machine are
constants, and so are latency and the cost of a message between stand-ins, where a small merge waits for no
echo.

In a split round messages cost five times as much, and overlap with the wire. Splitting must promise a
gain of 10% to be chosen. On a slow link it is [throttled](radix-k.md#on-a-slow-link).

## On 32 separate machines
Virtual machines of one core (AMD EPYC, TCP with BBR, packets of 60 kB), one block on each, arrays gathered, and
etcd on another. Traffic goes through tunnels that use the same core. **Speeds vary between machines by up to a
factor of two, and between runs.** "Far" adds 20 ms each way; "capped" is 100 Mbit/s each way. `merge_bench`
checked every answer, and no job made a recovery. These are three runs of the model at 660fd93. A *way* is a
schedule, split or not. A run takes the median of 9 to 96 merges for each way (2 or 3 for unsplit rivals at
2 MiB and capped 64 KiB); times are the medians of the runs, in ms. Ratios are `auto` over that run's best fixed
way: median / worst, target 1.1. "Before" is that ratio for an earlier version of the model, and "if none may
split" is it with splitting forbidden to all. Rivals that earlier runs had shown to be far behind were left out;
[`timings.csv`](../bench/merges/timings.csv) has all that ran.

| | value | auto | best fixed | ratio | before | if none may split | pairwise | one receiver |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plain | 64 B | 5.8 (32) | 5.7 (32) | 1.00 / 1.02 | 1.05 / 1.65 | 1.03 / 1.05 | 9.5 | 5.7 |
| | 64 KiB | 8.0 (4,8) | 7.9 (4,8) | 1.02 / 1.05 | 1.10 / 1.12 | 1.01 / **1.10** | 13.8 | 10.4 |
| | 2 MiB | 41 (4,8 split) | 35 (8,4 or 4,8 split) | **1.22 / 1.23** | 1.36 / 1.53 | **1.14 / 1.37** | 94 | 260 |
| far | 64 B | 47 (32) | 46 (32) | 1.02 / 1.02 | 1.44 / 1.88 | 1.01 / 1.03 | 131 | 46 |
| | 64 KiB | 52 (32) | 53 (32) | 0.98 / 1.00 | 1.21 / 1.29 | 0.97 / 0.98 | 140 | 53 |
| | 2 MiB | 93 (32 split) | 93 (32 split) | 1.00 / 1.01 | 1.24 / 1.27 | 0.96 / 1.04 | 268 | 283 |
| capped | 64 B | 7.5 (32) | 7.2 (32) | 1.04 / 1.07 | 1.22 / 1.37 | 1.01 / 1.05 | 12.0 | 7.2 |
| | 64 KiB | 23 (8,4 split) | 25 (two split levels) | 0.98 / 1.02 | 1.11 / 1.24 | 0.98 / 1.00 | 66 | 337 |
| | 2 MiB | 457 (4,8 split) | 436 (4,8 or 4,4,2 split) | 1.01 / 1.05 | 1.00 / 1.07 | not run | 1,024 | 11,800 |

**The target is met in every run of eight rows, and missed for 2 MiB on the plain network.** There 8,4 split
won twice and was 4% behind once, and the model had priced the two alike. It now prefers 8,4 (c5b9c3f), **which no fresh run has
confirmed.** The constants were fitted on the kind of machine that then judged them, some on the very same machines.

Part of the gain over "before" is in the measuring. `auto` used to go first in every lap, where it opened the
connections and always followed the same way, and it ran up to 24% behind its own schedule under
another name. Laps are now shuffled, and the first is not timed. So **these are warm merges.** The first few on
the far network take 180, 100 and 85 ms for 64 KiB, and the model does not price opening a connection.

One receiver at 100 Mbit/s used to be evicted again and again. At 9dffc6e it finished three times in three, once with
two needless recoveries, and took 11 to 12 s a merge where the wire needs 5.2. With 16 MiB it took 51 s, and none.

## Its errors
![predicted against measured](merge-cost-model.png)

Predicted over measured, for every way and run above, except those that leave the result spread over the blocks:
the median, and the 10th to the 90th percentile.

| | not split | split |
| --- | --- | --- |
| plain | 0.79 (0.63 to 1.13) | 1.08 (0.84 to 1.41) |
| far | 1.01 (0.71 to 1.68) | 1.17 (0.89 to 1.41) |
| capped | 0.88 (0.70 to 1.02) | 0.89 (0.75 to 1.26) |

The four points far above the line are one job of the twelve far ones that needed large echoes. It read 13 MB/s
instead of 200, as slow start would make it. Such a reading would make 64 KiB take a level too many.

## What the echoes really said
A *volley* is several echoes asked for at once. We logged the arrival of each one. Times are in ms.

| network | echoes | arrived at | the old reading | now |
| --- | --- | --- | --- | --- |
| far | one empty, then 16 | 122; 41.7 to 44.6 | 61 one way, or 1 to 2 a message | the first of any volley gives the round trip, and a message costs at most 0.08 |
| far | four of 128 KiB | 121 to 126, then 42.7, 43.7, 82.9, 83.2 | 2 to 6 MB/s | a late echo waited a round trip for its window: the best of the first so many counts |
| capped | one of 256 KiB | 28.5 | 5 to 10 MB/s, and 11 from four | the first packet crosses both links in turn: 12.5 |
| plain | four of 512 KiB | 8 to 11.5 | 210 MB/s | about the same |

We had expected that echoes should grow until they last several round trips. That was tried: it took over a second on
the far network, and still read 30 to 160 MB/s. Three small volleys take 0.4 s. A slow wire takes two, and 0.1 s.

The first packet also explains why pairs took 61 ms for 64 KiB when capped, where 39 was predicted, and lost to 4,4,2.

## Choosing again from measured times
A merge inside a loop could try its best few schedules and keep the quickest, with each choice in the ledger
from a given round. We did not build it, but replayed it on the recorded times of 27 jobs: try the model's
three best for three merges each, keep the least median, and judge on the later merges.

| | mean ratio to the best fixed way | worst | jobs beyond 1.1 |
| --- | --- | --- | --- |
| the model's choice | 1.01 | 1.19 | 1 |
| the trial's | 1.04 | 1.32 | 4 |

A short trial picks the noise. On the plain network every third or fourth merge of 2 MiB takes twice as long, whatever its
schedule, TCP's congestion control or the commits; we suspect the host's limit on each machine's processor time.
A long trial would help only a loop of hundreds of merges, and would put more state into replay.

## Values that grow
A joined list grows at each level, where a sum does not. For the census's catalog on 256 machines `auto` chose
4,512,2,2,2,2,2, and 1024,64 was 0.6 s faster. The model charged a wide level for holding its values at once,
which a list must do anyway, and charged nothing for writing the list anew at each level. With both mended,
`blockwork plan` gives 4,256,64 or 1024,64 for such a list. That was not timed again: the catalog is now
gathered in pieces.

## On one idle host
On 16 stand-in machines `auto` is within 7% of the best fixed way in each of three runs: see [results](results.md). It predicted
0.32, 0.56 and 4.2 ms for 64 B, 64 KiB and 2 MiB, and they took 0.25, 0.50 and 6.0. The first had been 15% behind.

Echoes there ran while the workers were being forked, and read 0.03 to 0.1 ms. Our first constants, 0.01 ms and 0.006 a
message, were fitted on a busy host. They chose a fan-out of 2, and were worse than the echoes:

| 64 B, ms, median of three runs | fan-out 2 | 4 | 8 | 15 |
| --- | --- | --- | --- | --- |
| 16 | 0.45 | 0.29 | 0.52 | 0.44 |
| 4,4 | 0.55 | **0.26** | 0.54 | 0.42 |

They are now 0.04 and 0.014, which choose 4,4 and a fan-out of 4.

## What failed
Most of these were timed on a busy shared host, with network namespaces for the capped network.

- **Taking the slowest of 16 echoes for the cost of 16 messages.** Under load that gave 0.45 ms a message,
  and so pairs: 3.3 ms where one group took 2.8. What exceeds a quarter of the latency now counts as latency.
- **Choosing after two echoes.** They ran while the workers were being forked, and the prediction was 3.5
  times too high. A merge now waits for all eight, unless they have taken 0.1 s: at 20 ms, a crowded start still misled it.
- **Timing a fold into fresh memory.** It predicted 350 to 730 ms for 180. It is now the least of three,
  in place.
- **Adding a split round's bytes in and out.** Right for a processor, but a wire carries both at once:
  22.5 ms predicted, 11.2 measured.
- **One split level for everything.** It has the fewest rounds, but 32 machines that each send 4 MiB to all
  took 1,650 to 2,200 ms, against 910 to 1,210 for 8,4. Each competing stream now costs 0.5%, if the wire is
  full, which is enough to change the choice and far from the real loss.
- **Starting each sender at a different receiver,** in case all were swamping the same one. A spread merge
  of 2 MiB took 450 ms against 430 without, so it was dropped. Separate machines showed no clear gain either.
  Spread merges on the capped network still take nearly twice their prediction.
- **Believing the quickest of the far echoes.** One came back sooner than any empty one, which read as 131 GB/s,
  and 2 MiB was not split. No transfer now counts as shorter than 3% of a round trip.

The chunked hand-back and its fan-out were reasoned, and have one measurement: an ordinary merge of 2 MiB at
100 Mbit/s, handed back whole with a fan-out of 2, took 1,440 to 1,630 ms against 1,310 predicted.
