# A job went back before its 20 s had passed, although a node had just reached the ledger

Group: progress. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** The simulator's seed 35944600215 at eb6553ec (promise 57).

**How it showed.** A new machine took over, and was restarted within milliseconds. It then went back to the lasting copy after a pause of 18.6 s.

**Cause.** A new fleet counts the holders' silence from the last status, because any node that had reached the ledger since would have written another. But a node may take over and die before its first status.

**Fix.** The silence counts from the last status only if that belongs to the record's epoch.

**Test.** `Needless.ASilenceIsNotCountedFromBeforeAnotherMachinesTakeover`

**Cost.** If a fleet dies between a new epoch and its first status, the next one waits the full 20 s.
