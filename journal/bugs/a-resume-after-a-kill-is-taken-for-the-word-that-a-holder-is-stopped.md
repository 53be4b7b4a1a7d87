# A resume after a kill was taken for the word that a stalled holder is stopped

Group: commits. Kind: wrong answer. Rank: 4. State: fixed.

**Found by.** Reading the code. It was the one part of [an open bug](a-holder-that-was-declared-stopped-overwrites-a-file-of-finish.md) that needed no false word.

**How it showed.** The only holder stalled in `finish`. Another machine computed a different result, and was killed before it could warn of that holder. Its resume ran `finish` and exited with 0, so the holder could still overwrite the file.

**Cause.** Any resume of an ended job counted as the user's word, whether or not the user had been asked for it.

**Fix.** A resume counts only if the ledger has the note of a warning when it begins. The warning is printed before it is noted. This one rule replaces two, which guessed from the job's state and from epochs.

**Test.** `test_stalled_finish.py::test_a_resume_is_no_word_if_the_launch_before_it_was_killed_before_its_warning`.

**Cost.** A node that resumes a job with a `finish` of its own reads one or a few more registers. After such a kill, the job needs one more resume.
