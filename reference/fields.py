"""What a NetCDF file says about a field, by docs/spec/fields.md: its values, units, axes and times.

census.py and census_grids.py read through this. It expects valid input, and knows fewer spellings than the census.
"""
import re
from collections.abc import Sequence
from typing import Any

import netCDF4
import numpy as np

LENGTHS = {"mm|millimet(er|re)s?": 1e-3, "cm|centimet(er|re)s?": 1e-2, "dm|decimet(er|re)s?": 0.1, "m|met(er|re)s?": 1.0,
           "km|kilomet(er|re)s?": 1e3, "ft|foot|feet": 0.3048, "mi|miles?": 1609.344, "nmi|nautical.miles?": 1852.0}
DURATIONS = {"s|sec(ond)?s?": 1.0, "min(ute)?s?": 60.0, "h|h(ou)?rs?": 3600.0, "d|days?": 86400.0,
             "months?": 365.242198781 * 7200, "a|y(ea)?rs?": 365.242198781 * 86400}
STANDARD_ROLES = {"time": "time", "x": "(grid_)?longitude|projection_x_.*", "y": "(grid_)?latitude|projection_y_.*",
                  "z": "depth|height|altitude|(air|sea_water)_pressure|model_level_number|(ocean|atmosphere)_.*_coordinate.*",
                  "other": "realization"}
COMPASS = r"deg(?:ree)?s?[-_ ,.(]*(?:(e|east|longitude)|n|north|latitude)\)?"
SPELLED_DATE = (r"\d{4}((0[1-9]|1[0-2])((0[1-9]|[12]\d|3[01])(([01]\d|2[0-4])([0-5]\d){0,2})?)?"
                r"|(?!000)([012]\d\d|3[0-5]\d|36[0-6]))\.\d*")
ANGLE = r"(nav_|geo|grid_|[rgxytuv])?({}.*|{}[cfhpqrstuv]?([_\d].*)?)"
LONGITUDE, LATITUDE = "long|" + ANGLE.format("longitude", "lon"), ANGLE.format("latitude", "lat")
NAMED_ROLES = {"time": "time.*|ocean_time", "x": LONGITUDE + r"|x[cfghpqtuv]?([_\d].*)?|xi_.*|easting|nlon|west_east",
               "y": LATITUDE + r"|y[cfghpqtuv]?([_\d].*)?|eta_.*|northing|nlat|south_north",
               "z": r"(z[cfilptuw]?|p?lev)([_\d].*)?|depth.*|levels?|olevel|zlev|nav_lev|nz|height|altitude|pres"
                    "|pressure|s_rho|s_w|s[tw]_ocean|bottom_top|sigma|k|k_[lu]|k_p1|n?layers?|nlev(els)?|model_level|elevation",
               "tiles": "faces?|nface|nf|tiles?",
               "other": "members?|member_id|ens|ensemble(_member)?|realization|number|station|bnds|nbnd|bounds|nv"}


def text(variable: Any, attribute: str) -> str:
    return str(getattr(variable, attribute, "")).lower()


def units(variable: Any) -> str:
    return text(variable, "units") or text(variable, "Unit")


def size_in(table: dict[str, float], word: str) -> float | None:
    return next((size for pattern, size in table.items() if re.fullmatch(pattern, word.strip())), None)


def metres(variable: Any) -> float | None:
    return size_in(LENGTHS, units(variable))


def scale_of(unit: str) -> float | None:
    """To metres, or to metres per second."""
    speed = re.fullmatch(r"(.+?) *(?:/| per ) *(\w+)|(.+?)[ .*]*(s|[a-z]+)(?:\^|\*\*)?\{?-1\}?", unit.strip())
    if not speed:
        return size_in(LENGTHS | {"": 1.0, "knots?|kts?": 1852 / 3600, "mph": 1609.344 / 3600}, unit)
    parts = [part for part in speed.groups() if part]
    splits = [(parts[0] + parts[1][:cut], parts[1][cut:]) for cut in range(len(parts[1]))]  # as in "cms-1"
    sizes = ((size_in(LENGTHS, above), size_in(DURATIONS, below)) for above, below in splits)
    return next((above / below for above, below in sizes if above and below), None)


def angle_of(variable: Any) -> str | None:
    """ "x" for a longitude, and "y" for a latitude."""
    if found := re.fullmatch(COMPASS, units(variable)):
        return "x" if found[1] else "y"
    if not re.match("$|deg|rad", units(variable)):
        return None
    name = variable.name.lower()
    for role, word, pattern in ("x", "longitude", LONGITUDE), ("y", "latitude", LATITUDE):
        if text(variable, "standard_name") in (word, "grid_" + word) or (
                word[:3] in name if variable.ndim > 1 or units(variable) else re.fullmatch(pattern, name)):
            return role
    return None


def degrees(variable: Any) -> float | None:
    """In one unit of a coordinate, if that is an angle."""
    if units(variable).startswith("rad"):
        return 180 / np.pi
    return 1.0 if units(variable).startswith("deg") or angle_of(variable) else None


def direction_of(field: Any) -> str | None:
    name = text(field, "standard_name")
    if found := re.search("_(x|y)_|_grid_(east|north)ward_", f"_{name}_"):
        return found[1] or {"east": "x", "north": "y"}[found[2]]
    words = name or ("" if "grid" in text(field, "long_name") else text(field, "long_name"))
    return next((way for way in ("east", "north") if way + "ward" in words), None)


def valid_range(variable: Any, dtype: np.dtype) -> tuple[Any, ...]:
    """In the units in which the cells are stored. `dtype` is the type that they are meant to have."""
    scale, offset = float(getattr(variable, "scale_factor", 1)), float(getattr(variable, "add_offset", 0))

    def stored(name: str, places: list[int]) -> Any:
        numbers, bounds = np.ravel(getattr(variable, name, [])), np.array([-np.inf, np.inf])
        if len(numbers) != len(places) or numbers.dtype.kind not in "fiu":
            return None
        bounds[places] = numbers
        if dtype.kind == "f":
            return None if numbers.dtype.kind != "f" and numbers.itemsize <= 2 else bounds
        if numbers.dtype.kind == "f":
            return np.sort((bounds - offset) / scale) if bounds[0] <= bounds[1] else None
        bounds[places] += (numbers < 0) * (dtype != variable.dtype) * 2.0 ** (8 * dtype.itemsize)
        return bounds if np.iinfo(dtype).min <= min(bounds[places]) <= max(bounds[places]) <= np.iinfo(dtype).max else None

    both = stored("valid_range", [0, 1])
    given = [both] if both is not None else [stored("valid_min", [0]), stored("valid_max", [1])]
    ranges = np.array([(-np.inf, np.inf), *(one for one in given if one is not None)])
    least, greatest = np.nanmax(ranges[:, 0]), np.nanmin(ranges[:, 1])
    if least > greatest or variable.dimensions == (variable.name,) or (" since " in units(variable) and variable.ndim < 2):
        return -np.inf, np.inf
    types = [np.asarray(getattr(variable, name, 0.0)).dtype for name in ("valid_range", "valid_min", "valid_max")]
    others = [one.kind in "iu" and one != variable.dtype for one in types]
    if dtype.kind != "f" and dtype.itemsize > 1 and (others[0] or all(others[1:])) and (
            greatest - least < min(256, 0.9 / abs(scale))):
        least, greatest = np.sort((np.array([least, greatest]) - offset) / scale)
    turn = 360 / abs(scale) if angle_of(variable) == "x" else 0
    bounds = np.array([least - turn, greatest + turn])
    return tuple(bounds.astype(dtype) if dtype.kind == "f" else np.trunc(bounds + np.copysign(0.5, bounds)))


def unpacked(variable: Any, index: Any = ...) -> Any:
    """In float64, with NaN for what is missing."""
    variable.set_auto_maskandscale(False)
    raw = np.asarray(variable[index])
    has_default = raw.itemsize > 1 or (hasattr(variable, "scale_factor") and "filling on" in repr(variable))
    default = np.array([netCDF4.default_fillvals[raw.dtype.str[1:]]] * has_default, raw.dtype)
    is_missing = np.zeros(raw.shape, bool)
    for fills in getattr(variable, "_FillValue", default), getattr(variable, "missing_value", []):
        fills = np.atleast_1d(fills)
        if raw.dtype.kind in "iu" and fills.dtype.kind == "f":
            fills = np.where(np.abs(fills) > 2.0**64, 0, fills)
        is_missing |= np.isin(raw, fills.astype(raw.dtype))
    if raw.dtype.kind == "i" and text(variable, "_Unsigned") == "true":
        raw = raw.astype(raw.dtype.str.replace("i", "u"))
    least, greatest = valid_range(variable, raw.dtype)
    values = np.where(is_missing | (raw < least) | (raw > greatest), np.nan, raw.astype(float))
    return values * float(getattr(variable, "scale_factor", 1)) + float(getattr(variable, "add_offset", 0))


def coordinate_values(variable: Any) -> Any:
    """Unpacked by netCDF4, which is in the type of their scale. None of them is missing."""
    variable.set_auto_maskandscale(True)
    variable.set_auto_mask(False)
    return np.asarray(variable[...], float)


def _first_match(patterns: dict[str, str], word: str) -> str | None:
    return next((role for role, pattern in patterns.items() if re.fullmatch(pattern, word)), None)


def role_of(coordinate: Any) -> str | None:
    if "since" in units(coordinate):
        return "time"
    if re.fullmatch(COMPASS, units(coordinate)):
        return angle_of(coordinate)
    is_vertical = (text(coordinate, "positive") in ("up", "down") and not units(coordinate).startswith("deg")
                   or re.fullmatch("h?pa|mbar|millibars?|dbar|decibar", units(coordinate)))
    return ({"t": "time", "z": "z", "y": "y", "x": "x"}.get(text(coordinate, "axis"))
            or _first_match(STANDARD_ROLES, text(coordinate, "standard_name"))
            or _first_match(NAMED_ROLES, coordinate.name.lower()) or ("z" if is_vertical else None))


def describe_axis(file: Any, dimension: str) -> tuple[str | None, Any]:
    """Its role and its coordinate, each of which may be None."""
    on_axis = [one for one in file.variables.values() if one.dimensions == (dimension,) and np.dtype(one.dtype).kind in "fiu"]
    own = next((one for one in on_axis if one.name == dimension), None)
    role = (None if own is None else role_of(own)) or _first_match(NAMED_ROLES, dimension.lower())
    if not role and (roles := {role_of(one) for one in on_axis} - {None}):
        role = "time" if "time" in roles else roles.pop() if len(roles) == 1 else "other"
    listed = " ".join(getattr(one, "coordinates", "") for one in file.variables.values()).split()

    def merit(one: Any) -> tuple[bool, ...]:
        return units(one) not in ("", "1", "none", "level") or bool(angle_of(one)), one is own, one.name in listed

    return role, max((one for one in on_axis if one is own or (role and role_of(one) == role)), key=merit, default=None)


def roles_of(field: Any) -> list[str | None]:
    axes = [describe_axis(field.group(), name) for name in field.dimensions]
    roles = [role for role, _ in axes]
    for at, (name, (_, coordinate)) in enumerate(zip(field.dimensions, axes)):
        unit = units(coordinate) if {"x", "y"} <= set(roles) or at < field.ndim - 2 else ""
        if not roles[at] and "time" not in roles and (re.fullmatch("t|.*time.*", name.lower()) or size_in(DURATIONS, unit)):
            roles[at] = "time"
        elif not roles[at] and "z" not in roles and size_in(LENGTHS, unit):
            roles[at] = "z"
    return roles


class View:
    """A variable with some of its axes, in another order. Those that are left out have one cell."""

    def __init__(self, variable: Any, axes: Sequence[int], has_time: bool = False) -> None:
        self._variable, self._axes, self.has_time = variable, list(axes), has_time
        self.dimensions = tuple(variable.dimensions[axis] for axis in axes)
        self.shape, self.ndim = tuple(variable.shape[axis] for axis in axes), len(axes)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._variable, name)

    def __getitem__(self, index: Any) -> Any:
        """`index` is along the first axis, or ... for all."""
        kept = self._axes[index is not ...:]
        key = [slice(None) if axis in kept else index if axis in self._axes else 0 for axis in range(self._variable.ndim)]
        return np.transpose(self._variable[tuple(key)], np.argsort(np.argsort(kept)))

    def __repr__(self) -> str:
        return repr(self._variable)

    def transposed(self) -> "View":
        return View(self._variable, [*self._axes[:-2], self._axes[-1], self._axes[-2]], self.has_time)

    def has_x_before_y(self) -> bool:
        roles = tuple(roles_of(self._variable)[axis] for axis in self._axes[-2:])
        return roles in (("x", "y"), ("x", None), (None, "y"))


def ordered_like(variable: Any, plane: Sequence[str]) -> Any:
    """With those two dimensions last, if it has them."""
    names = variable.dimensions
    if names[-2:] == tuple(plane) or not set(plane) <= set(names):
        return variable
    return View(variable, [at for at, name in enumerate(names) if name not in plane] + [*map(names.index, plane)])


def arranged(field: Any, leading: str | None, plane: Sequence[str] = ()) -> View:
    """On ([time,] [depth,] and the two horizontal axes in their stored order). ValueError names what is unknown."""
    roles, axes = roles_of(field), sorted(range(field.ndim), key=lambda axis: field.shape[axis] == 1)
    if len(set(plane) & set(field.dimensions)) == 2:
        horizontal = sorted(map(field.dimensions.index, plane))
    elif {"x", "y"} <= set(roles):
        horizontal = sorted(next(axis for axis in axes if roles[axis] == role) for role in "xy")
    else:
        horizontal = [axis for axis, role in enumerate(roles) if role not in ("time", "other")][-2:]
    if len(horizontal) < 2:
        raise ValueError("name variables on the axes ([time,] [depth,] y, x)")
    rest = [axis for axis in axes if axis not in horizontal]
    found = {name: next((axis for axis in rest if roles[axis] == role), None) for name, role in (("time", "time"), ("depth", "z"))}
    unmarked = sorted(axis for axis in rest if not roles[axis] and field.shape[axis] > 1)
    if found["time"] is None and len(rest) == 2 and 0 in unmarked and field.get_dims()[0].isunlimited():
        found["time"] = 0
    elif found["time"] is None and (dated := [
            axis for axis in unmarked if field.dimensions[axis] in ("year", "month", "dayofyear")]):
        found["time"] = dated[0]
    elif set(found.values()) == {None} and len(unmarked) == 2 and leading == "time":
        found["time"], found["depth"] = unmarked
    for axis in [axis for axis in rest if axis not in found.values() and field.shape[axis] > 1]:
        if not leading or roles[axis] == "tiles" or (found[leading] is not None and field.shape[found[leading]] > 1):
            raise ValueError(f"nothing marks '{field.dimensions[axis]}' as time or depth; give --leading, or cut out one")
        found[leading] = axis
    return View(field, [axis for axis in found.values() if axis is not None] + horizontal, found["time"] is not None)


def _lower_median(values: Any) -> float:
    return np.sort(values)[(len(values) - 1) // 2] if len(values) else 0


def _holes(steps: Any) -> list[int]:
    """The cells that are no neighbors of the one before."""
    usual = _lower_median(steps)
    is_even = 4 * np.sum(abs(steps - usual) <= 0.15 * usual) >= 3 * len(steps)
    doubled = np.flatnonzero(abs(steps / 2 - usual) <= 0.15 * usual)
    is_even = is_even and not (len(doubled) >= 4 and np.ptp(np.diff(doubled)) <= 2)  # it was coarsely rounded

    def is_hole(at: int) -> bool:
        around = max(_lower_median(steps[max(at - 3, 0):at]), _lower_median(steps[at + 1:at + 4]))
        return steps[at] > (1.75 if is_even and abs(around - usual) <= 0.15 * usual else 5) * around

    return [at + 1 for at in np.flatnonzero(steps > 1.75 * usual * is_even) if len(steps) >= 3 and is_hole(at)]


def lay_out(values: Any, is_longitude: bool) -> tuple[Any, Any, bool]:
    """The coordinate of each of the census's cells, its index in the file (-1 in a hole), and whether they are periodic."""
    changes, is_closed = np.diff(values), False
    if is_longitude and (changes > 0).any() and (changes < 0).any():
        sign = 1 if 2 * np.sum((changes + 180) % 360 > 180) >= len(changes) else -1
        values = values + 360 * sign * np.r_[0, np.cumsum(sign * changes < 0)]

    def step_at_ends() -> float:
        steps = abs(np.diff(values))
        return max(_lower_median(steps[:3]), _lower_median(steps[-3:]))

    if is_longitude and len(distinct := values[abs(values - values[0]) < 360 - 0.15 * step_at_ends()]) >= 2:
        values, span = distinct, abs(distinct[-1] - distinct[0])
        step = span / (len(values) - 1)
        is_closed = 360 - span <= 1.5 * step_at_ends() or (not _holes(abs(np.diff(values))) and abs(360 - span - step) <= step / 10)
    steps, places = abs(np.diff(values)), np.arange(len(values))
    holes = _holes(steps)
    if is_closed and holes:
        first = max(holes, key=lambda cell: steps[cell - 1])
        places = np.roll(places, -first)
        values = values[places] + np.copysign(360, values[-1] - values[0]) * (places < first)
    before = [at for at in range(1, len(places)) if places[at] in holes]
    middles = [(values[at - 1] + values[at]) / 2 for at in before]
    return np.insert(values, before, middles), np.insert(places, before, -1), bool(is_closed and not holes)


def times_of(fields: Sequence[View]) -> Any:
    """Of each snapshot, in the units of the first file; NaN where there is none."""
    times, wanted = [], None
    for field in fields:
        file = field.group()
        scalars = (one for one in file.variables.values() if one.size == 1 and "since" in units(one))
        time = describe_axis(file, field.dimensions[0])[1] if field.has_time else next(scalars, None)
        if time is None or "%" in units(time):
            times.append(np.full(field.shape[0] if field.has_time else 1, np.nan))
            continue
        values, calendar, own = np.ravel(unpacked(time)), text(time, "calendar") or "standard", getattr(time, "units", "")
        wanted = wanted or own
        if own != wanted and "since" in own and "since" in wanted:
            values = netCDF4.date2num(netCDF4.num2date(values, own, calendar), wanted, calendar)
        times.append(values)
    joined = np.concatenate(times)
    is_count = "since" in (wanted or "") or size_in(DURATIONS, (wanted or "").lower())
    spell_dates = not is_count and all(re.fullmatch(SPELLED_DATE, f"{one:f}") for one in joined)
    return joined * np.nan if spell_dates else joined


def gaps_in_time(times: Any) -> set[int]:
    """The snapshots before which every track ends."""
    changes = np.diff(times)
    known = np.flatnonzero(np.isfinite(changes) & (changes != 0))
    known = known[np.sign(changes[known]) == np.sign(changes[known[:1]])]
    steps = abs(changes[known])
    return {int(known[k]) + 1 for k in range(1, len(steps)) if steps[k] > 5 * (1 + 1e-6) * np.median(steps[max(k - 9, 0):k])}
