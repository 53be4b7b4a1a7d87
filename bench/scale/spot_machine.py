"""spot_machine.py BLOCKWORK SCRATCH STORE:PORT RUN HOST INDEX: the life of one machine of ../years.py.

It takes part in the floor, starts its node when the timetable says so, takes it away as the cloud would, and leaves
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
from pathlib import Path
from typing import Any

from samples import sampling
from spot_plan import RECORD, Board, Plan, Timetable  # which extends the path for the next

from harness import family, processor_seconds

STATUS_LEAD_S = 3  # The machines ask for the coordinator's name so long before it goes.
FLOOR_CONNECTIONS = 8  # for each worker


def take_part_in_floor(program: str, board: Board, plan: Plan, index: int) -> None:
    urls = [f"http://{plan.servers[0]}/bucket/{RECORD}/day_{index * plan.floor_days + day:06}.nc"
            for day in range(plan.floor_days)]
    command = [str(Path(program).with_name("download_floor")), "decode", str(FLOOR_CONNECTIONS * plan.processes)]
    with subprocess.Popen([*command, *urls], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as floor:
        assert floor.stdout is not None and floor.stdout.readline() == "ready\n"
        board.put(f"ready-{index}", True)
        time.sleep(max(0, board.wait_for("floor-begins") - time.time()))
        board.put(f"floor-{index}", json.loads(floor.communicate("\n")[0]))


class Machine:
    def __init__(self, program: str, folder: Path, board: Board, plan: Plan, index: int) -> None:
        self.program, self.folder, self.prefix, self.plan, self.index = program, folder, board.prefix, plan, index
        self.table = Timetable(**board.wait_for("timetable"))
        self.events: list[dict[str, Any]] = []
        self.processor_before = processor_seconds()

    def note(self, event: str, **more: Any) -> None:
        self.events.append(dict(time=time.time(), by=f"m{self.index}", event=event, **more))

    def start(self, host: str, when: float, machines: int) -> None:
        (secret := self.folder / "secret").touch(0o600)
        secret.write_text(self.plan.secret)
        time.sleep(max(0, when - time.time()))
        with (self.folder / "said").open("w") as said:
            self.node = subprocess.Popen(
                [self.program, "node", f"--name=m{self.index}", f"--listen={host}", f"--machines={machines}",
                 f"--processes={self.plan.processes}", f"--store={self.folder}/store", f"--logs={self.folder}/logs",
                 f"--secret={secret}", f"--ledger={self.prefix}/ledger", "--", self.program, "census",
                 f"s3://bucket/{RECORD}/day_*.nc", "--smooth=8", f"--memory={self.plan.memory_mb}M", "--json",
                 f"--grace={self.plan.notice_s * 2 / 3}", "-o", f"{self.prefix}/eddies.parquet"],
                stdout=said, stderr=said, cwd=self.folder)

    def runs_until(self, when: float) -> bool:
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.note("exited", status=self.node.wait(max(0, when - time.time())),
                      processor=processor_seconds() - self.processor_before)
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
        staying = [index for index in range(self.plan.machines) if index % 4]
        staying.sort(key=lambda index: index < coordinator)
        return self.index in staying[:self.plan.machines // 8]

    def await_end(self) -> None:
        """Returns when the machine is due to go, or once its node has ended."""
        table = self.table
        if self.index >= self.plan.machines:
            self.runs_until(table.limit)
        elif self.index % 4:
            if self.runs_until(table.burst - STATUS_LEAD_S):
                self.runs_until(table.burst if self.is_in_burst() else table.all_go)
        elif self.runs_until(table.notice):
            self.node.terminate()
            self.runs_until(min(table.notice + self.plan.notice_s, table.all_go))

    def live(self, host: str) -> None:
        if self.index < self.plan.machines:
            self.start(host, self.table.start, self.plan.machines)
        else:
            self.start(host, self.table.new_fleet, self.plan.new_machines)
        try:
            with sampling() as taken:
                self.await_end()
            self.note("samples", samples=taken)
        finally:
            if self.node.poll() is None:
                self.vanish()
        self.note("said", detail=(self.folder / "said").read_text()[-2000:])
        for log in self.folder.glob("logs/*.jsonl"):
            self.events += [json.loads(line) for line in log.read_text().splitlines() if line.endswith("}")]


def main(program: str, scratch: str, results: str, run: str, host: str, index: str) -> None:
    board = Board(results, run)
    plan = Plan(**board.wait_for("plan"))
    os.environ.update(board.store.environment, AWS_ENDPOINT_URL=f"http://{plan.servers[0]}", no_proxy="*")
    if int(index) < plan.machines:
        board.wait_for("all-serving")
        take_part_in_floor(program, board, plan, int(index))
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        machine = Machine(os.path.abspath(program), Path(folder).resolve(), board, plan, int(index))
        try:
            machine.live(host)
        finally:
            board.put(f"events-{index}", machine.events)


if __name__ == "__main__":
    main(*sys.argv[1:])
