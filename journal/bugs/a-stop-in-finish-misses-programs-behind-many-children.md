# A stop in `finish` left the callbacks' programs running, if the script had hundreds of children

Group: progress. Kind: broken promise. Rank: 3. State: fixed.

**Found by.** A reviewer of [the fix for machines that outlived such a stop](machines-outlive-a-launcher-that-is-stopped-while-it-publishes.md), which brought it.

**How it showed.** A script had 900 children that it had not waited for, and got SIGTERM in `finish`. Two programs that callbacks had started ran on to their end.

**Cause.** The handler read only the first 4,096 bytes of the list of children, and those that it adopts come last. It found none, and ended the sweeper, which would have killed them.

**Fix.** It reads the whole list.

**Test.** `test_child_processes.py::test_nor_does_what_a_callback_started_if_the_script_has_many_children_of_its_own`

**Cost.** None.
