# After `--jobs-dir` is restored to before a `--from-start`, the next one fails

Group: scripts. Kind: broken promise. Rank: 3. State: open.

**Found by.** A developer, following a reviewer's lead.

**How it showed.** A program on two nodes was started again from the start and stopped, and its `--jobs-dir` was then restored from a backup made before that. A resume was rightly refused.
But `resume --from-start` failed too, in the second job, with "the ledger has gone back", and advised itself.

**Cause.** Starts are counted in that directory, so the new one gets a number that the machines' stores have had already, and those are not taken for void.

**Attempts.** None was built. To remove the later jobs' stores as the start begins would not be enough. A machine that comes late cannot tell the new start from the lost one of that number, and in etcd or a bucket the lost one's ledgers have the same keys.
Left to try: let the machines agree on a name for each start, and put that into the later jobs' stores and ledger keys.

**To avoid it.** Give `resume --from-start` once more.

**Test.** `test_sweeps.py::test_from_start_works_on_a_jobs_dir_from_before_an_earlier_one`, which is expected to fail.
