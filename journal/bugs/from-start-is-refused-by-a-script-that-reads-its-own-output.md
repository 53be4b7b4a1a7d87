# `--from-start` was refused at a job that reads an earlier one's output

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Every resume after it was refused too.

**Cause.** That output had a new time, and so the later job another fingerprint.

**Fix.** `--from-start` marks all later jobs, and a marked job that differs is replaced. On separate machines it begins a new *start*, in which later jobs have new ledgers and stores.

**Test.** `test_from_start.py::test_from_start_reaches_a_later_job_through_another_stop`, and `test_resuming_scripts.py::test_nodes_go_on_with_a_later_job_that_has_failed_and_can_start_again`

**Cost.** The staging area of a later job that is replaced while it is unfinished stays beside its output, until it is deleted by hand.
