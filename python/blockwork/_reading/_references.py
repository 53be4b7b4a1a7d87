"""Hands the references of fsspec, VirtualiZarr or Icechunk to the engine, which reads the chunks that they name.

The engine gets what the script has opened, whether that came from a file or from a dictionary. Each URL is translated
with the settings of the very file system that would have read it, so no key reaches another server.
"""

import contextlib
import hashlib
import json
import os
import posixpath
import re
import urllib.parse
from typing import Any

from .. import _engine
from . import _age, _urls
from .._errors import BadInput
from .._fingerprint._identity import is_url
from ._icechunk import is_of_icechunk, references_of_icechunk
from ._lazy import NOT_RECOGNISED, require
from ._reference_stores import inline, is_of_references, references_of

SCHEME = "reference://"


def _path_in(system: Any, url: str) -> str:
    if type(plain := getattr(system, "sync_fs", system)).__name__ == "LocalFileSystem":
        return str(plain._strip_protocol(url))
    return _urls._url_in(plain, url)


def _path_in_registry(registry: Any, url: str) -> str:
    store, _ = registry.resolve(url)
    require(not re.search("[%?#]", url) and type(store).__module__.startswith("obstore"))
    prefix = urllib.parse.urlparse(store.url).path if hasattr(store, "url") else str(store.prefix or "")
    key = urllib.parse.urlparse(url).path.lstrip("/").removeprefix(prefix.lstrip("/")).lstrip("/")
    if type(store).__name__ == "LocalStore":
        return os.path.abspath(os.path.join(prefix or "/", key))
    return f"{_urls._url_of_obstore(store).rstrip('/')}/{key}"


def _place_of(array: Any, url: str) -> str:
    """Where the engine finds what a reference names. Raises one of NOT_RECOGNISED if only the library can."""
    store, places = array.store, references_of(array).places
    if url not in places and hasattr(store, "fs"):
        places[url] = _path_in(store.fs.fss[url.partition("://")[0] if "://" in url else None], url)
    elif url not in places:
        places[url] = _path_in_registry(store._registry, url)
    return places[url]


def _sources(array: Any) -> list[str]:
    """The file or folder from which the references are read, here or wherever the array is unpickled."""
    if not (system := getattr(array.store, "fs", None)):
        return []
    if hasattr(system.references, "zmetadata"):
        return [_path_in(system.references.fs, system.references.root)]
    options = system.storage_options
    if not isinstance(given := options["fo"] if "fo" in options else system.storage_args[0], str):
        return []
    from fsspec.core import url_to_fs

    return [_path_in(*url_to_fs(given, protocol=options.get("target_protocol"), **(
        options.get("ref_storage_args") or options.get("target_options") or {})))]


def _as_json(array: Any) -> str:
    from zarr.core.buffer import default_buffer_prototype

    name = posixpath.basename(array.path)
    documents = {key: inline(one) for key, one in array.metadata.to_buffer_dict(default_buffer_prototype()).items()}
    return json.dumps({f"{name}/{key}": one if isinstance(one, str) else [_place_of(array, one[0]), *one[1:]]
                       for key, one in (documents | references_of(array).chunks(array.path)).items()}, sort_keys=True)


def has_references(array: Any) -> bool:
    """Whether the engine can reach this Zarr array only through `path_of_references`."""
    return is_of_references(array) or is_of_icechunk(array)


def path_of_references(array: Any) -> str:
    """Under which the engine can open this Zarr array. Raises one of NOT_RECOGNISED if it cannot."""
    require(name := posixpath.basename(array.path))
    paths = references_of(array).paths
    if array.path not in paths:
        paths[array.path] = None  # so that a failure is not repeated
        text = references_of_icechunk(array) if is_of_icechunk(array) else _as_json(array)
        paths[array.path] = f"{SCHEME}{hashlib.sha256(text.encode()).hexdigest()[:16]}/{name}"
        _engine.keep_references(paths[array.path], text)
    require(paths[array.path])
    return str(paths[array.path])


def refuse_if_unsound(array: Any) -> None:
    """Before an array is left to its library, which may take a missing or short file for the fill value."""
    with contextlib.suppress(AttributeError, LookupError, TypeError):  # the library has changed
        references_of(array).chunks(array.path)
    try:
        file, = _engine.Dataset([path_of_references(array)]).files()
        file.variable(file.first_name())
    except NOT_RECOGNISED as error:
        if isinstance(error, BadInput) and "' cannot be read: " in str(error):
            raise BadInput(str(error).partition(": ")[2]) from None


def _files_of(array: Any, name: str) -> list[str]:
    urls = {one[0] for one in references_of(array).chunks(name).values() if not isinstance(one, str)}
    return [*_sources(array), *(_place_of(array, url) for url in sorted(urls))]


def places_of_references(array: Any) -> list[str]:
    with contextlib.suppress(*NOT_RECOGNISED):
        return _files_of(array, array.path)
    return []


def is_old_coordinate(array: Any, name: str) -> bool:
    """Whether the references, and the files that hold this coordinate of the array, are older than the process."""
    if is_of_icechunk(array):
        return True  # a snapshot never changes
    with contextlib.suppress(*NOT_RECOGNISED):
        places = _files_of(array, posixpath.join(posixpath.dirname(array.path), name))
        urls = list(filter(is_url, places))
        return all(_age.is_old(place, with_contents=True) for place in places if not is_url(place)) and (
            not urls or _age.are_old_objects(urls))
    return False
