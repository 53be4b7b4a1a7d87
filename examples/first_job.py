"""Smooths heat around a ring of cells, and checks it against NumPy. Try --machines 3."""
import numpy as np

import blockwork as bw

heat = np.random.default_rng(1).random(4096)

job = bw.Job(cells=4096, blocks=16, ghost=1, periodic=[True])
job.name("first job")
job.load(heat)  # each block's state is its own cells, and a ghost cell on either side

with job.repeat(20):
    job.swap_ghosts()

    @job.each
    def smooth(tile):
        tile[1:-1] = (tile[:-2] + tile[2:]) / 2

whole = job.merge(lambda tile: tile[1:-1], np.append)
result = job.run().get(whole)

for _ in range(20):
    heat = (np.roll(heat, 1) + np.roll(heat, -1)) / 2
assert np.array_equal(result, heat)
print("the hottest cell is", result.argmax())
