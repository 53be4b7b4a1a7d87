# A script's census with a map failed on a machine that followed

Group: scripts. Kind: crash. Rank: 2. State: fixed.

**Found by.** A reviewer, by an existing test. Taking the summaries of outputs from the ledger brought it.

**How it showed.** On separate machines, `bw.census(map=..., ...)` raised `IndexError` on the machine that did not write the outputs.

**Cause.** The ledger has a summary for the map too, which is not among the outputs that the script names.

**Fix.** Only the summaries of those outputs are taken, as in `check_published`.

**Test.** `test_several_jobs.py::test_a_resumed_script_does_not_open_a_later_jobs_output`

**Cost.** None.
