# On one host, a resume exits with 0 after its first job if a register is missing

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** An independent check of the operator's tools. It broke promise 70.

**How it showed.** After an incomplete restore, a resume said that "the output is written on local", and exited with 0 without the rest of its script.

**Cause.** The launcher filled the gap in the publishers' chain, found the old entry after it, and left the program to that publisher. On one host there is no other.

**Fix.** It exits with 1 there, and advises a resume, which finds the chain whole.

**Test.** `test_damaged_registers.py::test_a_gap_among_the_publishers_does_not_end_the_script_with_0`.

**Cost.** None.
