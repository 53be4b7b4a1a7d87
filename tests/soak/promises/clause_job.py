"""Small scripts for clauses.py. Usage: python clause_job.py NAME [WORDS] [run options]. Each prints what it saw."""

import json
import operator
import os
import random
import time

import numpy as np
import xarray as xr
from definitions import EAST, GRID, IDS, LENGTH, NORTH, TIMES, digest, field, offer, starts, then

import blockwork as bw

name, *words = bw.arguments()
TABLE = [0]


def until_go(job):
    return job.repeat_while(lambda now: not os.path.exists("go"))


def steps():
    def note(state, step, value):
        state["seen"][step] = digest([state["seen"].get(step, 0), value])

    def load(block):
        cells = np.zeros((4, 4))
        return {"turn": -1, "seen": {}, "cells": cells, "view": cells[1:, ::2].T, "table": TABLE, "draws": []}

    def begin(state):
        time.sleep(0.01)
        state["cells"] += 1
        state["table"][0] += 1
        state["draws"].append(digest([np.random.random(), random.random()]))
        state.update(turn=state["turn"] + 1, along=[], loops=[], busy=[], calls=0)

    def greet(state, outbox, block):
        for to in set(block.neighbors("all").values()):
            outbox.send(to, 0)

    def stay_busy(state, outbox, block):
        """It is silent for some rounds, and sends once."""
        state["calls"] += 1
        if state["calls"] - 1 == (wait := (block.id + state["turn"]) % IDS.size % 5):
            outbox.send((block.id + 1) % IDS.size, wait)
        return state["calls"] <= wait

    def array_of(state, block):
        return offer(block.id, state["turn"], np.arange(LENGTH))

    np.random.seed(1)
    random.seed(2)
    job = bw.Job(cells=(12, 4, 2), blocks=GRID, periodic=(True, True, True))
    job.self_contained()
    job.load(load, rereadable=True)
    with until_go(job):
        job.each(begin)
        job.exchange(job.grid.adjacent("all"), greet,
                     lambda state, inbox: note(state, "adjacent", [int(sender) for sender, _ in inbox]))
        split = job.merge_arrays(LENGTH, "i8", array_of, then, schedule=(3, 4), split=True)
        job.each(lambda state, block: note(state, "split", digest(block.get(split).tolist())))
        job.scatter_arrays(LENGTH, "i8", array_of, then,
                           lambda state, first, share: state.update(share=[(first, share.tolist())]))
        shares = job.merge(lambda state: state["share"], operator.add)
        job.each(lambda state, block: note(state, "scatter", digest(sum((one for _, one in sorted(block.get(shares))),
                                                                        []))))
        for ways in 2, 4, 8:
            job.merge_along(0, lambda state, block: offer(block.id, state["turn"]), then,
                            lambda state, result: state["along"].append(result), ways=ways)
        job.exchange_until_quiet(job.grid.links(lambda id: [(id + 1) % IDS.size]), stay_busy,
                                 lambda state, inbox: state["busy"].extend([int(a), b] for a, b in inbox))
        with job.repeat(5), job.every(3):
            job.each(lambda state, block: state["loops"].append(block.iteration))
        with job.repeat_while(lambda now: False):
            job.each(lambda state: state["loops"].append("once"))
        with job.when(lambda now: now.iteration % 3 == 1):
            job.each(lambda state: state["loops"].append("when"))
        job.each(lambda state: [note(state, step, state[step]) for step in ["along", "busy", "loops"]] and None)
    merged = job.merge(lambda state: [state], operator.add)
    states = job.run().get(merged)
    return {"turns": states[0]["turn"] + 1, "seen": {step: [one["seen"][step] for one in states]
                                                     for step in states[0]["seen"]},
            "counted": sorted({int(value) for one in states for value in [*one["view"].flat, one["table"][0]]}),
            "first_draws": [one["draws"][0] for one in states], "draws": [one["draws"] for one in states]}


def calls():
    """Of the library, with the seed and the count of blocks along y. The last job counts the cells of windows."""
    def named(cells):
        return xr.DataArray(cells, {"time": TIMES, "y": NORTH, "x": EAST})

    seed, blocks = int(words[0]), {"y": int(words[1]), "x": 3}
    u, v = named(field(seed)), named(field(seed + 1))
    pairs = bw.persistence(named(field(seed, levels=4)), of="maxima", periodic="x", blocks=blocks | {"time": 2})
    regions = bw.label(u, above=0.5, track="time", blocks=blocks | {"time": 4})
    ends = bw.advect(u, v, *(xr.DataArray(one, dims="particle") for one in starts(seed)), step=TIMES[-1] / 59.5,
                     periodic="x", blocks=blocks)
    spread = bw.reduce(u, "std", "time", blocks=blocks | {"time": 3})
    ids = named(np.arange(u.size).reshape(u.shape))
    job = bw.Job(u.sizes, blocks=(7, blocks["y"], 2), windows=bw.Windows("time", blocks=3))
    job.self_contained()
    job.load(lambda: [], rereadable=ids)
    with job.each_window():
        job.read(lambda cells, block: time.sleep(0.1) or cells + block.read(ids).ravel().tolist())
    cells = job.merge(lambda cells: cells, operator.add)
    return {"pairs": pairs[["id", "saddle", "parent"]].values.tolist(), "spread": spread.values.tolist(),
            "tracks": regions[["id", "cells", "track"]].values.tolist(), "ends": [ends.x.values.tolist(),
                                                                                  ends.y.values.tolist()],
            "visits": np.unique(np.bincount(job.run().get(cells), minlength=u.size)).tolist()}


def spills():
    job = bw.Job(blocks=120)
    job.self_contained()
    job.load(lambda block: {"cells": (cells := np.full(1 << 19, float(block.id))), "view": cells[::2]}, rereadable=True)
    job.block_memory(16 << 20)
    with job.repeat(6):
        job.each(lambda state: state["cells"].__iadd__(1) is None or None)
        job.merge(lambda state: 1, max)
    total = job.merge(lambda state: int(state["view"].sum() + state["cells"].sum()), operator.add)
    return {"sum": job.run().get(total)}


def writes():
    """To the path in its words, once it is let go."""
    job = bw.Job({"x": 60}, blocks=6)
    job.self_contained()
    job.record_settings(api_token="hunter2", depth=3)
    job.load(lambda block: np.arange(60.0)[block.bounds] / 7, rereadable=True)
    with until_go(job):
        job.each(lambda cells: time.sleep(0.02))
        job.merge(len, max)
    job.write_field(words[0], cells=lambda cells: cells)
    job.run()
    return {}


def alone():
    """No block waits for another."""
    job = bw.Job(blocks=12)
    job.self_contained()
    job.load(lambda block: 0, rereadable=True)
    with job.repeat(100000):
        job.each(lambda state: time.sleep(0.02) or state + 1)
    job.merge(lambda state: state, max)
    job.run()


def after_a_failure():
    def run(divisor, **options):
        job = bw.Job(blocks=4)
        job.self_contained()
        job.load(lambda block: block.id, rereadable=True)
        job.each(lambda state: open(f"ran{divisor}-{os.getppid()}", "w").close() or state // divisor)
        try:
            job.run(**options)
        except Exception as error:
            return type(error).__name__

    return {"errors": [run(1, machines=1), run(2, machines=1), *([run(0), run(3)] if "fails" in words else [])]}


print("saw", json.dumps(globals()[name]()))
