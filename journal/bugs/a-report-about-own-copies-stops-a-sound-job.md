# One machine's report stops a sound job if each has its own copy of a large file that callbacks read

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The developer of [the fix by which machines examine a report](one-machines-view-stops-a-sound-job.md), of which this is the rest.

**How it showed.** A machine returns to a Python job with another environment, and is rightly refused. The other compares its notes, finds that a file of over 1 MB has another time, and stops with status 2 too. The saved work is kept.

**Cause.** Such a file is noted by its size and time, and the times of two copies differ.

**Attempts.** None can work with those notes. A copy with another time looks just like a shared file that was edited before this machine first read it, and to go on from that would mix old and new.
So on separate machines each worker now hashes such files when a callback first reads them, up to 256 MB in all. That mends it for masks, weights and tables.
It is left for larger ones. Hashing runs at about 2 GB/s from memory, but a worker that takes one slice from each of a model's files would have to read all 3 TB. A hash of parts would pass an edit, and hashing only for a report would delay the report while the others go on.

**Fix.** [Saved work now belongs to one launch](../launches.md): machines report no changes. One that returns holds replicas, and the others go on.

**Test.** `test_identity.py::test_a_machine_that_returns_with_other_values_holds_replicas_and_gives_no_result`.

**Review.** A reviewer turned the hashing of copies off. The case of 8 MB then fails, as does `test_resuming_on_nodes.py::test_an_unchanged_job_passes_with_the_users_word`. Their sleep only makes the files old enough, so a slow host does no harm.

**Cost.** On separate machines, each worker reads up to 256 MB more in each launch of a job: 0.1 s from memory.
