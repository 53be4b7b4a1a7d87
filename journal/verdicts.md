# Verdicts on what was suspected at 66255f74

Independent checks of 66255f74 left leads that they had not run, and its documents had [exceptions](exceptions.md), which are numbered E, W and D.
This page says what has become of each. Where it says that no fix is possible, that is the judgement of the model that worked on the subject.

| lead or exception | verdict |
| --- | --- |
| **Publishing and appending** | |
| a_restarted_pool_replaces_a_later_output | Repeated 2 of 2, and its control passed. Fixed |
| E1, E2, E12, E15, E26 | Fixed, each with a test |
| D7 | Dates of earlier snapshots are now compared. For their cells no fix is possible under promise 135 (an append reads no earlier cells); sizes and times would refuse restored archives |
| D11 | No fix is possible: the first release left no record of unanswered copies, and refusing all of its stores would break the promise that they can be replaced |
| an output inside a Parquet folder is refused late | Fixed for outputs. `--dir` there was not tried |
| a large edited file in a bucket passes at the start | By reading only: the writer reads it in full before it replaces it, so nothing is lost |
| float32 -0.0 is printed as 0 in a CSV | Not tried; the values are equal |
| four finds of the check of the fixes (killed remake, a writer of 66255f74, old labels, no dates) | Fixed, each with a test; their scripts give 0 |
| a process outlived a refused census, once, at a load of 100 | Not reproduced. Perhaps a killed reader of headers, which `Forked::end` waits for only 1.3 s |
| E30 (leaks) | Not tried. They cost only room |
| a forbidden key; a lone holder | Fixed; their tests have moved |
| a node repeats the last append | Open, with its test. It now happens only with the very same input, and costs only time |
| holders abort each other's upload on a slow link | Fixed |
| **Written fields** | |
| `apply` on `bw.open` cannot write a count | fixed |
| A packed copy keeps a range in the old stored numbers | fixed |
| `time_bnds` in nanoseconds beside a `time` in days | fixed |
| A value becomes NetCDF's default fill | fixed for integers. The real 9.97e36 is unmasked land, and stays so |
| `compute(append_dim=)` accepts earlier dates | fixed: refused |
| An append refuses bins and stacked axes | fixed |
| An append of a Dataset without numbers replaces another job's part (new) | fixed |
| An append rounds 0.4 to a record of integers with a fill value; undecoded durations; flags of one character | fixed |
| Two calls of `compute` share the hidden copy | no wrong answer: the call whose copy is replaced or removed between its two jobs fails and names it (`test_a_call_takes_no_values_from_the_hidden_copy_of_another`). Tried in one process, not in two |
| `bw.measure` with falling latitudes | fixed |
| `bw.measure` does not compare scalar times | left, by reading: as in xarray's arithmetic, and a field of a later day is a fair thing to measure. Its table has no date |
| A CSV prints a float32 of -0.0 as 0 | left, by reading: the numbers are equal, and `decimal.hpp` says that it is intended |
| Zarr turns the attributes `False` and NaN into text | left, and now in compute.md: JSON has no NaN, and outputs have NetCDF's types of attribute, which lack booleans |
| An output inside another is refused only after the work | fixed for outputs. `--dir` inside an output was not tried |
| `paper.py` takes the wrong cells across the seam | changed to wrap its longitudes. Its test has no seam |
| **The census and its input** | |
| E10, E11, E13, E28 | Fixed. E28 is tested on the class that runs the reader, and not on a whole job |
| E14, a short first step | Fixed, by a refusal. With only three snapshots no fix is possible: the days 0, 0.1, 1 and 0, 1, 10 differ only in their unit |
| E14, wide outermost cells | No fix is possible: the same coordinates are an even axis from which a row is missing. The census's first line reports the hole |
| E14, a hole beside the outermost rows of 2-D coordinates | Not changed. The same numbers are the unused last rows of HYCOM, and a refusal would reject those files |
| D3 | No fix is possible: damaged bytes without a checksum are valid other values, and an absent Zarr chunk is how that format stores a fill |
| D5 | No fix is possible where the same numbers and names are a valid B-grid, or valid water |
| D6 | Fixed for `ModelGrid`, and for `bw.label` of a DataArray with its coordinates. `swap_ghosts`, halos and `Job.label` are not changed: their grid has no coordinates |
| `tracks` on a filtered catalog loses its calendar | Not reproduced: a `noleap` CSV that pandas had filtered was refused with `calendar="noleap"` as the remedy, and a NetCDF one kept it |
| A catalog's `x` of -1.5 on 0 to 360 | By the definition, which takes longitudes modulo 360. The example's ocean has no seam |
| `bw.measure` does not compare scalar times | Reproduced, and not changed: xarray does not align scalar coordinates either, and a lagged measure is a fair use |
| `bw.measure` with falling latitudes | Not reproduced, with `open_labels` or with the stored labels |
| Zarr's `delta` in Fortran order or narrowed; a widening `fixedscaleoffset` | Fixed |
| A real range on packed integers; an integer range on reals in Zarr | Fixed with E10: a misread range is refused, and masks nothing |
| `tracks` after `where(drop=True)`, with quoted numbers or blank last lines | Fixed |
| `tracks` of a CSV without a last line end | Still refused, since a file that was cut short looks the same |
| `tracks` of Parquet that another program wrote | Still refused, as documented; it needs a general reader |
| `--select time=01-05-20:` | Fixed, by a refusal |
| `--select` and a misplaced file far from the range | Not tried. spec/census.md says that only a sample of the other headers is read |
| **The library's calls** | |
| E7 | Fixed: bins are no exception any more |
| E6, E8 | No fix is possible: no trial of arbitrary code shows how far it looks, or that its parts add up. They stay the analyst's word |
| D4 | Not changed. xarray keeps no time of opening, so a store with the same shape, packing and coordinates cannot be told from the one that it opened |
| D13 | A resumed script's folder is fixed. The `Job` that is never freed is open, with its test |
| `apply` looks for neither holes nor a box across the seam | Reproduced, and fixed by a refusal |
| The translator knows `reshape` and `broadcast_to` by name | Reproduced for `broadcast_to`, and fixed for both |
| A new file is refused after a shuffled `isel`, a product and `sortby` | Fixed for NetCDF-4, where `test_against_xarray.py` draws such steps. Open for stores, with its test |
| A variable that lacks the reduced dimension gains `quantile` | Reproduced, and fixed |
| With two groupers and a `dim` that names neither's dimension, `reduce` ignores `by` | Not reproduced: with seasons and years, xarray 2026.9 ignores them too, with flox and without |
| `link` keeps only a label's smallest gap | Not tried |
| **Pools, scripts and resuming** | |
| A resume mixes two orders of a set | Repeated, and its control passed. Fixed for sets that callbacks name; open for those that they make |
| A pool hangs after a death between two jobs | Repeated, and its control passed. Fixed |
| Slurm fails an append with nothing new | Repeated, and its control passed. Fixed |
| A requeued resume runs into another call's directory | Repeated, and its control passed. Fixed |
| A requeue rewrites the input of a later call | Reproduced by an independent check. Fixed: that call starts again |
| A package is installed again after the import | Fixed; a row of `test_one_answer.py` |
| A signed URL stays in a pool's `requests/` | Fixed: a machine removes it when the job has ended |
| A suspended client loses its result after 32 jobs | Mended from the code; not run |
| `--peers`, or `--from-start`, with a ticket from an absent record | Fixed with the late mount, from the code. A file system that shows the real ledger's register but hides its record was not tried |
| A `numba.stencil` raises a TypeError | Reproduced, also on one host. Fixed |
| A pool drops an attribute of a DataFrame | Reproduced. Fixed |
| A strided Fortran array sums to other last digits on a pool | Not reproduced with every second cell of 300 by 300 |
| `dir=` is ignored on a pool | So it is, and no answer depends on it. The guide now says so |
| A Zarr result in a bucket is taken for the analyst's code on a pool | Not tried |
| E4, E9: an undeclared file or setting is edited during a launch | For a file that a callback opens, no fix is possible without a watcher; open with its test |
| E5: own code resumes only on the analyst's word | No fix is possible: no check of arbitrary code can both miss no change and refuse no sound job. The word no longer counts again after a requeue |
| E20: a stall under Slurm while the script writes NetCDF | Open with its test. No new attempt; a resume gives the right file |
| E25: `cancel()` hits any job | Fixed |
| E27: scripts that append | Fixed for `compute` on one host, and on separate machines unless a job lies between two appends. Open for that, and for a census that a later call extends |
| E32: a restored ledger that has the last commit is refused | Left as it is, from the code: that ledger has gone back, and promise 66 says that it is refused. Nothing is deleted |
| E32: input changes while the coordinator stalls; a map for writing that another program has just written; the status when the launch's only machine hangs | Not tried. Their rows stay |
| D9: jobs that differ only in what no fingerprint covers | Narrowed for Python on one host (folder, environment, input's place) and under Slurm (folder). No fix is possible for captures in C++: a program that skips a job without making it looks exactly like one that runs that job again |
| **Faults and saved work** | |
| E3 | Fixed: `finish` is given no second, different result unless the user resumes. If the user resumes while an old holder is only stalled, that can still overwrite the file; no code can fence it. |
| E16 | Fixed, in the protocol and in the real store. |
| E17 | Fixed. |
| E18 | Fixed, at a cost in availability. On a pool, promise 151 goes first: the last machine now saves the input on its own disk, and then goes on with that one copy. |
| a leaver does not hand over what is set aside | Reproduced in the simulator, and fixed. Not tried on real processes. |
| E21, E22, E23, E24, E29, E31, E33, W1 to W5, D1, D2, D8, D10, and the untested faults on bad machines | Not tried. |
| **Signals and memory** | |
| E19 | Open, with `test_sigterm_to_every_process_saves_a_job_whose_callbacks_run_programs`. No fix was built: it needs a copy of each state before every callback, and a commit of an earlier round. Only uncommitted work is lost. |
| D12 | The buffers of a sliding job are fixed (`test_sliding_memory.py`). Messages, merged values, readers of remote input and one window's rows can still exceed `--memory`. |
| E22, a pool ignores `--grace` | Fixed: `a-pool-ignores-the-grace.md`. |
| E22, SIGTERM between jobs | Unchanged. The script's own code runs there; the machine ends at once, and the resume goes on. |
| E22, notices over a second apart | Unchanged, and not tried. |
| A Python node ran on after an early SIGINT | Reproduced at 3 of 60 moments, and fixed: `ctrl-c-is-lost-as-a-job-starts.md`. |
| SIGUSR1 has no handler while the output is written | Fixed: `sigusr1-kills-a-job-that-is-publishing.md`. |

## Not tried yet

These were seen once, or follow from the code, but no test reproduces them reliably. So do the rows above that say "not tried".

| where | what you would see |
| --- | --- |
| resuming | A ledger that was restored from a backup can be refused although it has the last commit that was reported. Resume with `--from-start`. |
| resuming | If input changes while the coordinator is stalled, the other machines exit with 2, and it then pauses for their blocks. |
| resuming | A script that maps a file for writing, within a second of another program's writing it, cannot be resumed even with `--unchanged`. Open the map with `mode="r"`. |
| resuming | If the only machine of the launch hangs, the status does not suggest giving `--unchanged` to a machine that holds replicas. |
| bad machines | While a job is paused, one long outage of a disk is counted several times, which lengthens that machine's quarantine. |
| bad machines | The status still says "paused" while blocks are restored from a machine on probation. |
| bad machines | A healthy machine whose link is full of input may be evicted as slow. It rejoins. |
| buckets | If the ledger shares a small store with a large catalog, a new writer's requests can crowd it out. That causes needless takeovers, and delays commits. |
| buckets | The writer of a Parquet file may fall back to making the parts itself, and no event says why. One of four large runs took 47 s in place of 14. |
| the log | A change of the record has no line if the ledger took it without an answer, and another followed at once. |
| buckets | A staged piece stays if the server stores it in the same second as the output, or after that output was replaced. |
| buckets | A dead writer's late request can leave a range of a CSV in the staging area, on a server that revives an aborted upload, as versitygw does. |
| losses | The lasting copy stays if the publisher dies just after publishing. Delete its `lasting-` folder. |
| notices | A new holder must fetch a whole log of the output within the grace. If it cannot, the job takes the notice for a death, which breaks promise 60. |
| output | A holder of a large output that dies after the job's end, and before the output is published, is not replaced. |
| output | Among a program's several jobs, or in the first resume after one of the writer alone, the holders of stripes wait only 2 s for a writer whose output was deleted. Resume the writer first. |
| pools | `blockwork pool` gives its machines 22 s to leave, whatever a job's `--grace`. |
| notices | If notices to all machines are spread over more than a second, the early ones may exit with 0, and a last machine that is alone cannot commit. |
| notices | Before a job starts, and between a script's jobs, SIGTERM simply ends a machine. |
| notices | A machine cannot pass on a window that a team has shared, or that has written labels. If earlier windows outlast its grace, it is computed again. |
| notices | A window that outlasts its machine's grace, and that no other machine computes too, costs a recovery. The simulator's checker does not excuse that. |
| losses | If the lasting copy cannot be read, the job goes back to its input. It returns to that copy at most twice, and not after `blockwork restart`. |
| losses | A new machine that is alone commits nothing, so a fleet of one that is replaced again and again never gets further. |
| slow links | After round trips rose at once to 4 or 8 s, evicted machines never joined again. After a death, states of 20 MB on links of 4 Mbit/s made no commit in 110 s. |
| losses | One trial on 44 machines, on a badly overloaded host, stayed paused. The same seed had passed before. |
| losses | `blockwork restart` went to a lasting copy whose objects were gone, and paused again. |
| output | A launcher that is killed may leave a file `.blockwork-HASH` beside the output. A killed append's staging folder may outlive a later run. |
| memory | A sliding job with seams of 6 MB may exceed the smallest `--memory` that admits it, on a host where no other program shares its libraries. |
| appending | A record of 66255f74 that has "nan" for missing text in a variable without time refuses an append in which that text is still missing. |
| pools | An attribute that the script had set on a DataFrame was lost, and a strided array in Fortran order gave other last digits of a sum. |
| pools | A Zarr result in a bucket counts as the analyst's code in the next call. `dir=` is ignored. A module with a `numba.stencil` raised a TypeError. |
| signals | A Python node ran on for 29 s after an early SIGINT, and a Python holder that got one while it published died of it. |
