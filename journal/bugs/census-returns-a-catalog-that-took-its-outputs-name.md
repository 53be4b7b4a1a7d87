# `bw.census` returns a catalog that has taken the name of its output

Group: security. Kind: security. Rank: 2. State: fixed.

**Found by.** A reviewer of the fixes for security, by reading.

**How it showed.** A file that is renamed to the name of `output=` between the end of the census and its reading is returned as the answer. Only the test shows it, which
makes the swap itself. By reading, the same holds without `output=` on separate machines, where the catalog passes through the working directory.

**Cause.** The table is read back by name, and nothing ties that file to what the job wrote.

**Fix.** The census tells Python the summary of its catalog, with the names, sizes and times of its files. Python holds the file or store open, and reads through that descriptor. Before and after, it checks that this has that stamp and is the user's own: another account can forge a time only on a file of its own.
In a bucket it compares the ETags. Otherwise it raises `JobFailed`.

**Test.** `test_working_directory.py::test_a_census_does_not_return_a_catalog_that_took_the_name_of_its_output`, and the two after it

**Review.** A reviewer ran the census twice to each format, through links, to odd names and to a bucket, and resumed scripts that had ended. Nothing was refused that had worked before.

**Cost.** A catalog in Zarr is listed twice more. Whoever may write into the store itself, or to the bucket, can still change it and change it back during the reading.
