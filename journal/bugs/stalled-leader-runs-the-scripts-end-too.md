# A machine that stalls in the code after the last job runs it beside its successor

Group: scripts. Kind: broken promise. Rank: 3. State: open.

**Found by.** A tester of the operator's tools, by reading.

**How it showed.** The machine that ran a script's end was stopped for over 10 s. Another took its place and ran the end. The first then woke and finished it too.

**Cause.** A stalled machine cannot be told from a dead one, and the script's own code asks nobody before it writes.

**Attempts.** None that can work. A thread that ends the process when its lease is gone wakes no earlier than the script does. Never to take over would leave a script without its end whenever that machine dies. The jobs' own outputs are fenced, and are not affected.

**To avoid it.** Let the end of a script be safe to repeat, as it must be after a death too: write whole files and rename them, and do not append.

**Test.** `test_resuming_scripts.py::test_a_machine_that_stalls_in_the_end_does_not_finish_it_after_its_successor`, which is expected to fail.
