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

## Left as it is
Global random numbers, and an `each` that returns one array for many blocks, are found only by `--check`. A `combine` that updates
`later` instead of `earlier` is found by nothing. Views of arrays of objects, and of subclasses such as `recarray`, part when saved.
