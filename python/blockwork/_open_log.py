"""Which files compiled code and other programs open for a worker. Python raises no event for those.

They go through the hooks in python/open_log/, which append to a file in the worker's memory.
"""

import _imp
import ctypes
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

_HOOKS = str(Path(__file__).with_name("_open_hooks.lib.so"))
_FREE_PAGES = 3  # for fallocate: punch a hole, and keep the size


class OpenLog:
    """Make one in each worker. Raises OSError if the system does not allow it."""

    def __init__(self) -> None:
        self._file, self._bytes_taken, self._owner = os.memfd_create(f"blockwork-{os.urandom(8).hex()}"), 0, os.getpid()
        path = f"/proc/{self._owner}/fd/{self._file}"
        os.environ["BLOCKWORK_OPEN_LOG"] = f"{path} {os.readlink(path)}"
        self._library = ctypes.PyDLL(_HOOKS)  # it keeps the GIL, so no thread imports a module meanwhile
        self.watch_new_libraries = self._library.blockwork_redirect_opens
        self._fallocate = self._library.fallocate
        self.watch_new_libraries()
        if not {" ", ":"} & set(_HOOKS):  # which separate the entries
            _add_to_variable("LD_PRELOAD", _HOOKS)
            _add_to_variable("ASAN_OPTIONS", "verify_asan_link_order=0")  # or such a program would refuse to start

        def create_dynamic(*arguments: Any, plain: Any = _imp.create_dynamic) -> Any:
            module = plain(*arguments)
            self.watch_new_libraries()
            return module

        _imp.create_dynamic = create_dynamic

    def take(self) -> Iterator[tuple[str, str]]:
        """The new entries: "r" for reading, "w" for writing or "e" for either, and the path."""
        if os.getpid() != self._owner:
            return
        self.watch_new_libraries()
        while entries := os.pread(self._file, 1 << 20, self._bytes_taken).rpartition(b"\0")[0]:
            self._bytes_taken += len(entries) + 1
            self._fallocate(self._file, _FREE_PAGES, ctypes.c_int64(0), ctypes.c_int64(self._bytes_taken))
            for entry in dict.fromkeys(entries.split(b"\0")):
                yield chr(entry[0]), os.path.abspath(os.fsdecode(entry[1:]))


def _add_to_variable(name: str, entry: str) -> None:
    os.environ[name] = ":".join(filter(None, [os.environ.get(name), entry]))
