# A lone first machine without the mount makes the lasting copy on its own disk

Group: commits. Kind: lost data. Rank: 4. State: no fix is possible.

**Found by.** The design of [the lasting copy's folder](../lasting-folder.md).

**How it shows.** A job's only machine lacks the mount of `--lasting-copy`. Status shows a rising `lasting_round`, and no trouble. The machine goes with its disk, and the next one goes back to the input.

**Cause.** The first copy fixes the folder. It waits until two machines see that, but a machine that is alone cannot wait for a second.

**Why no fix is possible.** Take two runs of one machine. In the first, the folder lies on a disk that lasts, such as the root volume that the next machine will be given, or one that this machine exports. In the second it lies on a disk of the same kind that goes with the machine.
Every system call gives the same answer in both, and there is no other machine to ask. They differ only in what happens to the disk later. So whatever refuses to copy in the second also refuses in the first, and there that loses all of the work.
To demand a network file system, or a mount point, is such a rule. It would also pass a machine's own scratch disk.

**The default.** The machine copies, since that can only help. No sound copy is ever replaced in this way. As soon as a machine joins that does not see the folder, the job prints a warning.

**To avoid it.** Start a node only once the folder is mounted, or keep the copy in a bucket or beside the ledger.

**Test.** `test_lasting.py::test_the_copy_of_a_lone_first_machine_without_the_mount_outlasts_it`, which is expected to fail.
