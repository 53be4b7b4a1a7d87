# What the fixes since 66255f74 cost

9 January 2027.

## Time

Seven loads ran on a fresh virtual machine of 32 AMD EPYC cores, three times for each build, in turn. They are those of [the last comparison](yardstick-at-the-end.md). No difference is larger than the spread.

| seconds | 66255f74 | d43f2784 |
| --- | --- | --- |
| `synthetic` | 25.71, 25.88, 26.24 | 27.63, 25.24, 26.61 |
| `rows` | 3.55, 3.64, 4.19 | 3.70, 3.55, 3.76 |
| `deflated` | 2.17, 2.47, 2.53 | 2.23, 2.25, 2.49 |
| `zarr` | 2.28, 2.27, 2.61 | 2.19, 2.19, 2.40 |
| `commits` | 16.41, 17.27, 19.09 | 15.99, 16.67, 16.55 |
| `tiny` | 6.43, 6.13, 6.68 | 6.60, 5.92, 6.48 |
| `trivial` | 0.11, 0.10, 0.10 | 0.09, 0.10, 0.08 |

On a quieter machine, `synthetic` took 21.4 to 22.2 s at 66255f74, and 21.5 to 21.7 at d6a5cc09. None of these inputs has a valid range, and no Python call was timed.

The same comparison ran again after the second fixes, and again no difference is larger than the spread.

| seconds | 66255f74 | 4fe74c78 |
| --- | --- | --- |
| `synthetic` | 21.53, 23.70, 22.82 | 22.37, 25.13, 21.65 |
| `rows` | 2.84, 3.06, 3.07 | 3.05, 3.20, 2.70 |
| `deflated` | 2.13, 2.01, 1.91 | 1.87, 1.93, 1.83 |
| `zarr` | 2.02, 2.15, 1.94 | 1.93, 2.10, 1.94 |
| `commits` | 11.60, 13.45, 12.47 | 11.45, 13.24, 11.95 |
| `tiny` | 4.69, 5.81, 4.74 | 4.80, 4.76, 4.43 |
| `trivial` | 0.08, 0.10, 0.09 | 0.08, 0.09, 0.06 |

After the third fixes, the median of `synthetic` was 7% higher, but the ranges overlap. The whole took 57.1 s against 59.1.

| seconds | 66255f74 | 8a160ee5 |
| --- | --- | --- |
| `synthetic` | 21.62, 20.66, 23.07 | 22.87, 24.07, 23.12 |
| `rows` | 2.98, 2.94, 3.10 | 2.89, 3.14, 3.19 |
| `deflated` | 2.03, 2.01, 1.92 | 1.94, 2.09, 1.88 |
| `zarr` | 2.06, 2.06, 2.07 | 2.02, 2.10, 2.08 |
| `commits` | 11.93, 12.48, 13.19 | 11.83, 12.47, 12.46 |
| `tiny` | 5.24, 5.26, 5.20 | 4.83, 5.21, 4.23 |
| `trivial` | 0.09, 0.09, 0.09 | 0.08, 0.09, 0.08 |

After the fourth fixes the whole took 56.7 s against 58.8, and no difference is larger than the spread. The second pair of runs waited 12 s for processors. The repairs after 66cea6f3 were not timed.

| seconds | 66255f74 | 66cea6f3 |
| --- | --- | --- |
| `synthetic` | 21.72, 24.24, 23.80 | 21.91, 25.30, 22.73 |
| `rows` | 3.06, 3.45, 2.97 | 3.08, 3.26, 3.04 |
| `deflated` | 1.91, 2.25, 1.85 | 1.91, 2.11, 1.84 |
| `zarr` | 2.10, 2.23, 1.97 | 2.06, 2.17, 2.04 |
| `commits` | 11.52, 13.65, 12.54 | 12.55, 14.09, 12.66 |
| `tiny` | 4.60, 5.58, 5.22 | 4.85, 5.15, 4.22 |
| `trivial` | 0.07, 0.09, 0.08 | 0.08, 0.09, 0.08 |

One catalog differs on purpose. In `rows`, 55 of 11.9 million eddies have another `polarity`, since [that of an eddy on the equator](bugs/polarity-on-the-equator-depends-on-the-blocks.md) no longer depends on rounding.
All 55 lie within 1.2e-13 degrees of it, and every other column is equal. So each build's catalogs were compared only with its own first.

## Other costs

### Publishing and appending

Not measured. Two durable ledger writes for a job with outputs; a few more listings of an output's folder; the writer reads staged Parquet files once (their makers no longer do); three requests for each new chunk of an append to Zarr on a server without conditions on copies.

### Written fields

One comparison for each integer cell that goes to NetCDF without a `_FillValue`, and two for stored numbers with a range. On a loaded machine, in two runs each, appending 80 MB to 80 MB took 0.9 to 1.1 s, against 0.7 to 0.9 s; packed, 1.3 to 1.6 s against 1.1 to 1.5 s. Repeating an unpacked append took 1.0 to 1.3 s, against 0.5 s.

### The census and its input

- A rotated pole now runs as a curvilinear grid (49 bytes of geometry for each cell of a level).
- The check of a valid range: no difference beyond the noise of a loaded host (user time, 7 alternating runs; table in the journal page).

### The library's calls

The script follows each task of a rechunking: [0.9 s for 80,000](translating-dask.md#the-cost). A function as `combine` is called up to three times for results with different labels.

### Pools, scripts and resuming

- Each `blockwork node` or `resume` that draws a ticket reads one more register. `job.json` has layout 2; the record and the status have new fields.
- After `blockwork restart` on late machines, usually only one computes.
- A tiny Python job took its client 50 ms of processor time in place of 45, and 42 in place of 26 on a pool (medians of 15, once, on a loaded host, with xarray, Dask, SciPy, Numba and Matplotlib imported).
- A pool starts its interpreters again when a client has another `PYTHONHASHSEED`.

### Faults and saved work

- A lone survivor of a job whose input is not re-readable waits for a second machine.
- A job on separate machines with a `finish` of its own makes one more durable write and a few more reads of the ledger. The census does not.
- While a commit is set aside, a machine may take up to three quarters of its grace to leave.
- None of these was timed.

### Signals and memory

- A sliding job whose seams are large beside `--memory` may compute fewer windows at a time than it has workers.
- Census, synthetic 600x4x512x1024, four workers, default memory, three alternating runs on a shared machine: 1.25 to 1.39 s, against 1.29 to 1.39 s at 66255f74.
- With under 2 GB for each worker, a sliding job runs less far ahead of a slow window. With under 4 GB for a machine it keeps fewer seams, so a death may cause a rollback to the last commit.
- A launcher that is cut off at the end of the grace does not run a script's `except` or `finally`.

## Other costs of the fixes after eb6553ec

### Publishing and appending

Not measured. One more durable ledger write as a job with outputs begins on nodes; one for each append; two ledger reads on each node as it plans an append. A read of the mount table for each lock. Six minutes, and not three, until a store that dies during a copy is given up.

### The census, grids and written fields

- A call that connects cells or has a halo reads the field's 2-D coordinates once in the script. `swap_ghosts` has one more round on a folded grid.
- `--select time=` reads every header of the record.

### Pools, scripts and resuming

- A call on a pool runs one Python function for each value that it pickles, and sends the plain settings of the analyst's modules.
- `blockwork node` without `--peers` reads the ledger once more. `job.json` has two new fields.
- A job of a script's own code hashes the variables of the loops around it.

### Faults and saved work

- A link of a machine that has returned, and that really stays broken, is blamed up to 9 s later.
- Each commit that is set aside keeps its replicas until it is overtaken.
- A job that is not deterministic, and loses all holders inside its `finish`, needs two resumes.
- If a fleet dies between a new epoch and its first status, the next waits the full 20 s.
- None of these was timed.

### Signals and memory

- A job that is short of memory also writes messages to the disk: one scan took 11 s in place of 9. A merge of large values may have more levels.
- A sliding job copies a task's smaller results once more, and idles workers if its declared blocks do not fit. The 6 MB case took 14.7 s in place of 12.2, in one run each on a busy host. The census's speed was not measured.
- Under Slurm, a script's own failure is reported up to five minutes later if the leader before had fallen silent.

### The library's calls

`combine="mean"` reads two more layers of cells for each block. A call spends about 20 ms more for each array of Dask of which the script computes a part.

## Other costs of the fixes after 5ae7892d

### Publishing and appending

Not measured. An append to an existing record reads the header of every file that it is given. Each job with outputs writes one more small file, and each append of `compute` one more durable note. Both holders remove the lasting copy.
On separate machines, a resumed script reads one ledger for each job to come at each append that finds more after its part.
A machine that stalls through a job which replaces or extends an earlier job's output exits with 1, and does not rejoin as promises 37 and 55 say. It could give a wrong answer.

### Pools, scripts and resuming

- A client compiles a Numba function that names a variable once more.
- On separate machines, each job of the analyst's code writes two empty files, with one sync.
- A script that skips jobs inside `while left:`, or a countdown, has the finished ones after them computed again, and its unfinished one needs `--any-order`. On separate machines it is refused. What is left does not say which member is meant.

### Faults and saved work

None was timed.
- A pool of two that loses a machine before such input is saved, and a job that has only a commit that is set aside and only later machines, now wait for a person.
- A leaver that cannot hand its replicas over in time is a death, about a sixth of the grace later than its leaving was.
- While other disks are full, a real flaw fails the job four recoveries later.
- Each worker also works out the links of its blocks' neighbors, once.
- Without locks across hosts, a resume waits 2 s longer if a later job died elsewhere.
- After a very quick takeover a redo comes up to 2 s later, and after a stall so may the end of a job with one working disk.
- The record's format changes (a list of lasting copies that are set aside), which concerns only unfinished jobs.

### Memory and slow links

- A job whose rounds wait for every machine is slowed to the pace of one that joins again over a slow link: from nine rounds a second to about one in 100 s, with a round trip of 8 s and a commit in each round.
- In a partition of over 20 s, one try to connect in about 14 is reported as failed after 9 s in place of 1.5.
- A job whose remote readers exceed `--memory` is refused, where it used to finish if the host had the memory.

### The library's calls

`combine="mean"` computes a block once more for each merged dimension. A call on a new or remote store searches the script's objects once, and a pool's client reads its coordinates too.
