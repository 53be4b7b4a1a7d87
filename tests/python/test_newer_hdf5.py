"""A file that this build's HDF5 is too old for is not called damaged, and a Dataset of it is read through xarray."""

import h5py
import numpy as np
import pytest
import xarray as xr
from harness import blockwork

import blockwork as bw


@pytest.mark.parametrize("version, compression", [("v112", None), ("v114", "gzip"), ("latest", "gzip")])
def test_a_newer_format_is_read_or_named(tmp_path, monkeypatch, version, compression):
    monkeypatch.chdir(tmp_path)
    assert blockwork("synth 2,1,64,128 -o made.nc").returncode == 0
    sea = xr.load_dataset("made.nc", decode_times=False).drop_encoding()
    sea.to_netcdf("old.nc")
    with h5py.File("new.nc", "w", libver=version) as file:
        for name in [*sea.coords, *sea.data_vars]:
            stored = file.create_dataset(name, data=sea[name].values, compression=compression)
            stored.attrs.update(sea[name].attrs)
            if name in sea.dims:
                stored.make_scale(name)
            else:
                for axis, dimension in zip(stored.dims, sea[name].dims):
                    axis.attach_scale(file[dimension])
    expected = bw.census("old.nc", processes=1)
    assert len(expected) > 0
    try:
        np.testing.assert_array_equal(bw.census("new.nc", processes=1).x, expected.x)
    except bw.BadInput as error:
        assert "format of HDF5" in str(error) and "damaged" not in str(error)
    with xr.open_dataset("new.nc", engine="h5netcdf") as opened:
        np.testing.assert_array_equal(bw.census(opened, processes=1).x, expected.x)
        np.testing.assert_array_equal(bw.reduce(opened.u, "max", "time", processes=1), sea.u.max("time"))
