"""Statistics of a field in one call. docs/library.md says what all such calls have in common."""

import os
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from ._library import LibraryCall
from ._reduce_call import ReduceCall

if TYPE_CHECKING:
    import pandas
    import xarray

Blocks = Mapping[str, int] | None


def reduce(field: "xarray.DataArray | xarray.Dataset", how: str | Sequence[str], dim: Any = None, by: Any = None,
           output: str | os.PathLike | None = None, *, weights: "xarray.DataArray | None" = None, periodic: Any = (),
           blocks: Blocks = None, **options: Any) -> "xarray.DataArray | xarray.Dataset":
    """Computes `field.mean(dim)` or the like, also by groups or with weights, skipping NaN.

    Args:
        field: a DataArray or a Dataset, in memory or lazy, of any number of dimensions.
        how: "sum", "mean", "std", "var", "min", "max", "count" or "median". A list of them reads the field
            once, and gives the result the first dimension `statistic`.
        dim: the dimension to reduce, or a list of them. By default those of `by`, or else all.
        by: what `groupby` takes, such as "time.month", a map of regions, or groupers by name. One that is
            lazy and as large as the field is never loaded whole.
        output: a .zarr or .nc path, for a result that is to be kept or is too large for memory.
        weights: as for xarray's `weighted`. They apply to sum, mean, std and var, and may not be NaN.
        periodic: makes no difference to the result.
        blocks: how many along some dimensions, such as {"time": 16}. By default they are chosen. A median
            is exact with any, but reads the field several times if they divide a reduced dimension.
        options: run options, such as `machines=3`.

    Returns:
        A DataArray or a Dataset with the field's names, attributes and remaining coordinates, which is lazy
        if there is an `output`. It is in float64, except that a count alone is in int64, and minima and
        maxima alone keep the field's type.

    Example:
        >>> import blockwork as bw, xarray as xr
        >>> sst = xr.DataArray([[20., 22., 27.], [21., 30., float("nan")]], dims=("time", "lon"))
        >>> bw.reduce(sst, "mean", "time").values
        array([20.5, 26. , 27. ])
        >>> bw.reduce(sst, ["median", "max"], "lon").values
        array([[22. , 25.5],
               [27. , 30. ]])
    """
    return ReduceCall(field, how, dim, by, weights).run(output, periodic, blocks, options)


def _run_step(step: str, field: Any, arguments: tuple, periodic: Any, blocks: Blocks, options: dict[str, Any]) -> Any:
    call = LibraryCall(step, {"field": field}, periodic=periodic, blocks=blocks, options=options)
    merged = getattr(call.job, step)(call.fields["field"], *arguments)
    return call.run(step, [np.asarray(argument).tolist() for argument in arguments]).get(merged)


def quantile(field: "xarray.DataArray", q: Any, *, periodic: Any = (), blocks: Blocks = None,
             **options: Any) -> Any:
    """Exact quantiles of all of a field's values. It usually reads the field twice, and never holds it.

    Args:
        field: a DataArray, in memory or lazy.
        q: a number from 0 to 1, or a list of them.
        periodic, blocks, options: as for `reduce`. They make no difference to the result.

    Returns:
        To the bit, `np.nanquantile(field.astype("float64"), q)`: a number, or an array shaped like `q`.

    Example:
        >>> import blockwork as bw, xarray as xr
        >>> sst = xr.DataArray([[20., 22., 27.], [21., 30., float("nan")]], dims=("time", "lon"))
        >>> bw.quantile(sst, [0.25, 0.5])
        array([21., 22.])
    """
    return _run_step("quantile", field, (q,), periodic, blocks, options)


def histogram(field: "xarray.DataArray", bins: Any = 10, range: tuple[float, float] | None = None, *,
              periodic: Any = (), blocks: Blocks = None, **options: Any) -> tuple[np.ndarray, np.ndarray]:
    """Counts a field's values in bins, skipping NaN.

    Args:
        field: a DataArray, in memory or lazy.
        bins: the edges of the bins, or how many there are of equal width.
        range: where a number of bins begins and ends. By default at the least and the greatest value,
            which takes one more reading of the field.
        periodic, blocks, options: as for `reduce`. They make no difference to the result.

    Returns:
        The counts and the edges, exactly as `np.histogram` gives them for the values in float64.

    Example:
        >>> import blockwork as bw, xarray as xr
        >>> sst = xr.DataArray([[20., 22., 27.], [21., 30., float("nan")]], dims=("time", "lon"))
        >>> bw.histogram(sst, [20, 25, 30])
        (array([3, 2]), array([20., 25., 30.]))
    """
    return _run_step("histogram", field, (bins, range), periodic, blocks, options)


def top(field: "xarray.DataArray", k: int, *, periodic: Any = (), blocks: Blocks = None,
        **options: Any) -> "pandas.DataFrame":
    """Finds the cells with a field's largest values. For the smallest, pass `-field`.

    Args:
        field: a DataArray, in memory or lazy.
        k: how many. There are fewer rows only if fewer cells are not NaN.
        periodic, blocks, options: as for `reduce`. They make no difference to the result.

    Returns:
        A DataFrame of `id`, a cell's position in the C order of the field, and `value`. The largest
        value comes first, and of equal values the lowest `id`. `np.unravel_index(rows["id"], field.shape)`
        gives their positions along each dimension.

    Example:
        >>> import blockwork as bw, xarray as xr
        >>> sst = xr.DataArray([[20., 22., 27.], [21., 30., float("nan")]], dims=("time", "lon"))
        >>> bw.top(sst, 2)
           id  value
        0   4   30.0
        1   2   27.0
    """
    return _run_step("top", field, (k,), periodic, blocks, options)
