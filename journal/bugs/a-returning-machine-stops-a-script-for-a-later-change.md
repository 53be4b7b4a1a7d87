# A machine that returned stopped a sound script, for a change after its job had finished

Group: identity. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the fixes of [the third search](../reviews/third-search-of-identity.md).

**How it showed.** A script ran on two nodes. In its second job, a file was changed that the first had read, and the node that had read it was started again. The other node did not give the answer, although it had it from the file as it was at the launch.

**Cause.** [A report about a finished job](one-machine-refuses-a-finished-job-and-the-rest-go-on.md) counted for every machine, and not only for those that had been resumed past that job.

**Fix.** The report names its job. A program that has run since before that job began passes over it. The report stands for any later resume.
The machine that returns is still refused. A census, which runs in a process of its own, still stops for such a report.

**Test.** `test_resuming_on_nodes.py::test_nor_does_it_stop_a_script_that_has_gone_on_to_its_next_job`

**Review.** A reviewer only read the change.

**Cost.** A report has one more field.
