"""Declares the steps that carry particles through a flow, for `bw.advect` and `Job.advect`."""

import dataclasses
import datetime
import hashlib
import math
import numbers
import re
from collections.abc import Hashable, Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from .. import _engine
from . import _fields
from ._block import Answer
from .._reading._description import Axis, Role, describe, header_of, unit_of, units_of
from .._errors import BadInput, warn
from .._calls._matching import Fields

if TYPE_CHECKING:
    import xarray

_Quantity = _engine.Quantity
_DAY = 86400  # months and years have no fixed length


def _is_on_sphere(x: Any, y: Any, is_longitude: bool) -> bool:
    in_degrees = [(unit := unit_of(axis, _Quantity.angle)) is not None and unit.scale == 1 for axis in (x, y)]
    if any(in_degrees) and any(unit_of(axis, _Quantity.length) for axis in (x, y)):
        raise BadInput(f"{x.name} is in {units_of(x)}, but {y.name} in {units_of(y)}: correct their `units`, or give "
                       "sphere=False if each velocity is in the units of its axis")
    return any(in_degrees) or is_longitude


def _names_in_radians(axes: Any) -> list[Hashable]:
    """None if one goes beyond a whole turn, which shows that the attributes are left over from np.degrees."""
    labelled = [axis for axis in axes if (unit := unit_of(axis, _Quantity.angle)) and unit.scale != 1]
    return [axis.name for axis in labelled] if all(float(abs(axis).max()) < 7 for axis in labelled) else []


def _is_x_before_y(first: Axis, second: Axis) -> bool:
    """In a section such as (z, y), y is the horizontal axis, and so stays last."""
    return first.role == Role.x or (second.role == Role.y and first.role != Role.vertical)


def _flow_dims(field: Any) -> tuple[Hashable, ...]:
    """(time, y, x), or (y, x), by their roles; or in their order, if those are unknown."""
    axes = describe(field).values()
    times = [axis for axis in axes if axis.role == Role.time]
    times = [axis for axis in times if axis.length > 1] or times[:1]
    space = [axis for axis in axes if axis.role != Role.time and axis.length > 1]
    if len(times) > 1 or len(space) != 2:
        raise BadInput(f"the flow has the dimensions {field.dims}, but particles move in two, and in time: select "
                       "one level with .isel(), or name the dimensions with dims=(time, y, x)")
    if _is_x_before_y(*space):
        space.reverse()
    return tuple(axis.dim for axis in (*times, *space))


def arranged(u: Any, v: Any, dims: Sequence[Hashable] | None) -> list[Any]:
    """The two fields with exactly the dimensions time, y and x."""
    if not all(hasattr(field, "coords") and not hasattr(field, "data_vars") for field in (u, v)):
        raise BadInput("u and v must be xarray.DataArrays, with the coordinates of their cells")
    dims = tuple(dims or _flow_dims(u))
    fields = []
    for name, field in ("u", u), ("v", v):
        field = field.squeeze([dim for dim in field.dims if dim not in dims and field.sizes[dim] == 1])
        if set(field.dims) != set(dims) or len(dims) not in (2, 3):
            raise BadInput(f"{name} has the dimensions {field.dims}, and not {dims}: u and v must be on the same "
                           "cells, so bring a staggered velocity to the cells' centers first")
        fields.append(field.transpose(*dims))
    axes = describe(fields[0])
    for dim in dims[-2:]:
        if axes[dim].coordinate is None:
            raise BadInput(f"{dim} has no coordinate, so the particles' positions would have no meaning: give it one "
                           "with assign_coords. Grids with two-dimensional coordinates are not supported")
    if len(dims) == 3:
        return fields
    return [field.drop_vars("time", errors="ignore").expand_dims("time") for field in fields]


def _velocity_scale(field: Any, name: str) -> float:
    """To m/s, which is what a velocity without units is in."""
    if not units_of(field):
        return 1
    if (unit := unit_of(field, _Quantity.speed)) is None:
        raise BadInput(f"on the sphere {name} must be a speed, as in m/s or cm/s, but its units are "
                       f"{units_of(field)!r}: correct them with .assign_attrs(units=...)")
    return unit.scale


def _is_plain_number(span: Any) -> bool:
    return isinstance(span, numbers.Real) and not isinstance(span, np.timedelta64)


def _check_units(u: Any, v: Any, axes: Sequence[Any], sphere: bool, scale: float) -> None:
    """`axes` are the coordinates of x and y."""
    if scale != 1:
        warn(f"the velocity is divided by {1 / scale:g}, since its units are {units_of(u)!r}. Arithmetic may keep "
             'that attribute: if it is in m/s already, say so with .assign_attrs(units="m/s")')
    speeds = [unit_of(field, _Quantity.speed) for field in (u, v)]
    for speed, axis in zip(speeds, axes):
        if (sphere or speed) and axis.name in _names_in_radians(axes):
            raise BadInput(f"{axis.name} is in radians: convert it and the particles' positions to degrees, and "
                           "correct its `units`")
    if sphere:
        return
    for field, speed, axis in zip((u, v), speeds, axes):
        if speed and (length := unit_of(axis, _Quantity.length)) and length.scale != speed.metres:
            raise BadInput(f"on a plane nothing is converted, but the velocity is in {units_of(field)} and the "
                           f"coordinates are in {units_of(axis)} along {axis.name}: scale one of them, and correct its "
                           "`units`")
    if all(speeds) and speeds[0].metres != speeds[1].metres and not all(map(units_of, axes)):
        raise BadInput("u and v have different units")


def _check_directions(u: Any, v: Any, x: Axis) -> None:
    first, second = (header_of(field).direction().name for field in (u, v))
    if x.role == Role.x and first in ("north", "y") and second in ("east", "x"):
        raise BadInput(f"by their attributes, u points toward {first} and v toward {second}: swap them")


def _is_rotated(u: Any, x: Any) -> bool:
    """Whether x is a longitude about a pole that was moved. A DataArray may have left its `grid_mapping` behind."""
    if meaning := x.attrs.get("standard_name"):
        return meaning == "grid_longitude"
    kinds = [one.attrs.get("grid_mapping_name") for one in u.coords.values()]
    return x.name == "rlon" or ("rotated_latitude_longitude" in kinds and "east" not in units_of(x))


def _check_east_is_along_x(u: Any, v: Any, x: Any, is_longitude: bool) -> None:
    """Even where a map has the east along x, as Mercator's does, its metres are not those of the velocity."""
    for name, field in ("u", u), ("v", v):
        way = header_of(field).direction().name
        if way in ("east", "north") and (not is_longitude or _is_rotated(u, x)):
            raise BadInput(f"{name} is {way}ward, but {x.name} is no true longitude, so the {way} may lie anywhere: "
                           "interpolate the flow to longitudes and latitudes, or if u and v do point along the axes, "
                           'say so with u.assign_attrs(standard_name="sea_water_x_velocity") and the same with y for '
                           "v")


def _check_is_no_index(u: Any, x: Any) -> None:
    """A curvilinear grid often numbers its rows and columns, and those numbers would be taken for metres."""
    maps = [name for name, one in u.coords.items() if one.ndim == 2 and header_of(one, name).role() == Role.x]
    if maps and unit_of(u, _Quantity.speed) and not unit_of(x, _Quantity.length):
        raise BadInput(f"the cells lie at {maps[0]}, and {x.name} has no units of length: grids with two-dimensional "
                       "coordinates are not supported. Interpolate the flow to longitudes and latitudes, or give "
                       "sphere=False if each velocity is in the units of its axis")


def _check_unit_of_time(velocity: Any, clock: "_Clock") -> None:
    """On a plane. The time of a steady flow says nothing about a step that is a plain number."""
    counted = "s" if clock.has_dates else clock.written_unit if clock.coordinate.size > 1 else ""
    speed, own = unit_of(velocity, _Quantity.speed), _seconds_in(counted)
    if speed and own and speed.seconds != own:
        raise BadInput(f"on a plane nothing is converted, but the velocity is in {units_of(velocity)} and time "
                       f"counts in {counted}: scale the velocity, and correct its `units`")


def _seconds_in(text: str) -> float | None:
    unit = _engine.parse_unit(text)
    return unit.scale if unit is not None and unit.quantity == _Quantity.duration else None


def _warn_of_seeds_outside(seeds: np.ndarray, values: list[float], name: str, axis: Axis, sphere: bool) -> None:
    positions, dim = axis.layout.positions if axis.layout else values, axis.dim
    low, high = min(positions), max(positions)
    if sphere and positions != values:  # the longitudes jump at the seam, so the seeds may too
        seeds = low + (seeds - low) % 360
    if outside := np.count_nonzero((seeds < low) | (seeds > high)):
        warn(f"{outside} of {seeds.size} particles start with {name} outside the grid, whose {dim} goes from {low:g} "
             f"to {high:g}, so they are NaN. If {dim} wraps around, name it in `periodic`")


def _date_like(other: Any, text: str) -> Any:
    """In the calendar of another date of cftime. As in NumPy, one with a time zone is converted to UTC."""
    offset = datetime.timedelta()
    if zone := re.fullmatch(r"(.*[T: ][\d.]+)\s*([+-])(\d\d?):?(\d\d)?", text.strip()):
        text, sign, hours, minutes = zone.groups("0")
        offset = datetime.timedelta(hours=int(sign + hours), minutes=int(sign + minutes))
    parts = [*map(int, re.findall(r"\d+", text)), 0, 0, 0]
    fields = dict(zip(["year", "month", "day", "hour", "minute", "second"], parts))
    return other.replace(**fields, microsecond=0) - offset


@dataclasses.dataclass
class _Clock:
    """Turns times into numbers: seconds since the first snapshot for dates, or else the axis's own."""

    coordinate: Any
    on_sphere: bool

    def __post_init__(self) -> None:
        self.origin = self.coordinate.values[0]
        self.has_dates = self.coordinate.dtype.kind in "MmO"
        self.unit = 1.0  # of a plain number on the axis
        self.written_unit = units_of(self.coordinate).split(" ")[0]
        if self.on_sphere and not self.has_dates:
            seconds = _seconds_in(self.written_unit)
            if seconds is not None and seconds <= _DAY:
                self.unit = seconds
            elif self.coordinate.size > 1:
                raise BadInput(f"{self.coordinate.name} holds plain numbers of an unknown unit: give it dates, or "
                               'a `units` attribute such as "days"')

    def length(self, span: Any, name: str) -> float:
        import pandas

        if _is_plain_number(span):
            if self.has_dates:
                raise BadInput(f'`{name}` needs a unit, as in "6h", since the flow has dates')
            return float(span) * self.unit
        if not self.has_dates and not self.on_sphere:
            raise BadInput(f"`{name}` must be a plain number, as the flow's times are")
        try:
            if isinstance(span, str) and re.fullmatch(r"[-+\d.\s]+", span):
                raise ValueError("pandas would take it for nanoseconds")
            return pandas.Timedelta(span).total_seconds()
        except ValueError:
            raise BadInput(f'`{name}` must be a length of time such as "6h", and not {span!r}') from None

    def number(self, time: Any, name: str) -> float:
        time = getattr(time, "values", time)
        time = time[()] if isinstance(time, np.ndarray) else time
        try:
            if not self.has_dates:
                return float(time) * self.unit
            if self.coordinate.dtype.kind == "M":
                time = np.datetime64(time)
            elif self.coordinate.dtype.kind == "O" and isinstance(time, str):
                time = _date_like(self.origin, time)
            return self.length(time - self.origin, name)
        except (TypeError, ValueError):
            raise BadInput(f"`{name}` must be a time like those of the flow, and not {time!r}") from None

    def time(self, number: float) -> Any:
        if not self.has_dates:
            return number / self.unit
        is_numpy = self.coordinate.dtype.kind != "O"
        return self.origin + (np.timedelta64(round(number * 1e6), "us") if is_numpy
                              else datetime.timedelta(seconds=number))


def _seeds(x: Any, y: Any) -> "tuple[xarray.DataArray, xarray.DataArray]":
    import xarray

    try:
        if not (hasattr(x, "coords") and hasattr(y, "coords")):
            x, y = np.broadcast_arrays(*(np.asarray(_fields.unmasked(one), float) for one in (x, y)))
            dims = ["particle"] if x.ndim == 1 else [f"particle_{axis}" for axis in range(x.ndim)]
            return xarray.DataArray(x, dims=dims), xarray.DataArray(y, dims=dims)
        y, x = xarray.broadcast(*xarray.align(y, x, join="exact"))
    except (TypeError, ValueError) as error:
        raise BadInput(f"x and y must be numbers of matching shapes: {error}") from None
    clashes = {name: f"{name}0" for name in ("x", "y", "time") if name in x.dims or name in x.coords}
    return x.rename(clashes), y.rename(clashes)


def declare(job: Any, u: Any, v: Any, x: Any, y: Any, step: Any, start: Any, end: Any, duration: Any,
            record_every: int | None, sphere: bool | None) -> Answer:
    """`u` and `v` have the dimensions time, y and x."""
    import xarray

    time_dim = u.dims[0]
    described = list(describe(u).values())
    in_time, in_y, in_x = (u[axis.dim if axis.coordinate is None else axis.coordinate] for axis in described)
    is_longitude = described[2].described.is_longitude()
    if sphere is None:
        sphere = _is_on_sphere(in_x, in_y, is_longitude)
        if not sphere:
            _check_is_no_index(u, in_x)
    scale = _velocity_scale(u, "u") if sphere else 1
    if sphere and _velocity_scale(v, "v") != scale:
        raise BadInput("u and v have different units")
    _check_units(u, v, (in_x, in_y), sphere, scale)
    _check_directions(u, v, described[2])
    _check_east_is_along_x(u, v, in_x, sphere or is_longitude)
    clock = _Clock(in_time, sphere)
    for velocity in () if sphere else (u, v):
        _check_unit_of_time(velocity, clock)
    times = [clock.number(time, "time") for time in clock.coordinate.values]
    if times != sorted(times):
        raise BadInput(f"the flow's times must rise: use .sortby({time_dim!r}), and a negative `duration` to go back")
    if end is not None and duration is not None:
        raise BadInput("give `end` or `duration`, but not both")
    if end is None and duration is None and len(times) == 1:
        raise BadInput("the flow is steady, so give a `duration`")
    if (sphere and len(times) == 1 and not clock.has_dates and duration is not None
            and _is_plain_number(step) != _is_plain_number(duration)):
        raise BadInput('give a unit to both `step` and `duration`, as in "5D", or give both in seconds')
    length = None if duration is None else clock.length(duration, "duration")
    first = clock.number(start, "start") if start is not None else times[-1 if length and length < 0 else 0]
    last = first + length if length is not None else times[-1] if end is None else clock.number(end, "end")
    if len(times) > 1 and not times[0] <= min(first, last) <= max(first, last) <= times[-1]:
        raise BadInput(f"the particles move from {clock.time(first)} to {clock.time(last)}, but the flow lasts only "
                       f"from {clock.time(times[0])} to {clock.time(times[-1])}")
    if not (max_step := abs(clock.length(step, "step"))) > 0:
        raise BadInput("`step` must not be zero")
    if record_every is not None and (not isinstance(record_every, numbers.Integral) or record_every < 1):
        raise BadInput(f"`record_every` is a number of steps, from 1 up, and not {record_every!r}")
    every = int(record_every or 1)
    steps = every * max(1, math.ceil(abs(last - first) / max_step / every * (1 - 1e-12)))

    x, y = _seeds(x, y)
    flat = [np.ascontiguousarray(seeds.values, float).ravel() for seeds in (x, y)]
    axes = [times, *(one.values.astype(float).tolist() for one in (in_y, in_x))]
    for name, seeds, axis in ("x", flat[0], 2), ("y", flat[1], 1):
        if axis not in job.grid._periodic_axes:
            _warn_of_seeds_outside(seeds, axes[axis], name, described[axis], sphere)
    job._identity.append(repr((hashlib.sha256(b"".join(flat)).hexdigest(), axes, sphere, scale, first, last, steps)))
    positions_of = _engine.advect(job._plan, job._field(u), job._field(v), axes, sphere, scale, *flat, first, last,
                                  steps, every if record_every else 0)

    def read(result: Any) -> "xarray.Dataset":
        dims = ("time", *x.dims) if record_every else x.dims
        shape = (steps // every + 1, *x.shape) if record_every else x.shape
        recorded = [clock.time(at) for at in np.linspace(first, last, steps // every + 1 if record_every else 2)]
        return xarray.Dataset({name: (dims, values.reshape(shape), own.attrs.get("units") and
                                      {"units": own.attrs["units"]})
                               for name, own, values in zip("xy", (in_x, in_y), positions_of(result))},
                              coords={**x.coords, "time": recorded if record_every else recorded[-1]})

    return Answer(job.grid, read)


def declare_in_own_job(job: Any, u: Any, v: Any, *others: Any) -> Answer:
    if len(job.grid.cells) != 3:
        raise BadInput("particles need a job with the dimensions time, y and x, as Job.like(u) makes it")
    u, v = arranged(u, v, job.grid._dimensions.declared)
    Fields({"u": u, "v": v})
    _, *space = describe(u).values()
    if _is_x_before_y(*space) or any(axis.role == Role.time for axis in space):
        raise BadInput(f"particles need a job with the dimensions time, y and x in that order, and not {u.dims}: "
                       "transpose u before Job.like(u)")
    return declare(job, u, v, *others)
