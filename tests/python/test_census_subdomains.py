"""NEMO's files of single processors."""

import numpy as np
import pytest
import xarray as xr
from harness import blockwork

ROWS, COLUMNS = 60, 80


def points(east, north):
    j, i = np.mgrid[:ROWS, :COLUMNS]
    return xr.Dataset(coords={"nav_lon": (("y", "x"), 10 + (i + east) / 4 + j / 100, {"units": "degrees_east"}),
                              "nav_lat": (("y", "x"), 30 + (j + north) / 4 + i / 100, {"units": "degrees_north"})})


@pytest.fixture
def census(tmp_path):
    """Its folder has U, V and mesh_mask, each whole and in four parts."""
    files = {"U": points(0.5, 0), "V": points(0, 0.5), "mesh_mask": points(0, 0)}
    for name, data in files.items():
        x, y = 0.8 * (data.nav_lon - 15), data.nav_lat - 35
        if name == "mesh_mask":
            data["glamt"], data["gphit"] = data.nav_lon.variable, data.nav_lat.variable
        else:
            data[f"{name.lower()}o"] = ((-y if name == "U" else x) * np.exp(-x * x - y * y)).assign_attrs(units="m/s")
        data.attrs = dict(DOMAIN_number_total=4, DOMAIN_size_global=[COLUMNS, ROWS])
        data.to_netcdf(tmp_path / f"{name}.nc")
        for number, (row, column) in enumerate(np.ndindex(2, 2)):
            part = data.isel(y=slice(30 * row, 30 * row + 30), x=slice(40 * column, 40 * column + 40))
            part = part.assign_attrs(DOMAIN_number=number, DOMAIN_size_local=[40, 30])
            part.to_netcdf(tmp_path / f"{name}_{number:04}.nc")
    return lambda patterns: blockwork("census --processes 1 -o", tmp_path / "eddies.csv",
                                      *(path for one in patterns.split() for path in sorted(tmp_path.glob(one))))


@pytest.mark.parametrize("files",
                         ["U.nc V.nc mesh_mask_*", "U.nc V.nc mesh_mask_0000.nc", "U_* V_*", "U_* V_* mesh_mask.nc"])
def test_parts_are_refused_with_nemos_own_remedy(census, files):
    done = census(files)
    assert done.returncode == 2 and "_0000.nc" in done.stderr and "rebuild_nemo" in done.stderr


@pytest.mark.parametrize("files", ["U.nc V.nc mesh_mask.nc", "*_0000.nc"])
def test_joined_files_are_read_and_so_are_those_of_one_processor(census, files):
    census(files).check_returncode()
