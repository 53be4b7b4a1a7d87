# A sliced or loaded Dataset lost its dates, and tracks crossed a gap

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of the census and its outputs. It breaks promise 94.

**How it showed.** With `ocean_time(time)` as a plain variable, the catalog of a slice had no dates, and a track ran across a gap of a year. A lone map lost its date too.

**Cause.** Only xarray's coordinates were described to the engine, which in a file also takes a variable that is named as a time.

**Fix.** Every variable that may hold the dates is described, and the engine chooses as it does in a file. A check of that fix found that a plain variable then overruled a coordinate which the script had assigned. Such a coordinate now wins, as it did before.

**Test.** `test_census_dates_and_poles.py::test_dates_in_a_plain_variable_are_kept`, and the next
