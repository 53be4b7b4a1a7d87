# A new machine is told to resume a store that holds no job

Group: scripts. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** An independent check of backups. It breaks promise 61.

**How it showed.** Under `--jobs-dir`, a machine with a new store refused a saved result, and named `blockwork resume`. That answered that the store holds no job.

**Cause.** A saved result is refused before any job has been launched, and so before the store has the `job.json` that a resume needs.

**Fix.** Such a machine names its own `blockwork node` command: with the word that it lacks, or with new directories to compute everything again. That command now takes `--any-order` too.

**Test.** `test_skipped_jobs_on_nodes.py::test_new_machines_are_given_remedies_that_need_no_earlier_store`.

**Cost.** None.
