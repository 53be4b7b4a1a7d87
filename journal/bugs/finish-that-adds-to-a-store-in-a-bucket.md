# A job whose `finish` adds to its output in a bucket cannot run twice

Group: output. Kind: broken promise. Rank: 3. State: open.

**Found by.** A tester of the fixes of output, as a sibling of [the same in a folder](finish-that-adds-to-the-output-fails-the-job.md).

**How it showed.** `finish` set an attribute of the job's Zarr store. The second run was refused with status 2. By reading, a second holder refuses it too. Nothing is lost.

**Cause.** The change breaks the seal, and only an output in a file system is sealed again.

**Attempts.** None was built. A bucket has no rename by which to keep a store that a dead `finish` has changed, and arrays that Zarr adds have keys that the switch between `c.0` and `0` would take for leftovers.

**To avoid it.** Give attributes to `write_field`, write the rest to another key, or remove the output before the next run.

**Test.** `test_publishing.py::test_so_can_one_that_writes_to_a_bucket`

**Cost.** None.
