# An append is refused if its catalog is published while it plans

Group: output. Kind: lesser fault. Rank: 3. State: fixed.

**Found by.** An independent check of the record.

**How it showed.** A machine joined an append just as its own job replaced the catalog in a bucket. It exited with 2, "changed while it was being read". The outputs were right.

**Cause.** An append reads its outputs' notes and last rows by name. Only a seal that failed was checked again.

**Fix.** If planning is refused and an output has been published since it was looked at, the census plans again.

**Cost.** A refused append looks at its outputs twice.

**Test.** `test_disturbed_appends.py::test_a_census_plans_again_if_its_catalog_is_extended_while_it_reads_that`.
