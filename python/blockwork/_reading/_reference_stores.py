"""The references that fsspec or VirtualiZarr holds in memory, beneath an array of Zarr."""

import base64
import contextlib
import functools
import hashlib
import json
import math
import posixpath
import weakref
from collections.abc import Iterator
from typing import Any

import numpy as np

from .._errors import BadInput

Reference = str | list[Any]  # the bytes in base64, [URL], or [URL, offset, bytes]


def inline(data: Any) -> str:
    data = data.encode() if isinstance(data, str) else data.to_bytes() if hasattr(data, "to_bytes") else data
    return data.decode() if data.startswith(b"base64:") else "base64:" + base64.b64encode(data).decode()


class References:
    """Those of one store, as they were when each array was first asked for. It does not keep the store alive."""

    def __init__(self) -> None:
        self.paths: dict[str, str | None] = {}  # under which the engine knows the arrays
        self.places: dict[str, str] = {}  # where the engine finds the URLs
        self.chunks = functools.cache(self._chunks)
        self.digest = functools.cache(
            lambda name: hashlib.sha256(json.dumps(self.chunks(name), sort_keys=True).encode()).hexdigest())

    def _chunks(self, name: str) -> dict[str, Reference]:
        """Of an array, by their keys within it."""
        raise NotImplementedError


class _OfFsspec(References):
    def __init__(self, store: Any) -> None:
        super().__init__()
        self._system, self._root = store.fs, store.path.strip("/")
        self._is_parquet = hasattr(store.fs.references, "zmetadata")

    @functools.cached_property
    def _by_top_name(self) -> dict[str, list[str]]:
        keys: dict[str, list[str]] = {}
        for key in self._system.references:
            keys.setdefault(key.partition("/")[0], []).append(key)
        return keys

    def _chunks(self, name: str) -> dict[str, Reference]:
        name = posixpath.join(self._root, name)
        if self._is_parquet:
            return dict(self._in_parquet(name))
        found = {key[len(name) + 1:]: self._system.references[key]
                 for key in self._by_top_name.get(name.partition("/")[0], ()) if key.startswith(f"{name}/")}
        return {key: [one[0] or self._system.target, *map(int, one[1:])] if isinstance(one, (list, tuple))
                else inline(one) for key, one in found.items() if not key.startswith((".z", "zarr.json"))}

    def _in_parquet(self, name: str) -> Iterator[tuple[str, Reference]]:
        """fsspec takes all the chunks of a file that it cannot read for the fill value, so it is not asked for them."""
        mapper = self._system.references
        if any(isinstance(key, tuple) for key in mapper._items):
            raise BadInput(f"{mapper.root} has changes that are not written: call flush(), and open it again")
        if mapper.fs.cat_file(f"{mapper.root}/.zmetadata") != mapper._items[".zmetadata"]:
            raise BadInput(f"{mapper.root} was replaced after xarray had opened it: open it again")
        mapper.open_refs.cache_clear()  # so that coordinates are compared with those that it has now
        counts = mapper._get_chunk_sizes(name)
        positions = np.ndindex(*counts)
        for first in range(0, total := math.prod(counts), mapper.record_size):
            rows, record = min(mapper.record_size, total - first), first // mapper.record_size
            try:
                table = mapper.open_refs(name, record)
                columns = [table[column][:rows].tolist() if column in table else [None] * rows
                           for column in ("path", "offset", "size", "raw")]
                if len(columns[0]) < rows:
                    raise ValueError("it has too few rows")
            except Exception as error:  # each engine of Parquet has its own
                if isinstance(error, FileNotFoundError) and not mapper.zmetadata[f"{name}/.zarray"]["shape"]:
                    return  # a scalar that only carries attributes
                raise BadInput(f"{mapper.url.format(field=name, record=record)}: is missing or damaged; complete the "
                               "copy of the references, or if none of those chunks was written, save the references "
                               "as JSON") from error
            for url, offset, size, raw, position in zip(*columns, positions):
                if isinstance(raw, bytes):
                    yield ".".join(map(str, position)), inline(raw)
                elif isinstance(url, str):
                    yield ".".join(map(str, position)), [url, offset, size] if offset or size else [url]


class _OfVirtualiZarr(References):
    def __init__(self, store: Any) -> None:
        super().__init__()
        self._group = store._group

    def _chunks(self, name: str) -> dict[str, Reference]:
        array = functools.reduce(lambda group, part: group[part], name.split("/"), self._group)
        return {array.metadata.encode_chunk_key(tuple(map(int, position))[:array.ndim]): (
            inline(entry["data"]) if "data" in entry else [entry["path"], int(entry["offset"]), int(entry["length"])])
            for position, entry in array.manifest.iter_refs()}


_stores: dict[int, References] = {}  # by the id of Zarr's store, which has no hash


def is_of_references(array: Any) -> bool:
    store = getattr(array, "store", None)
    return type(store).__name__ == "ManifestStore" or type(getattr(store, "fs", None)).__name__ == "ReferenceFileSystem"


def references_of(array: Any) -> References:
    if id(store := array.store) not in _stores:
        _stores[id(store)] = (_OfFsspec(store) if hasattr(store, "fs") else
                              _OfVirtualiZarr(store) if is_of_references(array) else References())
        weakref.finalize(store, _stores.pop, id(store))
    return _stores[id(store)]


def digest_of_references(array: Any) -> str:
    """It tells whether a copy of the array, in another process, has got other references from their file."""
    with contextlib.suppress(AttributeError, LookupError, TypeError):  # the library has changed
        return references_of(array).digest(array.path)
    return ""
