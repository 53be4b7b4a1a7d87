"""Supplies the engine with the cells of a Dataset's variables, in the form in which a file would store them.

Those in memory are used where they lie. The engine reads a box of files by itself. Anything else is computed in the
workers, a box at a time. See libs/io/supplied_file.hpp, and journal/census-in-the-process.md.
"""

import concurrent.futures
import contextlib
import functools
import os
import sys
import warnings
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from .. import _engine
from .._errors import BadInput
from .._fingerprint._digest import digest_of
from .._plans import _fields
from .._reading import _threads
from .._reading._description import header_of
from .._reading._lazy import Corner, Picked, View
from .._reading._packing import PACKING, NotAsStored, StoredForm, is_packed_alike, refuse_if_left_shuffled
from .._reading._retries import repeated
from .._reading._script_input import ScriptInput

_MAX_CELLS_AT_ONCE = 1 << 24
_MAX_CELLS_IN_CACHE = 1 << 18
_MAX_KEPT_BYTES = 32 << 20  # A block reads its cells once for its neighbors, and once for itself.


def _slices(shape: tuple[int, ...], max_cells: int) -> list[Any]:
    leading = next((n for n in range(len(shape) - 1) if np.prod(shape[n:]) <= max_cells), len(shape) - 2)
    return [index or ... for index in np.ndindex(shape[:max(leading, 0)])]


def _cells_of(part: Any, **options: Any) -> np.ndarray:
    """`values` would drop a mask that Dask's chunks have."""
    if not hasattr(part._data, "dask"):
        return part.values
    cells = part._data.compute(**options)
    return _fields.unmasked(cells) if part.dtype.kind == "f" else np.asarray(cells)


def _is_computed_elsewhere(data: Any) -> bool:
    if not hasattr(data, "dask"):
        return False
    import dask.threaded

    return dask.base.get_scheduler(collections=[data]) not in (dask.threaded.get, dask.local.get_sync)


@contextlib.contextmanager
def _reading_here(variable: Any, script: ScriptInput) -> Iterator[Callable[[Any], np.ndarray]]:
    """Gives what reads the part at an index. In Dask's other processes, no `Watch` would see Zarr miss a chunk."""
    options = {}
    with script.reading(variable), contextlib.ExitStack() as stack:
        if _is_computed_elsewhere(variable._data):
            pool = stack.enter_context(_threads.pool_for(variable._data))
            options = dict(scheduler=sys.modules["dask.threaded"].get, pool=pool)
        elif hasattr(variable._data, "dask"):
            stack.enter_context(_threads.keeping_netcdf_open())
        yield lambda index: repeated(functools.partial(_cells_of, variable[index], **options))


class Cells:
    """These are all zero, which will do to recognise the grid.

    Attributes:
        source: what the job must declare as its input.
    """

    source: Any = None

    def __init__(self, name: str, variable: Any) -> None:
        self.name, self.variable, self.form = name, variable, StoredForm(name, variable, is_changed=False)
        self._surplus_axes: list[int] = header_of(variable, name).surplus_axes([])
        # The engine reads a field on tiles a plane at a time, and counts its second and third axes as one.
        self._is_merged = variable.ndim == 5 and not self._surplus_axes

    def _use_own_values(self) -> None:
        self.form = StoredForm(self.name, self.variable, is_changed=True)

    def _without_surplus(self, of_axes: Any) -> list[Any]:
        return [one for axis, one in enumerate(of_axes) if axis not in self._surplus_axes]

    def supplier(self) -> Any:
        return _engine.Supplier.computed(self, self.form.dtype.itemsize, [])

    def read(self, lower: Corner, upper: Corner) -> np.ndarray:
        return np.zeros(np.subtract(upper, lower), self.form.dtype)

    def prefetch(self, lower: Corner, upper: Corner) -> None:
        pass


class InMemory(Cells):
    """A variable that is no field is loaded, since the engine reads those on any thread."""

    def __init__(self, name: str, variable: Any, script: ScriptInput, is_field: bool) -> None:
        super().__init__(name, variable)
        self._is_field = is_field
        refuse_if_left_shuffled(name, variable)
        with _reading_here(variable, script) as read:
            values = np.asarray(read(...))
        try:
            self.source = self._stored(values)
        except NotAsStored:
            self._use_own_values()
            self.source = self._stored(values)

    def _stored(self, values: np.ndarray) -> np.ndarray:
        def convert(index: Any) -> None:
            if self._is_field:
                self.form.refuse_unknown_land(values[index])
            if stored is not values:
                stored[index] = self.form.pack(np.atleast_1d(values[index])).reshape(values[index].shape)

        is_ready = not self.form.packs and values.dtype == self.form.dtype and values.flags["C"] and values.flags["A"]
        stored = values if is_ready else np.empty(values.shape, self.form.dtype)
        first, *others = _slices(values.shape, _MAX_CELLS_IN_CACHE)
        convert(first)
        # Packing changes the filters of warnings for a moment, which threads may not undo in order.
        with warnings.catch_warnings(), concurrent.futures.ThreadPoolExecutor(
                min(len(os.sched_getaffinity(0)), 8)) as pool:
            list(pool.map(convert, others))
        return stored

    def supplier(self) -> Any:
        shape = self._without_surplus(self.source.shape) or [1]
        if self._is_merged:
            shape[1:3] = [shape[1] * shape[2]]
        return _engine.Supplier.in_memory(self.source, shape, self.form.dtype.itemsize)


class Lazy(Cells):
    """A field that is not in memory. If it is computed, `on_read` is shown each box: its corner and its values."""

    def __init__(self, name: str, variable: Any, script: ScriptInput) -> None:
        super().__init__(name, variable)
        self.source, self._reader, self._lock = script.dataset[name], script.reader, script.lock
        self.on_read: Callable[[Corner, np.ndarray], None] = lambda lower, values: None
        self._kept: dict[tuple[int, ...], np.ndarray] = {}
        self._kept_bytes = 0
        self._boundaries = [] if self._is_merged else self._without_surplus(self._reader.chunk_boundaries(self.source))
        view = self._reader._view_of(self.source)
        in_files = self._supplier_from_files(view.view if isinstance(view, Picked) else view)
        self._in_files = in_files if isinstance(view, View) else None
        if in_files is None:
            refuse_if_left_shuffled(name, variable)
        if self.form.packs and in_files is None:  # only its values can tell whether they still fit the packing
            with _reading_here(variable, script) as read:
                try:
                    for index in _slices(variable.shape, _MAX_CELLS_AT_ONCE):
                        self.form.pack(read(index))
                except NotAsStored:
                    self._use_own_values()

    def _supplier_from_files(self, view: Any) -> Any:
        """None unless they all store it just as the variable remembers."""
        if not isinstance(view, View) or "dtype" not in self.variable.encoding or (
                view.stored.type() != self.form.signed_type.name or len(set(map(digest_of, view.decoders))) > 1):
            return None
        stored = {key: value if kind in ("text", "other") else np.array(value).astype(kind)
                  for key, (kind, value) in view.stored.attributes().items() if key in PACKING}
        with contextlib.suppress(BadInput, TypeError):  # the files differ, or an attribute is no number
            own = self.variable.encoding | self.variable.attrs
            # Of a Zarr array's two fill values, xarray keeps the one that the engine lists last as a missing value.
            kept = [*np.ravel(own.get("missing_value", [])), *np.ravel(own.get("_FillValue", []))]
            if "_FillValue" in own and np.array_equal(kept, np.ravel(stored.get("missing_value", []))):
                self.form.heed(stored.get("_FillValue", []))
                stored |= {key: own.get(key, []) for key in ("_FillValue", "missing_value")}
            if is_packed_alike(own, stored):
                return _engine.Supplier.stored_in(view.stored)
        return None

    def supplier(self) -> Any:
        return self._in_files or _engine.Supplier.computed(self, self.form.dtype.itemsize, self._boundaries)

    def _own_box(self, lower: Corner, upper: Corner) -> tuple[Corner, Corner]:
        lower, upper = list(lower), list(upper)
        if self._is_merged:
            assert upper[1] == lower[1] + 1
            lower[1:2] = divmod(lower[1], self.variable.shape[2])
            upper[1:2] = lower[1] + 1, lower[2] + 1
        for axis in self._surplus_axes:
            lower.insert(axis, 0)
            upper.insert(axis, 1)
        return lower, upper

    def prefetch(self, lower: Corner, upper: Corner) -> None:
        self._reader.prefetch(self.source, *self._own_box(lower, upper))

    def read(self, lower: Corner, upper: Corner) -> np.ndarray:
        if (key := (*lower, *upper)) not in self._kept:
            while self._kept_bytes > _MAX_KEPT_BYTES:
                self._kept_bytes -= self._kept.pop(next(iter(self._kept))).nbytes
            with self._lock:
                self._kept[key] = self._compute(*self._own_box(lower, upper))
            self._kept_bytes += self._kept[key].nbytes
        return self._kept[key]

    def _compute(self, lower: Corner, upper: Corner) -> np.ndarray:
        values = self._reader.read_box(self.source, lower, upper)
        self.form.refuse_unknown_land(values)
        self.on_read(lower, values)
        try:
            return np.ascontiguousarray(self.form.pack(values))
        except NotAsStored:
            raise BadInput(f"{self.name} no longer fits its packing, so it has changed while it was being read: open "
                           "it again, and start a new job") from None
