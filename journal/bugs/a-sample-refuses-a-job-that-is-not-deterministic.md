# A machine that returns to a C++ job that is not deterministic is refused

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Superseded.** The code that this page describes has been deleted, since [saved work now belongs to one launch](../launches.md).

**Found by.** The reviewer who checked the promises, with `tests/audit/trials.py`. [The samples of C++ callbacks](resume-mixes-two-values-captured-in-cpp.md) brought it.

**How it showed.** A machine returned to a job whose callbacks now and then draw a random number. Nothing had changed, but it exited with status 2: "what the callbacks make of block 5 in round 3054 has changed since the job began".
It struck all three such jobs of `trials.py`, and two jobs of `local_series.py`, so `tests/soak/audit.sh` fails. It breaks promises 35, 61 and 71. No answer was wrong.

**Cause.** By reading: `find_changed_step` in `runtime/step_samples.cpp` takes a step for changed if two trials agree with each other and not with the sample. That also happens if the sample caught a rare value,
or if the callback depends on what its process did before.

**Fix.** A trial was compared with a worker, which is another kind of process. Now each launcher has a process that tries the samples as they are taken, just as a resume would, and notes what that gives (`SampleTrials`).
A resume accepts either outcome. It also tries up to eight times before it refuses, for callbacks that draw one of a few values, and each trial seeds `rand` afresh, as a worker does.
A sample is left as it was if its steps read the job's input, which is not read twice, or if the machine dies within the moment before its trial. For those the refusal names `--unchanged`.
This ends the refusal of a callback that depends on its earlier calls. For one that draws, it is only rarer, and [that is open](a-step-that-repeats-a-rare-value-is-refused.md).

**Test.** `test_identity.py::test_an_unchanged_job_that_is_not_deterministic_is_not_refused`. So that chance plays no part, its callback counts its calls.

**Review.** A reviewer read the change and timed a short job, which [waited 10 s for its trials](a-short-cpp-job-waits-for-needless-trials.md). That is fixed.

**Second review.** Since samples whose trials disagree are skipped, the job that draws in half of its calls was resumed four times out of four. The test of that failed without the change.

**Cost.** The launcher of a C++ job has one more process, `blockwork-trial`. Each host runs up to 16 sampled steps of one block again for up to three of its machines, three times if they end in a merge, beside the job. Once it has delivered, a launcher waits up to 10 s for the last of them.
