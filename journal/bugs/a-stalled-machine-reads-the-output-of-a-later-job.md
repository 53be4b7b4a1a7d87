# A machine that stalls between two jobs reads the later one's output, and gives the answer

Group: scripts. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** Looking for [the mistake of resumed scripts](a-resumed-script-reads-ahead-in-a-record-of-compute.md) elsewhere.

**How it showed.** A script on two machines wrote an output, read it by its path, and then appended to it or replaced it. One machine stalled before the reading, while the other ran the second job and died.
The first woke, took over, and printed the number of the later output, with status 0.

**Cause.** Outputs were compared only as a machine passed their job. The stalled one had passed the first in time, and found the second's output in order.

**Fix.** A machine exits with 1 if it comes to a job that has ended without it, and that writes to the path of one of its earlier jobs. The others go on, or a resume does.

**Review.** We then let a resumed or late machine pass appends, so that it could catch up. An independent check showed that this held for its whole life, which brought the wrong answer back after any resume.
It now ends once the machine comes to a job that has yet to be run.

**Cost.** Such a machine is [lost to the rest of the program](an-overtaken-machine-does-not-rejoin.md), although it may not have read the output, until it is started again. Until it has caught up, it then passes appends as a resume does, and so [may read ahead](a-resumed-script-reads-ahead-in-a-record-of-compute.md).
An independent check showed that a loop of appends then stops if its other machine dies too. We kept the fix, since a resume goes on. A job that uses a path again costs each machine one more read of the ledger.
What the stalled machine's own code has written by then is not taken back. One that [jumps over that job](a-stalled-machine-jumps-to-a-later-job.md) was not stopped at first.

**Test.** `test_records_that_are_ahead.py::test_a_machine_that_stalls_while_its_output_is_replaced_does_not_give_the_answer` and `test_nor_does_one_that_was_resumed`.
