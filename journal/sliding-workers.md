# How a worker computes a window that slides

8 January 2027. This page covers the workers, the chunk cache and the public step. All times are from four cores of a host that was busy with other
work, so processor time is given where it matters.

## The problem

In a job that slides, a node gives a window to a team: one worker, several, or those of several machines. Inside the window, ghost swaps, merges, loops,
spilling and failures must behave as in any job. A team of one is the usual case, and must cost next to nothing.

## Options

| option | verdict |
| --- | --- |
| A plain loop over the blocks for a team of one, and something else for larger teams | Not built. Every kind of round would exist twice, and the bits could come to depend on the team. |
| Put the window into every envelope, round and mailbox of the one long-lived worker | Not built. It slows the rounds of all other jobs, and replay and checkpoints would have to know of attempts. |
| Run the existing worker for each window, as a small job of one epoch, behind a host that marks its messages with the task | Chosen: `WindowRun`. |

`bench/merges/window_bench.cpp` shows what that costs, with blocks that do nothing. The processor time includes the node's and the coordinator's.

| windows | blocks in each | ghost swaps | workers | seconds | processor seconds | that is |
| --- | --- | --- | --- | --- | --- | --- |
| 20,000 | 1 | 0 | 1 | 4.2 | 3.4 | 170 µs for a window, three quarters of it in the kernel |
| 20,000 | 64 | 0 | 1 | 4.1 | 3.6 | 180 µs |
| 2,000 | 64 | 100 | 1 | 9.5 | 9.7 | 0.7 µs for a block's round |
| 1,000,000 | 1 | 0 | 4 machines of 1 | 24 | 91 | 91 µs; the largest process had 41 MB, and 20 MB for a tenth as many windows |

A snapshot of the large census takes over a second. Its results are a few megabytes, so they go to the node through the socket. The shared staging area is a ring,
and the node keeps results for too long to use it.

## The order of the blocks

A lone worker loads its blocks in Morton order, and takes each as far as it can. The other way is to keep them in step, as `each_window` does.
For `census --synthetic 8,16,2400,3600 --smooth 8 --blocks 8,1,8,8`, in alternate runs:

| order | user seconds |
| --- | --- |
| each as far as it can | 5.44, 4.98, 4.89 |
| in step | 5.46, 4.99, 5.15 |

We had expected more. The census merges across all blocks in every batch, so no block gets far ahead. The first order stays, since a job without such merges then holds
few states at a time. Teams of several keep in step, because their workers wait for each other.

Lazy loading was at first used for every plan. That was a mistake for plans that read in later steps, whose blocks prefetch as they are loaded: each would wait for its own
read in turn. Those now load all blocks first. That gain was not measured.

## Messages of a team are numbered

A lost envelope stops its window, but a lost piece of output would stop nothing. After a broken connection later messages go over a new one, so a worker's results could
reach the first worker without its pieces. Each message of a task therefore has a number, and nothing is taken after a gap.

## Schedules of merges

The coordinator chooses a schedule from the placement and a sample of the values, but here every window has its own placement. So merges go eight values at a time,
unless `--schedule` says otherwise. That is in the job's first record, and has the same bits as any schedule of powers of two.

## The chunk cache

A chunk's buffer is reused once all cells that this machine is expected to read have been released. If a chunk spans windows that go to another machine, or a window is cancelled, that
never happens. So each worker tells the cache which window it is in, and a chunk is finished once all have passed it. A worker says so from the start, and for a second after
it falls idle. If it did so only at its first release, the worker of window 7 could evict what had been read ahead for window 0.

The census of 48 deflated snapshots, with four workers. Each figure is one run, and the catalogs were equal:

| chunks | machines | cache | inflated at 7dd1fa42 | sliding |
| --- | --- | --- | --- | --- |
| 1,728 of one snapshot | 1; 2; 4 | default | 1,728 each time | 1,728; 1,944; 1,836 |
| 1,152 of 12 snapshots | 1; 2; 4 | default | 1,152 each time | 1,152 each time |
| 1,152 of 12 snapshots | 1 | 48 MB | 2,191 | 1,191 |

The excess in the first row is six and three whole snapshots, which fits the duplicates that idle machines make at the end. With the long chunks and the default cache, the largest
process had 515 MB on one machine, where it had 378 MB before.

## Which library calls slide

`map_overlap` with a Gaussian filter on 104 million deflated cells, in seconds. Runs alternate, and the host was heavily overloaded:

| input's chunks | run | `each_window` | sliding |
| --- | --- | --- | --- |
| one snapshot | one machine | 2.7, 2.6, 2.7 | 2.6, 2.8, 2.5 |
| | four machines | 4.1, 5.6, 6.6 | 4.0, 4.7, 4.3 |
| | and one is killed | 6.6, 6.8, 7.0 | 4.0, 4.9, 4.6 |
| 12 snapshots | one machine | 3.3, 3.0, 3.4 | 3.2, 3.1, 4.3 |
| | four machines | 5.2, 4.5, 3.7 | 5.0, 4.4, 6.6 |
| | and one is killed | 7.1, 30.6, 6.5 | 6.6, 4.1, 6.3 |

So it slides if it has at least 16 rows of blocks, and four times as many as one of its earlier windows had. Those two limits are a guess, so that all workers have rows to take. An undisturbed run gained nothing that this noise would show.
A machine takes no more rows at once than such a window had, which keeps its memory as it was.

`reduce` does not slide, and that was not measured. Along time, its values are whole maps, and they would all pass through one scan, whose left fold has other bits than the
fixed tree. Along other axes its blocks already wait for nothing outside their own snapshot.

## A check that was nearly lost

Python compares some remote input whenever it saves a state. A job that slides saves none, so a window that had read a replaced file could have been committed. That comparison
now follows each block, join and finish of such a job.
