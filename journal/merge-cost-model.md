# How `auto` chooses a schedule

2027-01-04

## The problem
A merge combines values in groups, level by level, and its *schedule* gives the group size at each level. For example, 4,8 means
groups of 4 and then one group of 8. In a merge of arrays a level may also be [*split*](radix-k.md), so that each member of a
group combines one slice. `--schedule auto` has to choose among all these, and the target is to come within 10% of the best.

The best group size depends on the value and on the network. Among 32 machines at 100 Mbit/s, sending everything to one receiver
takes six times as long as merging in pairs if the value is 2 MiB, but is as quick as anything if it is 64 B.

## The options
1. **A fixed rule.** Our first one used groups of 8, or of 4 above 1 MiB. It could know nothing of the network.
2. **A cost model,** fed with measurements from this run.
3. **Trying schedules and keeping the quickest.** A merge inside a loop could try its best few schedules, with each choice
   recorded in the ledger from a given round on.

We did not build the third, but simulated it on the recorded times of 27 jobs. It tried each of the model's three best schedules
for three merges, kept the one with the least median, and was judged on the later merges.

| | mean ratio to the best fixed way | worst | jobs beyond 1.1 |
| --- | --- | --- | --- |
| the model's choice | 1.01 | 1.19 | 1 |
| the trial's | 1.04 | 1.32 | 4 |

A short trial mostly picks up noise. On the plain network, every third or fourth merge of 2 MiB takes twice as long as the others,
whatever its schedule, TCP's congestion control or the commits. We suspect the host's limit on each virtual machine's processor
time. A long trial would help only a loop of hundreds of merges, and it would add state that replay must reproduce.

## The choice
We use a model, which is in `src/layout/cost_model.cpp`. A merge costs the sum of its rounds, and a round costs what its busiest worker pays:

    latency + a first packet + further peers x cost of a message + bytes / min(peers x one stream, intake)
      + folding + memory for values that wait + rewriting a value that grew + 40 ns for every block

The model knows which messages cross between workers or machines from how many of each a range of blocks touches, given the
declared order and the present placement. A shortest path over the possible doublings of the group gives the best power-of-two
schedule, and that search is repeated for each level at which splitting might begin. The same terms choose the *fan-out* of the
broadcast of the result, which is the number of machines to which each machine passes it on. A large result is broadcast in chunks
of 128 KiB.

The model needs two bandwidths, one for a single stream and one for a machine's whole intake. In our first measurements, on plain
sockets, pairs moved 65 MiB/s and one receiver took in 233, and no single figure can explain why groups of 4 beat both.

**What is measured.** The first worker to reach a merge reports the size of the values, and times the combining of one pair that
the merge would combine anyway. If each worker has only one block there is no such pair, so the value's growth is taken to be 1
and the time is guessed.

The coordinator times the network with *pings*, whose replies have a size that it chooses. As the job starts, while the blocks are
loading, it asks for empty replies from one node and then from 16. Only for a result of 16 KiB or more does it ask for large
replies, from four nodes and then from one. `NetworkEstimator` turns these timings into the model's figures. Speeds inside a
machine are constants. So are the latency and the cost of a message between local machines, where a small merge therefore waits
for no ping.

In a split round, messages cost five times as much, and that cost overlaps with the time on the wire. Splitting is chosen only if
it promises a gain of 10%. On a slow link it is [throttled](radix-k.md#on-a-slow-link).

### On 32 separate machines
These were virtual machines of one core (AMD EPYC, TCP with BBR, packets of 60 kB), with one block on each, and etcd on another
machine. The merged arrays were gathered. Their traffic goes through tunnels that use the same core. **Speeds vary by up to a
factor of two between machines, and also between runs.** The "far" network adds 20 ms each way, and the "capped" one is limited to
100 Mbit/s each way. `merge_bench` checked every answer, and no job made a recovery.

We made three runs of the model at 660fd93. Each run takes the median of 9 to 96 merges for each schedule, split or not. (It takes
only 2 or 3 for the unsplit rivals at 2 MiB, and at 64 KiB on the capped network.) The table's times are the medians of those
runs, in ms. A ratio is the time of `auto` over that of the same run's best fixed schedule, given as the median / the worst, and
its target is 1.1. "Before" is that ratio for an earlier version of the model, and "if none may split" is that ratio when no
schedule may split. We left out rivals that earlier runs had shown to be far behind. [`merge-cost-model.csv`](../bench/figures/merge-cost-model.csv)
has every run.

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

**The target is met in every run of eight rows, and missed for 2 MiB on the plain network.** There 8,4 split won twice and was 4%
behind once, and the model had given it the same cost as its own choice. It now prefers 8,4 (c5b9c3f), **which no fresh run has
confirmed.** The constants were fitted on the same kind of machine on which they were then tested, and some on the very same
machines.

Part of the gain over "before" comes from how we measured. `auto` used to go first in every iteration of the benchmark, where it
had to open the connections and always followed the same rival. It ran up to 24% behind the very same schedule given as a fixed
one. The order is now shuffled in each iteration, and the first iteration is not timed. So **these are merges over warm
connections.** The first few merges of 64 KiB on the far network take 180, 100 and 85 ms, and the model does not count the cost of
opening a connection.

A single receiver at 100 Mbit/s used to be [evicted again and again](congestion.md). At 9dffc6e that job finished three times in
three, once with two needless recoveries, and took 11 to 12 s for a merge whose bytes need 5.2. With 16 MiB it took 51 s, and made
no recovery.

**Added on 2027-01-05.** Three fresh runs on 32 such machines, with the code of f14f969 and so under TLS, confirm that correction. For 2 MiB on the plain
network `auto` chose 8,4 split each time, and took 46.7, 42.2 and 43.0 ms. That is 1.00, 1.10 and 0.98 times the best of six fixed split schedules, so **the
target is met, once with nothing to spare.** That best was 4,8 in all three runs, by 3 to 7% over 8,4, so the two are about as good as each other
([raw figures](../bench/figures/all-reduce-on-separate-machines.csv)). Small merges may now end in [swap rounds](all-reduce.md).

### The model's errors
![predicted against measured](merge-cost-model.png)

The table gives the predicted time over the measured one, for every schedule and run above except those that leave the result
scattered over the blocks. It has the median, and the range from the 10th to the 90th percentile.

| | not split | split |
| --- | --- | --- |
| plain | 0.79 (0.63 to 1.13) | 1.08 (0.84 to 1.41) |
| far | 1.01 (0.71 to 1.68) | 1.17 (0.89 to 1.41) |
| capped | 0.88 (0.70 to 1.02) | 0.89 (0.75 to 1.26) |

The four points far above the line all come from one job, of the twelve on the far network that needed large pings. It measured
13 MB/s instead of 200, which is what TCP's slow start would do. Such a reading would make a merge of 64 KiB take one level too
many.

### On one idle host
These are medians in ms on 16 local machines of an idle host, at c5b9c3f. There were three runs, with 1,196, 476 and 44 merges for
each schedule at the three sizes. The schedule is in brackets, and the ratio is the time of `auto` divided by that of the best
fixed schedule.

| value | `auto` | best fixed | ratio, median / worst | if none may split | pairwise | one receiver | target 1.1 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 64 B | 0.25 (4,4) | 0.25 (4,4) | 0.99 / 1.04 | 0.99 / 1.03 | 0.30 | 0.28 | met |
| 64 KiB | 0.50 (4,4) | 0.51 (4,4) | 0.98 / 1.03 | 0.99 / 0.99 | 0.60 | 0.55 | met |
| 2 MiB | 5.99 (4,4 split) | 5.79 (8,2 split) | 1.00 / 1.07 | 0.97 / 0.97 | 6.68 | 12.47 | met |

So `auto` is within 7% of the best fixed schedule in each of three runs. It
predicted 0.32, 0.56 and 4.2 ms for 64 B, 64 KiB and 2 MiB, and they took 0.25, 0.50 and 6.0 ms. For the first of these it had
earlier been 15% behind.

On one host the pings ran while the workers were still being forked, and read anything from 0.03 to 0.1 ms, so we use constants
there. Our first constants were a latency of 0.01 ms and 0.006 ms for a message, and were fitted on a busy host. They chose a
fan-out of 2, and did worse than the pings had:

| 64 B, ms, median of three runs | fan-out 2 | 4 | 8 | 15 |
| --- | --- | --- | --- | --- |
| 16 | 0.45 | 0.29 | 0.52 | 0.44 |
| 4,4 | 0.55 | **0.26** | 0.54 | 0.42 |

The constants are now 0.04 and 0.014, which choose 4,4 and a fan-out of 4.

## Wrong guesses
### We misread the pings
We logged the arrival of each reply in each batch of pings. Times are in ms.

| network | replies | arrived at | what we had concluded | now |
| --- | --- | --- | --- | --- |
| far | one empty, then 16 | 122; 41.7 to 44.6 | The latency is 61 one way, or each message costs 1 to 2. | The first reply of any batch gives the round trip, and a message costs at most 0.08. |
| far | four of 128 KiB | 121 to 126, then 42.7, 43.7, 82.9, 83.2 | The bandwidth is 2 to 6 MB/s. | A late reply had waited a round trip for TCP's window to open. We take the best rate that the earliest replies give. |
| capped | one of 256 KiB | 28.5 | The bandwidth is 5 to 10 MB/s, and 11 from four senders. | The first packet crosses the two links one after the other. Allowing for that gives 12.5. |
| plain | four of 512 KiB | 8 to 11.5 | The bandwidth is 210 MB/s. | About the same. |

We had expected that the replies should grow until they last several round trips. We tried that. It took over a second on the far
network, and still read 30 to 160 MB/s. Three small batches take 0.4 s. A slow link needs two, which take 0.1 s.

The cost of the first packet also explains why pairs took 61 ms for 64 KiB on the capped network, where we had predicted 39, and why they lost to 4,4,2.

### We mispriced values that grow
A concatenated list grows at each level, and a sum does not. For the census's catalog on 256 machines, `auto` chose
4,512,2,2,2,2,2, but 1024,64 was 0.6 s faster. The model charged a wide level for holding all of its values at once, which a list
must do anyway, and it charged nothing for rewriting the list at each level. With both errors fixed, `blockwork plan` gives
4,256,64 or 1024,64 for such a list. We did not time that again, because the catalog was then [gathered](gather.md) instead.

### Smaller mistakes
Most of these were timed on a busy shared host, with network namespaces for the capped network.

- **We took the slowest of 16 replies to be the cost of 16 messages.** Under load that gave 0.45 ms for a message, so the model
  chose pairs, which took 3.3 ms where a single group took 2.8. Any part of that cost which exceeds a quarter of the latency now
  counts as latency.
- **We chose after only two pings.** They ran while the workers were being forked, and the prediction was 3.5 times too high. A
  merge now waits for all eight, unless they have taken 0.1 s. With a limit of 20 ms, a busy start still misled it.
- **We timed a combine into fresh memory.** That predicted 350 to 730 ms for a merge that took 180. We now take the least of three combines in place.
- **We added a split round's incoming and outgoing bytes.** That is right for a processor, but a link carries both at once. It
  predicted 22.5 ms where we measured 11.2.
- **We expected a single split level to be best for everything,** since it has the fewest rounds. But 32 machines that each send
  4 MiB to all the others took 1,650 to 2,200 ms, against 910 to 1,210 for 8,4. Each competing stream now adds 0.5% if the link is
  full. That is enough to change the choice, although it is far less than the real loss.
- **We started each sender at a different receiver,** in case all were swamping the same one. A scattering merge of 2 MiB took
  450 ms with that and 430 without, so we dropped it. Separate machines showed no clear gain either. Scattering merges on the
  capped network still take nearly twice as long as predicted.
- **We believed the quickest reply on the far network.** One large reply came back sooner than any empty one, which read as
  131 GB/s, and so a value of 2 MiB was not split. No transfer now counts as shorter than 3% of a round trip.

The broadcast in chunks and its fan-out were decided by argument, and have only one measurement. An ordinary merge of 2 MiB at 100
Mbit/s, whose whole value was broadcast with a fan-out of 2, took 1,440 to 1,630 ms, where we predicted 1,310.
