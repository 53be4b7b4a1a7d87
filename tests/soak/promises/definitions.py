"""What the pages define the results of clause_job.py to be, worked out on whole fields. It imports nothing of
Blockwork's."""

import collections
import functools
import itertools
import zlib

import numpy as np
from scipy import interpolate, ndimage

P = 2**31 - 1
GRID, LENGTH = (6, 2, 1), 1001  # periodic axes of two blocks and of one, and an array that the blocks share unevenly
IDS = np.arange(np.prod(GRID)).reshape(GRID)
TIMES, NORTH, EAST = np.arange(12.0) ** 1.2, np.arange(40.0) ** 1.1, np.arange(48.0)


def digest(value):
    return zlib.crc32(repr(value).encode())


def then(earlier, later):
    """Of two maps x -> a x + b, each packed in one integer, or of two arrays of them. They do not commute."""
    a, b, c, d = earlier >> 32, earlier & 0xFFFFFFFF, later >> 32, later & 0xFFFFFFFF
    return a * c % P << 32 | (b * c + d) % P


def offer(id, turn, index=0):
    return (id * 7919 + turn * 104729 + index) % (P - 1) + 1 << 32 | id + 1


def steps_after(turns):
    """For each step, a digest of what each block is given in so many turns."""
    seen = collections.defaultdict(lambda: [0] * IDS.size)
    for turn, id in itertools.product(range(turns), range(IDS.size)):
        x, y, _ = np.argwhere(IDS == id)[0]
        whole = functools.reduce(then, (offer(one, turn, np.arange(LENGTH)) for one in range(IDS.size)))
        got = {"adjacent": sorted({int(IDS[(x + i) % 6, j, 0]) for i in [-1, 0, 1] for j in [0, 1]}),
               "split": digest(whole.tolist()), "scatter": digest(whole.tolist()),
               "along": [functools.reduce(then, (offer(int(one), turn) for one in IDS[:, y, 0]))] * 3,
               "busy": [[(id - 1) % IDS.size, (id - 1 + turn) % IDS.size % 5]],
               "loops": [2, 4, "once", *["when"] * (turn % 3 == 1)]}
        for step, value in got.items():
            seen[step][id] = digest([seen[step][id], value])
    return dict(seen)


def field(seed, levels=None):
    """With land, and with plateaus if it has few levels."""
    chance = np.random.default_rng(seed)
    cells = ndimage.gaussian_filter(chance.normal(size=(len(TIMES), len(NORTH), len(EAST))), 1.2, mode="wrap") * 8
    cells[:, chance.random(cells.shape[1:]) < 0.04] = np.nan
    return np.round(cells * levels) if levels else cells


def starts(seed):
    return np.random.default_rng(seed).uniform([[0], [1]], [[47], [NORTH[-1] - 1]], (2, 200))


def persistence(cells):
    """Rows of the id, the saddle and the parent of each maximum that persists. The last axis is periodic."""
    values, root, rows = cells.ravel(), {}, {}
    order = sorted(np.flatnonzero(~np.isnan(values)).tolist(), key=lambda cell: -values[cell])
    rank = {cell: number for number, cell in enumerate(order)}

    def find(cell):
        while root[cell] != cell:
            root[cell] = cell = root[root[cell]]
        return cell

    for cell in order:
        t, y, x = np.unravel_index(cell, cells.shape)
        near = [(t + i, y + j, (x + k) % cells.shape[2]) for i, j, k in [*np.eye(3, dtype=int), *-np.eye(3, dtype=int)]
                if 0 <= t + i < cells.shape[0] and 0 <= y + j < cells.shape[1]]
        near = np.ravel_multi_index(np.transpose(near), cells.shape).tolist()
        root[cell], *dying = sorted({find(one) for one in near if one in root}, key=rank.get) or [cell]
        if root[cell] == cell:
            rows[cell] = [cell, -1, -1]
        for one in dying:
            root[one], rows[one] = root[cell], [one, cell, root[cell]]
    return sorted(row for row in rows.values() if row[1] < 0 or values[row[0]] > values[row[1]])


def tracks(cells):
    """Rows of the id, the count of cells and the track of each region above 0.5."""
    rows, track, before = [], {}, None
    for time, snapshot in enumerate(cells):
        labels = ndimage.label(snapshot > 0.5)[0].ravel()
        _, first, counts = np.unique(labels, return_index=True, return_counts=True)
        ids = np.where(labels > 0, first[labels] + time * labels.size, -1).tolist()
        overlaps = collections.Counter(pair for pair in zip(before or [], ids) if min(pair) >= 0)
        pairs = sorted(overlaps, key=lambda pair: (-overlaps[pair], pair))
        for id, count in sorted(zip((first[1:] + time * labels.size).tolist(), counts[1:].tolist())):
            best = next((pair for pair in pairs if pair[1] == id), None)
            is_mutual = best and best == next(pair for pair in pairs if pair[0] == best[0])
            track[id] = track[best[0]] if is_mutual else id
            rows.append([id, count, track[id]])
        before = ids
    return rows


def positions(seed, steps):
    """The x and the y of the particles at the last snapshot. x is periodic."""
    flow = np.nan_to_num(np.stack([field(seed), field(seed + 1)], -1))
    at = interpolate.RegularGridInterpolator((TIMES, NORTH, [*EAST, len(EAST)]),
                                             np.concatenate([flow, flow[:, :, :1]], 2), bounds_error=False)

    def velocity(time, place):
        return at((np.full(place.shape[1], min(time, TIMES[-1])), place[1], place[0] % len(EAST))).T

    place, step = starts(seed), TIMES[-1] / steps
    for time in np.arange(steps) * step:
        a = velocity(time, place)
        b = velocity(time + step / 2, place + a * step / 2)
        c = velocity(time + step / 2, place + b * step / 2)
        place = place + (a + 2 * b + 2 * c + velocity(time + step, place + c * step)) * step / 6
    return np.where((place[1] >= 0) & (place[1] <= NORTH[-1]), place, np.nan)
