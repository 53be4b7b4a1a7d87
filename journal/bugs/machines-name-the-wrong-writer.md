# Machines exited with 0 and named a machine that had not written the output

Group: commits. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The first holder could not write the file. The others named it all the same, and exited with 0 even if the second holder failed
too.

**Cause.** A machine that held no result left as soon as the record had an outcome.

**Fix.** It is an `Onlooker`: it reads the publisher's registers until they name the writer. Holders show that they are alive while they try, and
after 20 s without that it exits with 1.

**Test.** `test_output.py::test_the_other_replica_writes_if_the_first_has_no_room` and
`test_no_machine_calls_a_job_done_whose_output_nobody_can_write`

**Cost.** Every machine stays until the output is written, and polls the ledger meanwhile, all together under 500 times a second. One that cannot
reach the ledger then exits with 1.
