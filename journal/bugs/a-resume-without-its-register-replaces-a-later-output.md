# A resume whose ledger has lost the register of editions replaces a later output

Group: output. Kind: lost data. Rank: 3. State: fixed.

**Found by.** An independent check of the operator's tools. It broke promise 10.

**How it showed.** A killed job's ledger lost its oldest files, as to a lifecycle rule, but kept its record. Its resume replaced what a later job had published, with status 0. On separate machines, a gap among those registers ended each resume in an internal error.

**Cause.** Without a finding in the ledger, a launcher notes its own. And the log asserted that its founders are named once.

**Fix.** A resume notes [what its directory has kept](a-job-that-is-killed-as-it-starts-replaces-a-later-output.md). The first founders count.

**Test.** `test_damaged_registers.py::test_a_job_that_has_lost_its_findings_replaces_no_later_output`.

**Review.** An independent check removed the whole ledger, which passed for `--from-start`. It no longer does.

**Cost.** A job that has lost its ledger needs `--from-start` to replace its own earlier output, unless it gives the same bytes. A machine that is not resumed has only the ledger, so the guide still says to keep the registers with the record.
