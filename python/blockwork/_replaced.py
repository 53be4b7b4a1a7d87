"""Notices that a file or store is no longer the one that xarray opened.

xarray keeps the old file's attributes, and often the old file itself, while the engine opens the
path. The new numbers would then be unpacked by the old scale, or given the old coordinates.
"""

import contextlib
import functools
import gc
import os
import pathlib
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

import numpy as np

from ._errors import BadInput
from ._identity import paths_of_leaf, stacks_under
from ._lazy import NOT_RECOGNISED, Expression, Indexed, Picked, View
from ._openings import Axis, axes_as_opened, has_changed_since_opened
from ._packing import PACKING
from ._retries import repeated
from ._stamps import Coordinate, coordinates_beside, has_other_shape, header_of, is_other_header, unwrapped


def _packing(attributes: Mapping[str, Any]) -> dict[str, Any]:
    """What these attributes do to the stored numbers."""
    def numbers(*names: str) -> list[float]:
        return [float(one) for name in names if attributes.get(name) is not None for one in np.ravel(attributes[name])]

    fills = {fill for fill in numbers("_FillValue", "missing_value") if not np.isnan(fill)}
    return {"scale": numbers("scale_factor") or [1], "offset": numbers("add_offset") or [0], "fills": fills}


def _packing_as_opened(stack: list[Any]) -> dict[str, Any] | None:
    """None if xarray did not unpack as it opened. Above the last CopyOnWriteArray lies what the script did later."""
    kinds = [type(wrapper).__name__ for wrapper in stack]
    as_opened = stack[len(kinds) - kinds[::-1].index("CopyOnWriteArray"):]
    keywords = {name: value for wrapper in as_opened
                for name, value in getattr(getattr(wrapper, "func", None), "keywords", {}).items()}
    if not keywords.keys() & {"scale_factor", "encoded_fill_values"}:
        return None
    return _packing(keywords | {"_FillValue": list(keywords.get("encoded_fill_values", ()))})


def _has_other_packing(stack: list[Any], stored: Any, remembered: Mapping[str, Any] | None) -> bool:
    attributes = {name: value for name, (_, value) in stored.attributes().items()}
    now, then = _packing(attributes), _packing_as_opened(stack)
    if then is None:  # either there was no packing, or the variable still has it as attributes
        is_decoded_later = any(hasattr(wrapper, "func") for wrapper in stack)
        return remembered is not None and not is_decoded_later and now not in (_packing({}), _packing(remembered))
    if "_Unsigned" in attributes:  # xarray has converted the fill values
        then["fills"] = now["fills"]
    return then != now


def _is_other_zarr_array(opened: Any) -> bool:
    import zarr

    try:
        now = zarr.open_array(opened.store, path=opened.path, mode="r")
    except BadInput:  # the store of a lazy result says so itself
        return True
    return is_other_header(header_of(opened), header_of(now))


@functools.cache
def _start_of_process() -> float:
    with open("/proc/self/stat", "rb") as file:
        ticks = int(file.read().rpartition(b")")[2].split()[19])
    return time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) + ticks / os.sysconf("SC_CLK_TCK") - 1


def _is_recent(path: str) -> bool:
    """Whether the file, or a link on the way to it, has changed since this process began. A URL may have."""
    if "://" in path:
        return True
    if not os.path.exists(path):  # xarray may hold a deleted file open
        return False
    if has_changed_since_opened(path):
        return True
    links = filter(os.path.islink, [path, *pathlib.Path(path).parents])
    return max(about.st_ctime for about in [os.stat(path), *map(os.lstat, links)]) >= _start_of_process()


def _has_recent_chunks(array: str) -> bool:
    """One that is written in place changes at most the folder that it lies in."""
    try:
        return any(os.stat(os.path.join(folder, name)).st_ctime >= _start_of_process()
                   for folder, _, files in os.walk(array) for name in ("", *files))
    except FileNotFoundError:  # it is being written
        return True


def _is_netcdf(path: str) -> bool:
    with contextlib.suppress(OSError), open(path, "rb") as file:
        return file.read(4).startswith((b"CDF", b"\x89HDF"))
    return False


def _some_rows(shape: tuple[int, ...]) -> Iterator[tuple[slice, ...]]:
    """The middle row of the first, the middle and the last plane."""
    planes = {tuple(min(size * third // 2, size - 1) for size in shape[:-2]) for third in range(3)}
    for plane in sorted(planes):
        yield *(slice(at, at + 1) for at in (*plane, *(size // 2 for size in shape[-2:-1]))), slice(0, shape[-1])


def _all_planes(shape: tuple[int, ...]) -> Iterator[tuple[slice, ...]]:
    for plane in np.ndindex(shape[:-2]):
        yield *(slice(at, at + 1) for at in plane), *(slice(0, size) for size in shape[-2:])


def _has_other_cells(leaf: Any, stored: Any, boxes: Iterator[tuple[slice, ...]]) -> bool:
    from xarray.core.indexing import BasicIndexer

    for box in boxes:
        ours = View(stored, ((),)).read([along.start for along in box], [along.stop for along in box])
        try:
            theirs = np.asarray(leaf[BasicIndexer(box)])
        except (OSError, RuntimeError) as error:  # it was overwritten in place, and HDF5 looks where the old chunks lay
            if isinstance(error, (ConnectionError, TimeoutError)) or type(error).__module__.startswith("aiohttp"):
                raise  # which says nothing about the file
            return True
        if not np.array_equal(ours, theirs.astype(ours.dtype), equal_nan=True):
            return True
    return False


def _coordinate_of(stored: Any) -> Coordinate:
    """Of a variable of the engine."""
    return Coordinate(View(stored, ((),)).read([0], stored.shape()), {
        name: value if kind == "text" else np.array(value).astype(kind).squeeze()[()]
        for name, (kind, value) in stored.attributes().items() if kind != "other"})


def _decoded_like(ours: Any, stored: Coordinate, time_unit: str | None = None) -> np.ndarray:
    import xarray

    times = ours.dtype.kind in "MO" and xarray.coders.CFDatetimeCoder(use_cftime=ours.dtype.kind == "O" or None)
    if time_unit:
        times.time_unit = time_unit
    return xarray.conventions.decode_cf_variable("", xarray.Variable("axis", *stored), decode_times=times,
                                                 decode_timedelta=ours.dtype.kind == "m",
                                                 mask_and_scale=not ours.attrs.keys() & set(PACKING)).values


def _has_other_units(ours: Any, stored: Iterable[Coordinate]) -> bool:
    """Of dates that xarray has left as numbers. The libraries differ in which zeros of a text they keep."""
    own, *others = (str(one.attrs.get("units")).replace("\0", "") for one in (ours, *stored))
    return " since " in own and own not in others


def _is_other_axis(opened: Axis, stored: Coordinate) -> bool:
    # Fractions of a day are rounded by the unit that the script asked for, which need not be the one that it got.
    units = ("ns", "us", "ms", "s") if opened.dtype.kind == "M" else (None,)
    return _has_other_units(opened, [stored]) or all(
        now.dtype.kind == opened.dtype.kind and not opened.is_start_of(now)
        for now in (_decoded_like(opened, stored, unit) for unit in units))


def changed_axis(leaf: Any, path: str, file: Callable[[], Any]) -> str | None:
    """A dimension of xarray's array in `path` whose coordinate is no longer the one that xarray loaded.

    `file` gives the engine's file, or store.
    """
    is_recent = _is_recent(path)
    for name, opened in (axes_as_opened(leaf) or {}).items():
        with contextlib.suppress(*NOT_RECOGNISED):
            if is_recent or (os.path.isdir(path) and _has_recent_chunks(os.path.join(os.path.dirname(path), name))):
                if _is_other_axis(opened, _coordinate_of(file().variable(name))):
                    return name
    return None


def refuse_other_axes(array: Any, name: str, read: Callable[[list[str]], Mapping[str, Coordinate]]) -> None:
    """The same for an array that only its own library reads. `read` gives what `coordinates_beside` does."""
    axes = axes_as_opened(array) or {}
    for axis, stored in (read(list(axes)) if axes else {}).items():
        is_other = False
        with contextlib.suppress(*NOT_RECOGNISED):
            is_other = _is_other_axis(axes[axis], stored)
        if is_other:
            raise moved(name, axis)


def _is_repacked(stack: list[Any]) -> bool:
    """As xarray's own backend sees the file now."""
    leaf = stack[-1]
    with contextlib.suppress(*NOT_RECOGNISED):
        if type(leaf).__name__ == "ZarrArrayWrapper":
            return _is_other_zarr_array(leaf._array)
        attrs = leaf.datastore.open_store_variable(leaf.variable_name, leaf.get_array()).attrs
        return "_Unsigned" not in attrs and _packing_as_opened(stack) not in (None, _packing(attrs))
    return False


def refuse_replaced_by_xarray(stack: list[Any]) -> None:
    """For local input that the engine has not inspected, such as a group of NetCDF or a store inside a wrapper."""
    array = stack[-1]
    if type(array).__name__ == "ZarrArrayWrapper":
        array = array._array
        paths = [f"{store.root}/{array.path}"] if hasattr(store := unwrapped(array.store), "root") else []
    else:
        paths = list(paths_of_leaf(array)) if hasattr(array, "datastore") else []
    for path in filter(_is_recent, paths):
        refuse_other_axes(array, path, functools.partial(coordinates_beside, array))
        if _is_repacked(stack):
            raise BadInput(f"{path} was replaced after xarray had opened it: open it again")


def moved(name: str, axis: str) -> BadInput:
    return BadInput(f"{name} was replaced after xarray had opened it, as its coordinate {axis!r} shows: open it again")


def _places_in_files(array: Any, view: View | Picked, name: str) -> Iterator[tuple[str, Any, Any]]:
    """For each file that is known to hold them: its path, some values of a coordinate, and their indexes there."""
    ours, is_picked = array.coords[name], isinstance(view, Picked)
    segments = (view.view if is_picked else view).stored.segments()
    if len({path for path, *_ in segments}) < len(segments):  # `roll` moves the cells, and not their coordinates
        return
    for path, dimensions, lower, upper, origin, axes in segments:
        if name not in dimensions:
            continue
        stored_axis = dimensions.index(name)
        if stored_axis not in axes and ours.ndim == 0:
            yield path, ours.values, origin[stored_axis]
        elif stored_axis in axes and ours.dims == (array.dims[axis := axes.index(stored_axis)],):
            along = view.positions[axis] if is_picked else np.arange(ours.size)
            is_here = (lower[axis] <= along) & (along < upper[axis])
            yield path, ours.values[is_here], along[is_here] - lower[axis] + origin[stored_axis]


def _as_numbers(values: np.ndarray, origin: Any) -> np.ndarray:
    """Times become seconds."""
    if values.dtype.kind == "O":
        return np.array([(one - origin).total_seconds() for one in values.ravel()])
    return (values.ravel() - origin) / np.timedelta64(1, "s") if values.dtype.kind in "Mm" else values.ravel() * 1.0


def _may_be_regridded(ours: Any, view: Any, whole: np.ndarray) -> bool:
    """Whether the script may have made the coordinate from the file's `whole`, by `coarsen`, `reindex` or `resample`.

    Those keep its encoding. Unlike a new file, they change its spacing, or stay within a cell of the old values.
    """
    if isinstance(view, View) or ours.ndim == 0 or whole.dtype.kind not in "fiuMmO":
        return False
    new, old = (np.unique(_as_numbers(values, whole[0])) for values in (ours.values, whole))
    if len(old) < 2 or np.isin(new, old).all():
        return False
    steps = np.diff(old)
    is_finer = len(new) > 1 and np.diff(new).min() < 0.9 * steps.min()
    if old[0] - steps[0] < new[0] and new[-1] < old[-1] + steps[-1]:
        # A later run may begin less than a step later, and the script may have taken only some of its dates.
        is_later_run = whole.dtype.kind in "MO" and (len(new) == len(old) or (new[0] < old[0] and not is_finer))
        return not is_later_run
    return is_finer


def _is_as_opened(array: Any, name: str, whole: np.ndarray) -> bool:
    """Whether the script still holds an array on the same opening of the files, with the whole of their coordinate.

    Then the files have not changed, whatever it did to this array. A lag looks just like a rolling forecast.
    """
    import xarray

    def leaves(variable: Any) -> set[int]:
        return {id(stack[-1]) for stack in stacks_under(variable._data)}

    ours = leaves(array.variable)
    for other in gc.get_objects():
        if type(other) not in (xarray.DataArray, xarray.Dataset) or other is array:
            continue
        variables = other.variables.values() if type(other) is xarray.Dataset else [other.variable]
        if any(ours & leaves(one) for one in variables) and name in other.coords:
            if other[name].shape == whole.shape and (other[name].values == whole).all():
                return True
    return False


def _has_other_values(array: Any, view: Any, name: str, stored: Mapping[str, Coordinate]) -> bool:
    ours = array.coords[name]
    if _has_other_units(ours, stored.values()):
        return True
    theirs = {path: _decoded_like(ours, one) for path, one in stored.items()}
    if any(values.dtype.kind != ours.dtype.kind for values in theirs.values()) or ours.isnull().any():
        return False
    theirs = {path: values.astype(ours.dtype) for path, values in theirs.items()}
    versions = {tuple(values.tolist()): values for values in theirs.values()}  # a series repeats its latitudes
    whole = np.concatenate(sorted(versions.values(), key=lambda values: values[:1].tolist()))
    return (_differs(array, view, name, theirs) and not _may_be_regridded(ours, view, whole)
            and not _is_as_opened(array, name, whole))


def _differs(array: Any, view: Any, name: str, theirs: Mapping[str, np.ndarray]) -> bool:
    ours = array.coords[name]
    if not set(ours.values.ravel().tolist()) <= set(np.concatenate(list(theirs.values())).tolist()):
        return True
    is_equal = np.allclose if ours.dtype.kind == "f" else np.array_equal  # files of a series may differ by rounding
    # The coordinates of a formula are those of one of its operands, as in `diff`.
    parts = view.nodes() if isinstance(view, Expression) else [] if view is None else [view]
    parts = [part for part in parts if not isinstance(part, (Expression, Indexed)) and part.shape == array.shape]
    return bool(parts) and all(isinstance(part, (View, Picked)) and not all(
        is_equal(values, theirs[path][indexes]) for path, values, indexes in _places_in_files(array, part, name))
        for part in parts)


def path_with_other_coordinates(array: Any, view: Any, files: Mapping[str, Callable[[], Any]],
                                dimensions: set[str]) -> str | None:
    """One of the files beneath a DataArray, if they are recent and no longer have its coordinates.

    This judges by their values those of which `changed_axis` knows nothing. `files` gives the engine's file, or store,
    for each path. A coordinate that the script has computed has no encoding. One that is stored along other than the
    `dimensions` of the array's own variables is a namesake.
    """
    if not (recent := list(filter(_is_recent, files))):
        return None
    openings = [axes_as_opened(stack[-1]) for stack in stacks_under(array.variable._data)]
    for name, ours in array.coords.items():
        if None not in openings and any(name in axes for axes in openings):
            continue
        if ours.ndim > 1 or "dtype" not in ours.encoding or ours.encoding.get("source", recent[0]) not in files:
            continue
        with contextlib.suppress(*NOT_RECOGNISED):
            stored = {path: file().variable(name) for path, file in files.items()}
            if not all(dimensions.issuperset(filter(None, one.dimensions())) for one in stored.values()):
                continue
            if _has_other_values(array, view, name, {path: _coordinate_of(one) for path, one in stored.items()}):
                return recent[0]
    return None


def store_with_other_coordinates(array: Any, stores: Mapping[str, Any]) -> str | None:
    """The same for a DataArray that only Zarr reads. `stores` has one of its arrays for the name of each store."""
    openings = [axes_as_opened(stack[-1]) for stack in stacks_under(array.variable._data)]
    if None not in openings or not (recent := list(filter(_is_recent, stores))):
        return None
    dimensions = {name for one in stores.values() for name in (
        getattr(one.metadata, "dimension_names", None) or one.attrs.get("_ARRAY_DIMENSIONS", ()))}
    names = [name for name, ours in array.coords.items() if name in dimensions and ours.ndim <= 1
             and "dtype" in ours.encoding and "source" not in ours.encoding]
    stored = {store: repeated(functools.partial(coordinates_beside, one, names)) for store, one in stores.items()}
    for name in names:
        with contextlib.suppress(*NOT_RECOGNISED):
            if _has_other_values(array, None, name, {store: found[name] for store, found in stored.items()}):
                return recent[0]
    return None


class ReplacementCheck:
    """Looks once at the files that this process holds open."""

    def __init__(self) -> None:
        self._inodes: set[tuple[int, int]] = set()
        self._names: set[str] = set()
        for descriptor in os.listdir("/proc/self/fd"):
            with contextlib.suppress(OSError):  # it was that of the listing
                about = os.stat(f"/proc/self/fd/{descriptor}")
                self._inodes.add((about.st_dev, about.st_ino))
                self._names.add(os.readlink(f"/proc/self/fd/{descriptor}"))

    def is_replaced(self, stack: list[Any], path: str, stored: Any, remembered: Mapping[str, Any] | None) -> bool:
        """Whether the engine's variable `stored`, in `path`, is another than the one that xarray opened.

        Args:
            stack: xarray's wrappers, from the outermost to the array in the file.
            remembered: the attributes and encoding of a variable that has come from `path` unchanged.
        """
        leaf = stack[-1]
        if type(leaf).__name__ == "ZarrArrayWrapper":
            return _is_other_zarr_array(leaf._array)
        has_other_type = leaf.dtype.itemsize != np.dtype(stored.type()).itemsize
        if has_other_type or has_other_shape(leaf.shape or (1,), stored.shape()):
            return True
        with contextlib.suppress(*NOT_RECOGNISED):
            # The script may have corrected the attributes that it remembers, so they count only for a new file.
            if _has_other_packing(stack, stored, remembered if remembered and _is_recent(path) else None):
                return True
        if "://" in path:
            return all(leaf.shape or [0]) and _has_other_cells(leaf, stored, _some_rows(leaf.shape))
        manager = leaf.datastore._manager
        return manager._key in manager._cache and self._holds_another_file(leaf, path, stored)

    def _holds_another_file(self, leaf: Any, path: str, stored: Any) -> bool:
        """netCDF does not tell which descriptor is its own. So if the script holds both files, cells must decide."""
        about = os.stat(path)
        if (about.st_dev, about.st_ino) not in self._inodes:
            return True
        if not leaf.shape or 0 in leaf.shape:
            return False
        is_recent = _is_recent(path)
        if f"{os.path.realpath(path)} (deleted)" in self._names or (is_recent and self._may_hold_moved(leaf, path)):
            return _has_other_cells(leaf, stored, _all_planes(leaf.shape))
        return is_recent and _has_other_cells(leaf, stored, _some_rows(leaf.shape))

    def _may_hold_moved(self, leaf: Any, path: str) -> bool:
        """Whether xarray has this path open twice, and the process has a NetCDF file that is under none of xarray's."""
        opened = [key[1][0] for key in list(leaf.datastore._manager._cache) if isinstance(key[1][0], str)]
        if opened.count(path) < 2:
            return False
        strays = filter(os.path.isfile, self._names - set(map(os.path.realpath, opened)))
        return any(map(_is_netcdf, strays))
