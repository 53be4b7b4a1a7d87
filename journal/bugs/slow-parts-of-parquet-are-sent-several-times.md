# Over a slow link, the parts of Parquet are sent several times, and the job may fail

Group: progress. Kind: broken promise. Rank: 4. State: open.

**Found by.** An independent check of the recorded requests. It breaks promise 155.

**How it showed.** Three machines that shared 4 Mbit/s to a bucket sent over 200 MB for a file of 48 MB. In two of three runs they then exited with 1, and said that the store had not answered. Nothing was wrong or lost.

**Cause.** Until one part has been timed, a part that takes 2 s is given to another machine too. By reading, an upload's progress also does not end the 45 s for which a failing request is repeated.

**What was tried.** Nothing was built. The writer cannot tell a slow machine from a stalled one, since an errand reports no progress, and that takes a new message. To count an upload's progress would repeat it for ever at a server that takes the body and then fails.
Repeating the greeting would need no new message. But a machine whose disk hangs answers that too, so the writer would wait for it for ever.

**To avoid it.** Write CSV or NetCDF, which succeeded over that link.

**Test.** `test_late_requests.py::test_a_part_that_is_merely_slow_is_sent_once`, which is expected to fail.
