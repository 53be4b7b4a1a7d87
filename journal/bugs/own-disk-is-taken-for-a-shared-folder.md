# The disk of a machine that began alone was taken for a shared folder

Group: commits. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A job began with `--machines 1`, two machines joined, and the first died with the only copy of committed output.

**Cause.** The number of markers was compared with `--machines`, which is only how many to wait for.

**Fix.** A launcher's marker says whether it finds the folder on a network file system, and carries its node's instance. A piece is staged only if the
job has several machines, every live member of the record has such a marker, and no launcher has found the folder on its own disk.

**Test.** `test_output.py::test_the_disk_of_a_machine_that_began_alone_holds_no_only_copy`

**Cost.** The bytes pass through two stores, which need room for them, and one launcher writes all of a Zarr store. That holds for every job on local
machines or on one machine, and for a folder on FUSE.
