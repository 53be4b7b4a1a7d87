# A merged value that a loop carries at the end of a list keeps its first value

Group: library. Kind: wrong answer. Rank: 4. State: no fix is possible.

**Found by.** An independent check, which carried a value around a loop in eighteen ways in Python and eight in C++.

**How it showed.** `totals.append(step(job, totals[-1]))` inside `job.repeat(3)` gave 16 where the serial loop gives 256, with status 0. So did `push_back` in C++, and there also `sums = step(job, sums)` for a `std::vector` of handles.

**Cause.** No handle is assigned, so nothing sees that the next iteration was meant to read another merge. Moving a vector swaps its memory, and calls no operator of its members.

**Fixed in Python.** The last member of a list counts as a variable, so the append is refused if the loop reads the merge that stood there. `test_an_assignment_that_the_plan_would_not_follow_is_refused` has the case.

**Why no fix is possible.** In C++, a loop that reads a constant from a vector of merges, and adds a merge of its own to that vector, makes the very same calls and is right. The body is declared once, and the library sees no change of a container.
It could only refuse every loop that has a merge and reads an earlier one, which is how most solvers use a mean or a norm. The same holds for any other variable of the program that a loop's body changes, such as a counter.

**What to do.** Use `job.carry`.

**Test.** `test_a_merge_at_the_end_of_a_vector_is_carried_or_refused`, which is expected to fail.
