"""The picture of a census, and the demo that draws one."""

import subprocess
import sys

import numpy as np
import pytest
from harness import PATIENCE_SECONDS, ROOT
from matplotlib.image import imread
from oceans import census, read_rows, swirls

LAND = (214, 205, 184)


@pytest.mark.sanitized
@pytest.mark.parametrize("step", [1, -1], ids=["rising", "falling"])
def test_land_and_eddies_are_where_they_belong(jobs, step):
    ocean = swirls((3, 1, 60, 120), size=2, land=0, x=np.arange(120.)[::step] + 0.5,
                   y=np.arange(60.)[::step] + 0.5)
    ocean.u[..., (ocean.y > 40)[:, None] & (ocean.x < 30)] = np.nan
    path = jobs.folder / "map.png"
    rows = read_rows(census(jobs, ocean.write(jobs.folder / "ocean.nc"), "--map", path))

    picture = (imread(path) * 255).round()
    height, width, _ = picture.shape
    land = (picture == LAND).all(axis=2)
    assert land[:height // 3, :width // 4].mean() > 0.99
    assert not land[height // 3:].any() and not land[:, width // 4:].any()
    last = [row for row in rows if row["snapshot"] == "2"]
    colors = [picture[int((1 - float(row["y"]) / 60) * height), int(float(row["x"]) / 120 * width)]
              for row in last]
    right = [color.max() > 200 and (color[2] > color[0]) == (row["polarity"] == "cyclonic")
             for color, row in zip(colors, last)]
    assert len(last) > 30 and np.mean(right) > 0.9  # a few lie under a neighbor


def test_the_demo(tmp_path):
    subprocess.run([sys.executable, ROOT / "tools/demo.py", tmp_path], check=True,
                   timeout=PATIENCE_SECONDS)
    assert read_rows(tmp_path / "catalog.csv") and imread(tmp_path / "map.png").size
