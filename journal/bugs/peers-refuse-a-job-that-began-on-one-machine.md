# Machines with `--peers` refuse a job that began on one, if its input is on a local disk

Group: identity. Kind: broken promise. Rank: 4. State: open.

**Found by.** Mending [the same refusal without that option](a-fleet-refuses-a-job-that-began-on-one-machine.md). It breaks promise 34.

**How it showed.** A census made a lasting copy on one node, which was then lost. Two successors with `--peers` saw the same file, but were told that the ledger belongs to another job.

**Cause.** Several machines know a file that may not be shared by its contents, and one machine does not. Only the record says how the job began, and machines with `--peers` do not read it before they start.

**Why it is not fixed.** Nothing has been tried. The peer would have to read the record, and tell the others before their programs start.

**To avoid it.** Go on without `--peers`.

**Test.** `test_peers.py::test_peers_go_on_with_a_job_that_began_on_one_machine`, which is expected to fail.
