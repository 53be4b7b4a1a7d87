# Coordinators took turns for ever if placing the blocks was slow

Group: progress. Kind: hang. Rank: 3. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** With 131,072 blocks and `--failure-timeout 0.5`, each was replaced before it could propose.

**Cause.** The wait for a stalled status never grew.

**Fix.** [It now doubles](slow-ledger-lets-a-cut-off-machine-take-over-for-ever.md). Placing is no faster, so one that takes over 26 s still needs a longer `--failure-timeout`.

**Test.** `Progress.AMachineThatIsCutOffStopsTakingOverFromASlowStatus`. The reviewer's reproducer started after 11 takeovers.

**Cost.** None.
