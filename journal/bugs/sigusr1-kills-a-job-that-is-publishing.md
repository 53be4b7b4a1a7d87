# SIGUSR1 killed a job that was writing its output

Group: scripts. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of recorded histories. It broke promises 70 and 246.

**How it showed.** Slurm's warning came after the analysis had ended. The launcher died of the signal, with no message and no command to resume with.
Reading the handlers showed a second form: sent to the whole process group, the signal killed nodes and workers in any phase, so nothing more was saved.

**Cause.** Only `StopSignals` knew SIGUSR1. The last words, the node, the workers and Python's reader process handled SIGTERM alone.

**Fix.** Each of them treats SIGUSR1 as it treats SIGTERM. The launcher, node and workers leave it alone if the program has its own handler for it.

**Test.** `test_stopping_scripts.py::test_sigterm_while_a_job_is_published_names_the_command_that_resumes`, and `test_grace.py::test_sigusr1_to_every_process_saves_as_sigterm_does`.
