# Different texts for `add_to_fingerprint` gave one fingerprint

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of resumes, by reading.

**How it showed.** In C++, adding "1" and "23" gave the fingerprint of "12" and "3".

**Cause.** The texts were joined with nothing between them.

**Fix.** Each is hashed by itself.

**Test.** The case "texts" of `FingerprintTest.EveryArgumentOfAStepCounts`

**Cost.** None.
