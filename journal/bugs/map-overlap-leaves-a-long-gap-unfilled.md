# `map_overlap` passed an interpolation across a gap that was longer than a block

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** It was the first case of [a long reach in few places](map-overlap-misses-a-long-reach-in-few-places.md).

**How it showed.** A gap of 160 days, in blocks of 100, was left unfilled.

**Cause.** The block and the larger block both ended within the gap, and got the same wrong values.

**Fix.** A made-up gap shows whether the function looks across gaps. If so, each block follows the real gaps that begin in it or next to it to their ends, and compares. Short gaps and land are not refused. [Other reaches still escape](map-overlap-misses-a-long-reach-in-few-places.md).

**Test.** `test_likely_mistakes.py::test_an_interpolation_across_a_long_gap_is_right_or_refused`, `test_so_is_one_across_a_gap_in_a_single_series`

**Cost.** Three small calls for each worker and divided axis. For a function that looks across gaps, a block reads as far as its gaps go, up to about eight million cells at a time; beyond that it follows only one gap.
