# Machines never joined over a round trip of two seconds

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of a recorded run. It broke promise 48.

**How it showed.** With a steady round trip of 2 s and no loss, the second machine never joined. The first ran alone, and saved nothing.

**Cause.** A try to connect was closed and begun again after 1.5 s, before its answer could come.

**Fix.** The first try stays open beside the later ones, and whichever is answered first is used. No timeout is longer.

**Test.** `test_slow_connections.py`. It loses each connection's first packets, since not every kernel can delay them. The first case, with a true delay, passes too.

**Cost.** One more descriptor for each connection that is not answered.
