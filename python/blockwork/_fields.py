"""Arrays within a block's state, as `swap_ghosts` and `write_field` name them."""

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np

Field = str | Callable[..., np.ndarray]
"""The name of an attribute or key of the state, or a function that finds an array in the state. Like
any callback, the function may take the block too."""


def find(field: str, state: Any) -> np.ndarray:
    is_mapping = isinstance(state, Mapping)
    try:
        return state[field] if is_mapping else getattr(state, field)
    except (KeyError, AttributeError) as error:
        names = list(state if is_mapping else getattr(state, "__dict__", ()))
        error.add_note(f"The state has no field {field!r}; it has {names}." if names else
                       f"The state is a {type(state).__name__}: it is what load returned, or the "
                       "last thing other than None that each or receive returned.")
        raise


def unmasked(cells: Any) -> np.ndarray:
    """With NaN for masked cells, where `np.asarray` would lay bare whatever is under the mask."""
    if hasattr(cells, "dask"):  # its chunks may be masked
        cells = cells.compute()
    if isinstance(cells, np.ma.MaskedArray):
        return np.ma.filled(cells.astype(np.result_type(cells.dtype, np.float32)), np.nan)
    return np.asarray(cells)


def can_hold(dtype: np.dtype, values: np.ndarray) -> bool:
    """Not if it is for whole numbers, and would change one of `values`. Floats may round."""
    if dtype.kind not in "biu" or np.can_cast(values.dtype, dtype):
        return True
    with np.errstate(invalid="ignore"):
        return np.array_equal(values.astype(dtype), values)
