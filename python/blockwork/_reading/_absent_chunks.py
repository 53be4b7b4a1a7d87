"""Zarr takes any chunk that it cannot find for the fill value, also when the machine has lost its mount.

A callback may read a local store through Zarr itself, as `.values` does. So a worker holds Zarr to the engine's rule.
"""

import contextlib
import json
import os
import pathlib
from collections.abc import Container, Iterable
from typing import Any

from .. import _engine
from .._errors import BadInput
from .._fingerprint._identity import normalised

DOCUMENTS = {"zarr.json", ".zarray", ".zattrs", ".zgroup", ".zmetadata"}


def _is_array(folder: pathlib.Path) -> bool:
    with contextlib.suppress(OSError, ValueError):
        return (folder / ".zarray").exists() or json.loads((folder / "zarr.json").read_bytes())["node_type"] == "array"
    return False


def chunks_under(paths: Iterable[str], without: Container[str]) -> dict[str, set[str]]:
    """The files of each Zarr array in or at these paths, by the real path of its folder."""
    arrays: dict[str, set[str]] = {}
    for path in paths:
        for folder, inner, files in walk(path):
            if {"zarr.json", ".zarray"}.intersection(files) and _is_array(pathlib.Path(folder)):
                inner.clear()
                if folder not in without:
                    arrays[os.path.realpath(folder)] = {os.path.join(below, name)[len(folder) + 1:]
                                                        for below, _, names in walk(folder) for name in names}
    return arrays


def walk(top: str) -> Iterable[tuple[str, list[str], list[str]]]:
    """Follows links, but not in a circle."""
    for folder, inner, files in os.walk(top, followlinks=True):
        if os.path.islink(folder) and folder != top and any(
                os.path.realpath(above) == os.path.realpath(folder) for above in pathlib.Path(folder).parents):
            inner.clear()
        else:
            yield folder, inner, files


def _check_never_written(root: pathlib.Path, key: str, listed: Container[str], chunks: dict[str, set[str]]) -> None:
    folder = next(filter(_is_array, (root / above for above in pathlib.Path(key).parents)), None)
    if folder is None:
        raise BadInput(f"{root / key}: cannot be read, and nor can the metadata of its array; restore the store")
    directory, name = normalised(folder), str((root / key).relative_to(folder))
    if (name in chunks.get(os.path.realpath(folder), ())) or (
            directory in listed and _engine.is_listed(directory, name)):
        raise BadInput(f"{root / key}: changed while it was being read; start a new job")


def guard(storage: Any, listed: Container[str], chunks: dict[str, set[str]]) -> None:
    """`listed` has the arrays that the engine has listed for this job, and `chunks` has the files of the others."""
    plain_get = storage.LocalStore.get

    async def get(store: Any, key: str, *arguments: Any, **keywords: Any) -> Any:
        value = await plain_get(store, key, *arguments, **keywords)
        if value is not None or os.path.basename(key) in DOCUMENTS:
            return value
        _check_never_written(store.root, key, listed, chunks)
        return await plain_get(store, key, *arguments, **keywords)  # the store may have come back just now

    storage.LocalStore.get = get
