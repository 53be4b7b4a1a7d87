# A merged value that a loop carries at the end of a list keeps its first value

Group: library. Kind: wrong answer. Rank: 4. State: open.

**Found by.** An independent check, which carried a value around a loop in eighteen ways in Python and eight in C++.

**How it showed.** `totals.append(step(job, totals[-1]))` inside `job.repeat(3)` gave 16 where the serial loop gives 256, with status 0. So did `push_back` in C++, and there also `sums = step(job, sums)` for a `std::vector` of handles.

**Cause.** No handle is assigned, so nothing sees that the next iteration was meant to read another merge. Moving a vector swaps its memory, and calls no operator of its members.

**Why it is open.** A loop that reads a constant from a list of merges, and adds a merge of its own to that list, makes the very same calls and is right. To refuse both would be safe, but C++ can see neither.

**What to do.** Use `job.update`.

**Test.** `test_a_merge_at_the_end_of_a_list_is_carried_or_refused`.
