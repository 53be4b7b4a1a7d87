# Under Slurm, a full disk cut the printed answer short

Group: scripts. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Slurm's output had a third of the rows, and the status was 0.

**Cause.** srun wrote the output to a log, and does not tell when that fails.

**Fix.** Each step prints to a pipe. `blockwork slurm` copies that to the log, keeps up to 1 GB that the logs refuse in memory, and fails unless it can relay every byte.

**Test.** `test_slurm.py::test_every_byte_that_the_program_printed_is_relayed`

**Cost.** One pipe for each node, and one thread.
