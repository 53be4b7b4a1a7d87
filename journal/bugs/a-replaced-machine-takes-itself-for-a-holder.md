# A machine whose name another host has taken says that the result is lost

Group: output. Kind: broken promise. Rank: 3. State: open.

**Found by.** The reviewer who made [the last audit](../../docs/audit.md), in the scene `a_replaced_machine_wakes` with seed 600003.

**How it showed.** m1 hung, another host took its name, and the first m1 woke. The job ended with its result on the second m1 and on m3, and the second m1 gave the right answer.
The first exited with 1: "the job finished, but its result is no longer in a store here". Promise 71 says that the other machines exit with 0. The scene counts any other status against promises 1, 8 and 37.

**Cause.** `deliver` (`launcher/delivery.cpp`) knows a holder by its name alone. So the replaced machine takes the role of publishing, and finds nothing in its store.

**Attempts.** None: it was found after the last fixes. A machine that has a holder's name but another store could look on, as long as a holder is alive.

**To avoid it.** End the old host's `blockwork node` before it can wake, or give the new host a name of its own. Do not follow the message's `--from-start` while a holder has the result.

**Test.** `test_node.py::test_a_replaced_machine_that_wakes_waits_for_the_holder_that_has_its_name`, which is expected to fail.
