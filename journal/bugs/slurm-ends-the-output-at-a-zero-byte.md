# Under Slurm, the printed answer ended at its first zero byte

Group: scripts. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** The rest was dropped, with status 0.

**Cause.** It was relayed as a C string.

**Fix.** It is relayed as bytes.

**Test.** `test_slurm.py::test_every_byte_that_the_program_printed_is_relayed`

**Cost.** None.
