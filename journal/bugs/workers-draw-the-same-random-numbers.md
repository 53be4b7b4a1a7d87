# A function that gives cells to `write_field` draws the same numbers on every worker

Group: library. Kind: wrong answer. Rank: 1. State: fixed.

**Found by.** A reviewer, in the search of c3405da.

**How it showed.** Eight blocks drew four different numbers on two workers. The functions of the library's steps, and conditions, were not seeded either.

**Cause.** They were not called through the wrapper that seeds the shared generators.

**Fix.** `Job._seeded` wraps every function that runs for a block, and a condition is seeded from its place in the plan.

**Test.** `test_sharing.py::test_the_functions_of_fields_steps_and_conditions_are_seeded_too`

**Cost.** None.
