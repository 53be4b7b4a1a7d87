# An append that woke late cut a later one back

Group: output. Kind: lost data. Rank: 1. State: fixed.

**Found by.** The scene `appends_in_a_folder` of `tests/soak/promises.sh`, with seed 612002.

**How it showed.** An append to 27 days stalled. Another extended the same outputs to 30 days, and exited with 0. The first then woke, and the catalog went back to 27 days.
The labels and the links kept 30, so every further append was refused.

**Cause.** In a folder, a writer checks which output has the name, and then renames its draft. It had stalled between the two. What it displaced was a job's intact output, so it deleted that.
A single file in a bucket is replaced under a condition, and had no such gap.

**Fix.** Before its last check, an append or a resume marks its attempt, and takes away the marked drafts of other jobs for that name. So one of two writers either has no draft left to rename, or sees the other's output.
Putting the displaced output back would have shown the older one for a moment, or for good if the writer died. A lock would have let a stalled job hold up all others.

**Test.** `test_an_append_that_stalls_after_its_last_check_does_not_cut_a_later_one_back`
