"""Applies a function of xarray's objects to every block of some fields."""

import inspect
import os
from collections.abc import Callable, Hashable, Mapping
from typing import Any

from ._application import Application
from ._errors import BadInput
from ._operands import Operands
from ._result_layout import COMBINATIONS, Returned

# xarray and the libraries above it spend milliseconds on each call, whatever its size.
_MAX_BLOCK_CELLS = 1 << 22


def check_takes(name: str, func: Any, count: int, what: str) -> None:
    if not callable(func) or count == 0:
        raise BadInput(f"{name} takes a function, and then one field or more")
    try:
        inspect.signature(func).bind(*range(count))
    except ValueError:  # a built-in function
        pass
    except TypeError as error:
        raise BadInput(f"the function of {name} must take {what} for each field, {count} in all: {error}") from None


def apply(func: Callable[..., Any], *fields: Any, whole: Any = (), depth: int | Mapping[Hashable, int] = {},
          periodic: Any = (), combine: str | Callable[[Any, Any], Any] | None = None,
          output: str | os.PathLike | None = None, chunks: Mapping[Hashable, int] | None = None,
          blocks: Mapping[str, int] | None = None, **options: Any) -> Any:
    """Computes `func(*fields)` for fields of any size, a block at a time.

    The function is first tried in the script, on a small sample. That shows its mistakes, and what it returns.
    If its answer depends on where the blocks end, in the sample or in a few of the job's blocks, this raises
    BadInput. With `check=True` every block is tested.

    Args:
        func: takes a block of each field, in memory and with its coordinates, and returns a DataArray or a Dataset.
            It may change its arguments. Along each dimension that is not in `whole`, the result has the block's
            length; or it lacks that dimension, and there is a `combine`.
        fields: DataArrays or Datasets, in memory or lazy. Dimensions are matched by name.
        whole: the dimension, or a list of them, that is never divided. `func` may drop, resize or replace it.
        depth: the cells of halo on each side, such as {"lat": 2}, which are cut off the result. A halo ends at the
            edge of the grid, as the field does.
        periodic: the dimensions along which halos wrap around. An evenly spaced coordinate goes on past its ends.
        combine: merges the results of blocks, in order, along the dimensions that they lack. It is "sum", "min" or
            "max", which skip NaN; or an associative function of two such results.
        output: a .zarr or .nc path. Without one, the result must fit in the script's memory.
        chunks: exact lengths of the output's chunks along some dimensions, with -1 for all of one.
        blocks: how many along some dimensions, at most; the others stay whole. By default they are chosen.
        options: run options, such as `machines=3`.

    Returns:
        What `func(*fields)` would, which is lazy if there is an `output`.

    Example:
        >>> import blockwork as bw, xarray as xr
        >>> sst = xr.DataArray([[20., 22., 27.], [21., 30., 25.]], dims=("time", "lon"))
        >>> bw.apply(lambda s: s - s.mean("time"), sst, whole="time").values
        array([[-0.5, -4. ,  1. ],
               [ 0.5,  4. , -1. ]])
        >>> bw.apply(lambda s: (s > 24).sum("time"), sst, combine="sum").values
        array([0, 1, 2])
    """
    check_takes("apply", func, len(fields), "a block")
    if not (combine is None or callable(combine) or (isinstance(combine, str) and combine in COMBINATIONS)):
        raise BadInput(f'`combine` must be "sum", "min", "max" or a function of two results, and not {combine!r}')
    operands = Operands(fields)
    return Application("apply", func, lambda arrays, box: Returned.of(func(*operands.labelled(arrays, box))), operands,
                       _MAX_BLOCK_CELLS, depth, periodic, output, blocks, options, whole, combine, chunks).run()
