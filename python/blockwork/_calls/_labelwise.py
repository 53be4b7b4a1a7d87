"""Merges two results of `apply` by a function of the analyst's, although they have different labels.

xarray's arithmetic keeps only the labels that both operands have. So the function is given only those, and the values
under the others are carried over.
"""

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


def _as_the_function_labels(merge: Merge, earlier: Returned, later: Returned, dims: Collection[Hashable]) -> Returned:
    """For one that deals with labels itself, as `concat` does."""
    merged = merge(earlier, later)
    for part in earlier, later:
        for dim, labels in _indexes_of(part, dims).items():
            if not labels.isin(merged.variables[dim].to_index()).all():
                raise BadInput(f"the blocks' results have different labels along {dim}, and `combine` drops some: "
                               f"reindex each result to all of {dim}")
    return merged


def _with_all_labels(earlier: Returned, later: Returned, merged: Returned, dims: Collection[Hashable]) -> Returned:
    """`merged` has the labels that both have."""
    import xarray

    frames = [xarray.Dataset(coords={name: one for name, one in part.variables.items()
                                     if name in part.coords and set(one.dims) & set(dims)})
              for part in (earlier, later)]
    labels = xarray.merge(frames, join="outer", compat="no_conflicts")
    first, second, both = (_at(part, labels.indexes) for part in (earlier, later, merged))
    variables, absent = earlier.variables | dict(labels.variables), {}
    for name, variable in first.data().items():
        cells = np.where(first.absent[name].values, second.variables[name].values,
                         np.where(second.absent[name].values, variable.values, both.variables[name].values))
        variables[name] = variable.copy(data=cells)
        if (in_neither := first.absent[name] & second.absent[name]).any():
            absent[name] = in_neither
    return dataclasses.replace(earlier, variables=variables, absent=absent)


def merged_by_label(merge: Merge, earlier: Returned, later: Returned, dims: Collection[Hashable]) -> Returned:
    """The result has the labels of both along `dims`."""
    ours, theirs = _indexes_of(earlier, dims), _indexes_of(later, dims)
    if _has_labels(later, ours) and not earlier.absent and not later.absent:
        return merge(earlier, later)
    if not all(labels.is_unique for labels in [*ours.values(), *theirs.values()]):
        return _as_the_function_labels(merge, earlier, later, dims)
    shared = {dim: labels[labels.isin(theirs[dim])] for dim, labels in ours.items()}
    merged = merge(_at(earlier, shared), _at(later, shared))
    if not _has_labels(merged, shared):
        return _as_the_function_labels(merge, earlier, later, dims)
    return _with_all_labels(earlier, later, merged, dims)


def without_absent(part: Returned) -> Returned:
    """With NaN under each pair of labels that no block has given, as xarray has for an empty group."""
    return dataclasses.replace(part, absent={}, variables=part.variables | {
        name: part.variables[name].copy(data=part.variables[name].where(~mask).values)
        for name, mask in part.absent.items()})
