# A requeued `resume --unchanged` vouched for later changes

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer, from another's lead.

**How it showed.** Under Slurm, `resume --unchanged` was given for a file that does not bear on the answer. Then one that does was changed, and the same command ran with the next `SLURM_RESTART_COUNT`, as after a requeue. It printed the old answer with status 0.

**Cause.** Slurm repeats the whole command, and each run took `--unchanged` as the user's word about all that had changed by then.

**Fix.** A requeue of the directory's last call is a plain resume, [as with `--from-start`](requeue-repeats-from-start-and-drops-the-commit.md). `BLOCKWORK_UNCHANGED=1` before `blockwork slurm` still holds in every run.

**Test.** `test_several_jobs.py::test_a_requeue_does_not_vouch_for_later_changes`

**Cost.** A requeue is refused, with its work kept, if the first run was ended before every machine had acted on the word, or if the job has something that no resume can compare. It must then be submitted again.
