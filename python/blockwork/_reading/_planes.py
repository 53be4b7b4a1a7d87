"""Asks the engine how a field's 2-D longitudes and latitudes lie: see include/blockwork/io/map_layout.hpp."""

import functools
import math
from collections.abc import Callable, Hashable, Sequence
from typing import Any

import numpy as np

from .. import _engine
from ._datasets import Variable
from ._description import header_of, times_of
from ._retries import repeated
from ._xarray import Files

_MAX_HELD_CELLS = 1 << 24  # of a map that is read at once. A larger one is read a line at a time.


def _values_of(part: Any) -> np.ndarray:
    cells = part.values if isinstance(part, Variable) else repeated(
        lambda: part.compute(scheduler="synchronous").values)
    return np.asarray(cells)


class Plane:
    """A longitude and a latitude on two dimensions. Both are variables of xarray, or of `bw.open`."""

    def __init__(self, names: tuple[Hashable, ...], maps: list[Any], identity: Hashable) -> None:
        self.names, self.dims, self._maps = names, tuple(maps[0].dims), maps
        self.identity = identity
        """Equal for the planes of two fields that share their maps."""
        self.sizes: dict[Hashable, int] = dict(maps[0].sizes)
        self._files: Callable[[], Files] | None = None  # see `read_without_keeping`
        self._layouts: dict[Hashable, Any] = {}

    def other_than(self, dim: Hashable) -> Hashable:
        return self.dims[1 - self.dims.index(dim)]

    def layout(self, x: Hashable) -> Any:
        """The engine's MapLayout, if rows run along the dimension `x`."""
        if x not in self._layouts:
            self._layouts[x] = self._read_layout(self.other_than(x), x)
        return self._layouts[x]

    def _read_whole(self, one: Any) -> np.ndarray:
        if self._files and not isinstance(one, Variable) and (view := self._files().selections_in(one)[0]):
            return view.read([0] * one.ndim, one.shape)
        return _values_of(one)

    def _read_layout(self, y: Hashable, x: Hashable) -> Any:
        held = list(map(self._read_whole, self._maps)) if math.prod(self.sizes.values()) <= _MAX_HELD_CELLS else None

        def part_of(number: int, box: dict[Hashable, slice]) -> np.ndarray:
            whole = self._maps[number]
            key = tuple(box[dim] for dim in whole.dims)
            cells = held[number][key] if held else _values_of(whole[key])
            return np.ascontiguousarray(cells if whole.dims[1] == x else cells.T, float)

        return _engine.layout_of_maps(self.sizes[y], self.sizes[x], lambda south, north, west, east: [
            part_of(number, {y: slice(south, north), x: slice(west, east)}) for number in (0, 1)])


def read_without_keeping(planes: Sequence[Plane]) -> None:
    """Lets the engine read their maps. Read through xarray, those would stay in HDF5's cache for each open file."""
    files = functools.cache(functools.partial(Files.of_local_netcdf, [one for plane in planes for one in plane._maps]))
    for plane in planes:
        plane._files = files


def planes_of(field: Any) -> list[Plane]:
    """One for each pair of maps that may be the field's own. It reads none of their cells."""
    if isinstance(field, Variable):
        return [Plane((x.name(), y.name()), [Variable(one, dims) for one in (x, y)], (id(field), x.name()))
                for x, y, dims in _engine.maps_in_file_of(field._raw)]
    coords = getattr(getattr(field, "coords", None), "variables", {})
    maps = {}
    for name, one in coords.items():
        if one.ndim >= 2 and one.dtype.kind in "fiu" and one.size > 0:
            axes = [dim for dim in one.dims if dim not in times_of(field)][-2:]  # `open_mfdataset` may repeat a map
            if len(axes) == 2 and min(map(one.sizes.get, axes)) >= 2:
                maps[str(name)] = name, one[{dim: 0 for dim in one.dims if dim not in axes}]
    if not maps:
        return []
    named = {"coordinates": str((field.encoding | field.attrs).get("coordinates"))}
    own = _engine.Header("", list(map(str, field.dims)), list(field.shape), True, named)
    planes = []
    for pair in _engine.maps_among(own, [header_of(one, text) for text, (_, one) in maps.items()]):
        names = tuple(maps[text][0] for text in pair)
        identity = tuple((name, coords[name].dims, id(coords[name]._data)) for name in names)
        planes.append(Plane(names, [maps[text][1] for text in pair], identity))
    return planes
