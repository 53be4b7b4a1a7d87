"""A job that runs until it is let go, for scenes.py. Usage: python steered_job.py FOLDER [WORDS] [run options]

Files in FOLDER/steer steer it: `go` ends its loop, and `throw-NAME` and `slow-NAME` spoil one machine's callbacks.
Each iteration notes where it ran. rules.py works out the answer for any count of iterations.
"""

import json
import os
import time
import zlib

import numpy as np

import blockwork as bw

folder, *words = bw.arguments()
machine = os.getenv("AUDIT_MACHINE", "")
PRIME = 2**31 - 1
COUNT = 420 if "many" in words else 24
CARGO = b"<private cargo>" * (7000 if "heavy" in words else 20)
PACE = 0.3 if "many" in words else 0.02


def fold(state, block, value):
    state["h"] = zlib.crc32(repr((state["h"], value)).encode())
    state["mark"] = b"<state %05d after %07d>" % (block.id, block.round)


def work(state, block):
    if os.path.exists(f"{folder}/steer/throw-{machine}"):
        raise RuntimeError("no good")
    time.sleep(PACE * (6 if os.path.exists(f"{folder}/steer/slow-{machine}") else 1))
    state["turns"] += 1
    fold(state, block, block.iteration)
    file = os.open(f"{folder}/history/{os.getpid()}", os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
    os.write(file, json.dumps([time.time(), machine, os.getppid(), block.id, block.iteration]).encode() + b"\n")
    os.close(file)


def targets(id):
    return [(id + 1) % COUNT, (id + 7) % COUNT]


def send(state, outbox, block):
    for to in targets(block.id):
        outbox.send(to, (state["h"], CARGO))


def receive(state, inbox, block):
    fold(state, block, [[int(sender), h, cargo == CARGO] for sender, (h, cargo) in inbox])


def then(earlier, later):
    return [earlier[0] * later[0] % PRIME, (earlier[1] * later[0] + later[1]) % PRIME]


job = bw.Job({"x": COUNT * 8000}, blocks=COUNT)
job.self_contained()
job.leave_out_of_fingerprint("machine")
job.load(lambda block: {"h": block.id, "turns": 0}, **({} if "once" in words else {"rereadable": True}))
if "field" in words:
    job.write_field("s3://bucket/field.zarr", cells=lambda _, block: np.random.default_rng(block.id).random(8000))
if "marked" in words:  # Merged values are saved like one more block, which may have holders of its own.
    job.merge(lambda state: b"<state %05d after %07d>" % (COUNT, 0), max)
with job.repeat_while(lambda now: not os.path.exists(f"{folder}/steer/go")):
    job.each(work)
    job.exchange(job.grid.links(targets), send, receive)
    merged = job.merge(lambda state: [state["h"] % (PRIME - 1) + 1, 1], then)
    job.each(lambda state, block: fold(state, block, block.get(merged)))
final = job.merge(lambda state: [[state["turns"], state["h"]]], lambda a, b: a + b)


def finish(result):
    result.notes["answer"] = json.dumps(result.get(final))


print("a line before the job", flush=True)
job.run(finish)
