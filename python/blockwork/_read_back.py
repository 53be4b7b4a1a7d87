"""Opens what a job has written, in a folder or in an object store."""

import asyncio
import atexit
import functools
import os
import shutil
import tempfile
from typing import TYPE_CHECKING, Any

from . import _engine
from ._errors import JobFailed

if TYPE_CHECKING:
    import xarray

_STEP_BYTES = 64 << 20


def local_copy(path: str, folder: str) -> str:
    """Downloads a single object into `folder`. A file stays where it is."""
    if "://" not in path:
        return path
    with open(os.path.join(folder, os.path.basename(path)), "wb") as file:
        size = 1
        while file.tell() < size:
            if (excerpt := _engine.read_excerpt(path, file.tell(), _STEP_BYTES)) is None:
                raise JobFailed(f"{path} has been removed")
            file.write(excerpt[0])
            size = excerpt[1]
    return file.name


def open_dataset(path: str, **options: Any) -> "xarray.Dataset":
    """Lazily. A NetCDF file in an object store is first copied to this machine, until the program ends."""
    import xarray

    is_store = (path := path.rstrip("/")).endswith(".zarr")
    if "://" not in path:
        return xarray.open_dataset(path, engine="zarr" if is_store else None, **options)
    if is_store:
        dataset = xarray.open_dataset(_store_at(path), engine="zarr", **options)
    else:
        atexit.register(shutil.rmtree, folder := tempfile.mkdtemp(prefix="blockwork-output-"), ignore_errors=True)
        dataset = xarray.open_dataset(local_copy(path, folder), **options)
    for variable in dataset.variables.values():
        variable.encoding["source"] = path
    return dataset


def _store_at(url: str) -> Any:
    return _store_type()(url)


@functools.cache
def _store_type() -> type:
    """Zarr is imported only when it is needed."""
    from zarr.abc.store import Store

    class OutputStore(Store):
        """Reads through Blockwork's own client, so that it needs no other package. An output has consolidated
        metadata and no shards, so it is never listed, and its objects are read whole."""

        supports_writes = supports_deletes = supports_partial_writes = supports_listing = False

        def __init__(self, url: str) -> None:
            super().__init__(read_only=True)
            self.path = url

        def __eq__(self, other: object) -> bool:
            return type(other) is type(self) and getattr(other, "path") == self.path

        def __repr__(self) -> str:
            return self.path

        def __reduce__(self) -> tuple:
            return _store_at, (self.path,)

        async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Any:
            if byte_range is not None:
                self._refuse()
            excerpt = await asyncio.to_thread(_engine.read_excerpt, f"{self.path}/{key}", 0, 2**62)
            # Every chunk of an output is written, so one that is absent must not pass for fill values.
            if excerpt is None and os.path.basename(key).startswith("c."):
                raise JobFailed(f"{self.path}/{key} has been removed")
            return excerpt and prototype.buffer.from_bytes(excerpt[0])

        async def exists(self, key: str) -> bool:
            return await asyncio.to_thread(_engine.read_excerpt, f"{self.path}/{key}", 0, 1) is not None

        def _refuse(self, *arguments: Any, **keywords: Any) -> Any:
            raise NotImplementedError(f"this view of {self.path} reads only whole objects")

        get_partial_values = set = set_partial_values = delete = list = list_prefix = list_dir = _refuse

    return OutputStore
