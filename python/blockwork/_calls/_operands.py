"""The fields of `apply`: reads a box of each with its halo, and makes xarray's objects of that."""

import dataclasses
import functools
import itertools
import math
from collections.abc import Hashable, Mapping, Sequence
from typing import Any

import numpy as np

from .._errors import BadInput
from .._fingerprint._digest import digest_of, without_remarks
from .._reading._lazy import sharing_reads
from .._reading._north_fold import Fold, Words
from .._writing._dataset_output import Box
from ._dataset_call import UnbroadcastFields, identity_of, is_large_coordinate, is_real, slices_in

Key = tuple[int, Hashable]  # the number of a field, and the name of a variable in it
LONE = "<the DataArray>"  # the name of a DataArray's own variable


@dataclasses.dataclass
class Cutout:
    """The cells in a box, which includes the halo. The function is only ever given copies of them."""

    box: Box
    arrays: dict[Key, np.ndarray]


class Operands:
    """Raises BadInput unless the fields match. `dims` must be among those that blocks can divide.

    Attributes:
        fields: the variables of numbers, and the grid. A dimension that the grid lacks is never divided.
        sources: the variables that are read a box at a time.
        depth, periodic: the caller sets them.
        derived: coordinates that the function makes from the input's, and that count as the input's own.
    """

    def __init__(self, given: Sequence[Any], dims: Sequence[Hashable]) -> None:
        self.depth: dict[Hashable, int] = {}
        self.periodic: list[Hashable] = []
        self.derived: dict[Hashable, Any] = {}
        self._folds: dict[Key, Fold] = {}  # of the sources whose halos go on across one
        self._row_sums: dict[Hashable, int] = {}  # the least of those along each dimension
        # As arrays of float64, these would widen a field of float32.
        self._numbers = {number: field for number, field in enumerate(given) if isinstance(field, (int, float))}
        named: dict[str, Any] = {}
        for number, field in enumerate(given, 1):
            if hasattr(field, "data_vars"):
                named |= {f"{name} of field {number}": one for name, one in field.data_vars.items() if is_real(one)}
            else:
                named[f"field {number}"] = field
        if not named:
            raise BadInput("the fields have no variable of real numbers")
        self.fields = UnbroadcastFields(named, not any(hasattr(field, "data_vars") for field in given), dims)
        self._given = [self.fields.get(f"field {number}", field) for number, field in enumerate(given, 1)]
        self.sizes = {dim: length for field in self._given for dim, length in field.sizes.items()}
        self.sources: dict[Key, Any] = {}
        self.frames = [self._take_apart(number, field) for number, field in enumerate(self._given)]
        # Zarr may list a store's arrays in another order on each machine.
        self.sources = {key: self.sources[key] for key in sorted(self.sources, key=str)}
        self.fields.reader.together = list(self.sources.values())
        self.fields.reader.files.add(self.fields.reader.together)

    def _take_apart(self, number: int, field: Any) -> Any:
        """Returns the field's frame: a Dataset of its small coordinates, in memory."""
        import xarray

        variables = dict(field.data_vars) if hasattr(field, "data_vars") else {LONE: field}
        self.sources |= {(number, name): variable for name, variable in variables.items()}
        if not hasattr(field, "coords"):
            return xarray.Dataset()
        large = {name: one for name, one in field.coords.items() if is_large_coordinate(one)}
        self.sources |= {(number, name): variable for name, variable in large.items()}
        return self.fields.in_memory(field.coords.to_dataset().drop_vars(list(large)))

    def follow_folds(self, fold: Words, periodic: Sequence[Hashable]) -> None:
        """Once `depth` is set. The arguments are those of `apply`."""
        coords = [key for key in self.sources if key[1] in getattr(self._given[key[0]], "coords", ())]
        data = [(number, name) for number, field in enumerate(self._given)
                for name in getattr(field, "data_vars", [LONE])]
        named = {f"{'' if name == LONE else f'{name} of '}field {number + 1}": self.sources[number, name]
                 for number, name in data}
        folds = self.fields.adjacency.folds_in_halos(named, fold, periodic, self.depth,
                                                     [self.sources[key] for key in coords])
        self._folds = {key: one for key, one in zip(data + coords, folds) if one}
        for one in self._folds.values():
            self._row_sums[one.y] = min(one.row_sum, self._row_sums.get(one.y, one.row_sum))

    def identity(self) -> str:
        """What the function sees besides the cells of the sources, and besides what the call's arguments show."""
        return digest_of([*(identity_of(frame.variables) for frame in self.frames),
                          *((key, without_remarks(one.attrs), repr(self._folds.get(key)))
                            for key, one in self.sources.items())])

    def with_halo(self, box: Box) -> Box:
        """It ends at the edges of the grid. Beyond a fold, all rows come again."""
        ends = self.sizes | {dim: row_sum + 1 for dim, row_sum in self._row_sums.items()}
        wide = {dim: range(along.start - self.depth.get(dim, 0), along.stop + self.depth.get(dim, 0))
                for dim, along in box.items()}
        return {dim: along if dim in self.periodic else range(max(along.start, 0), min(along.stop, ends[dim]))
                for dim, along in wide.items()}

    def read(self, box: Box) -> Cutout:
        """`box` includes the halo."""
        with sharing_reads():
            if all(along.start >= 0 and along.stop <= self.sizes[dim] for dim, along in box.items()):
                self.fields.reader.compute_together((one, _ranges_of(one, box)) for one in self.sources.values())
            return Cutout(box, {key: self.read_one(key, box) for key in self.sources})

    def read_one(self, key: Key, box: Box) -> np.ndarray:
        source = self.sources[key]
        read, ranges = functools.partial(self._read_around, source), _ranges_of(source, box)
        return self._folds[key].read(read, source.dims, ranges) if key in self._folds else read(ranges)

    def _read_around(self, source: Any, ranges: list[range]) -> np.ndarray:
        """A range that leaves the grid wraps around."""
        if all(along.start >= 0 and along.stop <= length for along, length in zip(ranges, source.shape)):
            return self.fields.read(source, ranges)
        images = list(itertools.product(*map(self._images, source.dims, ranges)))
        # A chunk may be dropped once its block has read its own cells, so the largest image is read last.
        # It also serves those that lie within it, as when a block spans a periodic dimension.
        images.sort(key=lambda image: math.prod(len(cells) for cells, _ in image))
        largest = [cells for cells, _ in images[-1]]
        parts = [None if all(outer.start <= cells.start and cells.stop <= outer.stop
                             for (cells, _), outer in zip(image, largest))
                 else self.fields.read(source, [cells for cells, _ in image]) for image in images]
        main = self.fields.read(source, largest)
        shape = list(map(len, ranges))
        array = np.empty(shape, main.dtype)
        for image, part in zip(images, parts):
            within = tuple(slice(cells.start - outer.start, cells.stop - outer.start)
                           for (cells, _), outer in zip(image, largest))
            array[tuple(place for _, place in image)] = main[within] if part is None else part
        return array

    def _images(self, dim: Hashable, along: range) -> list[tuple[range, slice]]:
        """For each time that `along` wraps around: the cells of the grid, and their place in `along`."""
        length = self.sizes[dim]
        shifts = range(along.start // length * length, along.stop, length)
        return [(cells, slice(cells.start + shift - along.start, cells.stop + shift - along.start)) for shift in shifts
                for cells in [range(max(along.start - shift, 0), min(along.stop - shift, length))]]

    def copies(self, cutout: Cutout, box: Box) -> dict[Key, np.ndarray]:
        return {key: np.array(array[slices_in(cutout.box, box, self.sources[key].dims)], order="C")
                for key, array in cutout.arrays.items()}

    def labelled(self, arrays: Mapping[Key, np.ndarray], box: Box, labels: str) -> list[Any]:
        """A DataArray or a Dataset for each field.

        Past the ends of a periodic dimension, an evenly spaced coordinate is "continued", so that derivatives are
        right. To see whether that matters, `labels` may also be each cell's "own", or all be "turned" once around.
        Those are in doubles, lest the turn round them, and "unturned" gives their like for comparison.
        """
        import xarray

        objects = []
        for number, field in enumerate(self._given):
            if number in self._numbers:
                objects.append(self._numbers[number])
                continue
            own = {name: xarray.Variable(source.dims, arrays[owner, name], source.attrs)
                   for (owner, name), source in self.sources.items() if owner == number}
            frame = self._frame_in(self.frames[number], box, labels)
            if large := {name: own.pop(name) for name in list(own) if name in getattr(field, "coords", ())}:
                frame = frame.assign_coords(large)
            objects.append(xarray.DataArray(own[LONE], frame.coords, name=field.name, attrs=field.attrs) if LONE in own
                           else xarray.Dataset({name: own[name] for name in field}, frame.coords, field.attrs))
        return objects

    def _frame_in(self, frame: Any, box: Box, labels: str) -> Any:
        wrapped = {dim: np.array(along) for dim, along in box.items()
                   if dim in frame.dims and (along.start < 0 or along.stop > self.sizes[dim])}
        folded = {dim: wrapped.pop(dim) for dim in self._row_sums if dim in wrapped}
        picks: dict[Hashable, Any] = {dim: slice(along.start, along.stop) for dim, along in box.items()}
        picks |= {dim: positions % self.sizes[dim] for dim, positions in wrapped.items()}
        picks |= {dim: np.where(rows < self.sizes[dim], rows, self._row_sums[dim] - rows)
                  for dim, rows in folded.items()}
        cut = frame.isel(picks, missing_dims="ignore").copy(deep=True)
        for dim, rows in folded.items():
            for name in {dim, self.fields.adjacency.axes[dim].coordinate}.intersection(frame.variables):
                if frame[name].dtype.kind in "iuf":
                    cut = cut.assign_coords({name: (dim, _continued(frame[name].values, rows), frame[name].attrs)})
        for dim, positions in wrapped.items() if labels != "own" else ():
            for name in {dim, self.fields.adjacency.axes[dim].coordinate}.intersection(frame.variables):
                if (period := _period_of(frame[name].values)) is not None:
                    own, turns = cut.variables[name], positions // self.sizes[dim] + (labels == "turned")
                    dtype = "i8" if own.dtype.kind in "iu" else own.dtype if labels == "continued" else "f8"
                    values = own.values.astype(dtype) + (turns * period).astype(dtype)
                    cut = cut.assign_coords({name: (dim, values, own.attrs)})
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


def _ranges_of(source: Any, box: Box) -> list[range]:
    return [box.get(dim, range(length)) for dim, length in zip(source.dims, source.shape)]


def _continued(labels: np.ndarray, positions: np.ndarray) -> np.ndarray:
    """Past their end they go on by their last step."""
    labels = labels.astype("i8") if labels.dtype.kind in "iu" else labels
    inside = np.minimum(positions, len(labels) - 1)
    return labels[inside] + ((positions - inside) * (labels[-1] - labels[-2])).astype(labels.dtype)


def _period_of(labels: np.ndarray) -> Any:
    if labels.dtype.kind not in "iuf" or len(labels) < 2:
        return None
    step = (float(labels[-1]) - float(labels[0])) / (len(labels) - 1)
    return step * len(labels) if np.allclose(np.diff(labels.astype(float)), step, rtol=1e-2, atol=0) else None
