"""Statistics of fields within labels that exist already."""

import contextlib
from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, Any

from .. import _engine
from .._errors import BadInput
from .._fingerprint._arguments import library_call
from .._launching import _options
from .._plans._block import Answer
from .._reading import _remembered
from .._reading._dimensions import is_same_coordinate, labels_of
from .._reading._input import grid_like
from ._library import LibraryCall
from ._long_records import sliding_grid
from ._matching import Fields

if TYPE_CHECKING:
    import pandas
    import xarray


def _with_dims_of(fields: Iterable[Any], labels: Any) -> Any:
    """The census's labels, whose dimensions are time, depth, j and i, under the names that `fields` give those.

    A dimension is renamed only if exactly one of the fields' others has the same coordinate, or its reverse.
    """
    if not {"j", "i", "y", "x"} <= set(getattr(labels, "coords", ())):
        return labels
    fields = [field for field in fields if hasattr(field, "dims") and not hasattr(field, "data_vars")]
    # Their coordinates show that their store is unchanged, and are about to be dropped.
    _remembered.vouch_for([labels.assign_coords({name: one.variable.compute() for name, one in labels.coords.items()
                                                 if name not in labels.indexes})])
    names = {}
    for dim, coordinate in {"time": "time", "depth": "depth", "j": "y", "i": "x"}.items():
        if coordinate not in labels.coords or labels[coordinate].dims != (dim,) or any(dim in f.dims for f in fields):
            continue
        for step in 1, -1:
            own = labels[coordinate].to_index()[::step]
            same = {other for field in fields for other in field.dims
                    if other not in labels.dims and (its := labels_of(field, other)) is not None
                    and (its.dtype.kind in "fiu") == (own.dtype.kind in "fiu") and is_same_coordinate(own, its)}
            if same:
                break
        if len(same := same & {coordinate} or same) == 1:
            names[dim], labels = same.pop(), labels if step == 1 else labels.isel({dim: slice(None, None, -1)})
    if len(set(names.values())) < len(names):
        return labels
    return labels.reset_coords(drop=True).drop_vars(list(names)).rename(names)


@library_call
def measure(labels: "xarray.DataArray", fields: Mapping[str, "xarray.DataArray"],
            weights: "xarray.DataArray | None" = None, *, blocks: Mapping[str, int] | None = None,
            **options: Any) -> "pandas.DataFrame":
    """Statistics of fields within each label, such as the mean temperature of every eddy.

    Args:
        labels: whole numbers, such as `label` or the census's `--labels` wrote. A cell that is negative
            or NaN has no label. A label's cells need not touch, so a map of basins will do too. The
            census's dimensions, such as `j` and `i`, are matched to those that have the same coordinates.
        fields: by name, as a dict or a Dataset. They and the labels are broadcast against each other,
            and may be lazy and larger than memory.
        weights: such as the cells' areas. They apply to the sum and the mean, which leave out a cell
            whose weight is NaN.
        blocks: how many blocks along some dimensions. No integer in the result depends on them.
        options: run options, such as `machines=3` or `memory="8G"`.

    Returns:
        A row for each label, sorted by `id`. The other columns are `cells`, and `NAME_sum`, `NAME_mean`,
        `NAME_min` and `NAME_max` for each field, in float64 and skipping NaN. Where a field has no
        values, its sum is 0 and the rest are NaN.

    Raises:
        BadInput: for a mistake in the arguments, or a label that is not a whole number.
        JobFailed: if the job ends without an answer.

    Example:
        >>> import blockwork as bw, xarray as xr
        >>> labels, sst = xr.DataArray([7, 7, -1, 3], dims="lon"), xr.DataArray([20., 22., 25., 18.], dims="lon")
        >>> bw.measure(labels, {"sst": sst})
           id  cells  sst_sum  sst_mean  sst_min  sst_max
        0   3      1     18.0      18.0     18.0     18.0
        1   7      2     42.0      21.0     20.0     22.0
    """
    import pandas

    if not isinstance(fields, Mapping) or not all(isinstance(name, str) for name in fields):
        raise BadInput('`fields` must be a Dataset, or a dict with a name for each field, as in {"sst": sst}')
    keys = {f"fields[{name!r}]": fields[name] for name in fields}
    others = keys | ({} if weights is None else {"weights": weights})
    matched = Fields({"labels": _with_dims_of(others.values(), labels)} | others)
    if all(len(one.dims) < len(matched.dims) for one in matched.values()):
        raise BadInput(f"the labels and the fields have different dimensions, {', '.join(map(str, matched.dims))} in "
                       "all: rename those that are the same, or interpolate the fields to the labels' cells")
    matched.check_names(blocks=blocks)
    shared_axes = [axis for axis, dim in enumerate(matched.dims) if dim not in matched["labels"].dims]
    chunks = [] if blocks else matched.chunk_boundaries()
    grid = grid_like(matched.sizes, chunks, blocks, 0, (), None, _options.run_options(options))
    sliding = None if blocks else sliding_grid(grid, chunks, shared_axes)
    call = LibraryCall("measure", matched, windows=0 if sliding else None, options=options, grid=sliding or grid)
    with call.job.slide() if sliding else contextlib.nullcontext():
        steps = _engine.Measuring(call.job._plan, call.inputs["labels"], [call.inputs[key] for key in keys],
                                  call.inputs.get("weights"), shared_axes)
    steps.gather(call.job._plan)
    names = ["id", "cells", *(f"{name}_{how}" for name in fields for how in ("sum", "mean", "min", "max"))]
    return call.run().get(Answer(call.job.grid, lambda result: pandas.DataFrame(
        dict(zip(names, steps.columns(result, len(fields)))), copy=False)))
