"""What the lasting copy costs a census, how far it lags, and how long a new fleet takes to go on from it.

Each machine is a node on this host with a core of its own.
The bucket is the tests' server, with 30 ms for each request.
"""
import contextlib
import json
import os
import re
import shutil
import signal
import sys
import time
from collections.abc import Iterator
from typing import Any

from fleet import Fleet, cores_for, send
from harness import REPEATS, ROOT, SCRATCH, Figures, expect, processor_seconds, row

SNAPSHOTS = int(os.environ.get("BENCH_SNAPSHOTS", 256))
CENSUS = f"--synthetic {SNAPSHOTS},42,600,900 --seed 53 --smooth 8 --blocks {SNAPSHOTS},1,8,8"
MACHINES = min(8, len(os.sched_getaffinity(0)))


@contextlib.contextmanager
def bucket() -> Iterator[None]:
    sys.path.append(str(ROOT / "tests/cluster"))
    with __import__("object_store").ObjectStore(SCRATCH / "s3") as store:
        os.environ.update(store.environment)
        store.faults(latency_ms=30)
        yield
    shutil.rmtree(SCRATCH / "s3")


def notes(fleet: Fleet, event: str) -> list[dict[str, Any]]:
    lines = [line for log in fleet.folder.glob("m*/logs/*.jsonl") for line in log.read_text().splitlines()]
    found = [json.loads(line) for line in lines if f'"event":"{event}"' in line and line.endswith("}")]
    return sorted((note | {"numbers": [*map(int, re.findall(r"\d+", note["detail"]))]} for note in found),
                  key=lambda note: note["time"])


def undisturbed(place: str) -> dict[str, Any]:
    before = processor_seconds()
    with Fleet(f"{CENSUS} --lasting-copy {place}", cores_for(MACHINES)) as fleet:
        seconds, _, digest = fleet.finish()
        copies, (ended, *_) = notes(fleet, "lasting-copy"), notes(fleet, "ended")
        lags = [next((copy for copy in copies if copy["numbers"][0] >= commit["numbers"][0]), ended)["time"]
                - commit["time"] for commit in notes(fleet, "commit")]
    return {"seconds": seconds, "processor": processor_seconds() - before, "digest": digest, "lag": max(lags),
            "copies": len(copies), "megabytes": sum(copy["numbers"][1] for copy in copies) / 1e6}


def turned_over(after_seconds: float) -> tuple[float, str]:
    """The seconds from the start of the new fleet until it has its work, and the catalog's digest."""
    with Fleet(CENSUS, cores_for(MACHINES)) as fleet:
        expect(fleet.runs_until(after_seconds), "the census is too short")
        cores = [fleet.freeze(number) for number in range(MACHINES)]
        for number, node in enumerate(fleet.nodes):
            send(node, signal.SIGKILL)
            node.wait()
            shutil.rmtree(fleet.folder / f"m{number}")
        time.sleep(20)  # a cloud takes longer still
        began = time.time()
        for core in cores:
            fleet.add(core)
        digest = fleet.finish()[2]
        expect(notes(fleet, "retrieval"), "the new fleet has not used the copy")
        return notes(fleet, "rollback")[0]["time"] - began, digest


def compare() -> None:
    places = {"none": "none", "a folder": str(SCRATCH / "copies"), "a bucket": "s3://bucket/copies"}
    with bucket():
        turns = [[undisturbed(place) for place in places.values()] for _ in range(REPEATS)]
    for name, runs in zip(places, zip(*turns)):
        seconds, processor, lag = (Figures([run[key] for run in runs]) for key in ["seconds", "processor", "lag"])
        row(f"a census whose lasting copy is {name}", f"{seconds}; processor time {processor}; "
            f"{runs[0]['copies']} copies of {runs[0]['megabytes']:.0f} MB in all")
        if name != "none":
            row(f"the longest from a commit to its copy in {name}", lag, "5 s", lag.worst <= 5)
    waits, digests = zip(*(turned_over(turn[0]["seconds"] / 2) for turn in turns))
    expect(len({*digests, *(run["digest"] for turn in turns for run in turn)}) == 1, "the catalogs differ")
    row("from the start of a new fleet until it works", Figures(list(waits)))
