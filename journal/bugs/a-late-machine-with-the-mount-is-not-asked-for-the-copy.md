# A machine with the mount that comes during a pause is not asked for the lasting copy

Group: commits. Kind: lost data. Rank: 4. State: fixed.

**Found by.** A test of [the fix for machines that come together](two-machines-without-the-mount-drop-a-sound-lasting-copy.md).

**How it showed.** The first two machines of a new fleet lacked the mount of `--lasting-copy`, and the job paused. A third came with the mount. The job went back to its input all the same.

**Cause.** Only members retrieve. A paused job admits a machine only if no shard would then be missing, and one that two machines have failed to retrieve still counts as missing.

**Fix.** A machine that does not see [the recorded folder](../lasting-folder.md) is no witness of a loss. Whatever has made two others fail, such as a lack of keys, a newcomer that has failed at nothing is admitted and asked.
If it comes after the job has gone back to its input, the coordinator hands its role to it. It then finds the copy that was set aside, and the job returns to that.

**Test.** `test_lasting.py::test_a_late_machine_with_the_mount_is_asked_for_the_copy`, `Lasting.ALateMachineWithTheMountIsAskedForTheCopy`, `LastingSources.ANewcomerIsAdmittedToTryAShardThatIsMissing` and `AMachineWithoutTheFolderIsNoWitnessOfALoss`.

**Cost.** If the copy is really lost, each newcomer begins the 20 s before a redo anew. `blockwork restart` ends that wait.
