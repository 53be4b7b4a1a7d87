# A resume was taken for the word that a stalled holder is stopped, before the user knew of one

Group: commits. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** Reading the code.

**How it showed.** The only holder of a result stalled in `finish`. The user resumed another machine, which computed the job again, wrote the file of a different result, and exited with 0. It gave no warning.
The holder woke, and wrote the old result over that file.

**Cause.** Any resume after the job's end counted as the user's word that no earlier `finish` was still running.

**Fix.** A resume that has computed the result again stops with status 1 and names the risk, like any other launch. Only a resume of that new result counts as the word.

**Test.** `test_stalled_finish.py::test_a_resume_that_knows_of_no_stalled_holder_is_told_of_it`

**Cost.** A job that is not deterministic, and has lost all holders of its result inside `finish`, needs two resumes.
