# Python read another object in place of one whose key has brackets

Group: input. Kind: wrong answer. Rank: 5. State: fixed.

**Found by.** The test for [an append to such a key](an-append-in-a-bucket-takes-the-rows-of-another-record.md).

**How it showed.** `bw.open("s3://bucket/run[[]1]/a.nc")` matches only `run[1]/a.nc`. It gave the cells of `run1/a.nc`, which lay in the same bucket.

**Cause.** Python expanded the pattern, and handed the matches to the engine, which took each for a pattern again. `ModelGrid` did so three times.

**The same mistake elsewhere.** `bw.census` made its local paths absolute before the engine expanded them. So in the directory `run[1]`, a listed file that was missing was read from `../run1`. The home directory in `~/*.nc` was part of the pattern too.

**Fix.** Python expands what it is given once, before it adds a directory, and the engine takes the result for names. A URL that is the key of one object, and as a pattern matches only others, is refused with the way to escape it. The listing shows both, so that costs no request. To prefer the key would let a stray object hide a whole record.

**Test.** `test_patterns.py`, and `test_loops_of_appends.py::test_an_input_can_name_such_a_key_too`.

**Cost.** `s3://bucket/run[1]/a.nc` is refused if both that and `run1/a.nc` exist, also on the command line and in C++.
