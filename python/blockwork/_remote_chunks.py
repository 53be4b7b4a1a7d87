"""Watches remote Zarr stores that a callback opens for itself. The job has made no listing of those.

So a worker asks for the version of each chunk before Zarr fetches it, and again once all has been read. The versions
are compared as the stamps of the files of tasks are.
"""

import inspect
import os
import re
from collections.abc import Callable, Iterable
from typing import Any

from . import _code, _stamps
from ._absent_chunks import DOCUMENTS
from ._imports import when_imported
from ._task_files import TaskFiles

_OPENER = re.compile(r"(open_|from_)?zarr\b|(open|load)_(mf)?data(set|array|tree)$|open_groups$")

_stores: dict[str, Any] = {}  # those that this worker has read from, by `_root_of`


def may_be_opened(reachable: Iterable[Any]) -> bool:
    """Whether callbacks name Zarr, or a function of xarray or Dask that opens a store. Its URL may be made anywhere."""
    def names_of(value: Any) -> Iterable[str]:
        if not inspect.isfunction(value):
            return [value.__name__] if inspect.ismodule(value) else []
        module = value.__globals__.get("__name__", "")
        return _code.names_in_code(value.__code__) if _code.is_analysts(module) else [module, value.__name__]

    return any(_OPENER.match(name) for value in reachable for name in names_of(value))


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


def _text_of(key: str, version: _stamps.Version | None) -> str:
    """Metadata must only stay there, since a store may grow."""
    if version is None:
        return "absent"
    return "present" if os.path.basename(key) in DOCUMENTS else version.etag or version.stamp


async def _ask(store: Any, key: str) -> _stamps.Version | None:
    try:
        return await _stamps.version_if_present(store, key)
    except Exception as error:  # a bucket that cannot be listed forbids asking for what it lacks
        if type(error).__name__.startswith("Permission"):
            return None
        raise


def ask_again(files: TaskFiles) -> None:
    """Call it once all has been read. It covers what a lost worker had read, if this one has opened that store too."""
    keys: dict[str, list[str]] = {}
    for path in files.remote_paths():
        root = path
        while root not in _stores and root != "/":
            root = os.path.dirname(root)
        if root in _stores:
            keys.setdefault(root, []).append(path[len(root) + 1:])
    for root, asked in keys.items():
        versions = _stamps.versions_of(_stores[root], asked, _ask)
        for key in asked:
            files.note_remote(f"{root}/{key}", _text_of(key, versions.get(key)))


def start_worker(files: TaskFiles) -> None:
    def noting_reads(plain: Callable) -> Callable:
        async def get(store: Any, key: str, *arguments: Any, **keywords: Any) -> Any:
            if (root := _root_of(store)) is None:
                return await plain(store, key, *arguments, **keywords)
            _stores[root], path = store, f"{root}/{key}"
            if os.path.basename(key) in DOCUMENTS:  # for most of which Zarr looks in vain
                if (value := await plain(store, key, *arguments, **keywords)) is not None:
                    files.note_remote(path, "present")
                return value
            files.note_remote(path, _text_of(key, version := await _ask(store, key)))
            value = await plain(store, key, *arguments, **keywords)
            if (value is None) != (version is None):
                files.note_remote(path, _text_of(key, None if value is None else await _ask(store, key)))
            return value

        return get

    def noting_writes(plain: Callable) -> Callable:
        async def write(store: Any, *arguments: Any, **keywords: Any) -> Any:
            if root := _root_of(store):  # the first argument is a key or a folder, and `clear` has none
                files.note_placed(os.path.join(root, [*arguments, *keywords.values(), ""][0]))
            return await plain(store, *arguments, **keywords)

        return write

    def guard(storage: Any) -> None:
        for kind in filter(None, (getattr(storage, name, None) for name in ("FsspecStore", "ObjectStore"))):
            kind.get = noting_reads(kind.get)
            for name in "set", "delete", "delete_dir", "clear":
                setattr(kind, name, noting_writes(getattr(kind, name)))

    when_imported("zarr.storage", guard)
