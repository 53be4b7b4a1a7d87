# The report showed a hung machine as busy

Group: base. Kind: broken promise. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A machine was frozen less than a second before the job's end, and the report gave its time as work or waiting. The test of the time of the steps then failed now and then, with "not running" at 0.00.

**Cause.** The sampler took a worker for dead only after four missed beats, but a job now ends sooner than that after a hang. Its first look also charged the whole start-up to whatever the worker was doing by then.

**Fix.** An evicted machine counts as absent from its workers' last beats, and so does the time before a worker's first beat.

**Test.** `test_report.py::test_a_frozen_machine_is_not_running_even_if_the_job_ends_soon_after`. The older test is unchanged.

**Review.** A reviewer killed a machine, and stopped one for 1.5 s and let it go on. Both were shown as not running for that time, and the others were not.

**Cost.** None.
