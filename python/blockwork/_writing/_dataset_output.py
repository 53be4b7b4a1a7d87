"""Writes a Dataset whose variables have any dimensions, from blocks that each give whole chunks of them."""

import itertools
import math
import os
from collections.abc import Collection, Hashable, Iterator, Mapping
from typing import Any

import numpy as np

from .. import _engine
from .._plans._grid import Grid
from . import _outputs
from ._encoding import Box as Box, decoding_of
from ._encodings import coordinates_attribute, encodings_of, stored_variables, unencoded

Lengths = dict[Hashable, int]

_USUAL_CHUNK_CELLS = 1 << 19


def divide_up(a: int, b: int) -> int:
    return -(-a // b)


def _name_in(item: tuple[Hashable, Any]) -> str:
    return str(item[0])


def _chunk_of(extent: Lengths, divided: Collection[Hashable], exact: Lengths) -> Lengths:
    """Of a variable of which a block has `extent`. What the blocks leave whole, such as a time series, is cut last."""
    chunk = {dim: exact.get(dim, length) for dim, length in extent.items()}
    for dim in sorted((dim for dim in chunk if dim not in exact), key=lambda dim: dim not in divided):
        whole = chunk[dim]
        wanted = min(max(_USUAL_CHUNK_CELLS * whole // math.prod(chunk.values()), 1), whole)
        if dim in divided:
            chunk[dim] = min((length for length in range(1, whole + 1) if whole % length == 0),
                             key=lambda length: max(wanted / length, 2 * length / wanted - 1))
        else:
            chunk[dim] = divide_up(whole, divide_up(whole, wanted))
        if chunk[dim] >= wanted > 1 or math.prod(chunk.values()) <= _USUAL_CHUNK_CELLS:
            break
    return chunk


class DatasetOutput:
    """Args:
        sizes: of all of the result's dimensions.
        lengths: those of a block, along the dimensions that the blocks divide.
        samples: an xarray.Variable with the dimensions and attributes of each variable that the blocks write.
        given: the variables that the script writes.
        coords: the names, among both, of the coordinates.
        chunks: exact lengths, which divide those of a block.
        encoding: as for `unencoded`.
    """

    def __init__(self, path: str | os.PathLike, grid: Grid, sizes: Lengths, lengths: Lengths,
                 samples: Mapping[Hashable, Any], given: Mapping[Hashable, Any], coords: Collection[Hashable],
                 attrs: Mapping[str, Any], chunks: Lengths, encoding: Mapping[Hashable, Any] = {}) -> None:
        self._sizes, self.samples, self._given = sizes, dict(samples), list(given)
        variables = unencoded(path, given, samples, encoding)
        self._encodings = encodings_of(variables)
        self._numbers = {name: number for number, name in enumerate(samples)}
        self._chunks = {name: _chunk_of({dim: lengths.get(dim, sizes[dim]) for dim in sample.dims}, lengths, chunks)
                        for name, sample in samples.items()}
        auxiliary = {name: set(one.dims) for name, one in sorted({**given, **samples}.items(), key=_name_in)
                     if name in coords and one.dims != (name,)}
        if stray := [str(name) for name, dims in auxiliary.items() if not any(
                dims <= set(one.dims) for other, one in samples.items() if other not in coords)]:
            attrs = {**attrs, "coordinates": " ".join(stray)}
        self.file = _engine.Field(_outputs.absolute(path), grid._decomposition, [], _outputs._attributes(attrs))
        for dim, length in sizes.items():
            self.file.dimension(str(dim), length)
        for name, sample in samples.items():
            own = self._encodings[name].attrs | coordinates_attribute(name, {**given, **samples}, coords)
            self.file.shaped_variable(str(name), list(map(str, sample.dims)), list(self._chunks[name].values()),
                                      _outputs._attributes(own))
        _outputs.add_stored(self.file, stored_variables(variables, self._encodings))

    def decoding(self) -> dict[str, Any]:
        """Arguments for opening what the blocks wrote."""
        return decoding_of({name: self._encodings[name] for name in self.samples}) | {
            "drop_variables": list(map(str, self._given))}

    def chunks_of(self, name: Hashable, box: Box, cells: np.ndarray) -> Iterator[tuple]:
        """What the engine's `write_chunks` takes. `cells` lie in `box` along the dimensions that the blocks divide."""
        return self._cut(name, box, self._encodings[name].stored_in(box, cells))  # which may raise, so is not deferred

    def _cut(self, name: Hashable, box: Box, cells: np.ndarray) -> Iterator[tuple]:
        chunk = self._chunks[name]
        shape = tuple(chunk.values())
        for corner in itertools.product(*map(range, [0] * cells.ndim, cells.shape, shape)):
            number = 0
            for (dim, length), first in zip(chunk.items(), corner):
                position = (first + (box[dim].start if dim in box else 0)) // length
                number = number * divide_up(self._sizes[dim], length) + position
            part = cells[tuple(slice(first, first + length) for first, length in zip(corner, shape))]
            if part.shape != shape:
                part = np.pad(part, [(0, length - own) for length, own in zip(shape, part.shape)])
            plain, kind, _ = _outputs.cells_for_engine(part, has_ghosts=False)
            yield self._numbers[name], number, kind, plain
