# Mistakes that gave a wrong answer with no error

2027-01-04. [The second pass](#the-second-pass-2027-01-05) was on 2027-01-05.

## The problem
A reviewer who read the API found plausible programs that gave a wrong answer and exited with status 0. So a reviewer wrote about
50 more small programs, as a hurried analyst would, and worked out each one's answer beforehand.

Much was already right. 946 random Python plans agreed with a sequential model, 430 of them through a recovery. They nested loops
of 0 to 3 iterations and conditions around every kind of step. They had ghost layers wider than the grid, periodic axes of one or
two blocks, one-way links, shuffled orders of blocks, both kinds of recovery, and `--commit every`. xarray input that was
transposed, reversed, packed or lazily indexed was read correctly. A state and a message of 4.3 GB each survived a killed machine
intact. But while that state was first saved, on a busy shared host, three live machines in turn were taken for dead, so the
tutorial now warns of such large blocks.

These programs went wrong:

| the program | what it got | now |
| --- | --- | --- |
| Two jobs with the same plan ran under one `blockwork node`, or were resumed from one `--dir`. | The second got the first one's result. | refused |
| `load` was called twice, or inside a loop. | Only the last input was loaded. | refused |
| Python: `for k in ...: job.merge(lambda s: f(s, k), ...)` | Every merge used the last `k`. | refused |
| Python: `swap_ghosts(lambda s: s.astype("f4"))` | The ghosts went into a copy. | refused |
| Python: `when(lambda now: merged)`, without `now.get` | The condition was always true. | refused |
| Python: a `send` that yields, or that returns a new state | What it yielded or returned was ignored. | refused |
| Python: for `int16`, `fill=1e20`, or 70000 in a merge | They became 0 and 4464. | refused |
| Python: a dask array with a mask | It got the cells under the mask. | They are NaN. |
| Python: a state that holds a masked array and a view of it | A restore made them two arrays. | They stay one. |
| C++: a state derived from `bw::Array` or `std::vector`, with more fields | Those fields were lost in a recovery. | does not compile |
| C++: a merge of `bool` by `std::plus`, or of `int` by a `combine` of `long` | It got 1 in place of 32, and 0 in place of 2^36. | does not compile |
| C++: a `combine` that returns `std::move(earlier)` by reference | The list was moved onto itself, and became empty. | right |
| C++: using another job's `Merged`, or one that was captured by reference and has been destroyed | It got the value of some other merge. | refused (the second only if no other `Merged` now has its memory) |
| C++: a `fill` that returns its array | It got whatever was in the buffer. | does not compile |
| C++: `++bins[i]` in a `fill` | It was right only while the buffer happened to be fresh. | refused |

We found two more by reading. `serialize(auto archive)` wrote through a copy of the archive, although in our trial that failed
with an error. And `for (auto x : job.run().get(merged))` read a `Result` that had already been destroyed.

## The options and the choices
**An array that `fill` has not zeroed.** If the library zeroed it, every large merge would pay one more pass over memory, which we
did not measure. Zeroing only small arrays would make a job right in its test and wrong at full size. So we marked up to 16 spots
of 16 bytes before `fill`, and checked after it that they had been overwritten. The mark is a NaN whose low bits are ignored, so
it is still recognized after `+=` of floats or of counts below 65,536. Random bits look like it once in 2^64. At first an array
filled with the constant 32765 did too, which failed its job, so the mark's two halves now differ (523d69a). This could not notice
arrays under 16 bytes, or a few cells that were missed. The second pass replaced it with zeroing.

**A Python variable that changes.** Copying each callback's variables when it is declared would give the answer that the analyst
meant. But it would break `repeat_while`, whose condition names a merge that is declared later. So a plan is refused only if two
callbacks name the same variable, and the variable changed between their declarations. In this first pass we did not look into the
functions that a callback calls.

## The second pass (2027-01-05)
Trials by outside reviewers found more such programs, and the first pass had left four. This time we preferred an API in which the
mistake cannot be made to refusing the program, and refusing it to a warning. The commits are c181cec, b02e718, a262ea8 and
60f4b10. [Conditions](conditions.md) have a page of their own.

| the program | what it got | now |
| --- | --- | --- |
| `block.read` of `u(y, x)` and `v(x, y)` on a square grid | `v` was transposed. | right: dimensions are matched by name |
| Two variables have one coordinate in opposite orders. | One of them was flipped. | refused |
| A block in a quiet loop has work left, but no message to send. | The loop ended with the work unfinished. | right, if `send` returns true |
| Python: `each` puts the same array or list into many blocks. | All of them changed it. | right: the state is copied |
| Python: `np.random.normal()`, or one generator for all callbacks | Every worker drew the same numbers. | right, and repeatable |
| Python: views of arrays of objects, or of a `recarray` | A recovery separated the view from its array. | They stay one. It is refused if the class pickles itself. |
| Python: a loop's variable, used in a function that a callback calls | Every callback used its last value. | refused |
| Python: `hash` of a string, and then a resume | The hashes changed halfway through the job. | The resume is refused. |
| Python: a `combine` that returns nothing, on two blocks | The result was `None`. | refused |
| A `combine` that builds its result in `later` | The result was the first block's value. | refused, except as noted below |
| C++: a `fill` that misses a few cells | It got whatever was in the buffer. | right: the array starts at zero |

The costs below are processor time on a busy shared host, from three to five alternating runs. The raw figures are in [`api-costs.txt`](../bench/figures/api-costs.txt).

**The names of the axes.** Requiring `dims=` would be simplest, but would refuse most existing programs. So a job that is not
given the names takes them from its first input, or from the first variable that it reads. A worker that only restores blocks has
read nothing, so the names are saved with each state.

**Shared objects.** Copying every state after every callback would cost a pass over it each time. Making the script's arrays
read-only would break scratch buffers. We built neither. Instead the engine compares each object's reference count with the number
of references that the state itself has to it, and copies the state only if something else refers to the object too. It looks at
the first 256 references.

**Random numbers.** Asking whether NumPy's global generator was used takes 42 µs, and seeding it takes 1.9 µs, so we seed it
before every callback. Seeding Python's own generator takes 5.7 µs, so we do that only if a callback names it. The seed does not
include the round, because round numbers depend on the merges' schedules.

| µs for each Python callback, with both guards | 19c4ca3 | a262ea8 | 60f4b10 |
| --- | --- | --- | --- |
| adds one to a number | 0.4 | 3.1 | 3.1 |
| a stencil on 64 by 64 cells | 21.2 to 21.8 | 24.8 to 25.7 | 24.2 to 24.7 |
| adds one, in a state of 1,000 lists | 0.4 | 17.5 to 19.0 | 5.7 to 5.9 |

**A `combine` into `later`.** Making `later` constant would break correct functions that splice or pop from it. So a `combine` is
refused if it changes `later` and leaves `earlier` as the result, and does so for two different values in both orders.

## Wrong guesses
The first pass assumed, without measuring, that zeroing a merge's array was too costly. In a drill that does little but merge
arrays of 2 MiB, zeroing raised the time from 1.08 to 1.13 s (ffdc7f8, with the marks) to 1.27 to 1.29 s (a262ea8). So zeroing is
now the default. The hint `fill_sets_all` turns it off, which gives 1.09 to 1.10 s.

## What was left as it is
- A C++ `combine` that takes `later` by value or by `&&` and changes it cannot be told from one that means to keep the first value. `--check` remarks on it.
- A quiet loop still ends early if its `send` has work left and does not say so, and `--check` does not notice.
- Only `--check` finds the following: a callback that changes a global object, a shared object beyond the first 256 references or
  one that `send` puts into the state, a C++ state that points to shared memory, and a captured C++ random number engine.
- If a job is not given its axes, and different blocks begin by reading variables whose dimensions are in different orders, those
  blocks can learn different names.
