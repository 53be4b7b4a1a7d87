"""Makes a forked copy of the analyst's interpreter fit to be a worker."""

import contextlib
import gc
import io
import os
import sys
from collections.abc import Callable, Iterator

import threadpoolctl

_THREAD_COUNTS = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS")


def flush_streams() -> None:
    for stream in (sys.stdout, sys.stderr):
        with contextlib.suppress(AttributeError, OSError, ValueError):  # absent or closed
            stream.flush()


@contextlib.contextmanager
def ready_to_fork() -> Iterator[Callable[[], None]]:
    """For the length of a run. Gives the function that each worker is to call first."""
    one_thread = not any(name in os.environ for name in _THREAD_COUNTS)

    def start_worker() -> None:
        gc.freeze()  # a collection would write to, and so copy, every inherited page
        if one_thread:
            os.environ["OMP_NUM_THREADS"] = "1"  # for libraries that a callback imports
        if "dask" in sys.modules:  # its pools and clients did not survive the fork
            sys.modules["dask"].config.set(scheduler="synchronous")
        if isinstance(sys.stdout, io.TextIOWrapper):  # a worker is ended without warning
            sys.stdout.reconfigure(line_buffering=True, write_through=False)

    flush_streams()
    # There is a worker for each core already. Set in a worker, the limit would start a pool there.
    with threadpoolctl.threadpool_limits(1 if one_thread else None):
        yield start_worker
