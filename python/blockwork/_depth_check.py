"""Tests whether the answer of a function depends on where its block ends.

A smaller block with its own halo is as good a block as any, so the function must give it the same values. And where
results are merged, those of two parts of a block must merge to the block's. This is a spot check: it proves nothing
if they agree.
"""

import contextlib
import functools
import math
import warnings
from collections.abc import Callable, Hashable, Iterator, Sequence
from typing import Any

import numpy as np

from ._operands import Box, Cutout, slices_in
from ._result_layout import ResultLayout, Variables

_MAX_ROUNDING = 1e-4  # of the largest value; a running sum in float32 depends that much on where it starts
_MAX_ROUNDING_OF_MERGE = 1e-3  # NumPy sums along all but the last axis one value at a time
_ROUNDING_PER_NUDGE = 30
_CHEAP_CELLS = 1 << 17

Arrays = dict[Hashable, np.ndarray]
Pair = Callable[[Cutout], tuple[Arrays, Arrays]]  # two ways to get the same values


def _is_number(array: np.ndarray) -> bool:
    return array.dtype.kind in "biufc"


def _largest(*arrays: np.ndarray) -> float:
    return max((float(np.abs(array[np.isfinite(array)] * 1.0).max(initial=0)) for array in filter(_is_number, arrays)),
               default=0)


def _differ(a: np.ndarray, b: np.ndarray, tolerance: float = 0) -> bool:
    if a.shape != b.shape:
        return True
    if ((a == b) | ((a != a) & (b != b))).all():
        return False
    return not _is_number(a) or not np.allclose(a * 1.0, b * 1.0, rtol=0, atol=tolerance, equal_nan=True)


def _last_bits(array: np.ndarray) -> float:
    """As a share of a value. So small a difference needs no further calls to be taken for rounding."""
    return 8 * float(np.finfo(array.dtype).eps) if array.dtype.kind in "fc" else 0


def _nudged(array: np.ndarray) -> np.ndarray:
    """By the last bit of a float32. Whole numbers stay, since they may be flags."""
    if array.dtype.kind != "f":
        return array
    signs = np.random.default_rng(0).choice([-1, 1], array.shape) * (array != np.rint(array))
    return (array * (1 + signs * 2.0 ** -23)).astype(array.dtype)


def _rounding(result: np.ndarray, nudged: np.ndarray, cutout: Cutout) -> float:
    """By how much rounding may change a result, judged by how it follows the last bits of its input.

    No share of the values would do: density varies by 1e-4 of itself, and a high-pass filter leaves less than that.
    """
    if not _is_number(result):
        return 0
    change = _largest(nudged * 1.0 - result * 1.0) if nudged.shape == result.shape else 0
    if change == 0:
        return _MAX_ROUNDING * _largest(result)
    return min(_ROUNDING_PER_NUDGE * change, _MAX_ROUNDING * _largest(result, *cutout.arrays.values()))


def _varies(cells: np.ndarray) -> bool:
    present = cells[np.isfinite(cells) if _is_number(cells) else cells == cells]
    return bool((present != present[:1]).any())


@contextlib.contextmanager
def ignoring_failures() -> Iterator[None]:
    """A function that fails on a shape which the job never gives it has done nothing wrong."""
    with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
        yield


class DepthCheck:
    """`evaluate(cutout, box)` gives the function's result for a box within the cutout, without the halo.

    Attributes:
        has_met_values: whether it has passed a result that varies, unlike one that is all land.
    """

    def __init__(self, evaluate: Callable[[Cutout, Box], Variables], layout: ResultLayout, free: Sequence[Hashable],
                 is_exact: bool) -> None:
        self._evaluate, self._layout, self._free = evaluate, layout, free
        self._is_exact = is_exact
        self.names = [name for name in layout.trial.variables if name not in layout.constant + layout.passed]
        self.has_met_values = False

    def wants(self, result: Variables) -> bool:
        return not self.has_met_values and any(_varies(result[name].values) for name in self.names)

    def dimension_at_fault(self, cutout: Cutout, box: Box, result: Variables) -> Hashable | None:
        """`result` is that of `box`."""
        evaluate, fails = self._remembering(cutout, box, result), functools.partial(self._fails, cutout)
        divisible = [dim for dim in self._free if len(box[dim]) > 1]
        merged = [dim for dim in divisible if any(dim in lacking for lacking in self._layout.merged)]
        joined = [dim for dim in divisible if dim not in merged]
        inner = _middle(box, joined)
        if joined and fails(self._as_part(evaluate, box, inner)):
            return next((dim for dim in joined if fails(self._as_part(evaluate, box, _middle(box, [dim])))), joined[0])
        # The other blocks of a merge wait for this one, so merges are tested on a small share of it.
        small = inner
        while merged and _cells(small) > max(_cells(box) // 16, _CHEAP_CELLS) and (
                long := [dim for dim in divisible if len(small[dim]) > 4]):
            small = _middle(small, long)
        for dim in merged:
            if any(fails(*test) for test in self._as_two_parts(evaluate, small, dim)):
                return dim
        self.has_met_values |= any(_varies(result[name].values[slices_in(box, _only(inner, joined), result[name].dims)])
                                   for name in self.names)
        return None

    def fails_on_line(self, cutout: Cutout, box: Box, dim: Hashable, block_length: int) -> bool:
        """`box` is long along `dim`. No test within a block shows a reach beyond the block's length: in less than
        a year, every anomaly from the mean of its day of the year is 0."""
        evaluate = self._remembering(cutout, box)
        if any(dim in lacking for lacking in self._layout.merged):
            return any(self._fails(cutout, pair, _MAX_ROUNDING_OF_MERGE)
                       for pair, _ in self._as_two_parts(evaluate, box, dim))
        length = min(block_length, len(box[dim]) // 2)
        first, last = ({**box, dim: along} for along in (box[dim][:length], box[dim][-length:]))
        return any(self._fails(cutout, self._as_part(evaluate, box, part), _MAX_ROUNDING_OF_MERGE)
                   for part in (first, last)) or self._fills_gaps(cutout, box, dim)

    def _fills_gaps(self, cutout: Cutout, box: Box, dim: Hashable) -> bool:
        """From beyond a block that has no halo, as `ffill` would. The data's own gaps may be too few to show it."""
        if cutout.box[dim] != box[dim] or len(box[dim]) < 3:
            return False
        around = {**box, dim: box[dim][len(box[dim]) // 2 - 1:][:3]}
        gap, arrays = {**box, dim: around[dim][1:2]}, {key: array.copy() for key, array in cutout.arrays.items()}
        for key, array in arrays.items():
            if array.dtype.kind == "f" and dim in (dims := self._layout.dims_of_source(key)):
                array[slices_in(cutout.box, _only(gap, [dim]), dims)] = np.nan
        with ignoring_failures():
            among, alone = self._as_part(self._evaluate, around, gap)(Cutout(cutout.box, arrays))
            return any((np.isnan(alone[name]) & np.isfinite(among[name])).any()
                       for name in among if among[name].dtype.kind == "f")
        return False

    def _remembering(self, cutout: Cutout, box: Box, result: Variables | None = None) -> Callable:
        """Like `evaluate`, but it takes None for `cutout`, and then computes each box once."""
        @functools.cache
        def known(*ranges: range) -> Variables:
            return result if result and ranges == tuple(box.values()) else self._evaluate(
                cutout, dict(zip(box, ranges)))

        return lambda other, part: known(*part.values()) if other is None else self._evaluate(other, part)

    def _fails(self, cutout: Cutout, pair: Pair, share: float = 0) -> bool:
        with ignoring_failures():
            return self._disagrees(pair, cutout, share)
        return False

    def _as_part(self, evaluate: Callable, box: Box, part: Box, names: Sequence[Hashable] | None = None) -> Pair:
        def pair(cutout: Any) -> tuple[Arrays, Arrays]:
            whole, other = evaluate(cutout, box), evaluate(cutout, part)
            cut = _only(part, self._free)
            # Labels that only one of the two has would shift the values.
            is_aligned = all(whole[name].equals(other[name]) for name in self._layout.constant)
            compared = [name for name in (self.names if names is None else names)
                        if is_aligned or not self._layout.is_growing(name)]
            return ({name: whole[name].values[slices_in(box, cut, whole[name].dims)] for name in compared},
                    {name: other[name].values for name in compared})

        return pair

    def _as_two_parts(self, evaluate: Callable, box: Box, dim: Hashable) -> Iterator[tuple[Pair, float]]:
        """They are of unequal length, so that a mean of means shows."""
        layout, split = self._layout, (len(box[dim]) + 2) // 3
        parts = [{**box, dim: along} for along in (box[dim][:split], box[dim][split:])]
        combined = {lacking: [name for name in names if layout.is_combined(name)]
                    for lacking, names in layout.merged.items() if dim in lacking}

        def pair(cutout: Any) -> tuple[Arrays, Arrays]:
            whole, merged = evaluate(cutout, box), {}
            for lacking, names in combined.items():
                copies = [layout.part(lacking, {name: one.copy() for name, one in evaluate(cutout, part).items()})
                          for part in parts]
                both = layout.aligned([layout.part(lacking, whole), layout.merge(dim, *copies)]) if names else ()
                merged |= {name: [one.variables[name].values for one in both] for name in names}
            return {name: a for name, (a, _) in merged.items()}, {name: b for name, (_, b) in merged.items()}

        # A sum in float32 is off by less than one last bit for each term. Allowing no more shows a mean of means even
        # in kelvin, where the values differ by a small share of themselves.
        terms = max((layout.terms_of(name, box) for names in combined.values() for name in names), default=1)
        yield pair, 0 if self._is_exact else min(2 * terms * float(np.finfo("f4").eps), _MAX_ROUNDING_OF_MERGE)
        others = [name for name in self.names if not any(name in names for names in combined.values())]
        for part in parts if others else ():
            yield self._as_part(evaluate, box, part, others), 0

    @staticmethod
    def _disagrees(pair: Callable, cutout: Cutout, share: float) -> bool:
        """`pair(None)` gives the results that are already known."""
        ours, other = pair(None)
        names = [name for name in ours if _differ(ours[name], other[name])
                 and _differ(ours[name], other[name], max(share, _last_bits(ours[name])) * _largest(ours[name]))]
        if not names:
            return False
        nudged = pair(Cutout(cutout.box, {key: _nudged(array) for key, array in cutout.arrays.items()}))
        _, again = pair(cutout)
        for name in names:
            tolerance = max(_rounding(one[name], moved[name], cutout) for one, moved in zip((ours, other), nudged))
            is_random = _differ(other[name], again[name], tolerance)
            if _differ(ours[name], other[name], tolerance) and not is_random:
                return True
        return False


def _cells(box: Box) -> int:
    return math.prod(map(len, box.values()))


def _only(box: Box, dims: Sequence[Hashable]) -> Box:
    return {dim: box[dim] for dim in dims}


def _middle(box: Box, dims: Sequence[Hashable]) -> Box:
    """It is off the center, so that a reversal shows."""
    return {dim: along[(len(along) + 3) // 4:len(along) - len(along) // 8] if dim in dims else along
            for dim, along in box.items()}
