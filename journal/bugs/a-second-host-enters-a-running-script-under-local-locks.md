# Under local locks, a new start on another host gets into a script that is running

Group: scripts. Kind: lost data. Rank: 2. State: fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** On Lustre with `localflock`, `resume --from-start` on another host ran the first job again and marked the running second one to start again, before it was refused. The next plain resume dropped that job's commit.

**Cause.** Taking a directory went by its lease, but asking whether one is in use went only by the lock.

**Fix.** A resume also watches the leases of the later jobs, before it runs anything.

**Test.** `test_second_host.py`.

**Cost.** On such a file system, a resume waits 2 s longer if a later job died on another host, or before a reboot.
