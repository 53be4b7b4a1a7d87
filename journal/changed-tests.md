# Fault tests that were changed

A reviewer who had not made a change checked that it left the test as strict. These are the changes up to b8d941b;
[the audit](../docs/audit.md#tests-that-others-had-changed) has the later ones.

| change | was the test wrong? | is the new one as strict? |
| --- | --- | --- |
| kill during compaction: kept blobs among dead ones | yes, they never moved | stricter |
| the store's lock: the grandchild leaves by `_exit` | yes, it joined a thread that it did not have | yes |
| Python: the job says that it is in round 30 | yes, status lags while a callback blocks | yes, and the kill comes later |
| cluster: older certificates, two rules for cuts, resets let through, the paced worker's wait | yes | yes |
| simulator: repair only from a whole copy | yes | yes, and it now covers having no copy at all |
| a one-way cut turns two-way after 20 s | yes, for two cuts at once | no; now only while there is a second cut |
| the time limit counts a slow disk | yes | nearly; now only on a live machine |
| the operator frees disks when all members' are full | yes | no; now only if a cut can explain why no other machine joins |
| a one-copy result after a full disk | yes | no, any full disk excused it for ever; now only if no other member's works and is in reach, and two copies once made must stay |
| a rollback after a callback throws | yes | no; now only after a replay |
| the model takes a merge's rounds from the engine | beyond 64 blocks | no; it counts them itself again, but for arrays beyond 64 blocks |
| blocks on living workers may move at a commit | yes | no; now only to another worker, and if they have not run past the commit |
| a result's second copy is not asked for behind a cut, once a disk has been full (357eaf2) | yes, only a disk within reach is promised | no, a disk that was full long ago excused it; now only while one is full |
| bad copies: the old disk is older than a whole merge (1fbdc2e) | yes. In 48 runs of the old steps, the 24 with both commits in one merge went on from that disk, each to the right catalog | yes, it asserts the same |
| the model's `conclude` phase (9b2bfc0) | no, it lacked scans and spread arrays | stricter: their last callbacks must find the model's state, in the model's round |
| the checker of leads skips redistributions (9b2bfc0) | it would have thrown, as they have no links | yes, none was simulated before. Their messages are checked, but not how far a block runs ahead in one |
| changed input: the census's own message will do (7f26aa3) | yes, the census may notice first | yes: still status 2 and no catalog, and a new test demands the library's message of a job that does not look |
| a one-copy result whose swap lands late is judged by when it was sent (96655c6, cbf35e0) | yes, a swap cannot be called back | not at first, as a disk that filled after the sending excused it; yes since cbf35e0 |
| the same excuse, narrowed to while a disk is full (941a75f) | it was too lax | stricter: a disk counts as full only after a full-disk fault, so every result that it excuses was excused before |
| the `recovery` benchmark stops its machine at 50% of the undisturbed time, not 60% (65b3b76) | yes, a quick run had ended by then | it is a measurement with no limit, and still demands the answer and a recovery. There is a sixth less work to redo, and its table says "halfway" |
