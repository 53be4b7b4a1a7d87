# On separate machines, a resumed script kept the result of a job whose callbacks had read a file that was changed since

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** The developer of the fix for [what a callback looks up](resume-mixes-what-a-callback-looks-up.md), by reading.

**How it showed.** The first of two jobs read a file in a callback. After the file had changed, the nodes were started again, and went on with the old result.

**Cause.** A finished job is not launched again, so only its fingerprint was compared.

**Fix.** Each machine that took part in the job compares its dependencies before it takes the saved result.

**Test.** `test_several_jobs.py::test_a_finished_jobs_result_is_not_taken_if_a_file_that_it_read_has_changed`

**Review.** A reviewer changed a file that a finished job without a commit had opened, mapped, measured, or had `cat` read. All four resumes were refused.

**Cost.** A file that a callback has read, and that a later job has replaced, makes the resume need `--unchanged`.
