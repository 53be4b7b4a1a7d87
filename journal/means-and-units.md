# Means and units without a guess

9 January 2027.

Two wrong answers stayed open through several repairs, since both mechanisms guessed what the analyst's code does. Both are now gone.

## Means

`apply(..., combine="mean")` had to know how many cells each block's mean had used. It counted the cells in which the fields had values, and tried the function on parts of each block to see whether that was true. Four bugs came of it:
[a box](bugs/a-mean-of-a-box-is-weighted-by-gaps-outside-it.md), [some days](bugs/a-mean-of-some-days-is-weighted-by-all-of-a-block.md), [a frequency](bugs/a-frequency-is-weighted-by-gaps-that-it-counts.md), and [a frequency with masked land](bugs/a-frequency-with-masked-land-is-weighted-by-gaps.md).
The last showed that no trial on the real cells can do: two functions give the same result on every block and every part of one, and need different weights.

| option | what speaks against it |
| --- | --- |
| More trials, with made-up gaps | They give NaN to functions whose fields have none, and still prove nothing |
| Call the function on every layer | A millisecond for each layer of each block, and nothing for a mean over several dimensions |
| Keep `"mean"` as the analyst's word | The default use, a plain `mean` after a comparison, would be quietly wrong |
| **Remove it** | One line of a script becomes two |

The function now returns a sum and a count, or the script calls `bw.reduce`, which does the counting itself. That deleted 254 lines, and with them the extra calls and reads of each block.
All 35 scenarios of `test_apply_means.py` give xarray's answer by both ways. That includes those which the trials had refused, and one that they had let through with a wrong value.

## Units

xarray joins files whatever their units. The census compared the files only if the measured variable merely selected cells, on the guess that any computation was a conversion. A mask [is none](bugs/a-masked-variable-is-measured-in-mixed-units.md). It also looked the variable up by its name in the Dataset, and so [missed a renamed one](bugs/a-renamed-variable-is-read-in-mixed-units.md).

| option | what speaks against it |
| --- | --- |
| List the operations that cannot convert | `where` and a product can both convert and mask, so that is one more guess |
| Refuse any two units beneath a variable | It refuses `sst * zos`, and a mask that has the unit "1" |
| Compare the stored variables of one name | It misses `sst` and `analysed_sst` of two products, which the script has renamed and joined |
| **The same, and the parts of each `concat`** | A script that converts must say so |

The word is `measure={"sst": "degC"}`, and the unit that it states goes into the catalog. The parts of a join contradict each other if each has a unit that the other lacks, so a mask on only one part needs no word.
Only the files count that the variable's chunks read. For a velocity all count, since xarray gives it the first file's units whichever cells are selected.

Values that the script has loaded have no files beneath them, and are taken as they are. So are variables of different names that it has joined by `merge` or `combine_first`, which in a graph of Dask are arithmetic like any other.
