"""Times whole processes, alternately, and checks every answer."""
import contextlib
import json
import os
import resource
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
BLOCKWORK = os.environ.get("BLOCKWORK", str(ROOT / "build/bin/blockwork"))
SCRATCH = Path(os.environ.get("BENCH_SCRATCH", ROOT / "build/bench"))
REPEATS = int(os.environ.get("BENCH_REPEATS", 3))


@dataclass
class Figures:
    """One measurement, repeated."""
    values: list

    @property
    def median(self):
        return statistics.median(self.values)

    @property
    def worst(self):
        return max(self.values)

    def __str__(self):
        return f"{self.median:.2f} s (worst {self.worst:.2f})"


def alternate(*contenders):
    """Each contender returns its seconds. They take turns, so that a busy minute slows all alike."""
    rounds = [[contender() for contender in contenders] for _ in range(REPEATS)]
    return [Figures(list(values)) for values in zip(*rounds)]


def row(what, measured, target="", met=None):
    """Prints one row of the table of results, as Markdown."""
    print(f"| {what} | {measured} | {target} | {'' if met is None else 'met' if met else 'MISSED'} |", flush=True)


def timed(command, meanwhile=None):
    """The seconds from launch to exit, and the standard output."""
    with tempfile.TemporaryFile("w+") as out, tempfile.TemporaryFile("w+") as errors:
        start = time.monotonic()
        with subprocess.Popen([str(word) for word in command], stdout=out, stderr=errors) as process:
            if meanwhile:
                meanwhile(process, start)
        seconds = time.monotonic() - start
        out.seek(0), errors.seek(0)
        if process.returncode != 0:
            sys.exit(f"{' '.join(map(str, command))} failed:\n{errors.read()[-2000:]}")
        return seconds, out.read()


def processor_seconds():
    """Of all the child processes that have ended."""
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def run_job(words, meanwhile=None, program=BLOCKWORK):
    """Runs a blockwork command: its seconds and its outcome. `meanwhile(process, start)` acts on it as it runs."""
    folder = Path(tempfile.mkdtemp(dir=SCRATCH))
    try:
        seconds, out = timed([program, *words, "--json", "--dir", folder], meanwhile)
        return seconds, json.loads(out)
    finally:
        shutil.rmtree(folder)


def children(pid):
    """Those of the main thread first, in the order in which they were forked. A launcher's sweeper is no node."""
    found = []
    with contextlib.suppress(OSError):
        for thread in sorted(os.listdir(f"/proc/{pid}/task"), key=lambda thread: thread != str(pid)):
            with contextlib.suppress(OSError):
                found += map(int, Path(f"/proc/{pid}/task/{thread}/children").read_text().split())
    return [child for child in found if not _is_auxiliary(child)]


def _is_auxiliary(pid):
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/comm").read_bytes() == b"bw-sweeper\n"


def family(pid):
    return [pid, *(member for child in children(pid) for member in family(child))]


def stop_machine(index, after_seconds):
    """The machine hangs: its sockets stay open, and nothing tells the others."""
    def act(process, start):
        time.sleep(max(0, start + after_seconds - time.monotonic()))
        if nodes := children(process.pid):  # otherwise the job has ended, and its caller says how
            for pid in family(nodes[index]):
                os.kill(pid, signal.SIGSTOP)
    return act


def watch_memory(peaks, period_seconds=0.01):
    """Appends the peak proportional set size of the launcher and all below it, and how many they were."""
    def size(pid):
        with contextlib.suppress(OSError, IndexError):
            return 1024 * int(Path(f"/proc/{pid}/smaps_rollup").read_text().split("Pss:")[1].split()[0])
        return 0

    def act(process, start):
        peak = (0, 0)
        while process.poll() is None:
            pids = family(process.pid)
            peak = max(peak, (sum(map(size, pids)), len(pids)))
            time.sleep(period_seconds)
        peaks.append(peak)
    return act


def expect(holds, complaint):
    if not holds:
        sys.exit(f"WRONG: {complaint}")
