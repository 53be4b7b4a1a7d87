# Windows and batches are sized by cores, and a snapshot stays on one machine

2027-01-05

> **Replaced in part.** A window may now [leave machines spare](spare-machines.md), and that page also says why there were so few commits.

## The problem
On 256 machines of one core with 16 workers each, the full 3 TB was a single window. No row left and no commit was made before the end, the kernel took
37 to 49% of the processor, and the 32 rounds after round 15 took half of the analysis. Nobody knew what those rounds were.

We gave 16 separate machines the same share each (four snapshots of 42 x 2400 x 3600 cells) and profiled one of them. These are virtual machines whose
traffic goes through tunnels that use the same core, and whose speeds differ by up to a factor of two. *Busy* counts everything that runs on the machine.
Every figure is from one run, and every catalog had the right digest. [The raw figures](../bench/figures/scale-windows-by-cores.csv) are kept.

## What we found
- **The 32 rounds are the analysis itself.** The levels are read in batches, and each batch takes three rounds: the swap of ghosts, and the merge of sigma
  up and down. Round 15 is about a third of the way through the batches. Joining regions and following tracks take only the last few rounds.
- **The kernel's time is the first touch of memory.** Two functions that prepare fresh pages had 24.5% of the samples, which is about 5 s for each gigabyte:
  on a virtual machine the host must supply the page too. The job used 1.3 GB on each machine, because it held four snapshots at once.
- **Measuring memory took another 3%.** Each worker walked its page tables for a 300th of the time, and there were 16 of them on the core.
- **The window was so long because it was sized by workers.** A window is to keep each worker busy for a second or two. Sixteen workers on one core were
  taken for sixteen cores.

## The options
These runs are of 90049b9, whose choices were overridden by `--window` and `--batch`.

| a machine's share of a window | levels in a batch | seconds | kernel | median busy | busiest |
| --- | --- | --- | --- | --- | --- |
| four snapshots, as before | as chosen | 23.0 | 5.7 | 17.2 | 22.2 |
| one snapshot | 14 | 19.9 | 3.2 | 15.5 | 19.7 |
| **one snapshot** | **4** | **19.6** | **2.2** | **13.9** | 18.2 |
| the same, with huge pages for the heap | 4 | 19.0 | 2.1 | 14.4 | 18.5 |
| half a snapshot | 7 | 24.1 | 2.5 | 17.2 | 23.8 |
| 13/16 of a snapshot, so that most snapshots are cut | 7 | 32.2 | 3.9 | 23.8 | 28.6 |

**Cutting a snapshot between machines costs more than any window saves.** One cut carries 11 MB of ghosts each way, and on these machines a megabyte through
TLS and a tunnel costs more than analysing it. That finding shaped [the placement](roles-count-as-work.md), which keeps snapshots whole.

## The choice
`Resources::workers_per_core` tells a plan how many workers share a core. The census sizes its windows (e6f764e) and its batches (2475c47) by the cores, and
workers that share a core share the budget for measuring memory. The full size on 256 machines then has four windows, and a quarter of the rows can leave after each.
[Its runs](full-size-on-256.md) made one commit each. Machines that have a core for each worker are not affected.

The rounds were not removed. While a snapshot lies on one machine, its rounds pass through shared memory and cost no waiting, since the core has other
blocks to run. Fewer and larger batches would have saved rounds, and cost 1.6 s of the processor in fresh memory.

## What it costs
Tracks compare each snapshot with the one before. With four consecutive snapshots on a machine, one such comparison in four crossed the network, and now
all of them do. We did not measure that by itself; it is included in the table.

## Wrong guesses, and what we did not try
- **We took the late rounds for pointer jumping,** and meant to overlap them with the next window.
- **We expected to even out the machines by shifting the ends of their ranges.** The last row of the table is what that costs.
- Huge pages gained nothing beyond the noise.
- Blocks could read their own halos from the input, as the library's calls do, and swap nothing. A cut would then cost only the merge of sigma. We did not
  build it, because the benchmark's decomposition was chosen in order to exercise the swap.
- The first commit often comes only after the second window. A checkpoint is asked for once the slowest block has finished a round, and by then the quickest
  machine may have passed the end of the first window.
