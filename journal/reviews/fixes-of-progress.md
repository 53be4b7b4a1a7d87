# A second look at the fixes for progress

2027-01-06, at 6f64f0cc, by a reviewer who wrote none of them.

Three finds, all mended:

- [Exceptions on one machine after another failed a sound job](../bugs/exceptions-one-after-another-fail-a-sound-job.md).
- [SIGTERM set a job back, and the job said that it had saved](../bugs/sigterm-sets-a-job-back-and-says-that-it-saved.md).
- `test_no_callback_goes_on_whose_child_a_batch_system_has_ended` hung in its teardown in four runs of four on two busy cores. The replay started a second child,
  which outlived the killed launcher. The callback now starts only one, and the assertions are unchanged.

Of the 31 reproducers, 30 pass. That of the read-only ledger no longer fires; its adapted copy passes, and fails at c3405da.

| changed test | verdict |
| --- | --- |
| `standing_test.cpp`, `health_monitor_test.cpp` | Sound. The rows follow the move from two machines to three, and each old verdict is kept where there are only two. The one about a cut-off machine still checks that its demerits end. |
| `disk_health_test.cpp` | Stricter: the old three cases, and one for reads. |
| `checkers/outcomes.cpp` | As strict. It accepts any block only in the new job in which every block fails. |
| `planted/bugs.toml` | The same bug, under the variable's new name. |
| `world/disk.cpp` | Unchanged unless one of the new faults is set. A nearly full disk knows a probe by its size alone. |

The changes to elections, disks and padding were read, and run only through their reproducers. Leads, all from reading but the first:

- A program that a callback has started outlives a launcher that is killed by SIGKILL. [Fixed](../bugs/program-of-a-callback-outlives-a-killed-launcher.md).
- A job whose callbacks run programs could keep its last commit at SIGTERM more often, if a worker knew which of its children had ended well.
  It cannot know. A program that handles SIGTERM may exit with 0 and half its work done, and may have had the signal before the worker. That looks just like one that finished, so to save after it could give a wrong answer.
- With `--machines 1`, Debian's host name still means loopback, so a machine that joins later could not dial it.
- After a slow read, the object ledger returns no status, which a caller cannot tell from one that has stalled or is absent.
- After a replay, the exception of a callback that is not deterministic gets no rollback in a round in which a bad machine has thrown.
