# A machine whose ledger is mounted late passes for one of the first launch

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** An independent check of the core.

**How it showed.** A machine came back after a setting had been edited, and the ledger's file system was mounted while its script was still importing. About 630 of 2,000 windows had the new setting, with status 0.

**Cause.** Its command found no record in the folder beneath the mount, and that alone gave it the ticket of the first launch.

**Fix.** [A ticket follows from a random number in the ledger](../launches.md#evidence), which the first command writes. Another folder has another number.

**Test.** `test_launch_members.py::test_a_machine_whose_ledger_appears_after_its_command_only_holds_replicas`, and the planted bug `take-an-absent-record-for-the-first-launch`.

**Cost.** Each command that draws a ticket reads one more register, and the first writes it.
