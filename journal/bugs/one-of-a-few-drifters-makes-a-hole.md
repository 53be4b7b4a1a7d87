# Among fewer than eight drifters, the jump of one makes a hole

Group: library. Kind: wrong answer. Rank: 4. State: fixed.

**Found by.** An independent check of [the fix for many drifters](one-drifters-jump-is-taken-for-a-hole.md). No release had it.

**How it showed.** Of five drifters, one went on after the others had ended, and jumped once. `bw.label` cut its region in two, with status 0.

**Cause.** The lines that vote on a hole are taken at sixteenths of the grid. In a narrow one, several of those are one line, which cast all three votes.

**Fix.** Each line votes once. In a grid of two lines, both must agree.

**Test.** `test_folds_and_maps.py::test_the_jump_of_one_of_a_few_drifters_is_no_hole`.

**Cost.** None.
