# Mistakes that were quiet

**Problem.** A reader of the API found programs that gave a wrong answer with status 0. So a reviewer wrote about 50 more small
ones, as a hurried analyst would, each with its answer worked out beforehand.

## What held
946 random Python plans agreed with a sequential model, 430 of them through a recovery. They nested loops of 0 to 3 turns and
conditions around every kind of step, with ghost layers wider than the grid, periodic axes of one or two blocks, one-way links,
shuffled orders, both recoveries and `--commit every`. Transposed, reversed, packed and lazily indexed xarray input was read rightly.
A state and a message of 4.3 GB each came through a killed machine whole. But while that state was first saved, three live machines
in turn were taken for dead (on a busy shared host); the tutorial now warns of such blocks.

## What did not
| the program | what it got | now |
| --- | --- | --- |
| two jobs with one plan under `blockwork node`, or resumed from one `--dir` | the second got the first one's result | refused |
| `load` twice, or inside a loop | only the last input | refused |
| Python: `for k in ...: job.merge(lambda s: f(s, k), ...)` | the last `k` for all | refused |
| Python: `swap_ghosts(lambda s: s.astype("f4"))` | ghosts went into a copy | refused |
| Python: `when(lambda now: merged)`, without `now.get` | always true | refused |
| Python: a `send` that yields, or returns a new state | ignored | refused |
| Python: `fill=1e20`, or 70000 in a merge, for `int16` | 0, and 4464 | refused |
| Python: a dask array with a mask | the cells under the mask | NaN |
| Python: a masked array and a view of it in a state | two arrays | still one |
| C++: a state derived from `bw::Array` or `std::vector`, with more fields | they were lost in a recovery | does not compile |
| C++: a merge of `bool` by `std::plus`, or of `int` by a `combine` of `long` | 1 for 32; 0 for 2^36 | does not compile |
| C++: a `combine` that returns `std::move(earlier)` by reference | an empty list, moved onto itself | right |
| C++: another job's `Merged`, or one captured by reference and gone | the value of some other merge | refused (the second only if its memory holds no other `Merged`) |
| C++: a `fill` that returns its array | whatever was in the buffer | does not compile |
| C++: `++bins[i]` in a `fill` | right only while the buffer happened to be fresh | refused |

Two more were found by reading: `serialize(auto archive)` wrote through a copy of the archive (in our trial that failed loudly), and
`for (auto x : job.run().get(merged))` read a `Result` that was gone.

## Two choices
**An array that `fill` has not zeroed.** Zeroing it costs every large merge one more pass over memory (not measured). Zeroing only
small ones would make a job right in its test and wrong at full size. So up to 16 spots of 16 bytes are marked before `fill` and
looked at after it. The mark is a NaN whose low bits are ignored, so it survives `+=` of floats and of counts below 65,536. Random
bits look like it once in 2^64. At first an array filled with 32765 did too, and failed its job; its halves now differ (523d69a).
Arrays under 16 bytes, and a few cells that are missed, go unnoticed.

**A Python variable that changes.** Copying each callback's variables when it is declared would give the answer that was meant, but
break `repeat_while`, whose condition names a merge that is declared later. So a plan is refused only when two callbacks name one
variable and it changed between their declarations. Functions that a callback calls are not looked into.

## The second pass (2027-01-05)
Outside trials found more, and the first pass had left four. This time we preferred an API in which the mistake cannot be made
to a refusal, and a refusal to a warning. The commits are c181cec, b02e718, a262ea8 and 60f4b10.
[Conditions](conditions.md) have a page of their own.

| the program | what it got | now |
| --- | --- | --- |
| `block.read` of `u(y, x)` and `v(x, y)` on a square grid | `v` transposed | right: dimensions are matched by name |
| two variables with one coordinate in opposite orders | one of them flipped | refused |
| a quiet loop with work left but no message | unfinished work | right, if `send` returns true |
| Python: `each` leaves one array or list in many blocks | all changed it | right: the state is copied |
| Python: `np.random.normal()`, or one generator for all callbacks | the same numbers in every worker | right, and repeatable |
| Python: views of arrays of objects, or of a `recarray` | parted by a recovery | still one; refused if the class pickles itself |
| Python: a loop's variable in a function that a callback calls | the last value for all | refused |
| Python: `hash` of a string, and then a resume | other hashes halfway | the resume is refused |
| Python: a `combine` that returns nothing, on two blocks | `None` | refused |
| a `combine` that builds its result in `later` | the first block's value | refused, except as below |
| C++: a `fill` that misses a few cells | whatever was in the buffer | right: the array starts at zero |

Costs are processor time on a busy shared host, in three to five runs in turn. The raw figures are in [figures.txt](../bench/api/figures.txt).

**The names of the axes.** Requiring `dims=` would be simplest, but would refuse most existing programs. So a job that is not told
takes the names from its first input, or from the first variable that it reads. A worker that only restores blocks has read nothing,
so the names are saved with each state.

**Shared objects.** Copying every state after every callback would cost a pass over it each time, and making the script's arrays
read-only would break scratch buffers; neither was built. The engine compares each object's reference count with the references that
the state itself has to it, and copies only if there are more. It looks at the first 256 references.

**Random numbers.** Asking whether NumPy's global generator was used takes 42 µs, and seeding it 1.9 µs, so it is always seeded. Python's
own takes 5.7 µs, and is seeded only if a callback names it. The seed leaves out the round, which depends on the merges' schedules.

| µs for each Python callback, with both guards | 19c4ca3 | a262ea8 | 60f4b10 |
| --- | --- | --- | --- |
| adds one to a number | 0.4 | 3.1 | 3.1 |
| a stencil on 64 by 64 cells | 21.2 to 21.8 | 24.8 to 25.7 | 24.2 to 24.7 |
| adds one, in a state of 1,000 lists | 0.4 | 17.5 to 19.0 | 5.7 to 5.9 |

**Zeroing, after all.** The first pass had not measured it. In a drill that does little but merge arrays of 2 MiB, it raised 1.08 to 1.13 s
(ffdc7f8, with the marks) to 1.27 to 1.29 s (a262ea8). So it is the default, and the hint `fill_sets_all` turns it off: 1.09 to 1.10 s.

**A `combine` into `later`.** Making `later` constant would stop sound ones that splice or pop from it. So a `combine` is refused if, for
two different values and in both orders, it changes `later` and leaves `earlier` as the result.

## Left as it is
- A C++ `combine` that changes a `later` which it takes by value or by `&&` cannot be told from one that means to keep the first value. `--check` remarks on it.
- A quiet loop whose `send` has work left and does not say so still ends early, and `--check` does not notice.
- Only `--check` finds these: a callback that changes a global object itself, a shared object beyond the first 256 references or one that is put in
  the state by `send`, a C++ state that points to shared memory, and a captured C++ engine of random numbers.
- If a job is not told its axes, and different blocks begin by reading variables with different orders, they can learn different names.
