#!/usr/bin/env python3
"""The census of long records in a throttled store, beside the time of only downloading and decoding them.

    long_records.py [LAYOUT|start]...

BENCH_STORE_MB_S ("150,600") lists the rates of the store. Every run is appended to records.csv in the scratch folder.
"""
import hashlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from harness import BLOCKWORK, REPEATS, SCRATCH, Figures, alternate, expect, family, row, run_job
from record_layouts import LAYOUTS, Record, tiny_files
from throttled_store import Store, serving

FLOOR = Path(BLOCKWORK).parent / "download_floor"
RATES = [float(rate) * 1e6 for rate in os.environ.get("BENCH_STORE_MB_S", "150,600").split(",")]
PROGRAMS = dict(zip(["census", "baseline"], [BLOCKWORK, *os.environ.get("BENCH_BASELINE", "").split()]))


class Trial:
    """One record in one store."""

    def __init__(self, record: Record, store: Store) -> None:
        self.record, self.store = record, store
        self.counts: dict[str, Counter[str]] = {}
        self.catalogs: set[str] = set()
        os.environ.update(AWS_ENDPOINT_URL=store.endpoint, AWS_EC2_METADATA_DISABLED="true", AWS_REGION="us-east-1",
                          AWS_ACCESS_KEY_ID="bench", AWS_SECRET_ACCESS_KEY="bench")

    def logged(self, contender: str, seconds: float) -> float:
        counts = self.counts[contender] = self.store.take_counts()
        with (SCRATCH / "records.csv").open("a") as log:
            print(self.record.name, f"{self.store.total_rate / 1e6:.0f}", contender, f"{seconds:.2f}",
                  *(counts[what] for what in ("bytes", "GET", "HEAD", "LIST")), sep=",", file=log)
        return seconds

    def floor(self) -> float:
        """Finding the chunks is not timed, so the store answers at once until that is done."""
        names = list(self.record.objects) if "*" in self.record.name else [self.record.name]
        latency, self.store.latency_s = self.store.latency_s, (0, 0)
        with subprocess.Popen([FLOOR, "decode", "128", *(f"{self.store.endpoint}/bucket/{name}" for name in names)],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
            assert process.stdout is not None and process.stdout.readline() == "ready\n"
            self.store.latency_s = latency
            self.store.take_counts()
            return self.logged("floor", json.loads(process.communicate("\n")[0])["seconds"])

    def run_census(self, program: str, *options: str) -> float:
        with tempfile.TemporaryDirectory(dir=SCRATCH) as folder:
            catalog = Path(folder) / "catalog.csv"
            seconds, _ = run_job(["census", f"s3://bucket/{self.record.name}", "--smooth", "8", *options,
                                  "-o", catalog], program=program)
            self.catalogs.add(hashlib.sha256(catalog.read_bytes()).hexdigest())
        expect(len(self.catalogs) == 1, f"the catalogs of {self.record.name} differ")
        return seconds

    def census(self, contender: str) -> float:
        memory = "400M" if self.record.name == "long.zarr" else "4G"  # One layer of its chunks has 403 MB.
        return self.logged(contender, self.run_census(PROGRAMS[contender], "--memory", memory))


def layouts(*names: str) -> None:
    for name in names or LAYOUTS:
        make, days = LAYOUTS[name]
        record = make(days)
        for rate in RATES:
            with serving(record.objects, rate) as store:
                trial = Trial(record, store)
                floor, *times = alternate(trial.floor, *(lambda one=one: trial.census(one) for one in PROGRAMS))
            for contender, seconds in zip(PROGRAMS, times):
                counts = trial.counts[contender]
                slower, more = seconds.median / floor.median, counts["bytes"] / trial.counts["floor"]["bytes"]
                row(f"{contender} of {name} at {rate / 1e6:.0f} MB/s",
                    f"{seconds}; floor {floor}; {slower:.2f} times its time, {more:.2f} times its bytes; "
                    f"{counts['GET']} ranges of {counts['bytes'] / counts['GET'] / 1e6:.1f} MB, {counts['HEAD']} HEADs",
                    "1.15 and 1.05", slower <= 1.15 and more <= 1.05)


def start_of(days: int) -> tuple[float, int]:
    """The seconds from the listing until a worker has been given cells, and the memory of all processes by then."""
    record = tiny_files(days)
    with serving(record.objects, RATES[0]) as store, tempfile.TemporaryDirectory(dir=SCRATCH) as folder:
        Trial(record, store)
        command = [BLOCKWORK, "census", f"s3://bucket/{record.name}", "-o", "catalog.csv", "--dir", "job"]
        with subprocess.Popen(command, cwd=folder, env=os.environ | dict(BLOCKWORK_PROGRESS_AS_JSON="1"),
                              stderr=subprocess.PIPE, text=True) as process:
            assert process.stderr is not None
            expect(any("B read" in line for line in process.stderr), "the census has read nothing")
            seconds = time.monotonic() - store.listed_at
            rollups = [Path(f"/proc/{pid}/smaps_rollup").read_text() for pid in family(process.pid)]
            process.terminate()
            process.communicate()
    return seconds, sum(1024 * int(text.split("Pss:")[1].split()[0]) for text in rollups)


def start() -> None:
    for days in 1000, 100_000:
        runs = [start_of(days) for _ in range(REPEATS)]
        seconds = Figures([seconds for seconds, _ in runs])
        row(f"from listing {days} files to the first cell", f"{seconds}; {runs[0][1] / 1e6:.0f} MB", "2 s",
            seconds.worst <= 2)


if __name__ == "__main__":
    for word in sys.argv[1:] or [*LAYOUTS, "start"]:
        start() if word == "start" else layouts(word)
