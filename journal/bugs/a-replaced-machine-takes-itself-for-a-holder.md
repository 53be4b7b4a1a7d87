# A machine whose name another host has taken says that the result is lost

Group: output. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** The reviewer who made [the audit of 0.1.0](../reviews/audit-of-0.1.0.md), in the scene `a_replaced_machine_wakes` with seed 600003.

**How it showed.** m1 hung, another host took its name, and the first m1 woke. The job ended with its result on the second m1 and on m3, and the second m1 gave the right answer.
The first exited with 1: "the job finished, but its result is no longer in a store here". Promise 71 says that the other machines exit with 0. The scene counts any other status against promises 1, 8 and 37.

**Cause.** `deliver` (`launcher/delivery.cpp`) knows a holder by its name alone. So the replaced machine takes the role of publishing, and finds nothing in its store.

**Fix.** A machine with a holder's name checks that the holder was launched on its own store. If not, it is a holder only if that store has the result. A holder that finds its store damaged
waits for the other holder as any machine does. It says that the result is lost only if no holder shows a sign of life, or if it wrote an output itself that is now gone.

**Test.** `test_node.py::test_a_replaced_machine_that_wakes_waits_for_the_holder_that_has_its_name` and `test_a_holder_whose_store_is_damaged_does_not_call_a_delivered_result_lost`.
The random trials now excuse that failure only if the disks of all holders were ruined.
