# A loop of appends to a folder of Parquet fails on separate machines

Group: scripts. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of outputs. It broke promise 55.

**How it showed.** With no fault, the writer of the third call exited with 2, since a part had "changed while it was being read".

**Cause.** An append keeps a part by a hard link, which changes its inode's time. The process still held that part open from its last plan, and compared with the time from then.

**Fix.** Opening a table replaces the parts that the process holds.

**Test.** `test_loops_of_appends.py::test_no_machine_goes_by_what_it_or_another_saw_before_an_append`.

**Cost.** None.
