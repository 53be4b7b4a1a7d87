# A block that gives NaN hides the maximum

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check, which used the operator that the guides show.

**How it showed.** Of 16 blocks, the fifth was land and gave NaN, and the sixth had the maximum, 99. A merge by `std::ranges::max` gave 1, with status 0. Python's `max` did the same.

**Cause.** Both keep their first argument unless it is less than the second. So a NaN that leads a branch of the merge's tree swallows that branch, and is then dropped itself.

**Fix.** The standard minima and maxima skip NaN on either side, which makes them associative. Values that have no order and are not themselves missing, such as `(nan, block)`, fail the job.
That refusal does not let a wrong answer through on any schedule: if every comparison that was made had an order, the winner is the extreme by transitivity. [The design](../carried-merges.md#nan) has the options.

**Test.** `Callbacks.TheStandardExtremesSkipNanWhereverItStands`, `Callbacks.TheStandardExtremesRefuseAPairWithNan` and `test_carried_merges.py`.

**Limit.** A function of the analyst's own that calls `std::max` is covered only by their word that it is associative. `--check` reports it.
