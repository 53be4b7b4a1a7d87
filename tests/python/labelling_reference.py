"""What bw.label must give, worked out with SciPy and pandas on the whole field."""

import numpy as np
import pandas as pd
from scipy import ndimage, sparse


def region_ids(mask, periodic, connectivity, min_cells, track_axis):
    """For each cell, the lowest index in its region, or -1."""
    structure = ndimage.generate_binary_structure(mask.ndim, connectivity)
    if track_axis is not None:
        np.moveaxis(structure, track_axis, 0)[[0, 2]] = False
    pieces, count = ndimage.label(mask, structure)
    wrapped = np.pad(np.pad(pieces, [(axis in periodic,) * np.ones(2, int) for axis in range(mask.ndim)], "wrap"),
                     [(axis not in periodic,) * np.ones(2, int) for axis in range(mask.ndim)])
    pairs = [np.zeros((2, 0), int)]
    for corner in np.argwhere(structure) if periodic else []:
        other = wrapped[tuple(slice(start, start + size) for start, size in zip(corner, mask.shape))]
        touch = (pieces != other) & (pieces > 0) & (other > 0)
        pairs.append([pieces[touch], other[touch]])
    a, b = np.concatenate(pairs, axis=1)
    graph = sparse.coo_matrix((np.ones(len(a)), (a, b)), shape=(count + 1, count + 1))
    regions = sparse.csgraph.connected_components(graph, directed=False)[1][pieces]
    _, first, which, cells = np.unique(regions.ravel(), return_index=True, return_inverse=True, return_counts=True)
    return np.where(mask, np.where(cells >= min_cells, first, -1)[which].reshape(mask.shape), -1)


def tracks_of(ids, axis):
    snapshots = np.moveaxis(ids, axis, 0).reshape(ids.shape[axis], -1)
    track = {id: id for id in np.unique(ids).tolist()}
    for before, now in zip(snapshots, snapshots[1:]):
        both = (before >= 0) & (now >= 0)
        pairs, cells = np.unique([before[both], now[both]], axis=1, return_counts=True)
        best_next, best_previous = {}, {}
        for a, b in pairs.T[np.argsort(-cells, kind="stable")].tolist():
            best_next.setdefault(a, b)
            best_previous.setdefault(b, a)
        track.update({b: track[a] for b, a in best_previous.items() if best_next[a] == b})
    return track


def expected(field, above=None, below=None, periodic=(), connectivity=1, min_cells=1, measure={}, track=None):
    """The table and the labels."""
    values = field.values
    mask = ~np.isnan(values)
    mask &= True if above is None else values > above
    mask &= True if below is None else values < below
    axis = None if track is None else field.get_axis_num(track)
    periodic = field.get_axis_num([periodic] if isinstance(periodic, str) else periodic)
    ids = region_ids(mask, periodic, connectivity, min_cells, axis)
    inside = ids >= 0

    def by_region(cells):
        return pd.Series(cells).groupby(ids[inside])

    def summaries(prefix, other):
        cells = other.broadcast_like(field).transpose(*field.dims).values[inside]
        found = {how: by_region(cells.astype("f8")).agg(how) for how in ("sum", "min", "max")}
        for how in ("min", "max") if cells.dtype.kind in "iu" else ():
            if (exact := by_region(cells).agg(how)).tolist() != found[how].tolist():
                found[how] = exact
        return {prefix + how: column for how, column in found.items()}

    columns = {"cells": by_region(ids[inside]).size(), **summaries("", field)}
    for dim, positions in zip(field.dims, np.nonzero(inside)):
        columns |= {f"first_{dim}": by_region(positions).min(), f"last_{dim}": by_region(positions).max()}
    for name, other in measure.items():
        columns |= summaries(f"{name}_", other)
    table = pd.DataFrame(columns).rename_axis("id").reset_index()
    if track is not None:
        table["track"] = table.id.map(tracks_of(ids, axis)).astype("i8")
    return table, ids


def assert_same(found, table):
    pd.testing.assert_frame_equal(found, table, rtol=1e-12, atol=1e-9)
    exact = [name for name in table if not name.endswith("sum")]
    pd.testing.assert_frame_equal(found[exact], table[exact], check_exact=True)
