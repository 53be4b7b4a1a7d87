import hashlib
from collections.abc import Hashable, Mapping
from typing import TYPE_CHECKING, Any

import numpy as np

from .. import _engine
from .._errors import BadInput
from .._fingerprint._arguments import library_call
from .._launching import _options
from .._plans._block import Answer
from .._plans._label_step import whole_number
from .._reading._datasets import Variable
from .._reading._input import grid_like
from .._reading._time_gaps import gaps_along
from ._label import sliding_windows
from ._library import LibraryCall
from ._matching import Fields

if TYPE_CHECKING:
    import pandas
    import xarray


def _kinds(within: Any) -> tuple[np.ndarray, np.ndarray]:
    """The labels in rising order, and a number for each that is the same wherever their values are."""
    import pandas

    column = pandas.Series(within) if isinstance(within, Mapping) else within
    if not (isinstance(column, pandas.Series) and column.index.is_unique
            and (column.empty or column.index.dtype.kind in "iu")):
        raise BadInput("`within` is a column with each label once in its index, as in "
                       "within=catalog.set_index('id').rotation")
    column = column.dropna().sort_index()
    return np.array(column.index, "i8"), pandas.factorize(column)[0].astype("i8")


def _with_first(field: Any, first: Hashable) -> Any:
    dims = [first, *(dim for dim in field.dims if dim != first)]
    if isinstance(field, Variable):
        return field._transposed([field.dims.index(str(dim)) for dim in dims])
    return field.transpose(*dims)


@library_call
def link(labels: "xarray.DataArray", along: Hashable = "time", gap: int = 0,
         within: "pandas.Series | Mapping[int, Hashable] | None" = None, *, blocks: Mapping[str, int] | None = None,
         **options: Any) -> "pandas.DataFrame":
    """Lists every pair of labels that share cells at consecutive positions, and so every split and merge.

    Args:
        labels: whole numbers, such as `label` or the census's `--labels` wrote. A cell that is negative
            or NaN has no label. They are read once, and may be larger than memory.
        along: the dimension along which one label follows another. As with the tracks of `label`, nothing
            is linked across a gap in its coordinate.
        gap: a label with no successor at the next position is paired with those that it overlaps at the
            nearest later position that has any, skipping at most this many.
        within: a value for each label, as in `catalog.set_index("id").rotation`, or a dict. Only a label
            with an equal value counts as a successor.
        blocks: how many blocks along some dimensions. The result does not depend on them.
        options: run options, such as `machines=3` or `memory="8G"`.

    Returns:
        A row for each pair, sorted: `id`, `next`, their `overlap` in cells, and the `gap`, which is how many
        positions lie between them. An `id` that repeats is a split, and a `next` that repeats is a merge.
        A label that lasts for several positions can be its own `next`, and its overlaps are added up.

    Raises:
        BadInput: for a mistake in the arguments, a label that is not a whole number, or one that `within` lacks.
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
    import pandas

    fields = Fields({"labels": labels}, named=[along])
    if fields.axis(along, "along") > 0:  # a job slides along its first dimension
        fields = Fields({"labels": _with_first(fields["labels"], along)})
    fields.check_names(periodic=(), blocks=blocks)
    gap, kinds = min(whole_number(gap, "gap", 0), fields.shape[0]), None if within is None else _kinds(within)
    chunks, run_options = [] if blocks else fields.chunk_boundaries(), _options.run_options(options)
    grid = grid_like(fields.sizes, chunks, blocks, 0, (), along, run_options)
    sliding = sliding_windows(grid, chunks, run_options)
    call = LibraryCall("link", fields, windows=along, options=options,
                       grid=grid | {"windows": sliding[0]} if sliding else grid)
    call.job.record_settings(along=along, gap=gap)
    with call.job.slide(windows_at_once=sliding[1] if sliding else 1,
                        machines_per_window=1 if sliding else _engine.machines_and_memory(run_options)[0]):
        gaps = gaps_along([*fields.values(), labels], along, fields.shape[0])
        gather = _engine.declare_links(call.job._plan, call.inputs["labels"], gap, gaps, kinds)
    links = Answer(call.job.grid, lambda result: _engine.gathered_links(result, gather))
    columns = call.run(repr(gaps), *(hashlib.sha256(array.data).hexdigest() for array in kinds or ())).get(links)
    return pandas.DataFrame(dict(zip(["id", "next", "overlap", "gap"], columns)), copy=False)
