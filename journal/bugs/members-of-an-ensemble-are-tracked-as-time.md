# The members of an ensemble were tracked as time

Group: input. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of outputs, on 66255f74.

**How it showed.** Three members of one date, joined as `ncecat` joins them, gave 12 tracks from member to member.

**Cause.** An unlimited first axis of four was taken for time, in the engine and again in `bw.census` of a Dataset.

**Fix.** Both guesses are deleted, so the census asks for `--leading time`. `bw.open` still joins files along such an axis, which gives it no role.

**Test.** `test_census_axes.py::test_an_unlimited_axis_is_time_only_if_the_user_says_so`

**Cost.** Records that have no other mark need that option.
