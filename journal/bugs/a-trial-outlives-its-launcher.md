# A trial of a callback outlives its launcher

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** CI, in `test_remote_input.py::test_an_object_that_changes_is_named`, under the address sanitizer.

**How it showed.** Now and then, two processes of a job that had failed were still alive just after its launcher had exited. They died a moment later. A closer look caught one, named `blockwork-trial`, in one of 72 runs on four busy cores.

**Cause.** The launcher killed the process that tries samples, and waited for that one alone. Its children and grandchildren were left to the signal that the kernel sends on a parent's death, which goes down the chain one death at a time.

**Fix.** That process marks itself and its descendants, as a worker does, and the launcher waits until no process with the mark is alive (`end_marked` in `runtime/descendants.cpp`).
It waits for the workers' mark in the same way, since a worker whose id was not yet noted closes its descriptors a little before it is dead. That case was found by reading, and has no test of its own.

**Test.** `test_identity.py::test_no_trial_outlives_its_launcher`, in which a trial does not follow its parent at all. The test that showed the bug is unchanged.

**Review.** A reviewer adopted what 671 launchers of the cluster tests left behind, and looked at it as each exited: only trials, all dead already. One path that those tests do not take [did leave processes](machines-outlive-a-launcher-that-is-stopped-while-it-publishes.md), and was mended.

**Cost.** Two more scans of `/proc` at the end of a job.
