# A launch after an upgrade left stores that no version could resume

Group: commits. Kind: lost data. Rank: 3. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** Nodes of f235e2e4 were stopped with a commit, and started again after an upgrade. They exited with 1, and had replaced their `job.json`. After a rollback the old version refused its own job.

**Cause.** Only the layout of c3405da was known as an earlier one. That of f235e2e4, which lacks `node_instances`, was taken for damage, and a node writes over a damaged `job.json`.

**Fix.** That layout is an earlier version's too, so every command refuses it with status 2 before anything is written.

**Test.** `test_node.py::test_a_store_from_before_launches_were_listed_is_refused_and_left_as_it_is`

**Review.** The first case passes, with a build of f235e2e4. Beyond that the change was only read.

**Cost.** None.
