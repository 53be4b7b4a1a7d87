"""Matches the dimensions of variables to the axes of a job's grid, by name."""

from collections.abc import Hashable, Sequence
from typing import Any

from ._errors import BadInput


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
        self._labels: dict[Hashable, Any] = {}  # the first coordinate that was seen with each name
        self._unchecked: list[Any] = []

    def names(self) -> list[Hashable]:
        """For each axis, the first name that is known for it, or one that is made up."""
        known = {axis: name for name, axis in reversed(self.axis_of.items())}
        return [known.get(axis, f"axis_{axis}") for axis in range(len(self._cells))]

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
        return self.order(source)

    def check_labels_at_run(self, source: Any) -> None:
        """For a variable that need not span the grid. The one that does may be declared later."""
        self._unchecked.append(source)

    def check_labels(self) -> None:
        """Raises BadInput if one of those has the grid's coordinates in another order."""
        for source in self._unchecked:
            try:
                self._check_labels(source)
            except ValueError as error:
                raise BadInput(str(error)) from None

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
            if name in getattr(source, "xindexes", ()):
                self._labels.setdefault(name, source.indexes[name])

    def _check_labels(self, source: Any) -> None:
        """Other values may be meant, such as a later day. The same in another order hardly are."""
        for name in self._labels.keys() & getattr(source, "xindexes", {}).keys():
            ours, theirs = self._labels[name], source.indexes[name]
            if not ours.equals(theirs) and ours.sort_values().equals(theirs.sort_values()):
                raise ValueError(f"two variables have the same {name} in different orders: "
                                 "call v.reindex_like(u) or v.sortby(...) before the job")
