#!/usr/bin/env python3
"""The tasks of docs/tasks.md, beside xarray with Dask and flox on the same cores. Every answer is compared.

    build/venv/bin/python bench/tasks.py [--rows 720] [WORD ...]

Each run has a process of its own. Its clock starts once the libraries are imported, the input is opened and Dask's
cluster is up, whereas Blockwork starts its workers in each call. Dask runs both with threads and with a process for
each core, and a task is judged against the better of those. Memory is the peak of all the processes together.
"""
import argparse
import asyncio
import contextlib
import importlib
import multiprocessing
import os
import pickle
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
import warnings
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import dask
import distributed
import psutil
from harness import ROOT, SCRATCH, expect, family

sys.path.append(str(ROOT / "tests/python"))
import xarray_tasks as tasks  # noqa: E402

SIDES = ["blockwork", "threads", "distributed"]
LIBRARIES = "flox.xarray", "gcm_filters", "scipy.fft", "scipy.ndimage", "scipy.signal", "xgcm", "zarr"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("words", nargs="*", help="run only the tasks whose titles have one of these")
    parser.add_argument("--rows", type=int, default=280, help="of a map, which has twice as many columns (280)")
    parser.add_argument("--days", type=int, default=730, help="(730)")
    parser.add_argument("--days-per-chunk", type=int, default=1, help="of the stores (1)")
    parser.add_argument("--cores", type=int, default=min(16, len(os.sched_getaffinity(0))), help="(16)")
    parser.add_argument("--repeats", type=int, default=1, help="the sides take turns, and the median counts (1)")
    parser.add_argument("--scheduler", choices=SIDES[1:], help="run Dask only in this way")
    parser.add_argument("--input", type=Path, help="a folder in which the input is kept for the next time")
    return parser.parse_args()


def import_libraries() -> None:
    warnings.simplefilter("ignore")
    for name in LIBRARIES:
        importlib.import_module(name)


def over_family(measure: Callable[[Any], float]) -> float:
    """The sum for this process and all below it."""
    total = 0.0
    for pid in family(os.getpid()):
        with contextlib.suppress(psutil.Error):
            total += measure(psutil.Process(pid))
    return total


def in_a_process(function: Callable, *arguments: Any) -> int:
    """Returns the peak of the memory in MB. The process shares its libraries with this one, which thus counts too."""
    (child := multiprocessing.get_context("fork").Process(target=function, args=arguments)).start()
    peak = 0.0
    while child.is_alive():
        before = family(os.getpid())
        size = over_family(lambda process: process.memory_full_info().pss)
        if before == family(os.getpid()):  # a fork or an exit changes every share
            peak = max(peak, size)
        child.join(0.1)
    expect(child.exitcode == 0, f"{function.__name__} failed for {arguments[0]}")
    return int(peak) >> 20


@contextlib.contextmanager
def cluster(cores: int) -> Iterator[None]:
    """Its workers share their libraries, as Blockwork's do. They are forked before any thread is started, since Dask's
    own way of forking them may deadlock."""
    async def work() -> None:
        async with distributed.Worker(addresses.get(), nthreads=1, memory_limit=0, host="127.0.0.1",
                                      dashboard_address="127.0.0.1:0") as worker:
            await worker.finished()

    context = multiprocessing.get_context("fork")
    addresses: Any = context.SimpleQueue()
    workers = [context.Process(target=lambda: asyncio.run(work()), daemon=True) for _ in range(cores)]
    for worker in workers:
        worker.start()
    with distributed.Client(n_workers=0, host="127.0.0.1", dashboard_address="127.0.0.1:0") as client:
        for _ in workers:
            addresses.put(client.scheduler.address)
        client.wait_for_workers(cores, timeout=60)
        yield


def run(task: str, side: str, folder: Path, cores: int) -> None:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:cores])  # the parent may watch from the others
    os.chdir(folder)
    os.dup2(os.open("log", os.O_WRONLY | os.O_CREAT, 0o644), 2)
    sys.stderr = sys.stdout  # so that an exception still shows
    sys.argv[1:] = [f"--processes={cores}"]
    with cluster(cores) if side == "distributed" else contextlib.nullcontext():
        exec(tasks.PREAMBLE, names := {"__name__": "task"})
        used, start = over_family(lambda process: sum(process.cpu_times()[:4])), time.monotonic()
        exec(tasks.TASKS[task]["blockwork" if side == "blockwork" else "xarray"], names)
        seconds, used = time.monotonic() - start, over_family(lambda process: sum(process.cpu_times()[:4])) - used
    Path("seconds").write_text(f"{seconds} {used}")
    Path("answer").write_bytes(pickle.dumps({name: names[name] for name in names.keys() & {"answer"}}))


def compare(task: str, *folders: Path) -> None:
    tasks.assert_same(*(tasks.answer_in(one, pickle.loads((one / "answer").read_bytes())) for one in folders))


def remove_outputs(folder: Path) -> None:
    for path in [path for side in SIDES for path in (folder / side).iterdir() if not path.is_symlink()]:
        shutil.rmtree(path) if path.is_dir() else path.unlink()


def measure(task: str, sides: list[str], arguments: argparse.Namespace) -> dict[str, list[float]]:
    """For each side, the medians of the seconds, the processor seconds and the memory."""
    runs: dict[str, list] = {side: [] for side in sides}
    for _ in range(arguments.repeats):
        for side in sides:
            peak = in_a_process(run, task, side, folder := arguments.input / side, arguments.cores)
            runs[side].append([*map(float, (folder / "seconds").read_text().split()), peak])
            if arguments.repeats > 1:
                print("{},{},{:.2f},{:.2f},{}".format(task, side, *runs[side][-1]), file=sys.stderr)
        in_a_process(compare, task, *(arguments.input / side for side in sides[:2]))
        remove_outputs(arguments.input)
    return {side: list(map(statistics.median, zip(*own))) for side, own in runs.items()}


def report(arguments: argparse.Namespace) -> None:
    sides = ["blockwork", arguments.scheduler] if arguments.scheduler else SIDES
    remove_outputs(arguments.input)
    print(f"{arguments.days * arguments.rows ** 2 * 8 >> 20} MB in each variable, on {arguments.cores} cores. Each "
          f"cell has Blockwork, and then Dask ({', '.join(sides[1:])}).\n\n"
          "| task | lines | seconds | processor seconds | MB | times as fast | misses |\n" + "| --- " * 7 + "|")
    speedups = []
    for task, code in tasks.TASKS.items():
        if arguments.words and not any(word.lower() in task.lower() for word in arguments.words):
            continue
        sys.stdout.flush()
        seconds, used, memory = zip(*measure(task, sides, arguments).values())
        lines = tasks.lines_of(code["blockwork"]), tasks.lines_of(code["xarray"])
        speedups.append([one / seconds[0] for one in (min(seconds[1:]), *seconds[1:])])
        misses = [name for name, (ours, *theirs) in dict(lines=lines, time=seconds, memory=memory).items()
                  if ours > min(theirs)]
        cells = [" / ".join(f"{one:.{digits}f}" for one in values)
                 for values, digits in ((lines, 0), (seconds, 2), (used, 1), (memory, 0), (speedups[-1][:1], 1))]
        print(f"| {' | '.join([task, *cells, ', '.join(misses)])} |")
    best, *each = map(statistics.geometric_mean, zip(*speedups))
    print(f"\nThe geometric mean is {best:.2f} times as fast as the better Dask, and the target is 3. It is "
          + " and ".join(f"{mean:.2f} beside {side}" for mean, side in zip(each, sides[1:])) + ".")


def main() -> None:
    arguments = parse_arguments()
    expect(arguments.rows % 4 == 0, "--rows must be a multiple of 4, for the coarsening")
    SCRATCH.mkdir(parents=True, exist_ok=True)
    import_libraries()
    dask.config.set(num_workers=arguments.cores)
    if arguments.input and (arguments.input / "eddies.zarr").exists() and "OPENBLAS_NUM_THREADS" in os.environ:
        return report(arguments)
    folder = arguments.input or Path(tempfile.mkdtemp(dir=SCRATCH))
    try:
        if not (folder / "eddies.zarr").exists():
            folder.mkdir(exist_ok=True)
            words, sys.argv[1:] = sys.argv[1:], []  # they are no run options
            tasks.write_ocean(folder.absolute(), arguments.days, arguments.rows, arguments.days_per_chunk)
            sys.argv[1:] = words
        for side in (folder / side for side in SIDES if not (folder / side).exists()):
            side.mkdir()
            tasks.link_ocean(folder.absolute(), side)
        # An analyst's process is younger than its input. Dask's guide asks for one thread of BLAS in each task.
        sys.exit(subprocess.run([sys.executable, *sys.argv, "--input", folder.absolute()],
                                env=os.environ | {"OPENBLAS_NUM_THREADS": "1"}).returncode)
    finally:
        if not arguments.input:
            shutil.rmtree(folder)


if __name__ == "__main__":
    main()
