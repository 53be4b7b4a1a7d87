"""The picture of a census, and the demo that draws one."""

import os
import subprocess
import sys

import netCDF4
import numpy as np
import pytest
from harness import TIMEOUT_SECONDS, ROOT, blockwork
from matplotlib.image import imread
from oceans import census, read_rows, swirls
from scipy import ndimage

LAND = (214, 205, 184)


def plotted_area(path):
    """The pixels within the axes: the largest patch that is not white, without its ticks."""
    picture = (imread(path)[..., :3] * 255).round()
    patches, _ = ndimage.label(ndimage.minimum_filter((picture < 250).any(axis=2), 9))
    largest = np.bincount(patches[patches > 0]).argmax()
    rows, columns = ndimage.find_objects(patches)[largest - 1]
    return picture[rows.start - 3:rows.stop + 3, columns.start - 3:columns.stop + 3]


def bend(path):
    """The same cells, as 2-D coordinates."""
    with netCDF4.Dataset(path, "a") as file:
        for name, values in zip(("geolon", "geolat"), np.meshgrid(file["x"][:], file["y"][:])):
            file.createVariable(name, "f8", ("y", "x"))[:] = values
    return "--x geolon --y geolat --components east"


@pytest.mark.sanitized
@pytest.mark.parametrize("step, curvilinear, catalog", [(1, False, "c.csv"), (-1, False, "c.nc"), (1, True, "c.csv")])
def test_land_and_eddies_are_where_they_belong(jobs, step, curvilinear, catalog):
    """The grid straddles the date line."""
    ocean = swirls((3, 1, 60, 120), size=2, land=0, x=np.arange(120.)[::step] + 100.5,
                   y=np.arange(60.)[::step] + 0.5)
    ocean.u[..., (ocean.y > 40)[:, None] & (ocean.x < 130)] = np.nan
    file, path = ocean.write(jobs.folder / "ocean.nc"), jobs.folder / "map.png"
    options = bend(file) if curvilinear else ""
    census(jobs, file, options, "--map", path, name=catalog)
    rows = read_rows(census(jobs, file, options))

    picture = plotted_area(path)
    height, width, _ = picture.shape
    land = (picture == LAND).all(axis=2)
    assert land[:height // 3, :width // 4].mean() > 0.95
    assert not land[height // 3 + 4:].any() and not land[:, width // 4 + 4:].any()
    last = [row for row in rows if row["snapshot"] == "2"]
    colors = [picture[int((1 - float(row["y"]) / 60) * height), int((float(row["x"]) - 100) % 360 / 120 * width)]
              for row in last]
    right = [color.max() > 200 and (color[2] > color[0]) == (row["polarity"] == "cyclonic")
             for color, row in zip(colors, last)]
    assert len(last) > 30 and np.mean(right) > 0.9  # a few lie under a neighbor


@pytest.mark.parametrize("shape, how", [((1, 1, 9, 9), dict(land=1)), ((2, 1, 1, 7), {}),
                                        ((2, 1, 30, 40), dict(units=("km", "m")))])
def test_a_map_of_land_of_one_row_and_of_a_plane(jobs, shape, how):
    census(jobs, swirls(shape, **how).write(jobs.folder / "ocean.nc"), "--map", jobs.folder / "map.png")
    assert imread(jobs.folder / "map.png").size


def test_a_missing_matplotlib_is_found_before_the_job_runs(tmp_path):
    done = blockwork("census --synthetic 1,1,9,9 -o c.csv --map m.png", cwd=tmp_path,
                     env=os.environ | {"BLOCKWORK_PYTHON": "/bin/false"})
    assert done.returncode == 2 and "matplotlib" in done.stderr and not list(tmp_path.iterdir())


def test_the_demo(tmp_path):
    subprocess.run([sys.executable, ROOT / "tools/demo.py", tmp_path], check=True,
                   timeout=TIMEOUT_SECONDS)
    assert read_rows(tmp_path / "catalog.csv") and imread(tmp_path / "map.png").size


def test_a_machine_that_dies_while_it_draws_publishes_nothing_and_a_resume_leaves_only_the_map(tmp_path):
    (tmp_path / "maps").mkdir()
    (python := tmp_path / "python").write_text('#!/bin/sh\n[ -n "$5" ] && kill -9 $PPID\necho "blockwork: done"\n')
    python.chmod(0o755)
    done = blockwork("census --synthetic 1,1,9,9 --processes 1 -o c.csv --map maps/m.png --dir job", cwd=tmp_path,
                     env=os.environ | {"BLOCKWORK_PYTHON": str(python)})
    assert done.returncode == -9 and not (tmp_path / "c.csv").exists()
    assert [path.name[-7:] for path in (tmp_path / "maps").iterdir()] == ["-staged"]
    assert blockwork("resume job", cwd=tmp_path).returncode == 0
    assert os.listdir(tmp_path / "maps") == ["m.png"]


def test_no_settings_are_taken_from_the_working_directory(tmp_path):
    """Some versions of matplotlib run code from that file. All of them obey this line."""
    command = "census --synthetic 2,1,64,64 --processes 1 -o c.csv --map"
    assert blockwork(command, "first.png", cwd=tmp_path).returncode == 0
    (tmp_path / "matplotlibrc").write_text("savefig.facecolor: red\n")
    assert blockwork(command, "second.png", cwd=tmp_path).returncode == 0
    assert np.array_equal(imread(tmp_path / "first.png"), imread(tmp_path / "second.png"))


def test_a_map_that_cannot_fit_in_memory_is_refused_at_once(jobs):
    job = jobs.start("census --synthetic 4,1,1000,2000 -o eddies.csv --map map.png --processes 2 --memory 150M")
    assert job.wait() == 2 and "--map needs --memory 284M" in job.stderr, job.stderr
