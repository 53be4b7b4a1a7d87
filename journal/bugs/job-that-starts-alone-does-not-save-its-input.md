# A job that starts with one of its machines does not save input that is not re-readable

Group: commits. Kind: broken promise. Rank: 3. State: open.

**Found by.** The reviewer who checked the promises, with `tests/audit/local_series.py`, in which two machines that had been refused each began the next job alone.

**How it showed.** [Promise 29](../../docs/promise-list.md) says that such input is saved on two machines before the first round. These jobs ran without a commit, and loaded the input again whenever they lost their workers.
One node with `--machines 2` does the same: it ran 352 rounds with no commit, and loaded all 30 blocks a second time when its two workers were killed. `blockwork status` said "nothing more is being saved".
No wrong answer was seen. But a source that can be read only once would be gone, or give other values, at the second load.

**Cause.** By reading: `may_start` lets a job begin 10 s after the last arrival, however few have come. With one disk, `ClusterSnapshot::replicas_needed` is 0 unless the job was given `--machines 1`.
Nothing can then be saved, and the job goes on without the commit of its input, where it should wait for a second disk.

**Attempts.** None yet. A job of several machines whose input is neither re-readable nor committed could pause before it loads, and say why, until two disks take writes.

**To avoid it.** Start at least two machines within 10 s of each other, and keep the input until `blockwork status` shows a committed round.

**Test.** `test_node.py::test_a_machine_that_starts_alone_runs_no_round_on_unsaved_input`, which is expected to fail. It shows the rounds without a commit; the second load was seen by hand.
