# On separate machines, an amended output that was gone stranded the job that read it

Group: scripts. Kind: lost data. Rank: 3. State: fixed.

**Found by.** The developer of [the fix for outputs that are written again there](a-rewritten-output-strands-a-job-on-nodes.md), of which this is the rest.

**How it showed.** `finish` adds to the first job's output, the second job reads that and is stopped, and the file is removed. The resume writes it again, and refuses the second job. Its commit is kept, but cannot be used.

**Cause.** A seal covers only what the job itself has written, under that name. By the code, an output that the script renames is in the same position.

**Fix.** An earlier output that has no seal that counts is hashed before the job that reads it begins, as it is on local machines when that job ends. The hash is kept in the shared directory under the output's stamp, so the leader spares the others the reading.
If it is written again with the same bytes, the job keeps its first fingerprint. If only attributes differ, the refusal names them, and `--unchanged` goes on. That does not cover other cells, nor another scale factor.

**Test.** `test_resumed_input.py::test_on_separate_machines_an_output_that_is_written_again_is_the_same_input`, `test_resumed_input.py::test_on_separate_machines_too_other_attributes_take_the_users_word` and the one after it.

**Review.** A reviewer read the fix, and found no fault. No other trigger was tried.

**Cost.** Before such a job the leader reads the whole output, and decodes an amended NetCDF file on one thread. After it has been written again, every machine may do so at once. Outputs in buckets are not covered.
If a script renames its output, a machine that looks only after another has done so does not know the file, and may be refused. That was seen once, and the other machine finished the job from its commit.
