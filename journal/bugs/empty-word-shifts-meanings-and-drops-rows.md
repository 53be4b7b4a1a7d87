# An empty word shifted a column's meanings, and dropped rows

Group: output. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** `flag_meanings` paired later words with the wrong numbers, and pandas skipped the blank lines of a CSV.

**Cause.** The word was written as nothing.

**Fix.** It is `_` among the meanings, and quoted in a CSV.

**Test.** `test_outputs.py::test_an_empty_word_keeps_its_rows_and_the_meanings_of_the_others`

**Cost.** A CSV has `""` for an empty word.
