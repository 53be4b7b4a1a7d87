# `synth` and `report` replaced any file

Group: output. Kind: lost data. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** They replaced real data, a protected file, a catalog and `job.json`.

**Cause.** They did not ask the rule for replacing.

**Fix.** They write a `WholeFile`, whose seal names them as its author. The next writer of a path clears what a killed one has left.

**Test.** `test_replacing.py::test_synth_and_report_replace_only_their_own_files`

**Cost.** A new refusal, and `synth` reads its file back.
