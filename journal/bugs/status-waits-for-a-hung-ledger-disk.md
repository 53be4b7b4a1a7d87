# `blockwork status` does not end while the ledger's disk hangs

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The reviewer who checked the promises, by freezing the disk of a directory ledger (seed 450002 of `tests/soak/promises.sh`).

**How it showed.** Two calls of `blockwork status` took 12 s, and returned only when the disk was thawed. [Promise 73](../../docs/promise-list.md) allows a second or two.
In the test, the command prints its answer, with `ledger_answers` false, but does not exit. Whatever waits for it to exit waits for the disk.

**Cause.** By reading: the first read of a directory ledger makes a file in it (`refresh_directory`), so that an NFS client forgets the names it has cached.
The command gives up on that read in time, but a process cannot exit while one of its threads waits in the kernel for a frozen disk.

**Fix.** The command reads the ledger in a child, which sends back the text and closes all its files. If the ledger has not answered, the command does not wait for that child's end.

**Test.** `test_launcher.py::test_status_ends_while_the_ledgers_disk_hangs`. It is skipped without root, a loop device, `mkfs.ext4` and `fsfreeze`.

**Review.** A reviewer asked about a finished job, a missing directory and a plain file, with standard files closed or full, and with SIGCHLD ignored. Nothing was wrong.

**Cost.** A fork. Each call leaves a process behind until the disk answers.
