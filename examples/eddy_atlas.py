"""Turns a census into an atlas: amplitudes, speeds, lifetimes across gaps, splits and merges. It draws eddy_atlas.png.

    python eddy_atlas.py [FILE ...]

The files have daily maps of `adt(time, latitude, longitude)`, as Copernicus Marine gives them. Without any, it makes up
a few eddies whose lives are known, and checks the atlas against those. docs/atlas.md explains each step.
"""
import tempfile

import matplotlib.pyplot as plt
import numpy as np
import xarray as xr
from scipy.sparse import coo_array, csgraph

import blockwork as bw

GAP = 3  # the snapshots for which an eddy may go unseen


def made_up_heights():
    """A cyclone that is missing for two days, an anticyclone that splits, and two that merge."""
    grid = xr.Dataset(coords={"time": xr.date_range("2020-01-01", periods=30), "latitude": np.arange(32, 42, 0.1),
                              "longitude": np.arange(0, 16, 0.1)})
    grid.latitude.attrs["units"], grid.longitude.attrs["units"] = "degrees_north", "degrees_east"
    day = grid.time.dt.day - 1

    def hill(north, east):
        return 0.2 * np.exp(-((grid.latitude - north) ** 2 + (grid.longitude - east + day / 20) ** 2) / 0.5)

    apart = 0.05 * day
    adt = -hill(37, 3) * ~day.isin([12, 13]) + sum(
        0.6 * hill(37 + side * apart, 8) + 0.5 * hill(37 + side * (1.6 - apart), 13) for side in (-1, 1))
    return adt.transpose("time", ...).rename("adt")


def geostrophic_speed(adt):
    metres, latitude = 111_195, np.radians(adt.latitude)  # in a degree
    slope = np.hypot(adt.differentiate("latitude"), adt.differentiate("longitude") / np.cos(latitude)) / metres
    return slope * 9.81 / abs(1.45842e-4 * np.sin(latitude))


def lives_of(eddies, links):
    """For each eddy, the id of the first of a chain in which each is the other's largest overlap."""
    best = links.sort_values(["gap", "overlap"], ascending=[True, False], kind="stable")
    best = best[~best.id.duplicated() & ~best.next.duplicated()]
    ends = eddies.index.get_indexer(best.id), eddies.index.get_indexer(best.next)
    chains = csgraph.connected_components(coo_array((best.overlap, ends), shape=[len(eddies)] * 2))[1]
    return eddies.index.to_series().groupby(chains).transform("min")


files = bw.arguments()
adt = xr.open_mfdataset(files, chunks={"latitude": -1, "longitude": -1}).adt if files else made_up_heights()

# The analysis. On a cluster, the labels need a folder that every machine can read.
folder = tempfile.TemporaryDirectory()
eddies = bw.census(files or adt.to_dataset(), ssh="adt", labels=f"{folder.name}/labels.zarr").set_index("id")
labels = xr.open_zarr(f"{folder.name}/labels.zarr").eddy

inside = bw.measure(labels, {"adt": adt, "speed": geostrophic_speed(adt)}).set_index("id")
eddies["amplitude"], eddies["speed"] = inside.adt_max - inside.adt_min, inside.speed_max

# Each rotation is linked by itself, or an eddy that only meets one of the other would not look beyond it.
by_rotation = xr.concat([labels.where(labels.isin(ids)) for ids in eddies.groupby("rotation").groups.values()], "depth")
links = bw.link(by_rotation, gap=GAP)
eddies["life"] = lives_of(eddies, links)
eddies["splits"], eddies["merged"] = (eddies.index.isin(ids[ids.duplicated()]) for ids in (links.id, links.next))

atlas = eddies.groupby("life").agg(
    polarity=("polarity", "first"), born=("date", "min"), died=("date", "max"), seen=("date", "size"),
    amplitude=("amplitude", "max"), speed=("speed", "max"), splits=("splits", "sum"), merges=("merged", "sum"))
atlas["days"] = (atlas.died - atlas.born).dt.days + 1
print(f"{len(eddies)} eddies in {eddies.track.nunique()} tracks, which make {len(atlas)} lives with "
      f"{atlas.splits.sum()} splits and {atlas.merges.sum()} merges")
print(atlas.nlargest(5, "amplitude").round({"amplitude": 3, "speed": 2}).to_string())

assert inside.cells.equals(eddies.cells)
assert lives_of(eddies, links[links.gap == 0]).equals(eddies.track)  # without gaps, it is the census's own rule
if not files:
    cyclone = atlas.loc[atlas[atlas.polarity == "cyclonic"].amplitude.idxmax()]
    assert (cyclone.days, cyclone.seen) == (30, 28) and 0.07 < cyclone.amplitude < 0.12
    assert atlas[atlas.polarity == "anticyclonic"][["splits", "merges"]].sum().tolist() == [1, 1]

figure, panels = plt.subplot_mosaic("mmm;abc", figsize=(9.6, 7), height_ratios=[3, 2], layout="constrained")
COLORS = {"cyclonic": "tab:blue", "anticyclonic": "tab:red"}
panels["m"].pcolormesh(adt.longitude, adt.latitude, adt[0].isnull(), cmap="Greys", vmin=0, vmax=5)
notable = eddies[eddies.life.isin(atlas.query("days >= 14").nlargest(100, "amplitude").index)]
for _, life in notable.groupby("life"):
    panels["m"].plot(life.x.mask(life.x.diff().abs() > 180), life.y, color=COLORS[life.polarity.iloc[0]], linewidth=1.2)
panels["m"].plot("x", "y", "kx", data=notable[notable.splits], markersize=3.5, label="split")
panels["m"].plot("x", "y", "ko", data=notable[notable.merged], markersize=3.5, fillstyle="none", label="merge")
panels["m"].set(title=f"The {notable.life.nunique()} strongest eddies that lived for two weeks or more")
for polarity, some in atlas.groupby("polarity"):
    panels["a"].plot(100 * some.amplitude, some.speed, ".", color=COLORS[polarity], markersize=2.5, label=polarity)
panels["a"].set(xlabel="greatest amplitude in the core (cm)", ylabel="greatest speed (m/s)")
for days, name in (eddies.groupby("track").size(), "the census's tracks"), (atlas.days, f"across gaps of {GAP}"):
    panels["b"].step(np.sort(days)[::-1], np.arange(len(days)) + 1, label=name)
panels["b"].set(xlabel="days", ylabel="lives at least so long", yscale="log")

# The strongest eddy that splits, and its parts.
parent = eddies.loc[eddies.amplitude.where(eddies.splits, 0).idxmax()]
near = dict(j=abs(labels.y.values - parent.y) < 1.5, i=abs(labels.x.values - parent.x) < 2)
x, y = labels.x[near["i"]], labels.y[near["j"]]
parts = eddies.loc[links.next[links.id == parent.name]]
panels["c"].contour(x, y, adt[parent.snapshot][near["j"], near["i"]], 12, colors="0.7", linewidths=0.6)
for eddy, color in [(parent, "Greys"), *((part, "Oranges") for _, part in parts.iterrows())]:
    cells = labels.isel(near | dict(time=eddy.snapshot, depth=0)) == eddy.name
    panels["c"].pcolormesh(x, y, cells.where(cells), cmap=color, vmin=0, vmax=1.6, alpha=0.6)
panels["c"].set(xlabel=f"{parent.date:%-d %B} (grey), and its parts")
for name in "mab":
    panels[name].legend()
figure.savefig("eddy_atlas.png", dpi=80)
