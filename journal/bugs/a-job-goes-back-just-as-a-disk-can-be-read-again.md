# A paused job may go back to its input just as a holder's disk can be read again

Group: progress. Kind: failed check. Rank: 4. State: open.

**Found by.** The simulator's seed 35945707864, also at eb6553ec.

**How it showed.** Fleets turned over three times in three seconds, with a failure timeout of 40 s. The lasting place failed now and then, and one disk could not be read for 47 s. The job paused, and went back to its input 21 ms after that disk had recovered. It set its commit aside.

**Cause.** It is not established. The pause named all 12 blocks for 45 s, and only two at its end. The checker objects that the coordinator itself held one of the parts that the status named, so the status may only have been stale.

**Attempts.** None yet.

**To avoid it.** Use `--on-loss wait`.

**Test.** `OpenSeed.AJobDoesNotGoBackJustAsADiskCanBeReadAgain`, which is expected to fail.
