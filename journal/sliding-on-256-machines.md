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

## A wrong guess
We expected that 256 machines would first show a fault in the dealer or the stripes, which had never run on separate machines. Nothing failed but the
script that starts the runs, in which a module of the tests hid one of the same name.
