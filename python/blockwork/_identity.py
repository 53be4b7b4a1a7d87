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
    entries, waiting = [], deque([path])
    while waiting and len(entries) < _MOST_ENTRIES_OF_A_STORE:
        entries.append(waiting.popleft())
        if os.path.isdir(entries[-1]):
            waiting.extend(sorted(entry.path for entry in os.scandir(entries[-1])))
    return entries


def input_files(sources: Iterable[Any]) -> list[str]:
    """The files behind paths and xarray objects. An array in memory has none."""
    files = []
    for source in sources:
        if isinstance(source, (str, os.PathLike)):
            files += _topmost_entries(os.path.abspath(source))
        elif not hasattr(source, "shape") and not hasattr(source, "encoding"):
            raise BadInput(f"rereadable takes paths and arrays, not {type(source).__name__}")
        elif os.path.exists(path := getattr(source, "encoding", {}).get("source", "")):
            files += _topmost_entries(os.path.abspath(path))
    return files
