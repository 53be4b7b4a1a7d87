"""Spreads heat from a corner of a cubed sphere, and finds the one warm region on its three faces."""
import operator

import numpy as np

import blockwork as bw

N = 48  # cells along an edge
# MITgcm's cube. `bw.ModelGrid(files).tiles` finds the joins of a model's output.
cube = bw.Tiles(6, [join for tile in (0, 2, 4) for join in (
    (tile, "east", tile + 1, "west", False), (tile, "north", (tile + 2) % 6, "west", True),
    (tile + 1, "north", (tile + 2) % 6, "south", False), (tile + 1, "east", (tile + 3) % 6, "south", True))])
heat = np.zeros((6, N, N))
heat[0, -1, -1] = 1000


def spread(t: np.ndarray) -> None:
    t[1:-1, 1:-1] = (t[1:-1, 1:-1] + t[:-2, 1:-1] + t[2:, 1:-1] + t[1:-1, :-2] + t[1:-1, 2:]) / 5


job = bw.Job(cells=(6 * N, N), blocks=(6 * 2, 2), ghost=1, tiles=cube)
job.name("cubed sphere")
job.load(heat.reshape(6 * N, N))
with job.repeat(100):
    job.swap_ghosts()
    job.each(spread)
total = job.merge(lambda t, block: t[block.interior].sum(), operator.add)
warm = job.label(above=1)
assert warm  # None only if the blocks keep the regions
result = job.run()

(cells,) = result.get(warm).cells
assert np.isclose(result.get(total), 1000)
print(f"no heat was lost, and one region of {cells} cells is warm")
