# On separate machines, an output that a resume wrote again stranded the job that read it

Group: scripts. Kind: lost data. Rank: 2. State: fixed.

**Found by.** A reviewer of the operator's tools.

**How it showed.** The first job's output was removed while the second was stopped. The resume wrote the same bytes again, and refused the second job with status 2, also with `--unchanged` and under Slurm.

**Cause.** The file's time is in the fingerprint, and [the comparison of contents](a-script-that-tidies-its-outputs-cannot-be-resumed.md) is made only on local machines, where one launcher knows that all have ended.

**Fix.** An output's seal is a hash of its contents, and costs nothing to read. A job that reads earlier outputs is also known by their seals, if the ledger says that they are as they were published.
The machines agree in the shared directory on the fingerprint that such a job had first, and it keeps that (`launcher/first_fingerprints.cpp`). A file that has its old time but another version gets no such credit.

**Test.** `test_resumed_input.py::test_on_separate_machines_an_output_that_is_written_again_is_the_same_input`. The one after it guards against accepting too much.

**Review.** A reviewer edited a Zarr chunk under its old time, swapped two outputs of one name, and edited an output while it was read. The first two were refused.
But the edit passed [beside an output that was written again](an-edited-output-passes-beside-one-that-is-written-again.md), and so did [the third](a-commit-of-an-edited-output-passes-for-one-of-the-new.md). Both were mended, and an unfinished reader now needs `--unchanged`.

**Cost.** Before such a job, each machine reads the earlier job's ledger and lists the output twice, and a script's digest is made twice. `job-sequence` has a new folder, `fingerprints`.
[An output that the program has changed or renamed](an-amended-output-that-is-gone-strands-a-job-on-nodes.md) has no seal that counts, and is hashed.
