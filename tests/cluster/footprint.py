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


def _has_memory(pid):
    with contextlib.suppress(OSError):
        return not Path(f"/proc/{pid}/statm").read_text().startswith("0 ")


def _children(pid):
    with contextlib.suppress(OSError):
        return list(filter(_has_memory, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))
    return []


def _family(launcher):
    return {child: _children(child) for child in _children(launcher)}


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
        while process.returncode is None and _has_memory(process.pid):
            family = _family(process.pid)
            sweepers = list(filter(_is_sweeper, family))  # it has a share of the launcher's pages
            launcher = _size(process.pid) + sum(map(_size, sweepers))
            sizes = {node: launcher / machines + _size(node) + sum(map(_size, workers))
                     for node, workers in family.items() if node not in sweepers}
            # A fork or an exit changes every share, so those from before and after it do not add up.
            if _family(process.pid) == family:
                self._peaks |= collections.Counter(sizes)
            time.sleep(0.01)

    def peak_mb(self):
        """Of the fullest machine. Waits for the launcher to exit."""
        self._thread.join()
        return max(self._peaks.values()) / MB
