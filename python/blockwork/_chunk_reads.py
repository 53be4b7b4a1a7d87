"""Watches local Zarr arrays that callbacks name after loading, by the chunks that Zarr really reads from them.

The engine compares an array as a whole. That would refuse a job that fills a store, and names it only as a template.
"""

import os
import pathlib
import sys
from collections.abc import Container, Iterable, Mapping
from typing import Any

from . import _engine
from ._absent_chunks import DOCUMENTS, chunks_under, walk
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


class FilledArrays:
    """Those that the engine does not compare as blocks are loaded, since the job may only be filling them.

    But if it is loading again after a failure, it must not take what it wrote before for the input of an earlier step.
    """

    def __init__(self, folders: Iterable[str] = ()) -> None:
        self._folders = list(folders)
        self._launched = self._stamps()
        self._left_over: dict[str, int | None] = {}  # what differed from that when this worker last began to load
        self._checks: int | None = None

    def _stamps(self) -> dict[str, int | None]:
        return {(path := f"{folder}/{name}"): _stamp(path)
                for top in self._folders for folder, _, names in walk(top) for name in names if name not in DOCUMENTS}

    def before_loading(self) -> None:
        """It is called for each block, and looks only for the first of those that are loaded together."""
        if self._folders and self._checks != (checks := _engine.Rereadable.checks_left_to_python()):
            self._checks, now = checks, self._stamps()
            self._left_over = {path: now.get(path) for path in now.keys() | self._launched.keys()
                               if now.get(path) != self._launched.get(path)}

    def check_read(self, path: str) -> None:
        if path in self._left_over and self._left_over[path] == _stamp(path):
            raise BadInput(f"{path}: an input file has changed since the job began; start a new job")


def start_worker(read_only: Mapping[str, Mapping[str, int | None]], writable: Container[str], filled: FilledArrays,
                 files: TaskFiles) -> None:
    """A chunk that is read from a `read_only` array must be that of the launch. The job may fill one that is
    `writable` and read it later, so its chunks are compared as the files of tasks are."""
    def guard(storage: Any) -> None:
        plain_get = storage.LocalStore.get

        async def get(store: Any, key: str, *arguments: Any, **keywords: Any) -> Any:
            is_chunk = os.path.basename(path := normalised(store.root / key)) not in DOCUMENTS
            if is_chunk and _array_with(path, writable):
                filled.check_read(path)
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
