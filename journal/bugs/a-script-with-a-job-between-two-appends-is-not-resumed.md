# On separate machines, a script cannot be resumed if a job has read its record between two appends

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** Writing a test for a finding of [an independent check of the calls on xarray](../reviews/calls-on-xarray.md). It breaks promise 55.

**How it showed.** A script called `compute(append_dim=)`, gave the result to `bw.reduce`, appended again, and failed. Its resume exited with 2 at the `reduce`, since the directory "holds a job with another program".
That check had reported the same of any job after a finished append, and of a node that starts after one. Three scripts with a single append were now resumed correctly. A late node was not tried again.

**Cause.** The second append has replaced the file that the `reduce` read, so its saved result is of other input.

**Attempts.** It is fixed on one host: once a resume has found an append made, a job that matches no earlier one is computed again, in a new directory.
Separate machines keep their jobs in one chain, and cannot put a new one before a job that is unfinished. To give the saved result unchecked could give that of other input.
[Keeping what a job planned from](../finished-appends.md), which mends the census's appends, does not help here. The job between them is an ordinary one, whose fingerprint has the size, the shape and the chunks of a file that is gone.
It would have to know its input as the first part of a record, in every layer that describes input. That was not built.

**Fix.** A finished job that has read such a record, and no longer matches, is computed again by each machine alone, outside the chain.
One that has outputs of its own [is still refused](a-job-that-writes-between-two-appends-is-not-resumed.md).

**Cost.** Each machine reads all of that job's input, with only its own cores, and saves none of the work.

**Test.** `test_resuming_series.py::test_so_it_is_on_separate_machines_although_a_job_lies_between_its_appends`; `test_records_that_are_ahead.py::test_jobs_on_what_appends_return_are_computed_again_on_separate_machines`.
