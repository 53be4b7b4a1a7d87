# Under Slurm, a resume gives one member of an ensemble the result of another

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent review of the fixes to Python. It breaks promises 6, 165 and 186.

**How it showed.** A script entered each member's folder under `map(run, left)`, and failed after the first. Its resume skipped that member, and the second got its result. So it was in 66255f74, but eb6553ec refused the resume.

**Cause.** c2ef720b took the folder out of the fingerprint, and put only the lines and loops in its place. `map` has no loop in the script.

**Fix.** Separate machines note each job's [call site](../call-sites.md), with the folder, in their shared directory. A resume takes the job that has its call site, and refuses work that was saved from another. `--any-order` overrules that, which no word could while it was in the fingerprint. Nodes that are started by hand now do the same.

**Test.** `test_skipped_jobs_on_nodes.py`.

**Cost.** Two empty files and one sync for each job of the analyst's code. A machine that joins saved work from a folder of its own needs `--any-order`.
