# One launch of an earlier version on this version's store left a job that neither resumed

Group: scripts. Kind: lost data. Rank: 3. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** The `blockwork node` of c3405da was given a stopped job by mistake, and waited in vain for the ledger. This version then refused the store as that of an earlier one.

**Cause.** The earlier version takes the new `job.json` for damaged and replaces it, and the store was judged by that file alone.

**Fix.** In a store that has this version's marks of launches, such a `job.json` counts as damaged. So `blockwork node` lets the ledger decide, and checks that ledger's version. `resume` says to give that command again.

**Test.** `test_node.py::test_a_store_whose_job_file_an_earlier_version_has_replaced_is_still_used`

**Review.** A reviewer gave a finished census such a `job.json` by hand. `resume` and `status` named the remedy. The same command gave the same catalog, also without the ledger, and another was refused.
The older test now removes the marks, which c3405da never made, so it is as strict.

**Cost.** None.
