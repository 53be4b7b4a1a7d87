"""The census on a model's grid: what a curvilinear C-grid costs, and what --labels adds.

The reference would take minutes at this size, so it checks the first snapshot of each catalog, and
every later run must give the same bytes.
"""
import filecmp
import functools
import os
import shutil
import sys

import numpy

from eddies import STANDARD, STANDARD_OPTIONS, SEED, ocean
from harness import BLOCKWORK, ROOT, SCRATCH, alternate, expect, row, run_job, timed

DECOMPOSITIONS = {"the benchmarks' decomposition": STANDARD_OPTIONS,
                  "its own decomposition": "--smooth 8 --processes 16"}


def synth(name, *options):
    timed([BLOCKWORK, "synth", STANDARD, "--seed", SEED, *options, "-o", SCRATCH / name])
    return SCRATCH / name


class Runs:
    """Of one file in one decomposition."""

    def __init__(self, file, grid, options):
        self.file, self.grid, self.options, self.first = file, grid, options.split(), None

    def __call__(self, *more):
        catalog = SCRATCH / f"{self.grid}-{'later' if self.first else 'first'}.csv"
        seconds, _ = run_job(["census", self.file, "-o", catalog, *self.options, *more])
        self.first = self.first or catalog
        expect(filecmp.cmp(catalog, self.first, shallow=False), "two runs gave different catalogs")
        return seconds

    def check(self):
        header, *rows = self.first.read_text().splitlines(keepends=True)
        start = SCRATCH / "first-snapshot.csv"
        start.write_text(header + "".join(line for line in rows if line.split(",")[2] == "0"))
        timed([sys.executable, ROOT / "reference/census_grids.py", "--smooth", 8, "--check", start,
               synth("first-snapshot.nc", "--grid", self.grid, "--snapshots", "0:1")])


def curvilinear():
    file, plain_file = synth("c-grid.nc", "--grid", "curvilinear"), ocean(STANDARD)
    os.sync()  # or the first runs would share the host with the writing of their input
    for decomposition, options in DECOMPOSITIONS.items():
        runs = Runs(file, "curvilinear", options), Runs(plain_file, "rectilinear", options)
        bent, plain = alternate(*runs)
        for each in runs:
            each.check()
        ratio = bent.median / plain.median
        row(f"census of a curvilinear C-grid of the standard size, in {decomposition}",
            f"{bent}; rectilinear {plain}; {ratio:.2f} times", "at most 1.3 times", ratio <= 1.3)
    file.unlink()


def check_labels(store, catalog):
    """Each eddy of the last snapshot has as many cells in the labels as in the catalog."""
    script = ("import sys, numpy, zarr; ids = zarr.open(sys.argv[1])['eddy'][-1]; "
              "print(*numpy.ravel(numpy.unique(ids[ids >= 0], return_counts=True), 'F'))")
    found = numpy.array(timed([ROOT / "build/venv/bin/python", "-c", script, store])[1].split(), int)
    rows = numpy.loadtxt(catalog, int, delimiter=",", skiprows=1, usecols=(0, 5, 2))
    expect(numpy.array_equal(found, rows[rows[:, 2] == rows[-1, 2], :2].ravel()), "the labels")


def labels():
    store = SCRATCH / "labels.zarr"

    def with_labels(runs):
        shutil.rmtree(store, ignore_errors=True)
        return runs("--labels", store)

    for decomposition, options in DECOMPOSITIONS.items():
        runs = Runs(ocean(STANDARD), "rectilinear", options)
        os.sync()
        labelled, bare = alternate(functools.partial(with_labels, runs), runs)
        runs.check()
        check_labels(store, runs.first)
        added = labelled.median / bare.median - 1
        row(f"census of 4.3 GB with `--labels` to Zarr, in {decomposition}",
            f"{labelled}; without, {bare}; adds {added:.0%}", "at most 50%", added <= 0.5)
