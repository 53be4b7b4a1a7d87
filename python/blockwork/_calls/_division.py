"""Which dimensions `apply` divides, which is only ever on the analyst's word, and into what blocks."""

import math
from collections.abc import Hashable, Iterable, Mapping
from typing import Any

from .. import _engine
from .._errors import BadInput
from .._launching import _options
from .._reading import _input
from .._writing._dataset_output import Lengths, divide_up
from . import _even_blocks
from ._matching import MAX_DIMS
from ._operands import Operands

# xarray and the libraries above it spend milliseconds on each call, whatever its size.
_MAX_BLOCK_CELLS = 1 << 21
_MIN_LAYERS = 8  # the check of the depth computes one of them again
_MIN_COPIES = 4  # of a block that a worker holds: as it was read, the function's argument, its result and a copy


class Division:
    """Raises BadInput for a mistake in the arguments, which are those of `apply`. It tells `operands` their halos.

    Attributes:
        free: the dimensions that blocks may divide.
        undecided: those that the arguments say nothing about. A `combine` frees those that the result lacks.
    """

    def __init__(self, operands: Operands, whole: Any, depth: Any, periodic: Any, blocks: Any, chunks: Any,
                 fold: Any, options: Mapping[str, Any]) -> None:
        self._operands, self.chunks, self.options = operands, chunks, options
        self.run_options = _options.run_options(options)
        fields, whole, periodic = operands.fields, _input.names_in(whole), _input.periodic_names(periodic)
        self._counts = _input.counts_by_name(blocks or {}, "blocks", fields.dims, 1)
        depth = depth if isinstance(depth, Mapping) else {dim: depth for dim in fields.dims if dim not in whole}
        _input.counts_by_name(depth, "depth", fields.dims, 0)
        fields.check_names(whole=[dim for dim in whole if dim not in operands.sizes], blocks=blocks,
                           periodic=[dim for dim in periodic if dim not in operands.sizes],
                           depth=[dim for dim in depth if depth[dim] or dim not in operands.sizes])
        for dim, length in fields.sizes.items():
            if (count := self._counts.get(str(dim), 1)) > (1 if dim in whole else length):
                raise BadInput(f"{dim} is named in `whole`, so `blocks` cannot divide it" if dim in whole else
                               f"{dim} has {length} cells, which is too few for {count} blocks")
        if sum(count > 1 for count in self._counts.values()) > MAX_DIMS:
            raise BadInput(f"`blocks` may divide at most {MAX_DIMS} dimensions")
        operands.depth = {dim: int(width) for dim, width in depth.items() if width > 0}
        operands.periodic = [dim for dim in operands.depth if dim in periodic]
        self._periodic_without_depth = [dim for dim in periodic if dim not in depth and fields.sizes.get(dim, 1) > 1]
        if operands.depth:
            fields.adjacency.refuse_overlap(operands.periodic)
            fields.adjacency.refuse_holes_among_ghosts(operands.depth)
        operands.follow_folds(fold, periodic)
        long = [dim for dim, length in fields.sizes.items() if length > 1 and dim not in whole]
        self.free = [dim for dim in long
                     if (self._counts.get(str(dim), 1) > 1 if self._counts else whole or dim in depth)]
        self.undecided = [] if self._counts else [dim for dim in long if dim not in self.free]
        self.input_chunks = _even_blocks.chunk_lengths(fields)

    def add_free(self, dims: Iterable[Hashable]) -> None:
        free = {*self.free, *dims}
        self.free = [dim for dim in self._operands.fields.dims if dim in free]

    def check_periodic(self) -> None:
        """A function may look along a dimension that is not divided, and only a halo would wrap that around."""
        for dim in (dim for dim in self._periodic_without_depth if dim not in self.free):
            raise BadInput(f"`periodic` names {dim}, but only a halo wraps around: say in `depth` how far the function "
                           f"looks along {dim}, or give 0 there if it needs no halo")

    def _units(self) -> Lengths:
        sizes = self._operands.fields.sizes
        return sizes | dict.fromkeys(self.free, 1) | _even_blocks.exact_chunks(
            self.chunks, {dim: sizes[dim] for dim in self.free})

    def lengths(self) -> Lengths:
        """Of a block. Raises BadInput if it does not fit in memory."""
        fields, units = self._operands.fields, self._units()
        if self._counts:
            lengths = {dim: min(divide_up(divide_up(size, self._counts.get(str(dim), 1)), unit) * unit, size)
                       for (dim, size), unit in zip(fields.sizes.items(), units.values())}
        else:
            layer_cells = math.prod(size for dim, size in fields.sizes.items() if dim not in self.free)
            lengths = _even_blocks.choose_lengths(fields, self.input_chunks, units, self._operands.depth,
                                                  max(_MAX_BLOCK_CELLS, _MIN_LAYERS * layer_cells), self.run_options)
        self._check_fits(lengths)
        return lengths

    def _check_fits(self, lengths: Lengths) -> None:
        operands, sizes = self._operands, self._operands.fields.sizes
        _, workers, memory_bytes = _engine.resources(self.run_options)
        wide = operands.sizes | {dim: length + 2 * operands.depth.get(dim, 0) for dim, length in lengths.items()}
        block_bytes = sum(math.prod(wide[dim] for dim in one.dims) * getattr(one.dtype, "itemsize", 8)
                          for one in operands.sources.values())
        at_once = min(workers, math.prod(divide_up(sizes[dim], length) for dim, length in lengths.items()))
        if _MIN_COPIES * block_bytes * at_once <= memory_bytes:
            return
        unnamed = [dim for dim in self.undecided if dim not in self.free]
        to_give = ", ".join(f'"{dim}": {operands.depth.get(dim, 0)}' for dim in [*self.free, *unnamed])
        remedy = "Give more `blocks`, smaller `chunks`, fewer `processes` or more `memory`"
        if unnamed:
            remedy = (f"No argument lets it divide {' or '.join(map(str, unnamed))}: name in `whole` those that the "
                      f"function looks along, or if there are none, give depth={{{to_give}}}")
        raise BadInput(f"a block of apply would hold {block_bytes >> 20} MB, too much for a worker's memory. {remedy}")
