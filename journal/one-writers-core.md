# The roofline of the one writer

2027-01-08

## The questions, written before the runs
[On 256 machines](sliding-on-256-machines.md) the writer's one core has 12 s of work for 5.7 GB. One host cannot say where they go, since there a link costs no processor time
and the disk's work is done on other cores. About 20 virtual machines of one core are the fewest that have stripes and make rows faster than one can write them.

1. What do the link, a direct write and a direct read each cost that core, and which of them leave it free for other work?
2. How far is the writer from the sum of those, and what is the rest?
3. In a second run on as many: what do the changes gain together, and which size of write, number of threads and way of joining suits that machine?

## The runs
Two sets of 20 machines, and three for etcd, ran `rows-2048+writer@4s` of [bench/scale](../bench/scale/README.md). The first writer dies, so its successor finds most of the 3.2 GB waiting, as in a large job.
The machines differ in speed by up to a factor of two, and their traffic goes through tunnels that use the same core. All 14 catalogs had the same size and CRC. **The 3 TB was not part of these runs.**

## The roofline
| by itself, on one such machine | seconds for a GB | of which the core is busy |
| --- | --- | --- |
| receiving by plain TCP | 3.7 to 3.9 | 3.5 to 3.7 |
| a direct write | 0.27 to 0.55 | 0.03 to 0.11 |
| a direct read | 0.31 to 0.47 | 0.03 to 0.15 |

Nothing that a receiver can set made the link cheaper: not `SO_RCVLOWAT`, `SCHED_BATCH`, naps between reads, or 15 streams in place of 3. So **one bit of a row costs half a nanosecond,** and all of its printing costs as much as 70 to 100 bits.
The disk leaves the core free, but only if there is something else to do.

| the writer's seconds for a GB of CSV, while rows wait; one profile of each, on the same machine | before (bad99fff) | after | what the hardware needs |
| --- | --- | --- | --- |
| the tunnel, the sockets, and what the host takes | 1.17 | 0.91 | 0.71 for the 0.19 GB that now travel |
| TLS and frames | 0.16 | 0.13 | 0.07 for the cipher |
| printing | 0.39 | 0.44 | 0.13, [by counting](packed-rows.md#the-roofline) |
| CRCs | 0.08 | 0.14 | 0.06, if both passes were in the cache |
| the kernel's share of writing, and now of reading | 0.11 | 0.22 | 0.06 |
| idle, and all else | 0.05 | 0.11 | |
| reading back after the last write | 0.28 | 0.01 | |
| **together** | **2.24** | **1.96** | **1.03** |

| seconds from the takeover to the published catalog; the builds took turns, and the first of each was profiled | | | |
| --- | --- | --- | --- |
| before | 8.67 | 7.88 | 7.75 |
| after | 6.62 | 6.46 | 6.10 |

That is a fifth less, but the profiles show only an eighth. The prefetch of lines and the huge pages, which are described below, came after these runs.

## Fewer bytes
A sliding census makes pieces of about 13,000 rows, and each column took the bits of its range in the whole piece. Three things changed. We counted their shares from a sample, and measured only their sum.

| | bits of a row that it saves |
| --- | --- |
| Each 64 numbers have a least value and a width of their own. That suits ids, latitudes and top levels, which drift. | about 20 |
| A column whose values are all floats travels as floats, and the writer rounds them. Nine digits have 30 bits, of which a float fills 24. | about 35 |
| A column that is a multiple of the square root of the one before it travels as corrections to the last digit. That is a radius beside its area. | about 30 |

The packer finds these rules in the values of each piece, and checks every row. One row that breaks a rule sends its column the old way. Both sides set the default rounding for as long as they work.

| ns for a row of 42 levels; the median of nine of those machines, and the quickest | bytes | printing |
| --- | --- | --- |
| before | 39.1 | 38.9; 31.6 |
| the shorter codes | 28.3 | 55.7; 41.8 |
| and a shared cell is a ready pattern, and bounds are checked for each row | 28.3 | 41.5; 34.5 |
| and alike numbers are rounded without looking up a power for each | 28.3 | 38.7; 31.1 |
| and the place of the next lines is prefetched | 28.3 | 35.4; 32.9 |

With one level a row fell from 32.5 bytes to 23.8. Compiled for AVX2, printing took 53 ns before and 51 now.
**Small pieces pay for it:** those of 180 rows fell from 33.2 bytes to 27.3, but take 42 ns in place of 33. That is a loss where no link is in the way.

## Reading back behind the writer
The draft was read back only at the end, since another process might change it until then. That took 0.28 to 0.48 s for a GB, and the core was idle for 40% of it.

| option; one run of each, on the first set of machines | seconds from the takeover to the catalog |
| --- | --- |
| at the end | 8.87 and 8.47 |
| not at all, which would break a promise | 7.29 |
| **just after each write** | 8.03 |

An early reading counts only with a proof that nobody has written since:

- The file system is ext4, XFS, Btrfs or tmpfs, so that every writer goes through this kernel.
- A writer that has closed the file has left an event of inotify, which fails the draft as it did before.
- A write lease is refused while anybody else has the file open or mapped. We take one at the end, and give it back at once, so it [stalls nobody](hash-once.md#the-seal).
- A cut by name needs no open file. It destroys what is then the last byte, and a byte is read only once a later one has been written.

Without that proof, as on NFS or while somebody reads the draft, all of it is read at the end as before. Formats other than CSV still are.

The buffers for direct reads and writes now begin on a huge page. Writing a GB and reading it back then took 0.13 to 0.14 processor seconds on one host, in place of 0.18 to 0.21.

## On one host
This is `census --synthetic 1024,1,2400,3600 --seed 91 --blocks 1024,1,8,8 --smooth 8 --machines 8 --processes 4 --freeze m5@3`, which gives 1.5 GB, on 32 idle cores with AVX2. The builds took turns.

| seconds, four runs of each | before (34cf3c59) | after (1e206a82) |
| --- | --- | --- |
| from launch to exit | 3.39, 3.24, 3.22, 3.34 | 2.98, 2.87, 2.92, 2.88 |
| from the job's end to the catalog, in four other runs | 0.46, 0.44, 0.45, 0.54 | 0.11, 0.08, 0.11, 0.07 |

Version 0.1.0 took 5.9 s [on an earlier occasion](lasting-copy.md), so that is about twice as fast, and **misses the 2.5 times that we wanted.** The writer is no longer the cause. The 28 workers that survive are busy until 2.7 s or later,
and in a profile of a shorter run the whole output had about a twentieth of the processor time.

## What lost, and wrong guesses
- We expected copies, hashes and the node to matter. In the steady state they have under 0.1 s for a GB together.
- The shorter codes at first gained almost nothing in a job: 2.16 and 2.05 s for a GB, against 2.31 and 1.96. Printing took twice as long on those machines as on ours, and rose by 0.16 s.
- Fetching the powers of ten in a loop of their own gained nothing that showed.
- Writes of 2 MB took 6.83 s, and five threads with writes of 4 MB took 6.78, against 6.62 for three threads and 8 MB.
- Joining 15 cells takes 11 ns in a loop of its own. Loading them all before storing any took 10, and a table of finished cells 16. Four cells to a vector with `vpcompressb` took 10, and 7.7 with transposes in registers.
  The last would gain the writer 2%, for a second printer that only some processors run.
- We expected two sets of hashes and a second list of pieces to be most of the launcher's memory for each piece. Without them its peak on two local machines grows by 560 bytes for each, where it grew by 580.
  The rest seems to be the indexes of the stores and of the log. A sliding census has about 550 pieces for a GB.

## What is left
- The link is still nearly half. A row's track takes up to 39 bits. As an age and a displacement from its id it would take about 20, but the packer would have to be told the grid's shape.
- A writer that takes over begins again at the first row.
- The first 64 MB pass through the writer's store.
