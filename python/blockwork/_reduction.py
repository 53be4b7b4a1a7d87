"""Turns the arguments of a reduction into the engine's, and its result into a DataArray."""

import math
from collections.abc import Hashable, Iterable, Iterator, Mapping
from typing import TYPE_CHECKING, Any

import numpy as np

from . import _engine, _sources
from ._errors import BadInput
from ._folding import Box, Folding
from ._groups import Groups
from ._input import Input, names_in

if TYPE_CHECKING:
    import xarray

Part = tuple[list[int], list[int], np.ndarray]  # the corners of a box of the engine's result, and its values
STATISTIC = "statistic"
_WEIGHTED = {"sum", "mean", "std", "var"}


class Request:
    """The arguments of a reduction, which are the same for each variable of a Dataset. Raises BadInput.

    Attributes:
        statistics, reduced: lists of names.
        groups: None if there are none, or if they make no difference.
        coords: those of the result.
    """

    def __init__(self, how: Any, dim: Any, by: Any, weights: Any, sizes: Mapping[Hashable, int],
                 coords: Mapping[Hashable, Any]) -> None:
        self.is_list, self.weights = isinstance(how, (list, tuple)), weights
        self.statistics = list(how) if self.is_list else [how]
        self._check_statistics()
        groups = None if by is None else Groups(by, sizes, coords)
        self.reduced = self._dims_to_reduce(dim, groups, sizes)
        # As in xarray, groups make no difference unless one of their dimensions is reduced.
        self.groups = groups if groups and set(groups.dims) & set(self.reduced) else None
        self.coords = {name: getattr(coordinate, "variable", coordinate) for name, coordinate in coords.items()
                       if not set(coordinate.dims) & set(self.reduced)} | (self.groups.coords if self.groups else {})
        if self.is_list:
            import xarray

            if STATISTIC in self.coords or (STATISTIC in sizes and STATISTIC not in self.reduced):
                raise BadInput(f"a list of statistics adds the dimension {STATISTIC}, and the field has one: rename it")
            self.coords[STATISTIC] = xarray.Variable(STATISTIC, np.array(self.statistics))

    def _check_statistics(self) -> None:
        known = _engine.Statistic.__members__
        for how in self.statistics or [self.statistics]:
            if not isinstance(how, str) or how not in known:
                raise BadInput(f"`how` must be one of {', '.join(known)}, or a list of them, and not {how!r}")
            if self.statistics.count(how) > 1:
                raise BadInput(f"`how` names {how} twice")
        if self.weights is None:
            return
        if "median" in self.statistics or not _WEIGHTED & set(self.statistics):
            raise BadInput("`weights` apply to sum, mean, std and var, which may stand in a list with min, max and "
                           "count. To leave out the cells of weight 0, reduce field.where(weights != 0)")
        variable = getattr(self.weights, "variable", None)
        if getattr(variable, "_in_memory", False) and variable.isnull().any():  # the blocks check any others
            raise BadInput("a weight is NaN: replace those with 0, as with weights.fillna(0)")

    @staticmethod
    def _dims_to_reduce(dim: Any, groups: Groups | None, sizes: Mapping[Hashable, int]) -> list[Hashable]:
        if dim is None or dim is ...:
            return groups.dims if groups and dim is None else list(sizes)
        names = list(dict.fromkeys(names_in(dim)))
        for name in names or [dim]:
            if not names or name not in sizes:
                raise BadInput(f"`dim` names {name!r}, which is no dimension of the field; "
                               f"choose from: {', '.join(map(str, sizes))}")
        return names

    def sizes_with(self, sizes: Mapping[Hashable, int]) -> dict[Hashable, int]:
        """Those of a variable once it is broadcast against the weights, and against groups that concern it."""
        sizes = dict(sizes) | ({} if self.weights is None else dict(self.weights.sizes))
        return sizes | (dict(self.groups.codes.sizes) if self.groups and set(self.groups.dims) & set(sizes) else {})

    def dims_of_result(self, dims: Iterable[Hashable], is_in_dataset: bool) -> list[Hashable]:
        """In the order of xarray. The groups take the place of their dimension if they have only one."""
        groups, dims = self.groups, list(dims)
        kept, new = [dim for dim in dims if dim not in self.reduced], list(groups.coords) if groups else []
        if len(new) == 1 and is_in_dataset:
            ordered = new + kept
        elif groups and len(new) == len(groups.dims) == 1:
            ordered = [new[0] if dim in groups.dims else dim for dim in dims if dim in kept + groups.dims]
        else:
            ordered = kept + new
        if len(set(ordered)) < len(ordered):
            raise BadInput(f"the result would have the dimensions {ordered}: give `by` another name")
        return [STATISTIC] * self.is_list + ordered


class Reduction:
    """Of one variable, which lies on the engine's axes as `folding` says.

    Attributes:
        engine: the bw::Reduction.
        sizes: of the result.
        inputs: the variables that it reads, besides the one that is reduced.
        identity: what decides the result, for the job's fingerprint.
    """

    def __init__(self, request: Request, folding: Folding, reader: Input, is_in_dataset: bool = False) -> None:
        self._request, self.folding, self.inputs = request, folding, []
        self.reduced_axes = [i for i, axis in enumerate(folding.axes) if axis and axis[0] in request.reduced]
        self._kept = folding.narrowed_to(set(folding.dims) - set(request.reduced))
        groups = request.groups
        self._groups = groups if groups and set(groups.dims) <= set(folding.dims) else None
        self._group_sizes = dict(zip(groups.coords, groups.shape)) if groups else {}
        self._listed = {STATISTIC: len(request.statistics)} if request.is_list else {}
        all_sizes = folding.sizes | self._group_sizes | self._listed
        self.sizes = {dim: all_sizes[dim] for dim in request.dims_of_result(folding.sizes, is_in_dataset)}
        self.engine = _engine.Reduction([_engine.Statistic[how] for how in request.statistics], folding.shape,
                                        self.reduced_axes, self._engine_groups(reader), self._engine_weights(reader))
        self.identity = repr((request.statistics, request.reduced, self.sizes, folding.axes, groups and groups.identity,
                              request.weights is None))

    def _engine_groups(self, reader: Input) -> Any:
        if (groups := self._groups) is None:
            return None
        self._group_axis = next(i for i in self.reduced_axes if set(self.folding.axes[i]) & set(groups.dims))
        self._groups_vary_along_kept = not set(groups.dims) <= set(self._request.reduced)
        if groups.is_lazy:
            self.inputs.append(groups.codes)
            of_cell = self.folding.field(groups.codes, reader, _sources.working_type(groups.codes.dtype))
        else:
            own = self.folding.narrowed_to(groups.dims)
            codes = groups.codes.set_dims({dim: own.sizes[dim] for dim in own.dims})
            of_cell = np.ascontiguousarray(codes.values, np.int32).reshape(own.shape)
        return _engine.Groups(of_cell, groups.count, self._group_axis, self._groups_vary_along_kept)

    def _engine_weights(self, reader: Input) -> Any:
        if (weights := self._request.weights) is None:
            return None
        self.inputs.append(weights)
        return self.folding.narrowed_to(weights.dims, keeps_last=True).field(weights, reader, np.dtype("f8"))

    def type_of_result(self, dtype: np.dtype) -> np.dtype:
        """A group without cells has no extreme, so as in xarray it makes integers into floats."""
        if self._request.statistics == ["count"]:
            return np.dtype("i8")
        if set(self._request.statistics) <= {"min", "max"} and (
                dtype.kind == "f" or not self._groups or not (self._groups_vary_along_kept or len(self._groups.empty))):
            return dtype
        return np.dtype("f8")

    def array_of(self, part: Part) -> np.ndarray:
        """With the engine's axes, after one for the statistics if those are a list."""
        lower, upper, values = part
        return values.reshape(*self._listed.values(), *np.subtract(upper, lower))

    def boxes_of(self, lower: list[int], upper: list[int]) -> Iterator[tuple[Box, tuple[slice, ...]]]:
        """Divides a box of the engine's result into boxes of the kept dimensions; see `Folding.parts`."""
        for box, place in self._kept.parts(lower, upper):
            yield box, tuple(slice(None) if axis in self.reduced_axes else along for axis, along in enumerate(place))

    def pieces_of(self, part: Part, dtype: np.dtype) -> Iterator[tuple[Box, np.ndarray]]:
        """Boxes of the kept dimensions, and their values with the dimensions of the result."""
        lower, upper, values = part
        values = values.reshape(len(self._request.statistics), *np.subtract(upper, lower))
        has_no_nan = values.dtype.kind in "iu" and dtype.kind == "f"
        values = values.astype(dtype, copy=False)
        values = np.moveaxis(values, 1 + self._group_axis, 1) if self._groups else values[:, None]
        if has_no_nan and self._groups:
            values[:, self._groups.empty] = np.nan
        for box, place in self.boxes_of(lower, upper):
            place = tuple(along for axis, along in enumerate(place) if not self._groups or axis != self._group_axis)
            sizes = self._listed | self._group_sizes | {dim: len(span) for dim, span in box.items()}
            # A variable that lacks the dimensions of the groups has the same result in each.
            shape = [1 if dim in self._group_sizes and not self._groups else length for dim, length in sizes.items()]
            piece = np.broadcast_to(values[:, :, *place].reshape(shape), list(sizes.values()))
            yield box, piece.transpose([list(sizes).index(dim) for dim in self.sizes])

    def size_bytes(self) -> int:
        return 8 * math.prod(self.sizes.values())

    def to_variable(self, parts: list[Part], dtype: np.dtype | None, attrs: Mapping[str, Any]) -> "xarray.Variable":
        """`dtype` is the field's, if that is known."""
        import xarray

        whole = np.empty(list(self.sizes.values()), self.type_of_result(parts[0][2].dtype if dtype is None else dtype))
        for part in parts:
            for box, piece in self.pieces_of(part, whole.dtype):
                whole[slices_of(box, self.sizes)] = piece
        return xarray.Variable(list(self.sizes), whole, dict(attrs))


def slices_of(box: Box, dims: Iterable[Hashable], within: Box | None = None) -> tuple[slice, ...]:
    """Picks a box out of an array with these dimensions, which is whole or covers the box `within`."""
    starts = {dim: within[dim].start if within else 0 for dim in box}
    return tuple(slice(box[dim].start - starts[dim], box[dim].stop - starts[dim]) if dim in box else slice(None)
                 for dim in dims)
