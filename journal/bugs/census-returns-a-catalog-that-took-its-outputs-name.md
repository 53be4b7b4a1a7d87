# `bw.census` returns a catalog that has taken the name of its output

Group: security. Kind: security. Rank: 2. State: open.

**Found by.** A tester of the fixes for security, by reading.

**How it showed.** A file that is renamed to the name of `output=` between the end of the census and its reading is returned as the answer. Only the test shows it, which
makes the swap itself. By reading, the same holds without `output=` on separate machines, where the catalog passes through the working directory.

**Cause.** The table is read back by name, and nothing ties that file to what the job wrote.

**Attempts.** None was built. A look at the file's owner would let another catalog of the user's pass, and the output's stamp is only a size and a time. The census has to
report the seal of its catalog, and Python to check the bytes that it reads against that.

**To avoid it.** Give an `output=` in a folder that only you can write to.

**Test.** `test_working_directory.py::test_a_census_does_not_return_a_catalog_that_took_the_name_of_its_output`, which is expected to fail.
