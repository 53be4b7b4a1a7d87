"""spot_machine.py BLOCKWORK SCRATCH STORE:PORT HOST INDEX: the life of one machine of ../years.py.

It reads the timetable from the store, starts its node when that is due, takes it away as the cloud would, and leaves
its events in the store. The machines' clocks must be in step.
"""
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
sys.path += [str(ROOT / "bench"), str(ROOT / "tests/cluster")]
from harness import family, processor_seconds  # noqa: E402
from object_store import StoreClient  # noqa: E402

BUCKET = "s3://results"
STATUS_LEAD_S = 2  # The machines ask for the coordinator's name so long before it goes.


@dataclass
class Timetable:
    """Times are by the clock. The first fleet has the indices below `machines`, and the second those from there on."""
    machines: int
    processes: int
    census: list[str]
    secret: str
    start: float
    notice: float
    notice_ends: float
    burst: float
    all_go: float
    new_fleet: float
    limit: float

    @property
    def new_machines(self) -> int:
        return self.machines * 3 // 4


class Machine:
    def __init__(self, program: str, folder: Path, table: Timetable, index: int) -> None:
        self.program, self.folder, self.table, self.index = program, folder, table, index
        self.events: list[dict[str, Any]] = []

    def note(self, event: str, **more: Any) -> None:
        self.events.append(dict(time=time.time(), by=f"m{self.index}", event=event, **more))

    def start(self, host: str, when: float, machines: int) -> None:
        (secret := self.folder / "secret").touch(0o600)
        secret.write_text(self.table.secret)
        time.sleep(max(0, when - time.time()))
        with (self.folder / "said").open("w") as said:
            self.node = subprocess.Popen(
                [self.program, "node", f"--name=m{self.index}", f"--listen={host}", f"--machines={machines}",
                 f"--processes={self.table.processes}", f"--store={self.folder}/store", f"--logs={self.folder}/logs",
                 f"--secret={secret}", f"--ledger={BUCKET}/ledger", "--", self.program, *self.table.census],
                stdout=said, stderr=said, cwd=self.folder)

    def runs_until(self, when: float) -> bool:
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.note("exited", status=self.node.wait(max(0, when - time.time())), processor=processor_seconds())
        return self.node.returncode is None

    def vanish(self) -> None:
        """Its connections stay open and silent for as long as another machine could notice."""
        pids = family(self.node.pid)
        for number in signal.SIGSTOP, signal.SIGKILL:
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, number)
            if number == signal.SIGSTOP:
                self.note("vanished")
                shutil.rmtree(self.folder / "store", ignore_errors=True)
                time.sleep(max(0, self.table.all_go + 1 - time.time()))
        self.node.wait()

    def is_in_burst(self) -> bool:
        """The burst takes the coordinator, and those that follow it among the machines that had no notice."""
        status = subprocess.run([self.program, "status", self.folder / "store", "--json"], capture_output=True)
        coordinator = int(json.loads(status.stdout)["coordinator"][1:])
        staying = [index for index in range(self.table.machines) if index % 4]
        staying.sort(key=lambda index: index < coordinator)
        return self.index in staying[:self.table.machines // 8]

    def await_end(self) -> None:
        """Returns when the machine is due to go, or once its node has ended."""
        table = self.table
        if self.index >= table.machines:
            self.runs_until(table.limit)
        elif self.index % 4:
            if self.runs_until(table.burst - STATUS_LEAD_S):
                self.runs_until(table.burst if self.is_in_burst() else table.all_go)
        elif self.runs_until(table.notice):
            self.node.terminate()
            self.runs_until(min(table.notice_ends, table.all_go))

    def live(self, host: str) -> None:
        if self.index < self.table.machines:
            self.start(host, self.table.start, self.table.machines)
        else:
            self.start(host, self.table.new_fleet, self.table.new_machines)
        try:
            self.await_end()
        finally:
            if self.node.poll() is None:
                self.vanish()
        self.note("said", detail=(self.folder / "said").read_text()[-2000:])
        for log in self.folder.glob("logs/*.jsonl"):
            self.events += [json.loads(line) for line in log.read_text().splitlines() if line.endswith("}")]


def main(program: str, scratch: str, address: str, host: str, index: str) -> None:
    server, port = address.split(":")
    store = StoreClient(server, int(port))
    os.environ.update(store.environment)
    while not (text := store.get(f"{BUCKET}/timetable")):
        time.sleep(1)
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        machine = Machine(os.path.abspath(program), Path(folder).resolve(), Timetable(**json.loads(text)), int(index))
        try:
            machine.live(host)
        finally:
            store.put(f"{BUCKET}/events/{index}", json.dumps(machine.events).encode())


if __name__ == "__main__":
    main(*sys.argv[1:])
