"""The form of `apply` for functions of NumPy arrays that keep their shape."""

import os
from collections.abc import Callable, Hashable, Mapping
from typing import TYPE_CHECKING, Any

import numpy as np

from . import _fields
from ._application import Application
from ._apply import check_takes
from ._errors import BadInput, warn
from ._matching import Fields
from ._operands import LONE, Box, Operands
from ._result_layout import Returned

if TYPE_CHECKING:
    import xarray

_MAX_BLOCK_CELLS = 1 << 20  # so that the function's temporary arrays stay in the processor's caches


def map_overlap(func: Callable[..., np.ndarray], *fields: "xarray.DataArray", depth: int | Mapping[Hashable, int],
                periodic: Any = (), fill: float = np.nan, output: str | os.PathLike,
                blocks: Mapping[str, int] | None = None, **options: Any) -> "xarray.DataArray":
    """Applies a stencil or a filter to fields of any size, a block at a time.

    Args:
        func: takes a NumPy array for each field, with a halo around the block's cells, and returns an
            array of that shape, whose halo is dropped. It may change its arguments. A cell of its result
            must depend only on cells within `depth` of it, or along dimensions that `blocks` leaves whole.
            It is tried and tested as in `apply`.
        fields: DataArrays, in memory or lazy. They are broadcast to the dimensions of the first that has
            them all, in that order.
        depth: the cells of halo on each side, such as {"lat": 2, "lon": 2}; or one number for all dimensions.
        periodic: the dimension that wraps around, or a list of them.
        fill: the halo's value beyond other edges. A field of integers that cannot hold it becomes float64.
        output: a .zarr or .nc path. It gets the variable `result`, of the type that `func` returns, with the
            fields' coordinates and the first one's attributes.
        blocks: how many along some dimensions; the others stay whole, also in the output's chunks.
            By default any may be divided.
        options: run options, such as `machines=3`.

    Returns:
        The result, as a lazy DataArray.

    Example:
        >>> import blockwork as bw, numpy as np, xarray as xr
        >>> sst = xr.DataArray([20., 22., 27., 21.], dims="lon")
        >>> bw.map_overlap(np.gradient, sst, depth={"lon": 1}, periodic="lon", output="slope.nc").values
        array([ 0.5,  3.5, -0.5, -3.5])
    """
    import xarray

    check_takes("map_overlap", func, len(fields), "an array")
    if not isinstance(fill, (int, float, np.integer, np.floating, np.bool_)):
        raise BadInput(f"`fill` must be a number, and not {fill!r}")
    operands = Operands(fields, fill)
    inputs, attrs = operands.fields, operands.fields.attrs
    _warn_of_outer_product(inputs)
    inputs.check_output(output)

    def call(arrays: Mapping[Any, np.ndarray], box: Box) -> Returned:
        shape = tuple(map(len, box.values()))
        returned = func(*(_broadcast(array, operands.sources[key].dims, box, operands, fill)
                          for key, array in arrays.items()))
        return Returned({LONE: xarray.Variable(inputs.dims, _checked(returned, shape), attrs)}, set(), {}, "result")

    return Application("map_overlap", func, call, operands, _MAX_BLOCK_CELLS, depth, periodic, output, blocks, options,
                       coords={name: one.variable for name, one in inputs.coords.items()}).run(fill=fill)


def _broadcast(array: np.ndarray, dims: tuple[Hashable, ...], box: Box, operands: Operands, fill: Any) -> np.ndarray:
    """The halo is `fill` also past the edges of a dimension that the field lacks."""
    if dims == tuple(box):
        return array
    array = array.transpose([dims.index(dim) for dim in box if dim in dims])
    array = np.broadcast_to(array[tuple(slice(None) if dim in dims else None for dim in box)],
                            tuple(map(len, box.values()))).copy()
    for axis, (dim, along) in enumerate(box.items()):
        if dim not in dims and dim not in operands.periodic:
            rows = np.moveaxis(array, axis, 0)
            rows[:max(-along.start, 0)] = rows[operands.sizes[dim] - along.start:] = fill
    return array


def _warn_of_outer_product(fields: Fields) -> None:
    """A C-grid's u(y, x_u) and v(y_v, x) broadcast to four dimensions. Two coordinates are meant to."""
    ranks = [len(field.dims) for field in fields.values()]
    if max(ranks) < len(fields.dims) and sum(rank > 1 for rank in ranks) > 1:
        warn(f"no field has all the dimensions, so the result has the sizes {fields.sizes}. If some of those "
             "are the same dimension, or a staggered one, rename them or interpolate to the same cells")


def _checked(returned: Any, shape: tuple[int, ...]) -> np.ndarray:
    if not hasattr(returned, "shape"):
        raise BadInput(f"the function of map_overlap must return an array, and not a {type(returned).__name__}")
    if tuple(returned.shape) != shape:
        raise BadInput(f"the function of map_overlap was given arrays of shape {shape}, and must return that "
                       f"shape, halo included, but it returned {tuple(returned.shape)}")
    result = _fields.unmasked(returned)
    if result.dtype.kind not in "biufc":
        raise BadInput(f"the function of map_overlap must return numbers, and not {result.dtype}")
    return result.astype(np.float32) if result.dtype == np.float16 else result
