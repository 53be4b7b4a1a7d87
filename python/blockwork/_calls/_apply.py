"""Applies a function of xarray's objects to every block of some fields."""

import functools
import os
from collections.abc import Callable, Hashable, Mapping
from typing import Any

from .._errors import BadInput
from .._fingerprint._arguments import library_call
from .._reading._north_fold import Words
from ._application import Application
from ._combining import COMBINATIONS
from ._depth_check import check_takes, check_tolerance
from ._division import Division
from ._operands import Operands


@library_call
def apply(func: Callable[..., Any], *fields: Any, whole: Any = (), depth: int | Mapping[Hashable, int] = {},
          periodic: Any = (), combine: str | Callable[[Any, Any], Any] | None = None,
          output: str | os.PathLike | None = None, chunks: Mapping[Hashable, int] | None = None,
          blocks: Mapping[str, int] | None = None, kwargs: Mapping[str, Any] | None = None, tolerance: float = 0,
          fold: Words = None, **options: Any) -> Any:
    """Computes `func(*fields)` for fields of any size, a block at a time.

    A dimension is divided only on your word: if `blocks` or `depth` names it, if `whole` names others and not it, or if
    the result lacks it and there is a `combine`. As a guard, every block calls the function again on a few cells, and
    raises BadInput if the answer depends on where the blocks end. The function is also tried in the script beforehand.

    Args:
        func: takes a block of each field, in memory and with its coordinates, and returns a DataArray or a Dataset.
            It may change its arguments. Along each divided dimension, the result has the block's length; or it lacks
            that dimension, and there is a `combine`.
        fields: DataArrays or Datasets, in memory or lazy. Dimensions are matched by name.
        whole: the dimension, or a list of them, that is never divided. `func` may drop, resize or replace it.
        depth: how many cells the function looks along some dimensions, such as {"time": 0, "lat": 2}; or one number for
            all that are not whole. That halo is cut off the result. It ends at the edge of the grid, as the field does.
        periodic: the dimensions along which halos wrap around. An evenly spaced coordinate goes on past its ends.
        combine: merges the results of blocks, in order, along the dimensions that they lack. It is "sum", "min" or
            "max"; or an associative function of two such results. A NaN that meets another block's value is refused.
            "nansum", "nanmin" and "nanmax" skip it, as the empty bins of a sum need. For a mean, merge a sum and a
            count.
        output: a .zarr or .nc path. Without one, the result must fit in the script's memory.
        chunks: exact lengths of the output's chunks along some dimensions, with -1 for all of one.
        blocks: how many along some dimensions, at most; the others stay whole.
        kwargs: keywords that every call of `func` is given as they are.
        tolerance: by how much a value of the result may depend on cells beyond `depth`, as that of a Gaussian does.
        fold: if x is periodic, halos go on across a north fold that the 2-D coordinates show. Say "vector" of a
            component along x or y, which changes its sign there, and "scalar" of any other field whose attributes do
            not show that. Give one word for all, a list, or a dict by name. "edge" takes the fold for an edge.
        options: run options, such as `machines=3`.

    Returns:
        What `func(*fields)` would, which is lazy if there is an `output`.

    Example:
        >>> import blockwork as bw, xarray as xr
        >>> sst = xr.DataArray([[20., 22., 27.], [21., 30., 25.]], dims=("time", "lon"))
        >>> bw.apply(lambda s: s - s.mean("time"), sst, whole="time").values
        array([[-0.5, -4. ,  1. ],
               [ 0.5,  4. , -1. ]])
        >>> bw.apply(lambda s, limit: (s > limit).sum("time"), sst, combine="sum", kwargs={"limit": 24}).values
        array([0, 1, 2])
    """
    if kwargs is not None and not (isinstance(kwargs, Mapping) and all(isinstance(key, str) for key in kwargs)):
        raise BadInput(f"`kwargs` must be a dict of keywords for the function, and not {kwargs!r}")
    check_takes("apply", func, len(fields), "a block", kwargs or {})
    check_tolerance(tolerance)
    if isinstance(combine, str) and combine in ("mean", "nanmean"):
        raise BadInput("the means of blocks cannot be merged, since their weights are unknown. Let the function return "
                       'a sum and a count, as xr.Dataset({"sum": x.sum(dim), "count": x.count(dim)}), give '
                       'combine="sum", and divide. Or if x is a formula of the fields, call bw.reduce(x, "mean", dim)')
    if not (combine is None or callable(combine) or (isinstance(combine, str) and combine in COMBINATIONS)):
        raise BadInput('`combine` must be "sum", "min", "max", one of those after "nan", or a function of two '
                       f"results, not {combine!r}")
    operands = Operands(fields, [dim for named in (blocks, depth) if isinstance(named, Mapping) for dim in named])
    if output is not None:
        operands.fields.check_output(output)
    division = Division(operands, whole, depth, periodic, blocks, chunks, fold, options)
    bound: Any = functools.partial(func, **kwargs) if kwargs else func
    return Application(bound, operands, division, combine, tolerance, output).run(
        func=func, depth=depth, periodic=periodic, whole=whole, combine=combine, kwargs=kwargs)
