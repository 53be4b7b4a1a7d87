"""bw.compute(append_dim=) replaces a record that may be the only copy, so no earlier value may change or vanish."""

import signal
import sys

import blockwork as bw
import numpy as np
import pytest
import xarray as xr
from test_several_jobs import BLOCKWORK

OUTPUTS = "out.zarr", "out.nc"


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def record(start="2001", **dates):
    return xr.DataArray(np.random.default_rng(0).normal(15, 5, (12, 40)), name="sst", coords=dict(
        time=xr.date_range(start, periods=12, freq="7min", **dates), lat=np.arange(40) / 10))


def append(part, output="out.nc", **arguments):
    return bw.compute(part, output, append_dim="time", processes=1, **arguments)


def stored(output="out.nc", **decoding):
    return xr.load_dataset(output, **decoding).sst


@pytest.mark.parametrize("field, encoding", [
    (record(use_cftime=True), None),
    (record("1500", unit="s"), None),
    (record().rename(time="date").swap_dims(date="time"), None),
    (record().where(lambda sst: sst > 12, -999).assign_attrs(missing_value=-999.), None),
    (record(), dict(sst=dict(dtype="i4", scale_factor=np.float32(1e-7), _FillValue=-1))),
    ((record().astype(int) + 2**60).assign_attrs(_FillValue=-1), None),
    (record(), dict(time=dict(units="days since 1990-01-01", dtype="f8"), lat=dict(dtype="f4")))],
    ids=["cftime", "seconds", "no index", "not decoded", "float32 scale", "large integers", "rounded labels"])
def test_parts_make_the_file_that_the_whole_would_although_one_is_given_again(field, encoding):
    for part in field[:7], field[7:], field[10:11]:
        append(part, encoding=encoding, exist_ok=True)
    bw.compute(field, "whole.nc", encoding=encoding, processes=1)
    xr.testing.assert_identical(stored(decode_cf=False), stored("whole.nc", decode_cf=False))


def test_what_would_change_the_earlier_values_is_refused():
    append(earlier := record())
    later = record("2002")
    for part, encoding, message in [(record("2002", calendar="noleap"), None, "noleap calendar"),
                                    (later.assign_coords(time=list("abcdefghijkl")), None, "the new one text"),
                                    (later, dict(dtype="f4"), "has the dtype float64"),
                                    (later, dict(scale_factor=0.5), "has the scale_factor None"),
                                    (later.drop_vars("time"), None, "time has no coordinate")]:
        with pytest.raises(bw.BadInput, match=message):
            append(part, encoding=encoding)
    xr.testing.assert_equal(stored(), earlier)


@pytest.mark.parametrize("output", OUTPUTS)
def test_a_record_that_another_job_has_begun_meanwhile_is_not_replaced(monkeypatch, output):
    def after_the_other(job, *arguments):
        monkeypatch.setattr(bw.Job, "run", run)
        append(record(), output)
        return run(job, *arguments)

    run = bw.Job.run
    monkeypatch.setattr(bw.Job, "run", after_the_other)
    with pytest.raises(bw.JobFailed, match="another job or program has changed it"):
        append(record("2002"), output)
    xr.testing.assert_equal(stored(output), record())


@pytest.mark.parametrize("output", OUTPUTS)
def test_a_record_that_a_dead_job_had_set_aside_is_not_begun_anew(jobs, script, output):
    append(record()[:7], output)
    record()[7:].to_netcdf("new.nc")
    path = script(f"""
        import blockwork as bw, xarray as xr
        bw.compute(xr.load_dataarray("new.nc"), "{output}", append_dim="time", processes=1)
    """)
    killed = jobs.spawn(["env", f"LD_PRELOAD={BLOCKWORK.parent / 'libdraft_faults.so'}", "DRAFT_NO_EXCHANGE=1",
                         "DRAFT_DIE_IF_VACANT=1", sys.executable, path], jobs.folder / "job", cwd=path.parent)
    assert killed.wait() == -signal.SIGKILL
    xr.testing.assert_equal(append(record()[7:], output), record())


@pytest.mark.parametrize("output", OUTPUTS)
def test_in_a_bucket(s3, output):
    for first, end in (0, 7), (7, None), (7, None), (0, 7):
        xr.testing.assert_equal(append(record()[first:end], f"s3://bucket/{output}", exist_ok=True), record()[:end])
    assert np.array_equal(bw.open(f"s3://bucket/{output}")["sst"][:], record())


@pytest.mark.parametrize("dtype, attrs", [("f8", {}), ("u8", {}), ("f4", {"_FillValue": -2**63})])
def test_a_part_of_another_type_does_not_round_large_integers(tmp_path, dtype, attrs):
    def append(part, name):
        return bw.compute(part.assign_attrs(attrs), tmp_path / name, append_dim="time", processes=1)

    ids = xr.DataArray([2**60 + 1, 2, 3], {"time": range(3)}, name="id")
    append(ids[:1], "large.nc")
    with pytest.raises(bw.BadInput, match=r"astype\('int64'\)"):
        append(ids[1:].astype(dtype), "large.nc")
    append(ids[1:], "large.nc")
    assert xr.load_dataset(tmp_path / "large.nc", mask_and_scale=False).id.values.tolist() == ids.values.tolist()
    append(ids[1:2], "small.nc")
    assert append(ids[2:].astype(dtype), "small.nc").values.tolist() == [2, 3]


def test_nor_does_one_of_narrower_integers_beside_a_fill_value():
    ids = xr.DataArray([2**60 + 1, 2], {"time": range(2)}, name="sst")
    for part in ids[:1], ids[1:].astype("i4"):
        append(part if part.dtype == "i4" else part.assign_attrs(_FillValue=-2**63))
    assert stored(mask_and_scale=False).values.tolist() == ids.values.tolist()


def test_an_append_returns_the_same_record_in_a_resume(jobs, script):
    path = script("""
        import os, blockwork as bw, xarray as xr
        sst = xr.DataArray([1., 2], {"time": [0, 1]}, name="sst")
        print(float(bw.compute(sst[:1], "out.nc", append_dim="time").mean()))
        bw.compute(sst[1:], "out.nc", append_dim="time")
        assert os.path.exists("mended")
    """)
    failed = jobs.spawn([sys.executable, path, "--processes", "1", "--dir", "job"], jobs.folder / "job")
    assert failed.wait() == 1 and len(stored()) == 2, failed.stderr
    (jobs.folder / "mended").touch()
    resumed = jobs.spawn([BLOCKWORK, "resume", "job", "--exist-ok"], failed.dir)
    assert resumed.wait() == 0 and resumed.stdout == failed.stdout == "1.0\n", resumed.stderr
