"""What all encodings of a variable share. `encodings_of` in _encodings.py chooses among them."""

import dataclasses
import os
from collections.abc import Hashable, Mapping
from typing import Any

import numpy as np

from .._errors import BadInput
from ._attribute_rules import Attributes

Box = Mapping[Hashable, range]  # the cells along each of some dimensions

KEYS = "dtype", "scale_factor", "add_offset", "_FillValue"
DECODERS = "mask_and_scale", "decode_times", "decode_timedelta"


@dataclasses.dataclass
class Unencoded:
    """A variable that is to be written, with all that decides how."""

    name: Hashable
    sample: Any  # an xarray.Variable with its type and attributes
    is_in_memory: bool  # whether the sample has its values too
    path: str
    may_have_default_fill: bool = False  # as a mark of missing cells, and not as a value
    given: dict[str, Any] = dataclasses.field(default_factory=dict)  # the caller's encoding
    record: Any = None  # the variable, as it is stored, that it is appended to
    is_type_fixed: bool | None = None  # whether an encoding chose the record's type; None if the record does not say
    is_label: bool = False  # whether it is a coordinate along the dimension of that append
    decided: "Encoding | None" = None  # by an append, whose result it is

    def given_type(self) -> np.dtype | None:
        if "dtype" not in self.given:
            return None
        try:
            return storable_type(self.given["dtype"])
        except TypeError:
            raise BadInput(f"the encoding of {self.name} has the dtype {self.given['dtype']!r}, which is no "
                           "type") from None

    def conflict(self, why: str) -> BadInput:
        return BadInput(f"cannot append to {self.path}: its {self.name} {why}")

    def other_encoding(self, key: str) -> BadInput:
        own = self.record.dtype if key == "dtype" else self.record.attrs.get(key)
        return self.conflict(f"has the {key} {own}, and `encoding` gives {self.given[key]}; leave that out")


def is_netcdf(path: str | os.PathLike) -> bool:
    return os.fspath(path).rstrip("/").endswith(".nc")


def storable_type(dtype: Any) -> np.dtype:
    """NetCDF lacks float16."""
    dtype = np.dtype(dtype).newbyteorder("=")
    return np.dtype(np.float32) if dtype == np.float16 else dtype


class Encoding:
    """How one variable is stored. This one stores its cells as they are.

    Attributes:
        attrs: the variable's attributes in the file.
        decoding: for some of `DECODERS`, what xarray needs to give the stored numbers back as they were given.
        tolerance: by how much two stored numbers may differ that stand for the same value.
    """

    def __init__(self, attrs: Attributes) -> None:
        self.attrs = dict(attrs)
        self.decoding: dict[str, Any] = {}
        self.tolerance = 0.

    def stored(self, cells: np.ndarray) -> np.ndarray:
        """Raises BadInput if a reader would not get one of them back."""
        return cells

    def stored_in(self, box: Box, cells: np.ndarray) -> np.ndarray:
        """Likewise, for the cells of a block."""
        return self.stored(cells)

    def kept(self, numbers: np.ndarray) -> np.ndarray:
        """The stored numbers of the record that is appended to, after any widening. Raises BadInput unless exact."""
        return numbers


def decoding_of(encodings: Mapping[Hashable, Encoding]) -> dict[str, Any]:
    """Arguments for opening their file. Numbers stay numbers even if their units name a date."""
    return {key: {str(name): one.decoding.get(key, False) for name, one in encodings.items()} or False
            for key in DECODERS}
