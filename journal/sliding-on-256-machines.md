# The sliding census on 256 separate machines

## The question, written before the run
One host of 32 cores cannot show what the 3 TB census now waits for once its analysis takes only seconds. The dealer, the seams and the
stripes have met 256 machines only in the simulator and in namespaces, where a link costs no processor time and the writer has many cores.

1. Is the analysis within 1.3 times the useful work, on machines that differ in speed and use their one core for the network too?
2. Does a writer with one core keep up, and how far is the catalog from 15 s?
3. Do the deaths of the coordinator and of the writer cost more than that of any other machine?

256 machines are the fewest on which the writer, and not the analysis, should be the limit, and both targets name that size.

## The runs
Commit 9b558fe6, on 256 virtual machines with one core (AVX-512) and four workers each, and three more for etcd. Their traffic goes through
tunnels that use that same core, and their speeds vary. The job is `full` of [bench/scale](../bench/scale/README.md), and each row is one run, in this order.
Every catalog had the known digest, `fdb36a60f52be31e`. [The records](../bench/scale/timings-sliding.csv) have more columns.

| what dies silently | the analysis is done | two machines have the rows | the catalog is there | the median machine's processor time | commits |
| --- | --- | --- | --- | --- | --- |
| m7, in its first window | 9.5 s | 9.6 s | 17.8 s | 6.3 s | 6 |
| m100, likewise | 9.3 | 9.4 | 16.5 | 5.9 | 9 |
| m7, after 5 s | 9.5 | 9.6 | 18.6 | 6.1 | 2 |
| the coordinator, after 5 s | 9.3 | 9.4 | 17.2 | 6.2 | 4 |
| the writer, after 7 s | 9.3 | 9.4 | 20.3 | 6.0 | 2 |
| version 0.1.0: m7, after 5 s | 21.3 | 36.5 | 64.3 | 10.5 | 1 |

Version 0.1.0 ran only once, and last. Its three earlier runs on such machines took 57, 68 and 57 s.

## The answers
1. **No.** Without the 0.6 s of starting, the analysis takes 1.4 to 1.5 times the median machine's processor time. That time includes
   seams and duplicates, so the ratio to the useful work is somewhat worse. We did not time the useful work by itself. A window takes 1.5 s and a machine
   gets only four, so one more window at the end is a quarter more time.
2. **Not quite.** The catalog comes 3.6 times as soon, where 4 was wanted. While rows waited, the writer's core was never idle: in one sampled run about 40% was user time,
   37% system time and 22% was taken by the host. Its link alone needs 5 to 6 s of that core. The writer that took over at 8.5 s, with nearly all rows waiting, needed 11.8 s.
   So 15 s needs rows from about 3 s on, without a gap. But 3.8 s after the launch only 64 windows were accepted in the second run, although 250 should have been computed by 2.3 s.
3. The coordinator's death costs nothing that shows. The writer's cost 2 to 3 s here, and can cost up to those 12 s if it comes at the very end.

A trivial census was computed after 1.9 s, published after 2.1 and gone from all machines after 2.3.

## What acceptance waits for
We did not find the whole cause. In the third run, samples of each machine's processor, one a second, put the end of its first window 1.6 to 2.4 s after the job's start, since 30% of the first two seconds was system time.
But window 47 was accepted only after 3.7 s.

| suspect | what we measured afterwards, on one host |
| --- | --- |
| Short tasks share the core with the next window. | With four workers on a core, a join takes 70 to 85 ms on average and up to 170, a fold 1 ms and a finish 14 ms. Four machines finished their first windows 0.2 s after the last was computed. So it is a small part. |
| The scan's root moves, and values are asked for again. | In the simulator, with the commit as the root, the 250th window came after 2.5, 2.6 and 4.6 s at latencies of 1, 30 and 100 ms. As it is, it comes after 2.4, 3.1 and 4.1 s. That is no gain, so it stays. |
| Ticks and relays. | At 1 ms the simulator accepts all 250 windows within 0.7 s of the first, although each of its steps waits for a callback. |
| The network. | Not measured, and what is left. Each seam has 7 MB, and 250 of them set out at once, on new connections, through tunnels that share a busy core. The simulator's curve is like the real one at a latency of 100 ms. |

The next run should note when each first seam is sent and received. A smaller seam is the likeliest remedy. ([That guess was wrong.](a-windows-way.md))

The analysis ends late because 251 machines work, so 1,024 windows need a fifth turn. The median machine had done its work 7.0 s after the start, and the last after 8.8.
Teams should shorten that turn, but one machine that we looked at then had 25 to 33% system time and hardly computed. The dealer takes a team to cost 0.1 s, which seems far too little on new paths. We have not changed that.

The trivial census was one window, shared by a team of all machines. A team now has at most 8 machines unless each gets two million cells. That has not been timed on separate machines.

## A wrong guess
We expected that 256 machines would first show a fault in the dealer or the stripes, which had never run on separate machines. Nothing failed but the
script that starts the runs, in which a module of the tests hid one of the same name.
