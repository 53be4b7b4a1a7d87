"""Tells one version of a remote file or Zarr array from another, by what its store says of it.

A place is a URL, a file system of fsspec with a path, or a Zarr array. A stamp is a text, which is
empty if the store says nothing that would change.
"""

import asyncio
import contextlib
import email.utils
import hashlib
import io
import itertools
import math
import pickle
import posixpath
import re
import urllib.error
import urllib.request
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, NamedTuple

from ._reference_stores import digest_of_references, is_of_references
from ._retries import repeated, repeated_async

Header = tuple[tuple[int, ...], str]

ATTRIBUTES_OF_CELLS = (
    "scale_factor", "add_offset", "_FillValue", "missing_value", "_Unsigned", "units", "_ARRAY_DIMENSIONS")
_VERSION_KEYS = {"e_tag", "etag", "generation", "last-modified", "last_modified", "lastmodified", "mtime", "updated"}
_MAX_UNLISTED_CHUNKS = 2_000_000  # each costs a request, and memory
_REQUESTS_AT_ONCE = 32


def header_of(array: Any) -> Header | None:
    """Its shape, and all that says what its stored numbers mean. None for an array of an unknown kind."""
    if hasattr(array, "metadata"):
        metadata = pickle.loads(pickle.dumps(array.metadata))  # as for a pool, which gives a shard's bytes an order
        layout, attrs = metadata.to_dict() | {"shape": None, "attributes": None}, array.attrs
        layout |= {"references": digest_of_references(array)} if is_of_references(array) else {}
    elif hasattr(array, "get_array"):  # xarray's, around one of netCDF4 or h5netcdf
        array = array.get_array()
        layout = {"dtype": array.dtype, "dims": getattr(array, "dimensions", None)}
        attrs = {name: array.getncattr(name) for name in array.ncattrs()} if hasattr(array, "ncattrs") else array.attrs
    else:
        return None
    return tuple(array.shape), repr((sorted(layout.items()), [attrs.get(name) for name in ATTRIBUTES_OF_CELLS]))


def header_now(array: Any) -> Header | None:
    """A Zarr array holds the metadata with which it was opened."""
    if hasattr(array, "metadata"):
        import zarr

        array = zarr.open_array(array.store, path=array.path, zarr_format=array.metadata.zarr_format, mode="r")
    return header_of(array)


class Coordinate(NamedTuple):
    """As it is stored."""

    cells: Any
    attrs: dict[str, Any]


def consolidated(array: Any, path: str) -> Any:
    """What the consolidated metadata of an array's store now has at `path`; or None."""
    import zarr

    with contextlib.suppress(FileNotFoundError, KeyError, ValueError):
        return zarr.open_consolidated(array.store, mode="r", zarr_format=array.metadata.zarr_format)[path]
    return None


def _array_beside(array: Any, name: str) -> Any:
    import zarr

    path = posixpath.join(posixpath.dirname(array.path), name)
    try:
        return zarr.open_array(array.store, path=path, mode="r", zarr_format=array.metadata.zarr_format)
    except FileNotFoundError:
        return consolidated(array, path)


def _chunk_counts(array: Any) -> list[int]:
    return [math.ceil(length / size) for length, size in zip(array.shape, array.shards or array.chunks)]


def chunks_beside(array: Any, name: str) -> list[str]:
    """The keys of the chunks of another array in the same group of Zarr, from that array on."""
    other = _array_beside(array, name)
    return list(map(other.metadata.encode_chunk_key, itertools.product(*map(range, _chunk_counts(other)))))


def _coordinate_in_store(array: Any, name: str) -> Coordinate:
    from xarray.backends.zarr import FillValueCoder

    found = _array_beside(array, name)
    attrs = dict(found.attrs)
    if found.metadata.zarr_format == 2 and found.fill_value is not None:
        attrs["_FillValue"] = found.fill_value
    elif "_FillValue" in attrs:
        attrs["_FillValue"] = FillValueCoder.decode(attrs["_FillValue"], found.dtype)
    return Coordinate(found[...], attrs)


def _coordinate_in_file(leaf: Any, name: str) -> Coordinate:
    found = leaf.datastore.open_store_variable(name, leaf.datastore.ds.variables[name])
    return Coordinate(found.values, found.attrs)


def coordinates_beside(array: Any, names: Iterable[str]) -> dict[str, Coordinate]:
    """Those of numbers, as the library of a Zarr array, or of one of xarray's in a file, reads them now."""
    read, found = _coordinate_in_store if hasattr(array, "metadata") else _coordinate_in_file, {}
    for name in names:
        with contextlib.suppress(AttributeError, ImportError, LookupError, TypeError, ValueError):  # it has none
            found[name] = read(array, name)
    return {name: one for name, one in found.items() if one.cells.dtype.kind in "fiu"}


def has_other_shape(then: tuple[int, ...], now: tuple[int, ...]) -> bool:
    """Snapshots may have been appended."""
    return tuple(then[1:]) != tuple(now[1:]) or tuple(now[:1]) < tuple(then[:1])


def is_other_header(then: Header | None, now: Header | None) -> bool:
    return bool(then and now and (then[1] != now[1] or has_other_shape(then[0], now[0])))


def _stamp_from(about: Mapping[str, Any]) -> str:
    version = sorted((key.lower(), str(value)) for key, value in about.items()
                     if key.lower() in _VERSION_KEYS and value)
    return repr((version, about.get("size", about.get("Content-Length")))) if version else ""


def _stamp_of_url(url: str) -> str:
    """It is a plain file if it has netCDF's suffix for that, and otherwise OPeNDAP."""
    address, _, options = url.partition("#")
    is_file = "bytes" in options
    if not is_file:
        address = address.partition("?")[0].replace("dap4://", "https://").replace("dap2://", "https://") + ".dds"
    if not address.startswith(("http://", "https://")):
        return ""
    try:
        reply = urllib.request.urlopen(urllib.request.Request(address, method="HEAD" if is_file else "GET"))
    except urllib.error.HTTPError as error:
        if error.code >= 500 or error.code == 429:
            raise
        return ""  # it wants a password, say, which only the netCDF library has
    with reply:
        dates = [reply.headers[name] for name in ("Last-Modified", "Date")]
        if not is_file and all(dates):  # a server that computes its replies may date them to the present
            modified, now = map(email.utils.parsedate_to_datetime, dates)
            if (now - modified).total_seconds() <= 1:
                return ""
        return _stamp_from(dict(reply.headers))


def unwrapped(store: Any) -> Any:
    """A store of Zarr, without the wrappers that log or cache."""
    from zarr.storage import WrapperStore

    while isinstance(store, WrapperStore):
        store = store._store
    return store


def is_in_memory(file_system: Any) -> bool:
    return "memory" in getattr(file_system, "sync_fs", file_system).protocol


def is_remote(store: Any) -> bool:
    """Any store of Zarr is, unless it is known to work in a fork."""
    store = unwrapped(store)
    return type(store).__name__ not in ("LocalStore", "FolderStore", "MemoryStore", "ZipStore") and not (
        hasattr(store, "fs") and is_in_memory(store.fs))


def _place_of_zarr(array: Any) -> tuple[str, Any] | None:
    if not is_remote(store := unwrapped(array.store)):
        return None
    return f"{array.path or 'the array'} in {getattr(store, 'path', None) or 'a ' + type(store).__name__}", array


def _place_of_file(file: Any) -> tuple[str, Any] | None:
    if isinstance(file, str):
        return (file, file) if re.match(r"(\[.*\])?(?!file:)\w+://", file) else None
    if hasattr(file, "fs") and hasattr(file, "path"):
        return None if is_in_memory(file.fs) else (file.path, (file.fs, file.path))
    is_local = not hasattr(file, "read") or isinstance(getattr(file, "raw", file), (io.BytesIO, io.FileIO))
    return None if is_local else (f"a {type(file).__name__}", None)


def place_of(array: Any) -> tuple[str, Any] | None:
    """Its name, and what `stamp_of` takes. None for an array that a fork can read."""
    package = type(array).__module__.partition(".")[0]
    if package in ("blockwork", "numpy"):
        return None
    if package == "zarr":
        return _place_of_zarr(array)
    if package == "netCDF4":
        return _place_of_file(array.group().filepath())
    if type(array).__name__ == "PydapArrayWrapper":
        url = getattr(getattr(array.array, "_data", None), "baseurl", None)
        return url or "a dataset of Pydap", url
    manager = getattr(getattr(array, "datastore", None), "_manager", None) or getattr(array, "manager", None)
    return _place_of_file((getattr(manager, "_args", None) or [None])[0])


def without_secrets(name: str) -> str:
    """A URL's password and its query, which may be a signature, must not reach the ledger or a log."""
    return re.sub(r"(?<=://)[^/]*@|\?.*", "", name)


def name_if_remote(array: Any) -> str | None:
    return (place := place_of(array)) and without_secrets(place[0])


class Version(NamedTuple):
    """Of one object of a store."""

    stamp: str
    etag: str = ""

    @staticmethod
    def of(about: Mapping[str, Any]) -> "Version":
        etags = [str(value).strip('"') for key, value in about.items() if key.lower() in ("etag", "e_tag") and value]
        return Version(_stamp_from(about), *etags[:1])

    def is_same(self, other: "Version") -> bool:
        """A listing may give times more exactly than a request for one object does."""
        return self.etag == other.etag if self.etag and other.etag else self.stamp == other.stamp


GONE = Version("gone")  # just after it was read
Chunks = dict[str, Version]  # by key in the store. One that is absent has no entry.


async def _version_of_key(store: Any, key: str) -> Version:
    """Raises FileNotFoundError."""
    if hasattr(store, "fs"):
        store.fs.invalidate_cache()
        path = f"{store.path.rstrip('/')}/{key}" if store.path else key
        return Version.of(await repeated_async(lambda: store.fs._info(path)))
    if type(store).__name__ == "ObjectStore":
        return Version.of(await store.store.head_async(key))
    with contextlib.suppress(NotImplementedError):  # a store need not be able to tell
        if not await store.exists(key):
            raise FileNotFoundError(key)
    return Version(getattr(getattr(store, "session", None), "snapshot_id", ""))  # one of Icechunk never changes


async def _ask_about(store: Any, keys: Iterable[str], ask: Callable = _version_of_key) -> Chunks:
    waiting, found = iter(keys), {}

    async def take_turns() -> None:
        for key in waiting:
            with contextlib.suppress(FileNotFoundError):
                found[key] = await ask(store, key)

    await asyncio.gather(*(take_turns() for _ in range(_REQUESTS_AT_ONCE)))
    return found


async def _listing(store: Any, prefix: str) -> Chunks:
    if not hasattr(store, "fs"):
        return {one["path"]: Version.of(one) for one in await store.store.list(prefix or None).collect_async()}
    store.fs.invalidate_cache()
    found = await store.fs._find(f"{store.path.rstrip('/')}/{prefix}", detail=True)
    root = getattr(store.fs, "sync_fs", store.fs)._strip_protocol(store.path).strip("/") if store.path else ""
    return {path.lstrip("/").removeprefix(root).lstrip("/"): Version.of(about) for path, about in found.items()}


async def _chunks_of(array: Any, store: Any, prefix: str, document: str) -> Chunks:
    """A listing counts only if it has the array's own `document`."""
    is_on_web = "http" in store.fs.protocol if hasattr(store, "fs") else type(store.store).__name__ == "HTTPStore"
    if not is_on_web:
        try:
            if document in (listing := await _listing(store, prefix)):
                return listing
        except Exception as error:  # a bucket may be read but not listed; obstore's error for that is its own
            if not type(error).__name__.startswith("Permission"):
                raise
    counts = _chunk_counts(array)
    if math.prod(counts) > _MAX_UNLISTED_CHUNKS:
        raise OSError("it has too many chunks to ask about each; open it from a bucket that can be listed, or "
                      "load the part that you need")
    positions = itertools.product(*map(range, counts))
    return await _ask_about(store, (prefix + array.metadata.encode_chunk_key(one) for one in positions))


async def _stamp_of_array(array: Any, with_chunks: bool) -> tuple[str, Chunks | None]:
    store, prefix = unwrapped(array.store), f"{array.path}/" if array.path else ""
    document = prefix + ("zarr.json" if array.metadata.zarr_format == 3 else ".zarray")
    stamp = (await _version_of_key(store, document)).stamp
    if not (stamp and with_chunks) or hasattr(store, "session"):
        return stamp, None
    chunks = await _chunks_of(array, store, prefix, document)
    return hashlib.sha256(repr((stamp, sorted(chunks.items()))).encode()).hexdigest(), chunks


def stamp_of(place: Any, with_chunks: bool = False) -> tuple[str, Chunks | None]:
    """One request, which for a Zarr array sees only the metadata. `with_chunks` may take many, and also gives the
    chunks of an array in which they can change."""
    if place is None:
        return "", None
    if isinstance(place, str):
        return repeated(lambda: _stamp_of_url(place)), None
    if isinstance(place, tuple):
        file_system, path = place
        file_system.invalidate_cache()
        return _stamp_from(repeated(lambda: file_system.info(path))), None
    if is_of_references(place):  # the files that they name are watched only by the engine
        return "" if with_chunks else digest_of_references(place), None
    from zarr.core.sync import sync  # a store's connections belong to Zarr's event loop

    return sync(_stamp_of_array(place, with_chunks))


@contextlib.contextmanager
def noting_chunks(array: Any) -> Iterator[list[tuple[str, Version | None]]]:
    """Gives the keys that the Zarr array fetches meanwhile, each with the version that it had just afterwards, or
    None if it was not found. Zarr itself takes that for the fill value."""
    store, seen = unwrapped(array.store), []
    plain_get = store.get

    async def get(key: str, *arguments: Any, **keywords: Any) -> Any:
        value = await repeated_async(lambda: plain_get(key, *arguments, **keywords))
        try:
            seen.append((key, None if value is None else await _version_of_key(store, key)))
        except FileNotFoundError:
            seen.append((key, GONE))
        return value

    store.get = get
    try:
        yield seen
    finally:
        del store.get
