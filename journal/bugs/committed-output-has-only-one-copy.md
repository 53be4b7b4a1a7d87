# Committed output had one copy on local machines

Group: commits. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** One flipped bit in a staged piece lost the commit, and a finished job could not write a deleted table again.

**Cause.** Any folder that all machines saw was trusted with the only copy of a piece.

**Fix.** Local machines stage nothing in a folder, so the bytes are in two stores. A launcher's marker says whether it finds the folder on a network
file system, and carries its node's instance. A piece is staged only if the job has several machines, every live member of the record has such a
marker, and no launcher has found the folder on its own disk.

**Test.** `test_staged_pieces.py::test_a_failed_job_keeps_its_committed_pieces_for_a_resume` and 
`test_on_local_machines_two_replicas_have_the_bytes_and_either_is_enough`

**Cost.** The bytes pass through two stores, which need room for them, and one launcher writes all of a Zarr store. That holds for every job on local
machines or on one machine, and for a folder on FUSE.
