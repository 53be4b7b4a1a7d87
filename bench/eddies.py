"""The main job: against the reference and Dask, through a machine that hangs, and its memory."""
import filecmp
import functools
import random
import statistics
import sys
from concurrent.futures import ProcessPoolExecutor
from types import SimpleNamespace

import netCDF4
import numpy

from harness import BLOCKWORK, ROOT, SCRATCH, alternate, expect, row, run_job, stop_machine, timed, watch_memory

sys.path.append(str(ROOT / "reference"))
import census  # noqa: E402

REFERENCE = [sys.executable, ROOT / "reference/census.py"]
SMALL, STANDARD = "4,8,1024,2048", "16,16,1024,2048"
STANDARD_OPTIONS = "--smooth 8 --blocks 16,1,8,8 --machines 4 --processes 4"
MIN_SECONDS_FOR_A_DEATH = 15
SEED = random.randrange(10**6)  # new data for each run of the benchmarks


@functools.cache
def ocean(size):
    file = SCRATCH / f"ocean-{size}.nc"
    timed([BLOCKWORK, "synth", size, "--seed", SEED, "-o", file])
    return file


def expected_catalog(file):
    options = SimpleNamespace(files=[file], u="u", v="v", smooth=8, sigma=0.2, threshold=None, min_cells=4,
                              zero_is_land=False)
    with netCDF4.Dataset(file) as opened, numpy.errstate(invalid="ignore"):
        grid = census.Grid(opened, "u")
        return census.census(options, grid), grid


class CatalogChecker:
    """Checks catalogs against the reference's, which takes minutes and so is made on a spare core."""

    def __init__(self, file):
        self.file = file
        self.expected = ProcessPoolExecutor(1).submit(expected_catalog, file)
        self.catalogs = []

    def next_catalog(self):
        self.catalogs.append(self.file.with_suffix(f".{len(self.catalogs)}.csv"))
        return self.catalogs[-1]

    def check(self):
        expected, grid = self.expected.result()
        while self.catalogs:
            difference = census.first_difference(expected, self.catalogs.pop(), grid)
            expect(difference is None, difference)


@functools.cache
def checker(size):
    return CatalogChecker(ocean(size))


def on_blockwork(size, options, meanwhile=None):
    return run_job(["census", ocean(size), "-o", checker(size).next_catalog(), *options.split()], meanwhile)[0]


def reference():
    ours, theirs = alternate(
        lambda: on_blockwork(SMALL, "--smooth 8 --machines 2 --processes 1"),
        lambda: timed([*REFERENCE, ocean(SMALL), "--smooth", 8, "-o", SCRATCH / "reference.csv"])[0])
    checker(SMALL).check()
    gain = theirs.median / ours.median
    row("census of 537 MB, 2 machines of 1 worker", f"{ours}; reference {theirs}; {gain:.0f} times",
        "60 times, which is 30 for each process", gain >= 60)


def dask():
    def on_dask():
        return timed([sys.executable, ROOT / "bench/dask_census.py", ocean(STANDARD), "--smooth", 8, "--workers", 16,
                      "-o", checker(STANDARD).next_catalog()])[0]

    ours, theirs = alternate(lambda: on_blockwork(STANDARD, STANDARD_OPTIONS), on_dask)
    checker(STANDARD).check()
    gain = theirs.median / ours.median
    row("census of 4.3 GB", f"{ours}; Dask {theirs}; {gain:.1f} times", "10 times", gain >= 10)


def memory():
    peaks = []
    alternate(lambda: on_blockwork(STANDARD, STANDARD_OPTIONS, watch_memory(peaks)))
    checker(STANDARD).check()
    peak, processes = max(peaks)
    allowed = 1.5 * ocean(STANDARD).stat().st_size + 30e6 * processes
    row("peak memory of the census of 4.3 GB", f"{peak / 1e9:.2f} GB in {processes} processes",
        f"at most {allowed / 1e9:.2f} GB", peak <= allowed)


def death():
    """The reference would take an hour at this length, so each catalog must equal the undisturbed one."""
    calm_catalog, catalog = SCRATCH / "calm.csv", SCRATCH / "disturbed.csv"

    def run(smooth, options="", meanwhile=None):
        words = f"--smooth {smooth} --blocks 16,1,8,8 --machines 8 --processes 1 {options}".split()
        seconds, outcome = run_job(["census", ocean(STANDARD), "-o", catalog if meanwhile else calm_catalog, *words],
                                   meanwhile)
        expect((outcome["recoveries"] > 0) == bool(meanwhile), f"{outcome['recoveries']} recoveries")
        expect(not meanwhile or filecmp.cmp(catalog, calm_catalog, shallow=False), "a death changed the catalog")
        return seconds

    def undisturbed():
        calm_seconds.append(run(smooth))
        return calm_seconds[-1]

    def struck(share, machine, path):
        return run(smooth, f"--recovery {path}", stop_machine(machine, share * statistics.median(calm_seconds)))

    # A host's speed drifts, so the length has a margin, and no single run decides when machines stop.
    smooth = 8
    while (seconds := run(smooth)) < 1.1 * MIN_SECONDS_FOR_A_DEATH:
        smooth = round(smooth * min(2.5, 1.2 * MIN_SECONDS_FOR_A_DEATH / seconds))
    calm_seconds = [seconds]
    cases = [(0.4, 5, "replay"), (0.6, 0, "replay"), (0.8, 3, "replay"), (0.8, 3, "rollback")]
    calm, *runs = alternate(undisturbed, *(functools.partial(struck, *case) for case in cases))
    row(f"census of 4.3 GB, `--smooth {smooth}`, 8 machines of 1 worker", calm)
    allowed = 3 + calm.median / 5
    for (share, machine, path), figures in zip(cases, runs):
        added = figures.worst - calm.median
        row(f"the same, m{machine} stopped at {share:.0%}, `--recovery {path}`", f"{figures}; adds {added:.2f} s",
            *((f"at most {allowed:.2f} s", added <= allowed) if path == "replay" else ()))
