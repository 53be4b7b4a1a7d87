"""Runs eddy_atlas/paper.py on two months of a made-up ocean, checks its results, and draws eddy_atlas.png.

Vortices drift west at 8 cm/s, and the anticyclones are warm. One pair merges and another splits. On the 20th of
January the data are missing, so every track that is alive then must be joined across that day.
"""
import os
import runpy
import subprocess
import sys
from collections import Counter

import matplotlib.pyplot as plt
import numpy as np
import xarray as xr

PAPER = os.path.join(os.path.dirname(__file__), "eddy_atlas", "paper.py")
SPEED = 0.08  # m/s
random = np.random.default_rng(1)
day, lat, lon = np.ix_(np.arange(59.0), np.arange(20, 40, 0.125), np.arange(140, 170, 0.125))
births, deaths = random.integers(0, 18, 22), random.integers(22, 59, 22)


def vortex(place: int, km_to_the_east: np.ndarray | float = 0) -> np.ndarray:
    north, east = 22.5 + 5 * (place // 6), 146 + 4.4 * (place % 6)
    km = 111.2 * (lon - east) * np.cos(np.radians(north)) + 86.4 * SPEED * day - km_to_the_east
    return np.exp(-(km / 60) ** 2) * np.exp(-(111.2 * (lat - north) / 60) ** 2)


if not os.path.exists("ocean_02.nc"):  # a script that is resumed must find its input as it was
    height = sum((-1) ** i * vortex(i) * (births[i] <= day) * (day <= deaths[i]) for i in range(22))
    for place, sign, apart in (22, 1, 1.3 * day), (23, -1, 1.3 * (58 - day)):
        height += sign * 0.7 * (vortex(place, apart) + vortex(place, -apart))
    dims = "time", "lat", "lon"
    ocean = xr.Dataset({"u": (dims, -np.gradient(height, axis=1)), "v": (dims, np.gradient(height, axis=2)),
                        "sst": (dims, 20 + height + random.normal(0, 0.3, height.shape))},
                       {"time": xr.date_range("2021-01-01", periods=59),
                        "lat": ("lat", lat.ravel(), {"units": "degrees_north"}),
                        "lon": ("lon", lon.ravel(), {"units": "degrees_east"})}).astype("f4")
    ocean.u[19] = np.nan
    ocean.sel(time="2021-01").to_netcdf("ocean_01.nc")
    subprocess.run([sys.executable, PAPER, "--processes", "2"], check=True)  # the first draft, a month ago
    ocean.sel(time="2021-02").to_netcdf("ocean_02.nc")

paper = runpy.run_path(PAPER)
tracks, composites, frequency = paper["tracks"], paper["composites"], paper["frequency"].squeeze()
lifetimes = paper["lifetimes"].values / np.timedelta64(1, "D")
print(f"{len(lifetimes)} tracks, {len(paper['splits'])} split and {len(paper['merges'])} merge")

assert Counter(lifetimes) >= Counter(deaths - births)
assert len(paper["splits"]) == len(paper["merges"]) == 1
np.testing.assert_allclose(paper["speeds"].median(), SPEED, rtol=0.05)
ids, sst = xr.open_zarr("labels.zarr").eddy.squeeze(), xr.open_mfdataset("ocean_*.nc").sst
means = sst.to_series().groupby(ids.values.ravel()).mean()[tracks.id.values]
np.testing.assert_allclose(paper["temperature"], means.groupby(tracks.polarity.values).mean(), atol=1e-3)
np.testing.assert_allclose(composites.sel(north=0, east=0), [20.85, 19.15], atol=0.15)  # peaks of 0.7 to 1
np.testing.assert_allclose(composites.sel(north=3, east=3), 20, atol=0.05)
np.testing.assert_allclose(frequency.sum() * 59, tracks.cells.sum())

figure, panels = plt.subplot_mosaic("mmla\nmmlc", figsize=(9, 3.2), layout="constrained")
image = panels["m"].pcolormesh(frequency.x, frequency.y, frequency, cmap="Greys")
figure.colorbar(image, label="share of days in an eddy")
for _, track in tracks.drop_dims("trajectory").groupby("track"):
    panels["m"].plot(track.x, track.y, color="C0" if track.polarity[0] > 0 else "C3", linewidth=1)
panels["l"].hist(lifetimes, color="grey")
panels["l"].set_xlabel("lifetime (days)")
for key, polarity, title in ("a", -1, "anticyclones"), ("c", 1, "cyclones"):
    composite = composites.sel(polarity=polarity).transpose("north", "east")
    panels[key].pcolormesh(composite.east, composite.north, composite, cmap="RdBu_r", vmin=19, vmax=21)
    panels[key].set(title=title, aspect=1)
figure.savefig("eddy_atlas.png", dpi=80)
