"""xarray's outer join gives NaN for a velocity whose file is missing, and the census would take that for land."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from .._errors import BadInput
from .._reading._lazy import Corner
from .._reading._script_input import ScriptInput


class PaddedSnapshots:
    """Refuses a snapshot that has values of one velocity and none of the other. It reads only until it finds a value.

    Args:
        time_axes: for each of the two velocities, the number of its axis of time.
    """

    def __init__(self, script: ScriptInput, time_axes: Mapping[str, int]) -> None:
        self._reader, self._axes = script.reader, time_axes
        self._fields: dict[str, Any] = {name: script.dataset[name] for name in time_axes}
        self._known: dict[str, dict[int, bool]] = {name: {} for name in time_axes}

    def check_box(self, name: str, lower: Corner, values: np.ndarray) -> None:
        """Of a box that has just been read."""
        axis = self._axes[name]
        for snapshot, part in enumerate(np.moveaxis(values, axis, 0), lower[axis]):
            if snapshot not in self._known[name] and np.isfinite(part).any():
                self._known[name][snapshot] = True
            self._check(name, snapshot)

    def check_all(self, name: str) -> None:
        for snapshot in self._snapshots(name):
            self._check(name, snapshot)

    def _snapshots(self, name: str) -> range:
        return range(self._fields[name].shape[self._axes[name]])

    def _check(self, name: str, snapshot: int) -> None:
        other, = self._axes.keys() - {name}
        if not self._has_values(name, snapshot) and self._has_values(other, snapshot) and any(
                self._has_values(name, one) for one in self._snapshots(name)):
            raise BadInput(f"snapshot {snapshot} has values of {other} but none of {name}, as when xarray has joined "
                           f"files and one of {name} was missing. Add it, leave out that snapshot, or pass the paths "
                           "instead")

    def _has_values(self, name: str, snapshot: int) -> bool:
        def has_some(place: tuple[int, ...]) -> bool:
            lower, upper = [*place, 0, 0], [*(at + 1 for at in place), *shape[-2:]]
            lower.insert(axis, snapshot)
            upper.insert(axis, snapshot + 1)
            values = self._reader.read_box(field, lower, upper)
            return bool(np.isfinite(values.flat[::997]).any() or np.isfinite(values).any())

        if snapshot not in self._known[name]:
            field, axis = self._fields[name], self._axes[name]
            shape = field.shape[:axis] + field.shape[axis + 1:]
            self._known[name][snapshot] = any(map(has_some, np.ndindex(shape[:-2])))
        return self._known[name][snapshot]
