"""Makes a forked copy of the analyst's interpreter fit to be a worker.

The engine has already dealt with connections, file offsets, and the thread pools of OpenMP and BLAS.
Arrays that need a connection or an event loop are `_remote`'s concern.
"""

import contextlib
import gc
import io
import os
import stat
import sys
from collections.abc import Iterable
from pathlib import Path
from types import BuiltinFunctionType, FunctionType, MethodType, ModuleType
from typing import Any

from .._fingerprint._code import names_in_code
from .._errors import BadInput
from .._reading._stamps import is_remote

# These share a pool of threads that is started once, so in a fork they wait for it for ever.
_ON_TOKIO = {"icechunk", "obstore"}


def _has_started_tokio() -> bool:
    for thread in Path("/proc/self/task").iterdir():
        with contextlib.suppress(OSError):  # it has ended
            if (thread / "comm").read_bytes().startswith(b"tokio-"):
                return True
    return False


def _is_live(value: Any) -> bool:
    """Whether it works through threads, processes or an event loop that stay behind in the script."""
    kinds = {(kind.__module__.partition(".")[0], kind.__name__) for kind in type(value).__mro__}
    if ("concurrent", "Executor") in kinds:
        return bool(getattr(value, "_threads", None)) or ("concurrent", "ProcessPoolExecutor") in kinds
    if kinds & {("fsspec", "AbstractBufferedFile"), ("fsspec", "FSMap"), ("fsspec", "OpenFile")}:
        return _is_live(value.fs)
    if kinds & {("zarr", "Group"), ("zarr", "Store")}:
        return is_remote(value.store if ("zarr", "Group") in kinds else value)
    if ("h5py", "HLObject") in kinds and value:  # an object of a file that is open
        return value.file.driver == "fileobj" and not value.file.filename.startswith("<_io.")
    return bool(kinds & {("asyncio", "AbstractEventLoop"), ("distributed", "Client"), ("multiprocessing", "Pool"),
                         ("fsspec", "AsyncFileSystem")})


def _refusal(what: str) -> BadInput:
    return BadInput(f"the job uses {what}, and that cannot work in a forked worker. To read data, open it with "
                    "xarray or Zarr before the job, and use that array. Make anything else inside the callback")


def _package_of(value: Any) -> str:
    is_code = isinstance(value, (type, FunctionType, BuiltinFunctionType))
    name = value.__name__ if isinstance(value, ModuleType) else (value if is_code else type(value)).__module__
    return str(name).partition(".")[0]


def live_objects(functions: Iterable[Any], named: Iterable[Any], reached: Iterable[Any]) -> list[Any]:
    """Those of all that a job has `reached` which cannot work after a fork, for `start_worker`.

    Raises BadInput if such an object is `named` by the callbacks' `functions`, since they then surely use it.
    """
    stuck = _ON_TOKIO if _ON_TOKIO & sys.modules.keys() and _has_started_tokio() else set()
    named = [value.__self__ if isinstance(value, MethodType) else value for value in named]
    for value in filter(_is_live, named):
        raise _refusal(f"the script's {_package_of(value)}.{type(value).__name__}")
    imported = [name.partition(".")[0] for function in functions for name in names_in_code(function.__code__)]
    for package in sorted(stuck.intersection([*map(_package_of, named), *imported])):
        raise _refusal(f"{package}, whose threads the script has started")
    return [value for value in reached if _package_of(value) in stuck or _is_live(value)]


def _disable(value: Any) -> None:
    """Makes any use of it raise BadInput, where it might otherwise hang."""
    kind, what = type(value), f"the script's {_package_of(value)}.{type(value).__name__}"

    def refuse(*_: Any) -> None:
        raise _refusal(what)

    with contextlib.suppress(TypeError):  # its class is written in C or Rust
        members = {"__slots__": (), "__getattribute__": refuse}
        object.__setattr__(value, "__class__", type(kind)(kind.__name__, (kind,), members))


def flush_streams() -> None:
    for stream in (sys.stdout, sys.stderr):
        with contextlib.suppress(AttributeError, OSError, ValueError):  # absent or closed
            stream.flush()


class _Pipe(io.FileIO):
    """Ctrl-C ends a `tee` at once, and a callback's `print` must not then fail the job before it has saved."""

    def write(self, data: Any) -> int:
        try:
            return super().write(data)
        except BrokenPipeError:
            return len(data)


def _is_pipe(stream: Any) -> bool:
    with contextlib.suppress(AttributeError, OSError, ValueError):  # absent or closed
        return stat.S_ISFIFO(os.fstat(stream.fileno()).st_mode)
    return False


def start_worker(threads: int, live: Iterable[Any]) -> None:
    """Runs in each worker before any callback. `threads` is its share of the machine's cores."""
    gc.freeze()  # a collection would write to, and so copy, every inherited page
    os.environ.setdefault("OMP_NUM_THREADS", str(threads))  # the engine's setenv does not show here
    _limit_numba(threads)
    for value in live:
        _disable(value)
    if "dask" in sys.modules:  # its pools and clients did not survive the fork
        sys.modules["dask"].config.set(scheduler="synchronous")
    for name in "stdout", "stderr":
        stream = getattr(sys, name)
        if stream is getattr(sys, f"__{name}__") and _is_pipe(stream):
            setattr(sys, name, io.TextIOWrapper(io.BufferedWriter(_Pipe(stream.fileno(), "w", closefd=False)),
                                                stream.encoding, stream.errors, line_buffering=True))
    if isinstance(sys.stdout, io.TextIOWrapper):  # a worker is ended without warning
        sys.stdout.reconfigure(line_buffering=True, write_through=False)


def _limit_numba(threads: int) -> None:
    """Numba keeps its own count of threads, and starts that many when it first needs them."""
    numba, pool = sys.modules.get("numba"), sys.modules.get("numba.np.ufunc.parallel")
    if getattr(pool, "_backend_init_process_lock", None):
        # All workers would share this lock, and one that died or froze could leave it held.
        setattr(pool, "_backend_init_process_lock", contextlib.nullcontext())
    if "NUMBA_NUM_THREADS" in os.environ:
        return
    if numba is not None and getattr(pool, "_is_initialized", True):
        numba.set_num_threads(min(threads, numba.get_num_threads()))
        return
    os.environ["NUMBA_NUM_THREADS"] = str(threads)
    if numba is not None:
        numba.config.reload_config()
        setattr(pool, "NUM_THREADS", threads)
