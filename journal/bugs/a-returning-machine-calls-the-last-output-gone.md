# A machine that returned as its script ended took an output on another's disk for gone

Group: scripts. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The check of the promises, with seed 521024. It broke promises 35, 55 and 71.

**How it showed.** Each machine had a folder of its own. The writer of the last job died, and a machine that held no result was started again. The other holder ended the script with 0. The returning machine waited 30 s, said that the output was gone, and advised `--from-start`.

**Cause.** It waited for a holder to write the output, or for the program to [go on to another job](resume-takes-an-output-on-another-disk-for-gone.md). Whether the program had ended it asked only before the wait.

**Fix.** The program's end ends that wait too.

**Test.** `test_between_jobs.py::test_nor_does_a_machine_that_returns_while_the_script_ends_elsewhere`

**Review.** A reviewer read the change and ran the first case again, which passed.

**Cost.** None.
