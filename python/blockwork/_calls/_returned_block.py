"""What the function of `apply` returns for one block, taken apart into variables."""

import dataclasses
from collections.abc import Hashable, Sequence
from typing import Any

from .._errors import BadInput
from .._writing._dataset_output import Box
from ._dataset_call import slices_in
from ._operands import LONE

Variables = dict[Hashable, Any]  # xarray's, with the coordinates among them
NOTHING_IN_BINS = "None of the data falls within bins"  # xarray's words


def has_empty_bins(error: BaseException) -> bool:
    """Whether it is that of `groupby_bins` on a block that has nothing to put into them."""
    return isinstance(error, ValueError) and str(error).startswith(NOTHING_IN_BINS)


@dataclasses.dataclass
class Returned:
    """What the function has returned for one box."""

    variables: Variables
    coords: set[Hashable]
    attrs: dict[str, Any]
    name: Hashable = None  # of a DataArray
    absent: Variables = dataclasses.field(default_factory=dict)  # masks of the pairs of labels that no block has given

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

    def data(self) -> Variables:
        """Those that are no coordinates."""
        return {name: one for name, one in self.variables.items() if name not in self.coords}

    def copy(self) -> "Returned":
        return dataclasses.replace(self, variables={name: one.copy() for name, one in self.variables.items()})

    def as_xarray(self) -> Any:
        import xarray

        dataset = xarray.Dataset(self.data(), {name: one for name, one in self.variables.items()
                                               if name in self.coords}, self.attrs)
        return dataset[LONE].rename(self.name) if LONE in dataset else dataset


def called(name: Hashable) -> str:
    return "the result" if name == LONE else f"the result's {name}"


def without_halo(variables: Variables, wide: Box, box: Box, free: Sequence[Hashable]) -> Variables:
    """Raises BadInput unless each has the block's length along the dimensions that are divided or have a halo."""
    kept = {dim: along for dim, along in box.items() if dim in free or along != wide[dim]}
    for name, variable in variables.items():
        for dim, length in zip(variable.dims, variable.shape):
            if dim in kept and length != len(wide[dim]):
                raise BadInput(f"the function was given {len(wide[dim])} cells along {dim}, but {called(name)} has "
                               f"{length}: " + (f"give whole={dim!r} if it changes that dimension" if dim in free else
                                                "it must keep the halo, which is then cut off"))
    if wide == box:
        return variables
    return {name: variable[slices_in(wide, kept, variable.dims)] for name, variable in variables.items()}
