# Radix-k, scans and redistribution

2027-01-04

## The problem
A merge whose tree sends whole values leaves most machines idle, and at the last level one machine takes in everything. In
*radix-k* (Peterka et al. 2009) the value is *split*, and each member of a group combines one slice of it. At the end the slices
are either *gathered* on one block or left *scattered* over all blocks (a reduce-scatter). A trial on plain sockets had shown that
splitting a value of 4 MiB is 3.4 times as fast.

Our version had three more requirements. It had to work for any number and order of blocks. It had to give the same floating-point
bits as an unsplit merge, which always combines along one fixed binary tree. And it had to add nothing to the protocol, so that
checkpoints and replay would cover it unchanged.

## The options and the choice
### What can be split
We compared two interfaces, by argument. One takes any type, with `split` and `join` callbacks. The other takes arrays of plain
elements, whose length the plan declares. We chose arrays. A slice is then just part of a buffer, so splitting copies nothing, and
combining reads the messages where they arrived. Every block knows the bounds of every slice, so it also knows which messages to
wait for. The price is that a sparse or compressed image cannot use radix-k.

### One rule for every round
In the textbook form, member j of a group takes slice j of what the group holds. That needs every member to exist. But a schedule
pads the number of blocks: `auto` adds 3 absent blocks to 4,093, and somebody must hold their slices.

So we describe only *where the values are* between rounds (`Stage`). Each range of blocks has one partial value, which is divided
evenly and in order among every `stride`-th block of the range. A round then sends each element from the block that has it in one
stage to the block that has it in the next. A short last range simply has fewer blocks to divide among. The same rule gathers
(with a longer stride) and scatters (with a shorter one). It also lets the first levels stay unsplit, which matters when a worker
has many blocks, since splitting there would only make more messages.

We counted the price. After the first split level a block seldom keeps any part of its slice. So with groups of 2 it sends 1.5
times the value's size in all, where the textbook form sends 1, and with groups of 8 it sends 1.02 times.

A scattered result is redistributed in one last round, so that block p of N always gets the p-th of N equal slices. Without that
round the slices would depend on the schedule, and so on the network's speed in that run. Even a scattering merge ends with a
broadcast, of an empty value. Otherwise a block whose slice is empty could run any number of merges ahead.

### The scan and the redistribution
A scan tells each block what all the blocks before it add up to. It goes up the merge's own tree, with each group's leader keeping
the values of its group, and then down again. A prefix is built by taking in one left branch of the fixed tree after another, so
it too has the same bits under every power-of-two schedule.

A redistribution lets any block send to any other. It divides the block ids into k equal ranges, takes each message to the range
that has its receiver, and repeats that inside each range. Routing by the digits of the distance between sender and receiver would
also suit any number of blocks, but it takes a message for the previous block all the way round. The memory of a round is bounded
by the messages in transit. A permutation that happens to pass through a few blocks is not evened out.

## The gain, on 32 separate machines
Each of 32 one-core virtual machines had a value of 4 MiB. Their speeds differ by up to a factor of two and vary between runs;
[the page on the cost model](merge-cost-model.md#on-32-separate-machines) describes them. Every answer was checked.

The times are in ms, as the median of three runs, each of 4 to 6 merges, with the schedule in brackets. A gain is over the best
unsplit schedule that we tried. Those were pairs on the capped network, 4,4,2 and 8,4 on the far one, and all three and 4,2,2,2 on
the plain one. Gains are given as the median / the worst of the runs, and the target is 2. "Before" is the gain in an earlier
series.

| network | best unsplit | `auto`, gathered | gain | before | `auto`, scattered | gain |
| --- | --- | --- | --- | --- | --- | --- |
| plain | 156 (4,4,2 or 4,2,2,2) | 70 (4,8) | 2.3 / **1.8** | 2.1 / 2.0 | 65 | 2.4 / 2.2 |
| 20 ms added each way | 330 (4,4,2) | 140 (32) | 2.4 / 2.1 | 1.96 / 1.90 | 130 | 2.6 / 2.3 |
| 100 Mbit/s | 1,755 (pairs) | 952 (8,4) | **1.84 / 1.84** | 1.6 / 1.5 | 761 | 2.3 / 2.3 |

So a gathered merge meets the target when there is latency. On the plain network it meets the target in two runs of three, and on
the capped one in one run of three. We changed nothing for the first two networks, so their difference from "before" is noise and
warmer connections. Plain sockets had reached 3.4, but on 64 machines and without gathering.

## On a slow link
A link that is capped at 100 Mbit/s could give a gain of 2.5, because merging in pairs carries five values one after another and
radix-k carries two. Pairs do run at the link's speed, but split rounds did not. They lost about 20 packets on each machine in
each merge, and their times came in steps of 200 ms, which is TCP's minimum retransmission timeout. Several streams with 600 kB
each in flight overflow a queue that seems to hold half a megabyte. A short message that loses its last packets has no later
packet to reveal the loss, so it waits for the timeout.

Each trial below was a socket option or a constant, and the losers were not committed. The figures are medians in ms of 3 to 5
merges at 100 Mbit/s, in one run each, so differences under 10% mean nothing.

| 2 MiB | 4,4,2 split | 8,4 split | 32 split |
| --- | --- | --- | --- |
| as it was (BBR) | 936 | 966 | 1,230 |
| CUBIC | 709 | 709 | 622 |
| CUBIC, each stream paced at 4 MB/s | 576 | 676 | 4,097 |
| CUBIC, packets of 9 kB | 427 | 761 | 646 |
| a minimum timeout of 20 ms | 661 | 712 | 478, but 4,172 with Reno |
| gathering in pairs | 927 | | |
| gathering in pairs, and a send buffer of 64 KiB | 479 | | |

| 4 MiB | 4,8 split | 8,4 split |
| --- | --- | --- |
| **a send buffer of 32 KiB, and a minimum timeout of 20 ms** | 921 | 817 |
| and each sender beginning at a different receiver, as in the rows below | 889 | 780 |
| with 16 KiB | 1,271 | 925 |
| with 64 KiB | 946 | 831 |
| with the usual timeout | 1,004 | 1,072 |
| with CUBIC | 852 | 835 |
| gathering in groups of 8 | 818 | 821 |

**We kept the two options in bold and nothing else** (1bd4c68). A single stream with a small buffer leaves the link idle (pairs
took 2,364 ms with 64 KiB), and one with a long round trip would crawl. So the options apply only to the messages of a split
merge, and only if the coordinator's timing of the network found a link that is slow but has a short round trip. That finding is
recorded with the merge's schedule, and the next exchange or broadcast lifts the options. The shorter timeout needs Linux 6.15.

Some losses remain. Three concurrent streams leave the link idle at times, and seven still overflow the queue. So 4,8 is quicker
for 2 MiB (436 against 541 ms), and 8,4 is usually quicker for 4 MiB. The cost model's terms for this were fitted to this one
link. Sending to one peer at a time, when the receiver asks, would avoid both losses, but it needs one more message for each
envelope, and we did not build it.

## Large values on one worker
At first a worker made the values of all its blocks before it combined any. We ran the drill with 1,024 blocks and four merges of
2 MiB on 2 machines of 2 workers, on a busy shared host. Each row is three runs of the whole process.

| | seconds | largest process |
| --- | --- | --- |
| all values first, decoded and encoded at each level | 3.8 to 4.0 | 570 MB |
| arrays folded in place, in pairs, a block with a partial value running first (4d8d5be) | 1.4 to 1.7 | 150 MB |
| and large values made in the declared order (5f87837) | 1.6 to 1.7 | 35 MB |
| the same, but `--schedule 64,16` | 1.9 to 2.2 | 180 MB |
| `reference/drill_mpi.cpp` over TCP, of which 0.6 to 0.9 s is computing | 1.1 to 1.5 | 20 MB |

**A wrong guess** was that the second row would hold only a few values at a time. It held seventy, and 130 if there was no
exchange between the merges. The cause was that blocks woke from one merge in the order in which they had become idle, so all the
odd ones came first. The third row's gain is in memory, and any gain in time was lost in the noise. MPI computes in about half our
time, because it never stores a block's value, but combines each pair as it makes it. Note also that our drill now broadcasts only
a digest of the array, where the MPI version broadcasts the array.

Ordinary merges get the same ordering, but they still encode each value and decode it again. On one worker, 256 vectors of 2 MiB
took 530 to 620 ms under any schedule, against 185 ms as arrays. Keeping them decoded would need messages that are not bytes, and
we did not build that.

`tests/soak/huge_merge.sh` merges two values of 2.25 GiB, which takes 72 s on the busy host. Its first run was right, but took
120 s and made two needless recoveries. We had estimated the cost of a checkpoint without counting the merged values, so it looked
free, and the nodes missed heartbeats while they copied it. That estimate is fixed. A node still takes in a blob in one go, so one
of gigabytes may cost a recovery.
