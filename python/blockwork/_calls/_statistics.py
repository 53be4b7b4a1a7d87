"""Statistics of a field in one call. docs/library.md says what all such calls have in common."""

import os
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any

from .._fingerprint._arguments import library_call
from ._joint_histogram import joint_histogram
from ._library import LibraryCall
from ._reduce_call import ReduceCall

if TYPE_CHECKING:
    import pandas
    import xarray

Blocks = Mapping[str, int] | None


@library_call
def reduce(field: "xarray.DataArray | xarray.Dataset", how: str | Sequence[str], dim: Any = None, by: Any = None,
           output: str | os.PathLike | None = None, *, weights: "xarray.DataArray | None" = None, q: Any = None,
           periodic: Any = (), blocks: Blocks = None, **options: Any) -> Any:
    """Computes `field.mean(dim)` or the like, or `field.groupby(by).mean(dim)`, skipping NaN.

    Args:
        field: a DataArray or a Dataset with any number of dimensions, in memory or lazy.
        how: "sum", "mean", "std", "var", "min", "max", "count", "median" or "quantile". A list of
            them takes one reading of the field, and adds the dimension `statistic`.
        dim: the dimension to reduce, or a list of them. By default those of `by`, or else all.
        by: what `groupby` takes, such as "time.month", a map of regions, or groupers by name; or a
            frequency, as in {"time": "MS"}. One that is as large as the field is never loaded whole.
        output: a .zarr or .nc path, for a result that is to be kept or is too large for memory.
        weights: as in `field.weighted(weights)`, for "sum", "mean", "std" and "var".
        q: for "quantile", a number from 0 to 1, or a list of them, which adds the dimension `quantile`.
        periodic: makes no difference to the result.
        blocks: how many along some dimensions, such as {"time": 16}. By default they are chosen.
        options: run options, such as `machines=3`.

    Returns:
        A DataArray or a Dataset with the field's name, attributes and remaining coordinates, which is
        lazy if there is an `output`. All but counts and extremes are computed and returned in float64.
        Medians and quantiles are exact, and interpolated as NumPy does by default.

    Example:
        >>> import blockwork as bw, xarray as xr
        >>> sst = xr.DataArray([[20., 22., 27.], [21., 30., float("nan")]], dims=("time", "lon"))
        >>> bw.reduce(sst, "mean", "time").values
        array([20.5, 26. , 27. ])
        >>> bw.reduce(sst, ["median", "max"], "lon").values
        array([[22. , 25.5],
               [27. , 30. ]])
    """
    return ReduceCall(field, how, dim, by, weights, q).run(output, periodic, blocks, options)


def _run_step(step: str, field: Any, arguments: tuple, periodic: Any, blocks: Blocks, options: dict[str, Any]) -> Any:
    call = LibraryCall(step, {"field": field}, periodic=periodic, blocks=blocks, options=options)
    merged = getattr(call.job, step)(call.fields["field"], *arguments)
    return call.run().get(merged)


@library_call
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


@library_call
def histogram(field: "xarray.DataArray | Sequence[xarray.DataArray]", bins: Any = 10, range: Any = None, *,
              weights: "xarray.DataArray | None" = None, dim: Any = None, periodic: Any = (), blocks: Blocks = None,
              **options: Any) -> Any:
    """Counts a field's values in bins, or those of several fields in joint bins, skipping NaN.

    Args:
        field: a DataArray, in memory or lazy; or a list of them, which are broadcast against each other.
        bins: the edges of the bins, or how many there are of equal width. For a list of fields, one of
            those for all, or a list with one for each. A bin has its lower edge, and the last has both.
        range: where a number of bins begins and ends, or a list with that for each field. For one field
            without `weights` or `dim`, it defaults to the least and the greatest value, which takes one
            more reading of the field.
        weights: what to add up in each bin, such as volume or transport, in place of counting the cells.
        dim: the dimension to count along, or a list of them. The others are kept. By default, all.
        periodic, blocks, options: as for `reduce`. They make no difference to a count.

    Returns:
        The counts and the edges, exactly as `np.histogram` gives them for the values in float64. But for
        a list of fields, or with `dim`, a DataArray. Its last dimensions are `NAME_bin` for each field,
        with the bins' centers as coordinates, beside `NAME_lower` and `NAME_upper`.

    Example:
        >>> import blockwork as bw, xarray as xr
        >>> sst = xr.DataArray([[20., 22., 27.], [21., 30., float("nan")]], dims=("time", "lon"))
        >>> bw.histogram(sst, [20, 25, 30])
        (array([3, 2]), array([20., 25., 30.]))
        >>> salt = xr.DataArray([34.2, 35.1, 35.5], dims="lon", name="salt")
        >>> bw.histogram([sst.rename("sst"), salt], [[20, 25, 30], [34, 35, 36]]).values
        array([[2, 1],
               [0, 2]])
    """
    if isinstance(field, (list, tuple)):
        return joint_histogram(field, bins, range, weights, dim, periodic, blocks, options)[0]
    if weights is None and dim is None:
        return _run_step("histogram", field, (bins, range), periodic, blocks, options)
    sums, (edges,) = joint_histogram([field], [bins], [range], weights, dim, periodic, blocks, options)
    return (sums.values, edges) if dim is None else sums


@library_call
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
