"""Turns a Request into the engine's reduction of one variable, and the parts of its result into arrays."""

import math
from collections.abc import Hashable, Iterable, Iterator, Sequence
from typing import Any

import numpy as np

from .. import _engine
from .._fingerprint._digest import digest_of
from ._folding import Box, FoldedInputs, Folding
from ._request import Request

Part = tuple[list[int], list[int], np.ndarray]  # the corners of a box of the engine's result, and its values


class Reduction:
    """Of one variable, which lies on the engine's axes as `folding` says.

    Attributes:
        engine: the bw::Reduction.
        sizes: of the result.
        result_folding: how the result lies on the engine's axes.
        identity: the result's layout, and the groups unless the blocks read them, for the job's fingerprint.
    """

    def __init__(self, request: Request, variable: Any, folding: Folding, inputs: FoldedInputs,
                 is_in_dataset: bool = False) -> None:
        self._request, self.folding, groups = request, folding, request.groups
        self.groups = groups if groups and set(groups.sizes) <= set(folding.dims) else None
        self._has_cells = request.groups_with_cells() if groups and not self.groups else None
        self._varies_along_kept = self.groups is not None and not set(self.groups.sizes) <= set(request.reduced)
        reduced = [i for i, axis in enumerate(folding.axes) if axis and axis[0] in request.reduced]
        self._group_axis = next((i for i in reduced if self.groups and set(folding.axes[i]) & set(self.groups.sizes)),
                                None)
        group_sizes = groups.result_sizes if groups else {}
        all_sizes = folding.sizes | group_sizes | request.listed
        self.sizes = {dim: all_sizes[dim] for dim in request.dims_of_result(folding.sizes, is_in_dataset)}
        self.result_folding = Folding([tuple(group_sizes) if i == self._group_axis else () if i in reduced else axis
                                       for i, axis in enumerate(folding.axes)], self.sizes)
        self.only_counts = request.statistics == ["count"]
        self._counts_nan = "count" in request.statistics and self.groups is not None and (
            not self.groups.are_bins_of_histogram and (self._varies_along_kept or self.groups.may_be_empty()))
        statistics = [_engine.Statistic["count_or_nan" if how == "count" and self._counts_nan else how]
                      for how in request.statistics]
        weights = request.weights
        self.engine = _engine.Reduction(
            statistics, folding.shape, reduced, self._engine_groups(variable, inputs),
            None if weights is None else inputs.field(weights, folding.narrowed_to(weights.dims)), request.fractions)
        codes = groups and not groups.are_read_by_blocks and digest_of(
            [list(groups.sizes), groups.codes.transpose(*groups.sizes).values])
        self.identity = repr((request.reduced, self.sizes, folding.axes, codes, request.fractions,
                              groups and [(own is variable, *lists) for own, *lists in groups.classes]))

    def _engine_groups(self, variable: Any, inputs: FoldedInputs) -> Any:
        if (groups := self.groups) is None:
            return None
        of_cell: Any
        if groups.classes:
            of_cell = [_engine.Classes(None if own is variable else inputs.field(own, self.folding), edges, labels)
                       for own, edges, labels in groups.classes]
        elif groups.are_read_by_blocks:
            of_cell = inputs.field(groups.codes, self.folding)
        else:
            narrow = self.folding.narrowed_to(groups.sizes)
            codes = groups.codes.set_dims({dim: narrow.sizes[dim] for dim in narrow.dims})
            of_cell = np.ascontiguousarray(codes.values, np.int32).reshape(narrow.shape)
        return _engine.Groups(of_cell, groups.count, self._group_axis, self._varies_along_kept,
                              groups.are_bins_of_histogram)

    def type_of_result(self, dtype: np.dtype) -> np.dtype:
        """A group without cells has no extreme, so as in xarray it makes integers into floats."""
        if self._has_cells is not None and (self.only_counts or dtype.kind != "f"):
            return np.dtype("f8")
        if self.only_counts and not self._counts_nan:
            return np.dtype("i8")
        if set(self._request.statistics) <= {"min", "max"} and (
                dtype.kind == "f" or not self.groups or not (self._varies_along_kept or len(self.groups.empty))):
            return dtype
        return np.dtype("f8")

    def size_bytes(self) -> int:
        return 8 * math.prod(self.sizes.values())

    def array_of(self, part: Part) -> np.ndarray:
        """With the engine's axes, after one for the statistics if there are several."""
        lower, upper, values = part
        return values.reshape(*self._request.listed.values(), *np.subtract(upper, lower))

    def pieces_of(self, part: Part, dtype: np.dtype) -> Iterator[tuple[Box, np.ndarray]]:
        """Boxes of the result, and their values. They are whole along the dimensions that they do not name."""
        lower, upper, flat = part
        if not flat.size:
            return
        values = flat.astype(dtype, copy=False).reshape(-1, *np.subtract(upper, lower))
        if flat.dtype.kind in "iu" and dtype.kind == "f" and self.groups and (axis := self._group_axis) is not None:
            np.moveaxis(values, 1 + axis, 0)[np.isin(range(lower[axis], upper[axis]), self.groups.empty)] = np.nan
        for box, place in self.result_folding.parts(lower, upper):
            own = self._request.listed | {dim: len(span) for dim, span in box.items()}
            # A variable that lacks the dimensions of the groups has the same result in each that has cells.
            lengths = own | {dim: 1 for dim in self.sizes if dim not in own}
            piece = values[:, *place].reshape(list(lengths.values())).transpose([*map(list(lengths).index, self.sizes)])
            if self._has_cells is not None:
                piece = np.where(self._has_cells.set_dims(list(self.sizes)).values, piece, np.nan)
            yield box, np.broadcast_to(piece, list((self.sizes | own).values()))


def assembled(parts: Any, result: Any, reductions: Sequence[tuple[Reduction, np.dtype | None]]) -> list[np.ndarray]:
    """The whole results in the engine's ReducedParts. Each reduction comes with its field's type, if that is known."""
    wholes: dict[int, np.ndarray] = {}

    def place(number: int, part: Part) -> None:
        reduction, dtype = reductions[number]
        if number not in wholes:
            wholes[number] = np.empty(list(reduction.sizes.values()),
                                      reduction.type_of_result(part[2].dtype if dtype is None else dtype))
        for box, piece in reduction.pieces_of(part, wholes[number].dtype):
            wholes[number][slices_of(box, reduction.sizes)] = piece

    parts.read(result, place)
    return [whole.astype(np.int64, copy=False) if reductions[number][0].only_counts and not np.isnan(whole).any()
            else whole for number, whole in sorted(wholes.items())]


def slices_of(box: Box, dims: Iterable[Hashable], within: Box | None = None) -> tuple[slice, ...]:
    """Picks a box out of an array with these dimensions, which is whole or covers the box `within`."""
    starts = {dim: within[dim].start if within else 0 for dim in box}
    return tuple(slice(box[dim].start - starts[dim], box[dim].stop - starts[dim]) if dim in box else slice(None)
                 for dim in dims)
