"""Watches local Zarr arrays that callbacks name after loading, by the chunks that Zarr really reads from them.

The engine compares an array as a whole. That would refuse a job that fills a store, and names it only as a template.
"""

import os
import pathlib
import sys
from collections.abc import Container, Iterable, Mapping
from typing import Any

from ._absent_chunks import DOCUMENTS, chunks_under
from ._errors import BadInput
from ._identity import absolute, normalised
from ._imports import when_imported
from ._task_files import TaskFiles

Stamps = dict[str, dict[str, int | None]]  # by the folder of an array, and then by the name of a chunk


def folder_of(value: Any) -> str | None:
    """Of a local array or group of Zarr, unless another library than Zarr's own reads its chunks."""
    if not str(type(value).__module__).startswith("zarr.") or type(value).__name__ not in ("Array", "Group"):
        return None
    zarr = sys.modules["zarr"]
    is_seen = isinstance(value.store, getattr(zarr.storage, "LocalStore", ())) and zarr.config.get(
        "codec_pipeline.path").startswith("zarr.")
    return absolute(os.path.join(value.store.root, value.path)) if is_seen else None


def _stamp(path: str) -> int | None:
    try:
        about = os.stat(path)
    except OSError:
        return None
    return hash((about.st_ino, about.st_size, about.st_mtime_ns, about.st_ctime_ns))


def stamps_under(folders: Iterable[str]) -> Stamps:
    return {folder: {name: _stamp(f"{folder}/{name}") for names in chunks_under([folder], ()).values()
                     for name in names} for folder in folders}


def _array_with(path: str, folders: Container[str]) -> str | None:
    return next((folder for folder in map(str, pathlib.PurePath(path).parents) if folder in folders), None)


def start_worker(read_only: Mapping[str, Mapping[str, int | None]], writable: Container[str], files: TaskFiles) -> None:
    """A chunk that is read from a `read_only` array must be that of the launch. The job may fill one that is
    `writable` and read it later, so its chunks are compared as the files of tasks are."""
    def guard(storage: Any) -> None:
        plain_get = storage.LocalStore.get

        async def get(store: Any, key: str, *arguments: Any, **keywords: Any) -> Any:
            is_chunk = os.path.basename(path := normalised(store.root / key)) not in DOCUMENTS
            if is_chunk and _array_with(path, writable):
                files.note_chunk(path)
            value = await plain_get(store, key, *arguments, **keywords)
            if (folder := _array_with(path, read_only)) and (
                    _stamp(path) != read_only[folder].get(path[len(folder) + 1:])):
                if is_chunk and store.read_only:
                    raise BadInput(f"{path}: an input file has changed since the job began; start a new job")
                # To fill an array, Zarr also reads its metadata and each chunk that it writes in part.
                files.note_second_version(path)
            return value

        def noting_writes(plain: Any) -> Any:
            async def write(store: Any, key: str, *arguments: Any, **keywords: Any) -> Any:
                path = normalised(store.root / key)
                if folder := _array_with(path, writable) or _array_with(path, read_only):
                    is_made_anew = os.path.basename(path) in DOCUMENTS and not any(
                        os.path.exists(os.path.join(os.path.dirname(path), name)) for name in ("zarr.json", ".zarray"))
                    files.note_placed(folder if is_made_anew else path)
                return await plain(store, key, *arguments, **keywords)

            return write

        storage.LocalStore.get = get
        storage.LocalStore.set, storage.LocalStore.delete = map(
            noting_writes, (storage.LocalStore.set, storage.LocalStore.delete))

    if read_only or writable:
        when_imported("zarr.storage", guard)
