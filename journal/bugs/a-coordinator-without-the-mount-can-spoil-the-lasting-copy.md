# A coordinator without the mount can spoil the lasting copy, if it holds every shard

Group: commits. Kind: lost data. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for other machines without the mount](a-machine-without-the-mount-spoils-every-lasting-copy.md). It is older than that fix.

**How it showed.** One of two nodes came back without the mount of `--lasting-copy`, and the other died later. The survivor replaced the sound copy by one on its own disk, with no warning, and the next fleet went back to the input.
The same happened if the folder was unmounted under the running coordinator of two nodes.

**Cause.** To that coordinator the last copy looks deleted, so it makes a new one. No other machine checks what it uploads itself.

**Fix.** All copies lie in [one folder that the ledger names](../lasting-folder.md), and no upload makes a folder. A machine that does not see it copies nothing, and the job says so.

**Test.** `test_lasting.py::test_nor_does_a_survivor_without_the_mount` and `test_a_folder_that_is_unmounted_under_two_machines_keeps_its_copy`; the invariant `keeps_the_folder_of_its_copies`; and the simulator's seeds from 15,000,800,000.

**Cost.** Each node looks for the folder every 2 s. A folder that was wholly deleted needs a `mkdir`. What is left is [a lone first machine](a-lone-first-machine-without-the-mount-copies-to-its-own-disk.md).
