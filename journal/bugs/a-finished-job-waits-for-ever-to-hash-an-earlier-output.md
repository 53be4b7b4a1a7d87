# A finished job waited for ever to hash an earlier output whose storage hung

Group: scripts. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix that hashes such outputs](a-script-that-tidies-its-outputs-cannot-be-resumed.md), which brought it.

**How it showed.** Reads of the first job's output hung once the second job was done. That job never delivered its result, whatever `BLOCKWORK_INPUT_TIMEOUT` said. A signal still ended it.

**Cause.** The hash was read on the launcher's own thread, without a deadline.

**Fix.** Each piece of 4 MB has the deadline of input. If one misses it, the job goes on without the hash.

**Test.** `test_resumed_input.py::test_a_job_ends_although_an_earlier_output_cannot_be_read_for_its_hash`

**Review.** A reviewer ran the test, removed a NetCDF and a Zarr output of 10 MB under a stopped script, and resumed it. It went on if the output was written again the same.
It was refused if the first, a middle or the last cell differed. No hang was tried but the test's, which is in the first piece of a single file.

**Cost.** Without the hash, a resume that writes that output again is refused. An output of up to 64 MB is read once more, since it no longer shares its hash with that of small input.
