# An attack on the later mends for commits, progress and output

2027-01-06, at 0a45daa5, by a reviewer who wrote none of them. It was short, and the groups' reproducers were left to the earlier reviews.

**Finds.** Four, all shown on the real programs. Each had been mentioned as a lead or a cost.

| find | kind | state |
| --- | --- | --- |
| [A restored ledger after a loss of power](../bugs/restored-ledger-is-accepted-after-a-loss-of-power.md) | lost data | mended; nobody has attacked the mend |
| [A restored ledger that overtakes the right one](../bugs/restored-ledger-overtakes-the-right-one.md) | lost data | fixed since |
| [An edit while `finish` runs](../bugs/edit-during-finish-is-replaced-later.md) | lost data | open |
| [A callback's program after SIGKILL to the launcher](../bugs/program-of-a-callback-outlives-a-killed-launcher.md) | broken promise | open |

**What held.** Ten kinds of `finish`, each run twice with a NetCDF file and with a Zarr store: only two second runs of each were refused, where `finish` had put a link or another kind of file under the name.
A step that throws or crashes everywhere failed a job on twelve machines within seconds. Only read: a4dc1bef, fe4b0592, 52e4eff0, 0a45daa5, the note of a delivery, and the exchange of files, the hung disk and the mixture in 9ab51d2c.

| changed test | verdict |
| --- | --- |
| `test_no_callback_goes_on_whose_child_a_batch_system_has_ended` (8a7c6413) | Its own assertions are as strict: the first children, the signals and the wait for those workers' end are the same, and only a replay behaves otherwise. But the test was not wrong. Its teardown had found a broken promise, and the change hid that. An expected failure now shows it, so the change can stay |
| `test_two_deaths_during_a_commit` (with this mend) | It waits for a held sync of a pack, where any sync would do. The launcher's new sync could otherwise end that wait outside a commit. It needs a second reader |
| `test_a_restored_ledger_is_refused_though_a_lagging_machine_has_raised_its_version` | It was wrong, and failed once. Its backup held only the newest record. Whenever that was not the first, the new machine could write a first one, and was then rightly refused. The backup now has every record, and the assertions are unchanged. It needs a second reader |

**Leads,** from reading:

- `can_follow` accepts any record without a commit if the counts are equal. So a job that finished without one may accept a restored ledger whose version a lagging machine has raised, and lose an undelivered result.
  Confirmed, and [fixed](../bugs/restored-ledger-overtakes-the-right-one.md).
- A job on local machines with a ledger elsewhere syncs no copy of the record. Confirmed, and [fixed](../bugs/local-job-accepts-an-older-ledger-after-a-loss-of-power.md).
- An edited output that is still lent is kept only after the exchange of names. It is lost if the writer dies there, or if the link or the rename that keeps it fails. That is [fixed](../bugs/death-before-a-lent-output-is-kept.md).
- On one machine no commit counts as replicated, so after a signal and a recovery the launcher may say that work is lost which it has saved. Confirmed, and [fixed](../bugs/one-machine-says-that-saved-work-is-lost.md).
