# A third search of the library

By a reviewer who wrote none of its fixes, at ac792e1d. Seven bugs were found and fixed: four wrong answers, and three refusals of sound input.
None lost data. Four had come with the six newest fixes.

| Bug | Kind | Came with a fix |
| --- | --- | --- |
| [A variable of netCDF4 or Zarr is matched upside down](../bugs/bare-variables-are-matched-upside-down.md) | wrong answer | beside a DataArray |
| [`reduce` takes curvilinear groups upside down](../bugs/reduce-takes-curvilinear-groups-upside-down.md) | wrong answer | no |
| [`advect` moves masked particles](../bugs/advect-moves-masked-particles.md) | wrong answer | no |
| [`advect` ignores a time zone](../bugs/advect-ignores-a-time-zone.md) | wrong answer | no |
| [Centimetres from whole stores are refused](../bugs/centimetres-from-whole-stores-are-refused.md) | broken promise | yes |
| [A staggered section is refused](../bugs/a-staggered-section-is-refused.md) | broken promise | yes |
| [Maps with a fill value are refused](../bugs/maps-with-a-fill-value-are-refused.md) | broken promise | yes |

**What held.** No faults were injected, and all runs were on one machine.

- `label`, `quantile`, `histogram`, `reduce` and `map_overlap` agreed with SciPy, NumPy and xarray on 60 random fields of seven types, reversed, transposed and divided at random.
- `reduce` agreed with xarray for 13 kinds of `by`. Seasons that overlap are refused.
- `advect` gave the same paths with falling axes, longitudes from -180, four kinds of time, and cm/s.

**Leads.**

- A bare array of Zarr is taken as Zarr gives it, so a `_FillValue` or a `scale_factor` of xarray's is not applied.
- `by` is not compared with the coordinates in the file of a variable of netCDF4 or Zarr, nor are the 2-D maps of such variables.
- `label` with a measure that has more dimensions than the field labels the field as repeated along them.
