"""The labels as an analyst uses them, and the commands of docs/model-grids.md."""

import os
import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from harness import TIMEOUT_SECONDS, ROOT

import blockwork as bw

sys.path.append(str(ROOT / "reference"))
import grid_fields  # noqa: E402

GYRE = ROOT.parent / "shared/data/models/nemo-gyre"


@pytest.mark.parametrize("options", [dict(blocks=(2, 1, 3, 4)), dict(blocks=(1, 2, 7, 11), window=1),
                                     dict(blocks=(2, 1, 7, 2), machines=3, kill="m1@6")])
def test_zarr_labels_are_the_references_on_the_inputs_coordinates(tmp_path, options):
    files = grid_fields.write(tmp_path / "case", grid_fields.GRIDS["ring2"], "nemo", grid_fields.vortices)
    catalog = bw.census(files, labels=tmp_path / "labels.zarr", processes=2, **options)
    subprocess.run([sys.executable, ROOT / "reference/census_grids.py", *files, "-o", tmp_path / "expected.csv",
                    "--labels", tmp_path / "expected.nc"], check=True)
    eddy, expected = (xr.open_dataset(tmp_path / name)["eddy"] for name in ("labels.zarr", "expected.nc"))
    np.testing.assert_array_equal(eddy, expected)
    np.testing.assert_allclose([eddy.x, eddy.y], [expected.x, expected.y], atol=1e-9)
    xr.testing.assert_equal(eddy.time, xr.open_dataset(files[0]).time)
    assert list(eddy.groupby(eddy).count().values) == list(catalog["cells"])


@pytest.mark.skipif(not GYRE.exists(), reason="the real files are not beside the repository")
def test_the_guide(tmp_path):
    for file in GYRE.iterdir():
        (tmp_path / file.name).symlink_to(file)
    text = (ROOT / "docs/model-grids.md").read_text()
    command, said = re.search(r"^```console\n\$ (.*)\n(.*)\n```", text, re.MULTILINE).groups()
    how = dict(cwd=tmp_path, check=True, capture_output=True, text=True, timeout=TIMEOUT_SECONDS,
               env=os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"})
    assert said in subprocess.run(["bash", "-c", f"{command} --processes 2"], **how).stderr
    script = re.search(r"^# composite.py\n(.*?)^```", text, re.DOTALL | re.MULTILINE)[1]
    printed = subprocess.run([sys.executable, "-c", script], **how).stdout
    assert "anticyclonic" in printed and "NaN" not in printed and (tmp_path / "map.png").exists()


def test_measure_matches_the_labels_to_the_fields_by_their_coordinates(tmp_path):
    """The map is square, so that only the coordinates tell its axes apart."""
    random = np.random.default_rng(0)
    ocean = xr.Dataset({name: (("t", "lat", "lon"), random.normal(size=(3, 40, 40))) for name in "uv"}, {
        "t": ("t", np.arange(3), {"units": "days since 2020-01-01"}),
        "lat": ("lat", np.arange(40, dtype="f4") / 3, {"units": "degrees_north"}),
        "lon": ("lon", np.arange(40, dtype="f4") / 7, {"units": "degrees_east"})})
    ocean.to_netcdf(tmp_path / "ocean.nc")
    catalog = bw.census(tmp_path / "ocean.nc", labels=tmp_path / "labels.nc", processes=2)
    eddy, u = xr.open_dataset(tmp_path / "labels.nc").eddy, xr.open_dataset(tmp_path / "ocean.nc").u
    table = bw.measure(eddy, {"u": u.T}, processes=2)
    assert len(table) > 10 and table[["id", "cells"]].equals(catalog[["id", "cells"]])
    np.testing.assert_allclose(table.u_mean, eddy.copy(data=u.values[:, None]).groupby(eddy).mean())
    with pytest.raises(bw.BadInput, match="different dimensions"):
        bw.measure(eddy, {"u": u[:, ::-1]})
