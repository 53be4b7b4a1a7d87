# Radix-k, scans and redistribution

## The problem
A merge whose tree sends whole values keeps most machines idle: at the last level one of them takes in
everything. In *radix-k* (Peterka et al. 2009) the value is *split*: each member of a group combines one
piece of it. At the end the pieces are *gathered* on one block, or left *spread* over all. A trial on
plain sockets had shown that splitting a 4 MiB value is 3.4 times as fast. It had to work for any block
count and order, give the same floating-point bits as an unsplit merge (which always combines along one
fixed binary tree), and add nothing to the protocol, so that commits and replay cover it as they are.

## What can be split
Two interfaces were weighed, on paper: any type with `split` and `join` callbacks, or arrays of plain
elements with a length that the plan declares. We took arrays. A piece is then a slice of a buffer, so
splitting copies nothing; a fold reads letters where they arrived; and since every block knows every
piece's bounds, it knows which letters to wait for. The price: a sparse or compressed image cannot go
radix-k.

## One rule for every round
In the textbook form, member j of a group takes piece j of what the group holds. That needs every
member to exist, but `auto` pads 4,093 blocks with 3 absent ones, whose pieces someone must hold.

So we say only *where values are* between rounds (`Stage`): each run of blocks shares its partial value
evenly, and in order, among every `stride`-th of its blocks. A round sends each element from its holder
in one stage to its holder in the next. A short last run just has fewer holders. The same rule
gathers (a longer stride), spreads (a shorter one), and lets the first levels stay whole, which matters
with many blocks on a worker: splitting there would only make more letters.

The price, by counting: after the first split level a holder seldom keeps part of its piece, so it
sends 1.5 values in all with groups of 2 where the textbook sends 1, and 1.02 with groups of 8.

A spread result is dealt out in a last round, so block p of N always gets the p-th N-th of it. Without
that round the shares would depend on the schedule, and so on the network's speed in that run. Even a
spread merge ends by handing back an empty value: otherwise a block with an empty share could run any
number of merges ahead.

## On 32 separate machines
4 MiB on each of 32 one-core virtual machines, whose speeds differ by up to a factor of two and vary
between runs; [the cost model](merge-cost-model.md#on-32-separate-machines) describes them. Every answer
was checked. Times are medians in ms of three runs, each of 4 to 6 merges. In brackets is the schedule.
"Before" is the gain in an earlier series. Gains are over the best unsplit way tried (pairs when capped;
4,4,2 and 8,4 when far; all three and 4,2,2,2 otherwise), as median / worst of the runs. The target is 2.

| network | best unsplit | `auto`, gathered | gain | before | `auto`, spread | gain |
| --- | --- | --- | --- | --- | --- | --- |
| plain | 156 (4,4,2 or 4,2,2,2) | 70 (4,8) | 2.3 / **1.8** | 2.1 / 2.0 | 65 | 2.4 / 2.2 |
| 20 ms added each way | 330 (4,4,2) | 140 (32) | 2.4 / 2.1 | 1.96 / 1.90 | 130 | 2.6 / 2.3 |
| 100 Mbit/s | 1,755 (pairs) | 952 (8,4) | **1.84 / 1.84** | 1.6 / 1.5 | 761 | 2.3 / 2.3 |

So a gathered merge meets the target with latency, meets it on the plain network in two runs of three, and meets it
in one of three when capped. Nothing was changed for the first two, where the difference from before is noise and warmer connections.
Plain sockets reached 3.4, on 64 machines and without gathering.

## On a slow link
A link capped at 100 Mbit/s could give a gain of 2.5: pairs carry five values in turn, and radix-k two.
Pairs do run at the link's speed. Split rounds lost about 20 packets a machine in each merge, and their
times fell in steps of 200 ms, which is TCP's least timeout. Several streams with 600 kB each in flight
overflow a queue that seems to hold half a megabyte, and a short letter that loses its last packets has
nothing after them to show it.

Each try below was a socket option or a constant, and the losers were not committed. Medians in ms of 3 to 5 merges at
100 Mbit/s, in one run each; differences under 10% mean nothing.

| 2 MiB | 4,4,2 split | 8,4 split | 32 split |
| --- | --- | --- | --- |
| as it was (BBR) | 936 | 966 | 1,230 |
| CUBIC | 709 | 709 | 622 |
| CUBIC, each stream paced at 4 MB/s | 576 | 676 | 4,097 |
| CUBIC, packets of 9 kB | 427 | 761 | 646 |
| a least timeout of 20 ms | 661 | 712 | 478, but 4,172 with Reno |
| gathering in pairs | 927 | | |
| gathering in pairs, and a send buffer of 64 KiB | 479 | | |

| 4 MiB | 4,8 split | 8,4 split |
| --- | --- | --- |
| **a send buffer of 32 KiB, and a least timeout of 20 ms** | 921 | 817 |
| and each sender beginning at a different receiver, as in the rows below | 889 | 780 |
| with 16 KiB | 1,271 | 925 |
| with 64 KiB | 946 | 831 |
| with the usual timeout | 1,004 | 1,072 |
| with CUBIC | 852 | 835 |
| gathering in groups of 8 | 818 | 821 |

We kept the two options and nothing else (1bd4c68). A lone stream with a small buffer leaves the wire idle
(pairs took 2,364 ms with 64 KiB), and a far one would crawl, so they apply only to the letters of a split
merge, and only where the coordinator's timing of the network found a link that is slow and near. That is
kept with the merge's schedule, and the next exchange or handing back lifts the options. The shorter
timeout needs Linux 6.15.

Losses remain: three streams leave gaps, and seven still overflow the queue. So 4,8 is quicker for 2 MiB (436 against 541 ms), and
8,4 usually for 4 MiB. The model's terms for that are fitted to this one link. Sending to one peer at a time, as the
receiver asks, would avoid both, but needs a message more for each letter, and was not built.

## The scan and the redistribution
A scan tells each block what all blocks before it add up to. It goes up the merge's own tree, each leader
keeping its group's values, and then down. A prefix takes in one left branch of the fixed tree after
another, so it too has the same bits for every power-of-two schedule.

A redistribution lets any block send to any other. It cuts the block ids into k even runs, takes each
message to the run that its receiver is in, and repeats inside each run. Routing by the digits of the
distance would also suit any count, but takes a message for the previous block all the way round. A
round's memory is bounded by what is in transit; a permutation that happens to funnel through few blocks
is not smoothed out.

## Large values on one worker
At first a worker made all of its blocks' values before it folded any. The drill with 1,024 blocks, four
merges of 2 MiB, and 2 machines of 2 workers, on a busy shared host (three runs each, whole process):

| | seconds | largest process |
| --- | --- | --- |
| all values first, decoded and encoded at each level | 3.8 to 4.0 | 570 MB |
| arrays folded in place, in pairs, a block with a partial value running first (4d8d5be) | 1.4 to 1.7 | 150 MB |
| and large values made in the declared order (5f87837) | 1.6 to 1.7 | 35 MB |
| the same, but `--schedule 64,16` | 1.9 to 2.2 | 180 MB |
| `reference/drill_mpi.cpp` over TCP, of which 0.6 to 0.9 s is computing | 1.1 to 1.5 | 20 MB |

We expected the second row to hold a few values at a time. It held seventy, and with no exchange between
merges 130: blocks woke from one merge in the order in which they had fallen idle, all the odd ones first.
The third row's gain is in memory; any in time was lost in the noise. MPI computes in about half our
time, as it never stores a block's value: it folds each pair as it makes it. The drill also hands back
only its digest now, where MPI hands back the array.

Ordinary merges get the same ordering, but still encode each value and decode it again: 256 vectors of
2 MiB on one worker took 530 to 620 ms by any schedule, against 185 ms as arrays. Keeping them decoded
would need letters that are not bytes, and was not built.

`tests/soak/huge_merge.sh` merges two values of 2.25 GiB, in 72 s on the busy host. Its first run was right
but took 120 s and two needless recoveries. A commit had been priced without counting the merged values, so it
looked free, and the nodes lost touch while they copied it. The price is mended. A node still takes a
blob in one piece, so one of gigabytes may cost a recovery.
