# A script whose appends draw one map cannot be resumed once that is deleted

Group: scripts. Kind: broken promise. Rank: 5. State: open.

**Found by.** An independent check of [the fix for such scripts](a-script-whose-appends-draw-a-map-is-not-resumed.md). It breaks promise 186.

**How it showed.** The resume's first append drew its old map again. The last then said that the map "is no longer what this call wrote; move it away and resume", after which all this repeated. Nothing was lost.

**Cause.** A finished job writes a missing output again, although a later job has used that path.

**Why it is not fixed.** An append that has been followed could leave its map missing. But it does not know the later one's path, so a script with a map for each year would then end with 0 and lack one.

**To avoid it.** Keep the map until the script has ended, or run the rest as a new script.

**Test.** `test_resuming_appends.py::test_and_although_each_append_draws_the_map_anew`, one case of which is expected to fail.
