# A pool reads a store in the client's memory as empty

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** A Zarr store in fsspec's `memory://` summed to 0 in place of 100.

**Cause.** Its pickle holds no files, and Zarr reads an absent chunk as the fill value.

**Fix.** Such a file system is refused before the job is sent.

**Test.** `test_one_answer.py::test_a_store_in_the_clients_memory_is_not_read_as_empty`.

**Cost.** None.
