"""Finds eddies by the persistence of sea-surface height. It draws eddies_by_persistence.png.

An anticyclone is a hill in the sea surface, and its persistence is its height above the outermost
closed contour that it has to itself. Noise makes thousands of maxima, but none of them persists.
The heights are made up, so that the example needs no file: try xr.open_dataset(...).adt[0] instead.
"""
import matplotlib.pyplot as plt
import numpy as np
import xarray as xr

import blockwork as bw

random = np.random.default_rng(3)
lat, lon = (xr.DataArray(cells, {name: cells}) for name, cells in
            [("lat", np.arange(-30, 30, 0.25)), ("lon", np.arange(0, 360, 0.25))])
planted = np.array([(y + random.uniform(-3, 3), x + random.uniform(-3, 3), random.uniform(0.2, 0.5))
                    for y in (-20, 0, 20) for x in range(0, 360, 20)])
ssh = sum(height * np.exp(-((lat - y) ** 2 + ((lon - x + 180) % 360 - 180) ** 2) / 8) for y, x, height in planted)
ssh = ssh + 0.005 * random.standard_normal(ssh.shape)

# The analysis. The highest maximum never dies, so its persistence is infinite.
peaks = bw.persistence(ssh, of="maxima", periodic="lon")
eddies = peaks[peaks.birth - peaks.death > 0.1]
rows, columns = np.unravel_index(eddies.id, ssh.shape)
print(f"{len(eddies)} of {len(peaks)} maxima stand more than 10 cm above their surroundings")

distances = np.hypot(lat.values[rows] - planted[:, [0]], (lon.values[columns] - planted[:, [1]] + 180) % 360 - 180)
assert len(eddies) == len(planted) and (distances.min(1) < 1).all()

figure, (left, right) = plt.subplots(1, 2, figsize=(8, 2.4), width_ratios=[3, 1], layout="constrained")
ssh.plot(ax=left, cmap="Blues", vmin=0, cbar_kwargs={"label": "height (m)"})
left.plot(lon[columns], lat[rows], "r+", markersize=4)
right.plot(peaks.death, peaks.birth, "k.", eddies.death, eddies.birth, "r.", markersize=2)
right.set(xlabel="death (m)", ylabel="birth (m)")
figure.savefig("eddies_by_persistence.png", dpi=80)
