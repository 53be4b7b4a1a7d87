# An append in a bucket takes the rows of another record

Group: output. Kind: lost data. Rank: 4. State: fixed.

**Found by.** An independent check of outputs. It broke promises 6 and 10, and the last release has it too.

**How it showed.** `census --append -o 's3://bucket/run[1]/e.nc'` replaced that record's rows with those of `s3://bucket/run1/e.nc`, with status 0. If their last snapshots differed, it was refused. So was `run[1]/e.zarr/`, with a closing slash.

**Cause.** An earlier output in NetCDF or Zarr was opened like an input, whose URL is a pattern unless nothing matches it.

**Fix.** `TableReader`, and all that reads an earlier output in C++, open the one file or store of that name. The URL of an input is still a pattern, and [Python expanded it twice](a-url-with-brackets-is-expanded-twice.md).

**Test.** `test_loops_of_appends.py::test_and_never_under_another_that_this_matches_as_a_pattern` and `test_a_record_in_a_bucket_is_found_under_the_name_that_it_was_given`.

**Cost.** `TableReader` no longer reads the first match of a pattern, which no document promised.
