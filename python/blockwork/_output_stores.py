"""The stores through which Zarr reads an output back.

Zarr reads chunks by name, and takes an absent one for fill values. So a lazy result would show whatever has
replaced its store, or NaN if that is gone. These stores raise an error instead.
"""

import asyncio
import collections
import os
from typing import Any

from zarr.abc.store import Store
from zarr.storage import LocalStore

from . import _engine
from ._errors import BadInput

_times_written: collections.Counter[str] = collections.Counter()  # by URL, in this program


def open_store(path: str) -> Store:
    """The store that a job has just written."""
    if "://" not in path:
        return FolderStore(path, read_only=True)
    _times_written[path] += 1
    return BucketStore(path)


def _checked(path: Any, key: str, contents: Any, is_replaced: bool) -> Any:
    """Every chunk of an output is written."""
    if is_replaced or (contents is None and os.path.basename(key).startswith("c.")):
        raise BadInput(f"{path} has been replaced or removed since this result was written there: give each call "
                       "an output of its own, or .load() a result before its path is used again")
    return contents


class FolderStore(LocalStore):
    def __init__(self, root: Any, *, read_only: bool = False) -> None:
        super().__init__(root, read_only=read_only)
        self._stamp = self._stamp_now()

    def _stamp_now(self) -> tuple[int, int] | None:
        try:
            about = os.stat(self.root / "zarr.json")
        except FileNotFoundError:
            return None
        return about.st_ino, about.st_mtime_ns

    async def get(self, key: str, prototype: Any = None, byte_range: Any = None) -> Any:
        contents = await super().get(key, prototype, byte_range)
        return _checked(self.root, key, contents, self._stamp_now() != self._stamp)


class BucketStore(Store):
    """Reads through Blockwork's own client, so that it needs no other package. An output has consolidated
    metadata and no shards, so it is never listed, and its objects are read whole."""

    supports_writes = supports_deletes = supports_partial_writes = supports_listing = False

    def __init__(self, url: str) -> None:
        super().__init__(read_only=True)
        self.path, self._number = url, _times_written[url]

    def __eq__(self, other: object) -> bool:
        return type(other) is type(self) and getattr(other, "path") == self.path

    def __repr__(self) -> str:
        return self.path

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Any:
        if byte_range is not None:
            self._refuse()
        excerpt = await asyncio.to_thread(_engine.read_excerpt, f"{self.path}/{key}", 0, 2**62)
        contents = excerpt and prototype.buffer.from_bytes(excerpt[0])
        return _checked(self.path, key, contents, _times_written[self.path] > self._number)

    async def exists(self, key: str) -> bool:
        return await asyncio.to_thread(_engine.read_excerpt, f"{self.path}/{key}", 0, 1) is not None

    def _refuse(self, *arguments: Any, **keywords: Any) -> Any:
        raise NotImplementedError(f"this view of {self.path} reads only whole objects")

    get_partial_values = set = set_partial_values = delete = list = list_prefix = list_dir = _refuse
