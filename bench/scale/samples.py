"""What a machine's processors, link and memory do during a run.

    samples.py FILE    appends to that file until it is killed, for a host of the ledger or a server
"""
import contextlib
import json
import os
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

# Each sample covers the period that ends at its time. The processors' columns are in cores, and the link's in MB/s.
COLUMNS = ["time", "user", "system", "stolen", "disk_wait", "received", "sent", "memory_mb"]
PERIOD_S = 0.5


def totals() -> list[float]:
    user, nice, system, _, wait, hard, soft, stolen = map(int, Path("/proc/stat").read_text().split()[1:9])
    links = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:] if "lo:" not in line]
    ticks = user + nice, system + hard + soft, stolen, wait
    return [time.time(), *(count / os.sysconf("SC_CLK_TCK") for count in ticks),
            # A tunnel's bytes cross two interfaces.
            *(max((int(link[column]) for link in links), default=0) / 1e6 for column in (1, 9))]


def used_memory_mb() -> int:
    total, _, available = map(int, Path("/proc/meminfo").read_text().split()[1:8:3])
    return (total - available) * 1024 // 10**6


def samples_until(ended: threading.Event) -> Iterator[list[float]]:
    before = totals()
    while not ended.wait(PERIOD_S):
        now = totals()
        rates = [round((b - a) / (now[0] - before[0]), 2) for a, b in zip(before[1:], now[1:])]
        yield [round(now[0], 2), *rates, used_memory_mb()]
        before = now


@contextlib.contextmanager
def sampling() -> Iterator[list[list[float]]]:
    taken: list[list[float]] = []
    ended = threading.Event()
    thread = threading.Thread(target=lambda: taken.extend(samples_until(ended)))
    thread.start()
    try:
        yield taken
    finally:
        ended.set()
        thread.join()


if __name__ == "__main__":
    with open(sys.argv[1], "a", buffering=1) as file:
        for sample in samples_until(threading.Event()):
            print(json.dumps(sample, separators=(",", ":")), file=file)
