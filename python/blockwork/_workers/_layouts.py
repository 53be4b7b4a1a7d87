"""Saves the cells of an array without its gaps, and restores it so that NumPy treats it as before.

NumPy goes through an array in the order of its strides, joins the axes that have no gap between them, and has other
code for adjacent cells than for scattered ones. All of that decides the last bits of a sum, and whether `ravel`
gives a view. The width of a gap decides nothing.
"""

import math
from typing import Any, Literal, NamedTuple

import numpy as np


class Strided(NamedTuple):
    # From the widest stride to the narrowest: the axis, the sign of its stride, and whether each step leaves a gap.
    axes: tuple[tuple[int, int, bool], ...]
    is_aligned: bool


Layout = Literal["C", "F"] | Strided


def plain_layout(array: np.ndarray) -> Layout:
    return "F" if array.flags.fnc else "C"


def layout_of(array: np.ndarray) -> Layout:
    if array.flags.forc and array.flags.aligned:
        return plain_layout(array)
    axes, inner_bytes = [], array.itemsize
    for axis in sorted(reversed(range(array.ndim)), key=lambda axis: abs(array.strides[axis])):
        stride, length = array.strides[axis], array.shape[axis]
        takes_steps = stride != 0 and length > 1
        axes.append((axis, (stride > 0) - (stride < 0), takes_steps and abs(stride) != inner_bytes))
        if takes_steps:
            inner_bytes = abs(stride) * length
    return Strided(tuple(reversed(axes)), array.flags.aligned)


def _stored(array: np.ndarray, layout: Strided) -> np.ndarray:
    """A view that has each cell in memory once, in the order of the addresses."""
    in_order = array.transpose([axis for axis, _, _ in layout.axes])
    return in_order[tuple(slice(None, None, sign) if sign else slice(1) for _, sign, _ in layout.axes)]


def cells_in(array: np.ndarray, layout: Layout) -> np.ndarray:
    """Flat and contiguous. They may be the array's own memory."""
    return array.ravel(layout) if isinstance(layout, str) else _stored(array, layout).ravel()


def array_from(cells: Any, shape: tuple[int, ...], dtype: Any, layout: Layout, owns_memory: bool) -> np.ndarray:
    """The inverse of `cells_in`. The result may lie in the buffer `cells`."""
    if isinstance(layout, str):
        array = np.ndarray(shape, dtype, cells, order=layout)
        return array.copy(layout) if owns_memory else array
    itemsize = np.dtype(dtype).itemsize
    strides, offset, inner_bytes = [0] * len(shape), int(not layout.is_aligned), itemsize
    for axis, sign, has_gap in reversed(layout.axes):
        if sign:
            step = inner_bytes + has_gap * itemsize
            strides[axis], inner_bytes = sign * step, step * shape[axis]
            offset += step * (shape[axis] - 1) * (sign < 0)
    owns_memory &= inner_bytes == math.prod(shape) * itemsize and offset == 0
    array = np.ndarray(shape, dtype, None if owns_memory else np.zeros(inner_bytes + 1, np.uint8), offset, strides)
    stored = _stored(array, layout)
    stored[...] = np.ndarray(stored.shape, dtype, cells)
    return array
