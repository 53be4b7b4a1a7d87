"""Statistics of a field in one call. docs/library.md says what all such calls have in common."""

import os
from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

import numpy as np

from .. import _engine
from .._launching import _options
from .._plans import _sources
from .._writing import _outputs
from .._fingerprint._arguments import library_call
from .._errors import BadInput
from .._reading._input import names_in
from ._library import LibraryCall, load_xarray
from ._matching import Fields, without_epoch
from ._reduction import Reduction

if TYPE_CHECKING:
    import pandas
    import xarray

Blocks = Mapping[str, int] | None


@library_call
def reduce(field: "xarray.DataArray", how: str, dim: Any = None, by: Any = None,
           output: str | os.PathLike | None = None, *, periodic: Any = (), blocks: Blocks = None,
           **options: Any) -> "xarray.DataArray":
    """Computes `field.mean(dim)` or the like, or `field.groupby(by).mean(dim)`, skipping NaN.

    Args:
        field: a DataArray, in memory or lazy.
        how: "sum", "mean", "std", "min", "max" or "count".
        dim: the dimension to reduce, or a list of them. By default those of `by`, or else all.
        by: what `groupby` takes, such as "time.month", a map of regions, or groupers by name. One that is
            an array of Dask with all of the field's dimensions is never loaded whole.
        output: a .zarr or .nc path, for a result that is to be kept or is too large for memory.
        periodic: makes no difference to the result.
        blocks: how many along some dimensions, such as {"time": 16}. By default they are chosen.
        options: run options, such as `machines=3`.

    Returns:
        A DataArray with the field's name, attributes and remaining coordinates, which is lazy if there
        is an `output`. Sums, means and standard deviations are computed and returned in float64.

    Example:
        >>> import blockwork as bw, xarray as xr
        >>> sst = xr.DataArray([[20., 22., 27.], [21., 30., float("nan")]], dims=("time", "lon"))
        >>> bw.reduce(sst, "mean", "time").values
        array([20.5, 26. , 27. ])
    """
    fields = Fields({"field": field}, named=names_in(dim))
    reduced = fields.surplus if dim is ... or (dim is None and by is None) else []
    if fields.surplus and dim is not None and dim is not ...:
        reduced = names_in(dim)
        if reduced and not (dim := [one for one in reduced if one not in fields.surplus]):
            raise BadInput(f"{reduced[0]} has one cell, so there is nothing to reduce: use .isel({reduced[0]}=0)")
    result = _reduced(fields, how, dim, by, output, periodic, blocks, options)
    return fields.restored(result, without=reduced)


def _reduced(fields: Fields, how: str, dim: Any, by: Any, output: str | os.PathLike | None, periodic: Any,
             blocks: Blocks, options: dict[str, Any]) -> "xarray.DataArray":
    field, grid = fields["field"], None
    reduction = Reduction(how, dim, by, fields.sizes, field)
    if output is not None:
        fields.check_output(output)
    if not blocks:
        counts, boundaries = reduction.engine.choose_blocks(fields.chunk_boundaries(), _options.run_options(options))
        grid = dict(cells=fields.sizes, blocks=counts, boundaries=boundaries)
    call = LibraryCall("reduce", fields, periodic=periodic, blocks=blocks, options=options, grid=grid)
    reduction.read_groups_with(call.job._field)
    call.job._meanwhile = load_xarray
    call.job.record_settings(how=how, dim=dim, by=by)
    call.job._other_inputs.append(by)
    name = "result" if field.name is None or field.name in reduction.coords else str(field.name)
    dtype = _sources.type_of(field)
    attrs = fields.attrs if how in ("mean", "min", "max") else without_epoch(fields.attrs)

    # The engine writes neither a lone number, nor several dimensions of groups, nor NaN among integers.
    lacks_integers = dtype.kind in "iu" and how in ("min", "max") and reduction.has_empty_groups()
    if output is None or reduction.names_in_file is None or lacks_integers:
        answer = call.job._reduce_for_script(call.sources["field"], reduction, dtype, field.name, attrs)
        if output is None:
            return call.run(reduction.identity).get(answer)
        call.job._declare_provenance()
        whole = _engine.WholeFile(_outputs.absolute(output), call.job._plan)

        def write(result: Any) -> None:  # on only one of the machines that run the script
            _outputs.write_from_memory(result.get(answer).rename(name), whole, output)

        return call.run(reduction.identity, finish=write).get(answer)
    file = _engine.ReducedOutput(_outputs.absolute(output), call.job.grid._decomposition, reduction.engine,
                                 reduction.names_in_file)
    _outputs.declare_variable(file.file(), name, attrs, reduction.coords)
    _engine.write_reduced(call.job._plan, call.sources["field"], reduction.engine, file)
    return call.run_and_open(file.file(), output, name, reduction.coords, reduction.identity).transpose(*reduction.dims)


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
