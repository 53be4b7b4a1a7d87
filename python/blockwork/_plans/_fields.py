"""Arrays within a block's state, as `swap_ghosts` and `write_field` name them."""

from collections.abc import Callable, Mapping
from typing import Any

import numpy as np

from .._errors import BadInput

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
    """With NaN for masked cells, where `np.asarray` would lay bare whatever is under the mask.

    Masked integers become floats, whether or not a cell is masked, so that all blocks have one type. Those that would
    be rounded stay integers if no cell is masked, and are otherwise refused.
    """
    if type(cells).__module__.startswith("xarray.") and hasattr(type(cells), "data") and cells.chunks is not None:
        cells = cells.data
    if hasattr(cells, "dask"):  # its chunks may be masked
        cells = cells.compute()
    if not isinstance(cells, np.ma.MaskedArray):
        return np.asarray(cells)
    if not np.ma.is_masked(cells) and (cells.dtype.kind not in "biufc" or _would_round(cells.data)):
        return cells.data
    converted = exactly(cells.filled(0) if cells.dtype.kind in "iu" else cells.data,
                        np.result_type(cells.dtype, np.float32))
    return np.ma.MaskedArray(converted, cells.mask).filled(np.nan)


def _would_round(values: np.ndarray) -> bool:
    """Whether it holds integers that float64 cannot."""
    return values.dtype.kind in "iu" and values.itemsize == 8 and bool(
        (values.astype(float) != values.astype(np.longdouble)).any())


def exactly(values: np.ndarray, dtype: np.dtype) -> np.ndarray:
    """Converts cells to the type that their array has declared, or that has NaN for its mask. Raises BadInput."""
    if values.dtype.kind in "fiu" and not np.can_cast(values.dtype, dtype):
        with np.errstate(all="ignore"):
            if not np.array_equal(values.astype(dtype), values, equal_nan=True):
                raise misdeclared(values)
    if dtype.kind == "f" and _would_round(values):
        raise BadInput("a masked array holds integers beyond 2**53, which would be rounded as its masked cells become "
                       "NaN: call .filled(value), or netCDF4's set_auto_mask(False) and read it into an array")
    return values.astype(dtype, copy=False)


def rounded(values: np.ndarray, dtype: np.dtype) -> np.ndarray:
    """To the floats that their array has declared, since Dask lets a chunk be wider. Raises BadInput on overflow."""
    if values.dtype.kind != "f" or np.can_cast(values.dtype, dtype):
        return values
    with np.errstate(all="ignore"):
        converted = values.astype(dtype)
    if (np.isinf(converted) != np.isinf(values)).any():
        raise misdeclared(values)
    return converted


def misdeclared(values: np.ndarray) -> BadInput:
    """Dask never holds a chunk to its array's type."""
    return BadInput(f"a lazy field gives {values.dtype}, which the type that it declares would change: correct its "
                    f"`output_dtypes` or `dtype`, or call .astype({values.dtype.name!r})")


def can_hold(dtype: np.dtype, values: np.ndarray) -> bool:
    """Not if it is for whole numbers or times, and would change one of `values`. Floats may round."""
    if dtype.kind == values.dtype.kind in "mM":
        return np.array_equal(values.astype(dtype).astype(values.dtype), values, equal_nan=True)
    if dtype.kind not in "biu" or np.can_cast(values.dtype, dtype):
        return True
    with np.errstate(invalid="ignore"):
        return np.array_equal(values.astype(dtype), values)
