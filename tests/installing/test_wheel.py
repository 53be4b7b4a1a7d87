"""`make test-wheel`: what an analyst does with the wheel in dist/. The reference checks every catalog."""

import json
import os
import re
import shlex
import shutil
import subprocess
import zipfile
from pathlib import Path

import pytest
from search_paths import check_search_paths

from harness import ROOT
from oceans import check, swirls
from slurm import Slurm

FROM_THE_SYSTEM = re.compile(r"ld-linux.*|lib(c|m|dl|rt|pthread|gcc_s|stdc\+\+)\.so\.\d")
LAYOUT = "--machines 3 --processes 2"
in_each_root = pytest.mark.parametrize("root", ["oldest", "newest"], indirect=True)


@pytest.fixture(scope="module")
def machine(root):
    """The root, once the analyst has installed the wheel."""
    (wheel,) = (ROOT / "dist").glob("blockwork-*.whl")
    root.download(Path(f"{wheel}[xarray]"), "h5py")
    root.run("python3 -m venv venv")
    root.run("pip install blockwork[xarray] h5py")
    return root


@pytest.fixture(scope="module")
def ocean(machine):
    """In compressed chunks of NetCDF 4, and beside it as Zarr 2 (Blosc) and Zarr 3 (Zstandard)."""
    path = swirls((6, 2, 90, 140), fill=float("nan"), storage=dict(zlib=True, chunksizes=(1, 1, 40, 50)))\
        .write(machine.home / "ocean.nc")
    machine.python("""import xarray
for version in 2, 3:
    xarray.open_dataset("ocean.nc").drop_encoding().to_zarr(f"ocean-{version}.zarr", zarr_format=version)""")
    return path


def test_it_needs_only_the_c_and_cxx_runtimes_and_exports_no_library(tmp_path):
    (wheel,) = (ROOT / "dist").glob("blockwork-*-cp311-abi3-manylinux_2_28_x86_64.whl")
    zipfile.ZipFile(wheel).extractall(tmp_path)
    (engine,) = tmp_path.glob("blockwork/*.so")
    (command,) = tmp_path.glob("*.data/scripts/blockwork")
    check_search_paths([engine, command])
    for file in engine, command:
        needed = re.findall(r"NEEDED +(\S+)", subprocess.check_output(["objdump", "-p", file], text=True))
        assert needed and all(map(FROM_THE_SYSTEM.fullmatch, needed)), needed
    exported = subprocess.check_output(["nm", "--dynamic", "--defined-only", "--just-symbols", engine], text=True)
    assert [name for name in exported.split() if not name.startswith("_Z")] == ["PyInit__engine"]
    assert "HDF" in next(tmp_path.glob("*.dist-info/licenses/libraries/hdf5")).read_text()


@in_each_root
def test_the_root_has_no_compiler_and_none_of_the_libraries(machine):
    assert machine.run("id -un").strip() == "analyst"
    assert not [file for name in ("cc", "gcc", "c++", "libnetcdf*", "libhdf5*", "libfmt*", "libsodium*")
                for folder in ("usr/bin", "usr/lib/x86_64-linux-gnu") for file in (machine.root / folder).glob(name)]


@in_each_root
@pytest.mark.parametrize("name", ["ocean.nc", "ocean-2.zarr", "ocean-3.zarr"])
def test_the_census_survives_a_killed_machine(machine, ocean, name):
    outcome = machine.run("blockwork census", name, LAYOUT, f"--kill m1@2 --json -o {name}.csv --map {name}.png")
    assert json.loads(outcome)["recoveries"] >= 1
    assert check(machine.home / f"{name}.csv", ocean)
    assert (machine.home / f"{name}.png").read_bytes().startswith(b"\x89PNG")


@in_each_root
def test_it_does_without_what_came_after_linux_4_18(machine, ocean):
    old_kernel = ["python", Path(shutil.copy(ROOT / "tests/installing/old_kernel.py", machine.home))]
    with pytest.raises(AssertionError, match="Function not implemented"):
        machine.run(*old_kernel, "python -c __import__('os').pidfd_open(1)")
    mapped = swirls((4, 2, 600, 900)).write(machine.home / "uncompressed.nc")
    for file in ocean, mapped:
        outcome = machine.run(*old_kernel, "blockwork census", file, LAYOUT, "--kill m1@2 --json -o old.csv")
        assert json.loads(outcome)["recoveries"] >= 1
        assert check(machine.home / "old.csv", file)


SIDE_BY_SIDE = """
import importlib, sys
for name in sys.argv[1:]:
    importlib.import_module(name)
import blockwork as bw, h5py, netCDF4, numpy as np, xarray

# The other two hold the file open while ours reads it, in this process and in those that it forks.
with netCDF4.Dataset("ocean.nc") as first, h5py.File("ocean.nc") as second:
    u = first["u"][:].filled(np.nan)
    np.testing.assert_array_equal(bw.open("ocean.nc", "u")[:], u)
    field = xarray.open_dataset("ocean.nc")["u"]
    regions = bw.label(field, above=0.1, output="labels.nc", machines=2, processes=2)
    np.testing.assert_array_equal(second["u"][:], u)

# Both read what ours wrote.
with netCDF4.Dataset("labels.nc") as first, h5py.File("labels.nc") as second:
    np.testing.assert_array_equal(second["label"][:] >= 0, u > 0.1)
    assert len(regions) > 0 and set(first["label"][:].flat) == {-1, *regions["id"]}
"""


@in_each_root
@pytest.mark.parametrize("order", ["blockwork netCDF4 h5py", "netCDF4 h5py blockwork", "h5py blockwork netCDF4"])
def test_it_shares_a_process_with_the_other_builds_of_hdf5(machine, ocean, order):
    machine.python(SIDE_BY_SIDE, order)


@in_each_root
def test_the_plugins_of_netcdf4_stay_out_of_our_hdf5(machine):
    """Importing netCDF4 sets HDF5_PLUGIN_PATH to filters that were linked with its own HDF5."""
    machine.python("""import netCDF4, blockwork as bw, numpy as np
cells = np.arange(60000, dtype="f4").reshape(200, 300) // 7
for codec in "zstd", "bzip2", "blosc_lz4", "szip":
    with netCDF4.Dataset(f"{codec}.nc", "w") as file:
        axes = file.createDimension("y", 200), file.createDimension("x", 300)
        file.createVariable("a", "f4", axes, compression=codec, chunksizes=(100, 100))[:] = cells
    np.testing.assert_array_equal(bw.open(f"{codec}.nc", "a")[:], cells)""")


@in_each_root
def test_errors_of_the_engine_become_exceptions(machine):
    """They are thrown by code that is linked statically, and caught in nanobind's backend."""
    assert "absent.nc" in machine.python("""import blockwork as bw
try:
    bw.open("absent.nc")
except bw.BadInput as error:
    print(error)""")


@pytest.fixture
def slurm(machine, monkeypatch, tmp_path):
    """Its daemons and commands are the root's own, and the analyst submits the jobs."""
    for name in "munged", "slurmctld", "slurmd", "sinfo", "squeue", "sbatch":
        enter = machine.enter() if name == "sbatch" else machine.enter(user=0)
        (tmp_path / name).write_text(f'#!/bin/sh\nexec {shlex.join(enter)} {name} "$@"\n')
        (tmp_path / name).chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")
    made = Slurm(machine.home, nodes=3)
    try:
        made.start()
        yield made
    finally:
        made.close()


@pytest.mark.parametrize("root", ["slurm"], indirect=True)
def test_under_slurm(machine, ocean, slurm):
    script = shutil.copy(ROOT / "examples/job.sbatch", machine.home)
    (machine.home / "census.py").write_text(
        "import blockwork as bw\nbw.census('ocean-3.zarr').to_csv('from-python.csv', index=False)")
    for command, catalog in [("blockwork census ocean.nc -o from-netcdf.csv", "from-netcdf.csv"),
                             ("blockwork census ocean-2.zarr -o from-zarr.csv", "from-zarr.csv"),
                             ("python census.py", "from-python.csv")]:
        batch = slurm.submit(script, command)
        assert batch.wait() == "COMPLETED", batch.output("err")
        assert (machine.home / catalog).stat().st_uid == machine.home.stat().st_uid != 0
        assert check(machine.home / catalog, ocean)
        assert len(list(batch.dir.glob("logs/m*.err"))) == 3
