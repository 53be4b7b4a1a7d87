# A generator in a column of pandas gave every worker the same numbers

Group: library. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** A reviewer of the library's fixes.

**How it showed.** Eight blocks on four workers drew from `members.rng[0]`, and got two different numbers.

**Cause.** The search for generators did not look into any object of pandas.

**Fix.** It looks into the columns of objects. One with a generator for each block counts as such a list does.

**Test.** `test_sharing.py::test_generators_in_a_table_are_seeded_too`; `test_a_column_with_a_generator_for_each_block_is_loaded_as_the_script_made_it` guards the other side.

**Cost.** One pass over each such column as the job starts.
