# A callback on a pool can swallow the refusal of a module that it imports

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** An independent check, which followed a lead of the rule's author.

**How it showed.** The notebook had set a variable of a module that a callback imports under `try` with a bare `except:`. A pool returned the callback's fallback, -1, where the client's host gives 5, with status 0. An import in a thread did the same.

**Cause.** The refusal was only an exception inside the analyst's code.

**Fix.** The process remembers it, and raises it again as each callback, `combine` and job returns.

**Test.** `test_and_although_it_catches_everything`.
