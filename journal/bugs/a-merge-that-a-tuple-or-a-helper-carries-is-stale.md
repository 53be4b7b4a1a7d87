# A merged value that a tuple or a helper carries keeps its first value

Group: library. Kind: wrong answer. Rank: 2. State: fixed.

**Found by.** An independent check of [the refusal of such assignments](a-merge-that-is-carried-around-a-loop-is-stale.md).

**How it showed.** In Python, `state = step(job, state)` inside `job.repeat(3)` gave 16 where the serial loop gives 256, with status 0, if `state` was a tuple, a named tuple or a dataclass with slots.
So did `self.sums["heat"] = ...`, an `OrderedDict`, and a plain variable if the `with` statement stood in a helper, a generator or a context manager. A merge that only the loop's condition or an `update` read was missed too.

**Cause.** The check compared the variables of one frame, and one level of three kinds of container. It counted only the callbacks inside the `with` statement as readers.

**Fix.** It now compares all of the analyst's frames, to any depth of sequences, dicts, closures and their own objects and modules. The condition and `update` count as readers.

**Test.** `test_an_assignment_that_the_plan_would_not_follow_is_refused`.

**Cost.** A `with` statement that follows a merge walks the script's containers once or twice. With a list of 300,000 dicts in the script that took 5.3 s at first, and 0.3 s once plain data was passed over in bulk. Calls of the library now walk nothing.
