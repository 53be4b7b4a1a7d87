"""A trivial job on a warm pool, beside the same job on four local machines. The target is at most twice as long.

    build/venv/bin/python bench/pool.py [--size 32] [--repeats 15]
"""

import argparse
import contextlib
import operator
import os
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import blockwork as bw

BLOCKWORK = os.environ.get("BLOCKWORK", Path(__file__).resolve().parents[1] / "build/bin/blockwork")
TARGET = 2
BLOCKS = 64


def drill(**options: Any) -> str:
    words = f"drill --blocks 1,1,{BLOCKS} --rounds 1 --state-bytes 8 --ghost-bytes 0 --merge-bytes 16".split()
    return subprocess.run([BLOCKWORK, *words, *(f"--{name}={value}" for name, value in options.items())],
                          check=True, capture_output=True, text=True).stdout


def own_function(**options: Any) -> int:
    job = bw.Job(blocks=BLOCKS)
    job.self_contained()
    job.load(lambda block: block.id, rereadable=True)
    total = job.merge(lambda number: number, operator.add)
    return job.run(**options).get(total)


@contextlib.contextmanager
def pool_of(machines: int) -> Iterator[str]:
    with subprocess.Popen([BLOCKWORK, "pool", "--dir", "pool", "--machines", str(machines)], text=True,
                          stdout=subprocess.PIPE) as pool:
        try:
            assert pool.stdout and pool.stdout.readline() == "ready\n"
            yield "pool"
        finally:
            pool.terminate()


def compare(job: Callable[..., Any], pool: str, repeats: int) -> float:
    """The two take turns, so that both meet the same load. The first turn warms them up."""
    ways: dict[str, dict[str, Any]] = {"4 local machines": {"machines": 4}, "the pool": {"pool": pool}}
    milliseconds: dict[str, list[float]] = {name: [] for name in ways}
    answers = set()
    for _ in range(repeats + 1):
        for name, options in ways.items():
            time.sleep(0.3)  # The pool's machines clean up after the client has its answer.
            start = time.perf_counter()
            answers.add(job(**options))
            milliseconds[name].append(1000 * (time.perf_counter() - start))
    assert len(answers) == 1, answers
    for name, (first, *times) in milliseconds.items():
        print(f"{job.__name__} on {name}: median {statistics.median(times):.0f} ms, from {min(times):.0f} to "
              f"{max(times):.0f}; the first took {first:.0f}")
    local, pooled = (statistics.median(times[1:]) for times in milliseconds.values())
    return pooled / local


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=int, default=32, help="the pool's machines")
    parser.add_argument("--repeats", type=int, default=15)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder), pool_of(arguments.size) as pool:
        os.environ["BLOCKWORK_ANY_ORDER"] = "1"  # No set plays a part in these jobs.
        for job in drill, own_function:
            ratio = compare(job, pool, arguments.repeats)
            print(f"{job.__name__}: {ratio:.2f} times as long; the target is {'met' if ratio <= TARGET else 'MISSED'}")


if __name__ == "__main__":
    main()
