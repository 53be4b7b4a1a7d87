"""`compute(append_dim=)` goes on with records as the second release wrote them."""

import numpy as np
import pytest
import xarray as xr

import blockwork as bw
from blockwork._calls import _compute


@pytest.mark.parametrize("name", ["out.nc", "out.zarr"])
def test_missing_text_that_was_stored_as_nan_is_still_missing(tmp_path, monkeypatch, name):
    def append(day, station, output):
        part = xr.Dataset({"sst": (("time", "s"), [[1., 2]]), "station": ("s", np.array(["a", station], object))},
                          {"time": [day]})
        return bw.compute(part, tmp_path / output, append_dim="time", processes=1).load()

    with monkeypatch.context() as patch:  # That release recorded no fixed types.
        patch.setattr(_compute, "Computation", lambda *given, real=_compute.Computation: real(*given[:-1], None))
        append(0, "nan", name)
    assert append(1, None, name).time.size == 2
    append(0, "nan", f"new-{name}")
    with pytest.raises(bw.BadInput, match="station, which lacks time, differs"):
        append(1, None, f"new-{name}")
