"""xarray names an unnamed array after its graph of Dask, whose name is new in every run."""

import subprocess
import sys

import pytest
from harness import BLOCKWORK


@pytest.mark.parametrize("output", [None, "out.zarr"])
@pytest.mark.parametrize("call", ['reduce(field, "max", "time"', "compute(field", "apply(abs, field"])
def test_a_call_on_one_is_resumed(script, tmp_path, call, output):
    program = script(f"""
        import os, blockwork as bw, dask.array, numpy as np, xarray as xr
        days = [dask.array.from_delayed(dask.delayed(np.full)((4, 6), day, float), (4, 6), float) for day in range(8)]
        field = xr.DataArray(dask.array.stack(days), dims=("time", "y", "x"))
        result = bw.{call}, output={output!r}, name="call")
        if not os.path.exists("has died"):
            os.mkdir("has died")
            os.kill(os.getpid(), 9)
        print(float(result.max()))
        """)
    assert subprocess.run([sys.executable, program, "--dir", "job", "--processes", "1"], cwd=tmp_path).returncode == -9
    resumed = subprocess.run([BLOCKWORK, "resume", "job", "--unchanged"], cwd=tmp_path, capture_output=True, text=True)
    assert resumed.stdout == "7.0\n", resumed.stderr
