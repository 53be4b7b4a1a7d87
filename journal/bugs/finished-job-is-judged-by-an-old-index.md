# A machine took an old index from the ledger, and passed the old result for its own

Group: identity. Kind: wrong answer. Rank: 3. State: fixed.

**Found by.** The second check of the promises (70 and 92), in the story `reused_ledger`.

**How it showed.** A census with `--peers` had ended. Its input was overwritten with the old size and time, and the same commands ran on the same ledger within a minute.
The peers were refused. The other machines ended with status 0, while the catalog was that of the old input.

**Cause.** Machines [share their index of the input](../inspecting-once.md) with those that have been launched equally often. One that a peer had served has left no count, so it took the first launch's index, and with it the old fingerprint.
Workers compare each file with the index, but none runs for a job that is done.

**Fix.** Nothing is shared through a ledger whose job was done when the program first asked. Each machine then inspects the input itself, or asks a peer that has.

**Test.** `test_peers.py::test_a_machine_that_a_peer_had_served_takes_no_index_from_before_the_job_ended`

**Review.** A reviewer read the change, and ran the story `reused_ledger` again with its seed. Every promise was kept.

**Cost.** One more read of the ledger for each machine that no peer serves. Without `--peers`, every machine opens every file if a finished job is launched again, or a script is resumed after its first job.
