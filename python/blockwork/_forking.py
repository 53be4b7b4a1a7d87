"""Makes a forked copy of the analyst's interpreter fit to be a worker."""

import contextlib
import fcntl
import gc
import io
import os
import stat
import sys
from collections.abc import Callable, Iterator

import threadpoolctl

_THREAD_COUNTS = ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "MKL_NUM_THREADS")


def flush_streams() -> None:
    for stream in (sys.stdout, sys.stderr):
        with contextlib.suppress(AttributeError, OSError, ValueError):  # absent or closed
            stream.flush()


def _files_open_for_reading() -> list[tuple[int, int]]:
    """The descriptor and the offset of each."""
    found = []
    for fd in map(int, os.listdir("/proc/self/fd")):
        with contextlib.suppress(OSError):  # the listing's own has gone
            reads = fcntl.fcntl(fd, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY
            if reads and stat.S_ISREG(os.fstat(fd).st_mode):
                found.append((fd, os.lseek(fd, 0, os.SEEK_CUR)))
    return found


def _unshare_offsets(files: list[tuple[int, int]]) -> None:
    """Forked processes share a file's offset, so one's seek would misdirect another's read."""
    for fd, offset in files:
        with contextlib.suppress(FileNotFoundError):  # another thread has closed it since
            own = os.open(f"/proc/self/fd/{fd}", os.O_RDONLY)
            os.lseek(own, offset, os.SEEK_SET)
            os.dup2(own, fd, inheritable=False)
            os.close(own)


@contextlib.contextmanager
def ready_to_fork() -> Iterator[Callable[[], None]]:
    """For the length of a run. Gives the function that each worker is to call first."""
    files = _files_open_for_reading()
    one_thread = not any(name in os.environ for name in _THREAD_COUNTS)

    def start_worker() -> None:
        gc.freeze()  # a collection would write to, and so copy, every inherited page
        _unshare_offsets(files)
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
