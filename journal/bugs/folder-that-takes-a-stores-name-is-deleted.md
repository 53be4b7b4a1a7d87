# A folder that took a store's name at the last moment was deleted

Group: output. Kind: lost data. Rank: 3. State: fixed.

**Found by.** A reviewer of security, by reading.

**How it showed.** Another folder was given the output's name between the writer's last check and its rename. It was deleted, with status 0.

**Cause.** A rename has no condition, and the writer removed whatever it had displaced.

**Fix.** It compares that with the store that it had checked. Anything else is kept beside the output as `displaced-*`, and the job fails and names it. A writer that dies or is fenced in just that moment still loses it.

**Test.** `test_publishing.py::test_a_folder_that_takes_a_stores_name_at_the_last_moment_is_kept`

**Review.** A reviewer did the same with [a single file](file-saved-just-before-the-rename-is-replaced.md), which was lost.

**Cost.** One more look at each file of the earlier store.
