# Findings about commits that had no reproducer

2027-01-06

The reviewers of c3405da saw these once, or only by reading.

| finding | what became of it |
| --- | --- |
| A read error during a compaction drops a live blob. | [Fixed](../bugs/failed-read-during-compaction-drops-a-blob.md). |
| Registers in etcd, and `last-record`, have no checksum. | [Fixed](../bugs/damaged-register-or-copy-of-the-record-is-believed.md). |
| `members.json` is a single copy. | [Fixed](../bugs/damaged-list-of-etcd-members-loses-the-ledger.md). |
| Two nodes on one host can be the two holders, and a late machine is not placed by its name. | [Fixed](../bugs/a-late-machine-holds-the-replicas-of-its-own-rack.md). Hosts are told apart by the address that a node advertises. |
| A node that is left from an earlier run can give a new run its record. | [Fixed](../bugs/new-machine-on-an-absent-ledger-makes-others-delete-the-commit.md): heartbeats and records of another run are ignored. No test has such a node. |
| If neither holder can write, the other machines exit with 0. | [Fixed](../bugs/machines-name-the-wrong-writer.md). |
| A later job of a script that is given one machine stages on its own disk. | [Fixed](../bugs/own-disk-is-taken-for-a-shared-folder.md): the number of machines no longer decides that. |
| A holder that returns with an empty disk exits with 1 and recommends `--from-start`, while the other has delivered. | The status is true, as that machine cannot give the result. The message now points to the other holder first. |
| Seed 5400053912 ends with one holder. | No bug: [the checker](../bugs/result-with-one-replica-after-congestion.md) counted the disk of a machine that had lost power. |
| An S3 ledger whose key has `//` or `..` hangs or goes back on versitygw. | Confirmed, and [fixed](../bugs/bucket-ledger-with-an-untidy-path-goes-back.md). |

## Tests that were replaced

Each needs a second reader.

| test | why | what stands in its place |
| --- | --- | --- |
| `test_in_a_shared_folder_the_bytes_pass_through_no_replica` | It demanded that committed output had no copy in a store, and that a deleted file could not be written again. | On local machines, with the 600,000 cells that it first had, two stores must have the bytes, and the file must be written again without either. Its size and its bound of 100 kB live on in a test of three nodes on a file server. |
| `test_a_lost_chunk_fails_the_job`, `test_the_output_of_other_input_is_not_taken_for_this_jobs`, `test_the_output_of_an_earlier_run_does_not_stand_in_for_a_missing_piece`, `test_a_finished_job_whose_workers_wrote_the_chunks_keeps_its_store` | They expected a local job to fail once its staging area had lost something. | They expect the right output. `test_a_resume_goes_on_from_the_staged_pieces_and_publishes_none_that_is_missing` has the failure, on a file server. |
| The tests of staged pieces in `test_output.py` and `staging_area_test.cpp` | Local machines no longer stage in a folder. | The same checks, on separate machines whose folder seems to be on NFS. |
| `Story.ALaterCheckpointRepairsADamagedReplica` | Its one seed no longer met a damaged replica, as its own guard showed. | That seed still runs, and its scenario runs with 200 other timings, of which some must meet one. |
