"""The steps that write the results of reductions to one file.

Chunks are all of one shape, and blocks need not be. So each result is divided into tiles of one shape, and after an
exchange each tile is put together and written by the block that had its first cell.
"""

import itertools
import math
import os
from collections.abc import Hashable, Iterator, Mapping
from typing import Any

import numpy as np

from .. import _engine
from .._plans._job import Job
from .._workers import _pickling
from .._writing._dataset_output import DatasetOutput
from ._folding import Box
from ._reduction import Part, Reduction, slices_of


def _tile_lengths(reductions: Mapping[str, Reduction], blocks: tuple[int, ...]) -> dict[Hashable, int]:
    """Along the axes that are not merged, there are about as many tiles as blocks."""
    lengths: dict[Hashable, int] = {}
    for reduction in reductions.values():
        for dims, count in zip(reduction.result_folding.axes, _counts_of_parts(reduction, blocks)):
            for dim in dims:
                lengths.setdefault(dim, math.ceil(reduction.sizes[dim] / count))
                count = math.ceil(count / reduction.sizes[dim])
    return lengths


def _counts_of_parts(reduction: Reduction, blocks: tuple[int, ...]) -> list[int]:
    return [1 if axis in reduction.engine.merged_axes() else count for axis, count in enumerate(blocks)]


class ReducedOutput:
    """`samples` has the dimensions, the type and the attributes of each result. The rest is as for DatasetOutput."""

    def __init__(self, job: Job, path: str | os.PathLike, reductions: Mapping[str, Reduction],
                 samples: Mapping[Any, Any], given: Mapping[Hashable, Any], coords: Any, attrs: Any) -> None:
        self._job, self._reductions, self._samples = job, reductions, samples
        self._sizes = {dim: length for one in [*reductions.values(), *given.values()]
                       for dim, length in one.sizes.items()}
        self._lengths = _tile_lengths(reductions, job.grid.blocks)
        divided = {dim: length for dim, length in self._lengths.items() if length < self._sizes[dim]}
        self.output = DatasetOutput(path, job.grid, self._sizes, divided, samples, given, coords, attrs, {})
        self._writers: dict[tuple, int] = {}  # by the variable's name and the tile's ranges
        self._tiles_of_blocks: dict[int, list[tuple]] = {}
        for name, reduction in reductions.items():
            counts = _counts_of_parts(reduction, job.grid.blocks)
            for block in map(job.grid.block_at, itertools.product(*map(range, counts))):
                corners = reduction.engine.result_box(job.grid._decomposition, block)
                for box, _ in reduction.result_folding.parts(*corners):
                    for tile in self._tiles_meeting(box):
                        self._writers.setdefault(key := (name, *tile.items()), block)
                        self._tiles_of_blocks.setdefault(block, []).append(key)

    def _tiles_meeting(self, box: Box) -> Iterator[Box]:
        def along(dim: Hashable) -> list[range]:
            length = self._lengths[dim]
            return [range(first, min(first + length, self._sizes[dim]))
                    for first in range(box[dim].start // length * length, box[dim].stop, length)]

        return (dict(zip(box, ranges)) for ranges in itertools.product(*map(along, box)))

    def declare(self, sources: Mapping[str, Any]) -> None:
        """A block's state is a list of its parts of the results, and then a dict of its tiles."""
        job = self._job
        for name, reduction in self._reductions.items():
            _engine.reduce_to_blocks(job._plan, sources[name], reduction.engine,
                                     lambda parts, part, lent, name=name: [*(parts or ()), (name, part)], False)
        links = job.grid.links(lambda block: {self._writers[key] for key in self._tiles_of_blocks.get(block, ())})
        job._plan.exchange(links, self._send, self._join)
        job._plan.write_chunks(self.output.file, lambda tiles, lent: self._chunks_of(tiles))

    def _send(self, parts: list[tuple[str, Part]] | None, outbox: Any, lent: Any) -> None:
        while parts:
            name, part = parts.pop()
            for box, piece in self._reductions[name].pieces_of(part, self._samples[name].dtype):
                for tile in self._tiles_meeting(box):
                    both = {dim: range(max(span.start, tile[dim].start), min(span.stop, tile[dim].stop))
                            for dim, span in box.items()}
                    cells = np.ascontiguousarray(piece[slices_of(both, self._samples[name].dims, box)])
                    outbox.send(self._writers[key := (name, *tile.items())], _pickling.pack((key, both, cells)))

    def _join(self, state: Any, inbox: list, lent: Any) -> dict[tuple, np.ndarray]:
        tiles: dict[tuple, np.ndarray] = {}
        for _, message in inbox:
            key, box, cells = _pickling.unpack(message)
            sample, tile = self._samples[key[0]], dict(key[1:])
            if key not in tiles:
                tiles[key] = np.empty([len(tile[dim]) if dim in tile else self._sizes[dim] for dim in sample.dims],
                                      sample.dtype)
            tiles[key][slices_of(box, sample.dims, tile)] = cells
        return tiles

    def _chunks_of(self, tiles: dict[tuple, np.ndarray]) -> list[tuple]:
        chunks = [chunk for (name, *tile), cells in tiles.items()
                  for chunk in self.output.chunks_of(name, dict(tile), cells)]
        tiles.clear()
        return chunks
