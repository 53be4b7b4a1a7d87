# A folder that one of the job's machines exported held the only copy of its output

Group: commits. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** That machine died with its disk, and committed output was gone.

**Cause.** Every machine saw the folder, and nothing asked where it lay.

**Fix.** A launcher's marker says whether it finds the folder on a network file system, and carries its node's instance. A piece is staged only if the
job has several machines, every live member of the record has such a marker, and no launcher has found the folder on its own disk.

**Test.** `test_output.py::test_a_folder_that_a_machine_of_the_job_exports_holds_no_only_copy`

**Cost.** The bytes pass through two stores, which need room for them, and one launcher writes all of a Zarr store. That holds for every job on local
machines or on one machine, and for a folder on FUSE.
