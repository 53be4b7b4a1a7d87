#!/usr/bin/env python3
"""The eddy census on Dask, as an analyst who cares about speed would write it.

Tasks are cut where nothing has to be swapped: one for each horizontal slice to find its cores, one
for each snapshot to label and measure them, one for each pair of snapshots to link them. Only the
cores travel between tasks. Smoothing works in place, on bands that fit the cache.
"""
import argparse
import csv
import sys
from pathlib import Path

import netCDF4
import numpy as np
from dask import delayed
from dask.distributed import Client, LocalCluster
from scipy import ndimage, sparse

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "reference"))
import census as reference  # noqa: E402

f32 = np.float32
BAND_ROWS = 16


def smooth(field, sea, passes, periodic):
    """`field` has a border of one cell. Land and the outside are NaN."""
    if periodic:
        sea[:, 0], sea[:, -1] = sea[:, -2], sea[:, 1]
    rows = field.shape[0] - 2
    result = field.copy()
    for _ in range(passes):
        if periodic:
            field[:, 0], field[:, -1] = field[:, -2], field[:, 1]
        for first in range(0, rows, BAND_ROWS):
            band = slice(first, min(first + BAND_ROWS, rows) + 2)
            f, wet = field[band], sea[band]
            c = f[1:-1, 1:-1]
            total = np.where(wet[1:-1, :-2], f[1:-1, :-2], c)
            total += np.where(wet[1:-1, 2:], f[1:-1, 2:], c)
            across = np.where(wet[:-2, 1:-1], f[:-2, 1:-1], c)
            across += np.where(wet[2:, 1:-1], f[2:, 1:-1], c)
            total += across
            total += f32(4) * c
            np.multiply(total, f32(0.125), out=result[band][1:-1, 1:-1])
        field, result = result, field
    if periodic:
        field[:, 0], field[:, -1] = field[:, -2], field[:, 1]
    return field


def find_cores(options, grid, snapshot, level):
    """The flat index, W and vorticity of each core of one slice."""
    with netCDF4.Dataset(options.file) as file:
        u, v = (np.ma.filled(file[name][snapshot, level], np.nan) for name in "uv")
    land = ~(np.isfinite(u) & np.isfinite(v))
    u[land] = v[land] = np.nan
    sea = np.pad(~land, 1)
    u, v = (smooth(np.pad(f, 1, constant_values=np.nan), sea, options.smooth, grid.periodic) for f in (u, v))

    def gradient(f):
        return ((f[1:-1, 2:] - f[1:-1, :-2]) * grid.ax) * grid.cy, (f[2:, 1:-1] - f[:-2, 1:-1]) * grid.ay

    (ux, uy), (vx, vy) = gradient(u), gradient(v)
    sn, ss, vort = ux - vy, vx + uy, vx - uy
    w = (sn * sn + ss * ss) - vort * vort
    w[land] = np.nan
    defined = w[~np.isnan(w)]
    index = np.flatnonzero(w < f32(-options.sigma * defined.std(dtype=float) if defined.size else 0))
    return index + level * w.size, w.flat[index], vort.flat[index]


def find_eddies(options, grid, snapshot, slices):
    """The table of one snapshot's eddies, and the index and eddy of each of their cells."""
    index, w, vort = (np.concatenate(column) for column in zip(*slices))
    which, count = np.empty(len(index), np.int64), 0
    for sign in (vort > 0, vort < 0):
        mask = np.zeros(grid.shape, bool)
        mask.flat[index[sign]] = True
        labels, found = ndimage.label(mask)
        joined = np.arange(found + 1)
        if grid.periodic:
            left, right = labels[..., 0], labels[..., -1]
            both = (left > 0) & (right > 0)
            seam = sparse.coo_matrix((np.ones(both.sum()), (left[both], right[both])), shape=(found + 1,) * 2)
            joined = sparse.csgraph.connected_components(seam, directed=False)[1]
        which[sign] = count + joined[labels.flat[index[sign]]]
        count += found + 1
    _, first, which, cells = np.unique(which, return_index=True, return_inverse=True, return_counts=True)
    kept = np.flatnonzero(cells >= options.min_cells)
    number = np.full(len(cells), -1, np.int32)
    number[kept[np.argsort(first[kept])]] = np.arange(len(kept))

    eddy = np.full(grid.shape, -1, np.int32)
    fields = np.zeros((2, *grid.shape), f32)
    eddy.flat[index], fields[0].flat[index], fields[1].flat[index] = number[which], w, vort
    inside = number[which] >= 0
    return reference.measure(eddy, *fields, grid, snapshot), index[inside], number[which][inside]


def link(old, new):
    """For each eddy of `new`, the row in `old` that it continues, or -1."""
    _, in_old, in_new = np.intersect1d(old[1], new[1], assume_unique=True, return_indices=True)
    rows = {"rotation": old[0]["rotation"], "track": np.arange(len(old[0]["id"]))}
    table = {**new[0], "track": np.full(len(new[0]["id"]), -1)}
    reference.link(old[2][in_old].astype(np.int64), rows, new[2][in_new], table)
    return table["track"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", help="with u and v over (time, depth, y, x), on a grid in degrees")
    parser.add_argument("-o", "--output", required=True)
    parser.add_argument("--smooth", type=int, default=2)
    parser.add_argument("--sigma", type=float, default=0.2)
    parser.add_argument("--min-cells", type=int, default=4)
    parser.add_argument("--workers", type=int, default=16)
    options = parser.parse_args()
    with netCDF4.Dataset(options.file) as file:
        grid = reference.Grid(file, "u")
        snapshots = file["u"].shape[0]

    shared = delayed(options), delayed(grid)
    found = [delayed(find_eddies)(*shared, t, [delayed(find_cores)(*shared, t, k) for k in range(grid.shape[0])])
             for t in range(snapshots)]
    with LocalCluster(n_workers=options.workers, threads_per_worker=1, dashboard_address=None,
                      memory_limit=0) as cluster, Client(cluster) as client:
        tables, links = client.compute(delayed(([one[0] for one in found],
                                                [delayed(link)(*pair) for pair in zip(found, found[1:])]))).result()

    for old, new, rows in zip(tables, tables[1:], links):
        new["track"][rows >= 0] = old["track"][rows[rows >= 0]]
    catalog = {name: np.concatenate([table[name] for table in tables]) for name in tables[0]}
    catalog["polarity"] = np.where(catalog["rotation"] * catalog["y"] > 0, "cyclonic", "anticyclonic")
    with open(options.output, "w", newline="") as file:
        csv.writer(file).writerows([list(catalog), *zip(*(column.tolist() for column in catalog.values()))])


if __name__ == "__main__":
    main()
