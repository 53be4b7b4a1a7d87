# An unchanged C++ job that is not deterministic can still be refused

Group: identity. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The reviewer who [checked the promises a third time](../reviews/promises-third-check.md). It is what remains of [an earlier bug](a-sample-refuses-a-job-that-is-not-deterministic.md).

**How it showed.** A machine of the audit, whose callbacks now and then draw a random number, was given its command again and exited with 2: "what the callbacks make of block 38 in round 327 has changed".
A job of 14 steps that each draw half of the time was refused in 3 of 4 resumes. It breaks promises 35, 61, 71 and 79. No answer was wrong.
In [the audit of 0.1.0](../reviews/audit-of-0.1.0.md#what-did-not-pass), seed 600508, a machine that returned with an old disk was refused so, and its report ended the other four with status 2. That breaks 51 and 53 too.
The machine had been killed 3.4 s after that step, which fits the cause below, but we did not confirm that its worker had drawn. No test shows the stop of the others.

**Cause.** The launch tried each sample once (`findings_for` in `runtime/step_samples.cpp`). If the worker and that trial both drew rare values, the usual one was unknown, and a resume took it for a change.

**Attempts.** If the trial differs from the worker, the launch now tries again. If the two trials differ too, the step draws, and no resume compares that sample. That ends the cases above, where a rare value never comes twice.
A job is still refused if a rare value does come twice, as from a loaded die, and the resume's trials give another. So it is if the worker drew a rare value and the launch made no trial: the steps read the job's input, or the machine died first.
More trials would only make it rarer. A step that gave 1 in every call of the launch, and 0 in every call of the resume, cannot be told from one whose captured value has changed, and to accept that would give a wrong answer.

**Fix.** [Saved work now belongs to one launch](../launches.md): no step is tried again. Such a job resumes with `--unchanged` or `self_contained()`, and a machine that returns stops no other.

**Test.** `test_identity.py::test_so_does_one_that_drew_rare_values`.

**Cost.** One more trial for a sample whose first differs from the worker. A sample whose trials disagree no longer shows a changed value, which it could by luck before.
