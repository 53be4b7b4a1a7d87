# The bugs

There is one page for each bug that was found in c3405da or since: who found it, how it showed, its cause, the fix or
the attempts that failed, its test, what a reviewer tried against the fix, and the cost. Rank 1 is the worst, by harm
and by how likely a user is to meet it.
The open ones are the [known issues](../../docs/known-issues.md#open-bugs).
Where no fix is possible, the page has the proof, and the bug is
one of the [limits](../../docs/known-issues.md). `tools/bug_index.py` writes this page.

Of 1145 bugs, 1114 are fixed and 26 are open. For 5, no fix is possible.

## A replica counts only on evidence, and a job is done only when its own output is published

| bug | kind | rank | state |
| --- | --- | --- | --- |
| [A job for one machine never commits again once it has moved to another](a-job-of-one-node-never-commits-on-another.md) | broken promise | 2 | open |
| [A restored ledger that has the last commit is refused if it lacks a later recovery](a-restored-ledger-with-the-last-commit-is-refused.md) | broken promise | 3 | open |
| [`--from-start` leaves the lasting copy of a script's later job](from-start-leaves-the-lasting-copy-of-a-later-job.md) | lesser fault | 4 | open |
| [A holder that the user has declared stopped can still overwrite a file of `finish`](a-holder-that-was-declared-stopped-overwrites-a-file-of-finish.md) | wrong answer | 4 | no fix is possible |
| [A lone first machine without the mount makes the lasting copy on its own disk](a-lone-first-machine-without-the-mount-copies-to-its-own-disk.md) | lost data | 4 | no fix is possible |
| [A finished job that was run again on new machines exited with 0 and wrote nothing](a-job-that-is-run-again-exits-0-with-no-output.md) | wrong answer | 1 | fixed |
| [A moment in which the stores cannot be found loses the commit](a-moment-of-stale-handles-loses-the-commit.md) | lost data | 1 | fixed |
| [A resume without its ledger deleted a result that had not been delivered](absent-ledger-deletes-an-undelivered-result.md) | lost data | 1 | fixed |
| [Committed output had one copy on local machines](committed-output-has-only-one-copy.md) | lost data | 1 | fixed |
| [A folder that one of the job's machines exported held the only copy of its output](exported-disk-holds-the-only-copy.md) | lost data | 1 | fixed |
| [Later commits counted a replica that had been wiped](later-commits-count-a-replica-that-is-gone.md) | lost data | 1 | fixed |
| [Later commits counted a wiped replica of the output](later-commits-count-a-wiped-replica-of-the-output.md) | lost data | 1 | fixed |
| [A job that had lost both replicas of its output hung instead of pausing](lost-output-hangs-the-job-instead-of-pausing-it.md) | hang | 1 | fixed |
| [Machines exited with 0 and named a machine that had not written the output](machines-name-the-wrong-writer.md) | wrong answer | 1 | fixed |
| [New machines on an empty ledger made the old ones delete the commit](new-machine-on-an-absent-ledger-makes-others-delete-the-commit.md) | lost data | 1 | fixed |
| [A restored ledger was accepted once a lagging machine had written to it](old-ledger-is-accepted-after-a-lagging-machine-writes.md) | lost data | 1 | fixed |
| [The disk of a machine that began alone was taken for a shared folder](own-disk-is-taken-for-a-shared-folder.md) | lost data | 1 | fixed |
| [Machines that were up before their ledger, after a loss of power, deleted the commit](power-loss-and-a-late-ledger-delete-the-commit.md) | lost data | 1 | fixed |
| [A job on a reused ledger exited with 0, and left the earlier job's catalog](reused-ledger-keeps-the-earlier-output.md) | wrong answer | 1 | fixed |
| [A killed launcher's marker made a machine's own disk look shared](stale-marker-makes-a-disk-look-shared.md) | lost data | 1 | fixed |
| [A commit that was set aside is taken up again from a copy that was never synced](a-commit-is-taken-up-again-from-an-unsynced-copy.md) | broken promise | 2 | fixed |
| [One death between two jobs stopped a script on two machines](a-death-between-two-jobs-stops-a-script.md) | hang | 2 | fixed |
| [A holder that had been given up on woke, and removed staged pieces that the commit covered](a-holder-that-wakes-removes-the-pieces-of-the-commit.md) | lost data | 2 | fixed |
| [A sound disk that needed over 30 s to read one shard counted as hung](a-large-shard-looks-like-a-hung-disk.md) | broken promise | 2 | fixed |
| [A new fleet gave up a lasting copy that it was still downloading](a-lasting-copy-is-dropped-while-it-is-downloaded.md) | broken promise | 2 | fixed |
| [A lasting copy is never made over a slow link to its bucket](a-lasting-copy-is-never-made-over-a-slow-link.md) | broken promise | 2 | fixed |
| [A machine of a later launch that is left alone drops a commit that is set aside](a-late-machine-drops-a-commit-that-is-set-aside.md) | lost data | 2 | fixed |
| [A machine that joined late held the replicas of its own rack](a-late-machine-holds-the-replicas-of-its-own-rack.md) | broken promise | 2 | fixed |
| [A machine that has run out of time leaves with status 0, though its disk is still needed](a-leaver-that-is-out-of-time-takes-a-needed-copy-along.md) | lost data | 2 | fixed |
| [A result that was lost before it was delivered stranded a commit that was still whole](a-lost-result-strands-a-whole-commit.md) | lost data | 2 | fixed |
| [A piece of output that a file server or an object store had lost was not made again](a-lost-staged-piece-is-not-made-again.md) | lost data | 2 | fixed |
| [One machine without the mount spoiled every lasting copy](a-machine-without-the-mount-spoils-every-lasting-copy.md) | lost data | 2 | fixed |
| [A new machine with a full disk deleted the lasting copy](a-new-machine-with-a-full-disk-deletes-the-lasting-copy.md) | lost data | 2 | fixed |
| [`--commit auto` made no commit in a loop whose blocks do not wait for each other](auto-never-commits-a-loop-without-messages.md) | broken promise | 2 | fixed |
| [Crafted states with one hash replaced each other](crafted-states-with-one-hash-replace-each-other.md) | wrong answer | 2 | fixed |
| [A failed read during a compaction dropped a live blob](failed-read-during-compaction-drops-a-blob.md) | lost data | 2 | fixed |
| [A job on local machines accepted an older ledger after a loss of power](local-job-accepts-an-older-ledger-after-a-loss-of-power.md) | lost data | 2 | fixed |
| [An etcd member whose disk had been rolled back voted, and commits were lost](old-etcd-disk-votes-and-loses-commits.md) | lost data | 2 | fixed |
| [One damaged etcd member blocked every resume](one-damaged-etcd-member-blocks-the-resume.md) | lost data | 2 | fixed |
| [A passing read error paused the job for good](passing-read-error-pauses-the-job-for-good.md) | hang | 2 | fixed |
| [`blockwork restart` drops commits that the job would have kept by itself](restart-drops-the-commits-that-are-set-aside.md) | lost data | 2 | fixed |
| [A restored ledger was accepted by machines that had lost their power](restored-ledger-is-accepted-after-a-loss-of-power.md) | lost data | 2 | fixed |
| [A restored ledger was accepted once others had made more commits on it](restored-ledger-overtakes-the-right-one.md) | lost data | 2 | fixed |
| [After congestion, a result got one replica though a second disk worked](result-with-one-replica-after-congestion.md) | broken promise | 2 | fixed |
| [`blockwork status` on a backup of a store keeps it from being restored](status-on-a-backup-makes-it-unrestorable.md) | broken promise | 2 | fixed |
| [A job gave up its commit while both holders were behind a slow link](a-commit-is-dropped-while-its-holders-are-slow.md) | broken promise | 3 | fixed |
| [A commit is logged that the ledger never took](a-commit-is-logged-that-the-ledger-never-took.md) | broken promise | 3 | fixed |
| [A coordinator without the mount can spoil the lasting copy, if it holds every shard](a-coordinator-without-the-mount-can-spoil-the-lasting-copy.md) | lost data | 3 | fixed |
| [A failed listing at a node's start hid its store for good](a-failed-listing-hides-a-store-for-good.md) | hang | 3 | fixed |
| [A holder that had been given up on gave its result all the same, and exited with 0](a-holder-that-wakes-gives-a-withdrawn-result.md) | wrong answer | 3 | fixed |
| [A machine that left took its parts of a commit that was set aside with it](a-leaver-takes-what-is-set-aside-with-it.md) | broken promise | 3 | fixed |
| [A lone survivor runs rounds on one-off input that has no second copy](a-lone-survivor-runs-on-input-with-no-second-copy.md) | broken promise | 3 | fixed |
| [A loop without messages sent every state through the disk in each of its first 16 rounds](a-loop-without-messages-spills-in-every-round.md) | broken promise | 3 | fixed |
| [If only the plan state is lost, the status names the wrong holders](a-lost-plan-state-is-reported-as-all-blocks.md) | broken promise | 3 | fixed |
| [Under `--jobs-dir` or Slurm, a result that was lost with its only holder still stranded the commit](a-lost-result-strands-the-commit-of-a-program.md) | lost data | 3 | fixed |
| [A machine that stood by for room missed a job that ended at once](a-machine-that-stands-by-misses-a-job-that-ends-at-once.md) | broken promise | 3 | fixed |
| [A pool's last machine runs rounds on the only copy of input that is not re-readable](a-pools-last-machine-runs-on-the-only-copy-of-its-input.md) | broken promise | 3 | fixed |
| [A lost replica is not made again for over a minute after two disk faults](a-replica-is-not-made-again-after-two-disk-faults.md) | broken promise | 3 | fixed |
| [Under a long failure timeout, a job goes back although a holder has restarted](a-restarted-holder-is-not-awaited-under-a-long-timeout.md) | broken promise | 3 | fixed |
| [A resume was taken for the word that a stalled holder is stopped, before the user knew of one](a-resume-is-taken-for-the-word-that-a-holder-is-stopped.md) | wrong answer | 3 | fixed |
| [A second lasting copy that is out of reach is deleted](a-second-lasting-copy-out-of-reach-is-deleted.md) | lost data | 3 | fixed |
| [A second loss forgot its commit, although the holders returned](a-second-loss-forgets-its-commit.md) | lost work | 3 | fixed |
| [A resume gave up a result because the ledger had been silent](a-silent-ledger-makes-a-resume-give-up-a-result.md) | broken promise | 3 | fixed |
| [A file that `finish` writes could be of a result that had been withdrawn](a-stalled-finish-writes-a-withdrawn-result.md) | wrong answer | 3 | fixed |
| [A launch after an upgrade left stores that no version could resume](an-upgrade-from-the-previous-layout-strands-the-commit.md) | lost data | 3 | fixed |
| [A ledger in a bucket whose path has `//` or `..` went back, or hung the job](bucket-ledger-with-an-untidy-path-goes-back.md) | broken promise | 3 | fixed |
| [One damaged file made three sound etcd disks useless](damaged-list-of-etcd-members-loses-the-ledger.md) | lost data | 3 | fixed |
| [A damaged register in etcd, or a damaged copy of the record, was believed](damaged-register-or-copy-of-the-record-is-believed.md) | wrong answer | 3 | fixed |
| [A disk too full for the job's directory gave "No such file or directory"](full-disk-is-called-a-missing-directory.md) | broken promise | 3 | fixed |
| [Input that is not re-readable was still loaded where it could not be saved](input-is-still-loaded-where-it-cannot-be-saved.md) | broken promise | 3 | fixed |
| [A job that started with one of its machines did not save input that is not re-readable](job-that-starts-alone-does-not-save-its-input.md) | broken promise | 3 | fixed |
| [The last survivor of a script counted commits that had one copy](last-survivor-counts-commits-with-one-copy.md) | broken promise | 3 | fixed |
| [The last survivor of a script said in its next job that it was saving](last-survivor-says-that-it-is-saving.md) | broken promise | 3 | fixed |
| [Locks that hold only within a machine let two processes into one store](local-locks-keep-out-no-other-machine.md) | broken promise | 3 | fixed |
| [A member that died just after it had joined is refused as a stranger](member-that-died-early-is-taken-for-a-stranger.md) | broken promise | 3 | fixed |
| [A member whose disk was corrupted was refused as a stranger](member-with-a-corrupt-disk-is-a-stranger.md) | broken promise | 3 | fixed |
| [One failed read drops a replica of the commit that is set aside](one-failed-read-drops-a-replica-that-is-set-aside.md) | failed check | 3 | fixed |
| [Input that is not re-readable was loaded again without a word](one-off-input-is-loaded-again-without-a-word.md) | broken promise | 3 | fixed |
| [In Python, `run()` returned a result that had been declared void](python-returns-a-result-that-was-declared-void.md) | wrong answer | 3 | fixed |
| [A restored ledger is accepted if no launcher saw the commits that it lacks](restored-ledger-hides-a-commit-that-no-launcher-saw.md) | lost data | 3 | fixed |
| [A restored ledger was accepted if it lacked only the last half second](restored-ledger-is-accepted-within-the-copys-lag.md) | lost data | 3 | fixed |
| [Under Slurm, a resume without the result's only holder failed, though the commit was there](slurm-ends-a-resume-before-it-gives-up-a-result.md) | lost data | 3 | fixed |
| [A loss of power brought back the staging area of a finished job](staging-area-comes-back-after-a-loss-of-power.md) | broken promise | 3 | fixed |
| [Two machines without the mount made a fleet drop a sound lasting copy](two-machines-without-the-mount-drop-a-sound-lasting-copy.md) | lost data | 3 | fixed |
| [Two `blockwork restart` for one pause drop a sound lasting copy](two-restarts-at-once-drop-a-sound-lasting-copy.md) | lost data | 3 | fixed |
| [Under Slurm, a result's only holder that is resumed without its store strands the commit](under-slurm-a-lost-shared-store-strands-the-commit.md) | lost data | 3 | fixed |
| [A coordinator that waited for a second store kept out two machines that could have begun](waiting-coordinator-keeps-out-two-that-could-begin.md) | hang | 3 | fixed |
| [A late heartbeat passed for the second copy of input that cannot be read again](a-late-heartbeat-passes-for-a-second-copy-of-the-input.md) | broken promise | 4 | fixed |
| [A machine with the mount that comes during a pause is not asked for the lasting copy](a-late-machine-with-the-mount-is-not-asked-for-the-copy.md) | lost data | 4 | fixed |
| [A damaged replica that had been made again was deleted when it was set aside a second time](a-part-that-is-set-aside-twice-is-deleted.md) | broken promise | 4 | fixed |
| [A resume after a kill was taken for the word that a stalled holder is stopped](a-resume-after-a-kill-is-taken-for-the-word-that-a-holder-is-stopped.md) | wrong answer | 4 | fixed |
| [A second bare resume was taken for the word that a stalled holder is stopped](a-second-resume-is-taken-for-the-word-that-a-holder-is-stopped.md) | wrong answer | 4 | fixed |
| [A coordinator that wakes from a stall may end the job with one copy of its result](a-stalled-coordinator-ends-with-one-copy-of-the-result.md) | lesser fault | 4 | fixed |
| [A status that is still on its way shortens the wait before a redo](a-status-on-its-way-shortens-the-wait-before-a-redo.md) | failed check | 4 | fixed |
| [While a job waited for room, a third `restart` deleted the sound lasting copy](a-third-restart-deletes-a-copy-that-waits-for-room.md) | lost data | 4 | fixed |
| [The lasting copy stays if the publisher dies just after publishing](the-lasting-copy-stays-if-the-publisher-dies.md) | broken promise | 5 | fixed |

## Missing or changed input is never taken for data

| bug | kind | rank | state |
| --- | --- | --- | --- |
| [A Zarr array of five axes is refused if its chunks reach beyond the axis of length 1](a-zarr-array-with-chunks-beyond-a-fifth-axis-is-refused.md) | broken promise | 4 | open |
| [After a killed append, a store in a bucket is refused if xarray has opened it](an-unsettled-store-is-refused-through-xarray.md) | broken promise | 5 | open |
| [After arithmetic or a renaming, the census took nominal axes, or another field's map, for the grid](a-computed-dataset-falls-back-to-nominal-axes.md) | wrong answer | 1 | fixed |
| [A loaded Dataset lost a mark that xarray had dropped](a-loaded-dataset-loses-a-mark-that-xarray-drops.md) | wrong answer | 1 | fixed |
| [A pool reads the file that has replaced an open one](a-pool-reads-the-file-that-replaced-an-open-one.md) | wrong answer | 1 | fixed |
| [A rotated pole was taken for the true one](a-rotated-pole-is-taken-for-the-true-one.md) | wrong answer | 1 | fixed |
| [A C-grid on a projection had the areas of its map](a-staggered-projection-has-the-areas-of-its-map.md) | wrong answer | 1 | fixed |
| [A stale valid range turned the strongest currents into land](a-stale-valid-range-turns-currents-into-land.md) | wrong answer | 1 | fixed |
| [An array that a bucket did not list gave an empty catalog](absent-array-in-a-bucket-gives-empty-catalog.md) | wrong answer | 1 | fixed |
| [An epoch with the day first gave dates in the first century](an-epoch-with-the-day-first.md) | wrong answer | 1 | fixed |
| [The census copied a remote store that was gone as land, and one that was packed anew by its old scale](census-copies-a-remote-store-that-is-gone-as-land.md) | wrong answer | 1 | fixed |
| [The census of a sliced Dataset did not watch its input while it copied it](census-does-not-watch-what-it-copies.md) | wrong answer | 1 | fixed |
| [The census took the grid file of another region](census-takes-the-grid-file-of-another-region.md) | wrong answer | 1 | fixed |
| [Files whose variables and axes had been renamed were left out](files-with-renamed-variables-are-left-out.md) | wrong answer | 1 | fixed |
| [An incomplete copy beside a shared store became land](incomplete-copy-beside-a-shared-store-becomes-land.md) | wrong answer | 1 | fixed |
| [A job missed a shard that had been absent when the script looked](job-misses-a-shard-that-was-absent-at-a-glance.md) | wrong answer | 1 | fixed |
| [The outputs of joined files had dates that the input lacked](joined-files-give-dates-that-the-input-lacks.md) | wrong answer | 1 | fixed |
| [The labels of one day were given the date of another](labels-of-one-day-get-the-date-of-another.md) | wrong answer | 1 | fixed |
| [Land that missed a small mark gave an empty catalog](land-that-misses-a-small-mark-gives-an-empty-catalog.md) | wrong answer | 1 | fixed |
| [Land that missed its fill value gave an empty catalog](land-that-misses-its-mark-gives-an-empty-catalog.md) | wrong answer | 1 | fixed |
| [An eddy on the seam was cut in two if land had no coordinates](land-without-coordinates-opens-the-seam.md) | wrong answer | 1 | fixed |
| [A machine that lost its mount reported its snapshots as land](machine-that-loses-its-mount-reports-land.md) | wrong answer | 1 | fixed |
| [The members of an ensemble were tracked as time](members-of-an-ensemble-are-tracked-as-time.md) | wrong answer | 1 | fixed |
| [One incomplete copy outvoted two whole ones](one-incomplete-copy-outvotes-the-whole-ones.md) | wrong answer | 1 | fixed |
| [A remote store that was packed anew was unpacked by its old scale](remote-store-rewritten-after-open-uses-old-scale.md) | wrong answer | 1 | fixed |
| [Chunks that were removed and copied back during a job became land](restaged-store-is-read-with-holes.md) | wrong answer | 1 | fixed |
| [A resume mixed old and new depths and dates](resume-mixes-old-and-new-depths-and-dates.md) | wrong answer | 1 | fixed |
| [A resume published what had been computed while chunks were missing](resume-publishes-what-was-read-from-damaged-input.md) | wrong answer | 1 | fixed |
| [`--select` dropped the snapshot at the end of a range of numbers](select-drops-the-end-of-a-range.md) | wrong answer | 1 | fixed |
| [`--select` ignored an end date without dashes](select-ignores-a-date-without-dashes.md) | wrong answer | 1 | fixed |
| [`--ssh` measured the bottom level if levels counted upward](ssh-measures-the-bottom-level.md) | wrong answer | 1 | fixed |
| [With `--ssh`, the first snapshot of a changing mask was used for all](ssh-takes-times-of-a-mask-for-levels.md) | wrong answer | 1 | fixed |
| [Snapshots that were appended without consolidating were left out](stale-consolidated-metadata-hides-snapshots.md) | wrong answer | 1 | fixed |
| [`.values` mixed old and new chunks](values-mix-old-and-new-chunks.md) | wrong answer | 1 | fixed |
| [A web server that answers HEAD with 404 gave an empty catalog](web-server-without-head-gives-empty-catalog.md) | wrong answer | 1 | fixed |
| [A Zarr 2 store on a web server was refused as changed](zarr-2-on-the-web-is-refused-as-changed.md) | broken promise | 1 | fixed |
| [A compressed Zarr store from the NetCDF library was read as noise](zarr-from-the-netcdf-library-is-read-as-noise.md) | wrong answer | 1 | fixed |
| [Zarr's default fill of 0 masked water beside a stated `_FillValue`](zarrs-default-fill-masks-water-beside-a-stated-mark.md) | wrong answer | 1 | fixed |
| [The fill value of a Zarr array replaced the `_FillValue` of its attributes](zarrs-fill-value-replaces-the-attribute.md) | wrong answer | 1 | fixed |
| [Times of Zarr's own type for dates counted as no times](zarrs-own-dates-are-dropped.md) | wrong answer | 1 | fixed |
| [A few seconds of 503s failed a job whose store was read by fsspec](503s-fail-a-job-that-fsspec-reads.md) | broken promise | 2 | fixed |
| [A B-grid without its grid file was put on its nominal axes](a-b-grid-without-its-maps-uses-nominal-axes.md) | wrong answer | 2 | fixed |
| [A forecast that was older than the script, and was renamed into place, got the old dates](a-forecast-that-is-renamed-into-place-gets-the-old-dates.md) | wrong answer | 2 | fixed |
| [A replaced forecast got the old dates, if those were no dimension](a-forecast-with-steps-gets-the-old-dates.md) | wrong answer | 2 | fixed |
| [A grid in which no cell had a position gave an empty catalog](a-grid-without-positions-gives-an-empty-catalog.md) | wrong answer | 2 | fixed |
| [A script took unchanged input for changed after a job that only one machine had survived](a-job-after-one-survivor-calls-its-input-changed.md) | broken promise | 2 | fixed |
| [The census ignored dates or a pole that the script had corrected](a-lazy-dataset-gets-the-dates-and-pole-of-its-file.md) | wrong answer | 2 | fixed |
| [A machine is given the header of an output's earlier edition](a-machine-is-given-the-header-of-an-earlier-edition.md) | wrong answer | 2 | fixed |
| [A missing value that the type cannot hold masked water](a-mark-that-the-type-cannot-hold-masks-water.md) | wrong answer | 2 | fixed |
| [The census used the first day's mask for all days, if each had its own file](a-mask-in-daily-files-is-that-of-the-first-day.md) | wrong answer | 2 | fixed |
| [After `ds.uo * ds.mask`, the census turned velocities twice, or took centimetres for metres](a-masked-dataset-is-turned-twice.md) | wrong answer | 2 | fixed |
| [A pattern leaves out the files that cannot be listed](a-pattern-loses-the-files-that-cannot-be-listed.md) | wrong answer | 2 | fixed |
| [A pool gave February's mean as January's, since only its client had the opened Dataset](a-pool-does-not-see-the-dataset-that-was-kept.md) | wrong answer | 2 | fixed |
| [A pool reads a store in the client's memory as empty](a-pool-reads-a-store-in-the-clients-memory-as-empty.md) | wrong answer | 2 | fixed |
| [A grid on a projection had the areas of its map](a-projected-grid-has-wrong-areas.md) | wrong answer | 2 | fixed |
| [A file of h5netcdf that was opened again after a 503 hung its reader](a-repeated-opening-by-h5netcdf-hangs.md) | broken promise | 2 | fixed |
| [A store that had moved on gave new cells under old months, if time was reduced away](a-replaced-store-passes-once-time-is-reduced-away.md) | wrong answer | 2 | fixed |
| [A mask that ran the other way was applied by index](a-reversed-mask-is-applied-by-index.md) | wrong answer | 2 | fixed |
| [A rewritten store passed beneath some formulas, although its Dataset was kept](a-rewritten-store-passes-beneath-a-formula.md) | wrong answer | 2 | fixed |
| [A short first step in time ended all tracks](a-short-first-step-ends-all-tracks.md) | wrong answer | 2 | fixed |
| [A sliced or loaded Dataset lost its dates, and tracks crossed a gap](a-sliced-dataset-loses-dates-that-are-no-coordinate.md) | wrong answer | 2 | fixed |
| [A fold was not seen after a stride, or along a column](a-thinned-or-transposed-fold-is-not-seen.md) | wrong answer | 2 | fixed |
| [With an older xarray, a replaced store gave new cells under old dates](an-older-xarray-gets-the-old-dates.md) | wrong answer | 2 | fixed |
| [A replaced store went unnoticed beneath a graph that was optimized or inlined](an-optimized-graph-hides-its-input.md) | wrong answer | 2 | fixed |
| [An output store that a callback names and fills is taken for changed input](an-output-store-that-a-callback-names-is-taken-for-input.md) | broken promise | 2 | fixed |
| [A large array on a web server was not watched](brief-404s-become-land-in-a-large-web-store.md) | wrong answer | 2 | fixed |
| [Tracks ran across gaps in CDO's absolute times](cdos-absolute-times-have-no-gaps.md) | wrong answer | 2 | fixed |
| [Beside a cluster of Dask, the census copied a store that was away as land](census-beside-a-dask-cluster-copies-land.md) | wrong answer | 2 | fixed |
| [The census of a lazy Dataset took masked land for water](census-copy-drops-the-mask-of-dask.md) | wrong answer | 2 | fixed |
| [A seam was missed if the sampled rows lacked coordinates](census-misses-a-seam-outside-its-sample.md) | wrong answer | 2 | fixed |
| [The census of a Dataset guessed what xarray had lost](census-of-a-dataset-guesses-what-it-has-lost.md) | wrong answer | 2 | fixed |
| [The census of a changed Dataset took unmasked land for water](census-of-a-dataset-takes-land-for-water.md) | wrong answer | 2 | fixed |
| [The census of a Dataset that was persisted on a cluster never began](census-of-a-persisted-dataset-hangs.md) | hang | 2 | fixed |
| [The census passed a reversed grid whose longitudes had been wrapped or rounded](census-of-a-reversed-grid-with-wrapped-longitudes.md) | wrong answer | 2 | fixed |
| [The census of a slice was refused if its store grew meanwhile](census-of-a-slice-of-a-growing-store-is-refused.md) | broken promise | 2 | fixed |
| [The census of one level of a Dataset took its snapshots for levels](census-of-a-surface-slice-takes-time-for-depth.md) | wrong answer | 2 | fixed |
| [The census did not watch a Dataset whose graph was optimized or inlined](census-of-an-optimized-graph-is-not-watched.md) | wrong answer | 2 | fixed |
| [The census of a C-grid that xarray had merged and loaded was empty](census-of-interleaved-axes-is-empty.md) | wrong answer | 2 | fixed |
| [The census of a C-grid whose stores were merged with `join="override"` and loaded was that of a B-grid](census-of-overridden-axes-loses-the-stagger.md) | wrong answer | 2 | fixed |
| [The census refused a Dataset whose remote store grew, or whose file gained a link, during the copy](census-refuses-a-store-that-grows-or-gains-a-link.md) | broken promise | 2 | fixed |
| [A chunk that was out of sight was still land, if Zarr read it or the array was not declared](chunk-out-of-sight-is-land-by-another-route.md) | wrong answer | 2 | fixed |
| [A remote chunk that Zarr itself read was land, or another version, if it was back before the last check](chunk-that-zarr-reads-is-back-before-the-last-check.md) | wrong answer | 2 | fixed |
| [Local chunks that only Zarr read were land while their folder was away](chunks-that-only-zarr-reads-are-land-while-away.md) | wrong answer | 2 | fixed |
| [A field after `coarsen`, `reindex` or a lag was refused as replaced](coarsen-or-reindex-is-refused-as-replaced.md) | broken promise | 2 | fixed |
| [What a proxy had compressed was taken for cells](compressed-reply-is-taken-for-cells.md) | wrong answer | 2 | fixed |
| [Dates that moved between `Job.like` and `run` were missed](dates-that-move-after-job-like-are-missed.md) | wrong answer | 2 | fixed |
| [Land with NetCDF's default fill was water once xarray had written its file again](default-fill-is-water-after-xarray.md) | wrong answer | 2 | fixed |
| [Once the maps of a C-grid's cells were dropped, or renamed in a file, the census took other coordinates](dropped-maps-of-a-c-grid-are-passed-over.md) | wrong answer | 2 | fixed |
| [Eastward velocities on the axes of a map projection were taken to point along x](eastward-velocities-on-a-projection-are-not-turned.md) | wrong answer | 2 | fixed |
| [Files that tasks of `dask.delayed` read were not watched during a job](files-that-delayed-tasks-read-are-not-watched.md) | wrong answer | 2 | fixed |
| [Input that xarray had from an open file was not watched](input-behind-an-open-file-is-not-watched.md) | wrong answer | 2 | fixed |
| [A corrected file with its old size and time was mixed with the old one](input-of-the-same-size-and-time-is-mixed.md) | wrong answer | 2 | fixed |
| [Input that xarray or Zarr read after loading could change unseen](input-that-its-library-reads-after-loading-is-mixed.md) | wrong answer | 2 | fixed |
| [A replaced store or file that only its own library can read got the old dates](input-that-the-engine-cannot-read-gets-the-old-dates.md) | wrong answer | 2 | fixed |
| [Input without any sea gave an empty catalog](input-without-sea-gives-an-empty-catalog.md) | wrong answer | 2 | fixed |
| [Maps with an axis of time gave way to MOM5's nominal axes](maps-with-a-time-axis-give-way-to-nominal-axes.md) | wrong answer | 2 | fixed |
| [An anomaly had the mean of one version of a store and the cells of another](mean-before-the-job-is-of-another-version.md) | wrong answer | 2 | fixed |
| [`--measure` refused a map that the grid file had too](measure-refuses-a-map-in-several-files.md) | broken promise | 2 | fixed |
| [`ModelGrid` took the north fold for an edge](model-grid-takes-the-fold-for-an-edge.md) | wrong answer | 2 | fixed |
| [A field that `ncpdq` had packed with a fill value of NaN lost its land, or all its values](ncpdq-packs-a-fill-of-nan.md) | wrong answer | 2 | fixed |
| [A replaced store was read under the dates that xarray had loaded](new-cells-get-the-old-dates.md) | wrong answer | 2 | fixed |
| [`bw.census` returned dates of other calendars as Gregorian](other-calendars-are-returned-as-gregorian.md) | wrong answer | 2 | fixed |
| [What xarray's outer join had padded with NaN was land to the census](outer-join-of-files-drops-eddies.md) | wrong answer | 2 | fixed |
| [A part of a forecast that had moved on got the new cells under the old dates](part-of-a-forecast-gets-the-old-dates.md) | wrong answer | 2 | fixed |
| [A file that was copied over itself was read as zeros](recopied-file-is-read-as-zeros.md) | wrong answer | 2 | fixed |
| [Once the maps of a C-grid's cells were renamed, the census took other coordinates](renamed-maps-of-a-c-grid-are-passed-over.md) | wrong answer | 2 | fixed |
| [A scratch file of a task of Dask was refused as changed input](scratch-files-of-tasks-are-refused-as-changed.md) | broken promise | 2 | fixed |
| [A page of links that was cut short dropped snapshots](short-listing-drops-snapshots.md) | wrong answer | 2 | fixed |
| [A short coordinate in a Zarr store cut the field](short-zarr-coordinate-cuts-the-field.md) | wrong answer | 2 | fixed |
| [A file server that stopped during a listing held the job for ever](stalled-listing-of-a-store-hangs-the-job.md) | hang | 2 | fixed |
| [The census took months for levels, and depth for x or for time](the-census-takes-axes-for-what-they-say-they-are-not.md) | wrong answer | 2 | fixed |
| [The census took land for water in a NetCDF file of `compute`](the-census-takes-land-for-water-in-a-file-of-compute.md) | wrong answer | 2 | fixed |
| [The check for a replaced remote file hung for ever after a 503](the-check-for-a-replaced-file-hangs-after-a-503.md) | hang | 2 | fixed |
| [The maps that a field names were passed over](the-maps-that-a-field-names-are-passed-over.md) | wrong answer | 2 | fixed |
| [`tracks` scaled a packed catalog twice](tracks-scales-a-packed-catalog-twice.md) | wrong answer | 2 | fixed |
| [`u` and `v` of different regions were paired](u-and-v-of-different-regions-are-paired.md) | wrong answer | 2 | fixed |
| [An unsigned coordinate was read as signed](unsigned-coordinate-is-read-as-signed.md) | wrong answer | 2 | fixed |
| [A callback's own read of declared remote input took another version](values-of-declared-remote-input-are-of-another-version.md) | wrong answer | 2 | fixed |
| [A variable behind two links was read from the wrong file](variable-behind-a-soft-link-is-read-from-the-wrong-file.md) | wrong answer | 2 | fixed |
| [A 503 failed the census's copy of a remote file, or a mean before the job](a-503-fails-the-copy-of-a-remote-file.md) | broken promise | 3 | fixed |
| [A page of links with no length and no `<html>`, which is always cut at one byte, drops snapshots](a-bare-page-that-is-always-cut-drops-snapshots.md) | wrong answer | 3 | fixed |
| [A Zarr filter with big-endian numbers is refused as an unknown codec](a-big-endian-filter-is-called-an-unknown-codec.md) | lesser fault | 3 | fixed |
| [The command could not read a bucket whose requester pays](a-bucket-whose-requester-pays-cannot-be-read.md) | lesser fault | 3 | fixed |
| [A C-grid that is periodic along one axis was refused](a-c-grid-that-is-periodic-along-one-axis-is-refused.md) | broken promise | 3 | fixed |
| [A C-grid gets other coordinates once no file that the census sees has the maps of its cells](a-c-grid-without-the-maps-of-its-cells-gets-other-coordinates.md) | wrong answer | 3 | fixed |
| [A callback could read days of a growing remote store that another had not seen](a-callback-reads-days-that-another-did-not-see.md) | wrong answer | 3 | fixed |
| [A census in another thread ended the watch of this one's copy](a-census-in-another-thread-ends-the-watch.md) | wrong answer | 3 | fixed |
| [A chunk that another host has deleted is taken for changed input](a-chunk-that-another-host-deletes-is-taken-for-a-change.md) | broken promise | 3 | fixed |
| [A chunk that the job had deleted was taken for changed input](a-chunk-that-the-job-deletes-is-taken-for-a-change.md) | broken promise | 3 | fixed |
| [A changing mask passed for that of the first day if its files were unlike](a-daily-mask-in-unlike-files-is-that-of-the-first-day.md) | wrong answer | 3 | fixed |
| [A changing mask without a time axis passes for that of the first day](a-daily-mask-without-a-time-axis-is-that-of-the-first-day.md) | wrong answer | 3 | fixed |
| [A chunk that was a link to nowhere was land outside a job](a-dangling-link-is-land-outside-a-job.md) | wrong answer | 3 | fixed |
| [A variable that had got a date from another store was refused as replaced](a-date-from-another-store-is-refused-as-replaced.md) | broken promise | 3 | fixed |
| [A path in `rereadable=` that a later callback opened could change unseen](a-declared-path-that-a-later-callback-opens-is-not-watched.md) | wrong answer | 3 | fixed |
| [An axis in `°E` is refused](a-degree-sign-in-units-is-refused.md) | lesser fault | 3 | fixed |
| [A field that named two longitudes got the first](a-field-that-names-two-longitudes-gets-the-first.md) | wrong answer | 3 | fixed |
| [The census refused a Dataset that also held `relative_vorticity`](a-field-with-lat-in-its-name-is-a-moving-grid.md) | broken promise | 3 | fixed |
| [A file that tasks of Dask had read only on a host that is lost is no longer watched](a-file-that-only-a-lost-hosts-tasks-read-is-not-watched.md) | wrong answer | 3 | fixed |
| [A memory map that the job fills is taken for changed input after a recovery](a-filled-array-is-changed-input-after-a-recovery.md) | broken promise | 3 | fixed |
| [A Zarr array that the job filled was taken for changed input after a recovery](a-filled-zarr-array-is-changed-input-after-a-recovery.md) | broken promise | 3 | fixed |
| [A folder or a link that the job's own program put beneath a declared path was refused](a-folder-that-a-program-moves-into-a-declared-path-is-refused.md) | broken promise | 3 | fixed |
| [A height whose land is 0 gives false eddies, without a word](a-height-whose-land-is-zero-gives-false-eddies.md) | wrong answer | 3 | fixed |
| [A killed reader of headers had its file called damaged](a-killed-reader-of-headers-blames-its-file.md) | broken promise | 3 | fixed |
| [A Dataset of NEMO was refused once `nav_lon` was dropped](a-known-grid-is-refused-once-nav-lon-is-dropped.md) | broken promise | 3 | fixed |
| [A lag of a recent file's field is refused if the script no longer holds the field](a-lag-of-a-forgotten-field-is-refused-as-replaced.md) | broken promise | 3 | fixed |
| [A call refused to resample another call's lazy result](a-lazy-result-cannot-be-resampled.md) | broken promise | 3 | fixed |
| [A machine without the result does not say that the input has changed](a-machine-without-the-result-does-not-name-changed-input.md) | broken promise | 3 | fixed |
| [A map in radians was refused as a second longitude](a-map-in-radians-is-refused-as-a-second-longitude.md) | broken promise | 3 | fixed |
| [The census used the first day's mask for all days, if it lay in other files than u](a-mask-in-other-daily-files-is-that-of-the-first-day.md) | wrong answer | 3 | fixed |
| [A mask of 0 and 255 gave an empty catalog](a-mask-of-0-and-255-gives-an-empty-catalog.md) | wrong answer | 3 | fixed |
| [A new or remote store is refused if the script has changed its dates and let go of the Dataset](a-new-store-with-dates-of-the-scripts-own-is-refused.md) | broken promise | 3 | fixed |
| [A pool called every sharded Zarr array of bytes or booleans replaced](a-pool-calls-a-sharded-store-of-bytes-replaced.md) | broken promise | 3 | fixed |
| [A profile that the aws command reads was not understood](a-profile-that-botocore-reads-is-not-understood.md) | broken promise | 3 | fixed |
| [A server that answers a range of a whole object with status 200 was refused](a-range-of-a-whole-object-may-get-status-200.md) | broken promise | 3 | fixed |
| [After a recovery, a step read the cells that a later step had written](a-recovery-reads-what-the-job-has-overwritten.md) | wrong answer | 3 | fixed |
| [A remote store that a package opened for a callback was not watched](a-remote-store-that-a-package-opens-is-not-watched.md) | wrong answer | 3 | fixed |
| [A remote store that only a callback opened was refused if it grew](a-remote-store-that-grows-under-a-callback-is-refused.md) | broken promise | 3 | fixed |
| [A remote store that only a callback opened could change or lose chunks](a-remote-store-that-only-a-callback-opens-is-not-watched.md) | wrong answer | 3 | fixed |
| [A replaced store passes if the script has reduced its dates away, and kept nothing that has them](a-replaced-store-passes-if-nothing-remembers-its-dates.md) | unnoticed change | 3 | fixed |
| [A rolled or reversed array passes for a store that was rewritten in that order](a-rolled-or-reversed-array-passes-for-a-rewritten-store.md) | wrong answer | 3 | fixed |
| [A selection of times misses a misplaced file of a long record](a-selection-of-times-misses-a-misplaced-file.md) | wrong answer | 3 | fixed |
| [The census of one snapshot of a store that has depth first took its levels for snapshots](a-snapshot-of-a-file-with-depth-first-takes-depth-for-time.md) | wrong answer | 3 | fixed |
| [A store that was opened before Blockwork was imported can get its old dates](a-store-opened-before-the-import-is-judged-by-its-dates.md) | wrong answer | 3 | fixed |
| [A store that a callback opened again was not watched](a-store-that-a-callback-opens-again-is-not-watched.md) | wrong answer | 3 | fixed |
| [A store that only Zarr reads got its old dates if it was opened before the import](a-store-with-a-token-that-was-opened-before-the-import-gets-old-dates.md) | wrong answer | 3 | fixed |
| [The census refused a remote store that has only consolidated metadata](a-store-with-only-consolidated-metadata-is-refused.md) | broken promise | 3 | fixed |
| [A swath was refused with the wrong remedy](a-swath-is-refused-with-the-wrong-remedy.md) | broken promise | 3 | fixed |
| [A track with a missing time has a speed of almost 0](a-track-with-a-missing-time-has-a-speed.md) | wrong answer | 3 | fixed |
| [A velocity that was named alone got the partner of another](a-velocity-named-alone-gets-the-partner-of-another.md) | wrong answer | 3 | fixed |
| [A pattern on a web server dropped files whose names have a colon](a-web-pattern-drops-names-with-colons.md) | wrong answer | 3 | fixed |
| [A web server with ranges and times, but without strong ETags, was refused](a-web-server-without-etags-is-refused.md) | broken promise | 3 | fixed |
| [A writable memory map that callbacks only read could change unseen](a-writable-map-that-callbacks-only-read-is-not-watched.md) | wrong answer | 3 | fixed |
| [One part of a Zarr array could change unseen while the job filled another](a-zarr-array-that-the-job-fills-in-part-is-not-watched.md) | wrong answer | 3 | fixed |
| [An append to a long record misses a misplaced file](an-append-to-a-long-record-misses-a-misplaced-file.md) | wrong answer | 3 | fixed |
| [A Zarr array could change unseen if another host filled a part of it](an-array-that-another-host-fills-is-not-watched.md) | wrong answer | 3 | fixed |
| [A Zarr array that one host filled and another read was refused as changed](an-array-that-another-host-fills-is-refused.md) | broken promise | 3 | fixed |
| [A writable memory map that is handed on can change unseen after loading](an-array-that-is-open-for-writing-can-change-after-loading.md) | wrong answer | 3 | fixed |
| [A Zarr array with `#` or `%` in its name was not found on a web server](an-array-whose-name-needs-escaping-is-not-found-on-the-web.md) | broken promise | 3 | fixed |
| [An axis whose coordinate could not be read counted as one without](an-unreadable-axis-counts-as-none.md) | wrong answer | 3 | fixed |
| [With an untested version of xarray, a job lost the masks of Dask's chunks](an-untested-xarray-drops-the-mask-of-dask.md) | wrong answer | 3 | fixed |
| [Another calendar or a stacked axis raised an error on a new store](another-calendar-or-a-stacked-axis-crashes-the-comparison.md) | crash | 3 | fixed |
| [Appended hours are stored as fractions of the record's days](appended-hours-are-stored-as-fractions-of-days.md) | wrong answer | 3 | fixed |
| [Marks, packings and signs of an unexpected form were dropped](attributes-of-unexpected-types-are-dropped.md) | wrong answer | 3 | fixed |
| [A NetCDF-4 file with a backslash in its path was called damaged](backslash-in-a-path-makes-a-file-damaged.md) | broken promise | 3 | fixed |
| [Callbacks that open a growing remote store can see it at two lengths](callbacks-see-a-growing-store-at-two-lengths.md) | wrong answer | 3 | fixed |
| [A stagger, or another region, was missed if the sampled rows lacked coordinates](census-misses-a-stagger-outside-its-sample.md) | wrong answer | 3 | fixed |
| [After arithmetic, NetCDF's default fill was a velocity if the first plane had no land](census-takes-a-moved-fill-below-the-surface-for-water.md) | wrong answer | 3 | fixed |
| [Chunks that are away are land, in a store that only a callback names](chunks-of-a-store-that-the-job-does-not-know-are-land.md) | wrong answer | 3 | fixed |
| [The census refuses clipped velocities as packed land](clipped-jets-are-refused-as-land.md) | broken promise | 3 | fixed |
| [Dates that xarray had decoded more coarsely were refused as replaced](coarsely-decoded-dates-are-refused-as-replaced.md) | broken promise | 3 | fixed |
| [The calendars and epochs of some models gave no dates, or wrong ones](dates-of-models-are-dropped.md) | wrong answer | 3 | fixed |
| [Eastward velocities are taken to point along x, on a projection that the file does not name](eastward-velocities-on-a-projection-without-maps-are-not-turned.md) | wrong answer | 3 | fixed |
| [A field without levels crashed the census](field-without-levels-crashes-the-census.md) | crash | 3 | fixed |
| [The census refused axes and masks that were in order](harmless-axes-are-refused-as-misplaced.md) | broken promise | 3 | fixed |
| [The census refused fill values that could not change its catalog](harmless-fill-values-are-refused.md) | broken promise | 3 | fixed |
| [A credential program that hung held the job for ever](hung-credential-process-hangs-the-job.md) | hang | 3 | fixed |
| [Land that xarray had written as a number was water, if the first plane had none](lost-land-of-later-planes-is-not-looked-for.md) | wrong answer | 3 | fixed |
| [Packed land that xarray has written as a number is water, if it has the shape or the value of water](lost-land-outside-the-first-plane-is-water.md) | wrong answer | 3 | fixed |
| [The remedy for land that had become a value, `--mask`, gave a wrong catalog on a C-grid](mask-does-not-mend-the-faces-of-a-c-grid.md) | wrong answer | 3 | fixed |
| [`measure` refuses new labels that xarray has opened](measure-refuses-new-labels-that-xarray-has-opened.md) | broken promise | 3 | fixed |
| [A rolling forecast is read under its old dates if Dask picks some of them](moved-dates-escape-a-graph-that-dask-computes.md) | wrong answer | 3 | fixed |
| [netCDF4 reads another version of a remote file unnoticed, if that is put back in time](netcdf4-reads-a-file-that-is-put-back.md) | wrong answer | 3 | fixed |
| [New, linked and open files beneath a declared path could change unseen](new-linked-and-open-files-of-a-declared-path-are-not-watched.md) | wrong answer | 3 | fixed |
| [A part of a replaced forecast gets its old dates if they all lie within the new range](old-dates-within-a-new-stores-range-pass.md) | wrong answer | 3 | fixed |
| [One 503 failed a call on what xarray had opened](one-503-fails-a-call-on-xarray-input.md) | broken promise | 3 | fixed |
| [One level of a Dataset had its records taken for levels](one-level-of-a-dataset-takes-records-for-depth.md) | wrong answer | 3 | fixed |
| [The default fill of packed integers was water once xarray had written it unpacked](packed-default-fill-is-water-after-xarray.md) | wrong answer | 3 | fixed |
| [A file whose units were padded with a zero and spaces was refused as replaced](padded-units-are-refused-as-replaced.md) | broken promise | 3 | fixed |
| [Mercator's projection and UTM were refused, unless they were in CF's own words](plain-projections-in-other-words-are-refused.md) | broken promise | 3 | fixed |
| [One level of a Dataset that has forgotten its file has its records taken for levels](records-that-nothing-marks-as-time-are-levels.md) | wrong answer | 3 | fixed |
| [A reply that was cut within its headers was believed](reply-cut-in-its-headers-is-believed.md) | broken promise | 3 | fixed |
| [A field that was resampled to earlier dates was refused as replaced](resample-to-midnights-is-refused-as-replaced.md) | broken promise | 3 | fixed |
| [A resume published what netCDF4 had read from another version of a remote file](resume-publishes-what-netcdf4-read-from-another-version.md) | wrong answer | 3 | fixed |
| [A NetCDF-4 variable that stops short was misread through xarray](short-variable-is-misread-through-xarray.md) | wrong answer | 3 | fixed |
| [A file of a few kilobytes took all memory](small-file-takes-all-memory.md) | crash | 3 | fixed |
| [Some changes to the files of tasks go unseen](some-changes-to-the-files-of-tasks-go-unseen.md) | wrong answer | 3 | fixed |
| [Some files of five axes are refused, although one axis has length 1](some-files-of-five-axes-are-refused.md) | lesser fault | 3 | fixed |
| [The census misses some holes in 2-D coordinates](the-census-misses-some-holes-in-2d-coordinates.md) | wrong answer | 3 | fixed |
| [Eastward velocities were taken to point along x, whatever their `grid_mapping` said](the-grid-mapping-of-eastward-velocities-is-not-read.md) | wrong answer | 3 | fixed |
| [The metadata of a remote store that only a callback opened could change unseen](the-metadata-of-a-callbacks-remote-store-is-not-compared.md) | wrong answer | 3 | fixed |
| [The line of progress counts each cell of a local file twice](the-progress-line-counts-each-cell-twice.md) | lesser fault | 3 | fixed |
| [Whether the census refused packed land depended on the blocks](the-refusal-of-packed-land-depends-on-the-blocks.md) | wrong answer | 3 | fixed |
| [Files that programs read for a mean before the job are not watched](the-script-does-not-see-what-its-tasks-programs-read.md) | wrong answer | 3 | fixed |
| [`tracks` named the wrong cause for a catalog that was saved again](tracks-blames-the-calendar-for-a-spreadsheet.md) | broken promise | 3 | fixed |
| [`tracks` refuses a CSV with ids such as 3.0, or with empty rows](tracks-refuses-a-csv-with-real-ids-or-empty-rows.md) | lesser fault | 3 | fixed |
| [`link/../x.nc` named another file than it does for the system](two-dots-after-a-link-name-another-file.md) | wrong answer | 3 | fixed |
| [Uneven levels, of which one was empty, were refused as an outer join](uneven-levels-are-taken-for-an-outer-join.md) | broken promise | 3 | fixed |
| [A file that has only a height got the wrong advice](a-file-of-heights-gets-the-wrong-advice.md) | wrong message | 4 | fixed |
| [An array of a Zarr store is dropped if it lies behind a link that leads nowhere](a-zarr-array-behind-a-dead-link-is-dropped.md) | wrong answer | 4 | fixed |
| [NEMO's files of single processors were refused with a remedy that does not apply](nemos-files-of-single-processors-get-the-wrong-remedy.md) | wrong message | 4 | fixed |
| [Unknown settings and extensions of Zarr were replaced by defaults](settings-of-zarr-3-get-defaults.md) | wrong answer | 4 | fixed |
| [A roll that mends an axis's seam passes for a store that was rewritten so](a-roll-that-mends-a-seam-passes-for-a-rewritten-store.md) | wrong answer | 5 | fixed |
| [Python read another object in place of one whose key has brackets](a-url-with-brackets-is-expanded-twice.md) | wrong answer | 5 | fixed |
| [A Dataset that was opened from kerchunk's references failed](datasets-of-kerchunk-fail.md) | broken promise | 5 | fixed |
| [A file in a newer format of HDF5 was called damaged](newer-hdf5-is-called-damaged.md) | broken promise | 5 | fixed |
| [`blockwork tracks` refused a catalog that pandas had saved again](parquet-of-other-programs-is-refused.md) | broken promise | 5 | fixed |
| [A Dataset on a store of VirtualiZarr failed](stores-of-virtualizarr-fail.md) | broken promise | 5 | fixed |

## A file is replaced only if a job wrote it, and all outputs are published or none

| bug | kind | rank | state |
| --- | --- | --- | --- |
| [A request that a bucket carries out long after its job leaves an object for good](a-request-that-lands-after-the-next-job-leaves-an-object.md) | broken promise | 5 | open |
| [An append that woke late cut a later one back](a-late-append-cuts-a-later-one-back.md) | lost data | 1 | fixed |
| [A pool that is started again replaces a later output](a-restarted-pool-replaces-a-later-output.md) | lost data | 1 | fixed |
| [A result is read from the file that it has replaced](a-result-is-read-from-the-file-that-it-replaced.md) | wrong answer | 1 | fixed |
| [A resume puts an old catalog over a newer one](a-resume-puts-an-old-catalog-over-a-newer-one.md) | lost data | 1 | fixed |
| [An append that stalls in its rename replaces a later census](a-stalled-append-replaces-a-later-census.md) | lost data | 1 | fixed |
| [An append changes what earlier values mean](an-append-changes-what-earlier-values-mean.md) | wrong answer | 1 | fixed |
| [An append erases rows if the labels were deleted](an-append-erases-rows-if-its-labels-are-gone.md) | lost data | 1 | fixed |
| [An append extends the labels of another Dataset's census](an-append-extends-the-labels-of-another-dataset.md) | wrong answer | 1 | fixed |
| [An append rounds the dates that were saved](an-append-rounds-the-dates-that-were-saved.md) | lost data | 1 | fixed |
| [An append rounds the new part's integers](an-append-rounds-the-new-parts-integers.md) | wrong answer | 1 | fixed |
| [An append skips a day that came late](an-append-skips-a-day-that-came-late.md) | wrong answer | 1 | fixed |
| [`--check` replaced the job's own input](check-replaces-the-input.md) | lost data | 1 | fixed |
| [A second run destroyed what the user had corrected or appended](edited-outputs-are-destroyed.md) | lost data | 1 | fixed |
| [Encoded dates wrap around](encoded-dates-wrap-around.md) | wrong answer | 1 | fixed |
| [A job that failed left neither the old store nor the new in a bucket](failed-job-destroys-the-earlier-store-in-a-bucket.md) | lost data | 1 | fixed |
| [A job that failed left new labels beside the old catalog](failed-job-replaces-one-of-its-outputs.md) | lost data | 1 | fixed |
| [A job destroyed a file that the user had derived from an output](files-that-no-job-wrote-are-destroyed.md) | lost data | 1 | fixed |
| [A job replaced an input that was not opened by its plain path](job-replaces-an-input-opened-through-fsspec.md) | lost data | 1 | fixed |
| [A job replaced an input that was opened with `storage_options`](job-replaces-its-input-behind-a-bucket-alias.md) | lost data | 1 | fixed |
| [A lazy result showed a later job's cells](lazy-netcdf-result-shows-a-later-jobs-cells.md) | wrong answer | 1 | fixed |
| [Missing text becomes the word nan](missing-text-becomes-the-word-nan.md) | wrong answer | 1 | fixed |
| [What a slow `finish` had added to an output was lost](slow-finish-has-its-output-published-again.md) | lost data | 1 | fixed |
| [`synth` and `report` replaced any file](synth-and-report-destroy-any-file.md) | lost data | 1 | fixed |
| [Time bounds get other units than their times](time-bounds-get-other-units-than-their-times.md) | wrong answer | 1 | fixed |
| [Two appends of the same days both succeed, and one is lost](two-appends-of-one-day-both-succeed.md) | lost data | 1 | fixed |
| [Cancelling a pool's job leaves new labels beside the old catalog](a-cancel-leaves-new-labels-beside-the-old-catalog.md) | broken promise | 2 | fixed |
| [A damaged draft was published](a-damaged-draft-is-published.md) | wrong answer | 2 | fixed |
| [A failed read put the seal over a store's metadata](a-failed-read-puts-the-seal-over-a-stores-metadata.md) | wrong answer | 2 | fixed |
| [An append that is killed, or collides with another, blocks the next](a-killed-append-blocks-the-next.md) | broken promise | 2 | fixed |
| [A killed `compute` blocks its record of Zarr in a bucket](a-killed-compute-blocks-its-record-in-a-bucket.md) | broken promise | 2 | fixed |
| [On FUSE, a machine that joins a job on a new host replaces a later output](a-new-host-replaces-a-later-output-on-fuse.md) | lost data | 2 | fixed |
| [A record of 05d6177e whose times it had not read could not be extended](a-record-whose-times-were-not-read-is-not-extended.md) | broken promise | 2 | fixed |
| [`write_by_rename` in a stalled `finish` replaced a newer file](a-stalled-finish-overwrites-newer-work.md) | lost data | 2 | fixed |
| [A value becomes NetCDF's default fill](a-value-becomes-netcdfs-default-fill.md) | wrong answer | 2 | fixed |
| [An append drops the encoding of coordinates](an-append-drops-the-encoding-of-coordinates.md) | broken promise | 2 | fixed |
| [An append that begins at the last snapshot fails after a gap in the dates](an-append-fails-after-a-gap-in-the-dates.md) | broken promise | 2 | fixed |
| [An append of only text replaces another job's part](an-append-of-only-text-replaces-another-jobs-part.md) | lost data | 2 | fixed |
| [An append rounds reals to a record of integers with a fill value](an-append-rounds-reals-to-integers-with-a-fill-value.md) | wrong answer | 2 | fixed |
| [Without extended attributes, an unchanged catalog is called changed](an-unchanged-catalog-is-called-changed-on-nfs.md) | broken promise | 2 | fixed |
| [Half of an upload could land on top of its repeat](broken-upload-overwrites-its-repeat.md) | broken promise | 2 | fixed |
| [What a user adds to an output while `finish` runs is replaced by a later job](edit-during-finish-is-replaced-later.md) | lost data | 2 | fixed |
| [An empty word shifted a column's meanings, and dropped rows](empty-word-shifts-meanings-and-drops-rows.md) | wrong answer | 2 | fixed |
| [A job whose `finish` added to its output could neither run twice nor survive a death](finish-that-adds-to-the-output-fails-the-job.md) | broken promise | 2 | fixed |
| [A full disk crashed the writer of NetCDF](full-disk-crashes-the-netcdf-writer.md) | crash | 2 | fixed |
| [On a slow link, two holders keep aborting each other's uploads](holders-abort-each-others-slow-uploads.md) | broken promise | 2 | fixed |
| [A writer whose disk hung during `finish` was never replaced](hung-disk-of-the-writer-stops-delivery.md) | hang | 2 | fixed |
| [A late copy made a new store in a bucket unreadable](late-copy-spoils-a-published-store.md) | wrong answer | 2 | fixed |
| [Listing a large store in a bucket costs the writer its role](listing-a-large-store-costs-the-writer-its-role.md) | hang | 2 | fixed |
| [Without extended attributes, an append removes the seal of the next](overlapping-appends-lose-the-seal-on-nfs.md) | broken promise | 2 | fixed |
| [Removing a large earlier store costs the writer its role](removing-an-earlier-store-costs-the-writer-its-role.md) | broken promise | 2 | fixed |
| [A resume vouched for a store with a damaged chunk](resume-keeps-a-damaged-store.md) | wrong answer | 2 | fixed |
| [A store that was slow to join an upload's parts cost the writer its role](slow-joining-of-parts-costs-the-writer-its-role.md) | hang | 2 | fixed |
| [Late requests damaged a later job's store in a bucket](stalled-writer-damages-a-later-jobs-store.md) | lost data | 2 | fixed |
| [A stalled writer put a small result over a later job's](stalled-writer-of-a-small-result-is-not-fenced.md) | lost data | 2 | fixed |
| [A store in a bucket lacked chunks after status 0](status-0-with-chunks-missing-in-a-bucket.md) | wrong answer | 2 | fixed |
| [Tombstones that a server cannot remove make a store unreadable](tombstones-that-stay-make-a-store-unreadable.md) | broken promise | 2 | fixed |
| [Two jobs at once left some outputs of each, and both exited with 0](two-jobs-mix-their-outputs.md) | wrong answer | 2 | fixed |
| [A damaged file of a Parquet folder is published if it has its size and time](a-damaged-parquet-file-is-published.md) | wrong answer | 3 | fixed |
| [A job whose directory lies in its output fails only after its work](a-directory-in-the-jobs-output-is-refused-late.md) | lesser fault | 3 | fixed |
| [A failed write while NetCDF closed a file crashed the writer](a-failed-write-while-netcdf-closes-crashes-the-writer.md) | crash | 3 | fixed |
| [In C++, a field that is declared with the attributes of a packed variable is unpacked twice](a-field-written-in-cpp-is-unpacked-twice.md) | wrong answer | 3 | fixed |
| [A policy that forbids only the output's own key is noticed only when the job is done](a-forbidden-key-is-noticed-only-at-the-end.md) | lesser fault | 3 | fixed |
| [A job that is killed as it starts replaces a later job's output when it is resumed](a-job-that-is-killed-as-it-starts-replaces-a-later-output.md) | lost data | 3 | fixed |
| [An append takes a late snapshot for one without eddies](a-late-snapshot-passes-for-one-without-eddies.md) | wrong answer | 3 | fixed |
| [A holder that returns alone does not say that the output was published elsewhere](a-lone-holder-does-not-say-that-the-output-exists.md) | lesser fault | 3 | fixed |
| [A lost reply failed a job whose output was published, if ETags are no hashes](a-lost-reply-fails-a-published-output.md) | broken promise | 3 | fixed |
| [A machine that woke after the job had ended left staged pieces in the bucket](a-machine-that-wakes-leaves-staged-pieces.md) | broken promise | 3 | fixed |
| [In Zarr, a NaN among the missing values leaves the others unmasked](a-nan-among-missing-values-unmasks-the-others.md) | wrong answer | 3 | fixed |
| [Under `blockwork node`, an append with nothing new computes the last one again](a-node-repeats-the-last-append.md) | lesser fault | 3 | fixed |
| [A staged piece that the store takes after the last clean-up stays in the bucket](a-piece-in-flight-is-left-in-a-bucket.md) | broken promise | 3 | fixed |
| [A machine whose name another host has taken says that the result is lost](a-replaced-machine-takes-itself-for-a-holder.md) | broken promise | 3 | fixed |
| [A resume whose ledger has lost the register of editions replaces a later output](a-resume-without-its-register-replaces-a-later-output.md) | lost data | 3 | fixed |
| [In C++, real numbers that a program had scaled on purpose were refused](a-scale-of-a-programs-own-is-refused.md) | broken promise | 3 | fixed |
| [A small result cannot be written if Zarr is set to version 2](a-small-result-follows-zarrs-default-version.md) | broken promise | 3 | fixed |
| [One stalled reply to the completion of an upload fails the job](a-stalled-completion-is-not-repeated.md) | broken promise | 3 | fixed |
| [A stalled writer whose ledger was lost replaced the next run's output](a-stalled-writer-of-a-lost-ledger-replaces-the-output.md) | wrong answer | 3 | fixed |
| [Zarr could not be written to a store that refuses If-Match on a PUT](a-store-without-if-match-on-a-put-is-refused.md) | broken promise | 3 | fixed |
| [Where deletes have no conditions, `finish` cannot add its array a second time](a-tombstone-that-stays-blocks-an-added-array.md) | broken promise | 3 | fixed |
| [On NFS, a writer puts back the output that it has replaced](a-writer-puts-back-what-it-has-replaced.md) | broken promise | 3 | fixed |
| [An append hides a folder of Parquet that was uploaded](an-append-hides-an-uploaded-folder-of-parquet.md) | wrong answer | 3 | fixed |
| [An append is refused if its catalog is published while it plans](an-append-is-refused-if-its-catalog-changes-as-it-plans.md) | lesser fault | 3 | fixed |
| [An append leaves the dates out of order](an-append-leaves-the-dates-out-of-order.md) | lesser fault | 3 | fixed |
| [An append refused the missing value that its first part had](an-append-refuses-the-mark-that-its-first-part-had.md) | broken promise | 3 | fixed |
| [An append returned dates a second early](an-append-returns-dates-a-second-early.md) | wrong answer | 3 | fixed |
| [An atlas for py-eddy-tracker calls a radius in km metres](an-atlas-calls-a-radius-in-km-metres.md) | wrong answer | 3 | fixed |
| [An attribute's name fails a NetCDF output only after the job has run](an-attributes-name-fails-netcdf-after-the-job.md) | broken promise | 3 | fixed |
| [A record of 66255f74 that has missing text refuses every append](an-earlier-record-with-missing-text-is-not-extended.md) | broken promise | 3 | fixed |
| [Each append with nothing new makes another edition](an-idle-append-makes-another-edition.md) | broken promise | 3 | fixed |
| [In Zarr, an infinity among the missing values leaves the others unmasked](an-infinity-among-missing-values-unmasks-the-others.md) | wrong answer | 3 | fixed |
| [An output inside another is refused only at the end](an-output-inside-another-is-refused-only-at-the-end.md) | lesser fault | 3 | fixed |
| [An output inside a Parquet folder is refused only after the job's work](an-output-inside-parquet-is-refused-late.md) | lesser fault | 3 | fixed |
| [An undecoded copy turns durations into integers](an-undecoded-copy-turns-durations-into-integers.md) | broken promise | 3 | fixed |
| [A store that `finish` had changed showed wrong cells after a job failed to replace it](changed-store-shows-wrong-cells-after-a-failed-job.md) | wrong answer | 3 | fixed |
| [An edited output is lost if its next writer dies before it has kept it](death-before-a-lent-output-is-kept.md) | lost data | 3 | fixed |
| [On NFS, a death between two renames lost the earlier output](death-while-the-name-is-vacant-loses-the-earlier-output.md) | lost data | 3 | fixed |
| [A census that cannot write its map has already replaced its catalog](failed-map-lies-beside-a-new-catalog.md) | broken promise | 3 | fixed |
| [A field was cut into chunks of one cell](field-is-cut-into-chunks-of-one-cell.md) | hang | 3 | fixed |
| [A file that was saved between the last check and the rename was replaced](file-saved-just-before-the-rename-is-replaced.md) | lost data | 3 | fixed |
| [On NFS, a file that is renamed to an output's name in the last moment is replaced](file-saved-on-nfs-just-before-the-rename.md) | lost data | 3 | fixed |
| [A file that is uploaded to an output's key in the last moment was replaced](file-uploaded-just-before-the-output-is-replaced.md) | lost data | 3 | fixed |
| [A job whose `finish` adds to its output in a bucket cannot run twice](finish-that-adds-to-a-store-in-a-bucket.md) | broken promise | 3 | fixed |
| [A folder that took a store's name at the last moment was deleted](folder-that-takes-a-stores-name-is-deleted.md) | lost data | 3 | fixed |
| [A version that was kept beside an output matched the patterns of later jobs](kept-version-matches-the-pattern-of-the-outputs.md) | wrong answer | 3 | fixed |
| [Keys that may not list uploads failed a job only at its end](keys-that-cannot-list-uploads-fail-late.md) | broken promise | 3 | fixed |
| [A bucket refused machines that started together](machines-that-start-together-are-refused-by-the-bucket.md) | broken promise | 3 | fixed |
| [A job with hundreds of outputs failed with "Permission denied"](many-outputs-run-out-of-descriptors.md) | broken promise | 3 | fixed |
| [A variable that NetCDF stores under another name fails the job](netcdf-stores-a-variable-under-another-name.md) | broken promise | 3 | fixed |
| [xarray reads fill values from a store in a bucket that was replaced after it was opened](open-store-in-a-bucket-turns-to-nan.md) | wrong answer | 3 | fixed |
| [Parquet failed in a store that wants parts of one size](parquet-fails-in-a-store-that-wants-equal-parts.md) | broken promise | 3 | fixed |
| [A copy that a server finishes two jobs late changes a store in a bucket](slow-copy-lands-on-a-later-store.md) | wrong answer | 3 | fixed |
| [Some written numbers are still hidden or rounded by readers](some-written-numbers-are-hidden-or-rounded-by-readers.md) | wrong answer | 3 | fixed |
| [A published output in stripes is not written again if its writer is resumed after the other machines](stripe-holders-leave-before-a-late-writer.md) | broken promise | 3 | fixed |
| [If the writer of `compute(append_dim=)` dies just after it has published, the script fails](the-death-of-an-appends-writer-fails-the-script.md) | broken promise | 3 | fixed |
| [Tombstones spoiled an array that `finish` added to a store in a bucket](tombstones-spoil-an-array-that-finish-adds.md) | crash | 3 | fixed |
| [Two outputs that are one file fail only after the job has run](two-outputs-behind-a-link-fail-late.md) | broken promise | 3 | fixed |
| [Two runs with one secret removed each other's drafts for ever](two-runs-with-one-secret-remove-each-others-drafts.md) | hang | 3 | fixed |
| [A field that is written with the `attrs` of a packed variable is unpacked twice](written-field-is-unpacked-twice.md) | wrong answer | 3 | fixed |
| [An append in a bucket takes the rows of another record](an-append-in-a-bucket-takes-the-rows-of-another-record.md) | lost data | 4 | fixed |
| [A late day is appended out of order if its date is not decoded, or lies beside the dimension](undecoded-dates-are-appended-out-of-order.md) | broken promise | 4 | fixed |
| [A CSV in a bucket is published without a note that is too long](a-csv-in-a-bucket-loses-a-long-note.md) | broken promise | 5 | fixed |
| [A Parquet catalog that begins before 1582 cannot be extended past that year](a-parquet-record-cannot-be-extended-past-1582.md) | broken promise | 5 | fixed |
| [Parquet in a bucket cannot be extended if its name ends in a slash](parquet-with-a-closing-slash-is-not-extended.md) | broken promise | 5 | fixed |

## A job resumes only on its own commit, and what cannot be compared is not assumed equal

| bug | kind | rank | state |
| --- | --- | --- | --- |
| [A call on the lazy result of one whose output is Zarr in a bucket is not closed](a-call-on-a-result-in-a-bucket-is-not-closed.md) | broken promise | 4 | open |
| [Machines with `--peers` refuse a job that began on one, if its input is on a local disk](peers-refuse-a-job-that-began-on-one-machine.md) | broken promise | 4 | open |
| [A call on a variable in a NetCDF group counts as your own code](a-netcdf-group-passes-for-own-code.md) | lesser fault | 5 | open |
| [An undeclared file that is edited during a launch is not noticed](an-undeclared-file-that-is-edited-during-a-launch-is-not-noticed.md) | unnoticed change | 3 | no fix is possible |
| [Only one machine knew which file a finished job had read, and another gave the old result](a-finished-jobs-notes-were-known-to-one-machine.md) | wrong answer | 1 | fixed |
| [A resume gives a job the result of one that the script has skipped](a-job-gets-the-result-of-a-skipped-one.md) | wrong answer | 1 | fixed |
| [A machine whose ledger is mounted late passes for one of the first launch](a-late-mount-gives-the-ticket-of-the-first-launch.md) | wrong answer | 1 | fixed |
| [A new field of `job.json` made the last release's stores look damaged](a-new-field-makes-an-old-store-look-damaged.md) | broken promise | 1 | fixed |
| [A pool has two copies of a module's object](a-pool-has-two-copies-of-a-modules-object.md) | wrong answer | 1 | fixed |
| [A pool runs a module that has changed since the client loaded it](a-pool-runs-code-that-the-client-has-not-loaded.md) | wrong answer | 1 | fixed |
| [A pool drops a job's commits when a later machine asks for a module's value](a-pool-sends-a-begun-job-anew.md) | lost data | 1 | fixed |
| [A pool gives each variable the mean of another](a-pool-walks-a-set-in-another-order.md) | wrong answer | 1 | fixed |
| [A pool's answer freezes the variables of the script's class](a-pools-answer-replaces-the-methods-of-a-class.md) | wrong answer | 1 | fixed |
| [A requeue counts `BLOCKWORK_UNCHANGED=1` again](a-requeue-counts-the-word-in-the-environment-again.md) | wrong answer | 1 | fixed |
| [A resume mixes two orders of a set](a-resume-mixes-two-orders-of-a-set.md) | wrong answer | 1 | fixed |
| [A resume mixed old and new cells of an array that was open for writing](changed-input-that-is-open-for-writing-is-mixed.md) | wrong answer | 1 | fixed |
| [`--from-start` mixed old and new beside a running machine that had never read the changed file](from-start-beside-a-machine-without-notes-mixes-old-and-new.md) | wrong answer | 1 | fixed |
| [Machines that were started during one pause count as one launch](machines-of-one-pause-share-a-ticket.md) | wrong answer | 1 | fixed |
| [One machine refused a finished job, and the others went on from its result](one-machine-refuses-a-finished-job-and-the-rest-go-on.md) | wrong answer | 1 | fixed |
| [One machine refused a resume, and the others mixed old and new](one-machine-refuses-and-the-rest-mix-old-and-new.md) | wrong answer | 1 | fixed |
| [Removing a temporary folder hid a change to input of the same name](removing-a-temporary-folder-hides-changed-input.md) | wrong answer | 1 | fixed |
| [A resume ignored a new period of `every`, or a new initial value of `scan`](resume-ignores-period-and-initial-value.md) | wrong answer | 1 | fixed |
| [A resume gave the answer for the earlier quantile, bins or units](resume-ignores-the-arguments-of-statistics.md) | wrong answer | 1 | fixed |
| [A resume gave the answer for the array that was loaded before](resume-ignores-the-loaded-array.md) | wrong answer | 1 | fixed |
| [A resume mixed old and new files of a large folder](resume-misses-a-changed-file-in-a-folder.md) | wrong answer | 1 | fixed |
| [A resume missed a file that had appeared, or that a callback had opened for reading and writing](resume-misses-a-file-that-appears-or-is-mapped.md) | wrong answer | 1 | fixed |
| [A resume mixed two versions of a module that only a callback imports](resume-misses-a-module-that-a-callback-imports.md) | wrong answer | 1 | fixed |
| [A resume mixed two builds of the program's own shared library](resume-misses-a-rebuilt-shared-library.md) | wrong answer | 1 | fixed |
| [A resume mixed two values of a setting in a submodule](resume-misses-a-setting-in-a-submodule.md) | wrong answer | 1 | fixed |
| [A resume mixed two versions of an installed package](resume-misses-an-upgraded-package.md) | wrong answer | 1 | fixed |
| [A resume mixed the numbers of two seeds](resume-mixes-two-seeds.md) | wrong answer | 1 | fixed |
| [A resume mixed two values of another library's object](resume-mixes-two-values-of-a-variable.md) | wrong answer | 1 | fixed |
| [A resume published a table with its columns swapped](resume-publishes-old-pieces-as-another-output.md) | wrong answer | 1 | fixed |
| [A resume of a C++ job never compared the steps that follow a loop](the-step-after-a-loop-is-never-compared.md) | wrong answer | 1 | fixed |
| [`reduce` and `compute` of an unnamed array of Dask could not be resumed](a-call-on-an-unnamed-array-of-dask-is-not-resumed.md) | broken promise | 2 | fixed |
| [A script that had started a cluster of Dask could not be resumed](a-cluster-of-dask-in-the-script-refuses-a-resume.md) | broken promise | 2 | fixed |
| [A finished job's old result was given after a change to a dead machine's file, or to another machine's variable](a-finished-job-forgets-a-dead-machines-files-and-anothers-variables.md) | wrong answer | 2 | fixed |
| [A finished job's old result is given by the machines that had not read the changed file](a-finished-job-is-refused-only-where-its-file-was-read.md) | wrong answer | 2 | fixed |
| [A `--from-start` that was ended at once let the next resume mix old and new](a-from-start-that-is-killed-hides-a-change.md) | wrong answer | 2 | fixed |
| [A later launch drops a commit that is set aside, without a word](a-later-launch-drops-a-commit-that-is-set-aside.md) | broken promise | 2 | fixed |
| [A NetCDF result in a bucket could not be the input of the next call](a-netcdf-result-in-a-bucket-cannot-feed-the-next-call.md) | broken promise | 2 | fixed |
| [New input in `L2` was missed if the job wrote like names in `L3`](a-numbered-folder-of-input-is-taken-for-output.md) | wrong answer | 2 | fixed |
| [A job failed if a callback or an argument held a string from a NumPy array](a-numpy-string-fails-the-fingerprint.md) | crash | 2 | fixed |
| [A resume missed that a path led to another file than before](a-path-leads-to-another-file-and-resume-misses-it.md) | wrong answer | 2 | fixed |
| [A pool ignores `np.errstate` in a call of the library](a-pool-ignores-the-clients-settings.md) | broken promise | 2 | fixed |
| [A pool misses a module's setting that is read by `getattr`](a-pool-misses-a-setting-that-is-read-by-getattr.md) | wrong answer | 2 | fixed |
| [A pool repeats the draws of a generator that a script gave to a module, or that has no name](a-pool-repeats-the-draws-of-a-generator-that-it-cannot-place.md) | wrong answer | 2 | fixed |
| [A resume ignores the groups of `reduce`, and other cells that the script reads](a-resume-ignores-the-groups-of-reduce.md) | wrong answer | 2 | fixed |
| [Under Slurm, a resume gives one member of an ensemble the result of another](a-resume-under-slurm-gives-a-member-the-result-of-another-folder.md) | wrong answer | 2 | fixed |
| [A machine that returned stopped a sound script, for a change after its job had finished](a-returning-machine-stops-a-script-for-a-later-change.md) | broken promise | 2 | fixed |
| [A sampled state was written past the end of its buffer](a-sampled-state-overruns-its-buffer.md) | crash | 2 | fixed |
| [A script that enters a new folder in each run cannot be resumed](a-script-that-enters-a-new-folder-is-not-resumed.md) | broken promise | 2 | fixed |
| [A set has another order if it is reached through a library's object, a method or a keyword](a-set-that-is-passed-on-has-another-order.md) | wrong answer | 2 | fixed |
| [A setting was missed because a part of its name seemed to describe the machine](a-setting-is-missed-for-a-part-of-its-name.md) | wrong answer | 2 | fixed |
| [A machine that stalled through a `--from-start` joined it with old values](a-stalled-machine-joins-a-from-start-with-its-caches.md) | wrong answer | 2 | fixed |
| [A callback's temporary file hid a change to the numbered input beside it](a-temporary-file-hides-a-change-to-numbered-input.md) | wrong answer | 2 | fixed |
| [A script that called a wrapper of a compiled function could not run](a-wrapper-of-compiled-code-fails-the-search-for-settings.md) | crash | 2 | fixed |
| [An array on disk whose cells callbacks only write was refused as being read too](an-array-that-is-only-written-is-refused.md) | broken promise | 2 | fixed |
| [An edit to an installed package was judged by its time](an-edit-to-a-package-is-judged-by-its-time.md) | wrong answer | 2 | fixed |
| [A `--from-start` that was ignored mixed old and new](an-ignored-from-start-mixes-old-and-new.md) | wrong answer | 2 | fixed |
| [A library that was built or installed again refused a resume](an-unchanged-library-refuses-a-resume.md) | broken promise | 2 | fixed |
| [A resume was refused because its scratch folder had another name](another-scratch-folder-refuses-a-resume.md) | broken promise | 2 | fixed |
| [A job that reads the labels of a census of a Dataset in memory cannot be resumed](census-of-a-copy-strands-the-next-job.md) | broken promise | 2 | fixed |
| [Input behind a temporary link was missed, or had an unchanged job refused](input-behind-a-temporary-link-is-missed.md) | wrong answer | 2 | fixed |
| [Notes that a full disk had refused were never written](notes-that-a-full-disk-refused-are-never-written.md) | wrong answer | 2 | fixed |
| [A callback's database lost rows because the worker had noted it](noting-a-database-drops-its-locks.md) | lost data | 2 | fixed |
| [A machine that could not see its files stopped a sound job on all](one-machines-view-stops-a-sound-job.md) | broken promise | 2 | fixed |
| [A script that skipped a finished call could not be resumed](resume-fails-if-a-finished-call-is-skipped.md) | broken promise | 2 | fixed |
| [A resume missed a change to a database that a callback opened by a URI](resume-misses-a-database-that-is-opened-by-a-uri.md) | wrong answer | 2 | fixed |
| [A resume missed an edit to a module that only a library calls](resume-misses-a-module-that-only-a-library-calls.md) | wrong answer | 2 | fixed |
| [A resume missed a package's new table, or an edit to an installed file](resume-misses-a-packages-table-or-an-edit-in-place.md) | wrong answer | 2 | fixed |
| [A resume missed a setting that a package keeps in an object, or whose setter gives a result](resume-misses-a-setting-in-a-packages-object.md) | wrong answer | 2 | fixed |
| [A resume missed a setting in a named partial, a `threading.local` or a `ContextVar`](resume-misses-a-setting-in-a-wrapper.md) | wrong answer | 2 | fixed |
| [A resume can miss a setting that an installed package stores for the script](resume-misses-a-setting-inside-a-package.md) | wrong answer | 2 | fixed |
| [A resume missed a rebuilt static program, and another version of a library that a callback loads](resume-misses-a-static-program-or-a-late-library.md) | wrong answer | 2 | fixed |
| [A resume missed a value in a future, a store, a ufunc or a package's decorator](resume-misses-a-value-in-a-future-a-store-or-a-ufunc.md) | wrong answer | 2 | fixed |
| [A resume missed an inherited variable that a program or a shell command reads](resume-misses-a-variable-that-a-program-reads.md) | wrong answer | 2 | fixed |
| [A resume missed a variable that only one launch had exported](resume-misses-a-variable-that-only-one-launch-exports.md) | wrong answer | 2 | fixed |
| [A resume missed another version of a library or a program on the search path](resume-misses-another-version-on-the-search-path.md) | wrong answer | 2 | fixed |
| [A resume missed what the script had left in a cache or in the environment](resume-misses-what-a-script-has-cached-or-exported.md) | wrong answer | 2 | fixed |
| [A resume of a C++ job can miss a change to a value that a lambda captures](resume-mixes-two-values-captured-in-cpp.md) | wrong answer | 2 | fixed |
| [A resume can miss a change to what a callback looks up by a route that is not watched](resume-mixes-what-a-callback-looks-up.md) | wrong answer | 2 | fixed |
| [On separate machines, a resumed script kept the result of a job whose callbacks had read a file that was changed since](resumed-script-keeps-a-result-whose-dependencies-changed.md) | wrong answer | 2 | fixed |
| [A resumed script got the census of an object that had been replaced](resumed-script-keeps-the-census-of-a-replaced-object.md) | wrong answer | 2 | fixed |
| [Under Slurm, a finished job's old result was given although its file was gone, or one node had refused it](slurm-gives-a-result-that-one-node-has-refused.md) | wrong answer | 2 | fixed |
| [The first fixes of pools and resumes made one object of two, and refused sound jobs](the-first-fixes-of-pools-and-resumes-had-faults.md) | wrong answer | 2 | fixed |
| [A resume of a C++ job overwrote the files that its callbacks had written](trying-the-callbacks-overwrites-their-files.md) | lost data | 2 | fixed |
| [`BLOCKWORK_UNCHANGED=0` said that nothing had changed](unchanged-0-counted-as-set.md) | wrong answer | 2 | fixed |
| [`--unchanged` also covered a second change to a program, a package or another machine's file](unchanged-covers-a-second-change-to-a-program-or-a-package.md) | wrong answer | 2 | fixed |
| [`--unchanged` also covers a second change to the same file](unchanged-covers-a-second-change.md) | wrong answer | 2 | fixed |
| [An unchanged script with xarray's `weighted` or `dot` could not be resumed](unchanged-weighted-mean-cannot-be-resumed.md) | broken promise | 2 | fixed |
| [An unchanged job was refused for joblib's start time, or for the order of a set](what-decides-nothing-refuses-a-resume.md) | broken promise | 2 | fixed |
| [Wiped stores still passed an old output after a change to a variable, or in a program's last job](wiped-stores-pass-a-changed-variable-or-a-programs-last-job.md) | wrong answer | 2 | fixed |
| [Machines with wiped stores passed an old output although a file had changed](wiped-stores-pass-a-stale-output.md) | wrong answer | 2 | fixed |
| [A backup that was unpacked over a later start let a resume mix old and new](a-backup-unpacked-over-a-later-start-mixes-old-and-new.md) | wrong answer | 3 | fixed |
| [What a script caches or exports about one launch refuses a resume](a-cached-or-exported-fact-of-one-launch-refuses-a-resume.md) | broken promise | 3 | fixed |
| [A callback on a pool can swallow the refusal of a module that it imports](a-callback-can-swallow-the-refusal-of-an-import.md) | wrong answer | 3 | fixed |
| [A callback failed if it wrote its environment as YAML](a-callback-cannot-dump-its-environment.md) | crash | 3 | fixed |
| [A coordinate of text keeps a call from being closed](a-coordinate-of-text-keeps-a-call-from-being-closed.md) | broken promise | 3 | fixed |
| [A machine takes its own copy for a change, if that was staged after another machine had started](a-copy-that-is-staged-late-is-taken-for-a-change.md) | broken promise | 3 | fixed |
| [A job whose callback names a `dask.delayed` could not be resumed](a-delayed-call-has-another-fingerprint-each-time.md) | broken promise | 3 | fixed |
| [A file from the second before the script began could vanish unnoticed](a-file-from-just-before-the-script-may-vanish.md) | wrong answer | 3 | fixed |
| [Several machines refuse a job that began on one, if its input is on a local disk](a-fleet-refuses-a-job-that-began-on-one-machine.md) | broken promise | 3 | fixed |
| [A pool refuses a waiting call if a hard link to a loaded library is made or removed](a-hard-link-to-a-library-refuses-a-waiting-call.md) | lesser fault | 3 | fixed |
| [A helper of Numba inherits another `fastmath` on a pool](a-helper-inherits-another-fastmath-on-a-pool.md) | wrong answer | 3 | fixed |
| [A job on another line takes the commit of an unfinished one](a-job-on-another-line-takes-an-unfinished-commit.md) | wrong answer | 3 | fixed |
| [A job that ended without its notes gave its old result after a change](a-job-that-ends-without-its-notes-gives-its-old-result.md) | wrong answer | 3 | fixed |
| [What a callback had left in its temporary folder refused a resume](a-leftover-temporary-folder-refuses-a-resume.md) | broken promise | 3 | fixed |
| [A machine leaves a `--from-start` that it was given too](a-machine-leaves-a-from-start-that-it-was-given-too.md) | broken promise | 3 | fixed |
| [A machine that had missed a `--from-start` withdrew another's report of a change](a-machine-that-missed-from-start-withdraws-reports.md) | wrong answer | 3 | fixed |
| [A script that maps a new file for writing cannot be resumed](a-map-of-a-new-file-is-not-resumed.md) | broken promise | 3 | fixed |
| [A memory map that callbacks fill by way of a helper or a dict is taken for input](a-map-that-a-helper-fills-is-taken-for-input.md) | broken promise | 3 | fixed |
| [A late module was missed under `PYTHONPYCACHEPREFIX`](a-module-is-missed-if-its-bytecode-is-elsewhere.md) | wrong answer | 3 | fixed |
| [A namelist that named the script's new working directory refused a resume](a-namelist-in-a-new-working-directory-refuses-a-resume.md) | broken promise | 3 | fixed |
| [A job that names a `numba.stencil` raises a TypeError](a-numba-stencil-fails-the-fingerprint.md) | crash | 3 | fixed |
| [A package's own start time was taken for a setting](a-packages-own-start-time-is-taken-for-a-setting.md) | broken promise | 3 | fixed |
| [A pool adds the cells of a strided array in another order](a-pool-adds-a-strided-array-in-another-order.md) | wrong answer | 3 | fixed |
| [A pool compiles a function of Numba with other values than the client did](a-pool-compiles-a-function-with-other-values.md) | wrong answer | 3 | fixed |
| [A pool computed afresh what the client had in a cache](a-pool-computes-what-the-client-has-cached.md) | wrong answer | 3 | fixed |
| [A pool copies a value that a callback compares by its identity](a-pool-copies-a-value-that-is-compared-by-identity.md) | wrong answer | 3 | fixed |
| [A pool drops an attribute that the script has set on a DataFrame](a-pool-drops-an-attribute-of-a-table.md) | wrong answer | 3 | fixed |
| [A pool missed a setting that was read indirectly, if its module also held other state](a-pool-misses-a-setting-beside-a-large-table.md) | wrong answer | 3 | fixed |
| [A pool refuses a subclass of DataFrame that has `_metadata`](a-pool-refuses-a-subclass-of-dataframe.md) | broken promise | 3 | fixed |
| [A pool softens a hard mask](a-pool-softens-a-hard-mask.md) | wrong answer | 3 | fixed |
| [On a busy host, a returning machine's report still stopped a sound C++ job](a-question-to-the-trials-that-comes-in-parts-stops-a-sound-job.md) | broken promise | 3 | fixed |
| [A build that a ledger refuses spoils its store for the build that began the job](a-refused-build-spoils-its-store-for-the-release.md) | broken promise | 3 | fixed |
| [A removed file that the job had made again refused a later resume](a-removed-file-that-the-job-made-again-refuses-a-resume.md) | broken promise | 3 | fixed |
| [One machine's report stops a sound job if each has its own copy of a large file that callbacks read](a-report-about-own-copies-stops-a-sound-job.md) | broken promise | 3 | fixed |
| [One machine's report of a change stopped a sound job if the others could not examine it](a-report-that-cannot-be-examined-stops-a-sound-job.md) | broken promise | 3 | fixed |
| [After `--unchanged`, a result without its notes was given whatever changed](a-result-without-notes-is-vouched-for-once-and-for-all.md) | wrong answer | 3 | fixed |
| [A resume confuses two arrays that have one name](a-resume-confuses-arrays-of-one-name.md) | wrong answer | 3 | fixed |
| [A resume of a C++ job repeats what callbacks of committed rounds append or send](a-resume-runs-callbacks-of-committed-rounds-again.md) | broken promise | 3 | fixed |
| [A running pool of another version is not refused](a-running-pool-of-another-version-is-not-refused.md) | broken promise | 3 | fixed |
| [A machine that returns to a C++ job that is not deterministic is refused](a-sample-refuses-a-job-that-is-not-deterministic.md) | broken promise | 3 | fixed |
| [A script that imports `ipykernel` could not be resumed](a-script-that-imports-ipykernel-cannot-be-resumed.md) | broken promise | 3 | fixed |
| [A script that began before a `--from-start` joins it with what it had cached](a-script-that-predates-a-from-start-joins-with-its-caches.md) | wrong answer | 3 | fixed |
| [A search in a `while` loop was taken for a wait](a-search-in-a-while-loop-is-taken-for-a-wait.md) | wrong answer | 3 | fixed |
| [A script with `PYTHONHASHSEED` could still get two orders of a set](a-seed-does-not-always-give-one-order.md) | wrong answer | 3 | fixed |
| [A set has another type on a pool](a-set-has-another-type-on-a-pool.md) | wrong answer | 3 | fixed |
| [A set in a wrapped or fused task of Dask has another order on a pool](a-set-in-a-wrapped-task-has-another-order-on-a-pool.md) | wrong answer | 3 | fixed |
| [A set in an array's attributes, or among a task's arguments, has another order](a-set-in-attributes-or-in-a-graph-has-another-order.md) | wrong answer | 3 | fixed |
| [A set of strings that a callback makes itself has another order on a pool, and in a resume](a-set-that-a-callback-makes-has-another-order.md) | unnoticed change | 3 | fixed |
| [A C++ job of half a second took over ten](a-short-cpp-job-waits-for-needless-trials.md) | broken promise | 3 | fixed |
| [An unchanged C++ job that is not deterministic can still be refused](a-step-that-repeats-a-rare-value-is-refused.md) | broken promise | 3 | fixed |
| [A resume mixes two captured values, or refuses an unchanged job, if a callback needs a link that it makes](a-trial-does-not-find-the-link-that-it-made.md) | wrong answer | 3 | fixed |
| [A variable was missed if it came from a copy of the environment, or by a template](a-variable-from-a-copy-of-the-environment-is-missed.md) | wrong answer | 3 | fixed |
| [A wiped machine takes its own value of a variable for a change](a-wiped-machine-takes-its-own-variable-for-a-change.md) | broken promise | 3 | fixed |
| [Another version's ledger or pool is only called unreadable](another-versions-ledger-is-only-called-unreadable.md) | lesser fault | 3 | fixed |
| [Two examples could not be resumed](examples-rewrite-their-input.md) | broken promise | 3 | fixed |
| [A machine took an old index from the ledger, and passed the old result for its own](finished-job-is-judged-by-an-old-index.md) | wrong answer | 3 | fixed |
| [`--from-start` mixed old and new if the first launcher died just before it could obey](from-start-mixes-old-and-new-if-the-first-launcher-dies.md) | wrong answer | 3 | fixed |
| [Input in a hidden folder of the home directory was missed](input-in-a-hidden-folder-is-missed.md) | wrong answer | 3 | fixed |
| [A resume confuses two jobs with one fingerprint if the program skips the first](jobs-with-one-fingerprint-are-confused-if-one-is-skipped.md) | wrong answer | 3 | fixed |
| [`run` raised if a callback named a masked array of records](masked-table-crashes-run.md) | crash | 3 | fixed |
| [A job's notes grew with each temporary file of its callbacks](notes-grow-with-each-temporary-file.md) | broken promise | 3 | fixed |
| [A machine's notes of work that had been dropped stopped a sound job](notes-of-dropped-work-stop-a-sound-job.md) | broken promise | 3 | fixed |
| [A machine took an old index from the ledger, and paused where it should have been refused](old-index-lets-a-refused-resume-pause.md) | hang | 3 | fixed |
| [A requeued `resume --unchanged` vouched for later changes](requeue-repeats-unchanged.md) | wrong answer | 3 | fixed |
| [Different texts for `add_to_fingerprint` gave one fingerprint](texts-of-a-fingerprint-run-together.md) | wrong answer | 3 | fixed |
| [The trials of a C++ job still run callbacks of committed rounds](trials-run-callbacks-of-committed-rounds.md) | broken promise | 3 | fixed |
| [A resume of a C++ job overwrote files that `main` had opened or mapped](trying-the-callbacks-overwrites-open-files.md) | lost data | 3 | fixed |
| [`--unchanged` did not last after a refusal for a file in the script's new directory](unchanged-does-not-last-in-a-new-working-directory.md) | broken promise | 3 | fixed |
| [`--unchanged` took a time that grew with the square of a job's files](unchanged-takes-the-square-of-the-files.md) | hang | 3 | fixed |
| [Notes that could not be read passed for none](unreadable-notes-pass-for-none.md) | wrong answer | 3 | fixed |
| [A call on variables in the order of a set is not resumed](a-call-on-variables-in-the-order-of-a-set-is-not-resumed.md) | broken promise | 4 | fixed |
| [A callback that names a delayed value of Dask fails its job](a-callback-that-names-a-delayed-value-fails.md) | crash | 4 | fixed |
| [A declared file that changes under a job is not named](a-changed-declared-file-is-not-named.md) | broken promise | 4 | fixed |
| [An import in a callback changes a module that a pool has already compared](a-late-import-changes-a-module-that-a-pool-has-compared.md) | wrong answer | 4 | fixed |
| [A loop's variable that holds itself fails the job](a-loops-variable-that-holds-itself-fails-the-job.md) | crash | 4 | fixed |
| [A machine of a dropped launch exits with 0](a-machine-of-a-dropped-launch-exits-with-0.md) | broken promise | 4 | fixed |
| [A pool adds the cells of sliding windows in another order](a-pool-adds-sliding-windows-in-another-order.md) | wrong answer | 4 | fixed |
| [A pool gives other last bits for a field of a packed record](a-pool-aligns-a-field-of-a-packed-record.md) | broken promise | 4 | fixed |
| [A pool fails on a cached property, `singledispatch`, `numba.vectorize` or a query](a-pool-fails-on-some-ordinary-python.md) | broken promise | 4 | fixed |
| [A pool read the new file, if a module held the old one open](a-pool-reads-a-replaced-file-that-a-module-holds.md) | wrong answer | 4 | fixed |
| [A pool refuses a helper that Numba has compiled for a caller outside the job](a-pool-refuses-a-helper-that-was-compiled-for-another-caller.md) | broken promise | 4 | fixed |
| [A resume takes an unchanged job of some loops for another](a-resume-takes-a-job-of-some-loops-for-another.md) | broken promise | 4 | fixed |
| [The remedy for a changed module fails if two modules are involved](the-remedy-for-a-pools-modules-does-not-work.md) | lesser fault | 4 | fixed |
| [A pool compiled a function anew whose returned constant had changed](a-pool-compiles-another-returned-constant.md) | wrong answer | 5 | fixed |

## A program is stopped and resumed as a whole, also under Slurm

| bug | kind | rank | state |
| --- | --- | --- | --- |
| [SIGTERM to every process loses the work since the last commit if callbacks run programs](sigterm-to-every-process-loses-work-if-callbacks-run-programs.md) | broken promise | 2 | open |
| [On separate machines, a script cannot be resumed if a job has written what it read from a record between two appends](a-job-that-writes-between-two-appends-is-not-resumed.md) | broken promise | 4 | open |
| [A machine that stalls through a job which uses a path again does not rejoin](an-overtaken-machine-does-not-rejoin.md) | broken promise | 4 | open |
| [A script whose appends draw one map cannot be resumed once that is deleted](a-deleted-map-bars-the-resume-of-a-script-of-appends.md) | broken promise | 5 | open |
| [When a script is run again, its own code reads the file that a later line has replaced](own-code-reads-a-file-that-a-later-job-has-replaced.md) | wrong answer | 4 | no fix is possible |
| [A stalled writer of a dropped start replaced the output](a-stalled-writer-of-a-dropped-start-replaces-the-output.md) | wrong answer | 1 | fixed |
| [The resume that nodes advised ran a program's first job on the commit of its second](advised-resume-of-a-later-job-runs-the-first-on-its-commit.md) | wrong answer | 1 | fixed |
| [A new run was given the results in an earlier run's `--jobs-dir`](an-old-jobs-dir-feeds-a-new-run.md) | wrong answer | 1 | fixed |
| [`bw.census` without `output` saved when it was stopped, and then deleted what it had saved](census-in-python-deletes-what-it-has-saved.md) | lost data | 1 | fixed |
| [Ctrl-C on `job 2>&1 | tee log` killed the launcher before it had saved](ctrl-c-through-a-pipe-saves-nothing.md) | crash | 1 | fixed |
| [One death just after `bw.census` left all other machines waiting for ever](death-after-a-census-hangs-the-script.md) | hang | 1 | fixed |
| [`--dir job-1` ended every program with a message about an empty path](dir-named-job-1-crashes-the-launch.md) | crash | 1 | fixed |
| [A refused `--from-start` deleted another job's replicas](from-start-deletes-another-jobs-replicas.md) | lost data | 1 | fixed |
| [`blockwork node` overwrote a `job.json` of the user's own](node-overwrites-a-users-job-json.md) | lost data | 1 | fixed |
| [On separate machines, a program that skipped a finished job got that job's result for the next one](nodes-give-a-skipped-jobs-result-to-the-next.md) | wrong answer | 1 | fixed |
| [A `--from-start` that was refused had dropped the commits of all jobs](refused-from-start-drops-the-commits.md) | lost data | 1 | fixed |
| [A requeued `resume --from-start` dropped all that it had committed since](requeue-repeats-from-start-and-drops-the-commit.md) | lost data | 1 | fixed |
| [A script that was resumed between two jobs read another run's output](resume-between-jobs-reads-another-runs-output.md) | wrong answer | 1 | fixed |
| [A resume exited 0 although a finished job's output was gone](resume-exits-0-without-its-output.md) | wrong answer | 1 | fixed |
| [With the ledger in etcd, the resume of a failed or finished job never ended](resume-on-etcd-hangs-after-an-outcome.md) | hang | 1 | fixed |
| [Without `--dir`, a script that was stopped in its second job could not be resumed](resume-rewrites-the-input-of-the-stopped-job.md) | broken promise | 1 | fixed |
| [In a resume, the code after the last job ran on two machines](resume-runs-the-scripts-end-twice.md) | wrong answer | 1 | fixed |
| [On one host, a script with `bw.census` could not be resumed](script-with-a-census-cannot-be-resumed.md) | broken promise | 1 | fixed |
| [On etcd, a script's second call of the library was always refused](second-call-on-etcd-is-refused.md) | broken promise | 1 | fixed |
| [A second program in one call of `blockwork slurm` exited with 0, and did not run](second-program-under-slurm-exits-0-without-running.md) | wrong answer | 1 | fixed |
| [A second `blockwork slurm` in one allocation printed the first one's answer](second-run-in-an-allocation-gives-the-first-answer.md) | wrong answer | 1 | fixed |
| [Under Slurm, a full disk cut the printed answer short](slurm-cuts-the-printed-answer-short.md) | wrong answer | 1 | fixed |
| [`blockwork slurm --dir` deleted the user's `leader/`, `ended` and `result`](slurm-deletes-files-in-its-dir.md) | lost data | 1 | fixed |
| [Under Slurm, the printed answer ended at its first zero byte](slurm-ends-the-output-at-a-zero-byte.md) | wrong answer | 1 | fixed |
| [Under Slurm, a resume lost what `finish` had printed](slurm-resume-exits-0-without-the-printed-answer.md) | wrong answer | 1 | fixed |
| [In a resume, a call before the first `compute(append_dim=)` reads what that has appended](a-call-before-the-first-append-reads-ahead.md) | wrong answer | 2 | fixed |
| [A script's census with a map failed on a machine that followed](a-census-with-a-map-fails-on-the-following-machine.md) | crash | 2 | fixed |
| [On separate machines, work on an edited output passed for work on the one that was written again](a-commit-of-an-edited-output-passes-for-one-of-the-new.md) | wrong answer | 2 | fixed |
| [A loop of appends to a folder of Parquet fails on separate machines](a-loop-of-appends-to-parquet-fails-on-nodes.md) | broken promise | 2 | fixed |
| [A program with a new `--jobs-dir` waited for ever on a ledger that had been used](a-new-jobs-dir-on-a-used-ledger-hangs.md) | hang | 2 | fixed |
| [On local machines, an output that was removed stranded a reader that had been stopped or killed](a-removed-store-strands-its-stopped-reader.md) | lost data | 2 | fixed |
| [A requeued batch script fails at one of its calls](a-requeued-script-fails-at-one-of-its-calls.md) | broken promise | 2 | fixed |
| [On separate machines, a resume did not check the census's map, nor some outputs of `bw.reduce`](a-resume-on-nodes-passes-over-files-that-are-written-whole.md) | wrong answer | 2 | fixed |
| [A resumed append returns the rows of other files](a-resumed-append-returns-the-rows-of-another-branch.md) | wrong answer | 2 | fixed |
| [A resumed script computes from a record that it extended later](a-resumed-script-reads-a-record-that-is-ahead.md) | wrong answer | 2 | fixed |
| [A resumed script's own code reads ahead in a record that it has extended](a-resumed-script-reads-ahead-in-a-record-of-compute.md) | wrong answer | 2 | fixed |
| [On separate machines, an output that a resume wrote again stranded the job that read it](a-rewritten-output-strands-a-job-on-nodes.md) | lost data | 2 | fixed |
| [A script that was started again on new stores exited with 0, though its last output was gone](a-script-exits-with-0-without-its-last-output.md) | broken promise | 2 | fixed |
| [A script that stops just after an append is not resumed](a-script-is-not-resumed-just-after-an-append.md) | broken promise | 2 | fixed |
| [A program that had removed its job's directory aborted as it ended](a-script-that-removes-its-job-directory-aborts-at-exit.md) | crash | 2 | fixed |
| [A script that removes or renames an output which a later job has read cannot be resumed](a-script-that-tidies-its-outputs-cannot-be-resumed.md) | lost data | 2 | fixed |
| [Under local locks, a new start on another host gets into a script that is running](a-second-host-enters-a-running-script-under-local-locks.md) | lost data | 2 | fixed |
| [A machine that stalls between two jobs reads the later one's output, and gives the answer](a-stalled-machine-reads-the-output-of-a-later-job.md) | wrong answer | 2 | fixed |
| [A script failed on a machine that stalled just after it had published a census's catalog](a-stalled-writer-of-a-census-fails-its-script.md) | broken promise | 2 | fixed |
| [A writer that stalled just after publishing made other machines of its script fail](a-writer-that-stalls-after-publishing-fails-its-script.md) | broken promise | 2 | fixed |
| [With an old or reused ledger, a resumed script read another run's output](a-wrong-ledger-passes-another-runs-output.md) | wrong answer | 2 | fixed |
| [An output that a resume writes again with the time of day in it stranded the next job](an-output-with-the-time-of-day-strands-the-next-job.md) | lost data | 2 | fixed |
| [In a resumed script, Blockwork's calls read ahead in a record of `compute`, or through `open_labels`](calls-read-ahead-in-a-record-of-compute.md) | wrong answer | 2 | fixed |
| [Ctrl-C in a script's `bw.census` saved nothing](ctrl-c-in-a-python-census-saves-nothing.md) | broken promise | 2 | fixed |
| [With `--jobs-dir`, no command resumed a later job that had failed](failed-job-with-jobs-dir-cannot-be-resumed.md) | broken promise | 2 | fixed |
| [The resume of a finished job on wiped nodes never ended](finished-slurm-job-on-wiped-stores-hangs.md) | hang | 2 | fixed |
| [`--from-start` dropped a census that had just finished](from-start-acts-twice-on-a-finished-census.md) | lost data | 2 | fixed |
| [`--from-start` on one machine began a second run while the script was between jobs](from-start-begins-under-a-program-between-jobs.md) | broken promise | 2 | fixed |
| [After a loss of power, every machine ignored `--from-start`](from-start-is-ignored-after-a-loss-of-power.md) | broken promise | 2 | fixed |
| [After a stop, `--from-start` did not reach a later job in a directory of its own](from-start-misses-a-later-job-in-a-named-directory.md) | wrong answer | 2 | fixed |
| [`resume --from-start` failed on the directory that a node had printed](from-start-on-a-later-jobs-store-fails.md) | broken promise | 2 | fixed |
| [`--from-start` removed another program's job from a directory that the code names](from-start-removes-another-programs-job.md) | lost data | 2 | fixed |
| [A script's later job was refused when it was resumed with other resources](later-job-is-refused-on-other-cores.md) | broken promise | 2 | fixed |
| [After its directory had been moved, a script's later job began again](moved-directory-loses-the-commit-of-a-later-job.md) | lost data | 2 | fixed |
| [A plain resume dropped the commit, long after a `--from-start` on a full disk](plain-resume-drops-the-commit-after-a-full-disk.md) | lost data | 2 | fixed |
| [A machine that was refused between two jobs ended the program for all](refused-machine-ends-the-program-for-all.md) | broken promise | 2 | fixed |
| [A resume that was refused after an upgrade left a Slurm job that no version could resume](refused-upgrade-makes-a-slurm-job-unresumable.md) | lost data | 2 | fixed |
| [A requeued batch script that skipped its finished calls was refused](requeue-gives-a-call-another-calls-directory.md) | broken promise | 2 | fixed |
| [A job whose input has been restored from a backup cannot be resumed](restored-backup-cannot-be-resumed.md) | lost data | 2 | fixed |
| [A sweep that skipped its finished cases gave the commit to a later case](resume-gives-a-commit-to-another-job-of-the-program.md) | wrong answer | 2 | fixed |
| [A resumed script took a later job's output for an earlier one's, or wrote over it](resume-of-a-script-confuses-two-jobs-outputs.md) | wrong answer | 2 | fixed |
| [A resume was refused for a finished job's output that had lost its seal](resume-refuses-an-output-that-lost-its-seal.md) | lost data | 2 | fixed |
| [A job that reads an output to which `finish` has added cannot be resumed](resume-rewrites-an-amended-output-and-strands-the-next-job.md) | lost data | 2 | fixed |
| [A script that had called `os.chdir` could not be resumed](script-that-changes-directory-cannot-be-resumed.md) | broken promise | 2 | fixed |
| [A signal to stop was forgotten if the job ended before it had saved](sigterm-is-forgotten-by-the-next-job.md) | broken promise | 2 | fixed |
| [A job outlasted its grace while the bucket of its output was silent](sigterm-outlasts-the-grace.md) | broken promise | 2 | fixed |
| [SIGUSR1 killed a job that was writing its output](sigusr1-kills-a-job-that-is-publishing.md) | broken promise | 2 | fixed |
| [Under Slurm, the advice was to resume one machine's store](slurm-advises-resuming-one-machines-store.md) | hang | 2 | fixed |
| [Under Slurm, `--from-start` was ignored on nodes whose disks had been wiped](slurm-ignores-from-start-on-wiped-stores.md) | hang | 2 | fixed |
| [Slurm's warning of the time limit lost a job's work if its callbacks ran programs](slurms-warning-loses-work-if-callbacks-run-programs.md) | broken promise | 2 | fixed |
| [After a signal, `blockwork slurm` waited for a dead node](stop-after-a-nodes-death-waits-for-the-dead-node.md) | hang | 2 | fixed |
| [A store in a Slurm directory that had been moved resumed another job](store-of-a-moved-slurm-directory-resumes-another-job.md) | wrong answer | 2 | fixed |
| [After an upgrade, a resume passed over the commit and began a new job](upgraded-resume-silently-starts-again.md) | broken promise | 2 | fixed |
| [A call that runs no job fails on a pool](a-call-that-runs-no-job-fails-on-a-pool.md) | broken promise | 3 | fixed |
| [A script that fails after quick calls does not name the folder that it keeps](a-failed-script-does-not-name-its-folder.md) | lesser fault | 3 | fixed |
| [On separate machines, a program could not be resumed once a finished job's input had been restored](a-finished-job-on-restored-input-strands-its-program.md) | lost data | 3 | fixed |
| [A finished job waited for ever to hash an earlier output whose storage hung](a-finished-job-waits-for-ever-to-hash-an-earlier-output.md) | hang | 3 | fixed |
| [A script hung for good if its leader stalled with a file locked](a-held-leader-keeps-its-lock-for-ever.md) | hang | 3 | fixed |
| [A heterogeneous Slurm job used only its first component](a-heterogeneous-slurm-job-uses-one-component.md) | broken promise | 3 | fixed |
| [A machine that resumes late calls an output gone that another has written again and renamed](a-late-machine-calls-a-renamed-output-gone.md) | broken promise | 3 | fixed |
| [A machine that came late was refused if the `--jobs-dir` had been too full for a result](a-late-machine-takes-a-full-jobs-dir-for-a-new-one.md) | broken promise | 3 | fixed |
| [A stalled leader was not held back if a thread had run its job](a-leader-whose-job-ran-on-a-thread-is-not-held-back.md) | broken promise | 3 | fixed |
| [A machine that woke in a later start's first job lost its notes of that work](a-machine-that-wakes-in-a-later-start-loses-its-notes.md) | wrong answer | 3 | fixed |
| [A pool gave its machines 22 s to leave, whatever the job's `--grace`](a-pool-ignores-the-grace.md) | broken promise | 3 | fixed |
| [A program could be resumed while it ran between two of its jobs](a-program-is-resumed-while-it-runs-between-jobs.md) | broken promise | 3 | fixed |
| [A refused resume on more nodes raised for good the count that a resume needs](a-refused-resume-raises-the-count-of-nodes.md) | broken promise | 3 | fixed |
| [On separate machines, a launch that had been refused misled later resumes](a-refused-skip-misleads-later-resumes-on-nodes.md) | lost data | 3 | fixed |
| [If a script renames an output that the next job reads, one resuming machine can be refused](a-renamed-output-is-unknown-to-a-machine-that-waited.md) | broken promise | 3 | fixed |
| [A requeued batch script fails at the first of two finished appends](a-requeued-script-fails-at-an-earlier-append.md) | broken promise | 3 | fixed |
| [A writer with a folder of its own cannot rejoin its script if it was killed just after it had published](a-restarted-writer-takes-its-own-file-for-anothers.md) | broken promise | 3 | fixed |
| [After `--jobs-dir` is restored to before a `--from-start`, the next one fails](a-restored-jobs-dir-needs-from-start-twice.md) | broken promise | 3 | fixed |
| [A script cannot be resumed once its bucket has been restored](a-restored-object-is-not-its-jobs-own.md) | broken promise | 3 | fixed |
| [On one host, a resume exits with 0 after its first job if a register is missing](a-resume-exits-0-if-a-register-is-missing.md) | broken promise | 3 | fixed |
| [In a resumed script, `compute(append_dim=)` also returned what later calls had appended](a-resumed-append-returns-later-parts-too.md) | wrong answer | 3 | fixed |
| [A resumed machine that stalls after an append reads ahead through `bw.open`](a-resumed-machine-that-stalls-reads-ahead.md) | wrong answer | 3 | fixed |
| [A script that ends well in a resume keeps its folder](a-resumed-script-keeps-its-folder.md) | lesser fault | 3 | fixed |
| [A machine that returned as its script ended took an output on another's disk for gone](a-returning-machine-calls-the-last-output-gone.md) | broken promise | 3 | fixed |
| [A script that writes a catalog and then appends to it cannot be resumed](a-script-is-not-resumed-after-it-extends-its-own-catalog.md) | broken promise | 3 | fixed |
| [A script that resumed itself after a stall found its standard input used up](a-script-that-resumes-itself-finds-its-input-used-up.md) | wrong answer | 3 | fixed |
| [A script that never makes its finished job again is refused, if no later job had begun](a-script-that-skips-its-latest-job-is-refused.md) | broken promise | 3 | fixed |
| [On separate machines, a script cannot be resumed if a job has read its record between two appends](a-script-with-a-job-between-two-appends-is-not-resumed.md) | broken promise | 3 | fixed |
| [A script whose forked children have made calls is not resumed](a-script-with-calls-in-children-is-not-resumed.md) | broken promise | 3 | fixed |
| [A second SIGTERM killed a census that had just stopped waiting for its ledger](a-second-sigterm-takes-the-last-message.md) | broken promise | 3 | fixed |
| [A slow machine takes a finished append for the same call after it](a-slow-machine-takes-a-finished-append-for-a-later-call.md) | broken promise | 3 | fixed |
| [Under Slurm, a script failed if its machine stalled while the script's own code wrote NetCDF](a-stall-while-a-script-writes-netcdf-fails-it.md) | broken promise | 3 | fixed |
| [A machine that stalls in a loop of appends takes the result of a later job on the record](a-stalled-machine-jumps-to-a-later-job.md) | wrong answer | 3 | fixed |
| [A stalled writer with a folder of its own took its own file for a later job's](a-stalled-writer-takes-its-own-file-for-anothers.md) | broken promise | 3 | fixed |
| [A start was taken for begun before it had passed over a lost one](a-start-is-taken-for-begun-before-it-has-passed-over-a-lost-one.md) | broken promise | 3 | fixed |
| [A job that was stopped waited 45 s to hash input whose storage hung](a-stopped-job-waits-to-hash-hung-input.md) | hang | 3 | fixed |
| [Under Slurm, a node that never had the job could give up its result](a-stranger-under-slurm-gives-up-a-result.md) | hang | 3 | fixed |
| [A test starts a requeued job sooner than Slurm allows](a-test-requeues-within-the-second-of-the-revocation.md) | broken promise | 3 | fixed |
| [On separate machines, an amended output that was gone stranded the job that read it](an-amended-output-that-is-gone-strands-a-job-on-nodes.md) | lost data | 3 | fixed |
| [One launch of an earlier version on this version's store left a job that neither resumed](an-earlier-node-spoils-this-versions-store.md) | lost data | 3 | fixed |
| [On separate machines, an edited output passed for the same input beside one that was written again](an-edited-output-passes-beside-one-that-is-written-again.md) | wrong answer | 3 | fixed |
| [`cancel()` cancels another client's job](cancel-hits-another-clients-job.md) | broken promise | 3 | fixed |
| [A census in Python saved nothing if one Ctrl-C reached the script as SIGTERM first](census-counts-a-ctrl-c-that-was-passed-on-twice.md) | broken promise | 3 | fixed |
| [`bw.census` failed under `--check`](census-from-python-fails-under-check.md) | broken promise | 3 | fixed |
| [A resumed script waited for a finished job's ledger without a word, and ignored Ctrl-C](ctrl-c-is-ignored-while-a-finished-jobs-ledger-is-silent.md) | hang | 3 | fixed |
| [Ctrl-C was lost if it came just as a Python job started its machines](ctrl-c-is-lost-as-a-job-starts.md) | broken promise | 3 | fixed |
| [Ctrl-C killed a Python job that was publishing, and no command was named](ctrl-c-kills-a-script-that-is-publishing.md) | broken promise | 3 | fixed |
| [A new store waited for ever for an earlier version's ledger in etcd or a bucket](earlier-ledger-in-etcd-or-a-bucket-is-waited-for.md) | hang | 3 | fixed |
| [On nodes with `--jobs-dir`, `--from-start` was always ignored](from-start-is-always-ignored-with-jobs-dir.md) | broken promise | 3 | fixed |
| [Stores from before a `--from-start` ignored the next one in silence](from-start-is-ignored-in-silence-by-old-stores.md) | broken promise | 3 | fixed |
| [`--from-start` was refused at a job that reads an earlier one's output](from-start-is-refused-by-a-script-that-reads-its-own-output.md) | broken promise | 3 | fixed |
| [Python ignored Ctrl-C for up to 45 s while an object store did not answer](interrupt-is-ignored-while-an-object-store-is-silent.md) | broken promise | 3 | fixed |
| [The directory of a script with a census in memory could not be moved](moved-directory-with-a-census-is-refused.md) | broken promise | 3 | fixed |
| [One Ctrl-C sometimes counted as two, so a census in Python saved nothing](one-ctrl-c-counts-twice.md) | broken promise | 3 | fixed |
| [The other machines exited with 0 when a script failed between its jobs](others-exit-0-when-the-leader-fails-between-jobs.md) | broken promise | 3 | fixed |
| [The printed command failed below a folder with a space in its name](printed-resume-command-breaks-on-a-space.md) | broken promise | 3 | fixed |
| [A script could not remove its job's temporary directory on a network file system](program-lock-keeps-a-directory-from-being-removed.md) | crash | 3 | fixed |
| [A `blockwork` command that a resumed script ran was refused](resume-is-inherited-by-a-child-process.md) | broken promise | 3 | fixed |
| [A resumed script takes an output on another machine's disk for gone](resume-takes-an-output-on-another-disk-for-gone.md) | hang | 3 | fixed |
| [A resume whose ledger was absent went on with another run's output](resume-without-its-ledger-reads-another-runs-output.md) | wrong answer | 3 | fixed |
| [SIGTERM as a script's census started named no command that resumes](sigterm-as-a-census-starts-names-no-resume.md) | broken promise | 3 | fixed |
| [SIGTERM while the outputs were written named no command that resumes](sigterm-while-publishing-names-no-resume.md) | broken promise | 3 | fixed |
| [Slow code between two jobs leaves the next one to a single machine](slow-code-between-jobs-leaves-the-next-to-one-machine.md) | broken promise | 3 | fixed |
| [A resume under Slurm on more nodes hid a refusal, and waited for ever](slurm-resume-on-more-nodes-hides-a-refusal-and-hangs.md) | hang | 3 | fixed |
| [The resume ran a mistyped command that had first been given with that `--dir`](slurm-resume-runs-an-earlier-mistaken-command.md) | broken promise | 3 | fixed |
| [`blockwork slurm` gives a machine's death as the reason why a job failed](slurm-tells-a-death-in-place-of-the-failure.md) | broken promise | 3 | fixed |
| [A Python job that is not re-readable cannot be resumed once its input has been restored from a backup](some-restored-input-still-strands-a-job.md) | lost data | 3 | fixed |
| [A machine that stalls in the code after the last job runs it beside its successor](stalled-leader-runs-the-scripts-end-too.md) | broken promise | 3 | fixed |
| [Status calls a pool's finished job unfinished](status-calls-a-pools-job-unfinished.md) | broken promise | 3 | fixed |
| [`status` of an earlier version's job showed no commit, or a damaged record](status-of-an-earlier-builds-job-shows-no-commit.md) | broken promise | 3 | fixed |
| [Status says "done" for a script that was stopped between two jobs](status-says-done-for-a-script-stopped-between-jobs.md) | broken promise | 3 | fixed |
| [The hooks of `getenv` and `execve` could crash a program, or change what it read](the-hooks-of-getenv-and-execve-change-a-program.md) | wrong answer | 3 | fixed |
| [The third stop between the same two jobs failed the program](third-resume-between-jobs-fails-the-program.md) | broken promise | 3 | fixed |
| [A time limit between two jobs named no resume](time-limit-between-two-jobs-names-no-resume.md) | broken promise | 3 | fixed |
| [`timeout -s INT` stopped a job without saving](timeout-stops-a-job-without-saving.md) | lost data | 3 | fixed |
| [After two calls on two threads, no signal stopped the script](two-calls-at-once-leave-the-script-deaf.md) | hang | 3 | fixed |
| [Two machines that stalled in turn both finished a script's end](two-leaders-that-stall-in-turn-both-finish.md) | broken promise | 3 | fixed |
| [After an upgrade, `blockwork node` waited for ever for a healthy ledger](upgraded-node-waits-for-ever-for-its-ledger.md) | hang | 3 | fixed |
| [SLURM_EXACT and other variables of srun failed a job](variables-for-other-steps-fail-a-slurm-job.md) | broken promise | 3 | fixed |
| [A finished append is taken for the same call further on](a-finished-append-is-taken-for-a-later-idle-one.md) | broken promise | 4 | fixed |
| [A machine that is paused inside `compute(append_dim=)` quits, with false advice](a-machine-that-is-paused-inside-an-append-quits.md) | broken promise | 4 | fixed |
| [A new machine is told to resume a store that holds no job](a-new-machine-is-told-to-resume-a-store-that-holds-no-job.md) | broken promise | 4 | fixed |
| [A resume is refused although its call has read only the old part of a record](a-resume-that-reads-only-the-old-part-is-refused.md) | broken promise | 4 | fixed |
| [A script whose appends draw a map cannot be resumed](a-script-whose-appends-draw-a-map-is-not-resumed.md) | broken promise | 4 | fixed |
| [Nodes that were killed just after an append are refused their own command](the-same-command-is-refused-just-after-an-append.md) | broken promise | 4 | fixed |
| [A resumed script that has only repeated an early part of a record may not read it](a-resume-that-repeats-an-early-part-is-refused.md) | broken promise | 5 | fixed |

## No other account, and no input file, runs code as the user

| bug | kind | rank | state |
| --- | --- | --- | --- |
| [A colleague had a job delete a private folder, by giving it the name of a seal](a-folder-named-as-a-seal-is-deleted.md) | security | 1 | fixed |
| [`bw.census` returned a colleague's catalog](census-reads-its-catalog-from-a-colleagues-directory.md) | security | 1 | fixed |
| [A colleague had a job delete files in its owner's home](colleague-deletes-private-files-through-the-staging-area.md) | security | 1 | fixed |
| [A colleague had `write_by_rename` overwrite a private file](colleague-overwrites-a-private-file-through-write-by-rename.md) | security | 1 | fixed |
| [A colleague swapped a running job's directory, and had his code run as its owner](colleague-runs-code-through-the-default-job-directory.md) | security | 1 | fixed |
| [Every command loaded libraries from the working directory](command-loads-libraries-from-the-working-directory.md) | security | 1 | fixed |
| [A coordinate of fixed-width strings overran the heap](fixed-width-labels-overwrite-the-heap.md) | security | 1 | fixed |
| [A job ran in a stranger's directory in /tmp](job-takes-a-strangers-directory-in-tmp.md) | security | 1 | fixed |
| [A NetCDF file could overwrite the stack of the process that read its header](long-attribute-name-overwrites-the-stack.md) | security | 1 | fixed |
| [`census --map` ran code from a file in the working directory](map-runs-code-from-a-matplotlibrc-in-the-working-directory.md) | security | 1 | fixed |
| [The reader of a remote array imported a module from the working directory](reader-imports-from-the-working-directory.md) | security | 1 | fixed |
| [Status of a colleague's job wrote a file into the viewer's private folder](status-of-a-colleagues-job-writes-into-a-private-folder.md) | security | 1 | fixed |
| [A private folder that was given the staging area's name lost files](a-folder-named-as-the-staging-area-loses-files.md) | security | 2 | fixed |
| [`bw.census` returns a catalog that has taken the name of its output](census-returns-a-catalog-that-took-its-outputs-name.md) | security | 2 | fixed |
| [The signature of a presigned URL reached other accounts](signed-url-reaches-other-accounts.md) | security | 2 | fixed |
| [Two URLs that differed only in their signature were read as one file](urls-that-differ-in-their-signature-are-one-file.md) | wrong answer | 2 | fixed |
| [A private folder that was given the staging area's name lost subfolders such as `attempt-0`](a-folder-named-as-the-staging-area-loses-its-attempts.md) | lost data | 3 | fixed |
| [A tiny store that claimed a huge axis made the census exhaust the memory](a-huge-axis-exhausts-the-memory.md) | crash | 3 | fixed |
| [A key that a server listed outside the prefix ended the job with `basic_string::substr`](a-listed-key-is-shorter-than-its-prefix.md) | crash | 3 | fixed |
| [A named pipe called `.ncrc` hung a job that writes NetCDF](a-pipe-named-ncrc-hangs-a-job.md) | hang | 3 | fixed |
| [A sparse file in a colleague's job filled the memory of whoever looked at it](a-sparse-file-in-a-job-fills-the-viewers-memory.md) | crash | 3 | fixed |
| [A server that never ended its reply filled the machine's memory](endless-reply-fills-the-memory.md) | crash | 3 | fixed |
| [There was no warning of a ledger in an object store without TLS](no-warning-of-a-ledger-in-a-store-without-tls.md) | broken promise | 3 | fixed |
| [There was no warning of an etcd without TLS on loopback](no-warning-of-an-open-etcd-on-loopback.md) | broken promise | 3 | fixed |
| [Notes in the ledger showed the states of blocks, and the hashes of passwords](notes-in-the-ledger-show-states-and-hashes.md) | security | 3 | fixed |
| [A `--share-with` that was refused had removed the directory's ACL](refused-sharing-strips-an-acl.md) | broken promise | 3 | fixed |
| [`--share-with` opened a job to all whom a default ACL names](share-with-opens-the-job-to-a-default-acl.md) | security | 3 | fixed |
| [Two presigned URLs with one name and one ETag are read as one file](signed-urls-with-one-name-and-etag-are-one-file.md) | wrong answer | 3 | fixed |

## After any fault a job goes on, pauses and says why, or fails

| bug | kind | rank | state |
| --- | --- | --- | --- |
| [A healthy machine whose link is full of input may be evicted as slow](a-link-that-is-full-of-input-counts-as-slow.md) | broken promise | 3 | open |
| [A standby that is paused for a moment loses the coordinator's role to the next in line](a-paused-standby-loses-the-role-to-the-next-in-line.md) | broken promise | 3 | open |
| [Once small disks have filled, all blocks gather on one machine, and no commit fits](blocks-gather-on-one-machine-once-small-disks-have-filled.md) | broken promise | 3 | open |
| [Three seeds of the simulator fail, for causes that were not traced](three-seeds-fail-for-unknown-causes.md) | failed check | 3 | open |
| [A job still says "paused" while it restores blocks from a machine on probation](a-job-says-paused-while-it-restores-from-a-machine-on-probation.md) | lesser fault | 4 | open |
| [A machine that stays bad fails the job if all others need room to compute, and have none](a-machine-that-stays-bad-fails-a-job-whose-other-disks-stay-full.md) | broken promise | 4 | open |
| [A job that slides on one machine with a slow disk does not end in time, in the simulator](a-sliding-job-on-one-slow-disk-does-not-end-in-time.md) | failed check | 4 | open |
| [A stream of new machines puts off the redo of a job whose lasting copy is lost](new-machines-put-off-the-redo-of-a-lost-copy.md) | lesser fault | 4 | open |
| [Over a slow link, the parts of Parquet are sent several times, and the job may fail](slow-parts-of-parquet-are-sent-several-times.md) | broken promise | 4 | open |
| [A network that dropped large packets was never noticed](black-hole-between-replica-partners-is-never-noticed.md) | hang | 1 | fixed |
| [A coordinator that could not write the ledger was never replaced](coordinator-that-cannot-write-the-ledger-is-never-replaced.md) | hang | 1 | fixed |
| [On Debian, `--listen $(hostname)` left the job on one machine](debians-host-name-leaves-the-job-on-one-machine.md) | broken promise | 1 | fixed |
| [A nearly full disk kept every commit from landing](nearly-full-disk-keeps-every-commit-from-landing.md) | hang | 1 | fixed |
| [One disk that hung stopped every commit](one-hung-disk-stops-every-commit.md) | hang | 1 | fixed |
| [A first machine that could not be dialled kept all others out](unreachable-first-machine-keeps-all-others-out.md) | broken promise | 1 | fixed |
| [A callback's child swallowed a SIGTERM that came just after the fork](a-child-swallows-an-early-sigterm.md) | hang | 2 | fixed |
| [New machines never wrote an output that had once had no room](a-full-folder-fails-every-later-fleet.md) | broken promise | 2 | fixed |
| [A pool's job waits for ever for a machine that had died before it](a-pool-waits-for-a-machine-that-died-before-the-job.md) | hang | 2 | fixed |
| [One death hung the job if a loop's condition, which read a clock, ended the loop sooner in the replay](a-replay-that-ends-a-loop-sooner-hangs.md) | hang | 2 | fixed |
| [A step that crashed everywhere was tried on every machine in turn](a-step-that-crashes-is-tried-on-every-machine.md) | hang | 2 | fixed |
| [A step that threw everywhere was computed again for each machine](a-step-that-throws-is-run-again-for-each-machine.md) | hang | 2 | fixed |
| [An outage of the input failed every later start of the same command](an-outage-fails-every-later-fleet.md) | broken promise | 2 | fixed |
| [Processes that a callback started outlived the job, and a pool could hang it](children-of-callbacks-outlive-the-job.md) | hang | 2 | fixed |
| [A coordinator that was heard, but heard nobody, kept the job paused](coordinator-that-hears-nobody-keeps-the-job-paused.md) | hang | 2 | fixed |
| [Exceptions on one machine after another failed a sound job](exceptions-one-after-another-fail-a-sound-job.md) | broken promise | 2 | fixed |
| [The half that had every replica stayed paused](half-with-every-replica-stays-paused.md) | hang | 2 | fixed |
| [The last holder was evicted again and again for a machine that could not reach it](holder-is-evicted-for-a-stranded-machine.md) | hang | 2 | fixed |
| [A larger `ulimit -v` could kill every node](larger-ulimit-v-kills-the-nodes.md) | crash | 2 | fixed |
| [A child hung on a lock of OpenSSL that one of the script's threads held at the fork](lock-of-openssl-held-at-a-fork.md) | hang | 2 | fixed |
| [More than 32 slow blocks were killed again and again](many-slow-blocks-are-killed-again-and-again.md) | hang | 2 | fixed |
| [One flipped bit, or one lost reset, hung the job](one-flipped-bit-hangs-the-job.md) | hang | 2 | fixed |
| [A pause for the output never ended, though all but the coordinator reached it](pause-for-output-is-never-ended-by-a-takeover.md) | hang | 2 | fixed |
| [A sliding job hangs if a brief silence fills a machine with reserves](reserves-that-fill-a-machine-hang-a-sliding-job.md) | hang | 2 | fixed |
| [SIGTERM set a job back to its last commit, and the job said that it had saved](sigterm-sets-a-job-back-and-says-that-it-saved.md) | broken promise | 2 | fixed |
| [With a slow ledger, a machine that was cut off took over again and again](slow-ledger-lets-a-cut-off-machine-take-over-for-ever.md) | hang | 2 | fixed |
| [A slow object store stopped the job for good](slow-object-store-stops-the-job-for-good.md) | hang | 2 | fixed |
| [From another host, status called a running job paused if the ledger was slow](status-takes-a-slow-ledger-for-a-stopped-job.md) | broken promise | 2 | fixed |
| [To stop the last task of a Slurm array stopped all of its tasks](stopping-one-task-of-an-array-stops-the-others.md) | broken promise | 2 | fixed |
| [A resumed job stayed paused under a coordinator that nobody could reach](unreachable-coordinator-pauses-a-resumed-job-for-ever.md) | hang | 2 | fixed |
| [A store that could not be read rolled the job back for ever](unreadable-store-rolls-the-job-back-for-ever.md) | hang | 2 | fixed |
| [A worker that ran out of descriptors hung the job without a word](worker-out-of-descriptors-hangs-the-job-silently.md) | hang | 2 | fixed |
| [Workers that died outside callbacks were restarted for ever](workers-that-die-outside-callbacks-are-restarted-for-ever.md) | hang | 2 | fixed |
| [A blocked worker was shown as a lack of room](a-blocked-worker-is-shown-as-a-lack-of-room.md) | broken promise | 3 | fixed |
| [A job inside a callback never ended](a-call-of-the-library-in-a-callback-never-ends.md) | hang | 3 | fixed |
| [A call that is sent while all of a pool's machines are stalled fails](a-call-that-is-sent-during-a-stall-of-the-pool-fails.md) | broken promise | 3 | fixed |
| [A probe that is collected as garbage makes a sound disk look failed](a-collected-probe-makes-a-sound-disk-look-failed.md) | broken promise | 3 | fixed |
| [A distant machine never joined a job whose record changed often](a-distant-machine-never-joins-a-busy-job.md) | broken promise | 3 | fixed |
| [A holder that failed at once, and was started again and again, kept the sound one from publishing](a-holder-that-keeps-failing-starves-the-sound-one.md) | hang | 3 | fixed |
| [A holder with an empty disk drew the role to its side, again and again](a-holder-with-an-empty-disk-draws-the-role-to-its-side.md) | hang | 3 | fixed |
| [A job alternates between a machine that hangs and one that is full](a-job-alternates-between-a-hanging-machine-and-a-full-one.md) | failed check | 3 | fixed |
| [A replica of the output that cannot be read holds up every repair](a-job-goes-back-just-as-a-disk-can-be-read-again.md) | lost data | 3 | fixed |
| [A start that is killed while it clears away a failed one leaves an `etcd` that is in the way](a-kill-while-a-failed-start-is-cleared-leaves-etcd.md) | broken promise | 3 | fixed |
| [A launcher ignored signals while it handed a large report to trials that were busy](a-large-question-to-busy-trials-holds-up-a-stop.md) | hang | 3 | fixed |
| [A launcher said that a job went on from a commit, although it had gone back to its input](a-launcher-hides-that-the-job-went-back.md) | lesser fault | 3 | fixed |
| [A leaving machine's window cost a recovery, though others were computing it](a-leavers-window-costs-a-recovery-though-others-compute-it.md) | broken promise | 3 | fixed |
| [A ledger that answered every request, but after more than a second, stopped the job](a-ledger-slower-than-a-second-stops-the-job.md) | hang | 3 | fixed |
| [A job with very many records in a bucket could not be resumed on local machines](a-long-ledger-in-a-bucket-cannot-be-resumed.md) | broken promise | 3 | fixed |
| [A machine that was cut off before the start could begin the job alone](a-machine-that-is-cut-off-before-the-start-begins-alone.md) | broken promise | 3 | fixed |
| [A machine that started on a full disk exited with status 2](a-machine-that-starts-on-a-full-disk-exits-with-2.md) | broken promise | 3 | fixed |
| [A member gets replies, but never the record](a-member-gets-replies-but-never-the-record.md) | hang | 3 | fixed |
| [A member that only answers probes is awaited for ever](a-member-that-only-answers-probes-is-awaited-for-ever.md) | hang | 3 | fixed |
| [A new epoch made a coordinator look as if it had stopped](a-new-epoch-makes-the-coordinator-look-stopped.md) | broken promise | 3 | fixed |
| [A partition that returned before the next commit paused the job for ever](a-partition-that-returns-pauses-the-job-for-ever.md) | hang | 3 | fixed |
| [A pause for lack of room is interrupted every two seconds](a-pause-for-room-is-interrupted-every-two-seconds.md) | failed check | 3 | fixed |
| [Three pauses of the whole allocation failed a script, as "killed on 3 machines in turn"](a-pause-of-all-machines-is-taken-for-the-leaders-death.md) | broken promise | 3 | fixed |
| [A program waits for ever if a result's holders are lost after it is published, and before they save a draft](a-published-result-without-a-draft-stops-a-program-for-ever.md) | hang | 3 | fixed |
| [A replica that fetches one piece at a time is not repaired within the checker's limit](a-repair-of-one-piece-at-a-time-is-slow.md) | failed check | 3 | fixed |
| [The result's second holder asks only the maker for a piece that the maker has lost](a-second-holder-asks-only-the-maker-for-a-lost-piece.md) | broken promise | 3 | fixed |
| [A second signal kills a launcher that is ending, before it names the resume](a-second-signal-kills-a-launcher-that-is-ending.md) | broken promise | 3 | fixed |
| [A stop in `finish` left the callbacks' programs running, if the script had hundreds of children](a-stop-in-finish-misses-programs-behind-many-children.md) | broken promise | 3 | fixed |
| [The test of a ledger that takes no writes failed under a long path](a-test-of-a-full-ledger-fails-under-a-long-path.md) | broken promise | 3 | fixed |
| [A trial of a callback outlives its launcher](a-trial-outlives-its-launcher.md) | broken promise | 3 | fixed |
| [If all machines get notice and a window outlasts the grace, none is told that it may stop](a-window-that-outlasts-the-grace-gets-no-verdict.md) | failed check | 3 | fixed |
| [A worker that spun outside any callback stalled the job for ever](a-worker-that-spins-stalls-the-job-for-ever.md) | hang | 3 | fixed |
| [An evicted machine never joined again over a slow link](an-evicted-machine-never-joins-over-a-slow-link.md) | broken promise | 3 | fixed |
| [A program waited for ever if a result's only holder was lost just after it had published that](an-unconfirmed-draft-stops-a-program-for-ever.md) | hang | 3 | fixed |
| [Once all of the sample had died, nobody could outvote a coordinator that was cut off](dead-sample-cannot-outvote-a-coordinator.md) | hang | 3 | fixed |
| [A fleet that died in `finish` left a job that no later fleet would finish](equal-results-with-staged-pieces-count-as-different.md) | broken promise | 3 | fixed |
| [After a failed start, the next one removed a `ledger` that was not its own](failed-start-removes-a-later-ledger.md) | lost data | 3 | fixed |
| [After a failed start, the next one removed files that had been put inside `etcd/e0`](failed-start-removes-files-in-a-members-folder.md) | lost data | 3 | fixed |
| [After a failed start, the next one still removes a `secret` or `etcd` that is not its own](failed-start-still-removes-what-has-its-names.md) | lost data | 3 | fixed |
| [A `finish` that waited for all children never returned](finish-waits-for-the-sweeper.md) | hang | 3 | fixed |
| [All machines ignored `--from-start` if the first had missed a resume](from-start-is-ignored-by-all-if-the-first-had-been-away.md) | broken promise | 3 | fixed |
| [All machines ignored `--from-start` if none had a copy of the record](from-start-is-ignored-without-a-copy-of-the-record.md) | broken promise | 3 | fixed |
| [With only the nodes' ports open, a job got nowhere for very long](job-with-only-the-nodes-ports-open-gets-nowhere.md) | hang | 3 | fixed |
| [A job that was killed before it had written `job.json` could not be started again](killed-before-job-json-is-written.md) | broken promise | 3 | fixed |
| [A job that was killed while its etcd started could be neither run again nor resumed](killed-while-own-etcd-starts.md) | broken promise | 3 | fixed |
| [Machines never joined over a round trip of two seconds](machines-never-join-over-a-round-trip-of-two-seconds.md) | broken promise | 3 | fixed |
| [The machines outlived a launcher that was stopped while its job was published](machines-outlive-a-launcher-that-is-stopped-while-it-publishes.md) | broken promise | 3 | fixed |
| [No resume completes a job that died in `finish`, if each finds new disks](no-resume-completes-a-job-whose-refused-result-is-lost.md) | broken promise | 3 | fixed |
| [One bad machine failed the job while the disks of the others were full](one-bad-machine-fails-a-job-whose-other-disks-are-full.md) | broken promise | 3 | fixed |
| [After SIGTERM, a job on one machine said that work was lost which it had saved](one-machine-says-that-saved-work-is-lost.md) | broken promise | 3 | fixed |
| [A worker reopened the engine's own file read-only](own-file-is-reopened-as-the-programs.md) | broken promise | 3 | fixed |
| [A pause of a minute while etcd started failed the job](pause-while-etcd-starts-fails-the-job.md) | broken promise | 3 | fixed |
| [A program that a callback has started outlives a launcher that is killed](program-of-a-callback-outlives-a-killed-launcher.md) | broken promise | 3 | fixed |
| [A repair chose the same broken link for ever](repair-keeps-choosing-a-broken-link.md) | hang | 3 | fixed |
| [Repeated requests for a replica filled a slow link, and commits stopped](repeated-requests-fill-a-slow-link.md) | broken promise | 3 | fixed |
| [A resumed launcher heeded no signal while it read back the notes of all earlier commits](sharing-notes-keeps-a-launcher-from-stopping.md) | broken promise | 3 | fixed |
| [On a slow ledger, a job took nearly a minute to stop after SIGTERM](sigterm-outlasts-20-s-on-a-slow-ledger.md) | broken promise | 3 | fixed |
| [Coordinators took turns for ever if placing the blocks was slow](slow-placement-makes-coordinators-take-turns-for-ever.md) | hang | 3 | fixed |
| [A program with a static OpenMP hung in round 0](static-openmp-hangs-the-job.md) | hang | 3 | fixed |
| [`blockwork status` does not end while the ledger's disk hangs](status-waits-for-a-hung-ledger-disk.md) | broken promise | 3 | fixed |
| [The sweeper of a killed launcher killed a worker of another job](sweeper-kills-a-worker-of-another-job.md) | broken promise | 3 | fixed |
| [The sweeper's share of a script's memory was not counted](sweepers-memory-is-not-counted.md) | broken promise | 3 | fixed |
| [In a one-way partition, the role went back and forth for ever](the-role-goes-back-and-forth-in-a-one-way-partition.md) | hang | 3 | fixed |
| [In a partition of more than 16 machines, the smaller side could take the role, again and again](the-role-goes-back-and-forth-in-a-partition.md) | hang | 3 | fixed |
| [Among three large sides of a partition, the role keeps moving](the-role-keeps-moving-among-three-large-sides.md) | broken promise | 3 | fixed |
| [The simulator takes a search for lost shards for a hang](the-simulator-takes-a-search-for-lost-shards-for-a-hang.md) | hang | 3 | fixed |
| [In a partition of more than 16 machines, the smaller side can keep the role](the-smaller-side-keeps-the-role-in-a-large-job.md) | broken promise | 3 | fixed |
| [Two bad machines failed a sound job](two-bad-machines-fail-a-sound-job.md) | broken promise | 3 | fixed |
| [A new worker could outlive its launcher](worker-outlives-its-launcher.md) | broken promise | 3 | fixed |
| [A worker that /proc did not show hung the job](worker-that-proc-does-not-show-hangs-the-job.md) | hang | 3 | fixed |
| [A commit that is replaced just before the job's end stays on the disk while the output is written](a-commit-that-is-replaced-just-before-the-end-stays.md) | failed check | 4 | fixed |
| [An old commit stayed on the disk if the job ended during its upload](a-commit-whose-upload-the-end-cuts-short-stays.md) | failed check | 4 | fixed |
| [A damaged register was taken for a ledger that does not answer](a-damaged-register-is-waited-for.md) | broken promise | 4 | fixed |
| [The census said that it lacked memory, and advised less than it had](a-false-notice-about-memory.md) | wrong message | 4 | fixed |
| [Sound machines were evicted for connections that a healed partition had broken](a-healed-partition-is-blamed-on-sound-machines.md) | broken promise | 4 | fixed |
| [A job went back before its 20 s had passed, although a node had just reached the ledger](a-job-counts-as-deserted-although-a-node-has-taken-over.md) | broken promise | 4 | fixed |
| [A job stood still, and said "running", if the only machine that may work had a full disk](a-job-stands-still-if-its-only-worker-has-no-room.md) | broken promise | 4 | fixed |
| [A machine was evicted for hanging in a window that it had just finished](a-machine-is-evicted-as-it-finishes-a-long-window.md) | broken promise | 4 | fixed |
| [A job may still say that it waits for room after it has gone on](a-pause-for-room-outlasts-a-commit.md) | failed check | 4 | fixed |
| [A repair whose answer was lost waits out a congestion that has ended](a-repair-waits-out-a-congestion-that-has-ended.md) | failed check | 4 | fixed |
| [`blockwork restart` said that the job would load its input, and went to the lasting copy](a-restart-names-the-input-but-goes-to-the-copy.md) | wrong message | 4 | fixed |
| [A job whose result no store took may wait long before it tries one that has room](a-result-waits-long-for-a-disk-that-has-room.md) | lesser fault | 4 | fixed |
| [A job asked for a second machine while two new ones waited to be admitted](a-second-machine-is-asked-for-while-two-are-there.md) | wrong message | 4 | fixed |
| [A job asked for a second machine while that machine sat out its probation](a-start-waits-out-the-probation-of-its-second-machine.md) | broken promise | 4 | fixed |
| [While a job is paused, one long outage of a disk is counted several times](one-outage-of-a-disk-counts-several-times-in-a-pause.md) | lesser fault | 4 | fixed |

## The answer is the analyst's own: states, masks, axes and random numbers

| bug | kind | rank | state |
| --- | --- | --- | --- |
| [`groupby_bins` fails on a block of `apply` whose values all lie beyond the bins](groupby-bins-fails-on-a-block-beyond-the-bins.md) | broken promise | 3 | open |
| [HDF5 crashes if a large NetCDF file with text is opened beside a lazy result](hdf5-crashes-if-a-file-with-text-is-opened-twice.md) | crash | 3 | open |
| [A merged value that a loop carries at the end of a list keeps its first value](a-merge-that-is-carried-at-the-end-of-a-list-is-stale.md) | wrong answer | 4 | no fix is possible |
| [`combine=operator.add` kept only the years that all blocks had](a-combining-function-drops-labels.md) | wrong answer | 1 | fixed |
| [A step of Dask that was named `transpose` was left out](a-dask-step-named-transpose-is-skipped.md) | wrong answer | 1 | fixed |
| [A death changes the last digits of sums over an array whose axes were moved](a-death-changes-the-bits-of-a-transposed-state.md) | wrong answer | 1 | fixed |
| [A generator in `self.rng` gives every worker the same numbers](a-generator-in-an-object-repeats-on-every-worker.md) | wrong answer | 1 | fixed |
| [A halo of `apply` reached across a hole](a-halo-of-apply-reaches-across-a-hole.md) | wrong answer | 1 | fixed |
| [A job pairs the north of one field with the south of another](a-job-reads-a-reversed-field-upside-down.md) | wrong answer | 1 | fixed |
| [A pool gives several jobs the same random numbers](a-pool-repeats-random-numbers.md) | wrong answer | 1 | fixed |
| [A result keeps the valid range of its input](a-result-keeps-the-valid-range-of-its-input.md) | wrong answer | 1 | fixed |
| [A task that two variables share ran once for each](a-shared-task-runs-for-each-variable.md) | wrong answer | 1 | fixed |
| [`apply` ignored `periodic` on a dimension without a depth](apply-ignores-periodic-without-a-depth.md) | wrong answer | 1 | fixed |
| [`apply` inherits the fill value of its input](apply-inherits-the-fill-value-of-its-input.md) | wrong answer | 1 | fixed |
| [Blocks add to one object of the script, so the answer depends on the workers](blocks-share-an-object-of-the-script.md) | wrong answer | 1 | fixed |
| [A C++ state loses fields in a recovery](cpp-state-is-saved-in-part.md) | wrong answer | 1 | fixed |
| [Two DataFrames in one state overwrite each other](dataframes-in-a-state-overwrite-each-other.md) | wrong answer | 1 | fixed |
| [Gathered masked arrays lose their masks](gather-drops-the-mask.md) | wrong answer | 1 | fixed |
| [A gathered DataFrame loses its index](gather-renumbers-the-rows.md) | wrong answer | 1 | fixed |
| [Halos, ghosts and labels take the north fold for an edge](halos-and-labels-take-the-north-fold-for-an-edge.md) | wrong answer | 1 | fixed |
| [Tracks jump over a gap, or rows come twice, if labelling skips or repeats a window](label-is-wrong-if-not-run-once-in-each-window.md) | wrong answer | 1 | fixed |
| [With too little `depth`, `map_overlap` was wrong at the seam of a periodic dimension that was not divided](map-overlap-is-wrong-at-the-seam-of-a-whole-dimension.md) | wrong answer | 1 | fixed |
| [A masked array of 64-bit integers is rounded, even if nothing is masked](masked-integers-are-rounded.md) | wrong answer | 1 | fixed |
| [`bw.reduce` of a netCDF4 variable counts its fill values](netcdf4-variable-loses-its-land.md) | wrong answer | 1 | fixed |
| [A task that changed its chunk changed another variable](one-variable-overwrites-another.md) | wrong answer | 1 | fixed |
| [`periodic="lon"` wraps every axis](periodic-lon-wraps-every-axis.md) | wrong answer | 1 | fixed |
| [In a loop, `job.quantile` gives the quantile of iteration 0 every time](quantile-step-sees-the-wrong-iteration.md) | wrong answer | 1 | fixed |
| [A function that gives cells to `write_field` draws the same numbers on every worker](workers-draw-the-same-random-numbers.md) | wrong answer | 1 | fixed |
| [A Dataset in cm/s that was loaded or chunked had another catalog than its files](a-copy-converts-centimetres-unlike-its-files.md) | wrong answer | 2 | fixed |
| [`apply` weighted a frequency by gaps that it counts](a-frequency-is-weighted-by-gaps-that-it-counts.md) | wrong answer | 2 | fixed |
| [A long lazy formula takes several times `--memory`](a-long-formula-outgrows-the-memory.md) | crash | 2 | fixed |
| [`apply` weighted the mean of a box by gaps outside it](a-mean-of-a-box-is-weighted-by-gaps-outside-it.md) | wrong answer | 2 | fixed |
| [`apply` weighted the mean of some days by all the days of their block](a-mean-of-some-days-is-weighted-by-all-of-a-block.md) | wrong answer | 2 | fixed |
| [A merged value that a tuple or a helper carries keeps its first value](a-merge-that-a-tuple-or-a-helper-carries-is-stale.md) | wrong answer | 2 | fixed |
| [A merged value that a loop carries keeps its first value](a-merge-that-is-carried-around-a-loop-is-stale.md) | wrong answer | 2 | fixed |
| [A block that gives NaN hides the maximum](a-nan-hides-the-maximum.md) | wrong answer | 2 | fixed |
| [A file that the script had just written was refused as replaced](a-new-file-is-refused-as-replaced.md) | broken promise | 2 | fixed |
| [After a reduction by Dask, masked land counted as 0 or as its fill value](a-reduction-by-dask-loses-the-mask.md) | wrong answer | 2 | fixed |
| [A job over a filter that was applied many times never starts](a-repeated-lazy-filter-never-starts.md) | hang | 2 | fixed |
| [A lazy float32 field was refused after `interp` and then `shift`, `pad` or `concat`](a-shifted-interpolation-is-refused.md) | broken promise | 2 | fixed |
| [A task of Dask that changes its argument was applied to the same cells several times](a-task-that-changes-its-argument-is-applied-again.md) | wrong answer | 2 | fixed |
| [`advect` checked the units of only u and x](advect-checks-only-u-and-x.md) | wrong answer | 2 | fixed |
| [On a plane, `advect` ignored the unit of time of a velocity](advect-takes-metres-a-day-for-metres-a-second.md) | wrong answer | 2 | fixed |
| [Particles hardly move along a dimension named "longshore"](advect-takes-metres-for-degrees.md) | wrong answer | 2 | fixed |
| [An anomaly by `groupby` failed if flox was installed](an-anomaly-by-groupby-fails-with-flox.md) | crash | 2 | fixed |
| [An append of a Dataset with time bounds fails](an-append-of-a-dataset-with-time-bounds-fails.md) | crash | 2 | fixed |
| [An append refuses what the first call took](an-append-refuses-what-the-first-call-took.md) | broken promise | 2 | fixed |
| [A copy of an undecoded Dataset lost its coordinates, and its eddies moved](an-undecoded-copy-loses-its-coordinates.md) | wrong answer | 2 | fixed |
| [`apply` gave wrong derivatives at the seam](apply-gives-wrong-derivatives-at-the-seam.md) | wrong answer | 2 | fixed |
| [`apply` refused a periodic derivative on longitudes in float32](apply-refuses-periodic-float32-longitudes.md) | broken promise | 2 | fixed |
| [`apply` summed durations to NaT](apply-sums-durations-to-nat.md) | wrong answer | 2 | fixed |
| [A lazy field from `apply_ufunc` is loaded whole into the script](apply-ufunc-is-computed-whole-in-the-script.md) | crash | 2 | fixed |
| [Some workers transpose the grid](blocks-learn-different-axes.md) | wrong answer | 2 | fixed |
| [Blocks shared a record, or a strided view, of the script's array](blocks-share-a-record-of-the-script.md) | wrong answer | 2 | fixed |
| [A Dataset in cm/s was refused although each of its stores had both velocities](centimetres-from-whole-stores-are-refused.md) | broken promise | 2 | fixed |
| [A DataArray in a state was written and reduced by position](dataarray-in-a-state-is-written-transposed.md) | wrong answer | 2 | fixed |
| [`map_overlap` missed seams in density if land was 0, or another field was float32](depth-check-is-blind-on-density-beside-land.md) | wrong answer | 2 | fixed |
| [`map_overlap` took seams in float64 density for rounding](depth-check-is-blind-on-density.md) | wrong answer | 2 | fixed |
| [`map_overlap` took the rounding of a function's own weights for too little depth](depth-check-refuses-the-rounding-of-weights.md) | broken promise | 2 | fixed |
| [One C++ job's result answers for another job's gather](gather-of-another-job-is-answered.md) | wrong answer | 2 | fixed |
| [`gather` renumbered the keys of groups that count from 0](gather-renumbers-keys-that-count-from-0.md) | wrong answer | 2 | fixed |
| [The generators of an ensemble gave each worker the same numbers, if they were as many as the blocks](generators-of-members-repeat.md) | wrong answer | 2 | fixed |
| [The ghosts of v cross the north fold like those of u](ghosts-of-v-cross-the-fold-like-those-of-u.md) | wrong answer | 2 | fixed |
| [A float32 field with an `interp` anywhere in its graph was compared as float64](interp-in-the-graph-moves-a-threshold.md) | wrong answer | 2 | fixed |
| [Any call refused a lazy float32 field after `interp`](interp-of-float32-is-refused.md) | broken promise | 2 | fixed |
| [`job.label` selects other cells than NumPy does](label-step-rounds-its-bound.md) | wrong answer | 2 | fixed |
| [Labelling rounds integers beyond 2^53](large-integers-are-rounded.md) | wrong answer | 2 | fixed |
| [A lazy field's cells were cast to the type that it only declared](lazy-cells-are-cast-to-the-declared-type.md) | wrong answer | 2 | fixed |
| [`map_overlap` drops the time zone](map-overlap-drops-the-time-zone.md) | broken promise | 2 | fixed |
| [`map_overlap` passed an interpolation across a gap that was longer than a block](map-overlap-leaves-a-long-gap-unfilled.md) | wrong answer | 2 | fixed |
| [`map_overlap` passes a function that reaches far beyond a block in only a few places](map-overlap-misses-a-long-reach-in-few-places.md) | wrong answer | 2 | fixed |
| [`map_overlap` passes a function that looks too far only in some blocks](map-overlap-misses-too-little-depth.md) | wrong answer | 2 | fixed |
| [Numbers whose units are "days since" come back as dates](numbers-come-back-from-an-output-as-dates.md) | wrong answer | 2 | fixed |
| [`open_labels` gave another day's labels for times that were not decoded](open-labels-gives-another-day-for-undecoded-times.md) | wrong answer | 2 | fixed |
| [`open_labels` misplaced eddies if the nominal axes of a bent grid were sorted](open-labels-misplaces-eddies-on-sorted-nominal-axes.md) | wrong answer | 2 | fixed |
| [A packed variable of netCDF4 was rounded to float32 in a step](packed-netcdf4-variable-is-rounded.md) | wrong answer | 2 | fixed |
| [The quantiles 0 and 1 are NaN where the extreme is infinite](quantile-0-and-1-are-nan-beside-infinity.md) | wrong answer | 2 | fixed |
| [`reduce` of a Dataset by its own variable failed after the job](reduce-by-a-datasets-own-variable-fails.md) | crash | 2 | fixed |
| [`bw.reduce` keeps cells that xarray drops](reduce-keeps-cells-that-are-in-no-group.md) | wrong answer | 2 | fixed |
| [`reduce` matched groups to a variable of `bw.open` by position](reduce-of-an-opened-variable-takes-by-upside-down.md) | wrong answer | 2 | fixed |
| [A reversed `measure` or `by` passed if a callback read the field](reversed-measure-or-groups-pass-in-own-plan.md) | wrong answer | 2 | fixed |
| [`run` raised if a callback could reach a dead proxy or a closed file](search-of-callbacks-crashes-run.md) | crash | 2 | fixed |
| [Generators that were spawned in a callback repeated on every worker](spawned-generators-repeat.md) | wrong answer | 2 | fixed |
| [After `import blockwork`, conda's Python cannot import `ssl` or netCDF4](the-import-hides-condas-openssl.md) | crash | 2 | fixed |
| [The library's calls join cells across a hole in 2-D coordinates](the-librarys-calls-join-cells-across-a-hole-in-2d-coordinates.md) | wrong answer | 2 | fixed |
| [A reader that is not safe for threads ran on many, although the script had turned them off](the-scripts-scheduler-is-ignored.md) | wrong answer | 2 | fixed |
| [`job.top` of an array in the state rounds integers beyond 2^53](top-of-a-state-rounds-large-integers.md) | wrong answer | 2 | fixed |
| [The tracks of `bw.label` crossed gaps in dates that are text](tracks-of-labels-cross-gaps-in-dates-that-are-text.md) | wrong answer | 2 | fixed |
| [A variable of netCDF4 or Zarr was matched to a field whose dates ran the other way](a-bare-variable-is-matched-against-the-order-of-dates.md) | wrong answer | 3 | fixed |
| [A chunk that is larger than Dask says is cut](a-chunk-that-is-larger-than-dask-says-is-cut.md) | wrong answer | 3 | fixed |
| [In C++, the library read freed memory if a callback returned a `const Array`](a-const-array-from-a-callback-dangles.md) | wrong answer | 3 | fixed |
| [A copy of a merge's handle follows `update`](a-copy-of-a-merge-follows-its-update.md) | wrong answer | 3 | fixed |
| [A script crashed or hung if it had dropped an open Dataset of netCDF4](a-dropped-netcdf-file-is-closed-on-another-thread.md) | crash | 3 | fixed |
| [`apply` weighted a frequency by gaps that it counts, if the function masked the land again](a-frequency-with-masked-land-is-weighted-by-gaps.md) | wrong answer | 3 | fixed |
| [A `bw.Job` that its own callbacks name is never freed](a-job-that-its-callbacks-name-is-never-freed.md) | lesser fault | 3 | fixed |
| [Fields were matched upside down if their 1-D latitude was no index](a-latitude-that-is-no-index-is-matched-upside-down.md) | wrong answer | 3 | fixed |
| [A merge of arrays in days cut off hours](a-merge-of-arrays-truncates-durations.md) | wrong answer | 3 | fixed |
| [A NaN that a function of `apply` put into a bin was skipped](a-nan-that-a-function-puts-into-a-bin-is-skipped.md) | wrong answer | 3 | fixed |
| [A one-way `Links::by_rule` without `sources_of` aborts the workers](a-one-way-rule-without-sources-aborts-the-workers.md) | crash | 3 | fixed |
| [With a .nc or .zarr output, the date that `bw.census` returned was a second early, or missing](a-returned-date-is-a-second-early.md) | wrong answer | 3 | fixed |
| [A second append of times with a time zone fails](a-second-append-of-times-with-a-zone-fails.md) | lesser fault | 3 | fixed |
| [A shared object stayed in a state if it had the address of an earlier one](a-shared-object-is-excused-by-its-address.md) | wrong answer | 3 | fixed |
| [A sliding job could fail for a variable that its callbacks named but never read](a-sliding-job-is-refused-for-a-variable-that-it-does-not-read.md) | lesser fault | 3 | fixed |
| [A sorted tile got its answer upside down, and one with ghosts was still written so](a-sorted-tile-gets-its-answer-upside-down.md) | wrong answer | 3 | fixed |
| [A tile sorted by dates in a model's calendar was misplaced on a grid from `bw.open`](a-sorted-tile-in-a-models-calendar-is-misplaced.md) | wrong answer | 3 | fixed |
| [A DataArray that a callback had sorted was written upside down](a-sorted-tile-is-written-upside-down.md) | wrong answer | 3 | fixed |
| [A sorted tile was misplaced if its dates fell between whole seconds](a-sorted-tile-with-dates-between-seconds-is-misplaced.md) | wrong answer | 3 | fixed |
| [Staggered fields were refused if their maps had an axis of time among the last two](a-staggered-section-is-refused.md) | broken promise | 3 | fixed |
| [A task of Dask that changes a large array, or one that its function holds, is applied again](a-task-that-changes-a-large-or-hidden-array-is-applied-again.md) | wrong answer | 3 | fixed |
| [A variable that a callback takes from a container gets the north fold of another](a-variable-in-a-container-gets-the-fold-of-another.md) | wrong answer | 3 | fixed |
| [Blocks shared the script's array if numba or ctypes had made a view of it](a-view-from-numba-is-shared.md) | wrong answer | 3 | fixed |
| [In a model's calendar, `advect` ignored the time zone of `start` and `end`](advect-ignores-a-time-zone.md) | wrong answer | 3 | fixed |
| [`advect` moved particles whose positions were masked](advect-moves-masked-particles.md) | wrong answer | 3 | fixed |
| [`advect` refused degrees near the equator if their `units` still said radians](advect-refuses-degrees-near-the-equator.md) | broken promise | 3 | fixed |
| [`advect` swapped the axes of a flow that was stored as `(xC, yC)`](advect-swaps-axes-named-xc-and-yc.md) | wrong answer | 3 | fixed |
| [`advect` swapped the axes of a section that was stored as `(zC, yC)`](advect-swaps-the-axes-of-a-vertical-section.md) | wrong answer | 3 | fixed |
| [`advect` took radians for degrees](advect-takes-radians-for-degrees.md) | wrong answer | 3 | fixed |
| [An append fails on flags of one character](an-append-fails-on-flags-of-one-character.md) | crash | 3 | fixed |
| [An array that nothing places gets the north fold of another](an-array-that-nothing-places-gets-the-fold-of-another.md) | wrong answer | 3 | fixed |
| [The library's calls matched variables of netCDF4, and arrays of NumPy, by their leading axes](bare-arrays-are-matched-by-their-leading-axes.md) | wrong answer | 3 | fixed |
| [A variable of netCDF4 or Zarr was matched to a field whose axis ran the other way](bare-variables-are-matched-upside-down.md) | wrong answer | 3 | fixed |
| [With windows, the last digits of `job.reduce` depended on the workers although `blocks` was given](bits-depend-on-workers-despite-fixed-blocks.md) | broken promise | 3 | fixed |
| [Blocks shared a view of the script's `array.array`](blocks-share-a-view-of-a-standard-array.md) | wrong answer | 3 | fixed |
| [Blocks shared the script's array if they took it by `np.from_dlpack`](blocks-share-an-array-from-dlpack.md) | wrong answer | 3 | fixed |
| [`--check` failed on a merge that follows a `merge_along` to the first block](check-fails-a-merge-after-a-merge-along.md) | broken promise | 3 | fixed |
| [`--check` fails the library's own standard deviation](check-fails-the-librarys-own-deviation.md) | broken promise | 3 | fixed |
| [`chunks` fails if a coordinate has other chunks than its field](chunks-fails-if-a-coordinate-has-other-chunks.md) | crash | 3 | fixed |
| [`compute` writes the unmasked land of a smaller variable as sea](compute-writes-the-unmasked-land-of-a-smaller-variable.md) | wrong answer | 3 | fixed |
| [The copies for the tasks of Dask took much memory](copies-for-tasks-of-dask-take-much-memory.md) | broken promise | 3 | fixed |
| [`reduce` counts 0 in a group without cells, where xarray gives NaN](count-of-a-group-without-cells-differs-from-xarrays.md) | broken promise | 3 | fixed |
| [In C++, the library matched two fields although one was reversed or transposed](cpp-fields-are-matched-upside-down.md) | wrong answer | 3 | fixed |
| [In C++, two fields from different files were refused if a coordinate held text](cpp-fields-with-a-coordinate-of-text-are-refused.md) | broken promise | 3 | fixed |
| [In C++, the library rounded a series to float32 if its first file was float32](cpp-series-is-rounded-to-its-first-file.md) | wrong answer | 3 | fixed |
| [A Dask array over a variable of netCDF4 sometimes crashed the script](dask-over-netcdf4-crashes-the-script.md) | crash | 3 | fixed |
| [A reversed tile is still misplaced if its dates lie between seconds, and fall or precede the file's epoch](dates-between-seconds-are-still-compared-as-text.md) | wrong answer | 3 | fixed |
| [`map_overlap` takes the rounding of a float32 kernel, on doubles with an offset, for too little depth](depth-check-refuses-a-float32-kernel-on-doubles.md) | broken promise | 3 | fixed |
| [Every block seeded the generators of all, if it took its own by position or from a DataArray](every-block-seeds-the-generators-of-all.md) | broken promise | 3 | fixed |
| [A lone extreme of float16 could not be written to NetCDF](float16-extreme-cannot-be-written-to-netcdf.md) | crash | 3 | fixed |
| [A gather that reads the plan's last merge fails the job at its end](gather-cannot-read-the-last-merge.md) | broken promise | 3 | fixed |
| [A generator in a column of pandas gave every worker the same numbers](generators-in-a-table-repeat.md) | wrong answer | 3 | fixed |
| [`groupby_bins` failed on a block of `apply` that is all land](groupby-bins-fails-on-a-block-of-land.md) | broken promise | 3 | fixed |
| [Two fields whose latitudes were a level of a stacked index raised a TypeError](latitudes-of-a-stacked-index-raise-a-type-error.md) | crash | 3 | fixed |
| [Latitudes that are no index were read whole, however long](long-latitudes-are-read-whole-to-compare-them.md) | broken promise | 3 | fixed |
| [Long latitudes in another order were matched by position](long-latitudes-in-another-order-are-matched-by-position.md) | wrong answer | 3 | fixed |
| [Fields of a curvilinear grid were paired although their longitudes and latitudes differed](maps-of-coordinates-are-not-compared.md) | broken promise | 3 | fixed |
| [Fields of one grid were refused if a map had a fill value for tiles of land](maps-with-a-fill-value-are-refused.md) | broken promise | 3 | fixed |
| [`measure` refuses a field whose latitudes fall](measure-refuses-falling-latitudes.md) | broken promise | 3 | fixed |
| [`apply` refused monthly sums if a climatology was a second field](monthly-sums-are-refused-beside-a-climatology.md) | broken promise | 3 | fixed |
| [One drifter's jump is taken for a hole in a grid](one-drifters-jump-is-taken-for-a-hole.md) | wrong answer | 3 | fixed |
| [The polarity of an eddy that is symmetric about the equator depends on the blocks](polarity-on-the-equator-depends-on-the-blocks.md) | broken promise | 3 | fixed |
| [Random numbers in the `combine` or `finish` of a merge of arrays differed from run to run](random-numbers-in-a-merge-of-arrays-differ-between-runs.md) | broken promise | 3 | fixed |
| [Random numbers in a merge's `combine` differed from run to run](random-numbers-in-combine-differ-between-runs.md) | broken promise | 3 | fixed |
| [`reduce` and `map_overlap` drop the packing of stored numbers](reduce-and-map-overlap-drop-the-packing-of-stored-numbers.md) | wrong answer | 3 | fixed |
| [`reduce` left out the variable that it put into bins](reduce-drops-the-variable-that-it-bins-by.md) | wrong answer | 3 | fixed |
| [`reduce` refused seasons that share a month](reduce-refuses-seasons-that-overlap.md) | broken promise | 3 | fixed |
| [`reduce` repeated an unreduced variable along the quantiles](reduce-repeats-a-variable-along-the-quantiles.md) | lesser fault | 3 | fixed |
| [`reduce` took a map of groups upside down on a curvilinear grid](reduce-takes-curvilinear-groups-upside-down.md) | wrong answer | 3 | fixed |
| [`ndarray.resize` on an array of the state fails after a commit or a death](resize-in-place-fails-by-the-timing-of-commits.md) | broken promise | 3 | fixed |
| [The search of a state did not end on tuples that hold one another](search-of-a-state-never-ends-on-nested-tuples.md) | hang | 3 | fixed |
| [A coordinate of text from Zarr 3 could not be written again](text-coordinate-of-zarr-fails-any-output.md) | crash | 3 | fixed |
| [The check of a periodic seam refused right functions, and could take gigabytes](the-check-of-a-seam-refuses-right-functions.md) | broken promise | 3 | fixed |
| [Two of many blocks drew the same numbers from NumPy's global generator](two-of-many-blocks-draw-the-same-numbers.md) | wrong answer | 3 | fixed |
| [A lazy result decoded coordinates that had gone in as numbers](undecoded-times-break-the-lazy-result.md) | broken promise | 3 | fixed |
| [A step held the 2-D coordinates of every DataArray in a callback's list](a-list-of-days-loads-all-their-maps.md) | broken promise | 4 | fixed |
| [The census read a renamed variable whose files had different units](a-renamed-variable-is-read-in-mixed-units.md) | wrong answer | 4 | fixed |
| [A returned map of dates was a second early, and had the epoch for NaT](a-returned-map-of-dates-loses-its-gaps.md) | wrong answer | 4 | fixed |
| [The census of a slice measured a variable whose files had different units](a-slice-measures-a-variable-in-mixed-units.md) | wrong answer | 4 | fixed |
| [An append returned dates a few hundred nanoseconds off](an-append-returns-dates-a-few-nanoseconds-off.md) | lesser fault | 4 | fixed |
| [`apply` raised errors of pandas as it matched labels](apply-raises-errors-of-pandas-as-it-matches-labels.md) | crash | 4 | fixed |
| [`apply` turned falling latitudes over as it joined them](apply-turns-falling-labels-over.md) | lesser fault | 4 | fixed |
| [`Job.label` of an array in the state took the north fold of another variable](label-by-name-takes-the-fold-of-another-variable.md) | wrong answer | 4 | fixed |
| [`Job.label` had no remedy if its callback's file had variables on other points](label-is-refused-for-the-other-points-of-a-file.md) | broken promise | 4 | fixed |
| [Among fewer than eight drifters, the jump of one makes a hole](one-of-a-few-drifters-makes-a-hole.md) | wrong answer | 4 | fixed |
| [`open_labels` fails on modern dates that count from an early epoch](open-labels-fails-on-an-early-epoch.md) | broken promise | 4 | fixed |
| [`bw.tracks` fails on times that xarray cannot decode](tracks-fails-on-times-that-xarray-cannot-decode.md) | broken promise | 4 | fixed |
| [The census measured a masked variable whose files had different units](a-masked-variable-is-measured-in-mixed-units.md) | wrong answer | 5 | fixed |
| [`reduce` named its groups `time.month`, and not `month`](reduce-names-its-groups-time-month.md) | lesser fault | 5 | fixed |

## Others

| bug | kind | rank | state |
| --- | --- | --- | --- |
| [What each worker keeps for itself can take a machine beyond its `--memory`](what-each-worker-keeps-for-itself-can-exceed-the-memory.md) | broken promise | 3 | open |
| [A change of the record has no line in the log if its answer was lost and another followed at once](a-change-of-the-record-may-have-no-line-in-the-log.md) | lesser fault | 4 | open |
| [The report showed a hung machine as busy](report-shows-a-hung-machine-as-busy.md) | broken promise | 1 | fixed |
| [A sliding job took 800 MB under `--memory 300M`](a-sliding-job-ignores-its-memory-limit.md) | broken promise | 2 | fixed |
| [A sliding job kept whole windows that it had dropped, and ran more at a time than fitted](a-small-seam-keeps-its-whole-window.md) | broken promise | 2 | fixed |
| [Messages and the values of a scan took a machine to several times its `--memory`](messages-take-a-machine-beyond-its-memory.md) | broken promise | 2 | fixed |
| [`make test` starves its own timed tests on a crowded host](compilers-starve-the-timed-tests.md) | broken promise | 3 | fixed |
| [Readers of remote input could take a machine beyond its `--memory`](remote-readers-take-a-machine-beyond-its-memory.md) | broken promise | 3 | fixed |
| [`--map` took a census beyond its `--memory`](the-map-takes-a-census-beyond-its-memory.md) | lesser fault | 3 | fixed |
| [A seed with outputs ran differently under another compiler](a-seed-runs-differently-under-another-compiler.md) | failed check | 5 | fixed |
