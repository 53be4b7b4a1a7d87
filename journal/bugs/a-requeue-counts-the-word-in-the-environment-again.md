# A requeue counts `BLOCKWORK_UNCHANGED=1` again

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** A job was continued with that variable, Slurm requeued it, and a setting was edited meanwhile. The answer had both settings.

**Cause.** The variable was cleared after a requeue only for `blockwork resume`.

**Fix.** It is cleared for any call that is repeated.

**Test.** `test_requeued_scripts.py::test_the_word_in_its_environment_does_not_count_again`.

**Cost.** None.
