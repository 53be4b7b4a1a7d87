# A script that writes a catalog and then appends to it cannot be resumed

Group: scripts. Kind: broken promise. Rank: 3. State: open.

**Found by.** Building `--append`. It breaks promise 55.

**How it showed.** The resume stopped at the first call, with "eddies.csv is kept: append=True has extended it". Nothing was lost.

**Cause.** A resume of an earlier job must not cut an extended output back, and that rule makes no exception for a later job of the same script.

**To avoid it.** Use one call with `append=True`.

**Test.** `test_known_issues_in_python.py::test_a_script_is_resumed_although_it_has_extended_its_own_catalog`, which is expected to fail.
