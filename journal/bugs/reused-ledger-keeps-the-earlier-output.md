# A job on a reused ledger exited with 0, and left the earlier job's catalog

Group: commits. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** After `rm ledger/*`, which leaves the folder `registers`, a job with other input wrote nothing and exited with 0.

**Cause.** A publication was matched by its epoch alone, and epochs begin again with each first record.

**Fix.** The publisher's registers are named with the run's id.

**Test.** `test_node.py::test_the_registers_of_an_earlier_run_do_not_say_that_this_one_is_published`

**Review.** A reviewer ran the check of the promises' story of a reused ledger six times, with other faults. No promise was broken.

**Cost.** The registers have new names.
