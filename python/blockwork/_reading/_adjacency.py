"""Which cells of a call's fields are neighbors, by their 1-D coordinates and by their maps."""

import dataclasses
import functools
from collections.abc import Collection, Hashable, Iterable, Mapping, Sequence
from typing import Any

from ._description import Axis, Role, describe
from ._dimensions import names_of
from .._errors import BadInput
from ._north_fold import AS_EDGE, FOR_EACH, Fold, Words, is_edge, is_stated_scalar, sign_is_unknown, words_for
from ._planes import Plane, planes_of, read_without_keeping

_DROP_OTHERS = "call .reset_coords(drop=True) on those that are not on the points of this step's cells"


class Adjacency:
    """Which cells of some matching fields lie next to each other. Each axis is that of the first that locates it."""

    def __init__(self, fields: Iterable[Any], own: Any = None) -> None:
        """`own` is the one whose cells a step works on, if that is known."""
        self._own = own
        self.axes: dict[Hashable, Axis] = {}
        self._fields = list(fields)
        self._known_planes: dict[Hashable, Plane] = {}
        for field in self._fields:
            for dim, axis in describe(field).items():
                if dim not in self.axes or (self.axes[dim].coordinate is None and axis.coordinate is not None):
                    self.axes[dim] = axis

    def _planes_of(self, field: Any) -> list[Plane]:
        return [self._known_planes.setdefault(plane.identity, plane) for plane in planes_of(field)]

    @functools.cached_property
    def _planes(self) -> list[Plane]:
        return list(dict.fromkeys(plane for field in self._fields for plane in self._planes_of(field)))

    def _plane_for(self, dim: Hashable) -> Plane | None:
        """The maps that locate a dimension, unless a 1-D coordinate in degrees or lengths does."""
        if (axis := self.axes[dim]).role in (Role.time, Role.vertical) or (axis.described.unit and axis.layout):
            return None
        return next((plane for plane in self._planes if dim in plane.dims), None)

    def _holes_along(self, dim: Hashable) -> list[int]:
        plane = self._plane_for(dim)
        in_maps = plane.layout(plane.dims[1]).holes[plane.dims.index(dim)] if plane else []
        return sorted({*self.axes[dim].holes, *in_maps})

    def _first_of_box(self, dim: Hashable) -> int:
        """Where a box begins whose two halves lie at the ends of the dimension, as after sorting. Otherwise 0."""
        axis, plane = self.axes[dim], self._plane_for(dim)
        if plane and (holes := self._holes_along(dim)) and plane.layout(dim).is_closed:
            _refuse_repeated_columns(plane, dim)
            return holes[0]
        return axis.layout.first if axis.layout else 0

    def periodic(self, named: Iterable[Hashable], among: Iterable[Hashable] | None = None) -> list[Hashable]:
        """The dimensions that are named, and any whose ends meet in the middle of a box."""
        named = list(named)
        return named + [dim for dim in (self.axes if among is None else among)
                        if dim not in named and self._first_of_box(dim)]

    def holes(self, dims: Iterable[Hashable]) -> list[list[int]]:
        """For each dimension, the positions at which a cell is no neighbor of the one before it."""
        return [self._holes_along(dim) if dim in self.axes else [] for dim in dims]

    def refuse_overlap(self, periodic: Iterable[Hashable]) -> None:
        for axis in (self.axes[dim] for dim in periodic if dim in self.axes):
            if axis.layout and (repeated := axis.layout.repeated):
                raise BadInput(f"{axis.dim} goes beyond one turn, so its last {repeated} of {axis.length} cells repeat "
                               f"the first and it cannot be periodic: leave them out with .isel({axis.dim}=slice(0, "
                               f"{axis.length - repeated}))")
            if plane := self._plane_for(axis.dim):
                _refuse_repeated_columns(plane, axis.dim)

    def breaks(self, grid: Any, but: Hashable | None = None) -> list[list[int]]:
        """The holes along four axes, for an algorithm that connects cells along all the grid's dimensions `but` one."""
        known = grid._dimensions
        dims = list(known.names())
        # A variable that a callback can merely reach may have further dimensions, along which nothing is connected.
        connected = {*dims, *(names_of(self._own) or ())}.union(
            *(known._names_on_grid(one) for one in self._fields if names_of(one) and known.spans(one))) - {but}
        for dim, axis in self.axes.items():
            if dim in dims and dim != but and dims.index(dim) not in grid._periodic_axes and self._first_of_box(dim):
                raise BadInput(f"{dim} has the halves of a box at its two ends, which are neighbors: give the job "
                               f"periodic={dim!r}")
            if axis.role in (Role.tiles, Role.other) and axis.length > 1 and dim in connected:
                parts = "tiles" if axis.role == Role.tiles else "separate fields"
                raise BadInput(f"{dim} counts {parts}, so cells that follow each other along it are no neighbors: "
                               f"select one with .isel({dim}=0), or if they are neighbors, rename the dimension")
        return (self.holes(() if grid.tiles else dims) + [[]] * 4)[:4]  # joins say which cells of tiles are neighbors

    def refuse_holes_among_ghosts(self, ghost: Mapping[Hashable, int]) -> None:
        for dim in (dim for dim, width in ghost.items() if width > 0 and dim in self.axes):
            if holes := self._holes_along(dim):
                remedy = (f"bring its halves together with xarray's .roll({dim}={-holes[0]}, roll_coords=True)"
                          if self._first_of_box(dim) and len(holes) == 1
                          else f"take one side at a time, as with .isel({dim}=slice(0, {holes[0]}))")
                raise BadInput(f"{dim} has a hole before its cell {holes[0]}, and ghost cells would reach across it: "
                               f"{remedy}")

    def fold_of(self, field: Any, periodic: Collection[Hashable], reaching: Collection[Hashable],
                remedy: str | None = None) -> Fold | None:
        """That at the end of one of the dimensions in `reaching`, on a grid whose rows are `periodic`.

        A field without maps has the fold of the others. Raises BadInput if it cannot be followed.
        """
        dims, own = names_of(field) or (), self._planes_of(field)
        planes = ([plane for plane in own if field.name in plane.names] or own
                  or [plane for plane in self._planes if all(dim in dims for dim in plane.dims)]
                  or [plane for plane in self._planes if any(dim in dims for dim in plane.dims)][:1])
        folds = {self._fold_on(plane, periodic, reaching) for plane in planes}
        if len(folds) > 1:
            raise BadInput(f"{' and '.join(str(plane.names[0]) for plane in planes)} give the north fold different "
                           "places: give each field only its own longitude and latitude, with .drop_vars or "
                           f".assign_coords; or {AS_EDGE}")
        if (fold := next(iter(folds), None)) is None:
            return None
        for dim in (dim for dim in dims if dim not in (fold.y, fold.x) and dim in self.axes):
            axis = self.axes[dim]
            if axis.role in (Role.x, Role.y, Role.unknown) and (
                    (fold.x not in dims and abs(axis.length - fold.columns) <= 1)
                    or (fold.y not in dims and abs(axis.length - fold.rows) <= 1 and dim in reaching)):
                raise _points_are_unknown(dim, remedy)
        return fold if fold.y in dims else None

    def _fold_on(self, plane: Plane, periodic: Collection[Hashable], reaching: Collection[Hashable]) -> Fold | None:
        wrapping = [dim for dim in plane.dims if dim in periodic]
        if len(wrapping) != 1 or (y := plane.other_than(x := wrapping[0])) not in reaching:
            return None
        if (layout := plane.layout(x)).has_fold_as_edge:
            raise BadInput("this grid's north fold can be followed only if the field has all of its columns and its "
                           f"last rows, from south to north: give it so; or {AS_EDGE}")
        if (fold := layout.fold) is None:
            return None
        _refuse_repeated_columns(plane, x)
        return Fold(y, x, plane.sizes[y], plane.sizes[x], fold.row_sum, fold.column_sum, fold)

    def fold_on_grid(self, grid: Any, reaching: Collection[int], remedy: str | None = None) -> Fold | None:
        """That at the end of one of those axes of a job's grid. Its y and x are the numbers of axes.

        The cells of a step that have no maps of their own may lie on the points of any field, so those must agree.
        Fields without maps count too, if the step has a `remedy` other than to drop maps.
        """
        fields = [self._own] if self._planes_of(self._own) else self._fields
        located = list(filter(self._planes_of, fields if grid._periodic_axes else ()))
        read_without_keeping(self._planes[1:] if len(located) > 1 else [])
        if len(folds := {self._fold_by_axes(grid, one, reaching) for one in located}) > 1:
            raise BadInput("the job's variables lie on different points, as u and v of a C-grid do, and those cross "
                           f"the north fold differently: {remedy or _DROP_OTHERS}; or {AS_EDGE}")
        if (fold := next(iter(folds), None)) is None:
            return None
        for one in [one for one in fields if one is self._own] or (fields if remedy else []):
            advice = None if one is self._own else remedy
            if not self._planes_of(one) and self._fold_by_axes(grid, one, reaching, advice) != fold:
                raise _points_are_unknown(grid._dimensions._names_on_grid(one)[fold.y], advice)
        return fold

    def _fold_by_axes(self, grid: Any, located: Any, reaching: Collection[int],
                      remedy: str | None = None) -> Fold | None:
        known = grid._dimensions
        by_position = enumerate(known._names_on_grid(located) if known.spans(located) else ())
        axis_of = {dim: axis for axis, dim in by_position} | known.axis_of
        fold = self.fold_of(located, [dim for dim, axis in axis_of.items() if axis in grid._periodic_axes],
                            [dim for dim, axis in axis_of.items() if axis in reaching], remedy)
        return fold and dataclasses.replace(fold, y=axis_of[fold.y], x=axis_of[fold.x])

    def refuse_idle_words(self, words: Sequence[str | None], is_periodic: bool) -> None:
        """An analyst who says how a field crosses the fold expects that one is looked for."""
        if any(words) and not (is_periodic and self._planes):
            raise BadInput("`fold` needs a periodic x, and a field with 2-D longitudes and latitudes: give `periodic`, "
                           "and assign those as coordinates; or leave `fold` out")

    def folds_in_halos(self, fields: Mapping[str, Any], given: Words, periodic: Collection[Hashable],
                       with_halos: Collection[Hashable], coords: Sequence[Any] = ()) -> list[Fold | None]:
        """With their signs, for each field and then each of `coords`, which are scalars unless `given` names them."""
        every = [*fields.values(), *coords]
        if is_edge(given, takes_words=True):
            return [None] * len(every)
        words = words_for(given, [one.name for one in fields.values()], [one.name for one in coords])
        folds = [self.fold_of(one, periodic, with_halos) if periodic and with_halos else None for one in every]
        self.refuse_idle_words(words, bool(periodic))
        for y in {fold.y for fold in folds if fold}:
            if any(y in one.dims and not fold for one, fold in zip(every, folds)):
                raise BadInput(f"only some longitudes and latitudes show a north fold at the end of {y}: "
                               f"drop the others; or {AS_EDGE}")
        crossing = [(what, word, is_stated_scalar(field))
                    for (what, field), word, fold in zip(fields.items(), words, folds) if fold]
        are_mixed = len({is_scalar for _, _, is_scalar in crossing}) > 1
        for what, word, is_scalar in crossing:
            if word is None and not is_scalar:
                raise sign_is_unknown(what, len(fields) > 1)
            if given == "vector" and is_scalar and are_mixed:
                raise BadInput(f'fold="vector" would also change the sign of {what}, which seems to be a scalar: give '
                               f"{FOR_EACH}")
        return [fold and dataclasses.replace(fold, negates=word == "vector") for fold, word in zip(folds, words)]


def _points_are_unknown(dim: Hashable, remedy: str | None = None) -> BadInput:
    others = f"{remedy}; or {AS_EDGE}" if remedy else AS_EDGE
    return BadInput(f"nothing tells where the points along {dim} lie on the north fold: assign their longitudes and "
                    f"latitudes as coordinates; or {others}")


def _refuse_repeated_columns(plane: Plane, x: Hashable) -> None:
    if (layout := plane.layout(x)).columns < plane.sizes[x]:
        raise BadInput(f"{x} has columns that repeat others, so it cannot be periodic: leave them out with "
                       f".isel({x}=slice({layout.first_column}, {layout.first_column + layout.columns}))")
