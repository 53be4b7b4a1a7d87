"""Merges the results of two blocks of `apply`, as its `combine` says."""

import dataclasses
import functools
from collections.abc import Callable, Hashable, Sequence
from typing import Any

import numpy as np

from .._errors import BadInput
from ._labelwise import Merge, merged_by_label, with_other_labels, without_absent
from ._operands import Cutout, Operands
from ._result_layout import ResultLayout
from ._returned_block import NOTHING_IN_BINS, Returned, called

MAX_ROUNDING = 1e-5  # of the largest value. A mean of means in kelvin may be wrong by no more than 1e-4.
_BOTH_INFINITIES = ("a sum has both infinities among its terms, and `combine` would take their NaN for a gap: "
                    "mask them with .where(np.isfinite), or give combine=operator.add")


def _sum(a: np.ndarray, b: np.ndarray) -> np.ndarray:
    """NaN means absent, as for a class of density that one block does not have."""
    with np.errstate(invalid="ignore"):
        total = np.asarray(a + b)
    if total.dtype.kind in "fcm" and np.isnan(total).any():
        if (np.isinf(a) & (a == -b)).any():
            raise BadInput(_BOTH_INFINITIES)
        np.copyto(total, b, where=np.isnan(a))
        np.copyto(total, a, where=np.isnan(b))
    return total


_OPERATIONS: dict[str, Callable] = {"sum": _sum, "min": np.fmin, "max": np.fmax}
COMBINATIONS = [prefix + how for prefix in ("", "nan") for how in _OPERATIONS]
_KEEPING_NAN = {"sum": "combine=operator.add", "min": "combine=np.minimum", "max": "combine=np.maximum"}


class Combination:
    """`how` is the argument `combine`. Without one, the blocks must agree on whatever lacks their dimension."""

    def __init__(self, layout: ResultLayout, operands: Operands, how: Any) -> None:
        self._layout, self._operands = layout, operands
        self.how = how.removeprefix("nan") if isinstance(how, str) else how
        self._doubts_nan = isinstance(how, str) and how == self.how
        self._skips_nan = isinstance(how, str) and how != self.how

    def ambiguous_nan(self, name: Hashable) -> BadInput:
        return BadInput(f"{called(name)} has a NaN in one block, which may mean that the block has no values there, as "
                        f'in an empty bin, or that a gap has spoilt them. To skip it, give combine="nan{self.how}". To '
                        f"keep it, as xr.dot and skipna=False do, give {_KEEPING_NAN[self.how]}")

    def checked(self, returned: Returned, cutout: Cutout) -> Returned:
        """Raises BadInput if a NaN in a block's result may not mean absent."""
        names = [name for names in self._layout.merged.values() for name in names if self.is_combined(name)]
        for name in names if self.how == "sum" else ():
            variable = returned.variables[name]
            if variable.dtype.kind == "f" and np.isnan(variable.values).any() and any(
                    np.isinf(one).any() and np.isposinf(one).any() and np.isneginf(one).any()
                    for one in cutout.arrays.values() if one.dtype.kind == "f"):
                raise BadInput(_BOTH_INFINITIES)
        return returned

    def finished(self, part: Returned) -> Returned:
        if not part.variables:
            raise BadInput(f"{NOTHING_IN_BINS} in some blocks, nor in any that they are merged with: name in `whole` "
                           "the dimensions that the result keeps")
        return without_absent(part)

    def is_combined(self, name: Hashable) -> bool:
        return self.how is not None and name not in self._layout.trial.coords

    def merge_blocks(self, dim: Hashable, earlier: Returned | None, later: Returned | None) -> Returned | None:
        """As `merge`, but raises BadInput if the answer depends on whether a NaN is skipped, and no word says so."""
        return self.merge(dim, earlier, later, doubts_nan=self._doubts_nan)

    def merge(self, dim: Hashable, earlier: Returned | None, later: Returned | None, *,
              doubts_nan: bool = False) -> Returned | None:
        """None stands for a block without cells, and a part without variables for one that is all land."""
        if earlier is None or later is None:
            return earlier or later
        if not earlier.variables or not later.variables:
            return earlier if earlier.variables else later
        names = [name for name in earlier.variables if self.is_combined(name)]
        for name in earlier.variables.keys() - {*names, *self._layout.constant, *self._layout.passed}:
            if not earlier.variables[name].equals(later.variables[name]):
                raise BadInput(f"{called(name)} lacks {dim}, but differs from block to block along it: give "
                               f"whole={dim!r}, or `combine` to merge the blocks' results")
        if not names:
            return earlier
        dims = with_other_labels(earlier, later, self._layout.growing)
        beside = {other for one in self._operands.sources.values() if dim in one.dims for other in one.dims}
        for other in (other for other in dims if other in beside and not self._skips_nan):
            raise BadInput(f"the function drops other cells of {other} in one block than in another, so their results "
                           "would be partial. Let it keep them all, and drop them afterwards. Or, if a block without "
                           'them has nothing to add, give combine="nansum", "nanmin" or "nanmax"')
        by_name: Merge = functools.partial(self._merged_by_name, doubts_nan)
        return merged_by_label(self._merged_by_function if callable(self.how) else by_name, earlier, later, dims,
                               may_label=callable(self.how))

    def _merged_by_name(self, doubts_nan: bool, earlier: Returned, later: Returned) -> Returned:
        variables = dict(earlier.variables)
        for name in filter(self.is_combined, earlier.variables):
            ours, theirs = earlier.variables[name], later.variables[name]
            is_absent = np.asarray(earlier.absent.get(name, False)) | np.asarray(later.absent.get(name, False))
            if doubts_nan and ((ours.isnull().values != theirs.isnull().values) & ~is_absent).any():
                raise self.ambiguous_nan(name)
            variables[name] = ours.copy(data=np.asarray(_OPERATIONS[self.how](ours.values, theirs.values)))
        return dataclasses.replace(earlier, variables=variables)

    def _merged_by_function(self, earlier: Returned, later: Returned) -> Returned:
        combine: Callable = self.how
        found = Returned.of(combine(earlier.as_xarray(), later.as_xarray()), "`combine`").variables
        variables = {}
        for name, before in earlier.variables.items():
            if not self.is_combined(name) and not self._layout.is_growing(name):
                variables[name] = before
            elif name in found and set(found[name].dims) == set(before.dims) and all(
                    found[name].sizes[dim] == before.sizes[dim] for dim in set(before.dims) - self._layout.growing):
                variables[name] = found[name].transpose(*before.dims).copy(deep=False)
                variables[name].attrs = before.attrs
            else:
                raise BadInput(f"`combine` must keep the variables and sizes that it is given, but changed "
                               f"{called(name)}")
        return dataclasses.replace(earlier, variables=variables)

    def aligned(self, parts: Sequence[Returned]) -> Sequence[Returned]:
        """With all the labels that any of them has, and NaN where one had none."""
        import xarray

        def is_like_first(part: Returned, name: Hashable) -> bool:
            first, own = parts[0].variables[name], part.variables[name]
            return bool(first.equals(own)) if name in self._layout.constant else all(
                first.sizes[dim] == own.sizes[dim] for dim in self._layout.growing.intersection(first.dims))

        if all(is_like_first(part, name) for name in filter(self._layout.is_growing, parts[0].variables)
               for part in parts[1:]):
            return parts
        try:
            objects = xarray.align(*(part.as_xarray() for part in parts), join="outer", exclude=self._layout.free)
        except ValueError as error:
            raise BadInput(f"the blocks' results cannot be aligned by their labels: {error}") from None
        return [dataclasses.replace(part, variables=Returned.of(one).variables) for part, one in zip(parts, objects)]
