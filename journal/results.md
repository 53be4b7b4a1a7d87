# Every target, and where it stands

This is the one current list of our targets. Each row has the latest figure that we measured, and links to the page that says how it was measured and why it is what it is.
**A figure belongs to its commit, and was not measured again at later ones.** Hosts differ in speed by a factor of two, so compare only within a row.

- Unless a row says otherwise, it is from an idle host of 32 cores, as the median (and the worst) of three runs, and every answer was checked.
- *Separate* machines are virtual machines of one core. A *rehearsal* runs 997 nodes on 64 such machines. A *busy* host had other work.
- The last column says how many times as fast the job was as at [the baseline, 153a436](README.md#the-commits-that-many-pages-cite), where the two were run in turn.
  If that was at an earlier commit than the row's, it names that commit. Much of what is listed here did not exist at the baseline.
- Where a target for the same job was later made stricter, only the stricter one is listed.

To update a row, replace its figure, verdict, commit and link. The older figure stays on its own page.

## The main job: the census through a silent death

| what | wanted | measured | verdict | commit | gain over 153a436 |
| --- | --- | --- | --- | --- | --- |
| 3 TB on 1,000 separate machines, to the end of the analysis | 10 s | not measured | | | not measured |
| the same, over 16 machines with the same share each | 1.5 | not measured | | | not measured |
| the same, to a Zarr catalog in an object store | 12 s | not measured | | | not measured |
| the same, to one CSV on one machine's disk | 1.25 times that machine's link and disk, and 45 s | not measured | | | not measured |
| the same, healthy machines evicted | none | not measured | | | not measured |
| [3 TB on 256 separate machines, to one CSV](main-job-on-256.md#through-a-silent-death) | 2.7 times as fast as 8436f47 | 23.4 (24.1) s, against 67.3 (68.8): 2.85 times; but 2.25 against its best run | met | e8a00301 | not measured |
| [that time, over the median machine's busy time](main-job-on-256.md#through-a-silent-death) | 1.4 | 1.82 (1.89) | **missed** | e8a00301 | not measured |
| [one slow machine of 64 separate ones, over the undisturbed run](full-size-on-256.md#on-64-machines) | 1.2 | 1.10 at worst | met | 75ec6d93 | not measured |
| [a death every 10 s among 64, over the undisturbed run](main-job-on-256.md#a-death-every-10-s-on-64-machines) | 1.3 | 1.12 (1.19) | met | e8a00301 | not measured |
| [one slow machine of 8 local ones](stragglers.md#the-targets) | 1.33 | 1.31 at worst | met | 2ec366e | not measured |
| [what a death adds to a census of 0.6 s on 8 local machines; the coordinator's](full-size-on-256.md#on-one-idle-host) | 0.5 s | 0.29 s; 0.38 s at worst | met | cabdc904 | not measured |
| [what a death adds to a census of 17 s](first-results.md#against-the-targets) | 3 s and a fifth of the run: 6.39 s | 2.4 to 2.8 (3.7) s | met | 1d62e9b | not measured |
| [what a late death adds on slow storage, for two inputs](window-length.md#a-late-death-on-slow-storage) | 3.11 s; 2.41 s | 2.56 s; 3.38 s at worst, on a busy host | met; **missed** | 088ada4 | not measured |
| [4.3 GB through a death, on 4 local machines](window-length.md#from-launch-to-the-catalog-through-a-silent-death) | no target | 2.10 (2.31) s | | 088ada4 | 1.06 |
| [the same, deflated](window-length.md#from-launch-to-the-catalog-through-a-silent-death) | no target | 2.69 (2.91) s | | 088ada4 | 1.39 |
| [275 GB on 256 separate machines](scale.md#the-results) | 30 s | 8.1 (9.8) s | met | 3a004fc | not measured |
| [the same, over 16 machines with the same share each](scale.md#the-results) | 1.5 | 2.7 | **missed** | 3a004fc | not measured |
| [what a death adds to that](scale.md#the-results) | 5 s | 3.7 s at worst | met | 3a004fc | not measured |

## Noticing deaths, and starting

| what | wanted | measured | verdict | commit | gain over 153a436 |
| --- | --- | --- | --- | --- | --- |
| [from a death to the replay, once survivors are idle, on 64 separate machines: a member's; a relay's; the coordinator's](folding.md#on-separate-machines) | 0.5 s | 0.24; 0.26; 0.48 s, in one run each | met | d95a94a4 | not measured |
| [the same in the rehearsal](folding.md#on-separate-machines) | 1 s | not measured; 1.5 and 1.7 s with busy survivors | | d95a94a4 | not measured |
| [from the coordinator's death to the new epoch, in the rehearsal](folding.md#on-separate-machines) | 2 s | 5.5 s with busy survivors, in one run | **missed** | d95a94a4 | not measured |
| [from the last launch until the job begins, on 256 separate machines](main-job-on-256.md#through-a-silent-death) | 1 s | 0.64 (0.68) s | met | e8a00301 | not measured |
| [the same in the rehearsal](folding.md#on-separate-machines) | 2 s | 4.5 to 5.0 s, of which all but 0.2 s is the launching of 17 nodes on each core | **missed** | d95a94a4 | not measured |
| [the coordinator's share of a core, among 256 separate machines](main-job-on-256.md#through-a-silent-death) | 10% | 21 (27)%, of which the job's processes take 7 to 9% | **missed** | e8a00301 | not measured |
| [the same in the rehearsal](folding.md#on-separate-machines) | 25% | 35% in one run, of which the job's processes take 12% | **missed** | 89c999e9 | not measured |
| [healthy machines evicted under 5% packet loss](failure-detection.md#what-it-gives) | none in 20 runs | none in 60 runs, after a fix for one in 40 | met | not recorded | not measured |
| [the same on a full link, on slow first connections, and on a crowded core](failure-detection.md#what-it-gives) | none in 20 runs of each | none in two series of 20 | met | b55bf5a, and later | not measured |
| [an evicted machine that was healthy has blocks again](standing.md#what-we-chose) | 1 s | 0.86 to 0.98 s at its first return, and up to 5.3 s at later ones, in the simulator | **missed** | not recorded | not measured |
| [a rack of 16 machines among 256 is cut off for 30 s](scale.md#the-results) | the job finishes, or pauses and then finishes | both cases did, in one run each | met | 3a004fc | not measured |
| [a trivial job](first-results.md#against-the-targets) | 0.3 s | 0.12 (0.12) s | met | 3113178 | unchanged |

## The census on one host

| what | wanted | measured | verdict | commit | gain over 153a436 |
| --- | --- | --- | --- | --- | --- |
| [537 MB in 1,1,8,8 blocks on 2 machines of 1 worker, over the reference, for each worker](fresh-pages.md#what-gained-nothing) | 30 times as fast | 27 (20) on one host, and 32 (30) on another, with no gain between them | **missed** on one host of two | 8e203bc; 15d9e796 | not measured |
| [537 MB on 2 machines of 1 worker, over the reference](first-results.md#against-the-targets) | 24 times as fast | 54 | met | 3113178 | 1.06 |
| [4.3 GB, over our version on Dask](first-results.md#against-the-targets) | 10 times as fast | 29 | met | 3113178 | 1.18, at 1d62e9b |
| [processor time for a cell](window-length.md#processor-time-for-a-cell) | 7 ns | 9.7 to 14.7 ns | **missed** | 2b966d8 | not measured |
| [a curvilinear C-grid, over a rectilinear grid](model-grids.md#a-second-try) | 1.3 | 1.72 and 1.85 | **missed** | 2b966d8 | not measured |
| [what `--labels` to Zarr adds](census-labels.md#compressing-straight-from-the-runs) | 50% | 17 and 26% | met | 5f2da53 | not measured |
| [what encryption adds](encryption.md#what-it-costs-whole-jobs) | 5% | 1 to 4% | met | 5b0cc58 | not measured |
| [what the library's labelling adds to the processor time, with large blocks; with small ones](labelling.md#the-options) | 5% | 3 to 4%; 8 to 11%, on a busy host | met; **missed** | 40e3e09 | not measured |
| [peak memory for 4.3 GB](first-results.md#against-the-targets) | 7.07 GB | 2.80 GB at worst | met | 3113178 | not measured |
| [peak memory for 8 times the snapshots](memory.md#the-targets-measured-again-2b966d8) | 1.1 times | 1.07 | met | 2b966d8 | not measured |
| [20 times `--memory`, over no limit, uncompressed; deflated](memory.md#the-targets-measured-again-2b966d8) | 1.25 | 1.06; 1.33 | met; **missed** | 2b966d8 | not measured |
| [the full 3 TB](window-length.md#the-full-size) | right, within `--memory 32G` | right, in 2.0 GB and 167 s; one run on a busy host | met | 2b966d8 | not measured |

## Reading

| what | wanted | measured | verdict | commit | gain over 153a436 |
| --- | --- | --- | --- | --- | --- |
| [the census of deflated slices over the floor, on 4 machines: in memory that was used before; in fresh memory](fresh-pages.md#why-two-people-saw-different-figures) | 1.5 | 1.55 (1.95); 1.88 (1.96) | **missed** | 18620d0c | not measured |
| [the same with chunks along time](fresh-pages.md#why-two-people-saw-different-figures) | 2 | 1.58 (1.63); 2.40 (2.42) | **missed** in fresh memory | 18620d0c | not measured |
| [the census of deflated files over the floor, in blocks that split the chunks](reading-speed.md#where-it-stands) | 2 | 1.53 to 3.17 (3.40) | **missed** in 6 cases of 9 | f971458 | not measured |
| [the census on slow storage over the floor, NetCDF; Zarr](reading-speed.md#where-it-stands) | 1.15 | 1.03 to 1.10, but 1.20 across deep chunks; 1.37 and 1.42 | **missed** in 3 cases of 10 | f971458 | not measured |
| [compressed bytes read and inflated, over the input's](reading-speed.md#where-it-stands) | 1.1 | 1.000 | met | f971458 | not measured |
| [opens and stats of a file on shared storage](inspecting-once.md#the-choice-write-once-registers-beside-the-ledger) | 2 by a worker that reads it, and one inspection in a job | one open and one stat by that worker, one inspection, and one last stat | met | 4ccb89d | not measured |
| [the census from S3, over the slower of a local one and a plain download: NetCDF; Zarr in 8 MB; in 256 KB](fresh-pages.md#the-census-from-a-store) | 1.3 | 1.47; 1.34; 1.81 at worst, and 1.54; 1.56; 1.70 in another series | **missed** | 18620d0c | not measured |
| [a mean over time from S3, in chunks of 8 MB; of 256 KB](fresh-pages.md#a-mean-over-time) | half of Dask's 1.78; 3.07 s, and level with TensorStore's 1.25; 1.60 s | 1.17 (1.25); 1.94 (1.97) s | **missed**, but level with TensorStore in 8 MB | 18620d0c | not measured |
| [203 GB from several servers to 64 separate machines, through a death](stores-at-scale.md#reading) | 1.25 times plain downloading and inflating | 1.31 (1.33) | **missed** | 9d6d216d | not measured |

## Writing

| what | wanted | measured | verdict | commit | gain over 153a436 |
| --- | --- | --- | --- | --- | --- |
| [from the last of 30 million rows to a CSV in a shared folder, on 8 local machines](one-writer.md#in-a-shared-folder) | 1.2 times the disk's 1.22 s | 1.81 (1.88) s | **missed** | 8980f419 | not measured |
| [the same, to NetCDF](one-writer.md#in-a-shared-folder) | 1.2 times the disk's 1.00 s | 1.76 (1.80) s | **missed** | 8980f419 | not measured |
| [the same, to Zarr](staged-pieces.md#four-ways-to-bring-a-csv-to-a-shared-folder) | 0.5 s | 0.32 (0.33) s | met | 473fa46 | not measured |
| [from that catalog to the last machine's exit](staged-pieces.md#four-ways-to-bring-a-csv-to-a-shared-folder) | 1 s | 0.11 to 0.37 s | met | 473fa46 | not measured |
| [from the end of the analysis to a CSV of 5.8 GB on one disk, on 64 separate machines](output.md#on-separate-machines) | what the writer's link and disk need: 16 to 18 s | 27.5 (27.8) s | **missed** | 508a9ab | not measured |
| [a CSV of 5.8 GB from 64 separate machines into an object store, over a plain upload: after the analysis; the whole job](stores-at-scale.md#writing) | 1.25 | 0.21 (0.23); 1.50 (1.68), since blocks wait for their uploads | met; **missed** | 9d6d216d | not measured |

## The engine

The drills are described in [bench/](../bench/README.md#the-drills). Their figures are our time over that of the same job on MPI.

| what | wanted | measured | verdict | commit | gain over 153a436 |
| --- | --- | --- | --- | --- | --- |
| [HEAVY](against-mpi.md) | 1.0 | 0.91 | met | f14f969 | 0.95, at 12d327c |
| [FINE](against-mpi.md) | 1.2 | 1.55 | **missed** | f14f969 | 2.4, at 12d327c |
| [hot fixed, on ten random shapes](against-mpi.md#hot-blocks-on-ten-random-shapes) | 0.45 | 0.27 to 0.66, in one or two runs each | **missed** on 5, and borderline on 2 | f14f969 | 1.43 on a cube, at 12d327c |
| [hot moving, on the same](against-mpi.md#hot-blocks-on-ten-random-shapes) | 0.45 | 0.21 to 0.51, in one run each | **missed** on 1 | f14f969 | 1.03 on a cube, at 12d327c |
| [MERGE, on 4 machines](against-mpi.md) | 1.2 | 1.06 | met | f14f969 | not measured |
| [MERGE, on one machine](against-mpi.md) | 1.5 | 0.88 | met | f14f969 | not measured |
| [40 merges of 4 MiB](against-mpi.md) | 0.8 | 0.62 | met | f14f969 | not measured |
| [processor time of a commit, for each GiB](against-mpi.md) | 1.5 s | 4.00 (4.06) s | **missed** | f14f969 | not measured |
| [`auto` over the best fixed schedule, on 16 local machines](merge-cost-model.md#on-one-idle-host) | 1.1 | 1.07 at worst | met | c5b9c3f | not measured |
| [the same for 64 bytes on 8 local machines](against-mpi.md#what-it-cost-elsewhere) | 1.1 | 1.11 to 1.14 | **missed** | f14f969 | not measured |
| [the same on 32 separate machines, for three sizes on three networks](merge-cost-model.md#on-32-separate-machines) | 1.1 | 1.10 at worst | met | 660fd93; f14f969 for 2 MiB on the plain network | not measured |
| [radix-k of 4 MiB there, over the best unsplit merge: plain; with latency; at 100 Mbit/s](radix-k.md#the-gain-on-32-separate-machines) | 2 times as fast | 2.3 (1.8); 2.4 (2.1); 1.84 | **missed** in one plain run, and at 100 Mbit/s | not recorded | not measured |
| [a merge of 65,536 values on 256 separate machines](scale.md#the-results) | 100 ms | 52 (88) ms | met | 3a004fc | not measured |
| [65,536 blocks on 256 local machines of 16 workers, through a death](scale.md#256-local-machines-on-one-host) | 120 s | 67 s, in one run on a busy host | met | not recorded | not measured |

## The analysis library

| what | wanted | measured | verdict | commit | gain over 153a436 |
| --- | --- | --- | --- | --- | --- |
| [`bw.label`, over one core of connected-components-3d](labelling.md#against-the-targets) | 8 times as fast | 9.5 and 11.4 | met | 06ace60 | not measured |
| [the same over dask-image, by their rates](labelling.md#against-the-targets) | 50 times as fast | 118 and 138; but 21 and 28 on the same small input | met | 06ace60 | not measured |
| [`bw.reduce`, `bw.quantile` and `bw.map_overlap`, over Dask](statistics.md#the-figures) | twice as fast, in less memory and no more lines | 1.48 to 4.10 times, always in less memory and no more lines | **missed** in 5 cases of 18 | 73e4611 | not measured |
| [`bw.persistence` of a noisy 512^3 field](merge-trees.md#against-the-target) | 4 s | 2.3 (2.4) s | met | 06ace60 | not measured |
| [what a job adds to a NumPy stencil in a bare loop](python.md#keeping-the-overhead-low) | 10% | 5.6% on one host, and earlier 16.9% on another | met on one | 3b19ade | not measured |
| fifteen common tasks, in lines beside xarray with Dask | no more, and no hand-written job | none takes more, which a test checks | met | 539d89c8 | not measured |
| their time over Dask's: each; the median | 0.5; 0.25 | not measured on an idle host. Smaller trials of [apply](apply.md) and [compute](compute.md) on a busy one missed 0.5 in six tasks | | | not measured |
| seven statistics over one | 1.5 | not measured | | | not measured |
| rechunking within a tenth of the input's size, over no limit | 2 | not measured | | | not measured |

## The code

| what | wanted | measured | verdict | commit | gain over 153a436 |
| --- | --- | --- | --- | --- | --- |
| [lines in `src/`](simplifying.md) | 31,163, as at 8436f47 | 33,136 | **missed** | 53df63db | not measured |
| [named durations in `src/`](folding.md#durations) | 90 | 88, by a count that gives 137 for 8436f47 | met | 539d89c8 | not measured |
| [`make test` on a fresh machine of 32 cores](test-time.md#what-is-left) | 25 minutes | 28.3 minutes, before the stages overlapped. Since then 14.5 on a busy host that had the packages and some builds | not measured again | c3405dae | not measured |
