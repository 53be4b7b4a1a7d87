"""A histogram of several fields, with weights or along some dimensions. It is a reduction whose groups are the bins."""

from collections.abc import Hashable, Mapping, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from .._errors import BadInput
from ._groups import Classes, Groups
from ._matching import Fields
from ._reduce_call import ReduceCall

if TYPE_CHECKING:
    import xarray


def _for_each_field(bins: Any, ranges: Any, count: int) -> list[tuple[Any, Any]]:
    """As in `np.histogram2d`, a list with as many items as there are fields has one for each."""
    def length(given: Any) -> int | None:
        return len(given) if isinstance(given, (list, tuple)) or np.ndim(given) else None

    are_nested = bool(length(bins)) and any(map(length, bins))
    each_bins = list(bins) if are_nested or length(bins) == count else [bins] * count
    are_several = bool(length(ranges)) and any(one is None or length(one) for one in ranges)
    each_range = list(ranges) if are_several else [ranges] * count
    if not len(each_bins) == len(each_range) == count:
        raise BadInput(f"`bins` and `range` must have one item for each of the {count} fields, or one for all")
    return list(zip(each_bins, each_range))


def _edges(bins: Any, span: Any) -> np.ndarray:
    if np.asarray(bins).dtype.kind not in "iuf" or (np.ndim(bins) == 0 and span is None):
        raise BadInput("with several fields, `weights` or `dim`, give the edges of the bins, or their number and "
                       f"`range`, and not only {bins!r}")
    try:
        return np.histogram_bin_edges(np.empty(0), np.asarray(bins)[()], span).astype(float)
    except (TypeError, ValueError) as error:
        raise BadInput(f"cannot make bins of {bins!r}: {error}") from None


def joint_histogram(given: Sequence[Any], bins: Any, ranges: Any, weights: Any, dim: Any, periodic: Any,
                    blocks: Mapping[str, int] | None,
                    options: dict[str, Any]) -> tuple["xarray.DataArray", list[np.ndarray]]:
    """The counts or sums, and the edges for each field."""
    import xarray

    if not given:
        raise BadInput("a histogram needs a field, and the list is empty")
    named = {f"field[{i}]": one for i, one in enumerate(given)}
    matched = Fields(named | ({} if weights is None else {"weights": weights}), has_any_rank=True)
    fields = [matched[key] for key in named]
    own_names = [one.name for one in fields]
    names = [str(name) if name is not None and own_names.count(name) == 1 else f"{name or 'field'}_{i}"
             for i, name in enumerate(own_names)]
    all_edges = [_edges(*pair) for pair in _for_each_field(bins, ranges, len(fields))]
    centers: dict[Hashable, Any] = {}
    bounds: dict[str, Any] = {}
    for name, field, edges in zip(names, fields, all_edges):
        along, attrs = f"{name}_bin", {key: field.attrs[key] for key in ["units"] if key in field.attrs}
        with np.errstate(invalid="ignore"):
            centers[along] = xarray.Variable(along, (edges[:-1] + edges[1:]) / 2, attrs)
        bounds |= {f"{name}_lower": (along, edges[:-1], attrs), f"{name}_upper": (along, edges[1:], attrs)}
    groups = Groups(matched.sizes, centers, are_bins_of_histogram=True,
                    classes=[Classes(field, edges.tolist()) for field, edges in zip(fields, all_edges)])
    call = ReduceCall(matched.get("weights", fields[0]), "count" if weights is None else "sum", dim, groups)
    sums = call.run(None, periodic, blocks, options).assign_coords(bounds).rename("histogram")
    if weights is None:
        sums.attrs = {}
    return sums, all_edges
