# A machine that started on a full disk exited with status 2

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The second and third checks of the promises, with seeds 460086, 470060 and 470078 of `tests/soak/promises.sh`. It breaks promise 71: the machines that do not give the answer exit with status 0.

**How it showed.** A machine whose disk was full as it started, or between two jobs of a script, said "cannot use ...: No space left on device" or "cannot keep a store in ...", and exited with 2, which stands for bad usage or input. The others finished with the right answer. A machine whose disk fills a moment later stays in the job.

**Cause.** `JobDir::lock` and the constructor of `PackSet` threw `BadInput` whatever kept them from making a folder or a lock file. It takes a disk that refuses new names.

**Fix.** On `ENOSPC` or `EDQUOT`, a store begins without its folder, and each write tries to make it. It [does not count as a second store](input-is-still-loaded-where-it-cannot-be-saved.md) until one has succeeded.
A launcher without its directory or lock could keep nobody else out, so it does not join. It says so, and tries again until there is room, or until the ledger has the job's outcome, which it reports as the others do (`standby.cpp`).
A job with no other machine is still refused. So is a launch that was asked to clear the outcome that it finds, since it must not report that as its own.

**Test.** `test_disks.py::test_a_machine_whose_disk_is_full_as_it_starts_ends_well`, for the lock and for the store, and `test_it_joins_as_soon_as_there_is_room_for_its_lock`. The first [was changed](../reviews/changed-tests.md) for the lock.

**Review.** A reviewer filled one disk of three: a peer's and another's under `--peers`, with and without room later; before and between two jobs under `--jobs-dir`; and so that it had 1 to 6 or 8 names left, or no blocks.
All machines exited with 0. Under Slurm, with the first or the last node's disk full, the job completed on the other two.

**Cost.** If every machine's disk is that full, they all wait and say why, where they used to exit. A machine that stands by reads the ledger twice a second.
