# A machine that returns to a C++ job that is not deterministic is refused

Group: identity. Kind: broken promise. Rank: 3. State: open.

**Found by.** The reviewer who checked the promises, with `tests/audit/trials.py`. [The samples of C++ callbacks](resume-mixes-two-values-captured-in-cpp.md) brought it.

**How it showed.** A machine returned to a job whose callbacks now and then draw a random number. Nothing had changed, but it exited with status 2: "what the callbacks make of block 5 in round 3054 has changed since the job began".
It struck all three such jobs of `trials.py`, and two jobs of `local_series.py`, so `tests/soak/audit.sh` fails. It breaks promises 35, 61 and 71. No answer was wrong.

**Cause.** By reading: `find_changed_step` in `runtime/step_samples.cpp` takes a step for changed if two trials agree with each other and not with the sample. That also happens if the sample caught a rare value,
or if the callback depends on what its process did before.

**Attempts.** None yet. More trials would not help, since it is the sample that is rare. Trying a sample as it is taken, and dropping it unless it repeats, would leave fewer such cases.

**To avoid it.** Make callbacks deterministic, which `--check` tests. If nothing has changed, use `blockwork resume --unchanged DIR`, or set `BLOCKWORK_UNCHANGED=1` for `blockwork node`.

**Test.** `test_identity.py::test_an_unchanged_job_that_is_not_deterministic_is_not_refused`, which is expected to fail. So that chance plays no part, its callback counts its calls, and it resumes a finished job, which meets the same
comparison and the same message. The return to a running job, with a rare value, has no test in CI.
