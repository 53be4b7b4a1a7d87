# Crafted states with one hash replace each other

Group: commits. Kind: wrong answer. Rank: 2. State: open.

**How it showed.** States that differed in two bytes were saved as one, and after a death their blocks got each other's state. It takes eight chosen
bytes of input.

**Cause.** A store keeps one blob for each hash, and the hash is XXH3 with its public secret.

**Attempts.** A design with one key for each process, derived from the job's secret, was drafted and not built: a program may run several jobs at once
on its threads, and their launchers would share that key. The key must be passed to `StoreReader` and to `open_piece`, and set in each node after its
fork.

**To avoid it.** Do not analyse input that an adversary has made for the purpose.

**Test.** `PackSet.KeepsCraftedBlobsApart`

**Cost.** None.
