"""Makes a forked copy of the analyst's interpreter fit to be a worker.

The engine has already dealt with the thread pools of OpenMP and BLAS.
"""

import contextlib
import gc
import io
import os
import sys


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
