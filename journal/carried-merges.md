# Values that a loop carries, and extremes that meet NaN

2027-01-09. Two wrong answers with status 0 came of writing a job as one would write it on MPI: [a stale merge](bugs/a-merge-that-is-carried-around-a-loop-is-stale.md), and [a hidden maximum](bugs/a-nan-hides-the-maximum.md).
No option here was timed, since they differ in meaning and not in speed.

## Carrying a value

| option | verdict |
| --- | --- |
| Make the assignment itself a step of the plan | It would also change `auto initial = residual`, a copy from before the loop. A capture and a deliberate copy are the same call of the copy constructor. |
| `merge(..., into=sum)` | It needs a new argument on every kind of merge and on the library's steps. And conjugate gradients read the old and the new value in one callback, which it cannot give. |
| An update that is itself a merge of the first block's value | It needs no change to the engine, but costs a whole merge in each iteration. |
| **A step `Update`, which each worker applies as it unrolls the plan** | Chosen. It takes no round and no message. A round keeps the merged values after each of its updates, so the local steps before one see the old value. A commit still holds only the values at the start of a round. |

At first `update` took any `Merged`. That was a wrong guess: [every copy of the handle followed it](bugs/a-copy-of-a-merge-follows-its-update.md). So a carried value now has a type of its own.

## Refusing the assignment

C++ sees every assignment. It refuses one inside a loop or a condition if the variable names a merge from before that scope. This also refuses a variable that two loops use in turn, which may be right.
To tell those apart, the copy constructor would have to note who has captured the handle. We did not build that, since a new variable is a remedy of one step.

Python sees no assignment. So a `with` statement compares the merges that its frame's variables name as it begins and as it ends, including the members of their dicts, lists and objects.
The first plan was to refuse any change, as in C++. But Python has no block scope, so `for name in names: with job.repeat(3): total = job.merge(...)` would have been refused.
It now refuses only if a callback inside holds the old merge, or if the scope is a condition inside a loop. A closure whose variable has moved on to another merge is refused too.
At first it looked at one frame and one level of containers, which [missed ten plain ways](bugs/a-merge-that-a-tuple-or-a-helper-carries-is-stale.md) to write the loop. It now looks at all of the analyst's frames, to any depth.
Two faults are open: [a list that grows](bugs/a-merge-that-is-carried-at-the-end-of-a-list-is-stale.md), and [a copy that follows `update`](bugs/a-copy-of-a-merge-follows-its-update.md), for which the first option above was rejected.

## NaN

| option | verdict |
| --- | --- |
| Refuse any NaN | It would refuse every ocean with a block of land. |
| Let NaN win, as `np.maximum` does | It shows a solver that has diverged. But it differs from the serial loop with the same operator unless the very first block is land. |
| **Skip NaN** | Chosen. It is what that serial loop gives, and what xarray's `max` does. |
| Also try the analyst's own `combine` on NaN and infinities | That would catch a lambda around `std::max`. But it runs their code on values that they never gave, and such trials have bred bugs before. `--check` already tests the real values. |
