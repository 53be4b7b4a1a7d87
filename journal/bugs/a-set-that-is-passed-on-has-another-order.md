# A set has another order if it is reached through a library's object, a method or a keyword

Group: identity. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of pools and resumes.

**How it showed.** Tracers got each other's means, on a pool and after a resume. The function lay behind `map_blocks` or `np.vectorize`, or gave the set to a method called `add`, or got it by a keyword and walked over `names - {"mask"}`.

**Cause.** [The search for sets](../orders-of-sets.md) enters no object of a library, and took a use that it could not follow for a plain walk.

**Fix.** It starts from every function of the analyst's that the digest or the pickle has met. If a set's order can be seen at all, and the code walks over any set that it makes, that counts as made from the first. A check such as `if missing := a - b:` is no walk.

**Test.** `test_one_answer.py`, the rows from "a set behind an object of NumPy" to "a difference of a keyword argument", and "the same with a walrus".

**Cost.** Without a seed, a pool refuses a job that walks over a named set of strings and over an unrelated set that it makes.
