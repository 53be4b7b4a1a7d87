# Inspecting each file once in a job

2027-01-05

## The problem

Under `blockwork node` every machine runs the whole program, so every launcher inspected every file. Then every worker called `stat` on every file, and opened
those that it read several times. At the full size that came to 11 million opens and 4 million stats, which would choke a shared file system.

A second problem has the same shape. Blocks and windows are now chosen from the number of workers and their memory, and are part
of the fingerprint. So machines of different sizes, and every resume, must choose from the same figures, before there is a job
through which they could talk.

## The choice: write-once registers beside the ledger

The ledger's directory, or etcd, is the only thing that all machines can reach before the job begins. A *register* there is a named value that can be written
once, by `link` or by a transaction (8eb7e74).

- **Inspection** (`bw::share_work`). The files are divided into at most 16 parts. A machine claims a part in one register, and
  publishes its index, compressed, in another. If a part is not there after 3 s ([now 2 s](one-lease.md)), one other machine takes it over, and one more
  whenever the wait has doubled. If anything goes wrong, a machine inspects for itself, so nothing but speed rests on this.
- **Resources.** The first machine to ask writes its figures, and all take them. `job.json` keeps them for a resume.

We ran the census of 1,024 deflated files on four nodes of four workers, on a busy shared host (load 60 to 75), three runs of each
alternately, by [`bench/datasets.py`](../bench/datasets.py). The counts are from `strace`, of every process, for each file. The
slow storage is [a FUSE file system](../bench/input/slowfs.cpp) that takes 2 ms for each open, stat and read; the same function of
that script was run on it by hand. The single runs' figures were not kept.

| | opens | stats | seconds: median, worst |
| --- | --- | --- | --- |
| slow storage, 19c4ca3 | 24 | 68 | 5.57, 5.69 |
| **slow storage, 4ccb89d** | 5 | 8 | 4.18, 4.37 |
| a local disk, 19c4ca3 | 24 | 68 | 1.49, 1.54 |
| **a local disk, 4ccb89d** | 5 | 20 | 1.57, 1.61 |

Of the 5 opens and 8 stats, the one worker that reads a file makes one of each, and the check before the output one stat. The
other 4 and 6 are the one inspection, mostly inside the NetCDF and HDF5 libraries. The inspection no longer grows with the number
of machines. On a local disk there are more stats because [every read is checked](changed-input.md) there.

We had expected to gain time on a local disk too, and did not: inspecting one of these files takes only about 0.7 ms, so four
machines lost little by each doing it. And the slow file system saw twice as many stats as before (2,049 against 1,025), since the
kernel had answered nearly all of the old ones from its cache, while the last check now insists on the server. Hundreds of
machines on a real parallel file system were not tried.

## Options that were not built

- **Every machine stats every file, and the stamps name the index.** It could never be stale, but costs machines times files: 262,144 stats at the full size.
- **Send the index over the job's own connections.** They exist only once the plan does, and the plan depends on the index.
- **The smallest machine's resources, instead of the first's.** Every launch would have to wait for all machines before it could even declare its plan.
  The price is that a large first machine can choose blocks that are large for the others.

## Wrong guesses

A register outlives a failed launch. If the census refused a file's units and the analyst corrected them, the same command on the
same ledger would have got the old header for ever. So an index is now shared only among machines that have been launched the same
number of times, it is used for at most a minute, and its register's name includes the modification times of four of the files.
Resources had the same trap, since a job that was refused for want of memory could never have been given more. Until the job has
begun, a machine that comes back with other figures therefore starts a new generation of them.

Nothing is shared [once the job is done](bugs/finished-job-is-judged-by-an-old-index.md), nor, with `--peers`, by [a machine that is launched again](bugs/old-index-lets-a-refused-resume-pause.md).

The minute is the one place where two machines' wall clocks are compared. If they disagree, a machine inspects for itself.
