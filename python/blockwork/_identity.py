"""What decides a Python job's answer besides its plan: its code, and the files that it reads."""

import hashlib
import os
import sys
from collections import deque
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from ._errors import BadInput

# Every worker looks at each of these. A rewritten Zarr store shows in its topmost entries.
_MOST_ENTRIES_OF_A_STORE = 256


def _code_files() -> Iterator[Path]:
    """The script, the modules that it has imported from beside it, and this package."""
    script = getattr(sys.modules["__main__"], "__file__", None)
    homes = [Path(__file__).parent]
    if script and os.path.isfile(script):
        yield Path(script)
        homes.append(Path(script).resolve().parent)
    for name, module in sorted(sys.modules.copy().items()):
        file = getattr(module, "__dict__", {}).get("__file__")
        if not isinstance(file, str):
            continue
        top = name.partition(".")[0]
        beside = any(file.startswith((f"{home}/{top}/", f"{home}/{top}.")) for home in homes[1:])
        if beside or top == __package__:
            yield Path(file)


def hash_of_code() -> str:
    digest = hashlib.sha256()
    for file in _code_files():
        if file.is_file():
            digest.update(hashlib.sha256(file.read_bytes()).digest())
    return digest.hexdigest()


def _topmost_entries(path: str) -> list[str]:
    entries: list[str] = []
    waiting = deque([path])
    while waiting and len(entries) < _MOST_ENTRIES_OF_A_STORE:
        entries.append(waiting.popleft())
        if os.path.isdir(entries[-1]):
            waiting.extend(sorted(entry.path for entry in os.scandir(entries[-1])))
    return entries


def _paths_under(lazy: Any) -> Iterator[str]:
    """xarray records a variable's source only for a lone NetCDF file, so look inside its arrays."""
    if hasattr(lazy, "dask"):
        for name, layer in lazy.dask.layers.items():
            for opened in layer.values() if name.startswith("original-") else ():
                yield from _paths_under(opened)
        return
    while hasattr(lazy, "array"):
        lazy = lazy.array
    zarr_array = getattr(lazy, "_array", lazy)
    if root := getattr(getattr(zarr_array, "store", None), "root", None):
        yield os.path.join(root, zarr_array.path)
    elif isinstance(file := getattr(getattr(lazy, "datastore", None), "_filename", None), str):
        yield file


def _paths_of(source: Any) -> set[str]:
    if isinstance(source, (str, os.PathLike)):
        return {os.fspath(source)}
    if hasattr(source, "data_vars"):
        return set().union(*map(_paths_of, source.data_vars.values()))
    if not hasattr(source, "shape"):
        raise BadInput(f"rereadable takes paths and arrays, not {type(source).__name__}")
    if not hasattr(source, "variable"):
        return set(_paths_under(source))
    paths = {source.encoding.get("source", ""), *_paths_under(source.variable._data)}
    return set(filter(os.path.exists, paths))


def input_files(sources: Iterable[Any]) -> list[str]:
    """The files behind paths and xarray objects. An array in memory has none."""
    paths = {os.path.abspath(path) for source in sources for path in _paths_of(source)}
    return [entry for path in sorted(paths) for entry in _topmost_entries(path)]
