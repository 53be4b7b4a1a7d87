# A coordinator without the mount can spoil the lasting copy, if it holds every shard

Group: commits. Kind: lost data. Rank: 3. State: open.

**Found by.** A reviewer of [the fix for other machines without the mount](a-machine-without-the-mount-spoils-every-lasting-copy.md). It is older than that fix.

**How it showed.** One of two nodes came back without the mount of `--lasting-copy`, and the other died later. The survivor replaced the sound copy by one on its own disk, with no warning, and the next fleet went back to the input.
The same happened if the folder was unmounted under the running coordinator of two nodes.

**Cause.** To that coordinator the last copy looks deleted, so it makes a new one. No other machine checks what it uploads itself.

**Attempts.** The check of others' uploads catches a coordinator that has never had the mount, while another machine is there. Left to try: have another machine check the coordinator's uploads.
A lone machine cannot tell a missing mount from a deleted folder, which it must copy to again. It would have to keep the old copy in the record beside the new one.

**To avoid it.** Start a node only once the folder is mounted, or keep the copy in a bucket or beside the ledger.

**Test.** `test_lasting.py::test_nor_does_a_survivor_without_the_mount`, which is expected to fail.
