"""The job of output_job.cpp, and readers for what it writes that share no code with the writers."""

import glob
import json

import netCDF4
import numpy as np
from harness import BLOCKWORK, words
from zarr_reader import read_zarr_array

OUTPUT_JOB = BLOCKWORK.parent / "output_job"


def read_output(path):
    """Each variable or column, by name."""
    if path.suffix == ".zarr":
        group = json.loads((path / "zarr.json").read_text())
        return {name: read_zarr_array(path / name) for name in group["consolidated_metadata"]["metadata"]}
    if path.suffix == ".nc":
        with netCDF4.Dataset(path) as file:
            file.set_auto_mask(False)
            return {name: variable[:] for name, variable in file.variables.items()}
    header, *lines = path.read_text().splitlines()
    names = header.split(",")
    numbers = np.array([line.split(",") for line in lines], float).reshape(len(lines), len(names))
    return dict(zip(names, numbers.T))


def leftovers(folder):
    return sorted(path.name for path in folder.glob(".blockwork-*"))


def in_staging_areas(folder, pattern):
    """Unlike Path.glob, it passes over a folder that is removed meanwhile."""
    return sorted(folder / name for name in glob.glob(f".blockwork-*/{pattern}", root_dir=folder))


def staged_files(folder):
    return in_staging_areas(folder, "pieces-*/*")


class Writing:
    """A load, like those of loads.py. Relative paths are in each machine's own working directory."""

    stride = 4

    def __init__(self, table="table.csv", field="field.nc", cells=(12, 21, 30), blocks=(3, 4), rows=50,
                 flaw=""):
        self.table, self.field, self.cells, self.blocks, self.rows = table, field, cells, blocks, rows
        self.arguments = words(table, field, ",".join(map(str, cells)), ",".join(map(str, blocks)), rows, flaw)
        self.command = [OUTPUT_JOB, *self.arguments]
        self.commits = "--commit 2"

    def is_absent(self, cwd):
        return not (cwd / self.table).exists() and not (cwd / self.field).exists()

    def check(self, outcome, cwd):
        """False if that process left the output to another."""
        if "rows" not in outcome:
            return False
        emitters = [(window, block) for window in range(self.cells[0])
                    for block in range(np.prod(self.blocks)) if (window + block) % 3 == 0]
        table = read_output(cwd / self.table)
        assert outcome["rows"] == len(emitters) * self.rows
        assert np.array_equal(table["window"], np.repeat([window for window, _ in emitters], self.rows))
        assert np.array_equal(table["block"], np.repeat([block for _, block in emitters], self.rows))
        assert np.array_equal(table["index"], np.tile(np.arange(self.rows), len(emitters)))
        assert np.array_equal(table["third"], table["index"] / 3)
        if self.field != "-":
            self._check_field(read_output(cwd / self.field), table, outcome["sum"])
        return True

    def _check_field(self, field, table, sum_of_rolls):
        """Whatever was rolled again, the field, the table and the merge tell of one and the same run."""
        assert np.array_equal(field["cell"], np.arange(np.prod(self.cells)).reshape(self.cells))
        assert np.array_equal(field["x"], np.arange(self.cells[2]) + 0.5)
        firsts = [np.arange(count) * length // count for length, count in zip(self.cells[1:], self.blocks)]
        rolls = field["roll"][:, firsts[0]][:, :, firsts[1]]
        spread = rolls
        for axis, first in enumerate(firsts, 1):
            spread = np.repeat(spread, np.diff([*first, self.cells[axis]]), axis)
        assert np.array_equal(field["roll"], spread)
        assert rolls.sum(dtype=np.int64) == sum_of_rolls
        by_block = rolls.reshape(self.cells[0], -1)
        assert np.array_equal(table["roll"], by_block[table["window"].astype(int), table["block"].astype(int)])
