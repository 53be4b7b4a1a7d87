# Who shares a slice, and how long a window is

2027-01-05

> **Replaced in part.** Windows and batches are now [sized by cores](windows-by-cores.md), and idle survivors [no longer sit out the failure timeout](failure-detection.md).

## The problem
With [windows](windows.md#beside-19c4ca3) the census was up to a quarter slower than at 19c4ca3 on input that fits in memory, and slower
through a silent death too, which is the figure that matters most. It also took 8 to 20 ns of the processor for a cell, where 7 are
wanted. Profiles did not show why, since the workers were mostly waiting. So we had each worker record when it entered and left each
step, and added up the time that it spent idle before each.

Unless we say otherwise, the figures are seconds on an idle AMD EPYC of 32 virtual cores without AVX-512, with 16 workers and
`--smooth 8`. A trial is one or two runs ([raw figures](../bench/figures/window-length.csv)). The trials that are listed there under
384bd2c chose their windows and stripes by environment variables, which were never committed; `--window` repeats the windows.

## What was in the way
- **Workers ran ahead.** A worker swept one block before it had sent the ghosts of its others, so its peers waited. The blocks of a
  grid with windows now stay in step (d64b412). The figures of that trial were not kept.
- **Narrow blocks were copied** out of the page cache. They are mapped if their worker has the blocks beside them (348fc70), which
  now means half a row of blocks (430583d).
- **Mapped pages were gone over again and again.** A mapping remembered only its latest stretch, and blocks run in Morton order, so
  an input of 4.3 GB was populated as 32 GB. That took a fifth of the processor (384bd2c). And the first block to release a chunk let it be
  unmapped, so slices of 2400 x 3600 cells were mapped 2.9 times (27c0181). Both inputs are now mapped once.
- **The blocks of a snapshot were dealt out to four workers in stripes of two.** That evens out their loads best, but each of them
  then maps every row. This was the largest cause, and the first table shows it.

## The options
### Placement and length, undisturbed
These runs have `--blocks 16,1,8,8` on one machine, at 27c0181.

| a worker's blocks | snapshots in a window | 16,16,1024,2048 | 16,3,2400,3600 |
| --- | --- | --- | --- |
| stripes of two | 4 | 1.00 | 0.72 |
| **one range** (7049fec) | **4** | 0.58, 0.57 | 0.48, 0.45 |
| one range (6116071) | 8 | 0.55, 0.59 | 0.45, 0.46 |
| a whole snapshot | 16 | 0.65, 0.59 | 0.48, 0.49 |

A cut that leaves time whole, `--blocks 1,1,8,8`, has only four blocks for each worker:

| a worker's blocks | 16,16,1024,2048 | 16,3,2400,3600 |
| --- | --- | --- |
| any four, to even out their weights; they are copied | 0.90, 0.91 | 0.78, 0.75 |
| one range of about four | 0.90 | 0.78 |
| **half a row, which is mapped** (7049fec) | 0.77 | 0.57 |

Treating that cut as 16,1,8,8 would be quicker still, and would give the same catalog. We do not, because a given `--blocks` is the real cut.

### Length, through a death
Tracks tie each window to the next, so when a machine falls silent the others can work on only until the window ends. Then they wait
for the rest of the failure timeout, which is 1.5 s. At 19c4ca3 they had the whole job to go on with.

| m2 is stopped | 19c4ca3 | four workers share a snapshot | **a snapshot for each worker** (6116071) |
| --- | --- | --- | --- |
| a file of 16,10,2400,3600 on 4 machines of 4 workers | 2.69 | 2.97 | 2.55 |
| synthetic 48,21,2400,3600 on 8 machines of 3 | 7.98 | 5.91 | 4.70 |

We did not build the alternative of linking a window's tracks one window later. A round makes its partners wait for each other however
old the data is that they send, so survivors would stop just as soon.

## The choice
A worker gets one range of blocks if that is whole slices, or at least a row of a file's blocks. On one machine, which cannot survive a
death, a window stays short. On several machines of one host it has a snapshot for each worker, unless that would be more than 2^28
cells for each, the input is compressed, or memory is short. The rule for [a network](windows.md#how-large-a-window-and-a-batch-should-be) is unchanged.

The longer window has a price. It needs more memory: 740 MB against 543 for the standard input on four machines, on a busy shared host.
And more must be read again after a death, which counts where uncompressed input lies on slow storage. We did not time that case.

## Where the targets stand
[`window-targets.txt`](../bench/figures/window-targets.txt) has every run. Figures are medians of three, with the worst in brackets.

### From launch to the catalog, through a silent death
Each commit's m2 is stopped at a quarter, a half and three quarters of its own undisturbed time, one run each. The first four rows
are from the idle host, and the last two from a busy shared one with AVX-512, whose load was 30 to 116.

| input, blocks and machines | 088ada4 | 19c4ca3 | 153a436 |
| --- | --- | --- | --- |
| contiguous 16,16,1024,2048 in 16,1,8,8, on 4 machines of 4 workers | 2.10 (2.31) | 2.18 (2.30) | 2.22 (2.43) |
| the same, deflated | 2.69 (2.91) | 3.65 (3.98) | 3.74 (4.02) |
| contiguous 4,21,2400,3600 in the census's own blocks | 2.31 (2.53) | 2.45 (2.52) | 2.49 (2.69) |
| the same in 1,1,8,8 | 2.82 (2.87) | 3.23 (3.32) | 3.40 (3.45) |
| synthetic 6,21,4000,5000 in 6,1,16,16 | 3.90 (3.95) | 4.10 (4.15) | 4.40 (5.13) |
| synthetic 48,21,2400,3600 in 48,1,8,8, on 8 machines of 3 | 6.65 (7.49) | 7.50 (7.71) | 8.76 (9.06) |

Every median is now lower than both of the others. **But in the first, third and fifth rows the gain over 19c4ca3 is only 4 to 6%**, which
is within the noise, and with an early death the third was slower, 2.24 s against 2.08. Those jobs take about a second, so the failure timeout is most of
their time. Only replaying a silent machine's blocks before it is evicted could shorten that, and we did not build it.

The last row was tried on the idle host too. One of its stops caused no recovery, probably because that job had already finished, and the
script then kept none of the row's figures. It now times the stops by the quickest undisturbed run.

### A late death on slow storage
Four machines read deflated slices through [a slow file system](../bench/input/slowfs.cpp), at 125 MB/s each, and one is stopped at 80% of
the run. It may add 2 s, and 1.2 times the lost window shared among the survivors. These runs were on a busy shared host, at 088ada4.

| input, in 8 x 8 blocks | windows | undisturbed | with the death | the worst run adds | allowed | read again |
| --- | --- | --- | --- | --- | --- | --- |
| 4,8,2400,3600 | 1 | 2.78 (2.79) | 5.17 (5.33) | 2.56 | 3.11 | 24% |
| 16,3,2400,3600 | 4 | 4.09 (4.10) | 7.18 (7.47) | **3.38, missed** | 2.41 | 16% |

In the second case the counters show that two of the dead machine's snapshots were read again, and not one. The death comes just as the third window
ends, so we infer that its commit was not complete. The survivors also have only one window's work to fill the failure timeout with.

### The full size
The synthetic 3 TB with `--memory 32G` took 167 s on 20 cores of a busy shared host with AVX-512, in one run at 2b966d8. That is 5.2 ns of
the processor for a cell. Its peak was 2.0 GB, and its catalog has the same SHA-256 as on 256 machines, `fdb36a60f52be31e`.

### Processor time for a cell
| ns for a cell of a contiguous file | 16,16,1024,2048 | at 19c4ca3 | 4,21,2400,3600 | at 19c4ca3 |
| --- | --- | --- | --- | --- |
| blocks left to the census | 9.7 (10.9) | 12.7 | 10.1 (12.0) | 13.6 |
| 8 x 8 blocks in each snapshot | 13.1 (13.2) | 18.1 | 10.4 (10.7) | 21.0 |
| the same on 4 machines | 13.1 (13.3) | 17.5 | 10.6 (11.3) | 21.6 |
| `--blocks 1,1,8,8` | 14.7 (15.5) | 24.3 | 11.9 (11.9) | 21.0 |

**The target of 7 ns is missed.** With AVX2, in the census's own blocks, smoothing takes 3.0 ns, W and its moments 1.3, unpacking and
finding land 0.8, and the cores and their labels 1.3. The operating system takes 2 more, mostly to map the input and to clear pages. Blocks of
128 x 256 cells add a fifth for their ghosts, and read those from memory twice. On a busy shared host with AVX-512, single runs of 4.3 and 12.9 GB took
5.1 to 6.0 ns in the census's own blocks, and 7.2 to 7.5 with a snapshot of 8 x 8 blocks for each worker.

On that host two workers were 64 times as quick as the reference, or 32 times for each, where 30 are wanted. Their worst run was only 19 times for each.

### The library's labelling, and the reshaping
Neither cost anything. These are five runs of each commit in turn, on the standard input ([raw figures](../bench/figures/census-reshaping.csv)).

| commit | what it follows | blocks left to the census | 16,1,8,8 on 4 machines |
| --- | --- | --- | --- |
| 70262b2 | | 0.478 (0.485) | 0.894 (0.917) |
| 693bb72 | the renaming, and the new launcher and options | 0.482 (0.511) | 0.876 (0.925) |
| 40e3e09 | the census's move to the library's labelling | 0.468 (0.497) | 0.867 (0.912) |
| 239ffc1 | the splitting of the worker | 0.480 (0.493) | 0.859 (0.899) |
| 7ac704e | [the kernels in Highway](census-speed.md#the-kernels-in-highway), and the transport in shared memory | 0.397 (0.434) | 0.816 (0.821) |
| 06ce122 | the splitting of the coordinator, the node and the layout | 0.389 (0.417) | 0.789 (0.815) |

## Wrong guesses
- **We took the gain of a snapshot for each worker to come from its not waiting for others**, and gave one machine longer windows too
  (6116071). But short windows in ranges were as quick. Their workers wait more in each batch, but less at the end.
- **Leaving out `MADV_POPULATE_READ`** saved 3 to 10%. We kept it, since without it a failing disk would raise a signal and not an error.
