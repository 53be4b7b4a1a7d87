# Crafted states with one hash replaced each other

Group: commits. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** States that differed in two bytes were saved as one, and after a death their blocks got each other's state. It took eight chosen
bytes of input.

**Cause.** A store keeps one blob for each hash, and the hash was XXH3 with its public secret.

**Fix.** `hash_of` is the first half of SHA-256. A secret for XXH3 was the other choice. It would have to reach every reader of a store, in a
process that may run several jobs, and XXH3 claims nothing against an adversary even with one. Spilled states, which are only compared with
themselves, use the quick digest.

**Test.** `PackSet.KeepsCraftedBlobsApart`

**Cost.** Every state and piece is hashed where it is made, where it is received, and when it is read back. `openssl speed` gave 1.8 GB/s on one core
with SHA instructions; without them it is several times less. The effect on a whole job was not measured. Every stored hash has changed.
Since then, [only a blob's maker computes that hash](../hash-once.md).
