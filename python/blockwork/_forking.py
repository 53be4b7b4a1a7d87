"""Makes a forked copy of the analyst's interpreter fit to be a worker.

The engine has already dealt with connections, file offsets, and the thread pools of OpenMP and BLAS.
Arrays that need a connection or an event loop are `_remote`'s concern.
"""

import contextlib
import gc
import io
import os
import sys
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from ._digest import names_in_code
from ._errors import BadInput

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
    if ("h5py", "HLObject") in kinds and value:  # an object of a file that is open
        return value.file.driver == "fileobj" and not value.file.filename.startswith("<_io.")
    return bool(kinds & {("asyncio", "AbstractEventLoop"), ("distributed", "Client"), ("multiprocessing", "Pool"),
                         ("fsspec", "AsyncFileSystem")})


def refuse_live_objects(functions: Iterable[Any], values: Iterable[Any]) -> None:
    """Raises BadInput if the callbacks' `functions`, or the `values` that they use, cannot work after a fork."""
    values = [getattr(value, "__self__", value) if type(value).__name__ == "method" else value for value in values]
    found = [f"the script's {type(value).__module__.partition('.')[0]}.{type(value).__name__}"
             for value in values if _is_live(value)]
    if _ON_TOKIO & sys.modules.keys() and _has_started_tokio():
        modules = [value.__name__ if type(value) is type(sys) else
                   getattr(value if callable(value) else type(value), "__module__", "") for value in values]
        modules += [name for function in functions for name in names_in_code(function.__code__)]
        found += [f"{name}, whose threads the script has started" for name in
                  sorted(_ON_TOKIO & {str(module).partition(".")[0] for module in modules})]
    if found:
        raise BadInput(f"the job uses {found[0]}, and that cannot work in a forked worker. To read data, open it with "
                       "xarray or Zarr before the job, and use that array. Make anything else inside the callback")


def flush_streams() -> None:
    for stream in (sys.stdout, sys.stderr):
        with contextlib.suppress(AttributeError, OSError, ValueError):  # absent or closed
            stream.flush()


def start_worker(threads: int) -> None:
    """Runs in each worker before any callback. `threads` is its share of the machine's cores."""
    gc.freeze()  # a collection would write to, and so copy, every inherited page
    os.environ.setdefault("OMP_NUM_THREADS", str(threads))  # the engine's setenv does not show here
    _limit_numba(threads)
    if "dask" in sys.modules:  # its pools and clients did not survive the fork
        sys.modules["dask"].config.set(scheduler="synchronous")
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
