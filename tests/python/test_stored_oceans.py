"""However one ocean is stored, the census, `label` and `advect` find what its formulas say.

To try more ways than CI does: BLOCKWORK_SEEDS=0:1000 pytest -n 8 tests/python/test_stored_oceans.py
"""

import os
import re
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import blockwork as bw
from stored_oceans import DATASETS, SPEEDS, StoredOcean

sys.path.append(str(Path(__file__).resolve().parents[2] / "reference"))
import census_grids  # noqa: E402

SEEDS = range(*map(int, os.environ.get("BLOCKWORK_SEEDS", "0:40").split(":")))
FEWER_SEEDS = SEEDS if "BLOCKWORK_SEEDS" in os.environ else SEEDS[:20]


def census_with_remedies(stored, source, folder):
    """Each refusal must name an option that this way of storing calls for."""
    options, remedies = {}, dict(stored.remedies)
    while True:
        try:
            return bw.census(source, processes=1, dir=folder / f"job{len(options)}", output=folder / "catalog.csv",
                             **options), options
        except bw.BadInput as refusal:
            named = [name for name in remedies if re.search(rf"--{name}\b|\b{name}=", str(refusal))]
            assert named, f"refused with {options}: {refusal}"
            options |= remedies.pop(named[0])


def check_eddy(row, eddy, stored):
    """Smoothing and finite differences make an eddy of five cells in radius wider and weaker."""
    ocean = stored.ocean
    assert row.rotation == eddy.rotation
    place = ocean.place_of(row.x * stored.metres, row.y * stored.metres)
    assert np.linalg.norm(place - eddy.place) < 0.1 * ocean.radius
    assert row.area == pytest.approx(eddy.area, rel=0.2)
    assert 0.7 < row.min_w / eddy.min_w < 1
    if ocean.kind != "plane":
        assert row.polarity == ("cyclonic" if eddy.rotation * ocean.lat > 0 else "anticyclonic")
    if stored.depth != "none":
        assert row.depth * stored.metres_of_depth == pytest.approx(eddy.depth, rel=0.06)
        ends = sorted(end * stored.metres_of_depth for end in (row.top, row.bottom))
        assert ends == pytest.approx([eddy.top, eddy.bottom])
    if stored.time not in ("none", "unmarked"):
        assert pd.Timestamp(row.date) == pd.Timestamp("2000-01-01") + pd.Timedelta(days=ocean.days[eddy.snapshot])


@pytest.mark.parametrize("seed", SEEDS)
def test_the_census_finds_the_vortices(seed, tmp_path, monkeypatch):
    stored = StoredOcean(seed)
    ocean = stored.ocean
    source = stored.decoded() if stored.container == "Dataset" else stored.write(tmp_path)
    print(stored)
    source = xr.open_dataset(*source) if "opened" in stored.container else source
    catalog, options = census_with_remedies(stored, source, tmp_path)
    expected = list(ocean.eddies(is_turned=stored.ways.get("components") == "grid"))
    assert len(catalog) == len(expected)
    tracks = {}
    for eddy in expected:
        rows = catalog[catalog.snapshot == eddy.snapshot]
        places = ocean.place_of(rows.x * stored.metres, rows.y * stored.metres)
        row = rows.iloc[np.linalg.norm(places - eddy.place, axis=1).argmin()]
        check_eddy(row, eddy, stored)
        assert row.track == tracks.setdefault((eddy.vortex, ocean.days[eddy.snapshot] > 30), row.id)
    if stored.container.startswith("NETCDF"):  # the reference is held to the census here, and is not the oracle
        monkeypatch.setattr(sys, "argv", ["census_grids.py", *map(str, source), f"--check={tmp_path}/catalog.csv",
                                          *(f"--{name.replace('_', '-')}={value}".removesuffix("=True")
                                            for name, value in options.items())])
        census_grids.main()


@pytest.mark.parametrize("seed", FEWER_SEEDS)
def test_label_finds_the_cores(seed, tmp_path):
    stored = StoredOcean(seed)
    ocean = stored.ocean
    if stored.has_maps and stored.overlap:
        stored.data = stored.data.isel({stored.dims["x"]: slice(-stored.overlap)})  # it looks at no maps
    cores = stored.decoded().core if stored.container in DATASETS else bw.open(stored.write(tmp_path), "core")
    print(stored)
    options = dict(above=0.5, track=stored.dims.get("time"), periodic=stored.dims["x"] if ocean.kind == "globe" else (),
                   processes=1, dir=tmp_path / "job")
    if stored.overlap and not stored.has_maps:
        count = int(ocean.is_stored.sum())
        with pytest.raises(bw.BadInput, match=re.escape(f".isel({stored.dims['x']}=slice(0, {count}))")):
            bw.label(cores, **options)
        cores = cores.isel(**{stored.dims["x"]: slice(0, count)})
    regions = bw.label(cores, **options)
    assert sorted(regions.cells) == sorted(((ocean.okubo_weiss(vortex, snapshot) < 0) & ocean.is_stored).sum()
                                           for vortex in ocean.vortices for snapshot in range(len(ocean.days)))
    if "time" in stored.dims:
        assert regions.track.nunique() == len(ocean.vortices) * (2 if len(ocean.days) > 1 else 1)


@pytest.mark.parametrize("seed", FEWER_SEEDS)
def test_particles_circle_the_vortices(seed, tmp_path):
    stored = next(one for one in map(StoredOcean, range(seed * 100, seed * 100 + 100)) if not one.has_maps)
    ocean = stored.ocean
    print(stored)
    top = -1 if stored.ways.get("levels from the bottom") else 0
    data = stored.decoded().isel({stored.dims.get("time", "none"): 0, stored.dims.get("depth", "none"): top},
                                 missing_dims="ignore")
    for name in stored.names * (ocean.kind == "plane"):  # where it converts nothing, and refuses other units
        in_units_of_x = data[name] * SPEEDS[stored.ways["units"]] / stored.metres
        data[name] = in_units_of_x.assign_attrs(data[name].attrs, units=stored.ways["units of x"] + "/s")
        if standard_name := data[name].attrs.get("standard_name"):  # the east of a plane is refused
            data[name].attrs["standard_name"] = standard_name.replace("eastward", "x").replace("northward", "y")
    duration = 86400 * (10 if ocean.kind == "globe" else 4)
    x, y, ends = map(np.array, zip(*ocean.orbits(duration)))
    if (west := stored.ways.get("west")) is not None:  # as the file counts them
        x = x % 360 if stored.ways.get("rolled with its coordinate") else (x - west) % 360 + west
    found = bw.advect(*(data[name] for name in stored.names), x=x / stored.metres, y=y / stored.metres,
                      step=duration / 20, duration=duration, processes=1, dir=tmp_path / "job",
                      periodic=stored.dims["x"] if ocean.kind == "globe" else ())
    places = ocean.place_of(found.x.values * stored.metres, found.y.values * stored.metres)
    errors = np.linalg.norm(places - ends, axis=1)
    assert (errors < 0.15 * ocean.radius).all(), errors / ocean.radius
