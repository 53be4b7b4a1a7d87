# Review: an analyst with only the wheel and the site

2027-01-05

A reviewer who wrote none of Blockwork took the part of an analyst who knows xarray and Dask. They had the wheel of a74e141, the built site and
real files, as an ordinary user in a Debian 11 root with only Python. They read no source until they had finished. The host was busy, and
pip took its packages from a local folder.

## From nothing to an answer through a killed machine
| UTC | |
| --- | --- |
| 07:31:16 | The reviewer opened the site, and followed it to Installing and the quick start. |
| 07:32:56 | The wheel, xarray, SciPy and a Jupyter kernel were installed, and the trial census had run. That took 91 s. |
| 07:34:04 | The regions of sea-surface height above its 90th percentile, found with `--machines 3 --kill m1@1`, matched NumPy and SciPy. |

That is under 3 minutes, against a target of 15, and every command worked as written. The reviewer was an automated one, which reads and types
much faster than a person. So the figure shows that nothing stands in the way, and not how long a person takes.

In a real Jupyter kernel, driven through its protocol and not a browser, the bar moved and the death was shown. An interrupt took 0.23 s, and left no child process
and no output. The job's report opened in Chromium, and showed the death.

## Three analyses
Each ran as first written, and matched its check both undisturbed and with a machine killed.

| data | analysis | checked against |
| --- | --- | --- |
| satellite altimetry | The strain (`map_overlap`, `top`); particles released at the 41 most persistent highs (`persistence`, `advect`); the mean height in each eddy (`census`, `reduce`). | NumPy, xarray, SciPy's labels at each saddle, and Runge-Kutta over SciPy's interpolator. The census's labels were only compared with its own catalog. |
| POP | One job: a smoothing loop of the reviewer's own, the anomaly from each row's mean (`reduce`), its `quantile` and `histogram`, and the regions above that quantile (`label`). | NumPy, and SciPy's labels joined across the seam |
| MITgcm, NEMO | The volume of the coldest water at each time (`quantile`, `label`); the variability of salinity by season, and the energy at each level (`reduce`, `histogram`). | xarray and SciPy |

Afterwards, another 28 lazy fields over six files of mixed packing gave xarray's means, quantiles and counts of selected cells. **No correct call gave a wrong answer.**

## Mistakes that gave a plausible answer and no message
[test_likely_mistakes.py](../../tests/python/test_likely_mistakes.py) has each of them. Where the documents give the arguments a meaning, the call keeps
it and warns.

| the mistake | what it did | now |
| --- | --- | --- |
| A `depth` that is too small for the function of `map_overlap`, or a mean over a divided dimension | It was wrong along the blocks' edges. `check=True` passed, since it keeps the blocks. | A warning, or an error under `check=True`: see below. |
| MITgcm's staggered `U` and `V` in `map_overlap` | Two maps were broadcast to four dimensions. | A warning. |
| `label` of a mask of numbers, such as NEMO's `tmask`, with no bound | The zeros were selected too, where SciPy leaves them out. | A warning. |
| `connectivity=4` on a map | It connected 8 neighbors. | A warning. |
| `above=1, below=-1`, meaning both extremes | An empty table. | A warning. |
| A particle at longitude -60 on a grid from 0 to 360, or with x and y swapped | NaN. | A warning with the grid's range. |
| `step="1h", duration=5` in a steady flow; `duration="432000"` | They meant 5 seconds, and nanoseconds. | They are refused. |
| `u / 100` of a velocity in cm/s (found by reading the code) | xarray keeps `units`, so `advect` would divide again. | A warning whenever it converts. |
| Coordinates in km and a velocity in m/s, on a plane (found by reading the code) | Particles would go 1,000 times as far. | A warning. |

### The check of `depth`
Three blocks call the function again on the middle half of their arrays, along each divided dimension in turn, and compare the values. That costs a
few more calls in a job of any size. Padding the arrays would also reach blocks that are one cell thick, but it would invent cells, and so accuse a function
that takes a spacing from a coordinate. A smaller block is one that the job could have chosen. It is only a warning because a threshold can turn rounding into a
large difference.

## Messages and documents that were fixed
- An unknown keyword, such as `quantile(..., dim="time")`, printed the whole help of the command line after its message. It now lists only the names.
- A path that began with `~` was not found.
- These now name the remedy: a DataArray as the census's `u`; a list of Datasets; its `blocks` as a dict; a NumPy array as a measure; a `by` with other
  coordinates; times that fall; and arithmetic on a merged value's name in a callback.
- `job.reduce` needed a `dim`, and `bw.reduce` did not.
- The page on notebooks did not say how to open the report, nor that a cell with `dir=` cannot run twice.

## Left as it is
- **A second call with the same `output` changes what the first call's lazy result reads**, as with any Zarr store that is written again. The guide now says
  so in bold. A warning would come each time that a cell is run again.
- A count, and the result of `map_overlap`, keep the field's `units`, since an output is defined to have the field's attributes.
- Each call on one machine prints that its result has "only one copy", and leaves a folder. In Jupyter that line is red.
- With slow blocks, the time left rises until the next one finishes. With windows, the bar counts the blocks of one window: "2/8" in a job of 40.
- The census does not know `ugos` and `vgos` by itself, though its message lists them. Its labels have dimensions of their own, so they must be renamed before they group the input.
- `top`, `persistence` and `label` give positions, and not coordinates. `quantile` has no `dim`.
