# An append that is killed, or collides with another, blocks the next

Group: output. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** Building `--append`. An independent check of outputs met it in 35 of 83 trials in a bucket.

**How it showed.** Zarr in a bucket stayed refused as unsettled, even after a resume. On NFS, an output that had been set aside had to be moved back by hand. Two appends could both fail, and leave outputs that only a run on the whole record would mend.

**Cause.** A copy cannot be recalled on a server without conditions on copies. Two writers could each withdraw the other's draft, and neither tried again.

**Fix.** An append to such a server writes by uploads, and fences the claim of a dead job. Any writer puts back what was set aside. All outputs are reserved before the first is published, and a writer whose draft was withdrawn tries again. Outputs of two appends are cut back to the extent that both went on from. See [the design](../editions.md).

**Test.** `test_rival_jobs.py::test_a_record_of_zarr_in_a_bucket_goes_on_after_its_writer_was_stopped`, `test_an_append_that_is_killed_at_each_step_on_nfs`, `test_outputs_that_two_colliding_appends_have_mixed_are_made_again`

**Cost.** On such a server, three requests in place of one for each new chunk and each tombstone.
