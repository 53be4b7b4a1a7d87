# A credential program that hung held the job for ever

Group: input. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The census waited without a word.

**Cause.** Its output was read without a deadline.

**Fix.** It has the input's deadline, and is then killed.

**Test.** `test_remote_input.py::test_a_credential_process_that_hangs_is_given_up`

**Cost.** A program that waits over 45 s for a person needs a longer `BLOCKWORK_INPUT_TIMEOUT`.
