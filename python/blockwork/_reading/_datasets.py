"""NetCDF files and Zarr stores, opened by the library's own reader."""

import contextlib
import functools
import glob
import operator
import os
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any, overload

import numpy as np

from .. import _engine
from .._fingerprint import _identity
from .._launching._recipes import remade
from .._errors import BadInput
from ._packing import IN_STORED_UNITS, PACKING

Paths = str | os.PathLike | Iterable[str | os.PathLike]
Selection = Sequence[int | range | None]
"""For each axis, an index, which drops it, or a range with a step of 1. None inserts a new axis."""


def selection_of(key: Any, shape: Sequence[int]) -> Selection:
    """What an index in NumPy's style picks. Raises IndexError unless that is a box."""
    items = list(key) if isinstance(key, tuple) else [key]
    whole = [slice(None)] * (len(shape) - sum(item is not None and item is not ... for item in items))
    rest = next((i for i, item in enumerate(items) if item is ...), len(items))
    items[rest:rest + 1] = whole
    if sum(item is not None for item in items) != len(shape):
        raise IndexError(f"too many indices for a variable of shape {tuple(shape)}")
    lengths = iter(shape)
    selection = []
    for item in items:
        if isinstance(item, (bool, np.bool_)) or not (
                item is None or isinstance(item, (slice, int, np.integer))):
            raise IndexError(f"a variable takes integers and slices, not {type(item).__name__}")
        picked = None if item is None else range(next(lengths))[item]
        if isinstance(picked, range) and picked.step != 1 and len(picked) > 1:
            raise IndexError("a variable takes no steps: read it first, or open it with xarray")
        selection.append(range(picked.start, picked.start + len(picked))
                         if isinstance(picked, range) and picked else
                         range(0) if isinstance(picked, range) else picked)
    return selection


def selected(raw: Any, selection: Selection) -> Any:
    """A view of one of the engine's variables. It keeps one axis if all are dropped."""
    old = [item for item in selection if item is not None]
    ranges = [item if isinstance(item, range) else range(item, item + 1) for item in old]
    view = raw.slice([along.start for along in ranges], [along.stop for along in ranges])
    positions = iter(range(len(old)))
    axes = [(-1 if item is None else next(positions), item) for item in selection]
    return view.with_axes([axis for axis, item in axes if not isinstance(item, int)] or [-1])


def _attributes(raw: Any) -> dict[str, Any]:
    def value_of(kind: str, value: Any) -> Any:
        if kind == "text":
            return value
        numbers = np.array(value).astype(kind)
        return numbers[0] if len(numbers) == 1 else numbers

    return {name: value_of(*found) for name, found in raw.attributes().items() if found[0] != "other"}


class Variable:
    """An array of numbers in files, which is read only when it is asked for. See `open`.

    Its values are unpacked by `scale_factor` and `add_offset`, and are NaN where they are missing.
    Indexing with integers and slices gives another such view. `block.read(variable)` reads a block's
    part, and `variable.values` all of it.
    """

    def __init__(self, raw: Any, dims: Sequence[str], dtype: Any = None, selections: tuple = (),
                 labels: Mapping[str, Callable[[], Any]] | None = None) -> None:
        self._raw = raw
        self._labels = labels or {}  # for each dimension that is whole, what reads its coordinate
        self._selections = selections  # those that led to it, for a job's fingerprint
        self.name: str = raw.name()
        self.dims: tuple[str, ...] = tuple(dims)
        self.shape: tuple[int, ...] = tuple(raw.shape()[:len(dims)])
        self.dtype = np.dtype(dtype or (np.float32 if raw.fits_float() else np.float64))
        """By default float32 where that holds the stored type of every file, and else float64."""
        stored = "u" + raw.type() if raw.is_marked_unsigned() else raw.type()
        if self.dtype not in (np.float32, np.float64, raw.type(), stored):
            raise BadInput(f"{self.name} can be read as float32, float64 or its stored {stored}, "
                           f"and not as {self.dtype}")
        if self.dtype.kind != "f":
            raw.check_stored_alike()

    def __repr__(self) -> str:
        return f"<blockwork.Variable {self.name} {self.sizes} {self.dtype}>"

    @property
    def ndim(self) -> int:
        return len(self.dims)

    @property
    def sizes(self) -> dict[str, int]:
        return dict(zip(self.dims, self.shape))

    @property
    def attrs(self) -> dict[str, Any]:
        """As the first of its files has them. Unless it is read as integers, those that describe the stored numbers
        are left out, since they would make a reader unpack or mask a copy of the values again."""
        attrs = _attributes(self._raw)
        if self.dtype.kind != "f":
            return attrs
        return {name: value for name, value in attrs.items() if name not in (*PACKING, *IN_STORED_UNITS)}

    @property
    def values(self) -> np.ndarray:
        """Reads all of it."""
        array = np.empty(self._raw.shape(), self.dtype)
        self._read_into(array, [0] * array.ndim, [0] * array.ndim, array.shape)
        return array.reshape(self.shape)

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> np.ndarray:
        return np.asarray(self.values, dtype)

    @remade
    def astype(self, dtype: Any) -> "Variable":
        """A view as float32 or float64; or as the stored type of integers, which is not unpacked."""
        return Variable(self._raw, self.dims, dtype, self._selections, self._labels)

    @remade
    def __getitem__(self, key: Any) -> "Variable":
        selection = selection_of(key, self.shape)
        names = iter(self.dims)
        dims = [("" if item is None else next(names), item) for item in selection]
        raw = selected(self._raw, selection if self.dims else [0, *selection])
        labels = {name: self._labels[name] for name, item in dims
                  if name in self._labels and item == range(self.sizes[name])}
        return Variable(raw, [name for name, item in dims if not isinstance(item, int)], self.dtype,
                        (*self._selections, selection), labels)

    def isel(self, **indices: int | slice) -> "Variable":
        """Indexes by the names of dimensions, as in `sst.isel(depth=0, time=slice(0, 30))`."""
        if unknown := indices.keys() - set(self.dims):
            raise BadInput(f"{self.name} has no dimension {unknown.pop()!r}; it has {self.dims}")
        return self[tuple(indices.get(name, slice(None)) for name in self.dims)]

    def _transposed(self, order: Sequence[int]) -> "Variable":
        if list(order) == sorted(order):
            return self
        return Variable(self._raw.with_axes(order), [self.dims[axis] for axis in order], self.dtype, self._selections)

    def _read_into(self, array: np.ndarray, first: Sequence[int], lower: Sequence[int],
                   upper: Sequence[int]) -> None:
        read = self._raw.read_unpacked if self.dtype.kind == "f" else self._raw.read_stored
        read(array, first, lower, upper)


class Dataset(Mapping[str, Variable]):
    """The variables of some files, by name. See `open`."""

    # `ignore_dates` is off because dates show a missing or misplaced file; see JoinOptions in io/series.hpp
    # and journal/joining-files.md. ModelOptions in grids/model_grid.hpp says why the other two are off.
    @remade
    def __init__(self, paths: Paths, *, ignore_dates: bool = False, ignore_valid_range: bool = False,
                 apply_valid_range: bool = False) -> None:
        self.paths: list[str] = expanded_paths(paths)
        self._raw = open_in_engine(self.paths, ignore_valid_range, apply_valid_range)
        # Only this option gives other values than a job without it has read, so fingerprints need no other.
        self._choices = ("ignore_valid_range",) if ignore_valid_range else ()
        self._variable = functools.cache(lambda name, raw=self._raw: raw.variable(name, bool(ignore_dates)))

    def __repr__(self) -> str:
        return f"<blockwork.Dataset of {len(self.paths)} files: {', '.join(self)}>"

    @property
    def attrs(self) -> dict[str, Any]:
        """Those of the first file."""
        return _attributes(self._raw.files()[0])

    def __iter__(self) -> Iterator[str]:
        return iter(self._raw.variable_names())

    def __len__(self) -> int:
        return len(self._raw.variable_names())

    def __contains__(self, name: object) -> bool:
        return name in self._raw.variable_names()

    @remade
    def __getitem__(self, name: str) -> Variable:
        """Joined along time over the files that have it. Raises BadInput if there is none, or they do not fit."""
        variable = _whole(self._variable(name), self._choices)
        variable._labels = {dim: functools.partial(_labels_of, self._raw, name, dim) for dim in variable.dims}
        return variable

    def _origin(self) -> list[Any]:
        """What a digest knows its files by."""
        def of(file: Any) -> list[tuple[str, int, int]]:
            with contextlib.suppress(BadInput, IndexError):  # it begins with a variable of text, or has none
                return _identity.origin(file.variable(file.first_name()).files(), file.first_name())
            return _identity.origin([(file.path(), 0, 0)])

        return [*(one for file in self._raw.files() for one in of(file)), *self._choices]

    def get(self, name: str, default: Any = None) -> Any:
        return self[name] if name in self else default

    @remade
    def in_file(self, name: str, file: int = 0) -> Variable:
        """As one of the files has it: for a mask or a coordinate, which every file repeats."""
        return _whole(self._raw.files()[operator.index(file)].variable(name), self._choices)


def _labels_of(dataset: Any, name: str, dim: str) -> np.ndarray | None:
    """The coordinate of one of a variable's dimensions, if it has one. Dates are text."""
    file = dataset.first_with(name)
    with contextlib.suppress(BadInput):
        axis = _whole(file.variable(dim))
        if axis.dims == (dim,):
            return np.array(dataset.joined_times(name, dim)) if file.is_time(dim) else axis.values
    return None


def exact_dates(variable: Variable, dim: Any) -> Any:
    """Those of a dimension whose labels are dates, as an index of xarray's. None if it cannot decode them."""
    import xarray

    dataset, name, _ = variable._labels[dim].args
    axes = []
    for file in dataset.files():
        with contextlib.suppress(BadInput):  # the variable is joined over the files that have it
            file.variable(name)
            axes.append(_whole(file.variable(dim)))
    with contextlib.suppress(ImportError, OverflowError, TypeError, ValueError), warnings.catch_warnings():
        warnings.simplefilter("ignore")
        parts = [xarray.decode_cf(xarray.Dataset(coords={dim: (dim, axis.values, axis.attrs)})) for axis in axes]
        return xarray.concat(parts, dim).indexes[dim]
    return None


def open_in_engine(paths: Sequence[str], ignore_valid_range: bool, apply_valid_range: bool) -> Any:
    if ignore_valid_range and apply_valid_range:
        raise BadInput("give `ignore_valid_range` or `apply_valid_range`, and not both")
    if ignore_valid_range:
        return _engine.Dataset.ignoring_valid_range(paths)
    return _engine.Dataset.applying_valid_range(paths) if apply_valid_range else _engine.Dataset(paths)


def _whole(raw: Any, choices: tuple = ()) -> Variable:
    dims = raw.dimensions()
    return Variable(raw, [] if dims == [""] else dims, selections=choices)


class Names(list[str]):
    """Paths that are no patterns, whatever letters they have. The matches of a pattern are such."""


def _local_matches(path: str | os.PathLike) -> list[str]:
    """Only what was given can be a pattern, and not the name of the working or the home directory."""
    given = os.fspath(path)
    if _identity.is_url(given) or not glob.has_magic(given) or os.path.exists(os.path.expanduser(given)):
        return [given]
    first, slash, rest = given.partition("/")
    if (home := os.path.expanduser(first)) != first:
        given = glob.escape(home) + slash + rest
    matches: list[str] = _engine.expand_arguments([os.path.join(".", given)])  # so that a leading @ names no list
    return matches


def expanded_paths(paths: Paths, *, in_lists_too: bool = False) -> list[str]:
    """A lone string may be a pattern, and so may any URL. The engine takes what this returns for names."""
    if isinstance(paths, Names):
        expanded = list(map(_identity.absolute, paths))
    else:
        listed = [paths] if isinstance(paths, (str, os.PathLike)) else paths
        if in_lists_too or isinstance(paths, str):
            listed = [match for path in listed for match in _local_matches(path)]
        expanded = _engine.expand_urls(list(map(_identity.absolute, listed)))
    _engine.note_read_by_program(list(map(os.fsencode, expanded)))
    return expanded


@overload
def open(paths: Paths, *, ignore_dates: bool = False, ignore_valid_range: bool = False,
         apply_valid_range: bool = False) -> Dataset: ...


@overload
def open(paths: Paths, name: str, *, ignore_dates: bool = False, ignore_valid_range: bool = False,
         apply_valid_range: bool = False) -> Variable: ...


def open(paths: Paths, name: str | None = None, *, ignore_dates: bool = False, ignore_valid_range: bool = False,
         apply_valid_range: bool = False) -> Dataset | Variable:
    """Opens NetCDF files or Zarr stores, and reads only their headers.

        sst = bw.open("sst-*.nc", "sst")
        job = bw.Job.like(sst, ghost={"lat": 1, "lon": 1}, periodic="lon")
        job.load(sst)

    Args:
        paths: a path, a pattern, or several paths. Files are joined along time in this order, and
            one without a time axis is one snapshot.
        name: the variable to return. Without it, the result is the whole `Dataset`.
        ignore_dates: take the snapshots as given, although their dates fall or repeat, as those of
            an ensemble's members do.
        ignore_valid_range: use the values outside a variable's `valid_range`, `valid_min` or `valid_max`.
        apply_valid_range: take those as missing. With neither, reading one raises BadInput, unless it is a fill
            or a missing value.

    Raises BadInput, which names the file, for one that is absent or damaged, or that contradicts an
    earlier one in its axes, coordinates, units or dates. Times are converted to the first file's units.
    """
    dataset = Dataset(paths, ignore_dates=ignore_dates, ignore_valid_range=ignore_valid_range,
                      apply_valid_range=apply_valid_range)
    return dataset if name is None else dataset[name]
