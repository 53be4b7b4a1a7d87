"""Applies a function to every block of some fields, with halos, and writes the result."""

import contextlib
import dataclasses
import functools
import math
import os
from collections.abc import Callable, Hashable, Mapping, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from .. import _engine
from .._launching import _options
from .._plans import _fields, _sources
from .._reading import _input
from .._writing import _outputs
from .._writing._stored_numbers import is_scaled, marks_of, not_decoded, refuse_default_fill, storage_of
from . import _depth_check, _pieces
from .._fingerprint._arguments import library_call
from .._plans._block import Block
from .._reading._dimensions import Dimensions
from .._reading._north_fold import Words
from .._errors import BadInput, warn
from ._library import LibraryCall
from ._long_records import cuts_of
from ._matching import Fields

if TYPE_CHECKING:
    import xarray

# Blocks are chosen as if a worker had no more memory than this. That gives them about a million cells,
# so that the function's temporary arrays stay in the processor's caches.
_MAX_WORKER_BYTES = 128 << 20
# But a block of whole maps has about 16 of them if there is room, since the check of the depth computes one again.
_BYTES_FOR_A_LAYERS_CELL = 16 * 128


def _dimension_of_windows(fields: Fields, excluded: list[Hashable], boundaries: list[list[int]],
                          blocks: Any) -> Hashable | None:
    """The first that has many blocks or chunks, so that a window holds a small share of them."""
    enough = 16
    if isinstance(blocks, Mapping) and blocks:
        counts = {dim: blocks.get(dim, 1) for dim in fields.dims}
    else:
        counts = dict(zip(fields.dims, (len(along) + 1 for along in boundaries))) if any(boundaries) else fields.sizes
    return max((dim for dim in fields.dims if dim not in excluded), key=lambda dim: min(counts[dim], enough),
               default=None)


def _hints_for_sliding(grid: Mapping[str, Any], chunk_boundaries: list[list[int]], axis: int) -> dict[str, Any] | None:
    """The arguments of `Job.slide`, if each row of blocks is best dealt out by itself: journal/sliding-workers.md."""
    if math.prod(grid["blocks"][:axis]) > 1 or grid["blocks"][axis] < max(16, 4 * grid["windows"]):
        return None
    cuts = cuts_of(grid, axis, chunk_boundaries[axis] if chunk_boundaries else ())
    return dict(cuts=cuts, windows_at_once=grid["windows"])


def _check_blocks_fit(grid: Mapping[str, Any], depth: Mapping[Hashable, int], whole: list[Hashable],
                      run_options: Any) -> None:
    """Of blocks that are large because they span the dimensions in `whole`."""
    lengths = (int(np.diff([0, *along, length]).max()) for along, length in zip(grid["boundaries"], grid["cells"]))
    cells = math.prod(length + 2 * width for length, width in zip(lengths, grid["ghost"]))
    if cells > _engine.affordable_block_cells(run_options):
        names = " and ".join(map(str, whole))
        to_give = ", ".join(f'"{dim}": {width}' for dim, width in {**depth, **dict.fromkeys(whole, 0)}.items())
        raise BadInput(f"`depth` does not name {names}, so each block of map_overlap would hold all of {names}: "
                       f"{cells} cells, which do not fit in a worker's memory. If the function does not look along "
                       f"{names}, give depth={{{to_give}}}; otherwise give `blocks`, or fewer `processes`")


def _fill_of(name: str, dtype: np.dtype, fill: Any, has_edges: bool) -> Any:
    """What the halo of a field holds beyond an edge. No whole number could stand for NaN without changing a result."""
    if _fields.can_hold(dtype, np.asarray(fill)):
        return fill
    if dtype.kind == "b" or not has_edges:
        return 0
    raise BadInput(f"{name} holds {dtype}, so its halo beyond the edges cannot hold {fill}: give a `fill` of that "
                   "type, such as fill=0, or call .astype(float) on the field")


@library_call
def map_overlap(func: Callable[..., np.ndarray], *fields: "xarray.DataArray", depth: int | Mapping[Hashable, int],
                periodic: Any = (), fill: float | str = np.nan, output: str | os.PathLike,
                blocks: Mapping[str, int] | None = None, tolerance: float = 0, dtype: Any = None,
                fold: Words = None, **options: Any) -> "xarray.DataArray":
    """Applies a stencil or a filter to fields of any size, a block at a time.

    Args:
        func: takes a NumPy array for each field, with a halo around the block's cells, and returns an
            array of that shape, whose halo is dropped. It may change its arguments. A cell of its result
            must depend only on cells within `depth` of it, or along dimensions that stay whole.
            Every block tests that, by calling it again on a thin rim of its cells, and raises BadInput if not.
        fields: DataArrays, in memory or lazy. They are broadcast to the dimensions of the first that has
            them all, in that order.
        depth: the cells of halo on each side, such as {"time": 0, "lat": 2, "lon": 2}; or one number for all
            dimensions. Those that it does not name stay whole, unless `blocks` names them.
        periodic: the dimension that wraps around, or a list of them.
        fill: the halo's value beyond other edges, and beyond a hole in the coordinate of x or y. Each field keeps its
            type: a mask has False in place of NaN, and a field of integers needs a `fill` that it can hold.
            With "reflect" the halo mirrors the cells inside the edge, as in SciPy: c b a | a b c.
        output: a .zarr or .nc path. It gets the variable `result`, of the type that `func` returns, with the
            fields' coordinates and the first one's attributes.
        blocks: how many along some dimensions; the others stay whole, also in the output's chunks.
            By default those that `depth` names may be divided.
        tolerance: by how much a value of the result may depend on cells beyond `depth`, as that of a Gaussian does.
        dtype: the type of the output, such as "float32" for a function that computes in float64. Floats are rounded.
        fold: if x is periodic, halos go on across a north fold that the 2-D coordinates show. Say "vector" of a
            component along x or y, which changes its sign there, and "scalar" of any other field whose attributes do
            not show that. Give one word for all, a list, or a dict by name. "edge" takes the fold for an edge.
        options: run options, such as `machines=3`.

    Returns:
        The result, as a lazy DataArray.

    Example:
        >>> import blockwork as bw, numpy as np, xarray as xr
        >>> sst = xr.DataArray([20., 22., 27., 21.], dims="lon")
        >>> bw.map_overlap(np.gradient, sst, depth={"lon": 1}, periodic="lon", output="slope.nc").values
        array([ 0.5,  3.5, -0.5, -3.5])
    """
    _depth_check.check_takes("map_overlap", func, len(fields), "an array")
    _depth_check.check_tolerance(tolerance)
    reflects = isinstance(fill, str) and fill == "reflect"
    if not reflects and not isinstance(fill, (int, float, np.integer, np.floating, np.bool_)):
        raise BadInput(f'`fill` must be a number or "reflect", and not {fill!r}')
    declared = _declared_type(dtype)
    inputs = Fields({f"field {number}": field for number, field in enumerate(fields, 1)})
    _warn_of_outer_product(inputs)
    inputs.check_output(output)
    first = inputs["field 1"]
    if is_scaled(storage := storage_of(first.attrs, first.dtype)) or marks_of(storage, first.dtype).size:
        raise not_decoded("field 1", storage, "the result of a function")
    depth = depth if isinstance(depth, Mapping) else dict.fromkeys(inputs.dims, depth)
    inputs.check_names(depth=depth, periodic=periodic, blocks=blocks)
    _input.counts_by_name(depth, "depth", inputs.dims, 0)
    _input.counts_by_name(blocks or {}, "blocks", inputs.dims, 1)
    depths = [int(depth.get(dim, 0)) for dim in inputs.dims]

    boundaries = [] if blocks else inputs.chunk_boundaries()
    whole = [] if blocks else [dim for dim in inputs.dims if dim not in depth and inputs.sizes[dim] > 1]
    with_halos = [dim for dim, width in zip(inputs.dims, depths) if width > 0]
    inputs.adjacency.refuse_overlap(_input.periodic_names(periodic))
    folds = inputs.adjacency.folds_in_halos(inputs, fold, _input.periodic_names(periodic), with_halos)
    if found := next(filter(None, folds), None):  # a field that lacks y is broadcast beyond the fold too
        folds = [one or dataclasses.replace(found, negates=False) for one in folds]
    periodic = wrapping = inputs.adjacency.periodic(_input.periodic_names(periodic), with_halos)
    holes = inputs.adjacency.holes(dim if dim in with_halos else None for dim in inputs.dims)
    has_edges = any(holes) or any(dim not in wrapping for dim in with_halos)
    dtypes = {name: _sources.type_of(field) for name, field in inputs.items()}
    fills = {name: 0 if reflects else _fill_of(name, dtype, fill, has_edges) for name, dtype in dtypes.items()}
    windows = _dimension_of_windows(inputs, wrapping + whole, boundaries, blocks)
    run_options = _options.run_options(options)
    worker_bytes = max(_MAX_WORKER_BYTES, _BYTES_FOR_A_LAYERS_CELL * math.prod(inputs.sizes[dim] for dim in whole))
    grid = _input.grid_like(inputs.sizes, boundaries, blocks, depth, periodic, windows, run_options, worker_bytes,
                            whole)
    if whole:
        _check_blocks_fit(grid, depth, whole, run_options)
    hints = None if windows is None else _hints_for_sliding(grid, boundaries, inputs.axis(windows))
    if hints:
        grid["windows"] = 1
    call = LibraryCall("map_overlap", inputs, windows=windows, options=options, grid=grid | {"ghost": 0})
    call.job.record_settings(func=func, depth=depth, fill=fill, periodic=periodic)
    call.job._identity.append(repr((holes, folds)))
    readers = [_reader(call.inputs[name], dtypes[name], fills[name]) for name in inputs]
    cells, dims = inputs.shape, inputs.dims  # not the job, of which the fingerprint would take in all

    def on_grid(*arrays: np.ndarray) -> Any:
        returned = func(*arrays)
        return Dimensions(cells, dims).arranged(returned) if hasattr(returned, "dims") else returned

    apply = call.job._callback(on_grid, len(readers))
    call.job._variables.check(func)
    interior = tuple(slice(width, -width or None) for width in depths)
    check = _depth_check.DepthCheck(
        lambda box, arrays: _fields.unmasked(on_grid(*arrays)).copy(),
        lambda result, box, part, axes: result[_depth_check.within(part, box, depths)], cells,
        call.job.grid._periodic_axes, depths,
        [axis for axis, dim in enumerate(dims) if dim in depth or dim in (blocks or ())], tolerance)

    def result_of(lent: Any, box: _depth_check.Box, limits: list[_pieces.Limits]) -> np.ndarray:
        def read_to_edges(reader: Callable[..., np.ndarray], own_fill: Any, wide: _depth_check.Box) -> np.ndarray:
            lower = [along.start for along in wide]
            array = reader(lent, lower, [along.stop for along in wide])
            if reflects:
                return _pieces.reflected(limits, array, lower, cells, call.job.grid._periodic_axes)
            return _pieces.filled_beyond(limits, array, lower, own_fill)

        def read_anew(wide: _depth_check.Box) -> list[np.ndarray]:
            reads = [functools.partial(read_to_edges, reader, own) for reader, own in zip(readers, fills.values())]
            return [across.read(one, dims, wide) if across else one(wide) for one, across in zip(reads, folds)]

        read = _holding(read_anew, check.with_rims(box) if all(box) else box, depths)
        with_halo = tuple(len(along) + 2 * width for along, width in zip(box, depths))
        result = _checked(apply(lent, *read(box)), with_halo).copy()  # it may return the same buffer each time
        if all(box):
            axis = check.axis_with_too_little_depth(read, result, box)
            if axis is not None:
                raise BadInput(f"the function of map_overlap looks further along {inputs.dims[axis]} than its depth of "
                               f"{depths[axis]}, so the result depends on the blocks: raise `depth`, or give "
                               f"`blocks` that leave {inputs.dims[axis]} whole, or a `tolerance` if little changes")
            axis = check.axis_with_a_broken_seam(read, result, box)
            if axis is not None:
                raise BadInput(f"the function of map_overlap looks further along {inputs.dims[axis]} than its depth of "
                               f"{depths[axis]}, so the result is wrong at the seam: raise `depth`, or leave "
                               f"{inputs.dims[axis]} out of `periodic` if its ends are meant to be edges")
        return result[interior] if declared is None else _converted(result[interior], declared)

    def arrays_of(state: None, shape: list[int], ghost_shape: list[int], lent: Any) -> tuple[list, list]:
        box = [range(along.start, along.stop) for along in Block(call.job.grid, lent).bounds]
        result = _pieces.joined(functools.partial(result_of, lent), box, holes, cells, call.job.grid._periodic_axes)
        refuse_default_fill("the result", result, {}, os.fspath(output))
        return [], [_outputs.cells_for_engine(result, has_ghosts=False)]

    file = call.output(output, "result")
    if blocks:
        file.keep_axes_whole()
    if hints:
        scope = call.job.slide(**hints)
    else:
        scope = contextlib.nullcontext() if windows is None else call.job.each_window()
    with scope:
        call.job._plan.write_field(file, arrays_of)
    return inputs.restored(call.run_and_open(file, output, "result", inputs.coords))


def _warn_of_outer_product(fields: Fields) -> None:
    """A C-grid's u(y, x_u) and v(y_v, x) broadcast to four dimensions. Two coordinates are meant to."""
    ranks = [len(field.dims) for field in fields.values()]
    if max(ranks) < len(fields.dims) and sum(rank > 1 for rank in ranks) > 1:
        warn(f"no field has all the dimensions, so the result has the sizes {fields.sizes}. If some of those "
             "are the same dimension, or a staggered one, rename them or interpolate to the same cells")


def _declared_type(dtype: Any) -> np.dtype | None:
    with contextlib.suppress(TypeError):
        if dtype is None or (np.dtype(dtype).kind in "biuf" and np.dtype(dtype) != np.float16):
            return None if dtype is None else np.dtype(dtype)
    raise BadInput(f'`dtype` must be a type of real numbers that a file can hold, such as "float32", and not {dtype!r}')


def _converted(result: np.ndarray, dtype: np.dtype) -> np.ndarray:
    with contextlib.suppress(BadInput):
        if result.dtype.kind != "c" and _fields.can_hold(dtype, result):
            return _fields.rounded(result, dtype).astype(dtype, copy=False)
    raise BadInput(f"the function of map_overlap returns a value that {dtype} cannot hold: give a wider `dtype`")


def _holding(read_anew: _depth_check.Read, box: _depth_check.Box, depths: Sequence[int]) -> _depth_check.Read:
    """Reads `box` with its halo once, and gives copies of the boxes that lie within it."""
    def with_halo(own: _depth_check.Box) -> _depth_check.Box:
        return [range(along.start - width, along.stop + width) for along, width in zip(own, depths)]

    held = read_anew(with_halo(box))

    def read(part: _depth_check.Box) -> list[np.ndarray]:
        if any(own.start < along.start or own.stop > along.stop for own, along in zip(part, box)):
            return read_anew(with_halo(part))
        return [array[_depth_check.within(with_halo(part), box, depths)].copy() for array in held]

    return read


def _reader(field: Any, dtype: np.dtype, fill: Any) -> Callable[..., np.ndarray]:
    working_type = _sources.working_type(dtype)

    def read(lent: Any, lower: Sequence[int], upper: Sequence[int]) -> np.ndarray:
        cells = np.empty(np.subtract(upper, lower), working_type)
        _engine.read_with_halo(field, lent, lower, upper, cells, working_type.type(fill).item())
        return cells.astype(dtype, copy=False)

    return read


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
