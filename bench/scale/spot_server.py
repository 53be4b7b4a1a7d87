"""spot_server.py STORE:PORT RUN INDEX: one throttled server of the daily files of ../years.py.

It makes the few files for which all days stand, and passes requests for other buckets on to that store.
"""
import bisect
import dataclasses
import hashlib
import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np

from spot_plan import RECORD, Board, Plan, Timetable  # which extends the path for the others

from harness import BLOCKWORK, timed
from record_layouts import AXES, DEFLATED, FOLDER, WRITTEN_DAYS, daily_files, write_day
from throttled_store import Object, Store, serving

CHUNK = (1, 7, 341, 720)
FORMAT, SCALE = "NETCDF4_CLASSIC", 0.0006


def make_day(path: Path, shape: list[int], day: int) -> None:
    """One layer of chunks at a time, since a whole day would take 15 GB of memory."""
    if path.exists():
        return
    plain, draft = path.with_suffix(".plain.nc"), path.with_suffix(".draft")
    timed([BLOCKWORK, "synth", ",".join(map(str, (64, *shape))), "--snapshots", f"{day}:{day + 1}", "-o", plain])
    with netCDF4.Dataset(plain) as given:
        axes = {ours: given[theirs][:] for ours, theirs in zip(AXES, given["u"].dimensions)}
        write_day(draft, axes, FORMAT, SCALE, chunksizes=CHUNK, **DEFLATED)
        with netCDF4.Dataset(draft, "a") as made:
            for name in "uv":
                for top in range(0, shape[0], CHUNK[1]):
                    cells = np.ma.filled(given[name][0, top:top + CHUNK[1]], np.nan)
                    made[name][0, top:top + CHUNK[1]] = np.ma.array(np.nan_to_num(cells), mask=np.isnan(cells))
    plain.unlink()
    draft.rename(path)


def make_record(shape: list[int], days: int) -> dict[str, Object]:
    name = "-".join(map(str, [RECORD, *shape]))
    FOLDER.mkdir(parents=True, exist_ok=True)
    with ProcessPoolExecutor(WRITTEN_DAYS) as pool:
        for made in [pool.submit(make_day, FOLDER / f"{name}-{day}.nc", shape, day) for day in range(WRITTEN_DAYS)]:
            made.result()
    objects = daily_files(name, tuple(shape), FORMAT, SCALE, days).objects
    return {key.replace(name, RECORD): one for key, one in objects.items()}


def take_sent(store: Store, phases: list[float]) -> dict[str, Any]:
    """The bytes by the second, and by the day and the beginning of their phase."""
    sent, store.sent = store.sent or [], []
    days = {id(one): day for day, one in enumerate(store.objects.values())}
    by_second, by_day = Counter[int](), Counter[tuple[float, int]]()
    for when, one, size in sent:
        by_second[int(when)] += size
        by_day[phases[bisect.bisect(phases, when, 1) - 1], days[id(one)]] += size
    return dict(counts=store.take_counts(), seconds=list(by_second.items()),
                days=[(*key, size) for key, size in by_day.items()])


def main(results: str, run: str, index: str) -> None:
    board = Board(results, run)
    plan = Plan(**board.wait_for("plan"))
    objects = make_record(plan.shape, plan.days)
    host, port = plan.servers[int(index)].split(":")
    os.sync()
    with serving(objects, plan.rate / len(plan.servers), (host, int(port))) as store:
        # The floor finds its chunks before it is timed.
        latency, store.latency_s, store.other_buckets = store.latency_s, (0, 0), results
        board.put(f"serving-{index}", [hashlib.file_digest(path.open("rb"), "sha256").hexdigest()
                                       for path in sorted({one.path for one in objects.values()})])
        board.wait_for("floor-begins")
        store.latency_s, store.sent = latency, []
        board.wait_for("floor-ended")
        board.put(f"sent-to-floor-{index}", take_sent(store, [0]))
        table = Timetable(**board.wait_for("timetable"))
        board.wait_for("ended")
        board.put(f"sent-{index}", take_sent(store, list(dataclasses.astuple(table))))


if __name__ == "__main__":
    main(*sys.argv[1:])
