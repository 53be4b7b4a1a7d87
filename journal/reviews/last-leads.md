# The last leads

Reviewers left these suspicions. Each was reproduced.

| lead | verdict |
| --- | --- |
| `BLOCKWORK_UNCHANGED=0` counts as set. | [Fixed](../bugs/unchanged-0-counted-as-set.md). |
| `map_overlap` rounds large integers. | It does, as its definition says: integers that cannot hold `fill` become float64, and `test_a_stencil_on_random_fields_and_seams` expects that of large ones. A refusal was tried and undone, since it also stopped functions that work in floats, whose answers are right. `fill=0` keeps the integers. |
| `map_overlap` drops `scale_factor` from a field that was not decoded. | No bug. The function is given the stored numbers, as the field holds them, and the result is what it returns. To keep the packing would have readers scale a gradient or a count as if it were the field. |
| `bw.reduce` with a resampler whose dimension is not reduced has another shape than xarray's. | No bug. It keeps every time, as `field.resample(time="MS").mean("x")` does. Only `groupby` with a resampler that has an empty bin differs: xarray then keeps the times that fall on a bin's label, and drops the others' data. |
| A file with several unlimited dimensions is read differently from xarray. | The NetCDF library gives unset memory, so no two reads need agree. Blockwork passed that on, which is [fixed](../bugs/short-variable-is-misread-through-xarray.md). |
| A float16 `reduce` to NetCDF raises a `TypeError`. | [Fixed](../bugs/float16-extreme-cannot-be-written-to-netcdf.md). |
| Restored stores ignore `--from-start`. | They must, since they look like machines that come late. [Now they say so](../bugs/from-start-is-ignored-in-silence-by-old-stores.md). |
| A machine that stays alive through a `--from-start` joins with cached values. | [Fixed](../bugs/a-stalled-machine-joins-a-from-start-with-its-caches.md) if its node had seen the dropped work, and [open](../bugs/a-script-that-predates-a-from-start-joins-with-its-caches.md) otherwise. |
