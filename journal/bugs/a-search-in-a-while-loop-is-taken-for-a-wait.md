# A search in a `while` loop was taken for a wait

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer, in [the third search](../reviews/third-search-of-identity.md).

**How it showed.** A callback counted its days by `while os.path.exists(f"day_{days + 1}")`. A day was added. The resume used both values, with status 0.

**Cause.** No look counted in a line that began with `while`.

**Fix.** It counts if the loop's body assigns to a variable that the test passes to a call.

**Test.** In `test_resuming.py`: `test_a_new_day_counts_though_the_output_has_like_names`

**Cost.** A worker parses each file of the analyst's from which a look is made.
