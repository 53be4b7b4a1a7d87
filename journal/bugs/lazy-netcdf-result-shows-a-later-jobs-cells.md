# A lazy result showed a later job's cells

Group: output. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A NetCDF result did so once xarray had closed it, and one in a bucket after `write_field`, another program, or when a call read it.

**Cause.** Both were read by name, and only this program's library calls were counted.

**Fix.** A file's version is checked whenever it is opened, a store's root after each chunk, and both before the engine reads them. A download checks its ETag at each step.

**Test.** `test_replacing.py::test_a_lazy_result_does_not_open_another_file_under_its_name`, `test_outputs_in_buckets.py::test_nor_those_of_any_other_job_and_nor_does_a_call_read_them`, `test_outputs_in_buckets.py::test_a_download_does_not_join_the_halves_of_two_objects`

**Cost.** One more request for each chunk that is read from a bucket.
