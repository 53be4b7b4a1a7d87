# A status that is still on its way shortens the wait before a redo

Group: commits. Kind: failed check. Rank: 4. State: fixed.

**Found by.** The simulator's seed 35951203004.

**How it showed.** A fleet was replaced within a millisecond. The job went back to its lasting copy 19.99 s after the old fleet's last write, where promise 57 says 20 s.

**Cause.** A new coordinator counts the silence from the last status that it has read. But a later one may not have reached the ledger yet.

**Fix.** A status that is younger than a call of the ledger may take proves no silence, so that counts from the takeover.

**Test.** `Story.AFreshStatusProvesNoSilence`.

**Cost.** After such a quick takeover, a redo comes up to 2 s later.
