# Findings about output that had no reproducer

2027-01-06

The reviewers of c3405da saw these once, or only by reading.

| finding | what became of it |
| --- | --- |
| A CSV that was edited and became shorter is replaced. | [Fixed](../bugs/edited-outputs-are-destroyed.md). |
| A bucket refuses machines that start together. | [Fixed](../bugs/machines-that-start-together-are-refused-by-the-bucket.md). |
| A job with 365 NetCDF outputs says "Permission denied". | [Fixed](../bugs/many-outputs-run-out-of-descriptors.md). |
| Keys that may not list uploads fail a job only at its end. | [Fixed](../bugs/keys-that-cannot-list-uploads-fail-late.md). |
| Whatever is renamed to a store's name just after the check is deleted. | [Fixed](../bugs/folder-that-takes-a-stores-name-is-deleted.md). |
| A download joins two versions of an object. | [Fixed](../bugs/lazy-netcdf-result-shows-a-later-jobs-cells.md). |
| After a slow `finish`, `run()` returns on both holders. | [Fixed](../bugs/slow-finish-has-its-output-published-again.md): it returns only where the job was recorded as done. No test of its own shows that. |
| A resume makes a store in a bucket unreadable while it publishes it again. | Fixed: a store that already is what the writer would make is left alone. See `test_a_resume_leaves_a_store_alone_that_its_dead_writer_had_published`. |
| While a store is replaced, there is neither the old one nor the new. | [Fixed in a bucket](../bugs/failed-job-destroys-the-earlier-store-in-a-bucket.md), for readers of consolidated metadata. On NFS, which cannot exchange two names, it holds between two renames, and a resume completes the second. |
| A job aborts any unfinished upload to its key, also one that no job began. | No bug. Completed later, that upload would replace the output, and a dead job's cannot be told from another program's. Its sender gets an error, and nothing that was stored is lost. |
| Of two jobs that write one path at once, the last wins, and both exit with 0. | No bug for one output: it is what one job after the other gives. Two jobs with several outputs [could leave some of each](../bugs/two-jobs-mix-their-outputs.md). |
| A killed launcher leaves the staging area of a map, or a NetCDF file under `$TMPDIR`. | The first is cleared by the job's next writer of that map. The second stays, and only takes up room. |
| A CSV in a bucket cannot exceed 83 GB. | No bug: it fails, and names Zarr as the remedy. |
| If neither holder can write, the other machines exit with 0. | It belongs to the group `commits`, as "machines name the wrong writer". |
