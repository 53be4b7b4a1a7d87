"""Where an array's cells really lie, through whichever library it was opened. No output may replace such a place.

A place is an absolute path, or a URL that begins with s3:// or http.
"""

import contextlib
import os
import re
from collections.abc import Iterator
from typing import Any

from .._fingerprint import _identity
from . import _stamps
from ._reference_stores import is_of_references
from ._references import places_of_references


def places_of(source: Any) -> Iterator[str]:
    """Those of an array, a Dataset, or an open file or group. Anything else has none."""
    package = type(source).__module__.partition(".")[0]
    if package not in ("xarray", "dask", "zarr", "netCDF4", "h5py", "h5netcdf"):
        return
    if package == "xarray" and hasattr(source, "data_vars"):
        for variable in source.data_vars.values():
            yield from places_of(variable)
        return
    lazy = getattr(getattr(source, "variable", source), "_data", source) if package == "xarray" else source
    for leaf in [stack[-1] for stack in _identity.stacks_under(lazy)] if package in ("xarray", "dask") else [lazy]:
        with contextlib.suppress(AttributeError, RuntimeError, ValueError):  # it is closed, or is no array
            yield from _of_leaf(leaf)


def _of_leaf(leaf: Any) -> Iterator[str]:
    array = leaf._array if type(leaf).__name__ == "ZarrArrayWrapper" else leaf
    package = type(array).__module__.partition(".")[0]
    if package == "zarr" and is_of_references(array):
        yield from places_of_references(array)
    elif package == "zarr":
        yield from (f"{store.rstrip('/')}/{array.path}".rstrip("/") for store in _of_store(array.store))
    elif package == "h5py" and array:
        # For one of Python's file objects, h5py keeps only its repr.
        name = array.file.filename
        yield from _of_file(found[1] if (found := re.search(r"name='(.*)'>$", name)) else name)
    elif package == "h5netcdf":
        yield from _of_leaf(array._root._h5file)
    elif package == "netCDF4":
        yield from _of_file((array.group() if hasattr(type(array), "group") else array).filepath())
    elif manager := getattr(getattr(array, "datastore", None), "_manager", None):
        yield from _of_file((getattr(manager, "_args", None) or [None])[0])


def _of_store(store: Any) -> Iterator[str]:
    store = _stamps.unwrapped(store)
    if hasattr(store, "fs"):
        yield from _in_file_system(store.fs, store.path)
    elif hasattr(store, "root"):
        yield os.path.abspath(store.root)
    elif type(store).__name__ == "ZipStore":
        yield os.path.abspath(store.path)
    elif type(store).__name__ == "ObjectStore":
        kind, prefix = type(store.store).__name__, getattr(store.store, "prefix", None) or ""
        if kind == "LocalStore":
            yield os.path.abspath(prefix or "/")
        elif kind == "S3Store":
            yield f"s3://{store.store.config.get('bucket')}/{prefix}"
        elif kind == "HTTPStore":
            yield store.store.url


def _of_file(file: Any) -> Iterator[str]:
    if isinstance(file, (str, os.PathLike)):
        name = os.fspath(file).removeprefix("file://")
        if _identity.is_url(name) or os.path.exists(name):
            yield _identity.absolute(name)
    elif hasattr(file, "original") and file.original:  # a copy in fsspec's cache
        yield from _of_file(file.original)
    elif hasattr(file, "fs") and hasattr(file, "path"):
        yield from _in_file_system(file.fs, file.path)
    elif hasattr(file, "fileno"):
        # Its name may be relative to a folder that the script has left.
        with contextlib.suppress(OSError, ValueError):
            yield from _of_file(os.readlink(f"/proc/self/fd/{file.fileno()}"))


def _in_file_system(system: Any, path: str) -> Iterator[str]:
    system = getattr(system, "sync_fs", system)
    if type(system).__name__ == "DirFileSystem":
        yield from _in_file_system(system.fs, system._join(path))
    elif type(system).__module__.endswith(".cached"):
        yield from _in_file_system(system.fs, path)
    elif "s3" in system.protocol:
        yield "s3://" + path.removeprefix("s3://")
    elif "file" in system.protocol or "http" in system.protocol:
        yield from _of_file(path)
