# A larger `ulimit -v` could kill every node

Group: progress. Kind: crash. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A job that ran under 1,000 MB lost every machine under 2,376 MB.

**Cause.** The node mapped up to 1 GB for each worker for as long as the system granted it.

**Fix.** The staging areas, the rings and the read cache together take a quarter of the limit at most.

**Test.** `test_host_limits.py::test_mappings_that_a_job_can_do_without_leave_most_of_its_address_space_alone`

**Cost.** Under such a limit the read cache may be smaller.
