# A fleet that died in `finish` left a job that no later fleet would finish

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of a job's record under faults (promises 179, 249 and 250). The rule that `finish` gets no second, different result had brought it, so no release has it.

**How it showed.** A deterministic job wrote a Zarr store to a bucket, and its machines died in its `finish`. Each later fleet exited with 1, saying that the new result may differ, until a person resumed.

**Cause.** Results were compared by the heads of their logs. Those also cover the epoch and the folder in which each piece was staged, and the stripe that keeps it. We had written that down as a cost, and missed that it breaks the promise of an unattended job.

**Fix.** Results are also compared by a digest of the pieces' contents, in order, which the writer learns as it writes them.

**Test.** `test_stalled_finish.py::test_a_result_is_the_same_wherever_its_pieces_were_staged`

**Cost.** A writer remembers one more hash for each piece that it adopts in a folder. If one fleet stages a piece and the next sends it through the log, the results still count as different.
