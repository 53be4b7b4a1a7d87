# A leaving machine's window cost a recovery, though others were computing it

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The simulator's seed 49731002035 at bad99fff.

**How it showed.** Both machines of a team got notice, and their window outlasted the grace. Another team had begun the same window long before they left.
The job still counted a recovery, and with `--recovery rollback` it dropped all work since the last commit.

**Cause.** Any attempt on a machine that left counted as lost work. So did any departure under a new coordinator that had not yet heard from every machine, which is the usual case when the old coordinator is the one that leaves.

**Fix.** A departure loses no work if each of the machine's attempts is still computing, and has a duplicate that stays. A new coordinator lets a machine go only once it knows all attempts, unless some machine is silent.

**What remains.** A window that outlasts the grace and has no duplicate is computed again, as [the guide](../../docs/cluster.md#machines-that-get-notice) says. That counts as a recovery, and the simulator's checker [does not allow for it](a-window-that-outlasts-the-grace-gets-no-verdict.md).

**Test.** `Sliding.AMachineThatLeavesCostsNoRecoveryIfOthersAlreadyComputeItsWindow`
