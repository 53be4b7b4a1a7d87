#!/usr/bin/env python3
"""Runs the benchmarks that are named, or all, and prints a table. Meant for 32 idle cores.

BENCH_REPEATS (3), BENCH_SCRATCH (build/bench, 20 GB) and BLOCKWORK (the command) may be set.
BENCH_BASELINE names the commands of earlier commits. Most comparisons take only the first.
"""
import os
import subprocess
import sys

import analyses
import append
import atlas
import baseline
import census_speed
import commit_cost
import datasets
import detection
import drill
import eddies
import grids
import idle
import labelling
import lasting
import long_records
import memory
import objects
import output
import reading
import sliding
import slow_machine
import trajectories
import wheel_speed
from harness import ROOT, SCRATCH


def script(name, python=sys.executable):
    return lambda: subprocess.run([python, ROOT / "bench" / name], check=True)


BENCHMARKS = {
    "launch": drill.launch, "reference": eddies.reference, "dask": eddies.dask, "memory": eddies.memory,
    "memory-growth": memory.growth, "memory-limit": memory.limited, "spilling": memory.rivals,
    "pool": script("pool.py", ROOT / "build/venv/bin/python"),
    "full-size": memory.full_size,
    "curvilinear": grids.curvilinear, "labels": grids.labels,
    "thresholds": atlas.thresholds, "atlas": atlas.additions, "append": append.one_day,
    "tracks": trajectories.run,
    "death": eddies.death, "even": drill.even, "hot": drill.hot, "commits": drill.commits,
    "all-reduce": drill.all_reduce, "commit-cost": commit_cost.compare, "idle": idle.compare,
    "recovery": drill.recovery, "merges": script("merges.py"), "python": script("python_stencil.py"),
    "compressed": reading.compressed, "uncompressed": reading.uncompressed, "slow-storage": reading.slow,
    "s3-mean": objects.mean,
    "records": long_records.layouts, "records-start": long_records.start, "fleets": script("fleets.py"),
    "many-files": datasets.many_files, "xarray": datasets.xarray,
    "late-death": reading.late_death, "output": output.tail, "slow-machine": slow_machine.compare,
    "census-files": census_speed.files, "census-death": census_speed.one_death,
    "census-deaths": census_speed.many_deaths,
    "sliding": sliding.compare, "slow-link": script("slow_link.py"),
    "lasting": lasting.compare, "years": script("years.py", ROOT / "build/venv/bin/python"),
    "short-death": detection.short_death,
    "label": labelling.compare, "analyses": analyses.compare,
    "persistence": script("persistence.py", ROOT / "build/venv/bin/python"),
    "tables": script("tables.py", ROOT / "build/venv/bin/python"),
    "small_calls": script("small_calls.py", ROOT / "build/venv/bin/python"),
    "untested_versions": script("untested_versions.py", ROOT / "build/venv/bin/python"),
    "references": script("references.py", ROOT / "build/venv/bin/python"),
    "tasks": script("tasks.py", ROOT / "build/venv/bin/python"),
    "wheel": wheel_speed.compare,
    "baseline": baseline.compare}

if __name__ == "__main__":
    names = sys.argv[1:] or BENCHMARKS
    if unknown := set(names) - set(BENCHMARKS):
        sys.exit(f"no benchmark named {', '.join(unknown)}; there are {', '.join(BENCHMARKS)}")
    SCRATCH.mkdir(parents=True, exist_ok=True)
    print(f"Whole-process times on {os.cpu_count()} cores: medians, with the worst run beside them.\n")
    print("| what | measured | target | verdict |\n| --- | --- | --- | --- |", flush=True)
    for name in names:
        BENCHMARKS[name]()
