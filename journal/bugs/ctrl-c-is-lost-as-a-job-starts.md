# Ctrl-C was lost if it came just as a Python job started its machines

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of recorded histories saw it once. Sending SIGINT at each of 60 moments in a node's first 0.6 s repeated it three times. It broke promise 60.

**How it showed.** Python printed "Exception ignored in" and `KeyboardInterrupt`, and the job ran on.

**Cause.** The launcher counted SIGINT only once it was watching its machines. Before that, Python noted the signal, and raised it in the next Python code that ran. That was a hook of the fork, as `logging` has one, and exceptions in those are ignored.

**Fix.** The launcher counts SIGINT from before it forks. One that Python had noted earlier is raised before the hooks run.

**Test.** `test_stopping_scripts.py::test_ctrl_c_while_the_machines_are_forked_stops_the_job`.
