"""The machines of fleets.py, and the faults that they suffer."""
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from fleets_draws import Draw, Fault
from harness import watch_memory

# Reading a process's proportional set size takes milliseconds, so a shorter peak can be missed.
MEMORY_PERIOD_SECONDS = 0.5


def with_descendants(pid: int) -> list[int]:
    try:
        children = [int(child) for task in Path(f"/proc/{pid}/task").iterdir()
                    for child in (task / "children").read_text().split()]
    except OSError:
        children = []
    return [pid, *(one for child in children for one in with_descendants(child))]


def send(pids: list[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Fleet:
    """The machines of one job. Each is a `blockwork node` on loopback, and its disk goes with it."""

    def __init__(self, blockwork: str, folder: Path, drawn: Draw, census: list[str],
                 environment: dict[str, str]) -> None:
        self.blockwork, self.folder, self.drawn, self.environment = blockwork, folder, drawn, environment
        self.catalog = folder / "catalog.csv"
        self.census = [*census, "-o", str(self.catalog), *["--memory", f"{drawn.memory_mb}M"] * bool(drawn.memory_mb)]
        self.dice = random.Random(drawn.seed)
        self.nodes: dict[str, subprocess.Popen] = {}
        self.doomed: set[str] = set()
        self.absent_since: float | None = None
        self.absent_seconds = 0.0
        self.watchers: list[threading.Thread] = []
        self.peaks: list[tuple[int, int]] = []  # for each machine that has ended: its bytes and its processes
        folder.mkdir()
        subprocess.run([blockwork, "secret", folder / "secret"], check=True, capture_output=True)

    def running(self) -> list[str]:
        return [name for name, node in list(self.nodes.items()) if node.poll() is None]

    def is_done(self) -> bool:
        return self.catalog.exists() and any(node.poll() == 0 for node in list(self.nodes.values()))

    def join(self, count: int) -> None:
        expected = self.drawn.machines if self.running() else count
        if self.absent_since:
            self.absent_seconds += time.monotonic() - self.absent_since
            self.absent_since = None
        for name in (f"m{n}" for n in range(len(self.nodes), len(self.nodes) + count)):
            with open(self.folder / f"{name}.txt", "w") as output:
                self.nodes[name] = subprocess.Popen(
                    [self.blockwork, "node", "--name", name, "--listen", "127.0.0.1", "--store", self.folder / name,
                     "--secret", self.folder / "secret", "--ledger", self.folder / "ledger", "--logs",
                     self.folder / "logs", "--machines", str(expected), "--processes", str(self.drawn.processes),
                     "--", *self.census], stdout=output, stderr=output, env=self.environment)
            self.watchers.append(threading.Thread(target=watch_memory(self.peaks, MEMORY_PERIOD_SECONDS),
                                                  args=[self.nodes[name], 0]))
            self.watchers[-1].start()

    def peak_bytes(self) -> int:
        """The most memory that any one machine has had. Call it once all have ended."""
        for watcher in self.watchers:
            watcher.join()
        return max(self.peaks)[0]

    def processes(self, names: list[str]) -> list[int]:
        return [pid for name in set(names) & set(self.running()) for pid in with_descendants(self.nodes[name].pid)]

    def kill(self, names: list[str]) -> None:
        send(self.processes(names), signal.SIGSTOP)  # so that no process sees another of its machine die
        send(self.processes(names), signal.SIGKILL)
        for name in names:
            self.nodes[name].wait()
            shutil.rmtree(self.folder / name, ignore_errors=True)
        if not self.running():
            self.absent_since = self.absent_since or time.monotonic()

    def victims(self, fault: Fault) -> list[str]:
        names = [name for name in self.running() if name not in self.doomed]
        self.dice.shuffle(names)
        if fault.hits_coordinator and names:
            status = subprocess.run([self.blockwork, "status", self.folder / names[0], "--json"], capture_output=True)
            coordinator = json.loads(status.stdout or "{}").get("coordinator")
            names.sort(key=lambda name: name != coordinator)
        return names[:fault.count or None]

    def suffer(self, fault: Fault, has_ended: threading.Event) -> None:
        if has_ended.wait(fault.at) or self.is_done():
            return
        if fault.kind == "join":
            return self.join(fault.count)
        names = self.victims(fault)
        while fault.kind == "slow":  # They run for two fifths of the time.
            pids = self.processes(names)  # Finding them for each signal would starve the store.
            for number, seconds in [(signal.SIGSTOP, 0.024), (signal.SIGCONT, 0.016)] * 50:
                send(pids, number)
                if has_ended.wait(seconds):
                    return
        self.doomed.update(names)
        for name in names * (fault.kind == "notice"):
            self.nodes[name].terminate()
        has_ended.wait(fault.grace)
        self.kill(names)
