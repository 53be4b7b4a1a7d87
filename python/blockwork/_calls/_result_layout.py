"""What the function of `apply` returns, as a trial has shown it, and how the blocks' results make up the whole."""

import dataclasses
from collections.abc import Hashable, Mapping, Sequence
from typing import Any

import numpy as np

from .._errors import BadInput
from .._fingerprint._digest import without_remarks
from .._writing._dataset_output import Box
from ._dataset_call import is_large_coordinate, slices_in
from ._operands import Cutout, Operands
from ._returned_block import Returned, called

Dims = tuple[Hashable, ...]


def _odd_attribute(ours: Any, theirs: Any) -> Any:
    """The name of one that differs, or None. A remark such as `history` may hold the time."""
    ours, theirs = without_remarks(ours), without_remarks(theirs)
    return next((name for name in [*ours, *theirs] if ours.get(name) is not theirs.get(name) and not (
        np.array_equal(ours.get(name), theirs.get(name)) or repr(ours.get(name)) == repr(theirs.get(name)))), None)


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
        self.growing = {dim for names in self.merged.values() for dim in self._dims_of(names) - set(free)
                        if may_grow and combine and dim in trial.coords
                        and sum(dim in self._dims_of(other) for other in holders) == 1}

    def _dims_of(self, names: Sequence[Hashable]) -> set[Hashable]:
        return {dim for name in names for dim in self.trial.variables[name].dims}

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
        return bool(self.growing.intersection(self.trial.variables[name].dims))

    def is_written_by_blocks(self, name: Hashable) -> bool:
        return is_large_coordinate(self.trial.variables[name]) if name in self.passed else name not in self.constant

    def checked(self, returned: Returned, cutout: Cutout, box: Box) -> Returned:
        """Raises BadInput unless a block's result is laid out as the trial's was."""
        def refuse(what: str, remedy: str = "") -> BadInput:
            return BadInput(f"{what} is not the same in every block, so the result depends on where the blocks end: "
                            f"name in `whole` those of {', '.join(map(str, self.free))} that it depends on{remedy}")

        variables = returned.variables
        if odd := variables.keys() ^ self.trial.variables.keys():
            raise refuse(f"whether there is a variable {min(map(str, odd))}")
        for name, sample in self.trial.variables.items():
            variable = variables[name]
            if variable.dims != sample.dims:
                if set(variable.dims) != set(sample.dims):
                    raise refuse(f"which dimensions {called(name)} has")
                variable = variables[name] = variable.transpose(*sample.dims)
            for dim, length in zip(variable.dims, variable.shape):
                if dim not in self.free and dim not in self.growing and length != self.sizes[dim]:
                    raise refuse(f"the result's length along {dim}", f", or reindex each result to all of {dim}")
            if name in self.constant and not self.is_growing(name) and not variable.equals(sample):
                raise refuse(called(name), ", or drop it")
            if name in self.passed and not self._is_passed(name, variable, cutout, box):
                raise refuse(f"what the function does to {name}")
            if key := _odd_attribute(variable.attrs, sample.attrs) or _odd_attribute(returned.attrs, self.trial.attrs):
                raise refuse(f"the attribute {key}", ", or drop it")
        return returned

    def part(self, lacking: Dims, returned: Returned) -> Returned:
        """What a block gives to the merge of one group: its variables, with their small coordinates."""
        names, dims, variables = self.merged[lacking], self._dims_of(self.merged[lacking]), returned.variables
        labels = [name for name in self.constant + self.passed if name in self.trial.coords
                  and variables[name].ndim <= 1 and set(variables[name].dims) <= dims]
        return Returned({name: variables[name] for name in names + labels}, self.trial.coords, self.trial.attrs,
                        self.trial.name)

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
