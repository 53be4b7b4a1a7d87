"""The census on files as users keep them, beside the floor: each chunk read and inflated once.

BENCH_READING_SHAPES ("4,21,2400,3600 228,6,536,800") and BENCH_READING_LOG (a CSV file that gets
every run) may be set. The rows on slow storage need FUSE.
"""
import contextlib
import csv
import functools
import json
import math
import os
import resource
import subprocess
import sys
import time
from pathlib import Path

import numpy

from eddies import ocean
from harness import BLOCKWORK, ROOT, SCRATCH, alternate, expect, row, run_job, stop_machine, timed

SHAPES = os.environ.get("BENCH_READING_SHAPES", "4,21,2400,3600 228,6,536,800").split()
LOG = Path(os.environ.get("BENCH_READING_LOG", SCRATCH / "reading.csv"))
FLOOR = Path(BLOCKWORK).parent / "read_floor"
ONE_MACHINE, FOUR_MACHINES = "--processes 16", "--machines 4 --processes 4"
COUNTS = ["opens", "reads", "bytes_read", "bytes_mapped", "bytes_inflated", "bytes_fetched", "fetches_abandoned"]

# Milliseconds for an open and for a read, and MB/s: of one link for all, or of each machine's own.
SLOW, SLOW_FOR_EACH_MACHINE = "2 2 500", "2 2 125 per-machine"


def snapshots(shape):
    return int(shape.split(",")[0])


def storages(shape):
    """Chunks and codec. NetCDF's default for a fixed axis of 1,024 snapshots is the long one."""
    long = [("57,1,134,200", "zlib")] if snapshots(shape) >= 57 else [("default", "zlib"), ("slice", "zstd")]
    return [("slice", "zlib"), *long]


def decompositions(shape):
    return ["", f"{snapshots(shape)},1,8,8", "1,1,8,8"]


@contextlib.contextmanager
def stored_as(shape, chunks, codec):
    if chunks == "contiguous":
        yield ocean(shape)
        return
    file = SCRATCH / "stored.nc"
    timed([sys.executable, ROOT / "bench/input/store_as.py", ocean(shape), file, chunks, codec])
    yield file
    file.unlink()


@functools.cache
def slowfs():
    flags = subprocess.check_output(["pkg-config", "--cflags", "--libs", "fuse3"], text=True).split()
    timed(["g++", "-O2", "-std=c++20", ROOT / "bench/input/slowfs.cpp", "-o", SCRATCH / "slowfs", *flags])
    return SCRATCH / "slowfs"


class NoFuse(Exception):
    pass


@contextlib.contextmanager
def seen_through(file, speed):
    """The file's path on slow storage, with nothing cached; or as it is, if there is no speed."""
    if not speed:
        yield file
        return
    mount = SCRATCH / "slow"
    mount.mkdir(exist_ok=True)
    with subprocess.Popen([slowfs(), file.parent.resolve(), mount, *speed.split()], stdout=subprocess.DEVNULL,
                          stderr=subprocess.DEVNULL) as server:
        while not mount.is_mount():
            if server.poll() is not None:
                raise NoFuse
            time.sleep(0.01)
        try:
            yield mount / file.name
        finally:
            subprocess.run(["fusermount3", "-uz", mount], check=True)


def read_catalog(path):
    with path.open() as file:
        numbers = [i for i, name in enumerate(file.readline().strip().split(",")) if name not in ("polarity", "date")]
        return numpy.loadtxt(file, delimiter=",", usecols=numbers)


def is_same_catalog(got, expected):
    """The decomposition decides the order of sums, so only whole numbers must be equal."""
    is_whole = (expected == expected.round()).all(axis=0) & (abs(expected).max(axis=0) < 1e8)
    allowed = numpy.where(is_whole, 0, 1e-6 * (abs(expected) + numpy.median(abs(expected), axis=0)))
    return got.shape == expected.shape and (abs(got - expected) <= allowed).all()


@functools.cache
def expected_catalog(shape):
    """Of the contiguous file on one machine. The tests and the other benchmarks hold that to the reference."""
    run_job(["census", ocean(shape), "--smooth", 8, "-o", SCRATCH / "expected.csv"])
    return read_catalog(SCRATCH / "expected.csv")


class Input:
    """One file, and the runs on it."""

    def __init__(self, shape, chunks, codec, file, speed=""):
        self.shape, self.file, self.speed = shape, file, speed
        self.name = f"{shape}, {chunks}" + (f", {codec}" if codec != "none" else "")
        self.codecs = {"zlib": ["libdeflate", "isal"], "zstd": ["zstd"], "none": ["read"]}[codec][:1 if speed else None]
        self.runs = {}

    def log(self, what, **figures):
        with LOG.open("a", newline="") as file:
            table = csv.DictWriter(file, ["input", "storage", "run", "seconds", "processor_seconds", *COUNTS],
                                   extrasaction="ignore")
            if file.tell() == 0:
                table.writeheader()
            table.writerow({"input": self.name, "storage": self.speed or "page cache", "run": what, **figures})

    def floor(self):
        """With the quicker codec."""
        times = []
        for codec in self.codecs:
            with seen_through(self.file, self.speed) as path:
                self.sizes = json.loads(timed([FLOOR, codec, 16, self.file, path])[1])
            times.append(self.sizes["seconds"])
            self.log(f"floor, {codec}", seconds=round(times[-1], 3))
        return min(times)

    def census(self, decomposition, layout, meanwhile=None):
        expected, catalog = expected_catalog(self.shape), SCRATCH / "catalog.csv"
        words = ["--smooth", 8, "-o", catalog, *layout.split(), *(["--blocks", decomposition] if decomposition else [])]
        with seen_through(self.file, self.speed) as path:
            before = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
            seconds, outcome = run_job(["census", path, *words], meanwhile)
            used = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - before
        expect(is_same_catalog(read_catalog(catalog), expected), f"the catalog of {self.name}")
        expect((outcome["recoveries"] > 0) == bool(meanwhile), f"{outcome['recoveries']} recoveries")
        figures = {"seconds": round(seconds, 3), "processor_seconds": round(used, 2), **outcome["input"]}
        self.runs.setdefault((decomposition, layout, bool(meanwhile)), []).append(figures)
        self.log(f"{decomposition or 'default decomposition'} {layout}{', a death' if meanwhile else ''}", **figures)
        return seconds

    def worst(self, figure, decomposition, layout, death=False):
        return max(run[figure] for run in self.runs[decomposition, layout, death])

    def describe(self, decomposition, layout):
        return f"{self.name}; {f'`--blocks {decomposition}`' if decomposition else 'default decomposition'}, `{layout}`"

    def compare(self, cases):
        """The floor's figures, and those of each decomposition and layout."""
        floor, *runs = alternate(self.floor, *(functools.partial(self.census, *case) for case in cases))
        return floor, zip(cases, runs)


def report_counts(file, cases):
    read = max(file.worst("bytes_read", *case) for case in cases) / file.sizes["stored_bytes"]
    inflated = max(file.worst("bytes_inflated", *case) for case in cases) / file.sizes["decoded_bytes"]
    mapped = max(file.worst("bytes_mapped", *case) for case in cases) / file.sizes["stored_bytes"]
    row(f"{file.name}: bytes read and inflated, over the input's",
        f"at worst {read:.2f} and {inflated:.2f}; all workers together mapped {mapped:.2f}", "1.1",
        max(read, inflated) <= 1.1)
    opens = max(file.worst("opens", *case) for case in cases)
    row(f"{file.name}: opens, by 16 workers", f"at worst {opens}", "2 each, and 1 inspection", opens <= 33)


def compressed():
    for shape in SHAPES:
        cases = [(decomposition, layout) for decomposition in decompositions(shape)
                 for layout in (ONE_MACHINE, FOUR_MACHINES)]
        for storage in storages(shape):
            with stored_as(shape, *storage) as path:
                file = Input(shape, *storage, path)
                floor, runs = file.compare(cases)
            for (decomposition, layout), figures in runs:
                ratio, allowed = figures.worst / floor.median, 2 if decomposition else 1.5
                row(file.describe(decomposition, layout), f"{figures}; floor {floor}; at worst {ratio:.2f} times",
                    f"{allowed} times", ratio <= allowed)
            report_counts(file, cases)


def uncompressed():
    for shape in SHAPES:
        file = Input(shape, "contiguous", "none", ocean(shape))
        cases = [(decomposition, layout) for decomposition in decompositions(shape)
                 for layout in (ONE_MACHINE, FOUR_MACHINES)]
        for case, figures in file.compare(cases)[1]:
            cost = 1e9 * file.worst("processor_seconds", *case) / math.prod(map(int, shape.split(",")))
            row(file.describe(*case), f"{figures}; at worst {cost:.1f} ns of processor time for a cell",
                "7 ns", cost <= 7)
        report_counts(file, cases)


def needs_fuse(benchmark):
    @functools.wraps(benchmark)
    def guarded():
        try:
            benchmark()
        except NoFuse:
            row(benchmark.__doc__, "not measured: FUSE cannot be mounted here")
    return guarded


@needs_fuse
def slow():
    """the census on slow storage"""
    for shape in SHAPES:
        cases = [("", ONE_MACHINE), (decompositions(shape)[1], FOUR_MACHINES)]
        for storage in [("contiguous", "none"), *storages(shape)[:2]]:
            with stored_as(shape, *storage) as path:
                file = Input(shape, *storage, path, SLOW)
                floor, runs = file.compare(cases)
            for case, figures in runs:
                ratio = figures.worst / floor.median
                row(f"slow storage, {file.describe(*case)}", f"{figures}; floor {floor}; at worst {ratio:.2f} times",
                    "1.15 times", ratio <= 1.15)
            report_counts(file, cases)


@needs_fuse
def late_death():
    """a late silent death on slow storage"""
    for shape in SHAPES:
        case = (decompositions(shape)[1], FOUR_MACHINES)
        with stored_as(shape, "slice", "zlib") as path:
            file = Input(shape, "slice", "zlib", path, SLOW_FOR_EACH_MACHINE)
            calm, struck = alternate(
                lambda: file.census(*case),
                lambda: file.census(*case, stop_machine(2, 0.8 * file.runs[(*case, False)][-1]["seconds"])))
        again = file.worst("bytes_read", *case, death=True) / file.worst("bytes_read", *case) - 1
        # The dead machine's part of the window is shared by three. A window is at least one
        # snapshot for each machine, and here it is taken to be no more.
        allowed = 2 + 1.2 * calm.median * min(1, 4 / snapshots(shape)) / 3
        added = struck.worst - calm.median
        row(f"m2 stopped at 80%, slow storage, {file.describe(*case)}",
            f"{struck}; undisturbed {calm}; adds {added:.2f} s, and reads {again:.0%} again",
            f"at most {allowed:.2f} s", added <= allowed)
