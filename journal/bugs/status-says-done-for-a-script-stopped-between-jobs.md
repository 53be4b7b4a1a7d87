# Status says "done" for a script that was stopped between two jobs

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer, on local machines and on nodes.

**How it showed.** A script got SIGTERM in its own code, after its first job and before its second. `blockwork status` said `done`, and nothing of a resume. The script's own exit status was not 0.

**Cause.** Status shows the latest job that has begun, and that one is done.

**Fix.** The state is still that of the latest job. But until its program has exited with 0, status adds a note that names `blockwork resume`, and `--json` has `"program_unfinished": true`.
On local machines an empty file, `program-goes-on`, is there from the end of the first job until then. On nodes and under Slurm, `job-sequence/` had the marks already.

**Test.** `test_between_jobs.py::test_status_says_that_a_script_which_was_killed_between_jobs_needs_a_resume`, and the two after it.

**Review.** A reviewer ended scripts in nine ways, on local machines and on nodes, among them an exception, `SystemExit` with 0 and 3, a change of directory and a forked child's exit. The field was right each time. The two new tests fail on the build before the fix. Slurm was not tried.

**Cost.** A new file and a new field. The note stays if a program ends by `os._exit` or `exec`.
