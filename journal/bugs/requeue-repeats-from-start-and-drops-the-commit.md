# A requeued `resume --from-start` dropped all that it had committed since

Group: scripts. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Slurm runs the same command again, as after the death of the first node.

**Cause.** The option was obeyed each time.

**Fix.** The directory notes which run of which Slurm job has acted on it, and a requeue of that job is a plain resume.

**Test.** `test_slurm.py::test_a_requeue_does_not_repeat_from_start`

**Cost.** None.
