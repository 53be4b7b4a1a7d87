"""Finds the north fold of a tripolar grid in a field's own coordinates."""

from collections.abc import Collection, Hashable
from typing import Any

import numpy as np

from .._errors import BadInput
from .._reading._description import header_of
from .._reading._model_grids import CurvilinearGrid
from ._library import as_dask


def _grid_of(field: Any) -> CurvilinearGrid | None:
    """None unless it has a longitude and a latitude on its last two dimensions. Those that its file names go first."""
    plane, named = field.dims[-2:], str((field.encoding | field.attrs).get("coordinates")).split()
    maps: dict[str, Any] = {}
    for name in sorted(field.coords, key=lambda name: name not in named):
        if (one := field.coords[name]).ndim == 2 and set(one.dims) == set(plane):
            maps.setdefault(header_of(one, name).angle(), one.variable.transpose(*plane))
    if not {"longitude", "latitude"} <= maps.keys():
        return None
    x, y = (maps[angle].compute(scheduler="synchronous").values for angle in ("longitude", "latitude"))
    return CurvilinearGrid(x, np.where(abs(y) <= 90, y, np.nan))


def across_fold(field: Any, periodic: Collection[Hashable], connectivity: int, has_bounds: bool) -> tuple[Any, Any]:
    """The field without the points that repeat others across its fold, and the engine's Fold or None."""
    if not hasattr(field, "coords") or getattr(field, "ndim", 0) < 2 or field.dims[-1] not in periodic:
        return field, None
    if field.size == 0 or (grid := _grid_of(field)) is None or (fold := grid._grid.fold()) is None:
        return field, None
    import xarray

    if grid.shape != field.shape[-2:]:
        raise BadInput(f"{field.dims[-1]} has columns that repeat others, so it cannot be periodic: leave them out "
                       f"with .isel({field.dims[-1]}=slice({grid.columns.start}, {grid.columns.stop}))")
    if connectivity != 1:
        raise BadInput("regions connect across this grid's north fold only with connectivity=1: give that, or to take "
                       "the fold for an edge, drop the longitudes with .reset_coords(drop=True)")
    is_cell = np.ones(grid.shape, bool)
    for row in range(fold.last_row(), grid.shape[0]):
        is_cell[row] = [not fold.repeats(row, column) for column in range(grid.shape[1])]
    if is_cell.all():
        return field, fold
    if field.chunks is None and not field.variable._in_memory:
        field = as_dask(field)
    nothing = False if field.dtype == bool and not has_bounds else np.nan
    return field.where(xarray.Variable(field.dims[-2:], is_cell), nothing), fold
