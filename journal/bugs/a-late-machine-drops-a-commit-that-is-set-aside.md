# A machine of a later launch that is left alone drops a commit that is set aside

Group: commits. Kind: lost data. Rank: 2. State: fixed.

**Found by.** Reading the code; then a story in the simulator, and an independent check of the operator's tools on real processes.

**How it showed.** A job that was not closed had gone back to its input, and set its commit aside. The rest of its first launch then died. A machine that had joined later began the job again without a pause, and the commit was deleted before its holders returned.

**Cause.** The rule that keeps the work in its launch asked whether the record had a commit, and not whether it had any saved work. Two rules of the resume did the same, so an empty ledger could also drop such a commit after an outage.

**Fix.** All of them now count a commit that is set aside. The job pauses and asks for `--unchanged`, as it does with a commit, and `blockwork restart` ends that pause too. The checker of lineages no longer excuses a change of launch.

**Test.** `SetAside.MachinesOfALaterLaunchWaitForAWordAndKeepIt`.

**Cost.** Such a job now waits for a person even if the holders of that commit never return.
