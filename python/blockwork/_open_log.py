"""Which files compiled code and other programs open for a worker. Python raises no event for those.

They go through the hooks in python/open_log/, which append to a file in the worker's memory.
"""

import _imp
import contextlib
import ctypes
import functools
import os
import subprocess
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import Any

_HOOKS = str(Path(__file__).with_name("_open_hooks.lib.so"))
_FREE_PAGES = 3  # for fallocate: punch a hole, and keep the size


class OpenLog:
    """Make one in each worker, and in the script while it computes. Raises OSError if the system does not allow it."""

    is_in_use = False  # the hooks of a process have one log

    def __init__(self) -> None:
        self._library = ctypes.PyDLL(_HOOKS)  # it keeps the GIL, so no thread imports a module meanwhile
        self._file, self._bytes_taken, self._owner = os.memfd_create(f"blockwork-{os.urandom(8).hex()}"), 0, os.getpid()
        path = f"/proc/{self._owner}/fd/{self._file}"
        variables = {"BLOCKWORK_OPEN_LOG": (name := f"{path} {os.readlink(path)}")}
        self._library.blockwork_use_log(name.encode())
        self.watch_new_libraries = self._library.blockwork_redirect_opens
        self._fallocate = self._library.fallocate
        self.watch_new_libraries()

        def create_dynamic(*arguments: Any, plain: Any = _imp.create_dynamic) -> Any:
            module = plain(*arguments)
            self.watch_new_libraries()
            return module

        self._undo = contextlib.ExitStack()
        self._replace(_imp, "create_dynamic", create_dynamic)
        if not {" ", ":"} & set(_HOOKS):  # which separate the entries
            variables |= _for_preloading(os.environ)
            self._replace(subprocess.Popen, "__init__", _preloading_in_other_environments(name))
        self._undo.callback(_set_variables, {variable: os.environ.get(variable) for variable in variables})
        _set_variables(variables)
        OpenLog.is_in_use = True

    def _replace(self, owner: Any, name: str, function: Callable[..., Any]) -> None:
        self._undo.callback(setattr, owner, name, getattr(owner, name))
        setattr(owner, name, function)

    def close(self) -> None:
        """The loaded libraries go on calling the hooks, which then only pass each call on."""
        self._library.blockwork_use_log(None)
        self._undo.close()
        os.close(self._file)
        OpenLog.is_in_use = False

    def take(self) -> Iterator[tuple[str, str, str]]:
        """The new entries: "r" for reading, "w" for writing or "e" for either; the path; and where that led, if it
        was read by way of a link. Or "v" for a variable that a program has read; its name; and "=" with its value, if
        it had one."""
        if os.getpid() != self._owner:
            return
        self.watch_new_libraries()
        while entries := os.pread(self._file, 1 << 20, self._bytes_taken).rpartition(b"\0")[0]:
            self._bytes_taken += len(entries) + 1
            self._fallocate(self._file, _FREE_PAGES, ctypes.c_int64(0), ctypes.c_int64(self._bytes_taken))
            for entry in dict.fromkeys(entries.split(b"\0")):
                path, _, target = os.fsdecode(entry[1:]).partition("\x01")
                yield (use := chr(entry[0])), path if use == "v" else os.path.abspath(path), target


def _set_variables(values: Mapping[str, str | None]) -> None:
    for name, value in values.items():
        if value is None:
            os.environ.pop(name, None)
        else:
            os.environ[name] = value


def _for_preloading(environment: Mapping[str, str]) -> dict[str, str]:
    """Without that option, a program that was built with AddressSanitizer would refuse to start."""
    return {name: ":".join(filter(None, [environment.get(name), entry]))
            for name, entry in (("LD_PRELOAD", _HOOKS), ("ASAN_OPTIONS", "verify_asan_link_order=0"))}


def _preloading_in_other_environments(log: str) -> Callable[..., None]:
    """As in `subprocess.run(..., env={"OMP_NUM_THREADS": "1"})`. A copy of the worker's own is left as it is, so
    removing LD_PRELOAD from that keeps the hooks out of a program."""
    plain = subprocess.Popen.__init__

    @functools.wraps(plain)
    def start(*arguments: Any, **keywords: Any) -> None:
        if keywords.get("env") is not None:
            given = {os.fsdecode(name): os.fsdecode(value) for name, value in keywords["env"].items()}
            if given.get("BLOCKWORK_OPEN_LOG") != log:
                keywords["env"] = given | _for_preloading(given) | {"BLOCKWORK_OPEN_LOG": log}
        plain(*arguments, **keywords)

    return start
