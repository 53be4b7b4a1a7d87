# A new worker could outlive its launcher

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A developer of the work that is not in the product.

**How it showed.** A fault test found a process alive after its launcher had ended. It was found in [the work that is not in the product](../not-in-the-product.md).

**Cause.** A node noted a worker's id only after the fork. If it was killed in between, the launcher did not wait for that worker.

**Fix.** A worker notes its own id, and holds a socket until it has. The launcher waits for that socket to close.

**Test.** `test_launcher.py::test_a_worker_whose_node_dies_while_it_forks_does_not_outlive_the_launcher`

**Cost.** None.
