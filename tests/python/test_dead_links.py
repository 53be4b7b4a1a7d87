"""A link that leads nowhere, as into an archive that is not mounted, stands for input that cannot be read."""

import pytest
import xarray as xr

import blockwork as bw


@pytest.mark.parametrize("version, part", [(3, "depth"), (3, "depth/zarr.json"), (2, "depth"), (2, "depth/.zarray"),
                                           (2, "u/.zattrs")])
def test_an_array_behind_one_is_not_taken_for_absent(tmp_path, version, part):
    store = tmp_path / "ocean.zarr"
    xr.DataArray([1., 2], {"depth": [5, 33]}, name="u").to_zarr(store, consolidated=False, zarr_format=version)
    (store / part).rename(tmp_path / "unmounted")
    (store / part).symlink_to(tmp_path / "archive")
    with pytest.raises(bw.BadInput, match=part):
        bw.open(store)
    (tmp_path / "unmounted").rename(tmp_path / "archive")
    assert list(bw.open(store, "depth").values) == [5, 33]
