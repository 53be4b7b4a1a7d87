"""What Blockwork makes of xarray's and Dask's insides: unknown versions, replaced files and persisted arrays."""

import os
import shutil
import subprocess
import sys
import tomllib

import dask
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from harness import ROOT
from scipy import ndimage

import blockwork as bw
from blockwork._reading import _age, _versions, _xarray

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")

PACKED = dict(dtype="i2", scale_factor=1e-3, _FillValue=-32768)


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def flow(seed=0):
    u, v = ndimage.gaussian_filter(np.random.default_rng(seed).normal(size=(2, 4, 30, 40)), (0, 0, 3, 3)) * 3
    u[:, :4] = np.nan
    axes = {"time": range(4), "y": ("y", range(30), {"units": "km"}), "x": ("x", range(40), {"units": "km"})}
    return xr.Dataset({"u": (list(axes), u), "v": (list(axes), v)}, axes)


def write(data, path, encoding=PACKED, engine=None):
    if path.endswith(".zarr"):
        data.to_zarr(path, mode="w", encoding={"u": encoding})
    else:
        data.to_netcdf(path, engine=engine, encoding={"u": encoding})


def assert_right(field, **options):
    np.testing.assert_array_equal(bw.reduce(field, "max", dim="x", **{"processes": 1} | options), field.max("x"))


@pytest.mark.parametrize("package, version", [(xr, "2099.1.0"), (xr, "2026.9.1.dev3"), (dask, "2024.8.0")])
def test_an_untested_version_takes_the_public_route(monkeypatch, package, version):
    write(flow(), "flow.nc")
    write(flow(), "flow.zarr")
    catalog = bw.census("flow.nc", processes=1)
    for private in "_reading._lazy.Expression.read", "_eddies._census_in_place._find_files":
        monkeypatch.setattr(f"blockwork.{private}", lambda *_: pytest.fail("private parts were translated"))
    if package is xr:  # as if its wrappers had another meaning
        monkeypatch.setattr("blockwork._reading._lazy.View.then", lambda view, decode: view)
    monkeypatch.setattr(package, "__version__", version)
    stored = xr.open_zarr("flow.zarr").u
    assert_right(xr.open_dataset("flow.nc").u[1:, ::-1], machines=3, kill="m1@1", blocks={"time": 3, "x": 2})
    opened = bw.open_dataset("flow.zarr").u
    assert_right(opened - opened.roll(time=1))
    assert_right(stored * 2)
    with pytest.warns(UserWarning, match=f"not tested with {package.__name__} {version}"):
        pd.testing.assert_frame_equal(bw.census(xr.open_dataset("flow.nc"), processes=1), catalog, check_exact=True)


SELECTIONS = [lambda u: u, lambda u: u[1], lambda u: u[::2, 20:3:-3, [7, 1, 1, 30]], lambda u: u[:, 5, 6],
              lambda u: u.transpose("x", "time", "y")[3:9], lambda u: u[[2], :, 4]]


@pytest.mark.parametrize("chunks", [None, {"time": 1, "x": 16}])
@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf", "scipy", "zarr"])
@pytest.mark.filterwarnings("ignore:The specified chunks")
def test_on_that_route_the_engine_still_reads_the_files(monkeypatch, engine, chunks):
    write(flow(), path := "flow.zarr" if engine == "zarr" else "flow.nc", engine=engine)
    expected = xr.load_dataset(path, engine=engine).u
    monkeypatch.setattr(xr, "__version__", "2099.1.0")
    u = xr.open_dataset(path, engine=engine, chunks=chunks).u
    (files := _xarray.Files()).add([u])
    *_, leaf = next(_xarray.stacks_under(u.variable._data))
    monkeypatch.setattr(type(leaf), "__getitem__", lambda *_: pytest.fail("xarray read the file"))
    for select in SELECTIONS:
        view = files.view_of(select(u))
        np.testing.assert_array_equal(view.read([0] * len(view.shape), view.shape), select(expected), strict=True)
        lower = [size // 3 for size in view.shape]
        part = select(expected)[tuple(map(slice, lower, view.shape))]
        np.testing.assert_array_equal(view.read(lower, view.shape), part)


def test_that_route_keeps_a_mask_that_the_chunks_of_dask_have(monkeypatch):
    field = xr.DataArray(np.tile([1., -999], (600, 1)), dims=("y", "x")).chunk(y=100)
    field = field.copy(data=field.data.map_blocks(np.ma.masked_equal, -999, meta=np.empty((0, 0))))
    monkeypatch.setattr(xr, "__version__", "2099.1.0")
    assert bw.reduce(field, "min", processes=1) == 1


def test_the_tests_are_installed_with_the_newest_tested_versions():
    wanted = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["optional-dependencies"]["test"]
    for package, (_, (major, minor)) in _versions.TESTED.items():
        assert f"{package}<{major}.{minor + 1}" in wanted
    assert _versions.untested() is None


def with_one_other_cell():
    data = flow()
    data["u"][1, 7, 9] = 20
    return data


CHANGES = {
    "scale": (PACKED, flow, PACKED | dict(scale_factor=1e-4)),
    "offset": (PACKED, flow, PACKED | dict(add_offset=1.0)),
    "fill": (PACKED, flow, PACKED | dict(_FillValue=32767)),
    "first packing": (dict(dtype="f4"), flow, PACKED),
    "first fill": (dict(dtype="f4"), flow, dict(dtype="f4", _FillValue=-999)),
    "region": (PACKED, lambda: flow().isel(x=slice(5, None)), PACKED),
}


def assert_refused(data):
    with pytest.raises(bw.BadInput, match="was replaced after xarray had opened it"):
        bw.quantile(data.u, 1, processes=1)
    with pytest.raises(bw.BadInput, match="was replaced after xarray had opened it"):
        bw.census(data.isel(time=[0]), processes=1)


def assert_new_file_is_read(path, old, new):
    """Since 2026.12, xarray itself gives `new` the cells of the old file, until both are closed."""
    if new.u[1, 7, 9] != 20:
        assert tuple(map(int, xr.__version__.split(".")[:2])) >= (2026, 12)
        with pytest.raises(bw.BadInput, match="close every Dataset of it, and open it again"):
            bw.quantile(new.u, 1, processes=1)
        assert_refused(new)
        old.close()
        new.close()
        new = xr.open_dataset(path)
    assert_right(new.u)
    assert bw.quantile(new.u, 1, processes=1) == 20


@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("chunks", [None, {}])
@pytest.mark.parametrize("how", ["open", "closed", "opened again", "zarr"])
def test_a_file_whose_header_was_replaced_is_refused(change, chunks, how):
    before, data_after, after = CHANGES[change]
    path = "flow.zarr" if how == "zarr" else "flow.nc"
    write(flow(), path, before)
    data = xr.open_dataset(path, chunks=chunks)
    if how != "open":
        data.close()  # as xarray does by itself with all but 128 files
    write(data_after(), path if how == "zarr" else "new.nc", after)
    if how != "zarr":
        os.replace("new.nc", path)
    if how == "opened again":
        data.u[0, 0, 0].compute()
    assert_refused(data)


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf", "scipy"])
@pytest.mark.parametrize("is_new_one_open", [False, True])
def test_an_open_file_that_was_replaced_is_refused_for_one_cell(engine, is_new_one_open):
    write(flow(), "flow.nc", engine=engine)
    old = xr.open_dataset("flow.nc", engine=engine)
    assert_right(old.u[1:])
    write(with_one_other_cell(), "new.nc", engine=engine)
    os.replace("new.nc", "flow.nc")
    new = xr.open_dataset("flow.nc", engine=engine) if is_new_one_open else None
    assert_refused(old)
    if new:
        assert_new_file_is_read("flow.nc", old, new)


@pytest.mark.parametrize("how", ["moved aside", "overwritten", "linked"])
def test_other_ways_to_replace_a_file(how):
    compressed = PACKED | dict(zlib=True)
    write(flow(), "old.nc", compressed)
    write(flow(seed=1), "new.nc", compressed)
    (os.symlink if how == "linked" else os.rename)("old.nc", "flow.nc")
    old = xr.open_dataset("flow.nc")
    old.u[0, 15].compute()
    if how != "overwritten":
        os.rename("flow.nc", "aside.nc")
    (os.symlink if how == "linked" else shutil.copyfile)("new.nc", "flow.nc")
    with xr.open_dataset("new.nc" if how == "overwritten" else "flow.nc"):
        assert_refused(old)


def test_what_only_looks_like_a_replacement_is_accepted():
    write(flow(), "flow.nc")
    raw = xr.open_dataset("flow.nc", decode_cf=False)
    assert_right(raw.u[1:])
    assert_right(raw.u.chunk() * 2)
    raw["u"].attrs["scale_factor"] = -1.0
    assert_right(xr.decode_cf(raw).u)
    to_be_written = xr.open_dataset("flow.nc").u
    to_be_written.encoding.update(scale_factor=0.5)
    assert_right(to_be_written)
    write(flow(), "flow.zarr")
    first = xr.open_zarr("flow.zarr").u
    flow().to_zarr("flow.zarr", append_dim="time")
    assert_right(first)


def test_an_array_that_is_persisted_in_this_process_is_read():
    write(flow(), "flow.nc")
    u = xr.open_dataset("flow.nc", chunks={"time": 1}).u
    assert_right(u.persist() - u.max("time").persist())


def test_one_that_is_persisted_on_a_cluster_of_dask_is_refused(script):
    write(flow(), "flow.nc")
    done = subprocess.run([sys.executable, script("""
        import distributed
        import xarray as xr

        import blockwork as bw

        with distributed.Client(processes=False, dashboard_address=None):
            bw.reduce(2 * xr.open_dataset("flow.nc", chunks={"time": 1}).u.persist(), "max")
    """)], capture_output=True, text=True, timeout=300)
    assert done.returncode == 2 and "use the array from before .persist()" in done.stderr, done.stderr


@pytest.mark.parametrize("is_link", [False, True])
def test_one_cell_is_enough_if_the_old_file_is_still_open_under_another_name(is_link):
    for folder, data in ("old", flow()), ("new", with_one_other_cell()):
        os.mkdir(folder)
        write(data, f"{folder}/flow.nc")
    put = os.symlink if is_link else os.rename
    put("old", "run")
    old = xr.open_dataset("run/flow.nc")
    os.rename("run", "aside")
    put("new", "run")
    with xr.open_dataset("run/flow.nc") as new:
        assert_refused(old)
        assert_new_file_is_read("run/flow.nc", old, new)


def test_attributes_that_the_script_corrects_are_no_sign_that_an_old_file_was_replaced(monkeypatch):
    write(flow(), "flow.nc")
    monkeypatch.setattr(_age, "_start_of_process", lambda: float("inf"))
    raw = xr.open_dataset("flow.nc", decode_cf=False, chunks={})
    raw["u"].attrs["scale_factor"] = -1.0
    assert_right(raw.u)
    assert_right(xr.decode_cf(raw).u)
