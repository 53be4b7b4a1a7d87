"""A resumed script computes nothing from parts of a record that it appended only later."""

import sys

import pytest
from test_compute_append import BLOCKWORK


@pytest.mark.known_issue("a-resumed-script-reads-ahead-in-a-record-of-compute")
def test_a_resumed_script_does_not_read_ahead_in_a_record_of_compute(jobs, script, monkeypatch):
    monkeypatch.chdir(jobs.folder)
    path = script("""
        import os, blockwork as bw, xarray as xr
        sst = xr.DataArray([1., 2], {"time": [0, 1]}, name="sst")
        for day in 0, 1:
            bw.compute(sst[[day]], "record.zarr", append_dim="time")
            print(int(bw.compute(xr.open_zarr("record.zarr").sst.sum())))
        assert os.path.exists("mended")
    """)
    failed = jobs.spawn([sys.executable, path, "--processes", "1", "--dir", "job"], jobs.folder / "job")
    assert failed.wait() == 1 and failed.stdout == "1\n3\n", failed.stderr
    (jobs.folder / "mended").touch()
    resumed = jobs.spawn([BLOCKWORK, "resume", "job"], failed.dir)
    assert resumed.wait() != 0 or resumed.stdout == failed.stdout
