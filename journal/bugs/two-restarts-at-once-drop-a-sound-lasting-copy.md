# Two `blockwork restart` for one pause drop a sound lasting copy

Group: commits. Kind: lost data. Rank: 3. State: fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** The command was given on two machines at once. The first sent the job to its lasting copy, and the slower one then sent it on to its input.

**Cause.** It saw the pause in one record, and dropped the commit of whichever it read next.

**Fix.** It asks for nothing if the job has saved anything, or changed its lineage, since the record in which it saw the pause.

**Test.** `test_restarts.py`.

**Cost.** None is known.
