"""The dials of shim.cpp. Pacing is what lets a fault land in mid-job on a host of any speed."""

import ctypes
import mmap

from harness import BLOCKWORK

FOR_EVER = 2**62


class Shim(ctypes.Structure):
    _fields_ = [("sends_allowed", ctypes.c_int64), ("sends_made", ctypes.c_int64),
                ("clock_offset_seconds", ctypes.c_int64), ("sync_delay_ms", ctypes.c_int64),
                ("syncs_delayed", ctypes.c_int64), ("fork_delay_ms", ctypes.c_int64),
                ("slow_files", ctypes.c_char * 64), ("is_nfs", ctypes.c_int64), ("paces_results", ctypes.c_int64)]

    @classmethod
    def create(cls, path):
        """Its workers can send nothing to each other at first. `prefix` goes before a command."""
        path.write_bytes(bytes(ctypes.sizeof(cls)))
        with path.open("r+b") as file:
            shim = cls.from_buffer(mmap.mmap(file.fileno(), 0))
        shim.prefix = ["env", f"LD_PRELOAD={BLOCKWORK.parent / 'libshim.so'}", f"SHIM_DIALS={path}",
                       "ASAN_OPTIONS=verify_asan_link_order=0"]
        return shim

    def allow(self, sends):
        self.sends_allowed = self.sends_made + sends

    def slow_syncs(self, delay_ms, files=""):
        self.slow_files, self.sync_delay_ms = files.encode(), delay_ms
