"""A census on machines of one core each, which are nodes on this host's loopback, each held to its core.

Loopback costs far less than a network does.
"""
import contextlib
import hashlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from harness import BLOCKWORK, SCRATCH, expect, family


def cores_for(machines: int) -> list[int]:
    allowed = sorted(os.sched_getaffinity(0))
    return [allowed[i % len(allowed)] for i in range(machines)]


def send(process: subprocess.Popen, number: int) -> None:
    for pid in family(process.pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Fleet:
    """Making one starts the job. Use it in a `with` statement, which ends all that it has started."""

    def __init__(self, census: str, cores: list[int], processes: int = 1, program: str = BLOCKWORK) -> None:
        SCRATCH.mkdir(parents=True, exist_ok=True)
        self.folder = folder = Path(tempfile.mkdtemp(dir=SCRATCH))
        self.nodes: list[subprocess.Popen] = []
        self.living: dict[int, int] = {}  # the core of each such node, by its number
        self._rivals: list[subprocess.Popen] = []
        self._program = program
        self._job = (f"--machines {len(cores)} --processes {processes} --secret {folder}/secret "
                     f"--ledger {folder}/ledger -- {program} census {census} -o {folder}/eddies.csv --json")
        subprocess.run([program, "secret", folder / "secret"], check=True, capture_output=True)
        self._start = time.monotonic()
        for core in cores:
            self.add(core)

    def __enter__(self) -> "Fleet":
        return self

    def __exit__(self, *exception: object) -> None:
        for process in self.nodes + self._rivals:
            if process.poll() is None:
                send(process, signal.SIGKILL)
            process.wait()
        shutil.rmtree(self.folder, ignore_errors=True)

    def place(self, number: int) -> tuple[str, str]:
        """The words that come before that node's command, and its address."""
        return "", f"127.0.0.{2 + number}"

    def add(self, core: int) -> subprocess.Popen:
        i = len(self.nodes)
        prefix, address = self.place(i)
        command = (f"{prefix} taskset -c {core} {self._program} node --name m{i} --store {self.folder}/m{i} "
                   f"--listen {address} {self._job}")
        self.nodes.append(subprocess.Popen(command.split(), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL))
        self.living[i] = core
        return self.nodes[i]

    def freeze(self, number: int) -> int:
        """The machine dies silently. Returns the core that this frees."""
        send(self.nodes[number], signal.SIGSTOP)
        return self.living.pop(number)

    def slow_down(self, number: int, rivals: int) -> None:
        command = ["taskset", "-c", str(self.living[number]), "sh", "-c", "while :; do :; done"]
        self._rivals += [subprocess.Popen(command) for _ in range(rivals)]

    def seconds(self) -> float:
        return time.monotonic() - self._start

    def runs_until(self, seconds: float) -> bool:
        """Waits until that long after the start. False if the job ends first."""
        while any(self.nodes[number].poll() is None for number in self.living):
            if self.seconds() >= seconds and not (self.folder / "eddies.csv").exists():
                return True
            time.sleep(0.01)
        return False

    def status(self) -> dict[str, Any]:
        """Empty until the job has one."""
        command = [self._program, "status", f"{self.folder}/m{min(self.living)}", "--json"]
        return json.loads(subprocess.run(command, capture_output=True).stdout or "{}")

    def finish(self) -> tuple[float, dict[str, Any], str]:
        """The seconds until all living nodes have exited, the outcome, and the catalog's digest."""
        self.runs_until(float("inf"))
        seconds, living = self.seconds(), [self.nodes[number] for number in self.living]
        expect(all(node.returncode == 0 for node in living), "a node has failed")
        outcome = max((json.loads(node.communicate()[0]) for node in living), key=len)
        with open(self.folder / "eddies.csv", "rb") as catalog:
            return seconds, outcome, hashlib.file_digest(catalog, "sha1").hexdigest()
