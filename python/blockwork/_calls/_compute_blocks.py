"""The blocks of `compute`: each is some whole chunks of the output, and as large as the memory allows.

That is all there is to rechunking. A block of time series reads a little of every map through the chunk cache, which
inflates each map once and keeps it on the local disk if it must. No block has a state, so a death loses only time.
"""

import itertools
import math
from collections.abc import Hashable, Iterator, Mapping
from typing import Any

from .. import _engine
from .._errors import BadInput, warn
from .._launching import _options
from .._writing._dataset_output import Box, Lengths, divide_up
from . import _even_blocks
from ._matching import Fields

_SLAB_CELLS = 1 << 19  # are evaluated at a time, so that temporary arrays stay in the processor's cache
_MAX_BLOCK_CELLS = 1 << 21
_MAX_CHUNK_CELLS = 1 << 26

# What the script and each worker take besides their cells. They are not measured, since all machines must agree.
_SCRIPT_BYTES = 150 << 20
_WORKER_BYTES = 16 << 20
_COPIES_OF_A_BLOCK = 1.9  # its cells, and the same compressed


def _plain_lengths(chunks: Any, sizes: Lengths) -> Any:
    """xarray also takes a list of lengths. A file can hold those only if they are equal, but for a shorter last one."""
    def plain(dim: Hashable, given: Any) -> Any:
        is_even = isinstance(given, (tuple, list)) and len(given) > 0 and sum(given) == sizes.get(dim) and (
            set(given[:-1]) <= {given[0]} and given[-1] <= given[0])
        return given[0] if is_even else given

    return {dim: plain(dim, given) for dim, given in chunks.items()} if isinstance(chunks, Mapping) else chunks


def named_chunks(chunks: Any, sizes: Lengths) -> Lengths:
    return _even_blocks.exact_chunks(_plain_lengths(chunks, sizes), sizes, ())


class ComputeBlocks:
    """Args:
        variables: all that the blocks evaluate, the largest first. `fields` has the grid of that one.
        named: the exact lengths of chunks that the caller asks for.

    Attributes:
        options: the run options, with defaults that keep the job within its memory.
        chunks: exact lengths along all dimensions, or along none.
        lengths: of a block, along the grid's dimensions and those that are divided along with them.
        repeats: how many blocks compute the same chunk of Dask's.
    """

    def __init__(self, variables: list[Any], fields: Fields, named: Lengths, options: Mapping[str, Any]) -> None:
        self._variables, self._fields, self.options = variables, fields, dict(options)
        self.sizes = {dim: length for one in variables for dim, length in one.sizes.items()}
        self.input_chunks = _even_blocks.chunk_lengths(fields)
        self._bytes_per_cell = sum(one.nbytes for one in variables) / math.prod(fields.shape)
        self._machines, self._workers, self._memory_bytes = _engine.resources(_options.run_options(options))
        self.chunks = self._all_chunks(named) if named else {}
        is_computed = any(fields.reader.computes_whole_chunks(one) for one in variables
                          if len(one.dims) >= len(fields.dims))
        units = {dim: self.chunks.get(dim, self.input_chunks[dim] if is_computed else 1) for dim in fields.dims}
        room_bytes = self._share_out_memory(math.prod(units.values()) * self._bytes_per_cell)
        self.run_options = _options.run_options(self.options)
        self.lengths = _even_blocks.choose_lengths(
            fields, self.input_chunks, units, {}, _MAX_BLOCK_CELLS, self.run_options, room_bytes / self._bytes_per_cell)
        self.repeats = math.prod(divide_up(self.input_chunks[dim], length)
                                 for dim, length in self.lengths.items()) if is_computed else 1
        self._followed = {dim: dim for dim in fields.dims}  # for each divided dimension, the grid's
        self._pair_dimensions()

    def _all_chunks(self, named: Lengths) -> Lengths:
        """As in xarray, other dimensions keep Dask's chunks, or are whole; but they are cut if a block has no room."""
        chunks = self.sizes | {dim: max(along) for one in reversed(self._variables)
                               for dim, along in one.variable.chunksizes.items()} | named
        for one in self._variables:
            max_cells = min(_MAX_CHUNK_CELLS, self._memory_bytes // 8 // self._workers // one.dtype.itemsize)
            while (cells := math.prod(map(chunks.__getitem__, one.dims))) > max_cells:
                if not (free := [dim for dim in one.dims if dim not in named and chunks[dim] > 1]):
                    break
                longest = max(free, key=chunks.__getitem__)
                chunks[longest] = divide_up(chunks[longest], 2)
            # A worker holds a chunk both as it is and compressed.
            if 3 * cells * one.dtype.itemsize > self._memory_bytes:
                raise BadInput(f"a chunk of {cells * one.dtype.itemsize >> 20} MB is too large for "
                               f"{self._memory_bytes >> 20} MB of memory: give smaller `chunks`, or more `memory`")
        return chunks

    def _share_out_memory(self, least_block_bytes: float) -> float:
        """Among the workers, the chunk cache and the blocks. Returns what one block may take."""
        given = {word.partition("=")[0] for word in _options.run_options(self.options).given}
        input_chunk_bytes = math.prod(self.input_chunks.values()) * self._bytes_per_cell
        input_bytes = math.prod(self._fields.shape) * self._bytes_per_cell / self._machines
        free_bytes = max(self._memory_bytes - _SCRIPT_BYTES, self._memory_bytes // 4)
        worker_bytes = _WORKER_BYTES + min(input_chunk_bytes, free_bytes / 8)
        # A block of only one narrow chunk reads so much more from the disk that fewer and wider blocks are quicker.
        most = max(int(0.8 * free_bytes / (worker_bytes + 2 * _COPIES_OF_A_BLOCK * least_block_bytes)), 1)
        if most < self._workers and "--processes" not in given:
            self.options["processes"] = self._workers = most
        elif most + 1 < self._workers:
            warn(f"{self._memory_bytes >> 20} MB of memory has room for about {most} of these {self._workers} workers, "
                 "so the job may go beyond it: leave out `processes`, or give more `memory`")
        cache_bytes = self._memory_bytes / 3
        if "--read-cache" not in given and input_bytes > cache_bytes > free_bytes / 2.5:
            # The input passes through the disk anyway, and larger blocks read less of it from there.
            cache_bytes = min(cache_bytes, max(2 * (self._workers + 1) * input_chunk_bytes, free_bytes / 8))
            self.options["read_cache"] = divide_up(int(cache_bytes), 1 << 20)
        return max((free_bytes - min(cache_bytes, input_bytes)) / self._workers - worker_bytes, 0) / _COPIES_OF_A_BLOCK

    def _pair_dimensions(self) -> None:
        """On a C-grid, v has y_v where u has y. The blocks divide that as they do y."""
        for one in self._variables:
            followed = [self._followed[dim] for dim in one.dims if dim in self._followed]
            for dim, other in zip([dim for dim in one.dims if dim not in self._followed],
                                  [dim for dim in self._fields.dims if dim not in followed]):
                shares_a_variable = any(dim in it.dims and other in map(self._followed.get, it.dims)
                                        for it in self._variables)
                if not shares_a_variable and self.lengths[other] < self.sizes[other]:
                    unit = self.chunks.get(dim, 1)
                    length = max(round(self.lengths[other] * self.sizes[dim] / self.sizes[other]), 1)
                    self._followed[dim], self.lengths[dim] = other, min(divide_up(length, unit) * unit, self.sizes[dim])

    def grid(self) -> tuple[Hashable | None, dict[str, Any]]:
        """The dimension of the windows, and the arguments of `Grid`."""
        sizes = self._fields.sizes
        counts = {dim: divide_up(size, self.lengths[dim]) for dim, size in sizes.items()}
        windows = _even_blocks.dimension_of_windows(counts, sizes)
        return windows, _even_blocks.grid_of(sizes, self.lengths, windows, False, self.run_options)

    def box_of(self, variable: Any, block: Box) -> Box | None:
        """A block's cells of a variable. Along a dimension that the variable lacks, the first block has them."""
        in_grid, box = dict(block), {}
        for dim, size in variable.sizes.items():
            box[dim] = range(size)
            if (other := self._followed.get(dim)) is not None:
                along = in_grid.pop(other)
                first = along.start // self.lengths[other] * self.lengths[dim]
                box[dim] = box[dim][first:None if along.stop == self.sizes[other] else first + self.lengths[dim]]
        return box if all(box.values()) and all(along.start == 0 for along in in_grid.values()) else None

    def slabs_of(self, boxes: Mapping[Hashable, Box]) -> Iterator[dict[Hashable, Box]]:
        """Parts of the variables' boxes. All are cut alike where they can be, so that they can share Dask's tasks."""
        pieces: dict[Hashable, list[range]] = {}
        slabs = []
        for box in boxes.values():
            if (dim := next((dim for dim in pieces if dim in box), None)) is None:
                dim, pieces[dim] = self._pieces_of(box)
            slabs.append([{**box, dim: piece} for piece in pieces[dim]])
        for row in itertools.zip_longest(*slabs):
            yield {name: slab for name, slab in zip(boxes, row) if slab}

    def _pieces_of(self, box: Box) -> tuple[Hashable, list[range]]:
        """The dimension along which a large box is cut, and its pieces, which divide none of the input's chunks."""
        chunks = {dim: self.input_chunks.get(self._followed.get(dim), 1) for dim in box}
        dim = max(box, key=lambda dim: min(len(box[dim]) // chunks[dim], 64))
        across_cells = math.prod(map(len, box.values())) // len(box[dim])
        step = max(_SLAB_CELLS // across_cells // chunks[dim], 1) * chunks[dim]
        along = box[dim]
        cuts = range(along.start - along.start % chunks[dim] + step, along.stop, step)
        return dim, list(itertools.starmap(range, itertools.pairwise([along.start, *cuts, along.stop])))
