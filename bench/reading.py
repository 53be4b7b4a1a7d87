"""The census and an analyst's own job on files as users keep them, beside the floor: each chunk read and inflated once.

BENCH_READING_SHAPES ("4,21,2400,3600 228,6,536,800"), BENCH_READING_JOBS ("census C++ Python") and
BENCH_READING_LOG (a CSV file that gets every run) may be set. The rows on slow storage need FUSE.
"""
import contextlib
import csv
import functools
import json
import math
import os
import resource
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

import netCDF4
import numpy

from eddies import ocean
from harness import BLOCKWORK, ROOT, SCRATCH, alternate, expect, row, run_job, stop_machine, timed

SHAPES = os.environ.get("BENCH_READING_SHAPES", "4,21,2400,3600 228,6,536,800").split()
JOBS = os.environ.get("BENCH_READING_JOBS", "census C++ Python").split()
LOG = Path(os.environ.get("BENCH_READING_LOG", SCRATCH / "reading.csv"))
FLOOR = Path(BLOCKWORK).parent / "read_floor"
ANALYSTS_JOBS = {"C++": [Path(BLOCKWORK).parent / "fast_cells"],
                 "Python": [ROOT / "build/venv/bin/python", ROOT / "bench/input/fast_cells.py"]}
ONE_MACHINE, FOUR_MACHINES = "--processes 16", "--machines 4 --processes 4"
CONTIGUOUS = ("contiguous", "none")
COUNTS = ["opens", "reads", "bytes_read", "bytes_mapped", "bytes_inflated", "bytes_fetched", "fetches_abandoned"]

# Milliseconds for an open and for a read, and MB/s: of one link for all, or of each machine's own.
SLOW, SLOW_FOR_EACH_MACHINE = "2 2 500", "2 2 125 per-machine"


class Case(NamedTuple):
    job: str
    blocks: str  # empty for the default
    layout: str

    def __str__(self):
        return f"{self.job}, {f'`--blocks {self.blocks}`' if self.blocks else 'default blocks'}, `{self.layout}`"


def snapshots(shape):
    return int(shape.split(",")[0])


def storages(shape):
    """Chunks, codec and format. NetCDF's default for a fixed axis of 1,024 snapshots is the long one."""
    if snapshots(shape) >= 57:
        return [("slice", "zlib", "nc"), ("57,1,134,200", "zlib", "nc"), ("8,3,268,400", "zlib", "zarr")]
    return [("slice", "zlib", "nc"), ("default", "zlib", "nc"), ("slice", "zstd", "nc")]


def across_chunks(shape):
    return f"{snapshots(shape)},1,8,8"


def cases_of(jobs, shape):
    return [Case(job, blocks, layout) for job in jobs for blocks in ("", across_chunks(shape), "1,1,8,8")
            for layout in (ONE_MACHINE, FOUR_MACHINES)]


@contextlib.contextmanager
def stored_as(shape, chunks, codec, suffix="nc"):
    if chunks == "contiguous":
        yield ocean(shape)
        return
    file = SCRATCH / f"stored.{suffix}"
    timed([sys.executable, ROOT / "bench/input/store_as.py", ocean(shape), file, chunks, codec])
    try:
        yield file
    finally:
        shutil.rmtree(file) if file.is_dir() else file.unlink()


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


@functools.cache
def expected_fast_cells(shape):
    with netCDF4.Dataset(ocean(shape)) as file:
        file.set_auto_mask(False)
        return sum(numpy.count_nonzero(u * u + v * v > numpy.float32(0.01)) for u, v in zip(file["u"], file["v"]))


def processor_seconds():
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


class Input:
    """One file or store, and the runs on it."""

    def __init__(self, shape, storage, file, speed=""):
        self.shape, self.file, self.speed = shape, file, speed
        self.name = ", ".join([shape, *(word for word in storage if word not in ("none", "nc"))])
        self.codec = {"zlib": "libdeflate", "zstd": "zstd", "none": "read"}[storage[1]]
        self.runs = {}

    def log(self, what, **figures):
        with LOG.open("a", newline="") as file:
            table = csv.DictWriter(file, ["input", "storage", "run", "seconds", "processor_seconds", *COUNTS],
                                   extrasaction="ignore")
            if file.tell() == 0:
                table.writeheader()
            table.writerow({"input": self.name, "storage": self.speed or "page cache", "run": what, **figures})

    def floor(self):
        """With libdeflate, which is quicker than ISA-L on all of these."""
        with seen_through(self.file, self.speed) as path:
            before = processor_seconds()
            self.sizes = json.loads(timed([FLOOR, self.codec, 16, self.file, path])[1])
            self.log("floor", seconds=round(self.sizes["seconds"], 3),
                     processor_seconds=round(processor_seconds() - before, 2))
        return self.sizes["seconds"]

    def run(self, case, meanwhile=None):
        catalog = SCRATCH / "catalog.csv"
        with seen_through(self.file, self.speed) as path:
            if case.job == "census":
                command = [BLOCKWORK, "census", path, "--smooth", 8, "-o", catalog,
                           *(["--blocks", case.blocks] if case.blocks else [])]
            else:
                command = [*ANALYSTS_JOBS[case.job], path, *case.blocks.replace(",", " ").split()]
            before = processor_seconds()
            seconds, outcome = run_job([*command[1:], *case.layout.split()], meanwhile, program=command[0])
            used = processor_seconds() - before
        expect(is_same_catalog(read_catalog(catalog), expected_catalog(self.shape)) if case.job == "census"
               else outcome["fast_cells"] == expected_fast_cells(self.shape), f"the answer of {self.describe(case)}")
        expect((outcome["recoveries"] > 0) == bool(meanwhile), f"{outcome['recoveries']} recoveries")
        figures = {"seconds": round(seconds, 3), "processor_seconds": round(used, 2), **outcome["input"]}
        self.runs.setdefault((case, bool(meanwhile)), []).append(figures)
        self.log(f"{case}{', a death' if meanwhile else ''}".replace("`", ""), **figures)
        return seconds

    def worst(self, figure, case, death=False):
        return max(run[figure] for run in self.runs[case, death])

    def describe(self, case):
        return f"{'slow storage, ' if self.speed else ''}{self.name}; {case}"

    def compare(self, cases):
        """The floor's figures, and those of each case."""
        floor, *runs = alternate(self.floor, *(functools.partial(self.run, case) for case in cases))
        return floor, zip(cases, runs)


def report_time(file, case, figures, floor, allowed):
    ratio = figures.worst / floor.median
    row(file.describe(case), f"{figures}; floor {floor}; at worst {ratio:.2f} times", f"{allowed} times",
        ratio <= allowed)


def report_counts(file, cases):
    read = max(file.worst("bytes_read", case) for case in cases) / file.sizes["stored_bytes"]
    inflated = max(file.worst("bytes_inflated", case) for case in cases) / file.sizes["decoded_bytes"]
    mapped = max(file.worst("bytes_mapped", case) for case in cases) / file.sizes["stored_bytes"]
    row(f"{file.name}: bytes read and inflated, over the input's",
        f"at worst {read:.2f} and {inflated:.2f}; all workers together mapped {mapped:.2f}", "1.1",
        max(read, inflated) <= 1.1)
    opens = max(file.worst("opens", case) for case in cases)
    if file.file.is_dir():  # each chunk is a file, which one worker reads
        files = sum(path.is_file() for path in file.file.rglob("*"))
        row(f"{file.name}: opens of its {files} files", f"at worst {opens}", "2 each", opens <= 2 * files)
    else:
        row(f"{file.name}: opens, by 16 workers", f"at worst {opens}", "2 each, and 1 inspection", opens <= 33)


def compressed():
    for shape in SHAPES:
        cases = cases_of(JOBS, shape)
        for storage in storages(shape):
            with stored_as(shape, *storage) as path:
                file = Input(shape, storage, path)
                floor, runs = file.compare(cases)
                for case, figures in runs:
                    report_time(file, case, figures, floor, 2 if case.blocks else 1.5)
                report_counts(file, cases)


def uncompressed():
    for shape in SHAPES:
        file = Input(shape, CONTIGUOUS, ocean(shape))
        cases = cases_of(["census"], shape)
        for case, figures in file.compare(cases)[1]:
            cost = 1e9 * file.worst("processor_seconds", case) / math.prod(map(int, shape.split(",")))
            row(file.describe(case), f"{figures}; at worst {cost:.1f} ns of processor time for a cell",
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
    """slow storage"""
    for shape in SHAPES:
        cases = [case for job in JOBS
                 for case in (Case(job, "", ONE_MACHINE), Case(job, across_chunks(shape), FOUR_MACHINES))]
        for storage in [CONTIGUOUS, *(storage for storage in storages(shape) if storage[1] == "zlib")]:
            with stored_as(shape, *storage) as path:
                file = Input(shape, storage, path, SLOW)
                floor, runs = file.compare(cases)
                for case, figures in runs:
                    report_time(file, case, figures, floor, 1.15)
                report_counts(file, cases)


@needs_fuse
def late_death():
    """a late silent death on slow storage"""
    for shape in SHAPES:
        case = Case("census", across_chunks(shape), FOUR_MACHINES)
        with stored_as(shape, "slice", "zlib") as path:
            file = Input(shape, ("slice", "zlib"), path, SLOW_FOR_EACH_MACHINE)
            calm, struck = alternate(
                lambda: file.run(case),
                lambda: file.run(case, stop_machine(2, 0.8 * file.runs[case, False][-1]["seconds"])))
        again = file.worst("bytes_read", case, death=True) / file.worst("bytes_read", case) - 1
        # The dead machine's part of the window is shared by three. A window is at least one
        # snapshot for each machine, and here it is taken to be no more.
        allowed = 2 + 1.2 * calm.median * min(1, 4 / snapshots(shape)) / 3
        added = struck.worst - calm.median
        row(f"m2 stopped at 80%, {file.describe(case)}",
            f"{struck}; undisturbed {calm}; adds {added:.2f} s, and reads {again:.0%} again",
            f"at most {allowed:.2f} s", added <= allowed)
