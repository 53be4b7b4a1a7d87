# A job that is killed as it starts replaces a later job's output when it is resumed

Group: output. Kind: lost data. Rank: 3. State: fixed.

**Found by.** An independent check of outputs. It broke promise 10.

**How it showed.** A census was killed within 30 ms of making its directory. A later one published to the same path. The resume of the first replaced that catalog, with status 0.

**Cause.** A job can be resumed once it has its `job.json`, but notes what it has found only when its ledger has a record. So the resume's finding was the first.

**Fix.** The launcher keeps its findings in its directory at once. A resume notes those, and so does a node that is given its command again. If they are missing too, a resume of anything but an append notes that it has found nothing.

**Test.** `test_early_deaths.py::test_its_resume_replaces_only_what_it_had_found`.

**Cost.** One small file for each job with outputs, which is not synced. A job that dies before writing that needs `--from-start` to replace an earlier output.
