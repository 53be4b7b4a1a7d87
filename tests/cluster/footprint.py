"""Measures a job's memory from outside, as the sum of its processes' proportional set sizes."""

import collections
import contextlib
import threading
import time
from pathlib import Path

MB = 1 << 20


def _size(pid):
    with contextlib.suppress(OSError, IndexError):
        return 1024 * int(Path(f"/proc/{pid}/smaps_rollup").read_text().split("Pss:")[1].split()[0])
    return 0


def _children(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return []


def _is_sweeper(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/comm").read_bytes() == b"bw-sweeper\n"


class Footprint:
    """Follows a launcher until it exits. Its local machines each bear an equal part of it."""

    def __init__(self, process, machines=1):
        self._peaks = collections.Counter()
        self._thread = threading.Thread(target=self._follow, args=(process, machines), daemon=True)
        self._thread.start()

    def _follow(self, process, machines):
        while process.returncode is None and (launcher := _size(process.pid)):
            nodes = _children(process.pid)
            for sweeper in list(filter(_is_sweeper, nodes)):  # it has a share of the launcher's pages
                launcher += _size(sweeper)
                nodes.remove(sweeper)
            for node in nodes:
                size = launcher / machines + _size(node) + sum(map(_size, _children(node)))
                self._peaks[node] = max(self._peaks[node], size)
            time.sleep(0.01)

    def peak_mb(self):
        """Of the fullest machine. Waits for the launcher to exit."""
        self._thread.join()
        return max(self._peaks.values()) / MB
