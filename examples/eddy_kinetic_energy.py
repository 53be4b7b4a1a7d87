"""The mean eddy kinetic energy (EKE) of a current. It draws eddy_kinetic_energy.png.

A moving average separates the eddies from the large-scale flow, and their energy is then averaged
over time. The flow is made up, so that the example needs no file: try xr.open_mfdataset(...) instead.
"""
import os

import matplotlib.pyplot as plt
import numpy as np
import xarray as xr
from scipy import ndimage

import blockwork as bw

day, lat, lon = (xr.DataArray(cells, {name: cells}) for name, cells in
                 [("time", np.arange(40)), ("lat", np.arange(-70.0, -30, 0.5)), ("lon", np.arange(0.0, 360, 0.5))])
across = (lat + 50 - 6 * np.sin(np.radians(3 * lon))) / 5  # the distance from a meandering jet
eddies = np.exp(-across**2) * (1.2 + np.cos(np.radians(2 * lon))) * np.sin(np.radians(72 * lon) - day) * np.sin(lat)
stream = (0.1 * eddies - np.tanh(across)).transpose("time", "lat", "lon")
if not os.path.exists("currents.nc"):  # a resume must find its input as it was
    xr.Dataset({"u": -stream.differentiate("lat"), "v": stream.differentiate("lon")}).to_netcdf("currents.nc")


def eddy_energy(u, v):
    return sum((part - ndimage.uniform_filter(part, (1, 11, 11))) ** 2 for part in (u, v)) / 2


# The analysis. The filter reaches five cells to each side, and takes the water beyond the edges to be at rest.
currents = xr.open_dataset("currents.nc")
daily = bw.map_overlap(eddy_energy, currents.u, currents.v, depth={"time": 0, "lat": 5, "lon": 5}, periodic="lon",
                       fill=0, output="eke.zarr", name="eddy energy")
eke = bw.reduce(daily, "mean", "time").rename("EKE (m²/s²)")
print(f"the greatest mean EKE is {float(eke.max()):.4f} m²/s²")

# SciPy filters the whole arrays at once.
large = ndimage.uniform_filter(flow := currents.to_dataarray().values, (1, 1, 11, 11), mode=["constant"] * 3 + ["wrap"])
np.testing.assert_allclose(eke, ((flow - large) ** 2).sum(0).mean(0) / 2, atol=1e-12)

figure, axes = plt.subplots(figsize=(8, 2.2), layout="constrained")
eke.plot(ax=axes, cmap="inferno")
figure.savefig("eddy_kinetic_energy.png", dpi=80)
