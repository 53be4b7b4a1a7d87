"""Watches remote Zarr stores that a callback opens for itself. The job has made no listing of those.

So a worker notes a digest of each chunk that Zarr fetches, and of its array's metadata. Once all has been read, it
fetches again whatever has another version by then. The digests are compared as the stamps of the files of tasks are.
"""

import contextlib
import functools
import importlib.util
import inspect
import itertools
import json
import os
import pathlib
import re
import sys
from collections.abc import Callable, Iterable
from typing import Any

from . import _chunk_contents, _code, _lengths, _stamps
from ._absent_chunks import DOCUMENTS
from ._chunk_contents import Part
from ._imports import when_imported
from ._retries import repeated_async
from ._task_files import TaskFiles

_OPENER = re.compile(r"(open_|from_)?zarr\b|(open|load)_(mf)?data(set|array|tree)$|open_groups$")
_OPENER_IN_SOURCE = re.compile(rb"(import|from) zarr\b|_zarr\(|(open|load)_(mf)?data(set|array|tree)\(")
# These open no store unless the analyst names a function that does.
_PLAIN_PACKAGES = {__package__, "dask", "numpy", "pandas", "scipy", "xarray", *_code.PACKAGES_OF_MEANS}
_SLASH = r"\u002f"  # in JSON

_stores: dict[str, tuple[Any, Callable]] = {}  # those that this worker has read from, each with its plain `get`
_versions: dict[str, str] = {}  # what the server said of each object just before this worker last read that part


@functools.cache
def _may_open_stores(package: str) -> bool:
    """Whether it is installed, and its source names Zarr or such a function. It need not have been imported."""
    if package in _PLAIN_PACKAGES or package in sys.stdlib_module_names or not package.isidentifier():
        return False
    with contextlib.suppress(AttributeError, ImportError, OSError, ValueError):
        spec = importlib.util.find_spec(package)
        for place in map(pathlib.Path, spec and (spec.submodule_search_locations or [spec.origin or ""]) or ()):
            if _code.installed_package(str(place)) and any(
                    _OPENER_IN_SOURCE.search(one.read_bytes())
                    for one in (place.rglob("*.py") if place.is_dir() else [place]) if one.suffix == ".py"):
                return True
    return False


def _packages_named_by(function: Any) -> Iterable[str]:
    """Not all that it can reach, since that includes caches, and each launch must come to the same plan."""
    yield from _code.imports_of(function)
    for _, _, value in _code.variables_of(function):
        is_code = inspect.isfunction(value) or issubclass(type(value), type)
        yield value.__name__ if inspect.ismodule(value) else str((value if is_code else type(value)).__module__)


def may_be_opened(reachable: Iterable[Any]) -> bool:
    """Whether callbacks name Zarr, a function of xarray or Dask that opens a store, or a package that names those. A
    store's URL may be made anywhere."""
    def may_open(value: Any) -> bool:
        if not inspect.isfunction(value):
            return inspect.ismodule(value) and bool(_OPENER.match(value.__name__))
        if not _code.is_analysts(module := value.__globals__.get("__name__", "")):
            return any(map(_OPENER.match, [module, value.__name__]))
        return any(map(_OPENER.match, _code.names_in_code(value.__code__))) or any(
            _may_open_stores(name.partition(".")[0]) for name in _packages_named_by(value))

    return any(map(may_open, reachable))


def _url_of(store: Any) -> str | None:
    """None for a store in which a name does not tell one object from another, such as one of references."""
    if hasattr(store, "fs"):
        protocols = [store.fs.protocol] if isinstance(store.fs.protocol, str) else store.fs.protocol
        if "http" in protocols:
            return store.path
        if "s3" not in protocols:
            return f"gs://{store.path}" if "gs" in protocols else None
        options = (store.fs.storage_options.get("client_kwargs") or {}) | store.fs.storage_options
        endpoint, path = options.get("endpoint_url"), store.path.removeprefix("s3://")
    elif type(store.store).__name__ == "S3Store":
        options = {name.removeprefix("aws_"): value for name, value in store.store.config.items()}
        endpoint, path = options.get("endpoint"), f"{options['bucket']}/{store.store.prefix or ''}"
    else:
        return store.store.url if type(store.store).__name__ == "HTTPStore" else None
    endpoint = endpoint or os.environ.get("AWS_ENDPOINT_URL")
    return f"{endpoint}/{path}" if endpoint else f"s3://{path}"


def _root_of(store: Any) -> str | None:
    """Its URL in the form of a path, as `TaskFiles` takes it."""
    url = _url_of(store)
    return url and os.path.normpath(f"/{_stamps.without_secrets(url)}")


def _path_of(root: str, key: str, part: Part) -> str:
    return f"{root}/{key}/<{json.dumps(part, sort_keys=True).replace('/', _SLASH)}>"


async def _version_of(store: Any, key: str) -> str:
    """Empty if it is absent, or the server will not say. The object is then read again."""
    try:
        version = await _stamps.version_if_present(store, key)
    except Exception:  # each library has errors of its own
        return ""
    return version.etag or version.stamp if version else ""


def ask_again(files: TaskFiles) -> None:
    """Call it once all has been read. It covers what a lost worker had read, if this one has opened that store too."""
    async def compare(store: Any, key: str) -> None:
        version = await _version_of(store, key) if any(_versions.get(path) for path in parts[key]) else ""
        values = {}
        for path, part in parts[key].items():
            if not version or version != _versions.get(path):
                if (name := repr(byte_range := _chunk_contents.range_of(part))) not in values:
                    values[name] = await repeated_async(functools.partial(get, key, byte_range=byte_range))
                files.note_remote(path, await _chunk_contents.digest_of(key, part, values[name]))
                if part[0] == "node":
                    array = os.path.normpath(os.path.join(os.path.dirname(os.path.dirname(path)), part[1]))
                    _lengths.note_later(files, array, _chunk_contents.nodes_in(key, values[name]).get(part[1], {}))

    by_store: dict[str, dict[str, dict[str, Part]]] = {}
    for path in itertools.filterfalse(_lengths.is_note, files.remote_paths()):
        root, (name, text) = path, os.path.split(path)
        while root not in _stores and root != "/":
            root = os.path.dirname(root)
        if root in _stores:
            by_store.setdefault(root, {}).setdefault(name[len(root) + 1:], {})[path] = json.loads(text[1:-1])
    for root, parts in by_store.items():
        store, get = _stores[root]
        _stamps.versions_of(store, parts, compare)


def start_worker(files: TaskFiles) -> None:
    documents: dict[str, dict[tuple[str, str, str], dict[str, Any]]] = {}  # of each array, what each one last said
    unnoted: set[str] = set()  # arrays from which nothing has been read since they were opened
    kinds: list[Any] = []  # of remote stores

    def nodes_of(path: str) -> tuple[str, list[dict[str, Any]]]:
        """Gives the name of a chunk within its array, and that array's metadata, which counts from now on."""
        array = next((one for one in map(str, pathlib.PurePath(path).parents) if one in documents), "")
        if array in unnoted:
            unnoted.remove(array)
            for (root, key, name), node in documents[array].items():
                files.note_remote(_path_of(root, key, ["node", name]), _chunk_contents.digest_of_node(node))
        return path[len(array):], list(documents.get(array, {}).values())

    def noting_reads(plain: Callable) -> Callable:
        async def get(store: Any, key: str, prototype: Any, byte_range: Any = None) -> Any:
            if (root := _root_of(store)) is None:
                return await plain(store, key, prototype, byte_range)
            _stores[root] = store, functools.partial(plain, store, prototype=prototype)
            if os.path.basename(key) in DOCUMENTS:
                value = await plain(store, key, prototype, byte_range)
                for name, node in _chunk_contents.nodes_in(key, value).items():
                    unnoted.add(array := os.path.normpath(os.path.join(root, os.path.dirname(key), name)))
                    documents.setdefault(array, {})[root, key, name] = node
                return value
            part = _chunk_contents.part_of_chunk(*nodes_of(f"{root}/{key}"), byte_range)
            path, version = _path_of(root, key, part), await _version_of(store, key)
            value = await plain(store, key, prototype, byte_range)
            files.note_remote(path, await _chunk_contents.digest_of(key, part, value))
            _versions[path] = "" if value is None else version
            return value

        return get

    def noting_writes(plain: Callable) -> Callable:
        async def write(store: Any, *arguments: Any, **keywords: Any) -> Any:
            if root := _root_of(store):  # the first argument is a key or a folder, and `clear` has none
                files.note_placed(os.path.join(root, [*arguments, *keywords.values(), ""][0]))
            return await plain(store, *arguments, **keywords)

        return write

    def guard_selections(module: Any) -> None:
        def select(array: Any, indexer: Any, *arguments: Any, **keywords: Any) -> Any:
            if isinstance(array.store, tuple(kinds)) and (root := _root_of(array.store)):
                _lengths.note_selection(files, root, array, indexer)
            return plain(array, indexer, *arguments, **keywords)

        if plain := getattr(module.AsyncArray, "_get_selection", None):  # test_changed_input.py would notice
            module.AsyncArray._get_selection = select

    def guard(storage: Any) -> None:
        kinds.extend(filter(None, (getattr(storage, name, None) for name in ("FsspecStore", "ObjectStore"))))
        for kind in kinds:
            kind.get = noting_reads(kind.get)
            for name in "set", "delete", "delete_dir", "clear":
                setattr(kind, name, noting_writes(getattr(kind, name)))

    when_imported("zarr.storage", guard)
    when_imported("zarr.core.array", guard_selections)
