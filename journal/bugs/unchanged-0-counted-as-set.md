# `BLOCKWORK_UNCHANGED=0` said that nothing had changed

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A developer, following a reviewer's lead.

**How it showed.** With that variable set to 0, or empty, a node gave a finished job's old result after a file that it had read was changed.

**Cause.** Only the presence of the variable was tested.

**Fix.** Only the value 1 counts, as the documents have it. The other variables that count by their presence, `BLOCKWORK_NOTE_SUMMARY` and `BLOCKWORK_PROGRESS_AS_JSON`, are Blockwork's own, and bear on no answer.

**Test.** `test_several_jobs.py::test_only_a_1_in_the_variable_says_that_nothing_has_changed`

**Cost.** A value such as `yes` no longer counts, so such a resume is refused for a change.
