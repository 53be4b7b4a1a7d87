# A stalled writer of a dropped start replaced the output

Group: scripts. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer. It broke promises 6 and 78.

**How it showed.** On nodes with `--jobs-dir`, a machine was paused as it was about to publish a script's second job. A setting was changed, and `resume --from-start` on the other machine published the new output and exited with 0.
The first machine woke, and replaced that with the old output. So it was with NetCDF, with Zarr, and with the small result of `bw.reduce`. One that was paused in `finish`, or after the last job, ran the script's end on the old results.
A first job was not affected, with or without `--jobs-dir`.

**Cause.** A later job has a new ledger in each start, and its staging areas are named after that. So the old writer still held its role, and the new one never saw its attempt. Nor did a machine ever ask whether its start was still the latest.

**Fix.** A writer notes its job in the start's folder, and once its attempt exists it checks that no later start has begun. The launchers of a later start fence the attempts of the jobs that are noted, for each output, and for the files that `finish` writes.
So either the check fails, or the attempt is found. A machine also makes that check before each job, while it waits, and before it leads, and `LeaderGuard` makes it for a leader that wakes. It then exits with 1.
When it came back to join, it was refused for the changed setting, by its notes of the dropped start. Those no longer count for a job that the new start has finished.

**Limits.** What `finish` writes by other means than Blockwork's cannot be fenced, as after any takeover. If `--jobs-dir` has no room even for an empty file, only the check is left.

**Test.** `test_publishing.py::test_a_stalled_machine_of_a_dropped_start_replaces_nothing`

**Cost.** An empty file for each launcher while it publishes, and one more look into `--jobs-dir` in each poll. A machine that was stalled during a `--from-start` must be started again, even if that was in the first job.

**Review.** The five tests fail without the fix. With a Zarr store and a NetCDF file in a bucket, the writer was held at each of up to seven requests for the output, which the store then carried out late: the new output stayed.
The pieces that the dropped start had staged in the bucket stay too. A C++ program that stalled within `write_by_rename`, in either of two jobs, replaced nothing, though it may say only "cannot write". A machine that woke in the middle of the new start's first job joined it, which led to [a wrong answer](a-machine-that-wakes-in-a-later-start-loses-its-notes.md) that is fixed.
Under Slurm, a `--from-start` that was requeued in its second job went on from that job's commit. If the ledger was lost as well, [the old output did come back](a-stalled-writer-of-a-lost-ledger-replaces-the-output.md), which is fixed.
