"""Chooses blocks that are all of one shape, but for the last along each dimension.

Chunks are so too. A block can thus write whole chunks of a result of any dimensions, and needs no other's cells.
"""

import math
from collections.abc import Collection, Hashable, Mapping
from typing import Any

import numpy as np

from .. import _engine
from .._errors import BadInput
from .._writing._dataset_output import Lengths, divide_up
from ._matching import MAX_DIMS, Fields

_BLOCKS_FOR_EACH_WORKER = 4  # they even out the load, and let survivors share a dead machine's
_MIN_CELLS = 1 << 16  # in a smaller block the cost of a callback shows
_MIN_CELLS_TO_EVEN_OUT = 1 << 18  # blocks are smaller only so that each worker has one
_MIN_CELLS_OF_EACH_CHUNK = 1 << 12  # a block pays for each chunk that it touches
_MAX_CELLS_ACROSS_CHUNKS = 1 << 24
_BYTES_FOR_EACH_CELL = 128  # room for the function's temporary arrays
_MANY_BLOCKS = 16


def exact_chunks(chunks: Any, sizes: Lengths, known: Collection[Hashable] | None = None) -> Lengths:
    """The argument `chunks`, along `sizes`. If `known` is given, it must name no dimension but those and these."""
    if chunks is not None and not isinstance(chunks, Mapping):
        raise BadInput(f"give `chunks` by the names of dimensions, as in {{'time': -1}}, and not as {chunks!r}")
    for dim, length in (chunks or {}).items():
        if isinstance(length, bool) or not isinstance(length, (int, np.integer)) or (length < 1 and length != -1):
            raise BadInput(f"`chunks` along {dim} must be a whole number of cells, or -1 for all, and not {length!r}")
        if known is not None and dim not in sizes and dim not in known:
            raise BadInput(f"`chunks` names {dim!r}, which is no dimension of the result; choose from: "
                           f"{', '.join(map(str, sizes))}")
    return {dim: sizes[dim] if length == -1 else min(int(length), sizes[dim])
            for dim, length in (chunks or {}).items() if dim in sizes}


def chunk_lengths(fields: Fields) -> Lengths:
    """The usual length of the input's chunks. It is 1 for input that can be divided anywhere at no cost."""
    boundaries = fields.chunk_boundaries()
    if not boundaries:
        return dict.fromkeys(fields.dims, 1)
    return {dim: int(np.sort(np.diff([0, *along, length]))[(len(along) + 1) // 2])
            for (dim, length), along in zip(fields.sizes.items(), boundaries)}


def _chunks_spanned(fields: Fields, chunks: Lengths, whole: Collection[Hashable]) -> int:
    """As by a time series across maps. Every block then needs a little of that many chunks."""
    counts = (divide_up(length, chunks[dim]) for dim, length in fields.sizes.items() if dim in whole)
    return math.prod(counts) if math.prod(chunks.values()) > 1 else 1


def choose_lengths(fields: Fields, chunks: Lengths, units: Lengths, depth: Mapping[Hashable, int], max_cells: int,
                   run_options: Any, affordable_cells: float | None = None) -> Lengths:
    """Halves the dimension that costs least until a block is small enough. Its lengths are multiples of `units`.

    `affordable_cells` is for a caller that knows how much memory a block takes.
    """
    machines, workers, memory_bytes = _engine.resources(run_options)
    lengths, all_cells = dict(fields.sizes), math.prod(fields.shape)
    spanned = _chunks_spanned(fields, chunks, [dim for dim in units if units[dim] >= lengths[dim]])
    max_cells = max(max_cells, min(_MIN_CELLS_OF_EACH_CHUNK * spanned, _MAX_CELLS_ACROSS_CHUNKS))
    copies = max(sum(math.prod(field.shape) for field in fields.values()) / all_cells / 2, 1)
    if affordable_cells is None:
        affordable_cells = memory_bytes / workers / _BYTES_FOR_EACH_CELL / copies
    share = all_cells / (workers * machines)
    even_cells = max(share / _BLOCKS_FOR_EACH_WORKER, min(share, _MIN_CELLS_TO_EVEN_OUT))
    wanted = max(min(even_cells, max_cells, affordable_cells), _MIN_CELLS)

    def halved(dim: Hashable) -> int:
        half, unit = divide_up(lengths[dim], 2), units.get(dim, 1)
        both = math.lcm(unit, chunks[dim])
        return divide_up(half, both) * both if both < lengths[dim] else divide_up(half, unit) * unit

    def cost(dim: Hashable) -> float:
        """Roughly the share of extra work: for halos, for short rows, and for sharing chunks."""
        overhead_cells = 2 * depth.get(dim, 0) + 32 * (dim == fields.dims[-1])
        return overhead_cells / halved(dim) + 0.25 * (halved(dim) < chunks[dim])

    def may_halve(dim: Hashable) -> bool:
        divided = {dim, *(one for one in lengths if lengths[one] < fields.sizes[one])}
        return halved(dim) < lengths[dim] and len(divided) <= MAX_DIMS

    while math.prod(lengths.values()) > wanted and (long := list(filter(may_halve, lengths))):
        cheapest = min(long, key=cost)
        lengths[cheapest] = halved(cheapest)
    return lengths


def dimension_of_windows(counts: Lengths, candidates: Collection[Hashable]) -> Hashable | None:
    """The first that has many blocks, so that a window holds a small share of them."""
    return max((dim for dim in counts if dim in candidates and counts[dim] > 1),
               key=lambda dim: min(counts[dim], _MANY_BLOCKS), default=None)


def grid_of(sizes: Lengths, lengths: Lengths, windows: Hashable | None, is_merged: bool,
            run_options: Any) -> dict[str, Any]:
    """The arguments of `Grid`, as `_input.grid_like` gives them. It has only the divided dimensions, if any.

    If results are merged along the windows, their length is a power of two, so that it changes no bit of a sum.
    """
    sizes = {dim: size for dim, size in sizes.items() if lengths[dim] < size} or dict([next(iter(sizes.items()))])
    counts = {dim: divide_up(sizes[dim], lengths[dim]) for dim in sizes}
    in_window = 0
    if windows is not None:
        machines, workers, _ = _engine.resources(run_options)
        count = counts[windows]
        wanted = divide_up(_BLOCKS_FOR_EACH_WORKER * machines * workers, math.prod(counts.values()) // count)
        in_window = (min(1 << (wanted.bit_length() - 1), count) if is_merged and count > 2 * wanted
                     else count if is_merged else divide_up(count, max(count // wanted, 1)))
    return dict(cells=list(sizes.values()), dims=list(sizes), blocks=list(counts.values()), windows=in_window,
                boundaries=[list(range(lengths[dim], sizes[dim], lengths[dim])) for dim in sizes])
