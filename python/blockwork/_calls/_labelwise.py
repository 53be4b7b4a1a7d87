"""Merges two results of `apply` that have different labels.

xarray's arithmetic keeps only the labels that both operands have. So only those are merged, and the values under the
others are carried over.
"""

import contextlib
import dataclasses
from collections.abc import Callable, Collection, Hashable, Mapping
from typing import Any

import numpy as np

from .._errors import BadInput
from ._returned_block import Returned, Variables

Indexes = Mapping[Hashable, Any]  # those of pandas, by dimension
Merge = Callable[[Returned, Returned], Returned]


def _indexes_of(part: Returned, dims: Collection[Hashable]) -> Indexes:
    return {dim: one.to_index() for dim, one in part.variables.items() if dim in dims}


def _has_labels(part: Returned, indexes: Indexes) -> bool:
    return all(part.variables[dim].to_index().equals(labels) for dim, labels in indexes.items())


def _at(part: Returned, indexes: Indexes) -> Returned:
    """Under a label that it lacks, it has some value, which is marked as absent."""
    import xarray

    places = {dim: own.get_indexer(indexes[dim]) for dim, own in _indexes_of(part, indexes).items()}

    def taken(variables: Variables) -> Variables:
        return {name: one.isel(places, missing_dims="ignore") if one.size else xarray.Variable(one.dims, np.zeros(
            [len(places.get(dim, range(length))) for dim, length in one.sizes.items()], one.values.dtype), one.attrs)
            for name, one in variables.items()}

    absent = taken({name: xarray.zeros_like(one, bool) for name, one in part.data().items()} | part.absent)
    for dim, at in places.items():
        absent = {name: one | xarray.Variable([dim], at < 0) if dim in one.dims else one
                  for name, one in absent.items()}
    return dataclasses.replace(part, variables=taken(part.variables), absent=absent)


def _as_the_function_labels(merge: Merge, earlier: Returned, later: Returned,
                            dims: Collection[Hashable]) -> Returned | None:
    """None unless it deals with the labels itself, as `concat` or a choice of the greatest does. One that needs equal
    labels raises an error, and one that goes by position gives the labels of whichever operand has that place."""
    import xarray

    with contextlib.suppress(LookupError, ValueError), xarray.set_options(arithmetic_join="exact"):
        merged, swapped = merge(earlier.copy(), later.copy()), merge(later.copy(), earlier.copy())
        if not any(_has_labels(merged, _indexes_of(a, dims)) and _has_labels(swapped, _indexes_of(b, dims))
                   for a, b in [(earlier, later), (later, earlier)]):
            return merged
    return None


def _are_falling(indexes: Collection[Any]) -> bool:
    return all(one.is_monotonic_decreasing for one in indexes) and any(len(one) > 1 for one in indexes)


def _with_all_labels(earlier: Returned, later: Returned, merged: Returned, dims: Collection[Hashable]) -> Returned:
    """`merged` has the labels that both have."""
    import xarray

    frames = [xarray.Dataset(coords={name: one for name, one in part.variables.items()
                                     if name in part.coords and set(one.dims) & set(dims)})
              for part in (earlier, later)]
    labels = xarray.merge(frames, join="outer", compat="no_conflicts")
    labels = labels.sortby([dim for dim in dims if _are_falling([one.indexes[dim] for one in frames])], ascending=False)
    first, second, both = (_at(part, {dim: labels.indexes[dim] for dim in dims}) for part in (earlier, later, merged))
    variables, absent = earlier.variables | dict(labels.variables), {}
    for name, variable in first.data().items():
        cells = np.where(first.absent[name].values, second.variables[name].values,
                         np.where(second.absent[name].values, variable.values, both.variables[name].values))
        variables[name] = variable.copy(data=cells)
        if (in_neither := first.absent[name] & second.absent[name]).any():
            absent[name] = in_neither
    return dataclasses.replace(earlier, variables=variables, absent=absent)


def with_other_labels(earlier: Returned, later: Returned, dims: Collection[Hashable]) -> list[Hashable]:
    return [dim for dim, labels in _indexes_of(earlier, dims).items() if not _has_labels(later, {dim: labels})]


def merged_by_label(merge: Merge, earlier: Returned, later: Returned, dims: Collection[Hashable],
                    may_label: bool) -> Returned:
    """`dims` are those along which their labels differ. A `merge` that `may_label` is a function of the analyst's."""
    if not earlier.absent and not later.absent:
        if not dims:
            return merge(earlier, later)
        if may_label and (merged := _as_the_function_labels(merge, earlier, later, dims)):
            return merged
    ours, theirs = _indexes_of(earlier, dims), _indexes_of(later, dims)
    for dim in (dim for dim in dims if not (ours[dim].is_unique and theirs[dim].is_unique)):
        raise BadInput(f"the blocks' results cannot be aligned by their labels, since those of {dim} repeat")
    for dim in (dim for dim in dims if getattr(ours[dim].append(theirs[dim]).unique(), "is_overlapping", False)):
        raise BadInput(f"the blocks' results cannot be aligned by their labels, since those of {dim} overlap: give "
                       "the edges of the bins, and not their number")
    shared = {dim: labels[labels.isin(theirs[dim])] for dim, labels in ours.items()}
    return _with_all_labels(earlier, later, merge(_at(earlier, shared).copy(), _at(later, shared).copy()), dims)


def without_absent(part: Returned) -> Returned:
    """With NaN under each pair of labels that no block has given, as xarray has for an empty group."""
    return dataclasses.replace(part, absent={}, variables=part.variables | {
        name: part.variables[name].copy(data=part.variables[name].where(~mask).values)
        for name, mask in part.absent.items()})
