"""The staggered and curvilinear grids of ocean models, as docs/spec/grids.md defines them.

The last two axes of every array are the grid's rows and columns. Any before them are carried along.
"""

from collections.abc import Mapping, Sequence
from typing import Any, Literal

import numpy as np
from numpy.typing import ArrayLike, NDArray

from .. import _engine
from ._datasets import Dataset, Names, Paths, open_in_engine
from .._launching._recipes import remade
from .._errors import BadInput, warn
from .._fingerprint._identity import checksum
from ._tiles import Tiles

Pair = tuple[NDArray[Any], NDArray[Any]]
_METRES = {"degrees": None, "m": (1.0, 1.0), "km": (1e3, 1e3)}


def _filled(values: ArrayLike, dtype: type) -> NDArray[Any]:
    """NaN for what a masked array hides, as netCDF4 returns them."""
    return np.ascontiguousarray(np.ma.filled(np.ma.asarray(values, dtype), np.nan))


def _planes(field: ArrayLike) -> tuple[NDArray[Any], tuple[int, ...]]:
    """The field with one leading axis, and the leading axes that it had."""
    values = _filled(field, np.float32)
    if values.ndim < 2:
        raise ValueError("a field on a model grid has at least two axes")
    leading = values.shape[:-2]
    return values.reshape(int(np.prod(leading)), *values.shape[-2:]), leading


def _unfold(pair: Pair, leading: tuple[int, ...]) -> Pair:
    first, second = (values.reshape(*leading, *values.shape[-2:]) for values in pair)
    return first, second


def _stagger(name: str) -> Any:
    if name not in ("none", "after", "before"):
        raise BadInput(f"a stagger is 'none', 'after' or 'before', not {name!r}")
    return getattr(_engine.Stagger, name)


def _orientation(name: str) -> Any:
    if name not in ("grid", "east", "falling-rows", "falling-columns"):
        raise BadInput(f"components are 'grid', 'east', 'falling-rows' or 'falling-columns', not {name!r}")
    return getattr(_engine.Orientation, name.replace("-", "_"))


def _leading(name: str) -> Any:
    if name not in ("time", "depth"):
        raise BadInput(f"`leading` is 'time' or 'depth', not {name!r}")
    return getattr(_engine.LeadingAxis, name)


def recognise(paths: Sequence[str] | Dataset, options: Mapping[str, Any]) -> Any:
    """The engine's ModelGrid. `options` are the census's, of which only those about the input count."""
    known = _engine.ModelOptions()
    kinds = dict.fromkeys(("u", "v", "x", "y", "mask", "ssh", "units"), str) | dict(
        stagger=_stagger, components=_orientation, leading=_leading, zero_is_land=bool, land_is_marked=bool,
        ignore_dates=bool)
    for name, kind in kinds.items():
        if options.get(name) is not None:
            setattr(known, name, kind(options[name]))
    if (known.x is None) != (known.y is None):
        raise BadInput("give both x and y, or neither")
    if isinstance(paths, _engine.Dataset):
        return _engine.find_model_grid(paths, known)
    if isinstance(paths, Dataset):
        return _engine.find_model_grid(paths._raw, known)
    files = open_in_engine(paths, bool(options.get("ignore_valid_range")), bool(options.get("apply_valid_range")))
    return _engine.find_model_grid(files, known)


def faces_to_cells(u: ArrayLike, v: ArrayLike, stagger: Literal["after", "before"]) -> Pair:
    """Averages the velocities on the faces of a C-grid to its cells.

    Args:
        u, v: the flow through the faces between columns, and between rows. Both start at the same
            row and column. A face whose value is not finite is closed.
        stagger: "after" if `u[j, i]` and `v[j, i]` are on the faces of cell (j, i) toward i+1 and
            j+1 (NEMO, ROMS, MOM6); "before" if toward i-1 and j-1 (MITgcm, symmetric MOM6).

    Returns:
        u and v in float32, with the rows of `u` and the columns of `v`. They are NaN on land, which
        is where all four faces are closed or 0, or where one lies outside its array. So a block
        should pass arrays that include its ghosts.

    Example:
        >>> u, v = faces_to_cells([[1, 3]], [[0], [4]], "before")
        >>> float(u[0, 0]), float(v[0, 0])
        (2.0, 2.0)
    """
    (along_x, leading), (along_y, _) = _planes(u), _planes(v)
    shape = along_x.shape[1], along_y.shape[2]
    return _unfold(_engine.faces_to_cells(along_x, along_y, _stagger(stagger), (0, 0), shape),
                   leading)


class CurvilinearGrid:
    """The geometry of a grid with 2-D coordinates, with the same bits as the census uses.

    Make it before `job.run()`. Each part of the geometry is computed when it is first needed, once
    for all of a machine's workers.

    Methods take `lower`, the position of an array's first cell in the grid, of which only the last
    two numbers count. An array may reach outside the grid, as one with ghosts does: columns then
    wrap if the grid is periodic, and all else outside is NaN. On the tiles of a `ModelGrid`, an array is
    several whole tiles, or lies in the plane of the tile that has its middle row.

    Args:
        x, y: 2-D longitudes and latitudes, or lengths. NaN marks a missing point.
        units: "degrees", or "m" or "km" for a plane.
        stagger: "after" or "before" if x and y are those of u's faces, and not of the cells.
        columns: the number of cells in a row, if that differs from the number of u's faces.

    Attributes:
        shape: the rows and columns of cells. Columns that only repeat others at a seam are left out.
        columns: the slice that picks the cells out of the model's last axis.
        periodic: whether the rows close around the globe.

    Example:
        >>> y, x = np.mgrid[:5, :6]
        >>> grid = CurvilinearGrid(2 * x, 3 * y, units="km")
        >>> float(grid.areas()[2, 2])
        6000000.0
    """

    @remade
    def __init__(self, x: ArrayLike, y: ArrayLike, units: str = "degrees", stagger: str = "none",
                 columns: int | None = None) -> None:
        x, y = _filled(x, np.float64), _filled(y, np.float64)
        if x.ndim != 2 or x.shape != y.shape:
            raise BadInput(f"x and y must be 2-D and alike in shape, not {x.shape} and {y.shape}")
        if units not in _METRES:
            raise BadInput(f"units must be 'degrees', 'm' or 'km', not {units!r}")
        self._adopt(_engine.CurvilinearGrid(x, y, _METRES[units], _stagger(stagger), columns or x.shape[1]),
                    [checksum(x), checksum(y), x.shape, units, stagger, columns])

    def _adopt(self, grid: Any, made_from: list[Any]) -> "CurvilinearGrid":
        self._grid, self._made_from = grid, made_from  # the second is for a job's fingerprint
        self.shape: tuple[int, int] = self._grid.rows(), self._grid.columns()
        self.columns = slice(self._grid.first_column(), self._grid.first_column() + self.shape[1])
        self.periodic: bool = self._grid.periodic()
        return self

    def turn(self, u: ArrayLike, v: ArrayLike, lower: Sequence[int] = (0, 0)) -> Pair:
        """East and north components, from those toward rising columns and rows.

        They are NaN along the grid's edges, beside missing points, and past 89 degrees.
        """
        (along_x, leading), (along_y, _) = _planes(u), _planes(v)
        return _unfold(self._grid.turn(along_x, along_y, tuple(lower[-2:])), leading)

    def gradient(self, field: ArrayLike, lower: Sequence[int] = (0, 0)) -> Pair:
        """The derivatives toward east and north, for each metre, by central differences.

        They are NaN in the field's outermost rows and columns, so give it a ghost layer.
        """
        values, leading = _planes(field)
        return _unfold(self._grid.gradient(values, tuple(lower[-2:])), leading)

    def areas(self, bounds: Sequence[slice] | None = None) -> NDArray[np.float64]:
        """In square metres, of the whole grid or of the rows and columns of `block.bounds`.

        A point that only repeats a cell across the north fold has NaN, so that no cell counts twice.
        """
        return self._grid.areas(*self._rectangle(bounds))[0]

    def coordinates(self, bounds: Sequence[slice] | None = None) -> Pair:
        """The x and y of the cells, with longitudes from -180 to 180. `bounds` is as in `areas`."""
        return _unfold(self._grid.coordinates(*self._rectangle(bounds)), ())

    def _rectangle(self, bounds: Sequence[slice] | None) -> tuple[tuple[int, ...], tuple[int, ...]]:
        rows, columns = (range(along.start or 0, size if along.stop is None else along.stop)
                         for along, size in zip((bounds or [slice(None)] * 2)[-2:], self.shape))
        return (rows.start, columns.start), (len(rows), len(columns))


class ModelGrid:
    """Recognises a model's grid from its files, as the census does, and reads velocities on its cells.

        model = bw.ModelGrid(["run_U.nc", "run_V.nc", "mesh_mask.nc"])
        job = bw.Job(cells=model.shape, blocks=(12, 1, 4, 4))
        job.load(lambda block: model.velocities(block.bounds), rereadable=model.paths)

    Make it before `job.run()`. It reads only headers and a sample of the coordinates. Raises BadInput,
    with the file and the remedy, for a grid that it cannot tell.

    Args:
        paths: NetCDF files, Zarr stores or MITgcm's raw files in order of time, and any grid file; or a pattern.
        u, v: the names of the velocities along x and y.
        x, y: the names of the cells' coordinates.
        stagger: "none", "after" or "before", as for `faces_to_cells`.
        components: "grid" if u and v point toward rising columns and rows; "falling-rows" or
            "falling-columns" if v or u points the other way; or "east".
        leading: "time" or "depth", for an axis beside y and x that the files do not mark.
        units: those of the velocities, such as "cm/s", in place of their own.
        mask: the name of a variable that is missing or 0 on land.
        zero_is_land: whether a cell is land if both of its velocities are 0.
        land_is_marked: all land is missing or masked, so a patch of one value is water.
        ignore_dates: take the snapshots as given, although their dates fall, repeat or differ between u and v.
        ignore_valid_range, apply_valid_range: as for `open`. Neither is needed for values on the land of `mask`.

    Attributes:
        paths: the files.
        summary: one line on what was chosen. Read it.
        shape: the cells along time, depth, y and x. An axis that the files lack has one.
        stagger, components: as they were given or found.
        periodic: whether the rows close around the globe.
        tiles: the `Tiles` for a `Job`, or None if there is only one. y then has the rows of all tiles.
        dates: of each snapshot, as in "2019-02-23T00:00:00"; none unless the files have a calendar.
        depth: of each level.
        curvilinear: the `CurvilinearGrid`, or None if the coordinates are 1-D.
    """

    # ModelOptions in grids/model_grid.hpp says why `zero_is_land`, `land_is_marked` and `ignore_dates` are off,
    # and when to turn them on.
    @remade
    def __init__(self, paths: Paths, *, u: str | None = None, v: str | None = None, x: str | None = None,
                 y: str | None = None, stagger: Literal["none", "after", "before"] | None = None,
                 components: Literal["grid", "east", "falling-rows", "falling-columns"] | None = None,
                 leading: Literal["time", "depth"] | None = None, units: str | None = None, mask: str | None = None,
                 zero_is_land: bool = False, land_is_marked: bool = False, ignore_dates: bool = False,
                 ignore_valid_range: bool = False, apply_valid_range: bool = False) -> None:
        if hasattr(paths, "dims"):
            raise BadInput("a ModelGrid takes the paths of files, and not what xarray has opened")
        of_ranges = dict(ignore_valid_range=ignore_valid_range, apply_valid_range=apply_valid_range)
        files = Dataset(paths, **of_ranges)
        self.paths: list[str] = list(files.paths)
        options = dict(u=u, v=v, x=x, y=y, stagger=stagger, components=components, leading=leading, units=units,
                       mask=mask, zero_is_land=zero_is_land, land_is_marked=land_is_marked, ignore_dates=ignore_dates,
                       **of_ranges)
        self._model = model = recognise(files, options)
        self._made_from = [files, options]  # for a job's fingerprint
        for warning in model.warnings:
            warn(warning)
        self.summary: str = model.summary
        self.shape: tuple[int, ...] = tuple(model.shape())
        self.stagger: str = model.stagger.name
        self.components: str = model.components.name.replace("_", "-")
        self.periodic: bool = model.periodic()
        self.tiles: Tiles | None = (tiles := model.tiles()) and Tiles(tiles.count, tuple(
            (tile, side.name, other, other_side.name, is_reversed)
            for tile, side, other, other_side, is_reversed in tiles.joins()))
        self.dates: list[str] = model.dates()
        self.depth: NDArray[np.float64] = np.array(model.depth())
        grid = model.curvilinear()
        self.curvilinear: CurvilinearGrid | None = grid and CurvilinearGrid.__new__(CurvilinearGrid)._adopt(
            grid, self._made_from)
        if self.curvilinear:
            vars(self.curvilinear)["_recipe"] = _curvilinear_of, (self.paths, options)

    def __repr__(self) -> str:
        return f"<blockwork.ModelGrid: {self.summary}>"

    def coordinates(self, bounds: Sequence[slice] | None = None) -> Pair:
        """The 2-D x and y of all cells, or of the rows and columns of `block.bounds`."""
        if self.curvilinear:
            return self.curvilinear.coordinates(bounds)
        rows, columns = (bounds or [slice(None)] * 2)[-2:]
        x, y = np.meshgrid(self._model.x()[columns], self._model.y()[rows])
        return x, y

    def velocities(self, bounds: Sequence[slice] | None = None, ghost: int = 0) -> Pair:
        """The eastward and northward velocities on the cells (on a plane, those along x and y).

        Args:
            bounds: a slice along each of time, depth, y and x, such as `block.bounds`; by default all.
            ghost: how many more rows and columns to give on each side. Columns wrap if the grid is
                periodic, rows go on across a north fold, tiles across their joins, and all else outside it is NaN.

        Returns:
            Two 4-D arrays of float32, with the bits that the census starts from. Both are NaN on land.
        """
        bounds = [slice(None)] * 4 if bounds is None else bounds
        is_box = len(bounds) == 4 and all(isinstance(part, slice) and part.step in (None, 1) for part in bounds)
        if not is_box or ghost < 0:
            raise BadInput("give a slice without a step along each of time, depth, y and x, and a ghost of 0 or more")
        ranges = [range(size)[part] for size, part in zip(self.shape, bounds)]
        widths = 0, 0, ghost, ghost
        return self._model.velocities([along.start - width for along, width in zip(ranges, widths)],
                                      [along.start + len(along) + width for along, width in zip(ranges, widths)])


def _curvilinear_of(paths: list[str], options: dict[str, Any]) -> CurvilinearGrid | None:
    return ModelGrid(Names(paths), **options).curvilinear
