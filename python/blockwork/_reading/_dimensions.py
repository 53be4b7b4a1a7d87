"""Matches the dimensions of variables to the axes of a job's grid, by name."""

import contextlib
import datetime
import posixpath
from collections.abc import Callable, Container, Hashable, Iterable, Mapping, Sequence
from typing import Any

import numpy as np

from ._datasets import Variable, exact_dates
from .._errors import BadInput
from .._plans._fields import unmasked

_REORDERED = ("two variables have the same {} in different orders: call v.reindex_like(u) or v.sortby(...) "
              "before the job")


def names_of(source: Any) -> tuple[Hashable, ...] | None:
    """The dimensions of an array of xarray, netCDF4 or Zarr, if it names them all."""
    if hasattr(source, "metadata"):  # version 3 of Zarr has names, and xarray adds them to version 2
        names = (getattr(source.metadata, "dimension_names", None)
                 or getattr(source, "attrs", {}).get("_ARRAY_DIMENSIONS"))
    elif type(source).__module__.startswith("netCDF4"):
        names = source.dimensions
    else:
        names = getattr(source, "dims", None)
    return tuple(names) if isinstance(names, (tuple, list)) and None not in names else None


def labels_of(field: Any, dim: Hashable) -> Any:
    """None if it has no coordinate there. A variable of `bw.open` has none along a dimension that was cut."""
    if not isinstance(field, Variable):
        return field.indexes[dim] if dim in getattr(field, "xindexes", ()) else None
    labels = field._labels[dim]() if dim in field._labels else None
    return labels if labels is not None and len(labels) == field.sizes[dim] else None


def stored_labels(array: Any, dim: str) -> np.ndarray | None:
    """The numbers that the file of a variable of netCDF4 or Zarr has as its coordinate there, if any."""
    if type(array).__module__.startswith("zarr"):
        import zarr

        try:
            axis = zarr.open_array(array.store, path=posixpath.join(posixpath.dirname(array.path), dim), mode="r")
        except (FileNotFoundError, ValueError):
            return None
    else:
        axis = array.group().variables.get(dim) if hasattr(type(array), "group") else None
    return unmasked(axis[:]) if names_of(axis) == (dim,) and np.dtype(axis.dtype).kind in "fiu" else None


def is_same_coordinate(a: Any, b: Any) -> bool:
    """One file may hold a coordinate as float32, and another as float64."""
    if hasattr(a, "equals") and hasattr(b, "equals"):
        if a.equals(b):
            return True
    elif "U" in (a.dtype.kind, b.dtype.kind):  # the dates of `bw.open`, which are to the second
        text, dates = (a, b) if a.dtype.kind == "U" else (b, a)
        if hasattr(dates, "strftime") and len(text) == len(dates) > 0:  # it rounds a half away from a file's epoch
            down = _written_as(text, dates - datetime.timedelta(microseconds=1))
            if all(label in either for label, *either in zip(text, _written_as(text, dates), down)):
                return True
        a, b = (one.round("s").strftime("%Y-%m-%dT%H:%M:%S") if hasattr(one, "strftime") else one for one in (a, b))
        return np.asarray(a).dtype.kind in "fiu" or np.asarray(b).dtype.kind in "fiu" or list(a) == list(b)
    elif b.dtype.kind not in "fiu" or a.dtype.kind not in "fiu" or np.array_equal(a, b, equal_nan=True):
        return True
    a, b = np.asarray(a), np.asarray(b)
    if {a.dtype.name, b.dtype.name} != {"float32", "float64"}:
        return False
    return np.array_equal(a.astype("f4"), b.astype("f4"), equal_nan=True)


def is_reordered(a: Any, b: Any) -> bool:
    """Other values may be meant, such as a later day. The same in another order hardly are."""
    if len(a) != len(b) or is_same_coordinate(a, b):
        return False
    if is_same_coordinate(*(one.sort_values() if hasattr(one, "sort_values") else np.sort(one) for one in (a, b))):
        return True
    if a.dtype.kind not in "fiu" or b.dtype.kind not in "fiu" or len(a) < 2:
        return False
    a, b = np.asarray(a, float), np.asarray(b, float)  # reversed, and rounded differently or staggered
    return bool((np.diff(a) * np.diff(b) < 0).all() and abs(a - b[::-1]).max() <= 0.6 * abs(np.diff(a)).max())


def _written_as(labels: Any, own: Any) -> Any:
    """`bw.open` has its dates as text, which pandas can match only to those of the standard calendar."""
    is_dates = labels.dtype.kind == "U" and hasattr(own, "strftime") and len(own) > 0
    # It rounds a half up, and `round` to an even second.
    return (own + datetime.timedelta(seconds=0.5)).strftime("%Y-%m-%dT%H:%M:%S") if is_dates else own


def _runs_against(labels: Any, part: Any) -> bool:
    """Whether a block's coordinate holds some of the grid's labels, but in another order."""
    import pandas

    dates, text = part, _written_as(labels, part)
    labels, part = (one if isinstance(one, pandas.Index) else pandas.Index(one) for one in (labels, text))
    shares_seconds = text is not dates and dates.is_unique and not part.is_unique
    if shares_seconds and labels.is_monotonic_increasing and part.isin(labels).all():
        return not dates.is_monotonic_increasing  # the text does not show their order within a second
    return labels.nlevels == part.nlevels and is_reordered(labels[labels.isin(part)], part)


def _labels_key(source: Any, name: Hashable) -> Any:
    """Equal for the variables of `bw.open` whose coordinate is one, which takes time to read. None for others."""
    read = source._labels.get(name) if isinstance(source, Variable) else None
    return read and (id(read.args[0]), *read.args[1:])


def _is_array(value: Any) -> bool:
    package = str(type(value).__module__).partition(".")[0]
    return isinstance(value, Variable) or (package in ("netCDF4", "xarray", "zarr") and hasattr(type(value), "shape"))


def joined_lessons(earlier: tuple[dict, dict], later: tuple[dict, dict]) -> tuple[dict, dict]:
    """Combines what two workers have learned; see `Dimensions.lessons`. Raises BadInput if they disagree."""
    if any(earlier[0].get(name, axis) != axis for name, axis in later[0].items()):
        raise BadInput("blocks began with variables whose dimensions are in different orders, so some have transposed "
                       "the grid: name its axes, as in bw.Job(..., dims=('y', 'x'))")
    for name in earlier[1].keys() & later[1].keys():
        if is_reordered(earlier[1][name], later[1][name]):
            raise BadInput(_REORDERED.format(name))
    return later[0] | earlier[0], later[1] | earlier[1]


class Dimensions:
    """The axis of the grid for which each name stands.

    Several names may stand for one axis, as "x" and "x_face" do on a staggered grid. The dimensions
    of a variable whose names are new fill, in order, the axes that its known names leave free.
    """

    def __init__(self, cells: tuple[int, ...], names: Sequence[Hashable] = ()) -> None:
        if names and not len(names) == len(set(names)) == len(cells):
            raise BadInput(f"dims needs a different name for each of the {len(cells)} axes, and "
                           f"not {tuple(names)}")
        self._cells = cells
        self.declared = tuple(names)
        self.axis_of: dict[Hashable, int] = {name: axis for axis, name in enumerate(names)}
        self._labelled: dict[Hashable, Any] = {}  # for each name, the first variable that had a coordinate
        self._read_labels: dict[Any, tuple[Any, Any]] = {}  # holds the variable, so that its key is not reused
        self._presumed: set[Hashable] = set()  # those of `_labelled` whose variable may never be read
        self._unchecked: list[Any] = []
        self._names_checked = 0  # how many of `_labelled` there were when those last passed
        self.template: Any = None  # that of `Job.like`

    def names(self) -> list[Hashable]:
        """For each axis, the first name that is known for it, or one that is made up."""
        known = {axis: name for name, axis in reversed(self.axis_of.items())}
        return [known.get(axis, f"axis_{axis}") for axis in range(len(self._cells))]

    def with_coordinates(self) -> list[Any]:
        """The variables from which the grid has its coordinates."""
        return [self.template, *self._labelled.values()]

    def declare(self, source: Any) -> None:
        """Learns from an input of the job, if it is a variable that spans the grid.

        A dataset counts only if its variables agree. Otherwise the first one that is read decides.
        """
        variables = source.data_vars.values() if hasattr(source, "data_vars") else [source]
        spanning = [one for one in variables if names_of(one) and self.spans(one)]
        ordered = {self._names_on_grid(one) for one in spanning}
        if len(ordered) == len(set(map(frozenset, ordered))):
            for variable in spanning:
                self._learn(variable)

    def match(self, source: Any) -> list[int]:
        """The axes of `source` in the order of the grid's, and then any others. Learns its names.

        Raises ValueError if it does not span the grid.
        """
        names = names_of(source)
        if not self.spans(source):
            known = f" along {sorted(self.axis_of, key=self.axis_of.__getitem__)}"
            raise ValueError(f"the input has shape {source.shape}{f' along {names}' if names else ''}, "
                             f"but the grid {self._cells}{known if names and self.axis_of else ''}")
        if names:
            self._learn(source)
            self._check_labels(source)
            if self._names_checked < len(self._labelled):  # a worker may be the first to learn a coordinate
                for other in self._unchecked:
                    self._check_labels(other)
                self._names_checked = len(self._labelled)
        return self.order(source)

    def arranged(self, cells: Any) -> Any:
        """A block's DataArray with its axes in the grid's order, which arithmetic may have changed; or any other."""
        if not (hasattr(cells, "dims") and hasattr(cells, "transpose")) or len(cells.dims) != len(self._cells):
            return cells
        return cells.transpose(*self._names_on_grid(cells))

    def in_place(self, cells: Any, bounds: Callable[[], Sequence[slice]], like: Any = None) -> Any:
        """As `arranged`. If it has the coordinates of its block in another order, as after `sortby`, that is undone.

        They are those of `like`, or else those that the grid has learned.
        """
        cells = self.arranged(cells)
        if not getattr(cells, "xindexes", None) or len(cells.dims) != len(self._cells):
            return cells
        for axis, (name, along) in enumerate(zip(cells.dims, bounds())):
            source = like if like is not None else self._labelled.get(name, self.template)
            if name not in cells.xindexes or name not in (names_of(source) or ()):
                continue
            own, whole = cells.indexes[name], self._labels(source, name)
            if whole is None or len(whole) != self._cells[axis] or len(own) != len(whole[along]):
                continue
            own = _written_as(whole, own)
            if own.is_unique and not np.array_equal(own, whole[along]):
                places = own.get_indexer(whole[along])
                if np.array_equal(np.sort(places), np.arange(len(own))):
                    if like is None and name in self._presumed:
                        raise BadInput(_REORDERED.format(name))
                    cells = cells.isel({name: places})
        return cells

    def check_order(self, cells: Any, shape: Sequence[int], like: Any = None, ignored: Container[int] = ()) -> None:
        """Raises BadInput if a block's DataArray, once `arranged`, runs against `like`, or else against the grid.

        `shape` is the block's, without the ghosts, which may wrap around. `ignored` has numbers of axes.
        """
        for axis, (name, length) in enumerate(zip(getattr(cells, "dims", ()), shape)):
            source = self._labelled.get(name, self.template) if like is None else like
            if axis in ignored or length < 2 or source is None or (own := labels_of(cells, name)) is None:
                continue
            labels, ghosts = self._labels(source, name), (len(own) - length) // 2
            part = own[ghosts:ghosts + length]
            if labels is not None and _runs_against(self._finest(labels, source, name, part), part):
                raise BadInput(f"a block's DataArray has its {name} in another order than the grid, and cells are "
                               "matched by position: sort the field before the job, and not in a callback")

    def check_labels_at_run(self, source: Any) -> None:
        """For a variable that need not span the grid. The one that does may be declared later."""
        self._unchecked.append(source)

    def check_labels(self) -> None:
        """Raises BadInput if one of those has the grid's coordinates in another order."""
        labelled = dict.fromkeys(names_of(self.template) or (), self.template) | self._labelled
        for source in self._unchecked:
            try:
                self._check_labels(source, labelled)
            except ValueError as error:
                raise BadInput(str(error)) from None

    def lessons(self) -> tuple[dict, dict]:
        """The axis and the coordinate that this process knows for each name."""
        labels = {name: self._labels(source, name) for name, source in self._labelled.items()}
        return self.axis_of, {name: one for name, one in labels.items() if one is not None}

    def workers_may_disagree(self, reachable: Iterable[Any]) -> bool:
        """Whether they could learn different things, if they began with different ones of these variables."""
        common: tuple[dict, dict] = {}, {}
        for variable in self._variables_on_grid(reachable):
            names = self._names_on_grid(variable)
            labels = {name: self._labels(variable, name) for name in names}
            try:
                common = joined_lessons(common, ({name: axis for axis, name in enumerate(names)},
                                                 {name: one for name, one in labels.items() if one is not None}))
            except BadInput:
                return True
        return False

    def learn_beforehand(self, reachable: Iterable[Any]) -> None:
        """Leaves workers nothing to learn from these variables, and so nothing to disagree about."""
        variables = list(self._variables_on_grid(reachable))
        if variables and not self.declared:
            raise BadInput("the job's variables have their dimensions or coordinates in different orders: name the "
                           "grid's axes, as in bw.Job(..., dims=('y', 'x'))")
        known = set(self._labelled)
        for variable in variables:
            with contextlib.suppress(ValueError):  # It is raised again if a callback does read this variable.
                self.match(variable)
        self._presumed |= self._labelled.keys() - known

    def _variables_on_grid(self, reachable: Iterable[Any]) -> Iterable[Any]:
        for value in reachable:
            is_dataset = isinstance(value, Mapping) and hasattr(type(value), "data_vars")
            for variable in value.data_vars.values() if is_dataset else [value] if _is_array(value) else []:
                if names_of(variable) and self.spans(variable):
                    yield variable

    def order(self, source: Any) -> list[int]:
        """As `match`, by what is known so far, and without learning or checking."""
        known: dict[int, int] = {}
        for position, name in enumerate(names_of(source) or ()):
            if name in self.axis_of:
                known.setdefault(self.axis_of[name], position)
        others = [position for position in range(len(source.shape)) if position not in known.values()]
        on_grid = [known[axis] if axis in known else others.pop(0) for axis in range(len(self._cells))]
        return on_grid + others

    def spans(self, source: Any) -> bool:
        """Whether `source` has the shape of the grid, once its dimensions are matched."""
        axes = len(self._cells)
        return len(source.shape) >= axes and self._cells == tuple(
            source.shape[position] for position in self.order(source)[:axes])

    def _names_on_grid(self, source: Any) -> tuple[Hashable, ...]:
        names = names_of(source) or ()
        return tuple(names[position] for position in self.order(source)[:len(self._cells)])

    def _learn(self, source: Any) -> None:
        for axis, name in enumerate(self._names_on_grid(source)):
            self.axis_of.setdefault(name, axis)
            if name in getattr(source, "xindexes", ()) or _labels_key(source, name):
                if name not in self._labelled or (self._lacks_labels(name) and source is not self._labelled[name]):
                    self._labelled[name] = source

    def _lacks_labels(self, name: Hashable) -> bool:
        """A variable of `bw.open` tells only once it has looked in its files."""
        return self._labels(self._labelled[name], name) is None

    def _labels(self, source: Any, name: Hashable) -> Any:
        if not (key := _labels_key(source, name)):
            return labels_of(source, name)
        if key not in self._read_labels:
            self._read_labels[key] = source, labels_of(source, name)
        return self._read_labels[key][1]

    def _finest(self, labels: Any, source: Any, name: Hashable, part: Any) -> Any:
        """`labels`; or the dates themselves if that is their text, and `part` has some that lie between seconds."""
        key = _labels_key(source, name)
        if not key or labels.dtype.kind != "U" or not np.any(getattr(part, "microsecond", 0)):
            return labels
        if (key := (*key, "exact")) not in self._read_labels:
            self._read_labels[key] = source, exact_dates(source, name)
        dates = self._read_labels[key][1]
        # Another file may have the same dates with other errors of rounding, which only their text hides.
        return dates if type(dates) is type(part) and part.isin(dates).all() else labels

    def _check_labels(self, source: Any, labelled: Mapping[Hashable, Any] | None = None) -> None:
        labelled = labelled or self._labelled
        for name in labelled.keys() & set(names_of(source) or ()):
            if source is labelled[name] or (theirs := self._labels(source, name)) is None:
                continue
            if (ours := self._labels(labelled[name], name)) is not None and is_reordered(ours, theirs):
                raise ValueError(_REORDERED.format(name))
