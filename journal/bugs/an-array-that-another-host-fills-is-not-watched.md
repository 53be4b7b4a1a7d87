# A Zarr array could change unseen if another host filled a part of it

Group: input. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** The author of [the fix for arrays that another host fills](an-array-that-another-host-fills-is-refused.md), as its limit.

**How it showed.** One of two separate machines wrote a chunk of an array. The other read a second chunk before and after another program had rewritten it, and the job ended with status 0.
So did a job on one machine that only set an attribute of the array.

**Cause.** Hosts told each other only which arrays and declared paths they had written to, and passed over all of those. Any write of metadata counted as one of every chunk.

**Fix.** In the last step each host names the files that it has seen change, and each strikes out those that it wrote. The job is refused if any is left.
A write of metadata stands for all chunks only if the array had none just before, and so is being made anew.

**Test.** `test_scratch_on_nodes.py::test_but_a_chunk_that_it_does_not_fill_may_not_change`; `test_changed_input.py::test_an_array_that_callbacks_name_may_not_change` and `test_changed_input.py::test_a_job_may_fill_scratch_and_read_it_through_a_death`

**Review.** A reviewer read the four merges for a host that is lost between them, and found no fault. On two separate machines, [a chunk that one deletes](a-chunk-that-another-host-deletes-is-taken-for-a-change.md) is still refused by the other.

**Cost.** One more merge in that step. Two of its merges carry the path of each chunk that one host has read and another has then written.
