"""A client reads a file that it has open or mapped, whatever has taken its name since. A pool goes by the name.

So the client makes sure that the name still leads to its file, and each machine that it has opened that version.
"""

import contextlib
import functools
import gc
import io
import mmap
import os
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from .. import _engine
from .._errors import BadInput
from .._fingerprint._identity import paths_of_leaf
from .._reading import _remembered, _vouched
from .._reading._age import is_old, version
from .._reading._lazy import NOT_RECOGNISED
from .._reading._replaced import OPEN_AGAIN, ReplacementCheck, is_held_open
from .._reading._xarray import _NETCDF, path_of


def _replaced(path: str, remedy: str = "map it again") -> BadInput:
    return BadInput(f"{path} was replaced or changed after you had opened it, and a pool's machines would read the new "
                    f"one: {remedy}")


def mappings() -> Iterator[tuple[range, int, str]]:
    """The addresses, the inode and the name of each file that this process has mapped."""
    with open("/proc/self/maps", "rb") as maps:
        for line in maps:
            addresses, _, _, _, inode, *name = line.rstrip(b"\n").split(maxsplit=5)
            if name:
                yield range(*(int(one, 16) for one in addresses.split(b"-"))), int(inode), os.fsdecode(name[0])


def _is_mapped_at(address: int, path: str) -> bool:
    """Either sign will do, since an overlay shows another inode here, and a hard link another name."""
    return os.path.exists(path) and any(inode == os.stat(path).st_ino or name == os.path.realpath(path)
                                        for addresses, inode, name in mappings() if address in addresses)


def _mapped(file: tuple, held: Any, shape: tuple, dtype: np.dtype, offset: int, strides: tuple) -> np.memmap:
    def check() -> None:
        if version(file[0], is_written=file[2] != "r") != held:
            raise _replaced(file[0])

    check()  # NumPy would lengthen a file that is too short.
    whole = np.memmap(*file)
    check()
    view = np.ndarray.__new__(np.memmap, shape, dtype, whole, offset, strides)
    vars(view).update(vars(whole))
    return view


def recipe_of_map(view: np.memmap) -> Any:
    """Pickle would copy the file's contents, and lose what callbacks write."""
    whole: Any = view
    while isinstance(whole.base, np.ndarray):
        whole = whole.base
    if not isinstance(whole.base, mmap.mmap) or not whole.filename or whole.mode == "c":
        return NotImplemented
    if not _is_mapped_at(whole.ctypes.data, whole.filename):
        raise _replaced(whole.filename)
    file = whole.filename, "u1", "r" if whole.mode == "r" else "r+", whole.offset, whole.nbytes
    return _mapped, (file, version(whole.filename, is_written=whole.mode != "r"), view.shape, view.dtype,
                     view.ctypes.data - whole.ctypes.data, view.strides)


def _paths_of_held(leaf: Any) -> list[str]:
    """A file that was given to xarray as an open one has no path once it is replaced, but is sent by its name."""
    given = leaf.datastore._manager._args[0]
    paths, file = list(paths_of_leaf(leaf)), getattr(given, "raw", given)
    if isinstance(file, io.FileIO) and isinstance(file.name, str) and paths != [os.path.realpath(file.name)]:
        raise _replaced(file.name, OPEN_AGAIN)
    return paths


class HeldByXarray:
    """The local NetCDF files that the client has open beneath `leaves`, and the coordinates beneath `labelled`."""

    def __init__(self, leaves: Iterable[Any], labelled: Iterable[Any]) -> None:
        self._held = [(leaf, path, version(path)) for leaf in filter(is_held_open, leaves)
                      for path in _paths_of_held(leaf)]
        check, inspected = ReplacementCheck(), functools.cache(lambda path: _engine.Dataset([path]).files()[0])
        for leaf, path, _ in self._held:
            if is_old(path):
                continue
            stored = None
            with contextlib.suppress(BadInput, *NOT_RECOGNISED):
                if path_of(leaf) and len(leaf.shape) <= 4:
                    stored = inspected(path).variable(leaf.variable_name)
            if check.holds_another_file(leaf, path, stored):
                raise _replaced(path, OPEN_AGAIN)
        self._coordinates = _remembered.vouch_for(labelled)

    def hold(self) -> None:
        """On a machine, which from then on notices a replacement as any script does."""
        _vouched.take_from_client(self._coordinates)
        for leaf, path, held in self._held:
            leaf.datastore._manager.acquire()
            if version(path) != held:
                raise _replaced(path, OPEN_AGAIN)


def _is_open_but_deleted(path: str) -> bool:
    links = (os.path.realpath(f"/proc/self/fd/{number}") for number in os.listdir("/proc/self/fd"))
    return f"{os.path.realpath(path)} (deleted)" in links


def refuse_if_replaced(array: Any) -> None:
    """For an array that a machine opens by itself, as it imports a module."""
    if type(array).__name__ in _NETCDF:
        HeldByXarray([array], [])
    elif isinstance(array, np.memmap):
        recipe_of_map(array)
    elif type(array).__module__.startswith(("netCDF4", "h5py")):
        for path in filter(_is_open_but_deleted, [path for path in paths_of_leaf(array) if not is_old(path)]):
            gc.collect()  # Only that closes a Dataset of netCDF4 which nothing names any more.
            if _is_open_but_deleted(path):
                raise _replaced(path, "open it again")
