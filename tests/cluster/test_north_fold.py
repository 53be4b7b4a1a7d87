"""The census across the north fold of tripolar grids, against the reference and the truth."""

import random

import netCDF4
import numpy as np
import pytest
from oceans import census, read_rows
from test_census_grids import LAYOUT, check, checked, grid_fields, kilometres_between, noise, write

Tripolar = grid_fields.Tripolar
MODELS = [("nemo-t", "nemo"), ("nemo-f", "nemo"), ("nemo4-t", "nemo"), ("mom", "mom6"), ("mom", "mom6-symmetric"),
          ("mom", "eastward"), ("pop", "pop")]


def small(kind, **changes):
    return Tripolar(**grid_fields.FOLDS[kind] | {"rows": 9, "around": 48} | changes)


def waves(grid, p, snapshot):
    """Eddies everywhere, of one size whatever the grid."""
    return noise(Tripolar(0.5, 0, 0, rows=30, around=150), p, snapshot)


@pytest.mark.parametrize("kind, layout", MODELS)
def test_a_vortex_that_crosses_the_fold_is_one_eddy_on_one_track(jobs, kind, layout):
    grid, dice = Tripolar(**grid_fields.FOLDS[kind]), random.Random(kind + layout)
    decomposition = ",".join(str(dice.randint(1, most)) for most in (2, 2, 7, 9))
    rows = checked(jobs, write(jobs, grid, layout), "--threshold=-1e-13", decomposition)
    truth, tracks = grid_fields.truth(grid), []
    for vortex in truth:
        (row,) = [row for row in rows if int(row["snapshot"]) == vortex["snapshot"]
                  and kilometres_between(row, vortex) < 0.05 * vortex["radius"] / 1e3]
        assert int(row["rotation"]) == vortex["rotation"]
        assert 0.95 < float(row["radius"]) / vortex["radius"] < 1.05
        tracks.append(row["track"])
    assert len(rows) == len(truth)
    assert tracks[:2] == tracks[2:] and len(set(tracks)) == 2


class Murray(Tripolar):
    """As in MOM and POP, all rows of the cap meet at its two poles, and the seam is at one of them."""

    def __init__(self, kind, rows):
        super().__init__(**grid_fields.FOLDS[kind], rows=rows, around=480)
        self.vortices = [(80, rows - 3, 120e3, 0.5), (315, rows - 4, 130e3, -0.6)]

    def at(self, i, j):
        angle, below = 2 * np.pi * (i - self.halo // 2 - self.pole + 1e-7) / 480, self.rows - 1 + self.beyond - j
        w = abs(np.tan(angle / 2)) * np.exp(0.5j * np.pi * np.minimum(below / 110, 1) * np.sign(np.sin(angle)))
        z = 0.22 * np.conj((1 - w) / (1 + w)) * np.exp(np.maximum(below - 110, 0) * 2 * np.pi / 480)
        return grid_fields.unit(np.stack([2 * z.real, 2 * z.imag, 1 - abs(z) ** 2], axis=-1))


@pytest.mark.parametrize("kind, layout, rows, select", [
    ("nemo-t", "nemo", 60, ""), ("mom", "mom6", 60, ""), ("nemo-f", "nemo", 200, "--select y=72:"),
    ("mom", "mom6-symmetric", 200, "--select y=72:88")])
def test_the_arctic_alone_keeps_its_fold(jobs, kind, layout, rows, select):
    grid, options = Murray(kind, rows), "--threshold=-1e-13 --smooth 1 --land-is-marked"
    files = write(jobs, grid, layout)
    found = read_rows(census(jobs, *files, options, select)) if select else checked(jobs, files, options, "1,1,2,5")
    assert len(found) == 4 and len({row["track"] for row in found}) == 2
    for vortex in grid_fields.truth(grid):
        assert min(kilometres_between(row, vortex) for row in found) < 6


class Part(Murray):
    def __init__(self, kind, first, columns, reverse):
        super().__init__(kind, 20)
        self.first, self.columns, self.reverse = first, columns or self.columns, reverse

    def at(self, i, j):
        return super().at(i + self.first, self.rows - 1 - j if self.reverse else j)


@pytest.mark.sanitized
@pytest.mark.parametrize("kind, layout", [("nemo-t", "nemo"), ("nemo-f", "nemo"), ("mom", "eastward")])
@pytest.mark.parametrize("first, columns, reverse, is_refused", [
    (100, 150, False, True), (200, 200, False, True), (0, None, True, True), (20, 200, False, False)])
def test_a_fold_that_cannot_be_followed_is_not_quietly_an_edge(jobs, kind, layout, first, columns, reverse, is_refused):
    words = ("census", *write(jobs, Part(kind, first, columns, reverse), layout, waves), "--land-is-marked -o out.csv",
             "--threshold=-1e-15", "--components grid" * (layout == "nemo"))
    if is_refused:
        job = jobs.start(*words)
        assert job.wait() == 2 and "--fold-is-edge" in job.stderr, job.stderr
    assert jobs.start(*words, "--processes 1", "--fold-is-edge" * is_refused).outcome()["eddies"] > 0


@pytest.mark.sanitized
@pytest.mark.parametrize("kind, layout, options, decomposition", [
    ("nemo-t", "nemo", "", "1,2,9,48"), ("nemo-t", "nemo", "--smooth 0", "2,1,2,5"),
    ("nemo-f", "nemo", "--smooth 1", "1,1,2,48"), ("nemo4-t", "nemo", "", "1,1,1,1"),
    ("mom", "mom6", "--smooth 1", "1,1,9,7"), ("pop", "pop", "--smooth 0", "1,1,3,3"),
    ("pop", "pop", "--smooth 20", "1,1,2,3"), ("nemo-t", "nemo", "--smooth 60", "1,2,3,4")])
def test_any_blocks_give_the_catalog_and_the_labels(jobs, kind, layout, options, decomposition):
    files = write(jobs, small(kind), layout, waves)
    options += f" --min-cells 2 --sigma 0.01 --labels {jobs.folder / 'labels.nc'}"
    assert checked(jobs, files, options, decomposition)


@pytest.mark.parametrize("kind, pole", [("mom", 10.5), ("pop", 17), ("pop", 30.5)])
def test_columns_may_begin_anywhere(jobs, kind, pole):
    """As after xarray's roll. The eddies are those of the model's own order."""
    found = []
    for shift in 0, int(pole):
        files = write(jobs, small(kind, pole=pole - shift), "eastward", waves)
        rows = checked(jobs, files, "--smooth 1 --threshold=-1e-15", "1,1,2,5")
        found.append(sorted((row["snapshot"], int(row["cells"]), round(float(row["y"]), 2)) for row in rows))
    assert found[0] == found[1] and len(found[0]) > 8


@pytest.mark.sanitized
@pytest.mark.parametrize("kind", grid_fields.FOLDS)
def test_heights_and_a_mask_count_only_where_they_repeat_nothing(jobs, kind):
    grid, path = small(kind, rows=20, around=120), jobs.folder / "heights.nc"
    p = grid.at(*np.meshgrid(np.arange(grid.columns), np.arange(grid.rows)))
    dice = np.random.default_rng(1)
    with netCDF4.Dataset(path, "w") as file:
        grid_fields.put_coordinates(file, ("lon", "lat"), ["y", "x"], p)
        grid_fields.put(file, "zos", ["y", "x"], dice.normal(size=p.shape[:2]), "f4", units="m")
        grid_fields.put(file, "sea", ["y", "x"], 1.0 * (dice.random(p.shape[:2]) > 0.02))
    labels = jobs.folder / "labels.nc"
    checked(jobs, [path], f"--ssh zos --mask sea --threshold=-1e-20 --min-cells 1 --labels {labels}", "1,1,3,7")
    with netCDF4.Dataset(labels) as file:
        in_rows = file["eddy"][0, 0].count(axis=1)
    last = int(grid.rows - 1 + grid.beyond)
    assert in_rows[last] > 0 and not in_rows[last + 1:].any()


@pytest.mark.parametrize("last_latitude", [87.5, 90])
def test_a_regular_grid_that_reaches_the_pole_has_no_fold(jobs, last_latitude):
    class Regular:
        rows, columns = 12, 72

        def at(self, i, j):
            return grid_fields.point(5.0 * i, last_latitude - 5.0 * (self.rows - 1 - j))

    for grid, is_folded in (Regular(), False), (small("pop"), True):
        job = jobs.start("census", *write(jobs, grid, "eastward", waves), "-o catalog.csv", LAYOUT)
        job.outcome()
        assert ("folded in the north" in job.stderr) == is_folded


def test_a_death_changes_no_byte(jobs):
    files = write(jobs, small("nemo-t", rows=20, around=120), "nemo", waves)
    expected = census(jobs, *files, "--sigma 0.01 --blocks 2,1,3,4", name="expected.csv", layout=LAYOUT)
    assert check(expected, *files, "--sigma 0.01")
    job = jobs.start("census", *files, "--sigma 0.01 --blocks 2,1,3,4 -o catalog.csv --machines 3 --processes 2",
                     "--kill m1@1")
    assert job.outcome()["recoveries"] >= 1
    assert (jobs.folder / "catalog.csv").read_bytes() == expected.read_bytes()


class Thinned(Murray):
    def __init__(self, stride):
        super().__init__("mom", 60)
        self.whole, self.stride = Murray("mom", 60), stride
        self.rows, self.columns = self.rows // stride, self.columns // stride

    def at(self, i, j):
        return self.whole.at(i * self.stride, j * self.stride)


class Transposed(Thinned):
    def __init__(self):
        super().__init__(1)
        self.rows, self.columns = self.columns, self.rows

    def at(self, i, j):
        return self.whole.at(j, i)


@pytest.mark.parametrize("grid", [Thinned(2), Thinned(4), Transposed()], ids=["halved", "quartered", "transposed"])
def test_a_fold_is_seen_after_a_stride_and_along_a_column(jobs, grid):
    job = jobs.start("census", *write(jobs, grid, "eastward", waves), "--land-is-marked -o out.csv")
    assert job.wait() == 2 and "--fold-is-edge" in job.stderr, job.stderr
