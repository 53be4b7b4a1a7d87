"""Times `bw.census` beside the command, for each kind of input. See journal/census-in-the-process.md.

    python bench/census_in_python.py T,Z,Y,X [REPEATS]
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import xarray as xr

import blockwork as bw

COMMAND = Path(sys.executable).with_name("blockwork")


def main(shape: str, repeats: str = "3") -> None:
    subprocess.run([COMMAND, "synth", shape, "-o", "ocean.nc"], check=True)
    opened, loaded = xr.open_dataset("ocean.nc"), xr.load_dataset("ocean.nc")
    inputs = {"files": "ocean.nc", "opened": opened, "sliced": opened.isel({opened.u.dims[-2]: slice(1, None)}),
              "in memory": loaded, "computed": xr.open_dataset("ocean.nc", chunks={opened.u.dims[0]: 1}) * 1.0}
    expected = bw.census("ocean.nc").id
    for name, source in {"command": None, **inputs}.items():
        seconds = []
        for _ in range(int(repeats)):
            began = time.perf_counter()
            if source is None:
                subprocess.run([COMMAND, "census", "ocean.nc", "-o", "eddies.csv"], check=True)
            else:
                assert bw.census(source).id.equals(expected) or name == "sliced"
            seconds.append(time.perf_counter() - began)
        print(f"{name:10}", *(f"{one:.3f}" for one in sorted(seconds)), flush=True)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        main(*bw.arguments())
