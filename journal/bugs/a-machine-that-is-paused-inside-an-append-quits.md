# A machine that is paused inside `compute(append_dim=)` quits, with false advice

Group: scripts. Kind: broken promise. Rank: 4. State: fixed.

**Found by.** An independent check of outputs. It breaks promises 37 and 55.

**How it showed.** One of two machines was paused while it waited for the leader to go on. That made two more appends. The first woke, and exited with 1, since the record "is no longer what this call wrote; move it away and resume". The other finished the script, and the record was right.

**Cause.** A machine that has fallen behind checks its job's output. The note of a census tells that it has only been extended, but that of `compute` does not.

**Fix.** If an output has been replaced, or `compute` fails as it opens one, the machine asks whether a later job of its own program has used a path again since its command was given. If so, it exits with 0 once the program has ended well.
While that is still running, it says that it has been overtaken, and no longer advises moving the record. It [still does not rejoin](an-overtaken-machine-does-not-rejoin.md) then.

**Cost.** None.

**Test.** `test_overtaken_machines.py::test_one_that_is_paused_inside_an_append_is_not_told_to_move_the_record`, `test_nor_if_the_program_has_not_ended` and `test_nor_if_it_stalls_while_the_next_append_opens_the_record`.
