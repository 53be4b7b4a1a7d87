"""Gives the cells of Python's arrays to the algorithms that are written in C++."""

from collections.abc import Callable, Container, Sequence
from typing import Any

import numpy as np

from .. import _engine
from . import _fields
from ._block import Block
from .._reading._dask import repeatable
from .._reading._dimensions import names_of
from .._errors import BadInput
from ._grid import Grid
from .._reading._lazy import Corner

_computed_types: dict[str, np.dtype] = {}  # by the names of Dask's arrays


def working_type(dtype: np.dtype, name: str = "the field") -> np.dtype:
    """The one of float32, float64, int64 and uint64 in which the algorithms hold such values exactly."""
    if dtype.kind not in "biuf":
        raise BadInput(f"{name} holds {dtype}, and must hold real numbers")
    if dtype.kind in "iu" and dtype.itemsize == 8:
        return np.dtype(dtype.name)
    return np.dtype(np.float32 if np.can_cast(dtype, np.float32) else np.float64)


def _data_of(variable: Any) -> Any:
    return getattr(getattr(variable, "variable", None), "_data", variable)


def _is_interpolated(cells: Any) -> bool:
    return any(str(name).startswith("interpnd") for name in getattr(getattr(cells, "dask", None), "layers", ()))


def _gives_doubles(cells: Any) -> bool:
    """Whether an array of Dask that declares float32 computes float64, as it may after xarray's `interp`.

    That depends on the method and on all later steps, so its first chunk decides, as it does for Dask's own result.
    """
    if not _is_interpolated(cells):
        return False
    if cells.name not in _computed_types:
        _computed_types[cells.name] = repeatable(cells.blocks[(0,) * cells.ndim]).compute(scheduler="sync").dtype
    return _computed_types[cells.name] == np.float64


def type_of(variable: Any) -> np.dtype:
    """That of its values, in which masked cells are NaN."""
    if type(variable).__module__.startswith("netCDF4"):  # whose `dtype` is that of the stored numbers
        packing = {"scale_factor", "add_offset"}.intersection(variable.ncattrs() if variable.scale else ())
        factors = [np.asarray(variable.getncattr(name)).dtype for name in packing]
        return np.result_type(variable.dtype, np.float32, *(one for one in factors if one.kind in "fiu"))
    cells = _data_of(variable)
    if variable.dtype == np.float32 and _gives_doubles(cells):
        return np.dtype(np.float64)
    is_masked = isinstance(getattr(cells, "_meta", variable), np.ma.MaskedArray)
    return np.result_type(variable.dtype, np.float32) if is_masked else np.dtype(variable.dtype).newbyteorder("=")


class BroadcastReader:
    """Reads boxes of a job's grid from a variable that may lack some axes, or have them in another order."""

    def __init__(self, variable: Any, grid: Grid, dtype: np.dtype) -> None:
        self._place(variable, grid._input, dtype, _axes_on_grid(variable, grid), len(grid.cells))

    def _place(self, variable: Any, reader: Any, dtype: np.dtype, axes: Sequence[int], rank: int) -> None:
        self._variable, self._input, self._dtype, self._axes = variable, reader, dtype, axes
        self._declared = type_of(variable)
        self._order = np.argsort(axes).tolist()
        self._widen = tuple(slice(None) if axis in axes else None for axis in range(rank))

    def read(self, lower: Corner, upper: Corner) -> np.ndarray:
        """In C order. The result may be a view that must not be changed."""
        shape = tuple(end - start for start, end in zip(lower, upper))
        if 0 in shape:
            return np.empty(shape, self._dtype)
        cells = self._input.read_box(self._variable, *self._own_box(lower, upper))
        if np.dtype(self._variable.dtype).kind == "f":  # and not integers that a mask or unpacking turns into floats
            cells = _fields.rounded(cells, self._declared)
        # Results are given in the declared type, which may be narrower than the working one.
        if self._declared.kind != "f" and cells.dtype != self._declared and not _fields.can_hold(
                self._declared, cells[cells == cells]):
            raise _fields.misdeclared(cells)
        cells = _fields.exactly(cells, self._dtype).transpose(self._order)[self._widen]
        return np.require(cells if cells.shape == shape else np.broadcast_to(cells, shape), self._dtype, "CAE")

    def prefetch(self, lower: Corner, upper: Corner) -> None:
        self._input.prefetch(self._variable, *self._own_box(lower, upper))

    def _own_box(self, lower: Corner, upper: Corner) -> tuple[Corner, Corner]:
        return [lower[axis] for axis in self._axes], [upper[axis] for axis in self._axes]


def _axes_on_grid(variable: Any, grid: Grid) -> Sequence[int]:
    """For each axis of a variable, the grid's."""
    names, axis_of = names_of(variable), grid._dimensions.axis_of
    if names is not None and len(names) < len(grid.cells) and all(name in axis_of for name in names):
        axes = [axis_of[name] for name in names]
        if tuple(variable.shape) == tuple(grid.cells[axis] for axis in axes):
            grid._dimensions.check_labels_at_run(variable)
            return axes
    if len(variable.shape) > len(grid.cells):
        raise BadInput(f"the field has shape {variable.shape}, but the grid {grid.cells}")
    try:
        return np.argsort(grid._dimensions.match(variable)).tolist()
    except ValueError as error:
        raise BadInput(str(error)) from None


def input_of(variable: Any, grid: Grid) -> Any:
    dtype = working_type(type_of(variable))
    return _engine.Input(grid.cells, np.empty(0, dtype), BroadcastReader(variable, grid, dtype))


def in_state(finder: Callable[[Any, Any], Any], grid: Grid, note_type: Callable[[np.dtype], None],
             unordered_axes: Container[int], answers_block: bool) -> Any:
    """`finder(lent, state)` gives the array, whose own type is passed to `note_type`.

    Along `unordered_axes`, the order of a block's cells makes no difference to the step. If it `answers_block` with
    an array, that is matched to the state by position, so a sorted tile must not be put back in order.
    """
    def find(state: Any, lent: Any) -> tuple[np.ndarray, bool]:
        cells = grid._dimensions.arranged(finder(lent, state))
        if not answers_block:
            cells = grid._dimensions.in_place(cells, lambda: Block(grid, lent).bounds)
        array = _fields.unmasked(cells)
        in_window = grid.in_window(window) if (window := lent.window()) else grid
        shape, ghost_shape = in_window.shape(lent.id()), in_window.ghost_shape(lent.id())
        if array.shape not in (shape, ghost_shape):
            raise BadInput(f"a step was given an array of shape {array.shape}, but its block has shape {shape}, "
                           f"or {ghost_shape} with ghosts")
        grid._dimensions.check_order(cells, shape, ignored=unordered_axes)
        note_type(array.dtype)
        return np.require(array, working_type(array.dtype), "CAE"), array.shape != shape

    return _engine.Source.in_state(find)
