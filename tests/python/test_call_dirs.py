"""What a call of the library leaves behind."""

import os

import blockwork as bw
import numpy as np
import pytest
import xarray as xr
from harness import blockwork


def test_only_a_failed_call_leaves_its_directory_and_the_last_report_is_kept(tmp_path, monkeypatch, cache_home, capfd):
    monkeypatch.chdir(tmp_path)
    field = xr.DataArray(np.ones((40, 50)), dims=("time", "lon"))
    bw.reduce(field, "mean", "time", processes=2)
    bw.histogram(field, [0, 2], processes=2)
    assert os.listdir() == [] and os.listdir(cache_home / "blockwork") == ["last-call"]
    assert blockwork("report", cache_home / "blockwork/last-call", "-o", "job.html").returncode == 0
    assert '"histogram"' in (tmp_path / "job.html").read_text()

    bw.top(field, 1, dir="kept", processes=2)
    assert (tmp_path / "kept/job.json").exists()
    with pytest.raises(bw.BadInput):
        bw.top(field, 1, memory="1M")
    with pytest.raises(bw.JobFailed):
        bw.top(field.copy(data=field.chunk().data.map_blocks(lambda cells: 1 // 0, dtype=float)), 1, processes=2)
    left, = tmp_path.glob("blockwork-*")
    assert (left / "job.json").exists() and f"the job's directory is {left}" in capfd.readouterr().err
