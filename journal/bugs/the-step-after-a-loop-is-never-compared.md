# A resume of a C++ job never compared the steps that follow a loop

Group: identity. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer of the fixes of [the third search](../reviews/third-search-of-identity.md).

**How it showed.** A value was changed that only the step after a loop captures. With two workers on the host the resume was refused. With three it ended with status 0.

**Cause.** A resume tries three samples for each place at which a round begins. A loop's way back and its way out begin at one place, so the samples of the way back took all three.

**Fix.** A sample says where its steps end too, and three are tried for each such stretch.

**Test.** `test_identity.py::test_so_is_one_that_only_the_step_after_a_loop_uses`

**Review.** A reviewer stopped a job with nested loops on three and on six workers, and resumed it twice. The steps after its loops were plain, counted their calls, read a fine clock, drew a coin, or took the first of an unordered set: all went on.
One that stores `time(nullptr)` in the block was refused, as [a step that is not deterministic may be](a-step-that-repeats-a-rare-value-is-refused.md).

**Cost.** Up to three more trials for each loop. A sample has one more field.
