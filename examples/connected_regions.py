"""Finds the connected regions of a mask, and checks them against scipy.ndimage.label.

Each block labels its own pieces. A piece is named by its first cell, and neighbors tell each other
of lower names until nobody learns one. So every region ends up named by its first cell.
"""
from collections import Counter
from dataclasses import dataclass
from operator import iadd

import numpy as np
from scipy import ndimage

import blockwork as bw

CELLS = (600, 900)
mask = ndimage.gaussian_filter(np.random.default_rng(2).normal(size=CELLS), 3) > 0


@dataclass
class Tile:
    pieces: np.ndarray  # for each cell, the number of its piece from 1; 0 outside the mask
    names: np.ndarray  # for each piece, the lowest cell yet known to be in its region
    has_news: bool = True


def label(block):
    pieces, count = ndimage.label(mask[block.bounds])
    cells = np.ravel_multi_index(tuple(np.ogrid[block.bounds]), CELLS)
    names = np.full(count + 1, mask.size)
    np.minimum.at(names, pieces, cells)
    return Tile(pieces, names)


def edge_toward(other, tile, block):
    """The pieces along the side that faces another block."""
    steps = np.subtract(block.grid.position(other), block.position)
    return tile.pieces[tuple({-1: 0, 0: slice(None), 1: -1}[step] for step in steps)]


def tell(tile, outbox, block):
    for other in outbox.links if tile.has_news else []:
        edge = edge_toward(other, tile, block)
        outbox.send(other, np.where(edge > 0, tile.names[edge], mask.size))


def learn(tile, inbox, block):
    before = tile.names.copy()
    for other, names in inbox:
        np.minimum.at(tile.names, edge_toward(other, tile, block), names)
    tile.has_news = not np.array_equal(tile.names[1:], before[1:])


def sizes_in(tile):
    names, sizes = np.unique(tile.names[tile.pieces[tile.pieces > 0]], return_counts=True)
    return Counter(dict(zip(names.tolist(), sizes.tolist())))


job = bw.Job(cells=CELLS, blocks=(6, 8))
job.name("connected regions")
job.load(label, rereadable=True)
job.exchange_until_quiet(job.grid.adjacent("faces"), tell, learn)
sizes = job.merge(sizes_in, iadd)
found = job.run().get(sizes)

labels, first_cells, counts = np.unique(ndimage.label(mask)[0], True, return_counts=True)
assert found == dict(zip(first_cells[labels > 0], counts[labels > 0]))
print(f"{len(found)} regions, as SciPy finds; the largest has {max(found.values())} cells")
