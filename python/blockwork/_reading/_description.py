"""Asks the engine what a field's axes are: see include/blockwork/io/description.hpp."""

import dataclasses
import functools
from collections.abc import Callable, Hashable, Iterable, Mapping
from typing import Any

import numpy as np

from .. import _engine
from ._datasets import Variable
from ._dimensions import names_of

Role = _engine.AxisRole

_TELLING_ATTRIBUTES = "axis", "long_name", "positive", "standard_name", "Unit", "units"
_MAX_AUXILIARY_CELLS = 1 << 20  # more are the positions of observations, which may not fit in memory


def _holds_times(variable: Any) -> bool:
    """Dates or durations that xarray has decoded. An index of objects is in memory."""
    if variable.dtype.kind == "O" and variable.size and getattr(variable, "_in_memory", False):
        first = variable.values.flat[0]
        return hasattr(first, "day") or hasattr(first, "total_seconds")
    return variable.dtype.kind in "Mm" or str(variable.dtype).startswith("period")


def header_of(variable: Any, name: Hashable = "") -> Any:
    """What a file's header would say about a variable of xarray or `bw.open`."""
    own = getattr(variable, "attrs", {})
    texts = {key: own[key].encode(errors="replace").decode() for key in _TELLING_ATTRIBUTES
             if isinstance(own.get(key), str)}
    has_times = _holds_times(getattr(variable, "variable", variable))
    if has_times:
        texts["units"] = "seconds since a date"
    return _engine.Header(str(name), list(map(str, names_of(variable) or ())), list(variable.shape),
                          has_times or variable.dtype.kind in "fiu", texts)


def units_of(variable: Any) -> str:
    return header_of(variable).written_units()


def unit_of(variable: Any, quantity: Any) -> Any:
    """The engine's Unit; or None, unless the variable has one of that quantity."""
    unit = _engine.parse_unit(units_of(variable))
    return unit if unit is not None and unit.quantity == quantity else None


@dataclasses.dataclass
class Axis:
    """One dimension of a field. `coordinate` is the name of the variable that says where its cells are, if any."""

    dim: Hashable
    length: int
    coordinate: Hashable | None
    described: Any
    read: Callable[[], np.ndarray | None]

    @property
    def role(self) -> Any:
        return self.described.role

    @functools.cached_property
    def layout(self) -> Any:
        """The engine's AxisLayout. Only a horizontal axis whose coordinate holds numbers has one."""
        if self.role not in (Role.x, Role.y) or self.coordinate is None:
            return None
        if (self.coordinate != self.dim and self.length > _MAX_AUXILIARY_CELLS) or (values := self.read()) is None:
            return None
        return self.described.layout(np.ascontiguousarray(values, float))

    @property
    def holes(self) -> list[int]:
        return self.layout.holes if self.layout else []


def _read(field: Any, axis: int, name: Any) -> np.ndarray | None:
    if not isinstance(field, Variable):
        return field.coords[name].variable.to_base_variable().compute(scheduler="synchronous").values
    raw = _engine.coordinate_of(field._raw, axis, name)
    return None if raw is None else Variable(raw, [name], float).values


def _headers(dims: Iterable[Hashable], shape: Iterable[int], coords: Mapping[Hashable, Any]) -> list[Any]:
    """Of a field, and then of its 1-D coordinates."""
    lines = {name: one for name, one in coords.items() if one.ndim == 1}
    own = _engine.Header("", list(map(str, dims)), list(shape), True, {"coordinates": " ".join(map(str, lines))})
    return [own, *(header_of(one, name) for name, one in lines.items())]


def describe(field: Any) -> dict[Hashable, Axis]:
    """By the names of its dimensions. It reads no coordinate until a layout is asked for."""
    dims, coords = names_of(field) or (), getattr(field, "coords", {})
    names = {str(name): name for name in coords}
    if isinstance(field, Variable):
        found = header_of(field).axes_in_file_of(field._raw)
    else:
        headers = _headers(dims, field.shape, coords)
        found = headers[0].axes(headers)
    return {dim: Axis(dim, length, names.get(name, name), described,
                      functools.partial(_read, field, axis, names.get(name, name)))
            for axis, (dim, length, (described, name)) in enumerate(zip(dims, field.shape, found))}


def times_of(field: Any) -> list[Hashable]:
    """Those of its dimensions that are time."""
    return [dim for dim, axis in describe(field).items() if axis.role == Role.time]


def surplus_dims(sizes: Mapping[Hashable, int], coords: Mapping[Hashable, Any]) -> list[Hashable]:
    """Those of length 1 to leave out, so that no more than four remain."""
    own, *others = _headers(sizes, sizes.values(), coords)
    return [list(sizes)[axis] for axis in own.surplus_axes([own, *others])]
