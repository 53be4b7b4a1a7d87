# A job whose input has been restored from a backup cannot be resumed

Group: scripts. Kind: lost data. Rank: 2. State: open.

**Found by.** A tester of the operator's tools.

**How it showed.** A stopped script's folder was copied away and back, with `cp -rp` or `cp -a`. Its second job reads the first one's output, which has the same bytes, size and time. The resume is refused with status 2, as another input. Nothing is deleted, but the commit cannot be used. c3405da resumed it.

**Cause.** Input is now compared by inode and time of change too, since a size and a time can be put back over other contents. No copy keeps those two.

**Attempts.** [The refusal that came first](resume-refuses-an-output-that-lost-its-seal.md) is fixed, and this one was behind it. To drop the two would bring back wrong answers. A job could instead keep a hash of its input's contents, and compare that when only those two differ. That has not been tried.

**To avoid it.** Do not copy or restore the input of a stopped job, which includes the outputs of a script's earlier jobs. Otherwise use `resume --from-start`.

**Test.** `test_resuming_scripts.py::test_a_job_whose_input_was_restored_from_a_backup_is_resumed`, which is expected to fail.
