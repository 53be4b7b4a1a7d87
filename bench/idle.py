"""What a machine costs while it has nothing to do: its processor time, and its memory at a million blocks."""
import contextlib
import os
import shutil
import signal
import statistics
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from harness import BLOCKWORK, SCRATCH, alternate, expect, row

HOME = SCRATCH / "idle"
MILLION_BLOCKS = ["drill --blocks 64,128,128 --ghost-bytes 8 --state-bytes 8",
                  "census --synthetic 1,1,16384,16384 --smooth 8 --blocks 1,1,1024,1024 -o out.csv",
                  "census --synthetic 16384,4,240,360 --smooth 8 --blocks 16384,1,8,8 --window 16384 -o out.csv"]
# The profiler of a young job samples more often.
WARM_UP_SECONDS = float(os.environ.get("BENCH_IDLE_AFTER", 50))


@contextlib.contextmanager
def nodes(job: str, machines: int, started: int) -> Iterator[list[int]]:
    shutil.rmtree(HOME, ignore_errors=True)
    HOME.mkdir(mode=0o700, parents=True)
    subprocess.run([BLOCKWORK, "secret", HOME / "secret"], check=True, capture_output=True)
    common = f"--machines {machines} --processes 1 --secret secret --ledger ledger".split()
    processes = [subprocess.Popen([BLOCKWORK, "node", "--name", f"n{i}", "--listen", f"127.1.0.{i + 1}", "--store",
                                   f"n{i}", *common, "--", BLOCKWORK, *job.split()], cwd=HOME,
                                  stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)
                 for i in range(started)]
    try:
        yield [process.pid for process in processes]
        expect(all(process.poll() is None for process in processes), "a machine ended while it was measured")
    finally:
        for process in processes:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
        for process in processes:
            process.wait()


def with_descendants(pid: int) -> list[int]:
    lists = Path(f"/proc/{pid}/task").glob("*/children")
    return [pid, *(one for path in lists for child in path.read_text().split() for one in with_descendants(int(child)))]


def percent_of_a_core() -> float:
    """The median of 16 machines, of which one has the job's only block."""
    def seconds(pid: int) -> float:
        return sum(int(path.read_text().split()[0]) for one in with_descendants(pid)
                   for path in Path(f"/proc/{one}/task").glob("*/schedstat")) / 1e9

    with nodes("drill --blocks 1,1,1 --rounds 1000000 --passes 100000 --merge-every 1000000", 16, 16) as pids:
        time.sleep(WARM_UP_SECONDS)
        before = {pid: seconds(pid) for pid in pids}
        time.sleep(5)
        return statistics.median(seconds(pid) - before[pid] for pid in pids) / 5 * 100


def megabytes_before_start(job: str) -> float:
    with nodes(job, 256, 1) as [pid]:
        time.sleep(3)
        return sum(int(Path(f"/proc/{one}/smaps_rollup").read_text().split("Pss:")[1].split()[0])
                   for one in with_descendants(pid)) / 1024


def compare() -> None:
    [percent] = alternate(percent_of_a_core)
    row("an idle machine's share of a core", f"{percent.median:.2f}%, at worst {percent.worst:.2f}%",
        "at most 0.3%", percent.median <= 0.3)
    for job in MILLION_BLOCKS:
        megabytes = megabytes_before_start(job)
        row(f"one machine of 256, before {job}", f"{megabytes:.0f} MB", "at most 100 MB", megabytes <= 100)
