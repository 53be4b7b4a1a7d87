# A pool repeats the draws of a generator that a script gave to a module, or that has no name

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of pools and resumes.

**How it showed.** All members of an ensemble got the same noise. The module's generator had been made by `setup(seed)`, which was a fault of an unreleased fix, or it was the default of an argument.

**Cause.** A machine advanced one generator, and sent back the state of another, or of none.

**Fix.** A bit generator is taken from the Generator that is in its place. A generator without a place is known by its order among the values that the digest meets on both sides.

**Test.** `test_one_answer.py`, the rows "a generator that the script gives to a module" and "a generator that is a default".

**Cost.** A machine takes the digest twice if the job has a generator without a place.
