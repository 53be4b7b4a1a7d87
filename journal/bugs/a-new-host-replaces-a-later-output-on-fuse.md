# On FUSE, a machine that joins a job on a new host replaces a later output

Group: output. Kind: lost data. Rank: 2. State: fixed.

**Found by.** Designing [the log of editions](../editions.md).

**How it showed.** A node was killed before it published its catalog, and a later census wrote the same path. The node was started again under another host name, put 55 lines in place of the later 27, and exited with 0.
Under its old host name it exited with 1 and kept the later catalog. The folder was on a local disk, which the code treats as it does FUSE. A real mount of FUSE was not tried.

**Cause.** A job may replace what it first found at each site. Unless the folder is on a known network file system, `place()` in `libs/io/output/folder_area.cpp` makes the host's name part of the site.
FUSE is not on that list, since it may keep its files on one machine. So the new host adds a finding of its own, which is the later job's output.

An independent check of the record found the same on one host name if the folder had been made anew, since its inode is part of the site.

**Fix.** The log of editions also names the launchers that the job began with. Only those add a finding at a new site. Any other may replace only an edition that one of them has found, or a draft of the job.

**Cost.** One more durable write to the ledger, if a job's first record has no members yet. A machine that joins later, or that is started again in a job of over eight, no longer replaces an older output that lies only on its own disk. It exits with 1 and names the remedy, and the other holder tries.

**Test.** `test_late_machines.py`, and in the simulator `RivalJobs.NoneReplacesAnEditionThatCameAfterItBegan`, which catches the planted bug `replace-what-a-new-host-finds`.
