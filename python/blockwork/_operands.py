"""The fields of `apply`: reads a box of each with its halo, and makes xarray's objects of that."""

import contextlib
import dataclasses
import itertools
import math
from collections.abc import Hashable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from . import _fields, _sources
from ._errors import BadInput
from ._lazy import sharing_reads
from ._matching import MAX_DIMS, Fields

Box = Mapping[Hashable, range]  # the cells along each of the grid's dimensions
Key = tuple[int, Hashable]  # the number of a field, and the name of a variable in it
LONE = "<the DataArray>"  # the name of a DataArray's own variable


def slices_in(outer: Box, inner: Box, dims: Sequence[Hashable]) -> tuple[slice, ...]:
    """Picks `inner` out of an array that covers `outer`, and is whole along any other dimension."""
    return tuple(slice(inner[dim].start - outer[dim].start, inner[dim].stop - outer[dim].start) if dim in inner
                 else slice(None) for dim in dims)


@dataclasses.dataclass
class Cutout:
    """The cells in a box, which includes the halo. The function is only ever given copies of them."""

    box: Box
    arrays: dict[Key, np.ndarray]


def _is_real(variable: Any) -> bool:
    return isinstance(variable.dtype, np.dtype) and variable.dtype.kind in "biuf"


def is_large_coordinate(variable: Any) -> bool:
    """Such a one is read and written by the blocks. The script holds the others."""
    return variable.ndim > 1 and _is_real(variable)


class Operands:
    """Raises BadInput unless the fields match.

    With a `fill`, halos reach past the edges of the grid, and no coordinates are read. Without, they stop there.

    Attributes:
        fields: the variables of numbers, and the grid. A dimension that the grid lacks is never divided.
        sources: the variables that are read a box at a time.
        depth, periodic: the caller sets them.
        derived: coordinates that the function makes from the input's, and that count as the input's own.
    """

    def __init__(self, given: Sequence[Any], fill: Any = None) -> None:
        self._fill = fill
        self.depth: dict[Hashable, int] = {}
        self.periodic: list[Hashable] = []
        self.derived: dict[Hashable, Any] = {}
        # As arrays of float64, these would widen a field of float32.
        self._numbers = {number: field for number, field in enumerate(given) if isinstance(field, (int, float))}
        named = {}
        for number, field in enumerate(given, 1):
            if hasattr(field, "data_vars") and fill is None:
                named |= {f"{name} of field {number}": one for name, one in field.data_vars.items() if _is_real(one)}
            else:
                named[f"field {number}"] = field
        if not named:
            raise BadInput("the fields have no variable of real numbers")
        self.fields = Fields(named, None if fill is not None else self._dims_of_grid(given, list(named.values())))
        self._given = [self.fields.get(f"field {number}", field) for number, field in enumerate(given, 1)]
        self.sizes = {dim: length for field in self._given for dim, length in field.sizes.items()}
        self.sources: dict[Key, Any] = {}
        self.frames = [self._take_apart(number, field) for number, field in enumerate(self._given)]
        self.fields.reader.look_at(list(self.sources.values()))

    @staticmethod
    def _dims_of_grid(given: Sequence[Any], variables: list[Any]) -> Sequence[Hashable] | None:
        """Those of the largest variable, unless the fields make an outer product, as two coordinates do."""
        named = [one for one in variables if getattr(one, "dims", None)]
        largest = max(named, key=lambda one: math.prod(one.shape)).dims if named else None
        is_product = any(set(one.dims).isdisjoint(largest) for one in named) and len(
            {dim for one in named for dim in one.dims}) <= MAX_DIMS
        return None if is_product and not any(hasattr(field, "data_vars") for field in given) else largest

    def _take_apart(self, number: int, field: Any) -> Any:
        """Returns the field's frame: a Dataset of its small coordinates, in memory."""
        import xarray

        variables = dict(field.data_vars) if hasattr(field, "data_vars") else {LONE: field}
        self.sources |= {(number, name): variable for name, variable in variables.items()}
        if self._fill is not None or not hasattr(field, "coords"):
            return xarray.Dataset()
        large = {name: one for name, one in field.coords.items() if is_large_coordinate(one)}
        self.sources |= {(number, name): variable for name, variable in large.items()}
        return field.coords.to_dataset().drop_vars(list(large)).compute()

    def identity(self) -> list[tuple]:
        """What the function sees besides values. Texts other than units are left out, since they may hold the time."""
        return [(key, {
            name: np.asarray(value).tolist() for name, value in getattr(one, "attrs", {}).items()
            if name == "units" or isinstance(value, (int, float, np.number, np.ndarray))})
            for key, one in [*enumerate(self._given), *self.sources.items()]]

    @contextlib.contextmanager
    def with_anniversary(self, dim: Hashable, position: int) -> Iterator[None]:
        """Dates that position four years after the one before it. Raises an exception unless `dim` has dates."""
        frames, labels = self.frames, self.variable_named(dim)[1]
        dates, before = labels.values.copy(), labels.to_index()[position - 1]
        dates[position] = before.replace(year=before.year + 4)
        self.frames = [frame.assign_coords({dim: (dim, dates, labels.attrs)}) if dim in frame.coords else frame
                       for frame in frames]
        try:
            yield
        finally:
            self.frames = frames

    def with_halo(self, box: Box) -> Box:
        wide = {dim: range(along.start - self.depth.get(dim, 0), along.stop + self.depth.get(dim, 0))
                for dim, along in box.items()} if self.depth else box
        if self._fill is not None or not self.depth:
            return wide
        return {dim: along if dim in self.periodic else range(max(along.start, 0), min(along.stop, self.sizes[dim]))
                for dim, along in wide.items()}

    def read(self, box: Box) -> Cutout:
        """`box` includes the halo."""
        with sharing_reads():
            return Cutout(box, {key: self.read_one(key, box) for key in self.sources})

    def read_one(self, key: Key, box: Box) -> np.ndarray:
        source = self.sources[key]
        ranges = [box.get(dim, range(length)) for dim, length in zip(source.dims, source.shape)]
        if all(along.start >= 0 and along.stop <= length for along, length in zip(ranges, source.shape)):
            return self._read_inside(source, ranges)
        images = list(itertools.product(*map(self._images, source.dims, ranges)))
        # A chunk may be dropped once its block has read its own cells, so the largest image is read last.
        # It also serves those that lie within it, as when a block spans a periodic dimension.
        images.sort(key=lambda image: math.prod(len(cells) for cells, _ in image))
        largest = [cells for cells, _ in images[-1]]
        parts = [None if all(outer.start <= cells.start and cells.stop <= outer.stop
                             for (cells, _), outer in zip(image, largest))
                 else self._read_inside(source, [cells for cells, _ in image]) for image in images]
        main = self._read_inside(source, largest)
        shape = list(map(len, ranges))
        array = np.empty(shape, main.dtype) if self._fill is None else np.full(shape, self._fill, main.dtype)
        for image, part in zip(images, parts):
            within = tuple(slice(cells.start - outer.start, cells.stop - outer.start)
                           for (cells, _), outer in zip(image, largest))
            array[tuple(place for _, place in image)] = main[within] if part is None else part
        return array

    def _images(self, dim: Hashable, along: range) -> list[tuple[range, slice]]:
        """For each time that `along` wraps around: the cells of the grid, and their place in `along`."""
        length = self.sizes[dim]
        shifts = range(along.start // length * length, along.stop, length) if dim in self.periodic else [0]
        return [(cells, slice(cells.start + shift - along.start, cells.stop + shift - along.start)) for shift in shifts
                for cells in [range(max(along.start - shift, 0), min(along.stop - shift, length))]]

    def _read_inside(self, source: Any, ranges: Sequence[range]) -> np.ndarray:
        cells = self.fields.reader.read_box(source, [one.start for one in ranges], [one.stop for one in ranges])
        if not _is_real(source):
            return cells
        dtype = _sources.type_of(source)
        can_hold = self._fill is None or _fields.can_hold(dtype, np.asarray(self._fill))
        return cells.astype(dtype if can_hold else float, copy=False)

    def copies(self, cutout: Cutout, box: Box) -> dict[Key, np.ndarray]:
        return {key: np.array(array[slices_in(cutout.box, box, self.sources[key].dims)], order="C")
                for key, array in cutout.arrays.items()}

    def labelled(self, arrays: Mapping[Key, np.ndarray], box: Box) -> list[Any]:
        """A DataArray or a Dataset for each field."""
        import xarray

        objects = []
        for number, field in enumerate(self._given):
            if number in self._numbers:
                objects.append(self._numbers[number])
                continue
            own = {name: xarray.Variable(source.dims, arrays[owner, name], source.attrs)
                   for (owner, name), source in self.sources.items() if owner == number}
            frame = self._frame_in(self.frames[number], box)
            if large := {name: own.pop(name) for name in list(own) if name in getattr(field, "coords", ())}:
                frame = frame.assign_coords(large)
            objects.append(xarray.DataArray(own[LONE], frame.coords, name=field.name, attrs=field.attrs) if LONE in own
                           else xarray.Dataset(own, frame.coords, field.attrs))
        return objects

    def _frame_in(self, frame: Any, box: Box) -> Any:
        """Past the end of a periodic dimension, an evenly spaced coordinate goes on, so that derivatives are right."""
        wrapped = {dim: np.array(along) for dim, along in box.items()
                   if dim in frame.dims and (along.start < 0 or along.stop > self.sizes[dim])}
        cut = frame.isel({dim: wrapped[dim] % self.sizes[dim] if dim in wrapped else slice(along.start, along.stop)
                          for dim, along in box.items() if dim in frame.dims}).copy(deep=True)
        for dim, positions in wrapped.items():
            if dim in frame.coords and (period := _period_of(frame[dim].values)) is not None:
                labels = cut.variables[dim]
                continued = labels.values + (positions // self.sizes[dim] * period).astype(labels.dtype)
                cut = cut.assign_coords({dim: (dim, continued, labels.attrs)})
        return cut

    def variable_named(self, name: Hashable) -> tuple[Key | None, Any]:
        """The input's variable, or None. The key is None unless it is one of the sources."""
        if name in self.derived:
            return None, self.derived[name]
        for number, frame in enumerate(self.frames):
            if name in frame.variables:
                return None, frame.variables[name]
            if (number, name) in self.sources and name != LONE:
                return (number, name), self.sources[number, name].variable
        return None, None


def _period_of(labels: np.ndarray) -> Any:
    if labels.dtype.kind not in "if" or len(labels) < 2:
        return None
    step = (float(labels[-1]) - float(labels[0])) / (len(labels) - 1)
    return step * len(labels) if np.allclose(np.diff(labels), step, rtol=1e-2, atol=0) else None
