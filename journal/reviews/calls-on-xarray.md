# An independent check of the calls on xarray

2027-01-08. The checker is a model, and wrote none of these calls, so the verdicts are model-labelled. It began at 9018e978, on a host whose load was over 100 on 32 cores.

## What is promised
1. `compute` gives what `.compute()` would. An output appears whole or not at all, in the chunks that were asked for, and no value wraps around in its encoding.
2. An append keeps the earlier values, chunks and packing. A failure leaves the old record, one that has been made is not made again, and a script with one can be resumed.
3. `apply` gives `func(*fields)` if `whole`, `depth` and `combine` are true. It and `map_overlap` guard against a false word.
4. `reduce`, the joint `histogram` and `measure` give what xarray, NumPy and pandas do, whatever the blocks, the machines and their deaths.
5. A program that follows the guides of 7dd1fa42 still works.

## Wrong answers and lost data, all fixed
The tests are in tests/python/test_compute_append.py, and the last two in test_apply.py.

| how it showed, with status 0 | cause and fix |
| --- | --- |
| Where names cannot be exchanged, as on NFS, an append was killed between its two renames. Run again, it published a record of only the new part. | It took the vacant name for a first call. It now has the census's [succession](../appending.md), which names the `mv` that puts the record back. That also fails a job whose output another has begun or changed meanwhile. |
| A second append of dates of cftime's standard calendar made all the times into text. So did dates of `noleap` after those of NumPy. | The record was read back with NumPy's dates, and NumPy joined the two as objects. It is now decoded as the new part is, and two kinds are refused. |
| An append with another `encoding` rounded all the earlier values. | The encoding overruled the record's. One that differs is refused. |
| Earlier values changed in their last bit, if int32 had a `scale_factor` of float32. By the same route, int64 with a `_FillValue` passed through float64. | They were packed again from the floats that xarray had made. They are now taken from the stored integers. |
| A part whose dates were no index was appended twice. | Only an index was compared. Any coordinate of dates now serves, as its encoding stores it, and a dimension without either is refused. |
| A field that was not decoded came back with NaN for its `missing_value`. | That attribute did not count as a sign of stored values. |
| With `combine="sum"`, one gap made `xr.dot` NaN in one block, and the sum lacked all of that block. | The word is false, since `"sum"` skips NaN, but few would know. A block whose result has NaN, and whose gaps vary along the merged dimension, now has all of its cells put to the existing test of `combine`. |
| `Dataset.sum()` counted a small mask without time once for each block. | Likewise, for a variable whose namesake in the input lacks the dimension. |

## What held

| trial | result |
| --- | --- |
| 230 random Datasets of picks, slices, coarsenings, rolls and climatologies, from packed, integer and boolean files, groups and `open_mfdataset` | all as xarray's |
| 449 random reductions with weights, groups, bins, Datasets and cftime, some on three machines with a death | as xarray's. Others differed or were refused, but only in the ways below |
| 40 each of `measure`, joint histograms and `fill="reflect"`, in random blocks | all as pandas', NumPy's and SciPy's |
| 36 kinds of function for `apply`, with and without an output | right or refused, but for the sums above. The result of a `stack` was not compared |
| After the fixes: 32 scripts of six appends that were sent a signal at a random time, which some did not reach; and 12 races of three appends | every acknowledged part was there, once |
| Appends on three nodes, and in a bucket | right |
| The tests of `map_overlap`, its guard and the statistics, as they were at 7dd1fa42 | 287 pass. The 11 others meet a break of the changelog or something that is now allowed, but for one that lists the shapes that its function is given |
| The Python of seven guides of 7dd1fa42; its C++ job of statistics and its example | they run; they compile |

## Left open
- `blockwork resume` refuses a script in which a job follows a finished append, and so does a node that starts after one. The skipped append shifts the numbers of the jobs. Running the script again works, and the guide now says that.
- Times with a time zone raise an error of Python's in a second append, and leave the record.
- Two groupers are refused if one is lazy and has no `labels`, as they are by xarray.
- A file that the script has just written is refused if its time coordinate is then replaced by an equal one.

## A second check
By another model, which wrote none of this code either, from 62d58c67.

| how it showed | cause and fix | test |
| --- | --- | --- |
| With status 0, `u[[2, 0], ::-1]` of Dask gave cells that were not reversed. | Dask puts the slice and the pick into one layer, and the translator ran that only on the positions along the picked axis. A layer with any other task is now left to Dask. So is a slice whose source lies within its own layer, as when the list is all of an axis. | test_picks.py |
| A padded array, as `open_mfdataset` makes of a variable that one file lacks, was refused as "replaced". | Its cells were right. But xarray pads by repeating a neighbor and masking it, and the repeats were compared with the new dates. They no longer count. The first guess, that it repeats the last position, passed only for padding at the end. | test_picks.py |
| With status 0, `combine` dropped the terms of a block whose result was NaN. | See below. | test_apply.py |
| With status 0, a variable without the groups' dimension kept its value in an empty group. | It is NaN now, as in xarray without flox. With flox, xarray keeps the value, even as a count. | test_reduce.py |
| Such a variable had other dimensions or gaps than xarray's, if a dimension of the groups was kept. | That is refused, with its remedy. | test_reduce.py |
| With status 0, an append of another type rounded the record's integers beyond 2^53. | They were joined as float64. That is refused if the record has such a value. | test_compute_append.py |

### What a block's NaN means
On a block of nothing but gaps, `sum(min_count=1)` and `sum(skipna=False)` both give NaN, and the whole needs two answers. No check of that block can tell which.

| option | outcome |
| --- | --- |
| Skip it, and split the block in two as a guard | This was the earlier design. It missed a gap in each part, a block of one step, and a dimension of the function's own. |
| Always keep it | A maximum under clouds, and a sum in bins that one block lacks, would be NaN with status 0. |
| Refuse where a NaN meets a value, unless `combine` is `"nansum"` or the like | Chosen. Every merge looks at every value. Land, and labels that a block lacks, need no word. |

`groupby_bins` is the exception, since it fills empty bins with NaN, and a sum in classes of density must need no option. There a block with gaps is computed again with them filled, and is refused if a NaN goes away.
That proves less. A NaN that the function itself puts into a bin, and a block of nothing but gaps, are still skipped under `skipna=False`. The guide makes those the analyst's word.

### What held
- 324 random chains of picks, slices, rolls and joins gave Dask's cells after the fix. 164 of them were translated.
- Under an untested xarray, 12 selections and decodings had 12 digests, and a decoder of the script's own left the job open, with and without Dask.
- Of 15 pairs of types, encodings and units of time in an append, in both formats, only those above changed an earlier value.
- A script of four calls was killed before its last. Resumed, it was right, also without its output, and it was refused after a change to a setting or to its input.
- The removal of a call's folder, the shorter search for packages, and the strip of the depth's check were read, and showed no wrong answer. The strip does make that guard see less.
