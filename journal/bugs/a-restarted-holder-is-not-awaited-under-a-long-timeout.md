# Under a long failure timeout, a job goes back although a holder has restarted

Group: commits. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The simulator's seed 46728580665 at 8a484968.

**How it showed.** The failure timeout was 40 s. Six of seven machines restarted, and one took over from the old coordinator. The two holders of a shard never reached the new one; the one that we traced was still dialling the old one 36 s later. By then the job had paused for 20 s, and went back to its input.

**Cause.** The product. By the code, a node that is no successor reads the ledger only near the end of the failure timeout, but the wait before a redo does not grow with that timeout. It costs the time to compute the work again.

**Fix.** In a job that may redo, a node that has not heard its coordinator for 4 s reads the ledger, whatever the failure timeout. It thus finds the new coordinator, or else gives its sign as a holder.

**Test.** `Pause.ARestartedHolderIsAwaitedUnderALongTimeout` and `Pause.SoIsOneThatRestartsDuringThePauseAndIsCutOff`. Both fail without the fix, with the seed's message.
Our first versions of them failed for a wrong reason: their holders restarted only after the job had gone back.

**Cost.** One read of the ledger every 4 s from each such node.
