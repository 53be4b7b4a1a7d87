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
| an output inside a Parquet folder is refused late | Fixed, for `--dir` too |
| a large edited file in a bucket passes at the start | By reading only: the writer reads it in full before it replaces it, so nothing is lost |
| float32 -0.0 is printed as 0 in a CSV | Left. The values are equal, and promise 158 fixes a catalog's bytes |
| four finds of the check of the fixes (killed remake, a writer of 66255f74, old labels, no dates) | Fixed, each with a test; their scripts give 0 |
| a process outlived a refused census, once, at a load of 100 | Not reproduced. Perhaps a killed reader of headers, which `Forked::end` waits for only 1.3 s |
| E30 (leaks) | Not tried. They cost only room |
| a forbidden key; a lone holder | Fixed; their tests have moved |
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
| `bw.measure` with falling latitudes | fixed |
| `bw.measure` does not compare scalar times | left, by reading: as in xarray's arithmetic, and a field of a later day is a fair thing to measure. Its table has no date |
| A CSV prints a float32 of -0.0 as 0 | left, by reading: the numbers are equal, and `decimal.hpp` says that it is intended |
| Zarr turns the attributes `False` and NaN into text | left, and now in compute.md: JSON has no NaN, and outputs have NetCDF's types of attribute, which lack booleans |
| An output inside another is refused only after the work | fixed, for `--dir` too |
| `paper.py` takes the wrong cells across the seam | changed to wrap its longitudes. Its test has no seam |
| **The census and its input** | |
| E10, E11, E13, E28 | Fixed. E28 is tested on the class that runs the reader, and not on a whole job |
| E14, a short first step | Fixed, by a refusal. With only three snapshots no fix is possible: the days 0, 0.1, 1 and 0, 1, 10 differ only in their unit |
| E14, wide outermost cells | No fix is possible: the same coordinates are an even axis from which a row is missing. The census's first line reports the hole |
| D3 | No fix is possible: damaged bytes without a checksum are valid other values, and an absent Zarr chunk is how that format stores a fill |
| D5 | No fix is possible where the same numbers and names are a valid B-grid, or valid water |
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
| **The library's calls** | |
| E7 | Fixed: bins are no exception any more |
| E6, E8 | No fix is possible: no trial of arbitrary code shows how far it looks, or that its parts add up. They stay the analyst's word |
| D4 | Not changed. xarray keeps no time of opening, so a store with the same shape, packing and coordinates cannot be told from the one that it opened |
| `apply` looks for neither holes nor a box across the seam | Reproduced, and fixed by a refusal |
| The translator knows `reshape` and `broadcast_to` by name | Reproduced for `broadcast_to`, and fixed for both |
| A new file is refused after a shuffled `isel`, a product and `sortby` | Fixed for NetCDF-4, where `test_against_xarray.py` draws such steps. Open for stores, with its test |
| A variable that lacks the reduced dimension gains `quantile` | Reproduced, and fixed |
| With two groupers and a `dim` that names neither's dimension, `reduce` ignores `by` | Not reproduced: with seasons and years, xarray 2026.9 ignores them too, with flox and without |
| `link` keeps only a label's smallest gap | No bug, from the code. The documents give a gap only to a label that has no nearer successor |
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
| `dir=` is ignored on a pool | So it is, and no answer depends on it. The guide now says so |
| E5: own code resumes only on the analyst's word | No fix is possible: no check of arbitrary code can both miss no change and refuse no sound job. The word no longer counts again after a requeue |
| E25: `cancel()` hits any job | Fixed |
| E27: scripts that append | Fixed for `compute` on one host, and on separate machines unless a job lies between two appends. Open for that |
| **Faults and saved work** | |
| E16 | Fixed, in the protocol and in the real store. |
| E17 | Fixed. |
| E18 | Fixed, at a cost in availability. On a pool, promise 151 goes first: the last machine now saves the input on its own disk, and then goes on with that one copy. |
| a leaver does not hand over what is set aside | Reproduced in the simulator, and fixed. Not tried on real processes. |
| **Signals and memory** | |
| E22, a pool ignores `--grace` | Fixed: `a-pool-ignores-the-grace.md`. |
| SIGUSR1 has no handler while the output is written | Fixed: `sigusr1-kills-a-job-that-is-publishing.md`. |

## A second pass

| lead or exception | verdict |
| --- | --- |
| **Publishing and appending** | |
| W1, W2 | Reproduced, and left. After SIGTERM to four machines, one that was resumed alone gave up the commit, said so, and had the right answer after 32 s. With input that is not re-readable it was still paused after 60 s, and went on when the others came. Only what can be computed again is given up |
| W3 | Reproduced, and left. With notices to three machines 0.3 to 3 s apart, each that exited with 0 printed the state "left", the last always exited with 1, and the resume finished |
| W4 | Reproduced, and left: a lone writer exits with 1 and names the remedy, and a resume on all machines writes the file. No fix is possible while no machine is to store the whole output |
| W5 | Left, from the code. Such a call has asked for one machine, and no answer depends on the line |
| D1 | Left, from the code. Only the shared file system outlasts an allocation; `--store` puts the replicas on the nodes' own disks |
| D2 | Reproduced by `test_a_resume_goes_on_from_the_staged_pieces_and_publishes_none_that_is_missing`: status 1, and nothing wrong is published. Not changed. It takes a loss by the very server that is to keep the only copy of the output |
| D8 | No fix is possible, by reasoning: if no machine has marked the commit, nothing but the lost ledger knew of it, and nobody was told of it. The nearest case that can be staged is refused (`test_a_restored_ledger_is_refused_though_no_launcher_saw_the_commit`) |
| D10 | Reproduced under a preloaded library, and fixed by the mount's options. No real mount was tried |
| output: a holder dies between the job's end and the publication | Tried with six machines and stripes. With the writer killed, the other holder published; with both holders killed, the job ran again (`test_redo.py`). It costs only time |
| output: the holders of stripes wait only 2 s | Reproduced with a writer that came 8 s late. It exits with 1, and the resume on all machines that it names writes the file. Left |
| output: a file `.blockwork-HASH`, or a staging folder, stays | Left, from the code. The first is an empty trial file. The second is what a resume of the killed job needs |
| appending: "nan" in a record of 66255f74 | Reproduced with that release, and fixed |
| a catalog of 66255f74 with the day first in its epoch is not extended | Left, from the code: its column of dates is wrong, and the refusal names the remedy |
| an append that changes the unit is killed between two outputs | Fixed, in `test_appended_times.py` |
| `--dir` inside an output | Tried with the census: refused before any work, but an earlier store counts as edited until that folder is removed. Left |
| four finds of the check of these fixes | Fixed, each with a test |
| **The census, grids and written fields** | |
| D6 | Fixed for labels, halos and Python's `swap_ghosts`. Merge trees, a connectivity above 1 in three dimensions and C++'s ghosts are refused there |
| E14, a hole beside the outermost rows of 2-D coordinates | Fixed: those rows are land, which is right for HYCOM too |
| `--select` and a misplaced file far from the range | Reproduced, and fixed: a range of times reads every header |
| HDF5 crashes on a file with text | Reproduced, also with xarray alone. Open, with its test: text as characters ends it, but netCDF4 1.6.2 misreads those |
| One drifter's jump is a hole (a find in the fix) | Fixed: a hole always needs three lines |
| A variable that is short along a second unlimited axis | No wrong answer in 48 files: each was refused or read as written. netCDF4 itself misread most of those that were refused |
| `bw.label` on a thinned tripolar grid | Fixed with the fold: of 25 strides and kinds, each is followed or refused |
| `tracks` with a time that is NaT | Reproduced, and fixed |
| `tracks` with float32 times, after an append | Not reproduced with four snapshots: the speeds of NetCDF, CSV and Parquet equal those of a whole run |
| h5py's `libver="latest"` is called damaged | Not reproduced in six layouts: two were read rightly, and four refused as too new |
| A catalog saved again in 74 ways | None is misread. Ids such as 3.0 and empty rows were refused, and are now read |
| `swap_ghosts` folds v like u (a find in the fix) | Fixed: refused until `like=` says where each array lies. The script expects no refusal, so it gives 2 |
| Two calls of `compute` share the hidden copy, in two processes | Not reproduced in three trials of one output: one call failed each time, and the file had the values of the other. It was not checked that they needed the copy |
| `--dir` inside an output | Refused before any work, and nothing is lost. The folder stays in an earlier Zarr output, which counts as edited until it is removed |
| `apply` on stored numbers keeps their `scale_factor` for a count | Reproduced, and left: the function's result has that attribute, as in xarray, and cannot be told from a packed one |
| **Pools, scripts and resuming** | |
| E4, E9: an undeclared file is edited during a launch | No fix is possible without a watcher; its page shows why. Open with its test |
| A set that a callback makes | A preloaded hook fixed the hashes in a prototype, and is ruled out. Open with its test |
| resuming, E32: input changes while the coordinator is stalled | Not reproduced in one run of three nodes, with the coordinator stopped for 12 s: all exited with 2. The message did not name the declared file, which promise 191 says it does. That has no test |
| resuming: a map for writing of a file that was just written | Reproduced. Fixed |
| resuming: the status when the launch's only machine hangs | Not reproduced in one run of two nodes: after SIGSTOP, the status and the holder both named `--unchanged` |
| pools: 22 s to leave, whatever the grace | From the code, the pool now waits for the latest job's grace. Not run |
| pools: an attribute of a DataFrame; a strided array | Both reproduced. Fixed |
| pools: a Zarr result in a bucket counts as the analyst's code | Reproduced. The refusal names a remedy of one step; listed as a limit |
| D13 | Fixed |
| **Faults and saved work** | |
| E3 | Fixed, but for one case. A resume counts as the user's word only after the job has named the risk. If the user gives that word wrongly, the old holder can still overwrite a file; that is open, with its test. |
| E21 | Reproduced on real processes, with a shared window and with labels, both held beyond a grace of 4 s. The leaver exited with 0 and its disk was deleted. That cost one recovery and no commit, as promise 244 allows, and the catalogs were right. The labels were not compared, and a long log was not tried. Unchanged. |
| E22, notices over a second apart | Reproduced with four machines that left one by one, with a lasting copy and without. Three exited with 0, and their disks were deleted. The last said that nothing more was being saved, and exited with 1. The resume began from the last commit. Unchanged: a commit on one disk must not replace one that had two. |
| E23 | Reproduced: a lone new machine ran from round 8 to the end at 156 without a commit. Unchanged. The refusal of a job with local input is fixed. |
| E24 | Reproduced: three fleets in turn found the copy out of reach, with no commit between them. The job returned to it twice, and the third time computed from the input, with the right answer. Unchanged: the limit keeps a damaged copy from being tried for ever. |
| E29 | Tried with five machines and stripes, of which one, two or three died with their disks between the end and the publication. The output was right each time. The wait of 2 s was not tried. |
| E33 | As documented: after three finished jobs the ledger still had its record, status and registers, and only the lasting copy was gone. |
| `blockwork restart` went to a copy whose objects were gone | Reproduced. A second restart finishes the job. Its message was wrong, which is fixed. |
| states of 20 MB on slow links made no commit | An independent check reproduced it with 3 MB at 1 Mbit/s. Fixed, though that trial still makes only three or four commits where seven would fit. |
| **Signals and memory** | |
| A node ends within its grace in every phase | We sent SIGTERM, SIGINT or SIGUSR1 at 96 random moments to a census and to a script of two jobs, on one host and on two nodes. All ended within the grace, left no process, and finished when resumed. One fault showed, in the next row. |
| A Python holder died of SIGINT while it published | Reproduced and fixed: `ctrl-c-kills-a-script-that-is-publishing.md`. |
| A Python node ran on after an early SIGINT | Fixed before (`ctrl-c-is-lost-as-a-job-starts.md`), and not seen in those 96 runs. |
| E22, SIGTERM before a job or between jobs | Seen in those runs. The script's own code runs there, so the machine dies of the signal and names no command. No work was lost, and the same command or a resume gave the answer. Unchanged. |
| E22, notices over a second apart | Reproduced on three nodes, with gaps of 2 and 5 s: two exit with 0, and the last says that the 1 to 4 s which it worked alone will be done again. With gaps of 0.5 s all is saved. No fix is possible while a commit needs two machines (promises 2 and 31). |
| E21, a window with labels, or one that outlasts the grace | One run each, with `--grace 1`. With short windows the leaver exited with 0, and there was no recovery. With long ones it exited with 0 after 1.0 s, and the job finished after one recovery, as promise 244 allows. A window that a team shares was not tried. |
| E21, a log that cannot be fetched within the grace | Not reproduced, in one run on loopback with `--grace 0.2`; a slow link was not tried. The bytes must be copied, so a link that is too slow for the grace has no fix. |
| A sliding job with seams of 6 MB | Fixed: `a-small-seam-keeps-its-whole-window.md`. Under `--memory 300M` it takes 233 MB if no other program shares its libraries. The very least `--memory` that admits it was not tried. |
| D12 | Messages and values inside a merge are fixed: `messages-take-a-machine-beyond-its-memory.md`. A window's rows of 8 MB, or of 40 MB if declared, stayed under 200 of 300 MB in all four formats. Results of merges and remote readers are open: `what-each-worker-keeps-for-itself-can-exceed-the-memory.md`. Remote readers were not measured. |
| E19 | Open, with `test_sigterm_to_every_process_saves_a_job_whose_callbacks_run_programs`. No fix was built. Its page says why undoing one callback is not sound. |
| E20 | Fixed: `a-stall-while-a-script-writes-netcdf-fails-it.md`, for stalls of up to five minutes. |
| `--map` exceeds `--memory` | Fixed by a refusal before the start: `the-map-takes-a-census-beyond-its-memory.md`. |
| **Publishing and appending, at 5ae7892d** | |
| A resumed script reads ahead | Fixed for Blockwork's calls and openers after an append. Open for the script's own code; its page shows why. The one sound rule was built, and taken out |
| The same mistake elsewhere | A stalled machine read a later job's output and gave the answer. Fixed: it exits with 1. An independent check calls that a breach of promises 37 and 55; it is kept, since the old bug was a wrong answer |
| E27: a job between two appends, on separate machines | Fixed for a job without outputs. Open for one with an output |
| `bw.tracks` between two appends | That message was not reproduced. The script resumes while no later append has been made. After one, the call is refused with the true cause |
| buckets: a writer crowds out the ledger | Tried once, with a store that serves one request at a time and takes 3 s for a part. The ledger was unreachable four times, and the job took 45 s in place of 29. No takeover followed, and the rows were right. Left, as a limit |
| buckets: the writer of Parquet makes the parts itself | Reproduced once, by refusing one part to each other machine. It made four parts, and then asked them again. No event said why, and the count of rows was right. Left, as a limit |
| buckets: a staged piece stays | Reproduced for a piece that lands after the output was replaced. Open, with its test. The same second was not staged |
| buckets: a range of a CSV stays | Not staged; it is on the same page. `test_a_dead_writers_request_to_complete_an_upload_comes_too_late` checks that no output appears |
| The lasting copy stays if the publisher dies | Reproduced, and fixed |
| An append that changes a lone snapshot's unit of time is killed | Not reproduced in 8 cases: two formats, two moments, resumed or run again |
| `bw.compute(xr.open_zarr(url))` after a killed switch of metadata | Reproduced. Open, with its test |
| A machine that joins an append as it publishes exits with 2 | Not tried |
| **The library's calls, at 5ae7892d** | |
| `gather` renumbers keys after `.reindex(range(n))` | No fix is possible. That index is pandas' default one, which a table without keys has too. Give it a name |
| `apply`, or `compute` of a loaded array, names a variable after a graph of Dask | Left, from the code. Once the graph is gone, that name cannot be told from one of the analyst's |
| `apply` sorts labels of text if its blocks have different ones | Seen by an independent check, and left. Each value has its own label |
| An append refuses a mark that the chosen type cannot hold, or returns a date a second early | Both reproduced. Fixed |
| **Pools, scripts and resuming, at 5ae7892d** | |
| D9: jobs that differ only in what no fingerprint covers | Fixed for Python's lines, loops and `map`, on one host and on separate machines. No fix covers all and keeps promise 186; open with its test |
| A job on another line takes an unfinished one's commit | Reproduced. Fixed |
| A loop's variable that holds itself | Reproduced. Fixed |
| pools: a global that changed after Numba compiled, a filled cache, a hard mask | All reproduced. The first is refused, unless Numba loaded it from its cache on disk, and the mask is sent. Sending the cache made new wrong answers and was undone; open with its test |
| pools: an alias of a module's list keeps the old one | Reproduced. Its fix lost commits and was undone; open with its test |
| pools: a set in `attrs`, or behind `dask.delayed` | Both reproduced. Fixed |
| pools: `cached_property`, `singledispatch`, `query` | All reproduced. Fixed |
| A closed call on `ds[list(a_set)]` | Reproduced. Open with its test |
| resuming, E32: the message does not name the declared file | Reproduced. Fixed |
| **Faults and saved work, at 5ae7892d** | |
| A retrieval that failed is not repeated while another machine checks a slow disk | Not reproduced in 12 simulated runs, with a disk that hung for 25 s |
| Under local locks, a resume on another host while a script is between two jobs | Not tried. By the code it is not seen there, since only jobs have leases |
| A running job has only a commit that is set aside, and only machines of a later launch | Reproduced in the simulator and on real processes. Fixed |
| A leaver that has run out of time (promise 244) | Reproduced in the simulator, where it also took along the only copy of a commit that was set aside. Fixed |
| An outage, and then an empty ledger, with only a commit that is set aside | Two rules of the resume did not count that commit. Fixed, with a unit test. A requeue under Slurm was not run |
| A second lasting copy that is out of reach | Reproduced. Fixed |
| A lasting copy of another lineage is kept when a commit returns | Not run. By the code it cannot be: a commit that is newer and further than a copy, and does not go on from it, has overtaken and released that copy. The checker of lasting copies asserts it in every seed |
| A pool's job goes on with one copy of its input (promise 29) | It did. Fixed: it waits, and says what to do |
| One long outage of a disk counts several times in a pause | Reproduced in a unit test. Fixed |
| "paused" while blocks are restored from a machine on probation | Reproduced in a unit test. Open with that test |
| E31 | Reproduced only with the rates of that run given to the real checks, and on no real link. Open with that test |
| A change of the record has no line in the log | Reproduced in a unit test. Open with that test |
| resuming, E32: a restored ledger that has the last commit is refused | Open, and now has its page and test |
| A paused standby loses the role | Open with its test. No new attempt: it cannot be told from a dead one |
| A one-way `Links::by_rule` without `sources_of` | Fixed |
| **Signals, memory and slow links, at 5ae7892d** | |
| The 211 reproducers of the bugs of c3405da, at 5ae7892d | None has come back. 180 give 0, and 20 more with `BLOCKWORK_UNCHANGED=1`. The four that demand what was withdrawn give 1. Seven give 2, and the same seven do so at 66255f74; they were not adapted. |
| slow links: evicted machines never join again | Reproduced with a true delay, and fixed. It had two causes: `an-evicted-machine-never-joins-over-a-slow-link.md` and `a-distant-machine-never-joins-a-busy-job.md`. Round trips of over 8 s were not tried. |
| slow links: no commit in 100 s over a steady round trip of 7 s | No bug. In 400 s the unchanged code made its first commit after 130 s, and later one every 41 s, which is six round trips. |
| D12: remote readers | Fixed by a refusal before the start: `remote-readers-take-a-machine-beyond-its-memory.md`. |
| D12: results of merges | Open, with its test. A check that stopped such jobs was built, and undone: with it one death, three small machines, or a hidden last step failed a job that used to finish. See `what-each-worker-keeps-for-itself-can-exceed-the-memory.md`. |
| `Forked::end` (40fc49b6), and a second outcome beside the last words (5f2e2d4a) | Each has a unit test now, which failed 3 times of 3 without its fix: `Forked.AReaderThatLacksACoreToDieOnIsNotLeftBehind` and `LastWords.NoThreadGoesOnFromItsLaunchWhileAnotherSaysThem`. |
| `tests/cluster` on a busy host | No failure in 1,038 tests, which are half of it, nor in the 64 of `test_partitions.py`. The rest was not run that way. |
| E19 | Open, with its test, which has a second case now. No fix was built. Its page has what each `--commit` saves, and what a copy before each callback would cost. |
| **Pools and the library, at 05d6177e** | |
| A pool missed `del module.X`, and that an array in a module's dict was a view of another | Both reproduced, and fixed by [comparing all variables](module-state.md#comparing-all-and-sending-nothing). They are rows of `test_modules_on_a_pool.py` |
| A count by two groupers differed from xarray with flox | Reproduced, and no bug. A group whose cells are all NaN counts 0, as in xarray without flox, and flox gives NaN. No other of 18 counts differed. `test_reduce_by.py` has it |
| `by="time.month"` on 2-D times named its dimension `time.month` | Reproduced with a grouper that has labels, on a lazy or large field, and [fixed](bugs/reduce-names-its-groups-time-month.md) |
| **At 414b292c** | |
| resuming: two nodes are killed in a loop of `compute(append_dim=)` | `blockwork resume` went on in 48 of 48 trials. The same `blockwork node` command was refused in 3 of 18, and that is fixed: `the-same-command-is-refused-just-after-an-append.md` |
| **Suspected losses, at 05d6177e** | |
| A third `restart` deletes a copy that waits for room | Reproduced on two machines with full disks, and [fixed](bugs/a-third-restart-deletes-a-copy-that-waits-for-room.md) |
| `committed_round` fell from 60 to 30, once, in seed 221990892 of the audit of c3405da | Not reproduced in three runs, and its record is gone. By reading, no loss. That job commits every 30 rounds, may read its input again, and has a lasting copy that is often one commit behind. If both holders of a shard are lost, it goes back to that copy in a new lineage, which that checker knows nothing of. Within a lineage each proposal of a coordinator is asserted not to lower the round, and no launcher puts an earlier commit in the record |
| A store's `job.json` was called damaged, once, in seed 221990883 | Not reproduced in three runs, and its record is gone. No loss: the file is replaced by a synced rename, and that audit's `corrupt_disk` itself overwrites bytes in each file of over 1,008 bytes, which `job.json` is. Damaged by hand, it makes `resume` exit with 2, and the machine's `blockwork node` command goes on from the commit. The message lacked that remedy, and now names it. Two of those runs reported promise 70, for a machine that had left on its notice with status 0, as it may today |

## Not tried yet

These were seen once, or follow from the code, but no test reproduces them reliably. So do the rows above that say "not tried".

| where | what you would see |
| --- | --- |
| losses | One trial on 44 machines, on a badly overloaded host, stayed paused. The same seed had passed before. |
| pools | A set inside `toolz.curry` had another order on a pool, which is [fixed](orders-of-sets.md#the-rule-that-replaced-the-analysis). |
| reading | By the code, `rereadable=model.paths` takes a bucket's key with brackets for a pattern again. |
| the census | A sliced Dataset that mixes two scalar depths was accepted, although its paths are refused. Analytic flows with `u` and `v` in separate files were refused as a merged C-grid in 5 of 265 records. |
| resuming | On a machine that joined in a script's second job, `resume STORE` once said that it holds no job. By the code, a paused job that gets notice does not wait for its lasting copy. |
| buckets | `test_valid_keys_outlast_a_failed_renewal` failed once at a load of 130, and then passed 36 times. Its keys last 8 s, and had probably expired when their renewal failed. |
