# A machine with the mount that comes during a pause is not asked for the lasting copy

Group: commits. Kind: lost data. Rank: 4. State: open.

**Found by.** A test of [the fix for machines that come together](two-machines-without-the-mount-drop-a-sound-lasting-copy.md).

**How it showed.** The first two machines of a new fleet lacked the mount of `--lasting-copy`, and the job paused. A third came with the mount. The job went back to its input all the same.

**Cause.** Only members retrieve. A paused job admits a machine only if no shard would then be missing, and one that two machines have failed to retrieve still counts as missing.

**Attempts.** None was built. If a shard counted as missing only once every machine had tried, a large job would take very long to pause in an outage. Left to try: admit machines during a pause.

**To avoid it.** Start a node only once the folder is mounted, or give `--on-loss wait` and then mount it.

**Test.** `LastingSources.ANewcomerIsAdmittedToTryAShardThatIsMissing`, which is expected to fail.
