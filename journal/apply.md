# `apply` divides a dimension only on the analyst's word

2027-01-08

## The problem
Several common tasks needed a job of one's own, because `map_overlap` takes NumPy arrays and must return their shape. An earlier `apply` (ab4366e7) divided every dimension that `whole` did not name, and
relied on trials to catch a function that looked along one. An independent check found answers that passed every trial, such as a lag of 365 days, and each new trial only moved the limit.

## What is divided
| the call has | divided |
| --- | --- |
| `blocks` | what it names |
| `depth` | what it names |
| a `whole` that is not empty | every other dimension of the largest field |
| `combine` | what every variable of the result lacks |
| none of these | nothing. If one block does not fit in memory, the error names the argument to give |

For `combine`, dividing the kept dimensions too would give more blocks. But `a.sum("time").cumsum("lat")` is a sum over time, and says nothing about latitude.
With no word, `a - a.mean("time")` is now right, where it was refused.

## The other choices
| question | rejected | chosen |
| --- | --- | --- |
| What does the result look like? | A template, as in `xr.map_blocks` | The script runs the function on a small sample. That decides nothing unseen, since every block's lengths, labels and attributes are compared with it |
| How are other dimensions written? | A `ChunkGrid` for each variable, which has at most four axes | Blocks are all of one shape, so each has whole chunks of every variable |
| Which guard? | The earlier one, with its own lines and dates | That of `map_overlap`, [on rims](overlap-rims.md). It now takes any result, through a function that picks its values |
| How many dimensions? | At most four, as in a job's grid | Any number. The job's grid has only the divided ones |
| What does a block count for in a mean? | Its length, which is wrong under clouds. A call for each time, which is exact but pays xarray's milliseconds each time | The number of its cells with a value. Every block is also computed as two parts, since a function may make gaps of its own |

## The wrong answers that were left, and their tests in test_apply.py
| case | now |
| --- | --- |
| A lag of a year, or anomalies by day of the year, without `whole` | Right, since time is not divided. With `blocks` along time they are refused |
| The greatest of some means, with `combine="max"` | Refused. A piece of 7 cells is split into 2 and 5 |
| A mean of means in kelvin hid below a tolerance of 1e-3 | The tolerance is 1e-5. A piece that exceeds it is tried again in doubles, so a long sum in float32 passes |
| Attributes that the function makes from its block | Refused if they differ between blocks |
| Attributes of text were not in the fingerprint | They are |
| `combine="sum"` lost the NaN of two infinities | Refused, with `operator.add` as the remedy |
| A longitude in a periodic halo was -22.5 and not 337.5 | A derivative needs the first, and a product the second. Blocks at the seam try both, and also all labels one turn on. A function that tells all three apart is refused |

## The size of a block
User and system seconds, and the peak in MB, for 320 MB of daily maps on four workers. These are single runs on a busy host.

| most cells | 2^19 | 2^20 | 2^21 | 2^22 or more |
| --- | --- | --- | --- | --- |
| a filter in time | 7.0 + 2.0; 1124 | 6.2 + 2.2; 1171 | 5.1 + 2.6; 1185 | 4.2 + 3.6; 1375 |
| trends | 4.1 + 1.1; 1035 | 3.1 + 1.0; 1040 | 2.5 + 0.8; 1052 | 1.5 + 1.4; 1234 |
| spectra | | 2.5 + 0.7; 487 | 1.8 + 0.8; 547 | 1.3 + 0.6; 665 |
| gcm-filters | 9.1 + 2.2; 820 | 6.5 + 1.5; 842 | | 5.3 + 2.4; 938 |

We guessed that blocks which fit the processor's cache would be quickest. They are slowest, because xarray spends milliseconds on each call, and the guard adds calls. Large blocks pay for fresh pages instead.
The limit is 2^21. Testing `combine` in every block was over a third of the time of the spectra, so one block in 16 now does that.

## What went wrong
The variables of a Dataset were hashed in their order, and their names without it, so two that had swapped names gave the same fingerprint. The test of that old case found it.

The warmest 30 days, `a.rolling(time=30).mean().max("time")` with `combine="max"`, first came out wrong. That word is false, but it is an easy mistake, and in a piece of 7 days every such mean is NaN.
The script now also splits thin samples of 30, 120 and 500 cells. It leaves out those of over a million cells, so beside large dimensions that stay whole this mistake can still pass.
