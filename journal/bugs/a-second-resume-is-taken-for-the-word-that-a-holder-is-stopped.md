# A second bare resume was taken for the word that a stalled holder is stopped

Group: commits. Kind: wrong answer. Rank: 4. State: fixed.

**Found by.** Reading the code, for the proof on [what a false word can do](a-holder-that-was-declared-stopped-overwrites-a-file-of-finish.md).

**How it showed.** A holder stalled in `finish`, and the job was computed again with another result. It exited with 1, and asked the user to stop that machine. A loop that retries resumed it, and it exited with 0. The holder woke, and overwrote the file.

**Cause.** Any resume that began after the warning counted as the user's word, although nobody need have read the warning. Nor did the warning say which machine to stop.

**Fix.** The ledger lists each call of `finish` with its machine, that of a second holder too. The refusal names those that had another result, and only `blockwork resume --stopped NAME` lifts it.
That command writes the word to the ledger, for the calls that the machine has begun so far. So it holds for whichever machine publishes, and does not cover a later `finish` of a machine with that name.
A variable in the environment, as for `--unchanged`, would have done neither.

Python has `write_by_rename` now. Its temporary file had a made-up name, so that Matplotlib would not have known the format, and `numpy.save` would have written beside it and left an empty file to be published.
It now has its target's name, and a writer that makes another file in its place is refused.

**Test.** `test_stalled_finish.py::test_a_resume_that_knows_of_no_stalled_holder_is_told_of_it`, the `FinishLog` stories, and `test_write_by_rename.py`.

**Cost.** A second holder that takes over writes one more register before its `finish`.
