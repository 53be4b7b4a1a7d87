"""Particles in a flow, in one call."""

from collections.abc import Hashable, Iterable, Mapping, Sequence
from typing import TYPE_CHECKING, Any

from .._launching import _options
from .._reading import _input
from .._fingerprint._arguments import library_call
from .._errors import BadInput
from ._library import LibraryCall
from ._matching import Fields
from .._plans._particle_step import arranged, declare

if TYPE_CHECKING:
    import xarray


@library_call
def advect(u: Any, v: Any, x: Any, y: Any, *, step: Any, start: Any = None, end: Any = None, duration: Any = None,
           record_every: int | None = None, periodic: Hashable | Iterable[Hashable] = (), sphere: bool | None = None,
           dims: Sequence[Hashable] | None = None, blocks: Mapping[str, int] | None = None,
           **options: Any) -> "xarray.Dataset":
    """Carries particles through a flow, by fourth-order Runge-Kutta.

    The velocity is linear between snapshots and bilinear between cells. Where it is NaN, as on land,
    it counts as zero. Only a few snapshots are in memory at a time.

    Args:
        u, v: the velocity toward rising x and y, as xarray.DataArrays on the same cells. Their
            dimensions are time, y and x, each with a coordinate; without time, the flow is steady.
        x, y: where the particles start. They are broadcast against each other, so two DataArrays with
            a dimension each, such as `ds.lon` and `ds.lat`, give a lattice.
        step: the longest time step, such as "1h"; or a number, if the flow's times are numbers.
        start: the time at which they start; by default the first snapshot's, or the last one's if
            `duration` is negative.
        end, duration: when they stop, or after how long; by default at the last snapshot. An earlier
            end or a negative duration goes backward in time.
        record_every: keep the positions at the start and after every so many steps, and not only the last.
        periodic: the dimensions whose first and last cells are neighbors, such as "lon".
        sphere: whether x and y are degrees, and the velocity is converted to m/s. By default they are if
            x is named as a longitude or has units of degrees. On a plane, the velocity is in units of
            the coordinates for each second, or for each unit of the times if those are numbers.
        dims: the names of the dimensions (time, y, x), if they are not recognized.
        blocks: how many blocks along y and x. No bit of the answer depends on it.
        options: run options, such as `machines=3`.

    Returns:
        A Dataset of the positions `x` and `y`, with the shape of the starting positions, and with a
        dimension `time` if they were recorded. A position is not wrapped on a periodic dimension, and
        is NaN once the particle has left the grid.

    Example:
        >>> import blockwork as bw, xarray as xr
        >>> u = xr.DataArray([[2.0, 2.0], [2.0, 2.0]], coords={"y": [0, 10], "x": [0, 10]})
        >>> bw.advect(u, u / 2, x=[1], y=[1], step=0.5, duration=3).x.values
        array([7.])
    """
    u, v = arranged(u, v, dims)
    fields = Fields({"u": u, "v": v})
    time_dim = u.dims[0]
    for dim in [*_input.periodic_names(periodic), *(blocks or ())]:
        if fields.axis(dim, "periodic or blocks") == 0:
            raise BadInput(f"particles go through {time_dim} in order, so it cannot be periodic or divided")
    periodic = fields.adjacency.periodic(_input.periodic_names(periodic), () if sphere is False else u.dims[2:])
    # The blocks divide one snapshot, and each spans all times.
    grid = _input.grid_like({**fields.sizes, time_dim: 1}, [], blocks, 0, periodic, None, _options.run_options(options))
    call = LibraryCall("advect", fields, periodic=periodic, options=options, grid={**grid, "cells": list(fields.shape)})
    positions = declare(call.job, u, v, x, y, step, start, end, duration, record_every, sphere)
    return call.run().get(positions)
