# One flipped bit, or one lost reset, hung the job

Group: progress. Kind: hang. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The receiver waited for the rest of a TLS record, or had dropped the connection, and the sender had nothing more to send.

**Cause.** Nothing watched a connection once the peer's kernel had acknowledged all.

**Fix.** A connection that is idle after a frame is sent 17 KB of padding, after 5 s and three more times. The receiver finds the damage and resets.

**Test.** `Tcp.PaddingIsSkippedAndShowsAFrameThatIsStuckBehindADamagedLength`. This test was not run without the fix; the reviewer's reproducer fails without it, and passes with it.

**Cost.** Frames have padding. A partition between two idle workers may now be noticed before they next exchange.
