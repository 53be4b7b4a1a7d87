"""Guards against a false word of the analyst's to `apply`. They prove nothing if they pass."""

import contextlib
import warnings
from collections.abc import Hashable, Mapping, Sequence

import numpy as np

from .._errors import BadInput
from .._writing._dataset_output import Box, Lengths
from . import _depth_check
from ._combining import MAX_ROUNDING, Combination
from ._dataset_call import is_real, slices_in
from ._labelwise import without_absent
from ._operands import LONE, Cutout
from ._result_layout import ResultLayout
from ._returned_block import Returned, has_empty_bins
from ._trial import BlockFunction, Trial

_MERGED_LENGTH, _KEPT_LENGTH = 7, 32  # of the piece of a block on which `combine` is tested
_BLOCKS_PER_MERGE_CHECK = 16  # that takes three calls, and xarray spends milliseconds on each


def _differ(ours: Returned, theirs: Returned, names: Sequence[Hashable], scales: Sequence[Returned] = ()) -> bool:
    """By more than the rounding of the largest values, which may be those of `scales`."""
    for name in names:
        a, b = ours.variables[name], theirs.variables[name]
        if a.dtype.kind not in "fc" or a.shape != b.shape:
            if not a.equals(b):
                return True
        elif not np.allclose(a.values, b.values, rtol=0, equal_nan=True, atol=MAX_ROUNDING * _depth_check.largest(
                *(one.variables[name].values for one in (ours, *scales)))):
            return True
    return False


def _unequal_parts(along: range) -> tuple[range, range]:
    """If they were equal, the mean of their means would be right."""
    cut = max(len(along) // 3, 1)
    return along[:cut], along[cut:]


class BlockChecks:
    """Those of one worker. It puts the function into the terms of `DepthCheck`, and also tests `combine`."""

    def __init__(self, function: BlockFunction, layout: ResultLayout, combination: Combination, lengths: Lengths,
                 tolerance: float) -> None:
        self._function, self._layout, self._combination, self._lengths = function, layout, combination, lengths
        self._operands = operands = function.operands
        self._dims = dims = operands.fields.dims
        data = layout.trial.data().values()
        divided = [dim for dim in dims if lengths[dim] < operands.sizes[dim]]
        self._combined = [dim for dim in divided if combination.how and any(dim not in one.dims for one in data)]
        self._depths = [operands.depth.get(dim, 0) for dim in dims]
        # These are the arrays that the check of the depth may change, or make up.
        self._spanning = [key for key, one in operands.sources.items() if is_real(one) and set(one.dims) == set(dims)]
        self._held = Cutout({}, {})
        self._depth_check = _depth_check.DepthCheck(
            self._evaluate_arrays, self._values_of, operands.fields.shape, list(map(dims.index, operands.periodic)),
            self._depths, [dims.index(dim) for dim in layout.free if any(dim in one.dims for one in data)], tolerance)

    def _evaluate(self, cutout: Cutout, box: Box) -> Returned:
        returned = self._layout.checked(self._function(cutout, box), cutout, box)
        return self._combination.checked(returned, cutout)

    def check_trial(self, trial: Trial) -> None:
        """A block may be too thin to be split, or shorter than the window of a running mean."""
        for dim in self._combined:
            self._check_combine(trial.cutout, trial.box, dim)
            for cutout, box in trial.lines_along(dim):
                whole = None
                with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):  # on made-up values
                    whole = self._evaluate(cutout, box)
                if whole is not None:
                    self._check_combine(cutout, box, dim, whole)

    def checked_result(self, box: Box) -> Returned:
        """Reads a block, and calls the function. Raises BadInput."""
        ranges, check = list(box.values()), self._depth_check
        self._held = self._operands.read(self._operands.with_halo(dict(zip(self._dims, check.with_rims(ranges)))))
        try:
            result = self._evaluate(self._held, box)
            self._check_labels_at_seam(box)
            for find in check.axis_with_too_little_depth, check.axis_with_a_broken_seam:
                if (axis := find(self._read, result, ranges)) is not None:
                    dim = self._dims[axis]
                    raise BadInput(f"the function of apply looks further along {dim} than its depth of "
                                   f"{self._depths[axis]}, so the result depends on the blocks: raise `depth`, give a "
                                   f"`tolerance` if the difference is small, or give whole={dim!r}")
            if long := [dim for dim in self._combined if len(box[dim]) > 1]:
                place = sum(box[dim].start // self._lengths[dim] for dim in self._combined)
                if place % _BLOCKS_PER_MERGE_CHECK == 0:
                    self._check_combine(self._held, box, long[place // _BLOCKS_PER_MERGE_CHECK % len(long)])
                for dim in long if self._combination.how == "sum" else ():
                    if self._may_count_twice(result, dim):
                        self._check_combine(self._held, box, dim, result)
            return result
        except ValueError as error:
            if not has_empty_bins(error):
                raise
            return self._nothing_for_land(error)
        finally:
            self._held = Cutout({}, {})

    def _may_count_twice(self, result: Returned, dim: Hashable) -> bool:
        """The sum of a Dataset has a variable that never had `dim`, which would count once for each block."""
        data = result.data()
        return any(name in data and name != LONE and dim not in one.dims + data[name].dims
                   for (_, name), one in self._operands.sources.items())

    def _nothing_for_land(self, error: Exception) -> Returned:
        """xarray cannot put land into bins. If those are all that the function gives, such a block adds nothing."""
        layout, spanning = self._layout, [self._held.arrays[key] for key in self._spanning]
        bins = [name for name in layout.constant if layout.trial.variables[name].dims == (name,)]
        if (layout.joined or any(map(layout.is_written_by_blocks, layout.passed)) or not self._combined
                or not any(all(name in one.dims for one in layout.trial.data().values()) for name in bins)
                or not all(one.dtype.kind == "f" and np.isnan(one).all() for one in spanning)):
            raise BadInput(f"the function of apply fails on one of the blocks: {error}. Let it fill the gaps of what "
                           "it groups by, and add bins out to -np.inf and np.inf; or use bw.histogram") from error
        return Returned({}, set(), {})

    def _cutout_with(self, wide: Box) -> Cutout:
        is_held = all(along.start >= self._held.box[dim].start and along.stop <= self._held.box[dim].stop
                      for dim, along in wide.items())
        return self._held if is_held else self._operands.read(wide)

    def _padding(self, ranges: _depth_check.Box, wide: Box) -> list[tuple[int, int]]:
        """The part of the halo that lies beyond the edges of the grid."""
        return [(own.start - along.start + width, along.stop + width - own.stop)
                for along, own, width in zip(ranges, wide.values(), self._depths)]

    def _read(self, ranges: _depth_check.Box) -> list[np.ndarray]:
        wide = self._operands.with_halo(dict(zip(self._dims, ranges)))
        cutout, arrays = self._cutout_with(wide), []
        for key in self._spanning:
            own = self._operands.sources[key].dims
            array = cutout.arrays[key][slices_in(cutout.box, wide, own)].transpose(list(map(own.index, self._dims)))
            arrays.append(np.pad(array, self._padding(ranges, wide)))
        return arrays

    def _evaluate_arrays(self, ranges: _depth_check.Box, arrays: Sequence[np.ndarray]) -> Returned:
        box, operands = dict(zip(self._dims, ranges)), self._operands
        wide, given = operands.with_halo(box), {}
        inside = tuple(slice(before, -after or None) for before, after in self._padding(ranges, wide))
        for key, array in zip(self._spanning, arrays):
            given[key] = array[inside].transpose(list(map(self._dims.index, operands.sources[key].dims)))
        for key in operands.sources.keys() - given.keys():
            dims, held = operands.sources[key].dims, self._held
            is_held = all(held.box[dim].start <= wide[dim].start and wide[dim].stop <= held.box[dim].stop
                          for dim in dims if dim in wide)
            given[key] = held.arrays[key][slices_in(held.box, wide, dims)] if is_held else operands.read_one(key, wide)
        return self._function(Cutout(wide, given), box)

    def _values_of(self, result: Returned, ranges: _depth_check.Box, part: _depth_check.Box,
                   axes: Sequence[int]) -> np.ndarray:
        """Of the variables that have all of `axes`. Coordinates count too, unless they are known beforehand."""
        box, inner = dict(zip(self._dims, ranges)), {self._dims[axis]: part[axis] for axis in axes}
        values = [np.empty(0, np.float32)]
        for name, sample in self._layout.trial.variables.items():
            if inner.keys() <= set(sample.dims) and sample.dtype.kind in "biufcmM" and name not in self._layout.passed:
                cells = result.variables[name].transpose(*sample.dims).values[slices_in(box, inner, sample.dims)]
                values.append((cells.astype("i8") if cells.dtype.kind in "mM" else cells).ravel())
        return np.concatenate(values)

    def _check_labels_at_seam(self, box: Box) -> None:
        """A derivative needs a longitude that goes on past its end, and a product needs the cell's own."""
        for dim in self._operands.periodic:
            for cell in {0, self._operands.sizes[dim] - 1}.intersection([box[dim][0], box[dim][-1]]):
                edge, names = {**box, dim: range(cell, cell + 1)}, list(self._layout.trial.data())
                is_ambiguous = False
                with contextlib.suppress(Exception), warnings.catch_warnings(action="ignore"):
                    pairs = [("continued", "own"), ("unturned", "turned"), ("continued", "continued")]
                    is_ambiguous = all((a != b) == _differ(
                        self._function(self._held, edge, a), self._function(self._held, edge, b), names)
                        for a, b in pairs)
                if is_ambiguous:
                    raise BadInput(f"the function of apply uses the values of {dim} in its periodic halo, where they "
                                   f"go on past their ends: take {dim} % 360, or pass {dim} as one more field")

    def _check_combine(self, cutout: Cutout, box: Box, dim: Hashable, result: Returned | None = None) -> None:
        """On all of the box if its `result` is given, and otherwise on a piece from its middle."""
        if result is None:
            box = {one: along[max((len(along) - length) // 2, 0):][:length] if one in self._layout.free else along
                   for one, along in box.items()
                   for length in [_MERGED_LENGTH if one in self._combined else _KEPT_LENGTH]}
        self._check_parts(cutout, box, dim, {box[dim]: result} if result else {})

    def _check_parts(self, cutout: Cutout, box: Box, dim: Hashable, known: Mapping[range, Returned]) -> None:
        """`known` has the results that are at hand, by their ranges along `dim`."""
        if len(box[dim]) < 2 or not self._parts_differ(cutout, box, dim, known):
            return
        wide = self._operands.with_halo(box)  # a sum of many values in float32 depends on their order
        doubles = {key: array.astype(float) if array.dtype.kind == "f" and key in self._spanning else array
                   for key, array in self._operands.copies(cutout, wide).items()}
        if self._parts_differ(Cutout(wide, doubles), box, dim, {}):
            raise BadInput(f"`combine` does not make the result of a block from those of its parts along {dim}, so the "
                           f"answer depends on the blocks: give whole={dim!r}. For a mean, "
                           "combine a sum and a count; for a sum that does not skip NaN, give combine=operator.add")

    def _parts_differ(self, cutout: Cutout, box: Box, dim: Hashable, known: Mapping[range, Returned]) -> bool:
        combination = self._combination
        try:
            with warnings.catch_warnings(action="ignore"):
                whole, *parts = (known.get(along) or self._evaluate(cutout, {**box, dim: along})
                                 for along in (box[dim], *_unequal_parts(box[dim])))
        except BadInput:
            raise
        except Exception:  # on a shape that the job never gives it
            return False
        for lacking in (lacking for lacking in self._layout.merged if dim in lacking):
            own = [self._layout.part(lacking, one) for one in parts]
            names = list(own[0].data())
            merged = combination.merge(dim, *(one.copy() for one in own))
            assert merged is not None
            ours, theirs = combination.aligned([self._layout.part(lacking, whole), without_absent(merged)])
            if _differ(ours, theirs, names, own):
                return not _differ(whole, self._evaluate(cutout, box), names)  # not if it is random
        return False
