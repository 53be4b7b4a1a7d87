# A machine that starts on a full disk exits with status 2

Group: progress. Kind: broken promise. Rank: 3. State: open.

**Found by.** The second and third checks of the promises, with seeds 460086, 470060 and 470078 of `tests/soak/promises.sh`. It breaks promise 71: the machines that do not give the answer exit with status 0.

**How it showed.** A machine whose disk was full as it started, or between two jobs of a script, said "cannot use ...: No space left on device" or "cannot keep a store in ...", and exited with 2, which stands for bad usage or input. The others finished with the right answer. A machine whose disk fills a moment later stays in the job.

**Cause.** `JobDir::lock` and the constructor of `PackSet` throw `BadInput` whatever keeps them from making a folder or a lock file. It takes a disk that refuses new names. A tmpfs that is only out of blocks does not, and a machine that starts on one ends well.

**Attempts.** None was built, since neither half is safe alone. A launcher without its lock would not keep a second one out of the directory. A store that began without its folder would be counted as [a second store for input that cannot be saved there](input-is-still-loaded-where-it-cannot-be-saved.md), where today that machine stays away. And a job with no other machine is rightly refused, as `test_a_disk_that_is_too_full_for_the_directory_is_named` requires.
Left to try: on `ENOSPC` or `EDQUOT`, a machine that has others says so and does not join. It tries again until there is room, or until the ledger shows the job's outcome, which it then reports as the others do.

**To avoid it.** Make room on that disk, and start the machine again. If the job has ended meanwhile, go by the other machines' status.

**Test.** `test_disks.py::test_a_machine_whose_disk_is_full_as_it_starts_ends_well`, for the lock and for the store, which is expected to fail.
