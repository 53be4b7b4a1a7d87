"""Finds marine heatwaves and follows them from day to day. It draws marine_heatwaves.png.

A heatwave is a connected patch of sea that is warmer than the 90th percentile of its place and month.
The temperatures are made up, so that the example needs no file: open your own with xr.open_mfdataset.
"""
import matplotlib.pyplot as plt
import numpy as np
import pandas as pd
import xarray as xr
from scipy import ndimage

import blockwork as bw

time, lat, lon = pd.date_range("2020-01-01", "2023-12-31"), np.arange(-59.0, 60, 2), np.arange(1.0, 360, 2)
noise = np.random.default_rng(1).standard_normal((len(time), len(lat), len(lon)), "f4")
noise = ndimage.gaussian_filter(noise, (5, 3, 4), mode="wrap")
sst = xr.DataArray([np.roll(day, t // 2, 1) for t, day in enumerate(noise / noise.std())],
                   dict(time=time, lat=lat, lon=lon))
sst = sst + 28 * np.cos(np.radians(sst.lat)) + sst.lat / 15 * np.sin(sst.time.dt.dayofyear / 58.1 - 2.2)
sst = sst.where(np.hypot(sst.lat - 15, (sst.lon - 100) / 2) > 22)  # a continent

# The analysis.
excess = sst.groupby("time.month") - sst.groupby("time.month").reduce(np.quantile, q=0.9)
area = (2 * 111.2) ** 2 * np.cos(np.radians(sst.lat))  # of a cell, in square kilometres
angle = np.radians(sst.lon)
waves = bw.label(excess, above=0, periodic="lon", min_cells=10, track="time", measure={
    "area": area, "lat": area * sst.lat, "east": area * np.sin(angle), "north": area * np.cos(angle)})
waves["lat"] = waves.lat_sum / waves.area_sum
waves["lon"] = np.degrees(np.arctan2(waves.east_sum, waves.north_sum)) % 360  # a mean across the seam
events = waves.groupby("track").agg(days=("id", "size"), peak=("max", "max"), area=("area_sum", "max"))
print(events.nlargest(3, "days"))

# SciPy knows no seams, so it is given the globe three times over, and the middle one counts.
expected = []
for warm in excess.values > 0:
    pieces = ndimage.label(np.tile(warm, 3))[0]
    first_columns = np.array([0] + [box[1].start for box in ndimage.find_objects(pieces)])
    sizes = np.bincount(pieces.ravel())[first_columns // len(lon) == 1]
    expected.append(sorted(sizes[sizes >= 10]))
found = waves.groupby("first_time").cells.agg(sorted)
assert [found.get(day, []) for day in range(len(time))] == expected
assert (waves.groupby("track").first_time.diff().dropna() == 1).all() and events.days.max() > 20

figure, axes = plt.subplots(figsize=(7.2, 2.8), layout="constrained")
axes.pcolormesh(lon, lat, sst[0].isnull(), cmap="Greys", vmax=4)
longest = waves[waves.track.isin(events.nlargest(12, "days").index)]
for _, track in longest.groupby("track"):
    axes.plot(track.lon.mask(track.lon.diff().abs() > 180), track.lat, color="0.5", linewidth=0.5)
dots = axes.scatter(longest.lon, longest.lat, longest.area_sum / 5e5, longest["max"], cmap="YlOrRd", zorder=2)
figure.colorbar(dots, label="peak above the threshold (K)")
axes.set(title="The 12 longest heatwaves, day by day", xlabel="longitude", ylabel="latitude")
figure.savefig("marine_heatwaves.png", dpi=80)
