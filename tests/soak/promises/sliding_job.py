"""The recording job that slides. Usage: python sliding_job.py PLAN.json [run options]

It keeps the history, answer and outputs of recording_job.py, with a window for each iteration. The carry has a map that
does not commute, and by the plan's `carry` also a sum that rounds, or a set, whose pickle is not canonical.
"""

import json
import os
import sys
import time
import zlib

import blockwork as bw
import numpy as np

with open(sys.argv[1]) as file:
    PLAN = json.load(file)
ROWS, COLUMNS = PLAN["blocks"]
COUNT, WINDOWS, SIDE = ROWS * COLUMNS, PLAN["iterations"], PLAN["side"]
PRIME = 2**31 - 1
histories = {}


def note(*entry):
    if (pid := os.getpid()) not in histories:
        name = f"{PLAN['history']}/1-{os.getenv('AUDIT_MACHINE', 'local')}-{pid}-{time.time_ns()}"
        histories[pid] = os.open(name, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
    os.write(histories[pid], json.dumps([time.time(), *entry]).encode() + b"\n")


def fold(*values):
    return zlib.crc32(repr(values).encode()) % PRIME


def work(state, block):
    time.sleep(PLAN["sleep"] * (PLAN["hot"] if block.window % 11 == 3 else 1))
    state["stamp"] = 0 if PLAN["variant"] == "exact" else int(time.time() * 1e6)
    state["h"] = fold(state["h"], state["stamp"] if PLAN["variant"] == "dice" else 0)
    note("work", block.id, block.window + 1, block.window)


def send(state, outbox, block):
    to = (block.id + 1) % COUNT
    for nth in range(2):
        outbox.send(to, (block.id, to, block.window, nth, state["h"], bytes(PLAN["message_bytes"])))


def take(kind, state, got, block):
    state["h"] = fold(state["h"], got)
    note(kind, block.id, block.window + 1, block.window, got)


def then(earlier, later):
    return [earlier[0] * later[0] % PRIME, (earlier[1] * later[0] + later[1]) % PRIME, earlier[2] + later[2]]


def seam_of(state, block):
    """The mark lets the recorder find a commit's seam in a store."""
    return state["h"], b"<state %05d after %07d>" % (block.id, block.window + 1), bytes(PLAN["state_bytes"])


def join(stamps, seam, earlier, block):
    joined = {"h": fold([one[0] for one in seam], [one[0] for one in earlier]), "stamps": list(stamps)}
    for given in stamps, seam, earlier:  # which must harm no other call
        given.clear()
    return joined


def value_of(joined, block):
    return {"map": [joined["h"] % (PRIME - 1) + 1, block.window + 1, 1], "stamps": [joined["stamps"]],
            "sum": joined["h"] / 7 if PLAN["carry"] == "floats" else 0.0,
            "set": {joined["h"] % 64 * 1024} if PLAN["carry"] == "sets" else set()}


def combine(earlier, later):
    earlier["map"] = then(earlier["map"], later["map"])
    earlier["stamps"] += later["stamps"]
    earlier["sum"] += later["sum"]
    earlier["set"] |= later["set"]
    return earlier


def summary(carry):
    return [*carry["map"], carry["sum"], sorted(carry["set"])]


def rows_of(joined, block):
    count = {0: PLAN["rows"], 1: 0}.get(block.window % 5, 1)
    return {"iteration": np.full(count * COUNT, block.window), "block": np.repeat(np.arange(COUNT), count),
            "index": np.tile(np.arange(count), COUNT), "stamp": np.repeat(joined["stamps"], count),
            "h": np.random.default_rng(joined["h"]).integers(2**62, size=count * COUNT)}


def answer_of(result):
    carry = result.get(total)
    return {"final": summary(carry), "stamps": [[id, list(its)] for id, its in enumerate(zip(*carry["stamps"]))]}


def digest_of(result):
    return zlib.crc32(json.dumps(answer_of(result)).encode())


def finish(result):
    time.sleep(PLAN["finish_seconds"])
    note("finish", answer_of(result))
    result.notes["answer"] = f"{digest_of(result):08x}"


job = bw.Job(cells=(WINDOWS, ROWS * SIDE, COLUMNS * SIDE), blocks=(WINDOWS, ROWS, COLUMNS), dims=("step", "y", "x"),
             windows=bw.Windows("step"))
job.self_contained()
job.leave_out_of_fingerprint("histories")
job.load(lambda block: {"h": fold(PLAN["seed"], block.window, block.id)}, rereadable=True)
with job.slide(machines_per_window=PLAN["team"]):
    job.each(work)
    job.exchange(job.grid.links(lambda id: [(id - 1) % COUNT, (id + 1) % COUNT]), send, lambda state, inbox, block: take(
        "exchange", state, [[int(sender), *message[:5]] for sender, message in inbox], block))
    merged = job.merge(lambda state, block: [state["h"] % (PRIME - 1) + 1, block.id + 1, 1], then)
    job.each(lambda state, block: take("merge", state, block.get(merged), block))
    if PLAN["field"]:
        job.write_field(PLAN["field"].format(1), h=lambda state: state["h"] + np.arange(SIDE**2).reshape(1, SIDE, SIDE))
job.join_windows(lambda state: state["stamp"], join, seam_of)
total = job.scan_windows(value_of, {"map": [1, 0, 0], "stamps": [], "sum": 0.0, "set": set()}, combine,
                         lambda joined, before: joined.update(h=fold(joined["h"], summary(before))))
if PLAN["table"]:
    columns = dict.fromkeys(["iteration", "block", "index", "h", "stamp"], "i8")
    job.write_windows(bw.Table(PLAN["table"].format(1), columns), rows_of)
note("after", digest_of(job.run(finish)))
