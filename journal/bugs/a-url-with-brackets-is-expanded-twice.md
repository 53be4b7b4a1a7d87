# Python reads another object in place of one whose key has brackets

Group: input. Kind: wrong answer. Rank: 5. State: open.

**Found by.** The test for [an append to such a key](an-append-in-a-bucket-takes-the-rows-of-another-record.md).

**How it showed.** `bw.open("s3://bucket/run[[]1]/a.nc")` matches only `run[1]/a.nc`. It gave the cells of `run1/a.nc`, which lay in the same bucket.

**Cause.** Python expands the pattern, and hands the matches to the engine, which takes each for a pattern again.

**Why it is not fixed.** Nothing has been tried. The engine's `Dataset` and the census need a way to be given names that are no patterns. To prefer a key that is spelled like the pattern would let a stray `*.nc` hide a whole record.

**To avoid it.** Keep `[`, `*` and `?` out of keys.

**Test.** `test_loops_of_appends.py::test_an_input_can_name_such_a_key_too`, which is expected to fail.
