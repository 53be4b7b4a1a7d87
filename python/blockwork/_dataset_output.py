"""Writes a Dataset whose variables have any dimensions, from blocks that each give whole chunks of them."""

import itertools
import math
import os
from collections.abc import Collection, Hashable, Iterator, Mapping
from typing import Any

import numpy as np

from . import _engine, _fields, _outputs
from ._errors import BadInput
from ._even_blocks import Lengths, divide_up
from ._grid import Grid
from ._matching import without_storage
from ._operands import Box

_USUAL_CHUNK_CELLS = 1 << 19
_UNITS = {"s": "seconds", "ms": "milliseconds", "us": "microseconds", "ns": "nanoseconds"}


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


def _attributes_of(name: Hashable, variable: Any, keeps_packing: bool) -> dict[str, Any]:
    """Dates and durations are stored as the integers that NumPy holds."""
    attrs, dtype = without_storage(variable.attrs), variable.dtype
    if keeps_packing:
        attrs |= {key: value for key, value in variable.attrs.items() if key not in ("coordinates", "dtype")}
    if not isinstance(dtype, np.dtype) or dtype.kind not in "biufcmM":
        raise BadInput(f"{name} holds {dtype}, which the blocks cannot write: drop it, make it a number, or give no "
                       "`output`")
    if dtype.kind == "M":
        attrs |= {"units": f"{_UNITS[np.datetime_data(dtype)[0]]} since 1970-01-01", "calendar": "proleptic_gregorian"}
    if dtype.kind == "m":
        attrs |= {"units": _UNITS[np.datetime_data(dtype)[0]], "dtype": str(dtype)}
    return attrs


def as_given(samples: Mapping[Hashable, Any]) -> dict[str, Any]:
    """Arguments for opening an output, so that numbers stay numbers even if their units are "days since 2000"."""
    plain = {str(name): False for name, one in samples.items() if one.dtype.kind in "biufc"}
    return dict(mask_and_scale=plain, decode_times=plain, decode_timedelta=plain)


class DatasetOutput:
    """Args:
        sizes: of all of the result's dimensions.
        lengths: those of a block, along the dimensions that the blocks divide.
        samples: an xarray.Variable with the dimensions and attributes of each variable that the blocks write.
        given: the variables that the script writes.
        coords: the names, among both, of the coordinates.
        chunks: exact lengths, which divide those of a block.
        keeps_packing: whether attributes such as `scale_factor` still hold for the cells.
    """

    def __init__(self, path: str | os.PathLike, grid: Grid, sizes: Lengths, lengths: Lengths,
                 samples: Mapping[Hashable, Any], given: Mapping[Hashable, Any], coords: Collection[Hashable],
                 attrs: Mapping[str, Any], chunks: Lengths, keeps_packing: bool = False) -> None:
        self._sizes, self._samples = sizes, dict(samples)
        self._numbers = {name: number for number, name in enumerate(samples)}
        self._chunks = {name: _chunk_of({dim: lengths.get(dim, sizes[dim]) for dim in sample.dims}, lengths, chunks)
                        for name, sample in samples.items()}
        auxiliary = {name: set(one.dims) for name, one in {**given, **samples}.items()
                     if name in coords and one.dims != (name,)}
        if stray := [str(name) for name, dims in auxiliary.items() if not any(
                dims <= set(one.dims) for other, one in samples.items() if other not in coords)]:
            attrs = {**attrs, "coordinates": " ".join(stray)}
        self.file = _engine.Field(_outputs.absolute(path), grid._decomposition, [], _outputs.engine_attributes(attrs))
        for dim, length in sizes.items():
            self.file.dimension(str(dim), length)
        for name, sample in samples.items():
            own = _attributes_of(name, sample, keeps_packing)
            if name not in coords and (
                    listed := [str(other) for other, dims in auxiliary.items() if dims <= set(sample.dims)]):
                own["coordinates"] = " ".join(listed)
            self.file.shaped_variable(str(name), list(map(str, sample.dims)), list(self._chunks[name].values()),
                                      _outputs.engine_attributes(own))
        _outputs.add_coordinates(self.file, given)

    def chunks_of(self, name: Hashable, box: Box, cells: np.ndarray) -> Iterator[tuple]:
        """What the engine's `write_chunks` takes. `cells` lie in `box` along the dimensions that the blocks divide."""
        chunk, dtype = self._chunks[name], self._samples[name].dtype
        if dtype.kind in "mM":
            cells = cells.astype(dtype).view("i8")
        elif cells.dtype != (stored := np.dtype("f4") if dtype == np.float16 else dtype):
            # The type may follow the values, as that of xarray's quantile does in a field with land.
            if cells.dtype.kind not in "biuf" + dtype.kind or not _fields.can_hold(stored, cells):
                raise BadInput(f"{name} holds {dtype} in the trial, but {cells.dtype} in a block: convert it to one "
                               "type with .astype")
            cells = cells.astype(stored)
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
