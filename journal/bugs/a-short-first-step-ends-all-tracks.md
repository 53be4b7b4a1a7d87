# A short first step in time ended all tracks

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** Reading the code. It was listed as a limit.

**How it showed.** With the days 0, 0.1, 1 and 2, every track ended after the second snapshot. The census warned of a gap, and `label` said nothing.

**Cause.** The second step is compared with the first alone.

**Fix.** That is refused if the third step is about as long as the second. Letting the third step decide would change earlier tracks when snapshots are added. Never counting the second step would link the days 0, 1 and 400.

**Test.** `test_census_times.py::test_a_short_first_step_does_not_quietly_end_all_tracks`

**Cost.** Such a record needs `--ignore-dates`, or must begin at its second snapshot.
