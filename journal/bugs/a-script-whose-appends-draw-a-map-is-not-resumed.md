# A script whose appends draw a map cannot be resumed

Group: scripts. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** An independent check of outputs. It broke promise 55.

**How it showed.** After two appends with `map="map.png"`, the resume said that the map "is no longer what this call wrote". Neither remedy worked.

**Cause.** Only an output with a note could count as extended, and a map has none.

**Fix.** A map that a job has written passes if its catalog has been extended.

**Test.** `test_resuming_appends.py::test_and_although_each_append_draws_the_map_anew`.

**Cost.** The script's own code finds the later map there, as it [finds the longer record](a-resumed-script-reads-ahead-in-a-record-of-compute.md).
