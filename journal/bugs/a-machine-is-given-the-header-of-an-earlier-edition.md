# A machine is given the header of an output's earlier edition

Group: input. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of outputs. It broke promises 55 and 165.

**How it showed.** With no fault, a loop of appends to a bucket failed on three machines at its third call, since one planned from a shorter record. `bw.open` gave that machine the earlier shape, with status 0.

**Cause.** Machines share headers under the URL and the number of files that they have opened. A writer opens more, so another machine reached the same number only after the next append.

**Fix.** Shared work is also named by the job that the program has passed. What a launcher opens during a job is not shared.

**Test.** `test_loops_of_appends.py::test_no_machine_goes_by_what_it_or_another_saw_before_an_append`.

**Cost.** Work that `share_work` is given again after a job is computed again.
