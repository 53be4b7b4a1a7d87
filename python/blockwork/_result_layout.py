"""What the function of `apply` returns, as a trial has shown it, and how the blocks' results make up the whole."""

import dataclasses
import math
from collections.abc import Callable, Hashable, Mapping, Sequence
from typing import Any

import numpy as np

from ._errors import BadInput
from ._operands import LONE, Box, Cutout, Key, Operands, is_large_coordinate, slices_in

Variables = dict[Hashable, Any]  # xarray's, with the coordinates among them
Dims = tuple[Hashable, ...]


def _sum(a: np.ndarray, b: np.ndarray) -> np.ndarray:
    """NaN means absent, as for a class of density that one block does not have."""
    total = np.asarray(a + b)
    if total.dtype.kind in "fc" and np.isnan(total).any():
        np.copyto(total, b, where=np.isnan(a))
        np.copyto(total, a, where=np.isnan(b))
    return total


COMBINATIONS = {"sum": _sum, "min": np.fmin, "max": np.fmax}


@dataclasses.dataclass
class Returned:
    """What the function has returned for one box."""

    variables: Variables
    coords: set[Hashable]
    attrs: dict[str, Any]
    name: Hashable = None  # of a DataArray

    @staticmethod
    def of(returned: Any, who: str = "the function of apply") -> "Returned":
        import xarray

        if isinstance(returned, xarray.DataArray):
            return Returned({LONE: returned.variable, **returned.coords.variables}, set(returned.coords), {},
                            returned.name)
        if isinstance(returned, xarray.Dataset) and returned.data_vars:
            return Returned(dict(returned.variables), set(returned.coords), returned.attrs)
        raise BadInput(f"{who} must return a DataArray, or a Dataset with variables, and not this "
                       f"{type(returned).__name__}. To label an array, call block.copy(data=array)")

    def as_xarray(self) -> Any:
        import xarray

        dataset = xarray.Dataset({name: one for name, one in self.variables.items() if name not in self.coords},
                                 {name: one for name, one in self.variables.items() if name in self.coords}, self.attrs)
        return dataset[LONE].rename(self.name) if LONE in dataset else dataset


def _called(name: Hashable) -> str:
    return "the result" if name == LONE else f"the result's {name}"


def without_halo(variables: Variables, wide: Box, box: Box, free: Sequence[Hashable]) -> Variables:
    """Raises BadInput unless each has the block's length along the dimensions that are divided or have a halo."""
    kept = {dim: along for dim, along in box.items() if dim in free or along != wide[dim]}
    for name, variable in variables.items():
        for dim, length in zip(variable.dims, variable.shape):
            if dim in kept and length != len(wide[dim]):
                raise BadInput(f"the function was given {len(wide[dim])} cells along {dim}, but {_called(name)} has "
                               f"{length}: " + (f"give whole={dim!r} if it changes that dimension" if dim in free else
                                                "it must keep the halo, which is then cut off"))
    if wide == box:
        return variables
    return {name: variable[slices_in(wide, kept, variable.dims)] for name, variable in variables.items()}


class ResultLayout:
    """Sorts the variables of the result by where the whole of each comes from. Raises BadInput.

    Args:
        free: the dimensions that blocks may divide.
        may_grow: whether the result is put together in memory, where dimensions that only merged variables have
            may differ from block to block, as the months do in a sum for each month.

    Attributes:
        constant: those that are the same in every block, such as a new dimension's labels. The trial gives them.
        passed: the input's own coordinates.
        joined: those of which each block gives a part.
        merged: the others, by the free dimensions that they lack. Without `combine`, and if they are coordinates,
            all blocks along those must give the same.
    """

    def __init__(self, trial: Returned, cutout: Cutout, box: Box, operands: Operands, free: Sequence[Hashable],
                 combine: Any, may_grow: bool) -> None:
        self.trial, self._operands, self.free, self._combine = trial, operands, free, combine
        self.constant: list[Hashable] = []
        self.passed: list[Hashable] = []
        self.joined: list[Hashable] = []
        self.merged: dict[Dims, list[Hashable]] = {}
        self._check_lacking(box)
        for name, variable in trial.variables.items():
            lacking = tuple(dim for dim in free if dim not in variable.dims)
            is_data = name not in trial.coords
            if len(lacking) == len(free) and not (is_data and (combine if free else variable.dims)):
                self.constant.append(name)
            elif (not is_data or variable.dtype.kind not in "biufc") and self._is_passed(name, variable, cutout, box):
                self.passed.append(name)
            else:
                (self.merged.setdefault(lacking, []) if lacking else self.joined).append(name)
        self.sizes = {dim: operands.sizes[dim] if dim in free else length
                      for variable in trial.variables.values() for dim, length in variable.sizes.items()}
        # A dimension may grow if it is in only one group, and has labels but no other coordinate.
        holders = [*([name] for name in self.joined + self.passed), *self.merged.values(),
                   *([name] for name in self.constant if trial.variables[name].ndim > 1 or name not in trial.coords)]
        self._growing = {dim for names in self.merged.values() for dim in self._dims_of(names) - set(free)
                         if may_grow and combine and dim in trial.coords
                         and sum(dim in self._dims_of(other) for other in holders) == 1}

    def _dims_of(self, names: Sequence[Hashable]) -> set[Hashable]:
        return {dim for name in names for dim in self.trial.variables[name].dims}

    def terms_of(self, name: Hashable, box: Box) -> int:
        """How many of the box's cells may bear on one cell of a variable, if it is a sum."""
        lengths = self._operands.sizes | {dim: len(along) for dim, along in box.items()}
        return math.prod(length for dim, length in lengths.items() if dim not in self.trial.variables[name].dims)

    def dims_of_source(self, key: Key) -> Dims:
        return self._operands.sources[key].dims

    def _check_lacking(self, box: Box) -> None:
        data = [one for name, one in self.trial.variables.items() if name not in self.trial.coords]
        for dim, along in box.items():
            has_it = [dim in variable.dims for variable in data]
            if self._operands.with_halo(box)[dim] != along and not (all(has_it) if self._combine else any(has_it)):
                raise BadInput(f"the result lacks {dim}, so its halo cannot be cut off: give no `depth` along {dim}")
            if dim in self.free and not any(has_it) and not self._combine:
                raise BadInput(f"the result lacks {dim}, so it depends on where the blocks end: give whole={dim!r}, "
                               "or `combine` to merge the blocks' results")

    def _is_passed(self, name: Hashable, variable: Any, cutout: Cutout, box: Box) -> bool:
        key, given = self._operands.variable_named(name)
        if given is None or set(given.dims) != set(variable.dims):
            return False
        if key is None:
            own = given[{dim: slice(box[dim].start, box[dim].stop) for dim in given.dims if dim in box}]
        else:
            own = type(given)(given.dims, cutout.arrays[key][slices_in(cutout.box, box, given.dims)])
        return bool(own.transpose(*variable.dims).equals(variable))

    def is_growing(self, name: Hashable) -> bool:
        return bool(self._growing.intersection(self.trial.variables[name].dims))

    def is_written_by_blocks(self, name: Hashable) -> bool:
        return is_large_coordinate(self.trial.variables[name]) if name in self.passed else name not in self.constant

    def checked(self, variables: Variables, cutout: Cutout, box: Box) -> Variables:
        """Raises BadInput unless a block's result is laid out as the trial's was."""
        def refuse(what: str, remedy: str = "") -> BadInput:
            return BadInput(f"{what} is not the same in every block, so the result depends on where the blocks end: "
                            f"name in `whole` those of {', '.join(map(str, self.free))} that it depends on{remedy}")

        if odd := variables.keys() ^ self.trial.variables.keys():
            raise refuse(f"whether there is a variable {min(map(str, odd))}")
        for name, sample in self.trial.variables.items():
            variable = variables[name]
            if variable.dims != sample.dims:
                if set(variable.dims) != set(sample.dims):
                    raise refuse(f"which dimensions {_called(name)} has")
                variable = variables[name] = variable.transpose(*sample.dims)
            for dim, length in zip(variable.dims, variable.shape):
                if dim not in self.free and dim not in self._growing and length != self.sizes[dim]:
                    raise refuse(f"the result's length along {dim}", f", or reindex each result to all of {dim}")
            if name in self.constant and not self.is_growing(name) and not variable.equals(sample):
                raise refuse(_called(name), ", or drop it")
            if name in self.passed and not self._is_passed(name, variable, cutout, box):
                raise refuse(f"what the function does to {name}")
        return variables

    def part(self, lacking: Dims, variables: Variables) -> Returned:
        """What a block gives to the merge of one group: its variables, with their small coordinates."""
        names, dims = self.merged[lacking], self._dims_of(self.merged[lacking])
        labels = [name for name in self.constant + self.passed if name in self.trial.coords
                  and variables[name].ndim <= 1 and set(variables[name].dims) <= dims]
        return Returned({name: variables[name] for name in names + labels}, self.trial.coords, self.trial.attrs,
                        self.trial.name)

    def is_combined(self, name: Hashable) -> bool:
        return self._combine is not None and name not in self.trial.coords

    def merge(self, dim: Hashable, earlier: Returned | None, later: Returned | None) -> Returned | None:
        """None stands for a block without cells."""
        if earlier is None or later is None:
            return earlier or later
        names = [name for name in earlier.variables if self.is_combined(name)]
        for name in earlier.variables.keys() - {*names, *self.constant, *self.passed}:
            if not earlier.variables[name].equals(later.variables[name]):
                raise BadInput(f"{_called(name)} lacks {dim}, but differs from block to block along it: give "
                               f"whole={dim!r}, or `combine` to merge the blocks' results")
        if not names:
            return earlier
        if callable(self._combine):
            return self._merged_by_function(earlier, later)
        types = {name: np.result_type(earlier.variables[name].dtype, later.variables[name].dtype) for name in names}
        earlier, later = self.aligned([earlier, later])
        variables = dict(earlier.variables)
        for name in names:
            cells = np.asarray(COMBINATIONS[self._combine](variables[name].values, later.variables[name].values))
            is_complete = types[name].kind in "biu" and not np.isnan(cells).any()
            variables[name] = variables[name].copy(data=cells.astype(types[name]) if is_complete else cells)
        return dataclasses.replace(earlier, variables=variables)

    def _merged_by_function(self, earlier: Returned, later: Returned) -> Returned:
        combine: Callable = self._combine
        found = Returned.of(combine(earlier.as_xarray(), later.as_xarray()), "`combine`").variables
        variables = {}
        for name, before in earlier.variables.items():
            if not self.is_combined(name) and not self.is_growing(name):
                variables[name] = before
            elif name in found and set(found[name].dims) == set(before.dims) and all(
                    found[name].sizes[dim] == before.sizes[dim] for dim in set(before.dims) - self._growing):
                variables[name] = found[name].transpose(*before.dims).copy(deep=False)
                variables[name].attrs = before.attrs
            else:
                raise BadInput(f"`combine` must keep the variables and sizes that it is given, but changed "
                               f"{_called(name)}")
        return dataclasses.replace(earlier, variables=variables)

    def aligned(self, parts: Sequence[Returned]) -> Sequence[Returned]:
        """With all the labels that any of them has, and NaN where one had none."""
        import xarray

        def is_like_first(part: Returned, name: Hashable) -> bool:
            first, own = parts[0].variables[name], part.variables[name]
            return bool(first.equals(own)) if name in self.constant else all(
                first.sizes[dim] == own.sizes[dim] for dim in self._growing.intersection(first.dims))

        if all(is_like_first(part, name) for name in filter(self.is_growing, parts[0].variables) for part in parts[1:]):
            return parts
        try:
            objects = xarray.align(*(part.as_xarray() for part in parts), join="outer", exclude=self.free)
        except ValueError as error:
            raise BadInput(f"the blocks' results cannot be aligned by their labels: {error}") from None
        return [dataclasses.replace(part, variables=Returned.of(one).variables) for part, one in zip(parts, objects)]

    def given(self, name: Hashable) -> Any:
        """The whole of a variable that is constant or passed."""
        sample = self.trial.variables[name]
        if name in self.constant:
            return sample
        variable = self._operands.variable_named(name)[1].transpose(*sample.dims).copy(deep=False)
        variable.attrs = sample.attrs
        return variable

    def whole(self, arrays: Mapping[Hashable, Any]) -> Any:
        """The DataArray or Dataset with these variables, and with the others as they are known beforehand."""
        import xarray

        variables = {name: arrays[name] if name in arrays else self.given(name) for name in self.trial.variables}
        stacked = {name: index for name, variable in variables.items() if name in self.trial.coords
                   and variable.dims == (name,) and (index := variable.to_index()).nlevels > 1}
        levels = {*stacked, *(level for index in stacked.values() for level in index.names)}
        whole = dataclasses.replace(
            self.trial, variables={name: one for name, one in variables.items() if name not in levels}).as_xarray()
        for name, index in stacked.items():
            whole = whole.assign_coords(xarray.Coordinates.from_pandas_multiindex(index, name))
            for level in index.names:
                whole[level].attrs.update(variables[level].attrs)
        return whole
