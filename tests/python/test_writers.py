"""However a common tool stores one ocean, the census gives the catalog of the values that the tool reads back."""

import re
import shutil

import numpy as np
import pandas as pd
import pytest

import blockwork as bw
from writers import DIMS, LAND, WAYS, ocean, saved

pytestmark = pytest.mark.filterwarnings("ignore")
_catalogs = {}  # by the values, which most ways leave as they are


def census(path):
    return bw.census(path, threshold=-2e-11, processes=1).drop(columns="time", errors="ignore")


def catalog_of(u, v):
    if (key := u.tobytes() + v.tobytes()) not in _catalogs:
        _catalogs[key] = census(saved(ocean().assign(u=(DIMS, u), v=(DIMS, v)), "clean.nc", np.nan))
    return _catalogs[key]


@pytest.mark.parametrize("name", WAYS)
def test_a_file_gives_the_catalog_of_what_its_writer_reads_back(name, tmp_path, monkeypatch):
    if (tool := name.split()[0]).islower() and tool not in ("xarray", "zarr") and not shutil.which(tool):
        pytest.skip(f"{tool} is not installed")
    monkeypatch.chdir(tmp_path)
    way = WAYS[name]
    path = way.write()
    if way.refusal:
        with pytest.raises(bw.BadInput) as refusal:
            census(path)
        assert re.search(way.refusal, str(refusal.value))
        path = way.remedy(path)
    u, v = (one.astype("f4") for one in way.read_back(path))
    assert (np.isnan(u) == LAND).all()
    np.testing.assert_allclose(bw.open(path, "u").values, u, rtol=0, atol=1e-6)
    expected = catalog_of(u, v)
    assert (len(expected), expected.track.nunique()) == (10, 4)  # two eddies, whose tracks end at the gap in time
    pd.testing.assert_frame_equal(census(path), expected, rtol=1e-5)
