# One machine without the mount spoiled every lasting copy

Group: commits. Kind: lost data. Rank: 2. State: fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** One of three nodes came back from a reboot before the folder of `--lasting-copy` was mounted. Status showed a rising `lasting_round` and no trouble. Once all machines had gone, the next fleet went back to the input.

**Cause.** That node made the folder on its own disk, and uploaded its parts there. The coordinator recorded each copy on the uploaders' word alone.

**Fix.** Before it counts another machine's upload to a folder, the coordinator reads one index of it. If that is absent, another holder uploads those parts.
A coordinator that has never seen another's upload may itself lack the mount. So it then records nothing, keeps the last copy, and reports the trouble.
If its read fails, or hangs for as long as an upload may, the upload counts as before. A copy that the coordinator uploads alone is seen by no other machine, and so [is not checked](a-coordinator-without-the-mount-can-spoil-the-lasting-copy.md).

**Test.** `test_lasting.py::test_a_machine_without_the_mount_spoils_no_copy` and `test_a_coordinator_without_the_mount_records_no_copy`.

**Cost.** One small read for each uploader of each copy to a folder, and up to a tick before the copy is recorded. Buckets are not checked, and pay nothing.
