#!/usr/bin/env python3
"""A NumPy stencil on 1 MB blocks: as a job on one worker, and as the same calls in a bare loop.

The job's time is all of `run`: launch, load, ghost swaps, commits and the merge of the answer.
"""
import ctypes
import importlib.util
import operator
import os
import statistics
import sys
import tempfile
import time
from types import SimpleNamespace

import numpy as np

from harness import ROOT, SCRATCH, alternate, expect, row

VENV = ROOT / "build/venv"
BLOCKS = 4  # along each of two periodic axes
SIDE = 512  # of a block of float32, which makes 1 MiB
ROUNDS = 500
M_TRIM_THRESHOLD, M_MMAP_THRESHOLD = -1, -3  # malloc.h


def stencil(tile):
    west, east, south, north = tile[1:-1, :-2], tile[1:-1, 2:], tile[:-2, 1:-1], tile[2:, 1:-1]
    tile[1:-1, 1:-1] = (((west + east) + (south + north)) + 4 * tile[1:-1, 1:-1]) * 0.125


def make_tile(block):
    return np.random.default_rng(block).random((SIDE + 2, SIDE + 2), np.float32)


def summary(tile):
    return [float(tile[1:-1, 1:-1].sum())]


def copy_ghosts(tiles):
    for block, tile in enumerate(tiles):
        y, x = divmod(block, BLOCKS)
        tile[0, 1:-1] = tiles[(y - 1) % BLOCKS * BLOCKS + x][-2, 1:-1]
        tile[-1, 1:-1] = tiles[(y + 1) % BLOCKS * BLOCKS + x][1, 1:-1]
        tile[1:-1, 0] = tiles[y * BLOCKS + (x - 1) % BLOCKS][1:-1, -2]
        tile[1:-1, -1] = tiles[y * BLOCKS + (x + 1) % BLOCKS][1:-1, 1]


def bare_loop(answers):
    start = time.monotonic()
    tiles = [make_tile(block) for block in range(BLOCKS**2)]
    for _ in range(ROUNDS):
        copy_ghosts(tiles)
        for tile in tiles:
            stencil(tile)
    answers.append(sum(map(summary, tiles), []))
    return time.monotonic() - start


def timed_stencil(state):
    start = time.monotonic()
    stencil(state.tile)
    state.seconds += time.monotonic() - start


def as_job(answers, extras):
    import blockwork as bw

    job = bw.Job([BLOCKS * SIDE] * 2, [BLOCKS] * 2, ghost=1, periodic=[True, True])
    job.load(lambda block: SimpleNamespace(tile=make_tile(block.id), seconds=0), rereadable=True)
    with job.repeat(ROUNDS):
        job.swap_ghosts("tile", neighbors="faces")
        job.each(timed_stencil)
    sums = job.merge(lambda state: summary(state.tile), operator.add)
    in_stencil = job.merge(lambda state: state.seconds, operator.add)
    with tempfile.TemporaryDirectory(dir=SCRATCH) as folder:
        start = time.monotonic()
        result = job.run(processes=1, dir=folder)
        seconds = time.monotonic() - start
    answers.append(result.get(sums))
    extras.append(seconds / result.get(in_stencil) - 1)
    return seconds


def main():
    SCRATCH.mkdir(parents=True, exist_ok=True)
    # For both sides: page faults on temporaries would otherwise swamp the cost of the library.
    ctypes.CDLL(None).mallopt(M_MMAP_THRESHOLD, 32 << 20)
    ctypes.CDLL(None).mallopt(M_TRIM_THRESHOLD, 1 << 30)
    answers, extras = [], []
    job, bare = alternate(lambda: as_job(answers, extras), lambda: bare_loop(answers))
    expect(all(answer == answers[0] for answer in answers), "the job and the bare loop disagree")
    extra = job.median / bare.median - 1
    row(f"NumPy stencil, {BLOCKS**2} blocks of 1 MB, {ROUNDS} rounds",
        f"{job}; bare loop {bare}: {extra:+.1%}", "at most +10%", extra <= 0.10)
    # A busy host moves this one less, since both of its times come from the same run.
    row("that job's time outside the stencil's calls, over the time inside them",
        f"{statistics.median(extras):+.1%} (worst {max(extras):+.1%})")


if __name__ == "__main__":
    if importlib.util.find_spec("blockwork") is None:
        if sys.prefix == str(VENV) or not VENV.exists():
            sys.exit("the Python package is not installed; run `make venv`")
        os.execv(VENV / "bin/python", [VENV / "bin/python", __file__])
    main()
