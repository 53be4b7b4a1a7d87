# `--check` replaced the job's own input

Group: output. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** A run that is refused without `--check` overwrote its input with it, and its outputs recorded no provenance.

**Cause.** The outputs were checked only on the other branch of `launch`.

**Fix.** They are checked before the first trial.

**Test.** `test_replacing.py::test_a_checked_run_spares_its_input_and_records_how_it_was_made`

**Cost.** None.
