# A script whose forked children have made calls is not resumed

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of pools, resumes and Slurm.

**How it showed.** Calls ran in a `multiprocessing.Pool` between two of the script's own. The resume exited with 2.

**Cause.** A child removes its job at once, so in a resume it came to the directory of the parent's next job.

**Fix.** In a child, a job that matches none is new.

**Test.** `test_resuming_series.py::test_a_script_is_resumed_although_its_children_have_made_calls`.

**Cost.** None.
