# A script that resumed itself after a stall found its standard input used up

Group: scripts. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix by which a stalled leader starts over](a-stall-while-a-script-writes-netcdf-fails-it.md), which brought it.

**How it showed.** A script read its cases from standard input, and was paused while it wrote their summary to NetCDF. It was executed again, read no cases, wrote a summary of none, and exited with 0.

**Cause.** The new process has the old one's standard input, at its end.

**Fix.** A program is executed again only if its standard input is a device, such as a terminal or `/dev/null`. Nothing shows whether a pipe has been read.

**Test.** `test_between_jobs.py::test_it_is_not_run_again_unasked_if_it_may_have_used_up_its_standard_input`

**Review.** A reviewer read the fix, and found no fault. No other trigger was tried.

**Cost.** A node that is given a pipe, as by `ssh`, exits with 1 after such a stall and must be resumed, as before that fix. `< /dev/null` avoids it.
