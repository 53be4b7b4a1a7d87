#!/usr/bin/env python3
"""Compares the census's cores with the closed contours of py-eddy-tracker, for docs/atlas.md. It draws contours.png.

    build/venv/bin/python bench/contours.py DAY.nc Anticyclonic_20190223.nc Cyclonic_20190223.nc

py-eddy-tracker ships all three files; the first is nrt_global_allsat_phy_l4_20190223_20190226.nc. One of its eddies
counts as found if its outermost contour has a cell of a core of the same polarity within it.
"""
import sys
import tempfile

import matplotlib.pyplot as plt
import numpy as np
import pandas as pd
import xarray as xr
from matplotlib.path import Path

import blockwork as bw

COLORS = {"anticyclonic": "tab:red", "cyclonic": "tab:blue"}
BOXES = {"Gulf Stream": (30, 45, 285, 315), "north-east Pacific": (30, 45, 195, 225)}


def census(dataset, **options):
    with tempfile.TemporaryDirectory() as folder:
        cores = bw.census(dataset, u="ugos", v="vgos", labels=f"{folder}/labels.nc", processes=2, **options)
        labels = xr.load_dataset(f"{folder}/labels.nc").eddy
    adt = bw.measure(labels, {"adt": dataset.adt}, processes=2)
    return cores.assign(amplitude=adt.adt_max - adt.adt_min).set_index("id"), labels.squeeze()


def matched(contours, polarity, cores, labels):
    """For each of their eddies, the core of ours that has the most cells within it, or -1."""
    ids = labels.where(labels.isin(cores.index[cores.polarity == polarity])).values
    x, y = labels.x.values, labels.y.values
    for east, north in zip(contours.effective_contour_longitude.values, contours.effective_contour_latitude.values):
        east = np.unwrap(east, period=360)
        turned = (x - east.min()) % 360 + east.min()
        rows, columns = np.flatnonzero((north.min() <= y) & (y <= north.max())), np.flatnonzero(turned <= east.max())
        points = np.stack(np.meshgrid(turned[columns], y[rows]), -1).reshape(-1, 2)
        within = pd.Series(ids[np.ix_(rows, columns)].ravel()[Path(np.c_[east, north]).contains_points(points)]).mode()
        yield int(within[0]) if len(within) else -1


day = xr.load_dataset(sys.argv[1])
cores, labels = census(day)
theirs = dict(zip(COLORS, map(xr.load_dataset, sys.argv[2:4])))
pairs = pd.concat(pd.DataFrame({"amplitude": contours.amplitude, "radius": contours.effective_radius,
                                "core": list(matched(contours, polarity, cores, labels))})
                  for polarity, contours in theirs.items())
for least in 0, 0.02, 0.05, 0.1:
    found = pairs.core[pairs.amplitude > least] >= 0
    print(f"their eddies above {least} m,{len(found)},found,{found.sum()}")
print(f"our cores,{len(cores)},matched,{cores.index.isin(pairs.core).sum()}")
strong = pairs[(pairs.core >= 0) & (pairs.amplitude > 0.1)]
for column in "amplitude", "radius":
    ratio = np.median(cores[column][strong.core].values / strong[column])
    print(f"median of our {column} over theirs above 0.1 m,{ratio:.2f}")
for name, (south, north, west, east) in BOXES.items():
    alone = census(day.sel(latitude=slice(south, north), longitude=slice(west, east)))[0]
    within = cores.y.between(south, north) & (cores.x % 360).between(west, east)
    print(f"cores of the {name} in the global census,{within.sum()},by itself,{len(alone)}")

figure, panels = plt.subplots(1, 2, figsize=(9.6, 3.3), layout="constrained")
for axes, (name, (south, north, west, east)) in zip(panels, BOXES.items()):
    axes.pcolormesh(day.longitude, day.latitude, day.adt[0].isnull(), cmap="Greys", vmin=0, vmax=5)
    for (polarity, color), shades in zip(COLORS.items(), ["Reds", "Blues"]):
        cells = labels.isin(cores.index[cores.polarity == polarity])
        axes.pcolormesh(labels.x % 360, labels.y, cells.where(cells), cmap=shades, vmin=0, vmax=2.6)
        axes.plot(theirs[polarity].effective_contour_longitude.T, theirs[polarity].effective_contour_latitude.T,
                  color=color, linewidth=0.8)
    axes.set(title=f"The {name}", xlim=(west, east), ylim=(south, north))
figure.savefig("contours.png", dpi=80)
