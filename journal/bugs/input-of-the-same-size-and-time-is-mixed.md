# A corrected file with its old size and time was mixed with the old one

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** It happened in a resume, and between machines' copies.

**Cause.** A stamp was only a size and a time of modification.

**Fix.** A stamp has a version: the inode and its time of change, or for a machine's own copy a hash of the contents. [The design](../changed-input.md#stamps-that-cannot-be-put-back).

**Test.** `test_missing_input.py::test_a_file_that_gets_its_size_and_time_back_is_refused[True]`, `test_copies_are_compared_by_their_contents`

**Review.** A reviewer rewrote a cell of a NetCDF file and of a chunk during a job, and put the time back. Their folder, and a link to it, were also exchanged after `bw.open`. Each was refused.

**Cost.** Moving, linking or `chmod` of an input file fails a running job, and its resume. In a job of several hosts, input on a file system that is not known to be shared is read once more to hash it: a Zarr array by each machine, and a file by its inspector and by each worker that opens another copy.
