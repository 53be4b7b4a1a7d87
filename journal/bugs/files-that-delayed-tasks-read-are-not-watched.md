# Files that tasks of `dask.delayed` read were not watched during a job

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Superseded.** The code that this page describes has been deleted, since [saved work now belongs to one launch](../launches.md).

**Found by.** A reviewer of the clients.

**How it showed.** A field was stacked from delayed reads of a file, which was corrected during `bw.map_overlap`. The output had old and new cells, with status 0.

**Cause.** The graph does not say which files its functions open. Workers noted them as dependencies, but those are compared only before saved work is used.

**Fix.** If a job's graphs have other roots than opened arrays, each file that is opened while Dask computes is stamped: in the workers, for a mean before the job, and for the census's copy. The workers of a host share one log,
which outlives each of them. Once all blocks have read, every worker stamps the files again. Two stamps of one file refuse the job before its output is published, unless a task has written that file.
All hosts learn of the change before one raises it: at first only the finder did, which was quarantined for that, and the other finished the job. See `_task_files.py`.

**Test.** `test_changed_input.py::test_a_file_that_is_rewritten_during_a_job_is_never_read_by_any_route` and the five that follow it; `test_resuming_on_nodes.py::test_a_file_that_tasks_have_read_is_not_mixed_with_its_successor`

**Review.** A reviewer had tasks write logs, caches and scratch files in 13 ways, each in a job, for a mean and for the census's copy. [Eight ways were refused](scratch-files-of-tasks-are-refused-as-changed.md) in at least one of those,
and [what programs read for a mean](the-script-does-not-see-what-its-tasks-programs-read.md) was not watched. On two separate machines, a job with a log, a cache and a scratch file outlived either one, and a change to one machine's own copy was refused on both.

**Cost.** Three more merges and a condition for such a job, and a `stat` of each file by each worker. A file that grows is refused as one that changes is; so is a shared cache that one host only reads while tasks on another rewrite it.
`job.leave_out_of_fingerprint` passes over such a file. What only a lost host had read [was forgotten](a-file-that-only-a-lost-hosts-tasks-read-is-not-watched.md).
