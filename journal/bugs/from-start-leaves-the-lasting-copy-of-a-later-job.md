# `--from-start` leaves the lasting copy of a script's later job

Group: commits. Kind: lesser fault. Rank: 4. State: open.

**Found by.** An independent check of the operator's tools (promise 252).

**How it showed.** A script on nodes was stopped in its second job, and resumed with `--from-start`. It ended well, but that job's old copy stayed in the folder of `--lasting-copy`, and no message named it.

**Cause.** A later job has a new ledger and a new run in each start. A node removes its stores of the dropped start, but only the lasting copy of the present run.

**Why it is not fixed.** The fix would delete saved work in a shared place, by the id of a run whose ledger is no longer read. It was found too late for such a change to be checked.

**To avoid it.** Once the script has ended, delete any `lasting-` folder that it has left.

**Test.** `test_lasting.py::test_from_start_removes_the_copy_of_a_later_job`, which is expected to fail.
