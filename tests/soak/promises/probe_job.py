"""Small jobs for probes.py. Usage: python probe_job.py NAME [run options]"""

import os
import time

import numpy as np

import blockwork as bw

name = bw.arguments()[0]
job = bw.Job(cells=(16, 16), blocks=(4, 4), ghost=1, periodic=(False, True))
job.self_contained()


def add(earlier, later):
    return earlier + later


def first_machine():
    """Whether this worker's node was the first to run a callback."""
    try:
        os.symlink(str(os.getppid()), "first-machine")
    except FileExistsError:
        pass
    return os.readlink("first-machine") == str(os.getppid())


def step(state, block):
    if name == "throws" and block.id == 5 or name == "bad_machine" and first_machine():
        raise RuntimeError("no good")
    time.sleep(0.02 * (name == "slow"))
    state["a"] *= 1 + np.random.default_rng(block.seed).random() * 10.0 ** (block.id % 5 - 4)
    if name == "dice":
        state["a"] += time.time()
    state["turns"] += 1


def load(block):
    cells = np.full(block.ghost_shape, -1.0)
    cells[block.interior] = np.arange(256.0).reshape(16, 16)[block.bounds]
    return {"cells": cells, "a": (a := np.ones(4)), "view": a[1:], "turns": 0, "tokens": int(block.id == 0), "hops": 0}


def pass_on(state, outbox, block):
    if state["tokens"] and block.id < 15:
        outbox.send(block.id + 1, state["hops"] + 1)
    state["tokens"] = 0


def take(state, inbox):
    for _, hops in inbox:
        state.update(tokens=1, hops=hops)


def has_right_ghosts(state, block):
    whole = np.pad(np.pad(np.arange(256.0).reshape(16, 16), [(0, 0), (1, 1)], "wrap"), [(1, 1), (0, 0)],
                   constant_values=-1)
    return int(np.array_equal(state["cells"], whole[tuple(slice(one.start, one.stop + 2) for one in block.bounds)]))


job.load(load)
if name == "loads_twice":
    job.load(load)
if name == "too_large":
    job.block_memory(2**40)
job.swap_ghosts("cells")
with job.repeat(400 if name == "slow" else 12):
    job.each(step)
    job.merge(lambda state: state["turns"], add)
if name == "clock":
    with job.repeat_while(lambda now: time.time_ns() // 1000 % 16 != 0):
        job.each(step)
job.exchange_until_quiet(job.grid.links(lambda id: [id + 1] * (id < 15)), pass_on, take)
results = {"sum": job.merge(lambda state: state["a"][0], (lambda a, b: a - b) if name == "subtracts" else add),
           "turns": job.merge(lambda state: {state["turns"]}, lambda a, b: a | b),
           "ghosts": job.merge(has_right_ghosts, add), "hops": job.merge(lambda state: state["hops"], max),
           "views": job.merge(lambda state: int(state["view"][0] == state["a"][1]), add)}


def finish(result):
    for key, merged in results.items():
        result.notes[key] = str(len(result.get(merged)) if key == "turns" else result.get(merged))


job.run(finish)
