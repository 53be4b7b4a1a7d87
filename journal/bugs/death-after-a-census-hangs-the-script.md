# One death just after `bw.census` left all other machines waiting for ever

Group: scripts. Kind: hang. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The machine that had published the catalog died while Python read it.

**Cause.** The census runs in a process of its own, so its result is saved only after the publication, when the other holder has stood down.

**Fix.** If no result has been saved 10 s later, the other holder has the census give it again. Only one of the two can become the leader.

**Test.** `test_several_jobs.py::test_another_machine_goes_on_if_the_first_dies_while_it_reads_the_catalog`

**Cost.** A catalog that takes more than 10 s to read is read on two machines.
