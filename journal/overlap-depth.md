# What `map_overlap` divides, and the types that it gives

2027-01-08

## The problem
`map_overlap` divided every dimension, with a depth of 0 along those that `depth` did not name. Trials were to catch a function that looked along one, and [no trial can](bugs/map-overlap-misses-a-long-reach-in-few-places.md).

| option | verdict |
| --- | --- |
| More trials | They only move the limit. |
| Demand a depth for every dimension | It refuses every small call that is right today. |
| **Leave a dimension whole unless it is named** | Chosen. A stated depth is the analyst's word, and the trials stay as a guard. |

Beside a whole dimension, the others are not cut to less than twice their depth, or a block would be mostly halo. If it then has more cells than a worker can afford, at the 128 bytes for each that all grids allow, the call is refused with the `depth` to give.
A call that names every dimension gets the same grid as before.

## Types
A field that could not hold `fill` became float64. So a mask had a halo of NaN, which SciPy takes for true, and the dilation of an empty mask had a true frame. Every field now keeps its type, and a mask's halo is false.

| for integers, if `fill` is NaN | verdict |
| --- | --- |
| float64, as before | A mask of 0 and 1 gets the same true frame, and ids beyond 2^53 are rounded. |
| A halo of 0 | A mean or a gradient is silently wrong along the edges. |
| **Refuse, and name `fill=0` and `.astype(float)`** | Chosen, but only if some halo lies beyond an edge. |

A lazy field that declares float32 and computes float64 was refused, though `output_dtypes=[field.dtype]` around a formula in doubles is the usual way to write one. Its cells are now rounded to float32.
That replaces the special case for interpolations whose later chunks are doubles. A value beyond the range of float32, or a fraction in a field that declares integers, is still refused.
