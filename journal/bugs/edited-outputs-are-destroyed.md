# A second run destroyed what the user had corrected or appended

Group: output. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Corrected cells, deleted rows, notes and appended days were gone after the next run, with status 0.

**Cause.** An output was known by a mark, its size and the names of its variables.

**Fix.** It is known by [a hash of its contents](../seals.md).

**Test.** `test_replacing.py::test_an_output_that_the_user_has_changed_stays`, `test_replacing.py::test_a_store_to_which_the_user_has_added_stays`, `test_replacing.py::test_a_catalog_that_the_user_has_edited_stays_whatever_its_time`, `test_publishing.py::test_an_output_is_known_without_extended_attributes`, `test_outputs_in_buckets.py::test_a_file_that_was_edited_and_sent_again_stays`

**Review.** A reviewer ran a call again after `chmod`, `touch` and a rename of the folder, through a symbolic link, beside a hard link and with the output open. All worked, but not a job whose [`finish` adds to its output](finish-that-adds-to-the-output-fails-the-job.md).

**Cost.** The writer reads the new output and the earlier one in full. Outputs of earlier builds, single files that were copied without their seal, outputs in a bucket that `finish` has changed and stores that have lost a chunk are refused. Without extended attributes, an empty hidden file stays beside a single file.
