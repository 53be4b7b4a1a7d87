"""Notices that a file or store is no longer the one that xarray opened.

xarray keeps the old file's attributes, and often the old file itself, while the engine opens the
path. The new numbers would then be unpacked by the old scale. `_remembered` compares the coordinates.
"""

import contextlib
import os
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from ._age import is_old
from .._errors import BadInput
from .._fingerprint._identity import paths_of_leaf
from ._lazy import NOT_RECOGNISED, View
from ._stamps import has_other_shape, header_of, is_other_header

# Since 2026.12, xarray gives the old file to each new Dataset of a path for as long as another Dataset has it open.
OPEN_AGAIN = "close every Dataset of it, and open it again"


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


def _is_netcdf(path: str) -> bool:
    with contextlib.suppress(OSError), open(path, "rb") as file:
        return file.read(4).startswith((b"CDF", b"\x89HDF"))
    return False


def new_lock() -> Any:
    """It excludes the same threads as xarray's default lock for NetCDF does."""
    from xarray.backends.locks import HDF5_LOCK, NETCDFC_LOCK, combine_locks

    return combine_locks([NETCDFC_LOCK, HDF5_LOCK])


def open_afresh(path: str, **options: Any) -> Any:
    """The Dataset in the file that has this name now. xarray shares open files only under its default lock."""
    import xarray

    if _is_netcdf(path):
        options["lock"] = new_lock()
    return xarray.open_dataset(path, **options)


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
    """For local input that xarray reads: a group of NetCDF, a store inside a wrapper, or more than four axes."""
    leaf = stack[-1]
    for path in paths_of_leaf(leaf) if hasattr(leaf, "datastore") or hasattr(leaf, "_array") else ():
        if not is_old(path) and _is_repacked(stack):
            raise BadInput(f"{path} was replaced after xarray had opened it: {OPEN_AGAIN}")


def is_held_open(leaf: Any) -> bool:
    """Whether xarray would read this array of NetCDF through an earlier opening, and not by its path."""
    manager = leaf.datastore._manager
    return getattr(manager, "_key", None) in getattr(manager, "_cache", ())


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
            if _has_other_packing(stack, stored, remembered if remembered and not is_old(path) else None):
                return True
        if "://" in path:
            return all(leaf.shape or [0]) and _has_other_cells(leaf, stored, _some_rows(leaf.shape))
        return is_held_open(leaf) and self.holds_another_file(leaf, path, stored)

    def holds_another_file(self, leaf: Any, path: str, stored: Any) -> bool:
        """netCDF does not tell which descriptor is its own. So if the script holds both files, cells must decide.

        `stored` is None if the engine cannot read the variable, and then it is enough that it holds both.
        """
        if is_replaced := getattr(leaf.datastore._manager._opener, "is_replaced", None):  # it holds a copy of a result
            return bool(is_replaced())
        about = os.stat(path)
        if (about.st_dev, about.st_ino) not in self._inodes:
            return True
        if not leaf.shape or 0 in leaf.shape:
            return False
        is_recent = not is_old(path)
        if f"{os.path.realpath(path)} (deleted)" in self._names or (is_recent and self._may_hold_moved(leaf, path)):
            return stored is None or _has_other_cells(leaf, stored, _all_planes(leaf.shape))
        return is_recent and stored is not None and _has_other_cells(leaf, stored, _some_rows(leaf.shape))

    def _may_hold_moved(self, leaf: Any, path: str) -> bool:
        """Whether xarray has this path open twice, and the process has a NetCDF file that is under none of xarray's."""
        opened = [key[1][0] for key in list(leaf.datastore._manager._cache) if isinstance(key[1][0], str)]
        if opened.count(path) < 2:
            return False
        strays = filter(os.path.isfile, self._names - set(map(os.path.realpath, opened)))
        return any(map(_is_netcdf, strays))
