# On NFS, a writer puts back the output that it has replaced

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Running three appends at once, 168 times over.

**How it showed.** Once, all three failed, and one left a `displaced-*` file although nobody had edited the catalog.

**Cause.** As a writer tidied its attempt, it gave a vacant name back to what it had set aside, even after it had published. The next writer vacates the name for a moment.

**Fix.** An output is put back only if the draft has not had its name, and only once.

**Test.** `test_rival_jobs.py::test_what_a_writer_has_replaced_does_not_come_back`
