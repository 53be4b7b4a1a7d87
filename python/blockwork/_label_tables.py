"""Tables about labels that exist already: what lies within each, and which follows which."""

from collections.abc import Hashable, Mapping
from typing import TYPE_CHECKING, Any

from ._errors import BadInput
from ._label_step import whole_number
from ._label_table_steps import checked_fields, declare_link, declare_measure
from ._library import LibraryCall
from ._matching import Fields, with_dims_of

if TYPE_CHECKING:
    import pandas
    import xarray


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
    keys = {name: f"fields[{name!r}]" for name in checked_fields(fields)}
    others = {key: fields[name] for name, key in keys.items()} | ({} if weights is None else {"weights": weights})
    matched = {"labels": with_dims_of(others.values(), labels)} | others
    dims = [tuple(getattr(one, "dims", ())) for one in matched.values()]
    if len(union := dict.fromkeys(sum(dims, ()))) > max(map(len, dims)):
        raise BadInput(f"the labels and the fields have different dimensions, {', '.join(map(str, union))} in all: "
                       "rename those that are the same, or interpolate the fields to the labels' cells")
    call = LibraryCall("measure", matched, blocks=blocks, options=options)
    table = declare_measure(call.job, call.sources["labels"], {name: call.sources[key] for name, key in keys.items()},
                            call.sources.get("weights"))
    return call.run().get(table)


def link(labels: "xarray.DataArray", along: Hashable = "time", gap: int = 0, *,
         blocks: Mapping[str, int] | None = None, **options: Any) -> "pandas.DataFrame":
    """Every pair of labels that share cells at consecutive positions, and so every split and merge.

    Args:
        labels: as for `measure`. They are read once, and may be larger than memory.
        along: the dimension along which one label follows another.
        gap: a label with no successor at the next position is paired with those that it overlaps at the
            nearest later position that has any, skipping at most this many.
        blocks: how many blocks along some dimensions. The result does not depend on them.
        options: run options, such as `machines=3` or `memory="8G"`.

    Returns:
        A row for each pair, sorted: `id`, `next`, their `overlap` in cells, and the `gap`, which is how many
        positions lie between them. An `id` that repeats is a split, and a `next` that repeats is a merge.
        A label that lasts for several positions can be its own `next`, and its overlaps are added up.

    Raises:
        BadInput: for a mistake in the arguments, or a label that is not a whole number.
        JobFailed: if the job ends without an answer.

    Example:
        >>> import blockwork as bw, xarray as xr
        >>> labels = xr.DataArray([[0, 0, 0], [3, -1, 5], [-1, -1, -1], [9, 9, -1]], dims=("time", "lon"))
        >>> bw.link(labels, gap=1)
           id  next  overlap  gap
        0   0     3        1    0
        1   0     5        1    0
        2   3     9        1    1
    """
    matched = Fields({"labels": labels})
    axis = matched.axis(along, "along")
    # Slices near a block's ends go to its neighbors, as a halo does, so blocks should be long. Windows would bound
    # those messages too, but every window would carry all the earlier rows through the disk (journal/label-tables.md).
    reach = {along: min(whole_number(gap, "gap", 0) + 1, matched.sizes[along])}
    call = LibraryCall("link", matched, blocks=blocks, ghost=reach, options=options)
    table = declare_link(call.job, call.sources["labels"], axis, gap)
    return call.run().get(table)
