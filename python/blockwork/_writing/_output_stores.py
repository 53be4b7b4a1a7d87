"""The stores through which Zarr reads an output back.

Zarr reads chunks by name, and takes an absent one for fill values. So a lazy result would show whatever has
replaced its store, or NaN if that is gone. These stores raise an error instead.
"""

import asyncio
import json
import os
import re
from collections.abc import Iterable
from typing import Any

import zarr
from zarr.abc.store import Store
from zarr.storage import LocalStore

from .. import _engine
from .._reading._stamps import coordinates_beside
from .._reading._vouched import version_of_labels
from ._output_version import replaced, version_of


def open_store(path: str) -> Store:
    """The store that a job has just written."""
    return BucketStore(path) if "://" in path else FolderStore(path, read_only=True)


def note_labels(store: Any, dims: Iterable[str]) -> None:
    """Its root does not change if another program overwrites a coordinate's chunks, so `_remembered` compares these."""
    root = zarr.open_group(store, mode="r", zarr_format=3)
    store.versions_of_labels = {dim: version_of_labels(one, one.cells.size)
                                for dim, one in coordinates_beside(root, filter(root.__contains__, dims)).items()}


def _checked(store: Any, key: str, contents: Any) -> Any:
    """Every chunk of an output is written. The root is looked at after the chunk, since it changes first."""
    if contents is None and re.fullmatch(r"c?[.\d]+", os.path.basename(key)):
        raise replaced(getattr(store, "root", store))
    store.refuse_if_replaced()
    return contents


class FolderStore(LocalStore):
    def __init__(self, root: Any, *, read_only: bool = False) -> None:
        super().__init__(root, read_only=read_only)
        self._version = version_of(self.root / "zarr.json")

    def refuse_if_replaced(self) -> None:
        if version_of(self.root / "zarr.json") != self._version:
            raise replaced(self.root)

    async def get(self, key: str, prototype: Any = None, byte_range: Any = None) -> Any:
        return _checked(self, key, await super().get(key, prototype, byte_range))


class BucketStore(Store):
    """Reads through Blockwork's own client, so that it needs no other package. An output has consolidated
    metadata and no shards, so it is never listed, and its objects are read whole."""

    supports_writes = supports_deletes = supports_partial_writes = supports_listing = False

    def __init__(self, url: str) -> None:
        super().__init__(read_only=True)
        self.path, self._version = url, version_of(f"{url}/zarr.json")

    def refuse_if_replaced(self) -> None:
        """The root has a hash of all the rest, so any other store has another."""
        if version_of(f"{self.path}/zarr.json") != self._version:
            raise replaced(self.path)

    def __eq__(self, other: object) -> bool:
        return type(other) is type(self) and getattr(other, "path") == self.path

    def __repr__(self) -> str:
        return self.path

    async def get(self, key: str, prototype: Any, byte_range: Any = None) -> Any:
        if byte_range is not None:
            self._refuse()
        stored = await asyncio.to_thread(self._read, key)
        contents = None if stored is None else prototype.buffer.from_bytes(stored)
        return await asyncio.to_thread(_checked, self, key, contents)

    def _read(self, key: str) -> bytes | None:
        """An array's metadata is taken from the root's copy. A writer replaces the array's own before the root, and
        may have died in between."""
        array, _, name = key.rpartition("/")
        if array and name == "zarr.json":
            copies = json.loads(self._read(name) or "{}").get("consolidated_metadata") or {}
            if copy := copies.get("metadata", {}).get(array):
                return json.dumps(copy).encode()
        excerpt = _engine.read_excerpt(f"{self.path}/{key}", 0, 2**62)
        return excerpt and excerpt[0]

    async def exists(self, key: str) -> bool:
        return await asyncio.to_thread(_engine.read_excerpt, f"{self.path}/{key}", 0, 1) is not None

    def _refuse(self, *arguments: Any, **keywords: Any) -> Any:
        raise NotImplementedError(f"this view of {self.path} reads only whole objects")

    get_partial_values = set = set_partial_values = delete = list = list_prefix = list_dir = _refuse
