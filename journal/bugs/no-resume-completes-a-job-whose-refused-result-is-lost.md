# No resume completes a job that died in `finish`, if each finds new disks

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of the operator's tools. No release had it.

**How it showed.** Under `blockwork slurm --store`, on disks that are wiped after each allocation, a job that is not deterministic died in `finish`. Every resume computed its result again, and exited with the advice to stop the old holder and resume.

**Cause.** Since [an earlier fix](a-resume-is-taken-for-the-word-that-a-holder-is-stopped.md), only a resume of the very result that had been refused counted as the user's word.

**Fix.** The ledger notes the epoch of the first refusal. A resume that begins in that epoch or later counts as the word, also if it has to compute the result again.

**Test.** `test_stalled_finish.py::test_once_it_has_been_told_a_resume_goes_on_although_the_refused_result_is_lost_too`.

**Cost.** One durable write for each such refusal.
