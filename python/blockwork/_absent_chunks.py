"""Zarr takes any chunk that it cannot find for the fill value, also when the machine has lost its mount.

A callback may read a local store through Zarr itself, as `.values` does. So a worker holds Zarr to the engine's rule.
"""

import contextlib
import json
import os
import pathlib
import sys
from collections.abc import Container
from typing import Any

from . import _engine
from ._errors import BadInput

_DOCUMENTS = {"zarr.json", ".zarray", ".zattrs", ".zgroup", ".zmetadata"}


def _is_array(folder: pathlib.Path) -> bool:
    with contextlib.suppress(OSError, ValueError):
        return (folder / ".zarray").exists() or json.loads((folder / "zarr.json").read_bytes())["node_type"] == "array"
    return False


def _check_never_written(root: pathlib.Path, key: str, listed: Container[str]) -> None:
    folder = next(filter(_is_array, (root / above for above in pathlib.Path(key).parents)), None)
    if folder is None:
        raise BadInput(f"{root / key}: cannot be read, and nor can the metadata of its array; restore the store")
    directory = os.path.abspath(folder)
    if directory in listed and _engine.is_listed(directory, str((root / key).relative_to(folder))):
        raise BadInput(f"{root / key}: changed while it was being read; start a new job")


def start_worker(listed: Container[str]) -> None:
    """`listed` has the arrays that the engine has listed for this job."""
    if "zarr" not in sys.modules:
        return
    from zarr.storage import LocalStore

    plain_get = LocalStore.get

    async def get(store: Any, key: str, *arguments: Any, **keywords: Any) -> Any:
        value = await plain_get(store, key, *arguments, **keywords)
        if value is not None or os.path.basename(key) in _DOCUMENTS:
            return value
        _check_never_written(store.root, key, listed)
        return await plain_get(store, key, *arguments, **keywords)  # the store may have come back just now

    setattr(LocalStore, "get", get)
