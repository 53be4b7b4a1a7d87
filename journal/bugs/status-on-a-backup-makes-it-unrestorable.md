# `blockwork status` on a backup of a store keeps it from being restored

Group: commits. Kind: broken promise. Rank: 2. State: fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** Stores and ledger were copied together, and the job went on. After a look at the backup with `blockwork status`, a restore of all of it was refused as a ledger that had gone back.

**Cause.** The copy still names the live ledger. Status saved that ledger's newer record in it, as the last that it had shown.

**Fix.** Status saves nothing in a store that is not where its node last ran. A second check found the same for a job on one host with its ledger elsewhere, so there it saves nothing outside the directory in which the coordinator last ran.

**Test.** `test_backups.py`.

**Cost.** If a store has been moved and not yet resumed, status may show an older commit there while the ledger is silent.
