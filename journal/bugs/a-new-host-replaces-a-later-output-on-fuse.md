# On FUSE, a machine that joins a job on a new host replaces a later output

Group: output. Kind: lost data. Rank: 2. State: open.

**Found by.** Designing [the log of editions](../editions.md).

**How it showed.** A node was killed before it published its catalog, and a later census wrote the same path. The node was started again under another host name, put 55 lines in place of the later 27, and exited with 0.
Under its old host name it exited with 1 and kept the later catalog. The folder was on a local disk, which the code treats as it does FUSE. A real mount of FUSE was not tried.

**Cause.** A job may replace what it first found at each site. Unless the folder is on a known network file system, `place()` in `libs/io/output/folder_area.cpp` makes the host's name part of the site.
FUSE is not on that list, since it may keep its files on one machine. So the new host adds a finding of its own, which is the later job's output.

**Why it is open.** No fix was tried. Without the host's name, machines that were made from one image could take their own disks for one site, and refuse to replace their own earlier outputs.

**To avoid it.** Give the later job another path, or start no more machines of the earlier one.

**Test.** `test_known_issues_of_outputs.py::test_a_machine_that_joins_an_old_job_keeps_a_later_catalog`, which is expected to fail on the new host. It needs root.
