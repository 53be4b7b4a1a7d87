# An output that a resume writes again with the time of day in it strands the next job

Group: scripts. Kind: lost data. Rank: 2. State: open.

**Found by.** The developer of [the fix for outputs that are written again](a-script-that-tidies-its-outputs-cannot-be-resumed.md), of which this is the rest.

**How it showed.** The first job's `finish` puts the time into its output's `history`, and the second job reads that file and is stopped. The resume writes the file again, and refuses the second job with status 2. Its commit is kept, but cannot be used.

**Cause.** The file is compared by all of its bytes, and the attribute differs.
By the code, the same bytes are refused too wherever the file's time is still in the script's digest: if the reader is not re-readable, has two inputs of one name and size, or joins the file with others in xarray, and if a later job's callbacks hold the reader's `Result`.

**Attempts.** The comparison of bytes is the only one that was built. Left to try: hash the cells and what gives them their meaning, and let `--unchanged` vouch for the other attributes, which the reader may have used.

**To avoid it.** Add the time to an output, and remove or rename it, only after the script's last job.

**Test.** `test_resuming_scripts.py::test_an_output_with_the_time_of_day_in_it_is_the_same_input`, which is expected to fail.
