"""The threads on which the script runs tasks of Dask, before a job."""

import concurrent.futures
import contextlib
import gc
import os
import sys
from collections.abc import Iterator
from typing import Any

from ._graphs import arrays_under


def _thread_count(lazy: Any) -> int:
    """How many threads may run its tasks in this process. Under any scheduler but Dask's own pool of threads, they
    need not be safe for threads."""
    import dask.threaded

    if dask.base.get_scheduler(collections=[lazy]) is not dask.threaded.get or dask.config.get("pool", None):
        return 1
    # netCDF4 is not safe for threads, and `from_array`, unlike xarray, puts no lock around it.
    if any(type(one).__module__.startswith("netCDF4") for one in arrays_under(lazy)):
        return 1
    cores = len(os.sched_getaffinity(0))
    return min(cores, dask.config.get("num_workers", None) or cores)


@contextlib.contextmanager
def keeping_netcdf_open() -> Iterator[None]:
    """Holds the script's Datasets of netCDF4, even those that it has dropped. The garbage collector would close one on
    any thread and under no lock, which corrupts the library if another thread is inside it."""
    kind = getattr(sys.modules.get("netCDF4"), "Dataset", None)
    held = [one for one in gc.get_referrers(kind) if type(one) is kind] if kind else []
    yield
    held.clear()


@contextlib.contextmanager
def pool_for(*arrays: Any) -> Iterator[concurrent.futures.Executor]:
    """Its threads end with it, as they must before workers are forked."""
    count = min(map(_thread_count, arrays), default=1)
    with keeping_netcdf_open() if arrays else contextlib.nullcontext():
        with concurrent.futures.ThreadPoolExecutor(count) as pool:
            yield pool
