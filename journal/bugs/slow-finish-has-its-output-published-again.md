# What a slow `finish` had added to an output was lost

Group: output. Kind: lost data. Rank: 1. State: fixed.

**How it showed.** With no fault, a `finish` of 15 s made the holders publish three times, the last time without `finish`.

**Cause.** The lease lapsed for want of progress, and a holder never ran `finish` twice.

**Fix.** The lease is renewed while `finish` runs, and `finish` follows every publication. `run()` returns only where the job was recorded as done.

**Test.** `Publishing.ASlowFinishKeepsItsRole`, `Planted.replace-a-slow-finish`, `Planted.publishing-again-without-finish`

**Cost.** A `finish` that hangs in a live process is waited for. If a holder dies after its `finish` has changed an output, the other refuses to replace that, as does a second run: nothing tells that change from a user's.
