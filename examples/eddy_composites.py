"""Averages the temperature inside all of the census's eddies, by polarity. It draws eddy_composites.png.

The census writes the id of each cell's eddy. A job of our own then puts each such cell in a bin, by its
offset from the eddy's centre in radii. The ocean is made up, of vortices that stir a front.
"""
import matplotlib.pyplot as plt
import numpy as np
import xarray as xr

import blockwork as bw

random = np.random.default_rng(3)
y, x = np.ogrid[:2000:5.0, :3000:5.0]  # km
height = np.zeros((6, y.size, x.size))
for snapshot in height:
    for north, east in 100 + 200 * np.argwhere(np.ones((10, 15))) + random.uniform(-30, 30, (150, 2)):
        sign, size = random.choice([-1, 1]), random.uniform(25, 45)
        snapshot += sign * np.exp(-((x - east) / size) ** 2) * np.exp(-((y - north) / size) ** 2)
v, u = np.gradient(height, axis=2), -np.gradient(height, axis=1)
dims = "time", "y", "x"
ocean = xr.Dataset({"u": (dims, u), "v": (dims, v), "sst": (dims, height - 4 * v + random.normal(0, 0.3, u.shape))}, {
    "time": ("time", np.arange(6), {"units": "days since 2020-01-01"}),
    "y": ("y", y.ravel(), {"units": "km"}), "x": ("x", x.ravel(), {"units": "km"})})

# The analysis. On a cluster, the labels need a folder that every machine can read.
EDGES = np.linspace(-1.1, 1.1, 12)
eddies = bw.census(ocean[["u", "v"]], labels="labels.zarr").set_index("id")
ids = bw.open_labels("labels.zarr", like=ocean)


def binned(ids, sst, y, x):
    """The sum and the count of the temperatures in each bin, for each rotation."""
    _, rows, columns = inside = np.nonzero(ids >= 0)
    eddy = eddies.loc[ids[inside]]
    radius = eddy.radius / 1000
    places = [eddy.rotation, (y[rows] - eddy.y) / radius, (x[columns] - eddy.x) / radius]
    return np.stack([np.histogramdd(places, [[-2, 0, 2], EDGES, EDGES], weights=weights)[0]
                     for weights in (sst[inside], None)])


def binned_in(block):
    _, rows, columns = block.bounds
    return binned(block.read(ids), block.read(ocean.sst), ocean.y.values[rows], ocean.x.values[columns])


job = bw.Job.like(ocean.sst, blocks={"time": 3, "y": 2, "x": 3})
job.name("eddy composites")
job.load(binned_in, rereadable=[ids, ocean.sst])
totals = job.merge(lambda bins: bins, np.add)
sums, counts = job.run().get(totals)
composites = sums / np.where(counts > 50, counts, np.nan)
print(f"{len(eddies)} eddies with {counts.sum():.0f} cells")

np.testing.assert_allclose([sums, counts], binned(ids.values, ocean.sst.values, ocean.y.values, ocean.x.values))
np.testing.assert_allclose(composites[:, 5, 5], [1, -1], atol=0.1)  # the heights that were put in

figure, panels = plt.subplots(1, 2, figsize=(6.4, 2.9), layout="constrained", sharey=True)
for axes, composite, title in zip(panels, composites, ["clockwise", "anticlockwise"]):
    image = axes.pcolormesh(EDGES, EDGES, composite, cmap="RdBu_r", vmin=-1.2, vmax=1.2)
    axes.set(title=title, xlabel="radii to the east", aspect=1)
panels[0].set_ylabel("radii to the north")
figure.colorbar(image, label="temperature anomaly (K)")
figure.savefig("eddy_composites.png", dpi=80)
