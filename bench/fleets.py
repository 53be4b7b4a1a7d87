#!/usr/bin/env python3
"""Times the census of a throttled object store on fleets whose machines get notice, die and are replaced.

    fleets.py build/bin/blockwork                  # draws 1 to 12
    fleets.py build/bin/blockwork --seeds 40 41    # these two
    fleets.py --describe --seeds 40 41             # only says what they are

Each seed draws a record and its layout, a store, a fleet and a trace of faults. The record is written to a temporary
folder, and an undisturbed census of those files gives the catalog that the fleet must match byte for byte. Then the
fleet reads the record from a store on loopback. A draw needs about 20 s, 8 cores and 3 GB of disk.

The *needed* bytes are those in which u and v are stored, once for each job. The *floor* is the time that the store
takes to send them, plus the time for which no machine exists. The seconds above the floor are either *resent*, in which
the store sent bytes that were not needed or had been sent before, or *idle*, in which it sent nothing.
A machine's *memory* is the proportional set size of all its processes. A run fails if that exceeds `--memory`.

Judge a change by seeds that you have not tuned it on. It needs NumPy and netCDF4.
"""
import argparse
import contextlib
import filecmp
import math
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import replace
from pathlib import Path

from fleets_draws import Draw, draw
from fleets_machines import Fleet
from fleets_records import write_record
from fleets_store import Store
from harness import BLOCKWORK

MAX_FLOORS = 8  # A run is given up after so many times its floor.


def run_fleets(fleets: list[Fleet], drawn: Draw) -> float | None:
    """Returns the seconds until the last job was done, or None."""
    has_ended, start = threading.Event(), time.monotonic()
    threads = [threading.Thread(target=fleet.suffer, args=[fault, has_ended])
               for fleet in fleets for fault in drawn.faults]
    for thread in threads:
        thread.start()
    try:
        for fleet in fleets:
            fleet.join(drawn.machines)
        while (seconds := time.monotonic() - start) < MAX_FLOORS * drawn.terms.seconds:
            if all(fleet.is_done() for fleet in fleets):
                return seconds
            time.sleep(0.02)
        return None
    finally:
        has_ended.set()
        for thread in threads:
            thread.join()
        for fleet in fleets:
            fleet.kill(list(fleet.nodes))


def measure(blockwork: str, drawn: Draw, folder: Path) -> tuple[float, float, bool]:
    names, needed = write_record(drawn.record, drawn.seed, folder / "record")
    needed *= drawn.jobs

    def census(job: int, place: object) -> list[str]:
        return [blockwork, "census", *(f"{place}/{name}" for name in names), "--u", "u", "--v", "v",
                "--smooth", str(drawn.smooth), "--sigma", f"{0.25 + 0.1 * job:.2f}"]

    for job in range(drawn.jobs):
        subprocess.run([*census(job, folder / "record"), "-o", folder / f"expected{job}.csv", "--dir",
                        folder / f"undisturbed{job}"], check=True, capture_output=True)
    rate = needed / drawn.terms.seconds
    with contextlib.closing(Store(folder / "record", drawn.terms, rate)) as store:
        environment = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")} | {
            "AWS_ENDPOINT_URL": store.url, "AWS_EC2_METADATA_DISABLED": "true", "AWS_NO_SIGN_REQUEST": "YES",
            "AWS_REGION": "us-east-1", "no_proxy": "127.0.0.1"}
        place = "s3://sea" if drawn.terms.is_s3 else f"{store.url}/sea"
        fleets = [Fleet(blockwork, folder / f"job{job}", drawn, census(job, place), environment)
                  for job in range(drawn.jobs)]
        start = time.monotonic()
        seconds = run_fleets(fleets, drawn)
    (folder / "requests.txt").write_text("".join(
        f"{at - start:.3f} {method} {key} {first} {count}\n" for at, method, key, first, count in store.log))
    is_right = bool(seconds) and all(filecmp.cmp(fleet.catalog, folder / f"expected{job}.csv", shallow=False)
                                     for job, fleet in enumerate(fleets))
    sent, absent = sum(entry[4] for entry in store.log), min(fleet.absent_seconds for fleet in fleets)
    seconds, floor = seconds or math.inf, drawn.terms.seconds + absent
    print(f"    {seconds / floor:.2f} times the floor of {floor:.1f} s, and {sent / needed:.2f} times the bytes; "
          f"{(sent - needed) / rate:.1f} s resent, {seconds - absent - sent / rate:.1f} s idle; "
          f"{len(store.log)} requests at {rate / 1e6:.0f} MB/s; "
          f"{'the same catalog' if is_right else 'NOT DONE' if seconds == math.inf else 'ANOTHER CATALOG'}", flush=True)
    peak_mb = max(fleet.peak_bytes() for fleet in fleets) / 2**20
    fits = not drawn.memory_mb or peak_mb <= drawn.memory_mb
    print(f"    At most {peak_mb:.0f} MB on a machine{', which is MORE THAN --memory' * (not fits)}.", flush=True)
    if store.busy_seconds > 0.6 * seconds:
        print(f"    The store's one thread was busy for {store.busy_seconds / seconds:.0%} of that time, "
              "so the number of requests may have been the limit.")
    return seconds / floor, sent / needed, is_right and fits


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("blockwork", nargs="?", default=BLOCKWORK)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(1, 13))
    parser.add_argument("--describe", action="store_true", help="run nothing")
    parser.add_argument("--keep", type=Path, help="a folder for each draw's event logs and the store's requests")
    parser.add_argument("--calm", action="store_true", help="leave the faults out")
    options = parser.parse_args()
    blockwork = os.path.abspath(shutil.which(options.blockwork) or options.blockwork)
    results = []
    for drawn in map(draw, options.seeds):
        drawn = replace(drawn, faults=()) if options.calm else drawn
        print(f"{drawn.seed}. {drawn}", flush=True)
        if options.describe:
            continue
        with tempfile.TemporaryDirectory(prefix="fleets-") as folder:
            results.append(measure(blockwork, drawn, Path(folder)))
            if options.keep:
                shutil.copytree(folder, options.keep / str(drawn.seed), dirs_exist_ok=True,
                                ignore=shutil.ignore_patterns("record", "*.csv", "undisturbed*", "ledger", "secret"))
    for column, what in enumerate(("time over floor", "bytes over needed") if results else ()):
        values = [result[column] for result in results]
        print(f"{what}: median {statistics.median(values):.2f}, worst {max(values):.2f}")
    return not all(has_passed for *_, has_passed in results)


if __name__ == "__main__":
    sys.exit(main())
