"""Merge trees in one call."""

from collections.abc import Hashable, Iterable, Mapping
from typing import TYPE_CHECKING, Any

from .._fingerprint._arguments import library_call
from .._reading._input import periodic_names
from ._library import LibraryCall
from ._matching import Fields
from .._plans._persistence_step import declare

if TYPE_CHECKING:
    import pandas


@library_call
def persistence(field: Any, of: str = "maxima", min_persistence: float = 0,
                periodic: Hashable | Iterable[Hashable] = (), *, blocks: Mapping[str, int] | None = None,
                fold: str | None = None, **options: Any) -> "pandas.DataFrame":
    """The merge tree of a field: how far each extremum stands out, and into which other it merges.

    Lower a threshold from the highest value. A region is born at each maximum, and dies at the saddle
    where it first touches a region with a higher one. Cells connect through their faces, NaN cells
    are absent, and of two equal values the one with the lower index is the more extreme.

    Args:
        field: an xarray.DataArray of 1 to 4 dimensions, in memory or opened lazily.
        of: "maxima", or "minima" to raise the threshold from the lowest value.
        min_persistence: only an extremum with `abs(birth - death)` above this is listed.
        periodic: the dimensions whose first and last cells are neighbors.
        blocks: how many blocks along each dimension. The answer does not depend on it.
        fold: "edge" takes a north fold for an edge. A tree cannot follow one, so it is otherwise refused.
        options: run options, such as `machines=3`.

    Returns:
        A DataFrame with a row for each extremum, sorted by `id`, its index in the C order of the field.
        `birth` is its value, `death` and `saddle` are the value and the index of the cell at which it
        dies, and `parent` is the extremum that it dies into. One that never dies has an infinite
        `death`, and -1 for the last two.

    Example:
        >>> import blockwork as bw, xarray as xr
        >>> bw.persistence(xr.DataArray([1.0, 5.0, 2.0, 3.0, 0.0]))
           id  birth  death  saddle  parent
        0   1    5.0   -inf      -1      -1
        1   3    3.0    2.0       2       1
    """
    fields = Fields({"field": field})
    fields.adjacency.refuse_overlap(periodic_names(periodic))
    periodic = fields.adjacency.periodic(periodic_names(periodic))
    call = LibraryCall("persistence", fields, periodic=periodic, blocks=blocks, options=options)
    pairs = declare(call.job, call.sources["field"], of, min_persistence, fields.adjacency, fold)
    return call.run().get(pairs)
