# After a loss of power, every machine ignored `--from-start`

Group: scripts. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** A reviewer of the core.

**How it showed.** Each said that others had gone on with the job, which went on from the old commit.

**Cause.** A machine tells that by `last-record`, which is not synced, and was empty.

**Fix.** It also keeps `epoch-record`, a synced copy of the first record of each epoch, which names the same members.

**Test.** `test_from_start.py::test_from_start_acts_after_a_loss_of_power`

**Cost.** One synced write on each separate machine at each epoch.
