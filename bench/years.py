"""The census of 32 years or a small copy of it, from a throttled store, on spot machines with no disk that lasts.

A quarter of the machines go on 30 s of notice, an eighth with the coordinator go on none, and then all go. Three
quarters as many come a minute later. Each worker has 23 daily files, and the store is the limit.
The events of each run are left in the scratch folder. scale/README.md says how to run it on separate machines.
"""
import argparse
import contextlib
import dataclasses
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from pyarrow.fs import S3FileSystem

from harness import BLOCKWORK, ROOT, SCRATCH, Figures, expect, row, run_job
from record_layouts import WRITTEN_DAYS
from throttled_store import serving

sys.path += [str(ROOT / "bench/scale"), str(ROOT / "tests/cluster")]
from object_store import DIES_WITH_PARENT, KEY_ID, SECRET, ObjectStore  # noqa: E402
from repeating_catalog import first_difference, row_groups  # noqa: E402
from spot_plan import BUCKET, RECORD, Board, Plan, Timetable  # noqa: E402
from spot_server import make_record  # noqa: E402

DAYS, WORKERS = 11_688, 512  # of the real run
FLOOR_SHARE = 0.1  # of the days
Events = list[dict[str, Any]]


@dataclasses.dataclass
class Size:
    shape: list[int]
    worker_mb_s: float  # of the store
    notice_s: float
    absence_s: float
    worker_mb: int  # of memory


SIZES = dict(real=Size([50, 2041, 4320], 25_000 / WORKERS, 30, 60, 1500),
             small=Size([28, 1023, 4320], 12, 30, 60, 1000), short=Size([7, 1023, 4320], 12, 9, 25, 1000))


def make_plan(options: argparse.Namespace) -> Plan:
    size, workers = SIZES[options.size], options.machines * options.processes
    days = options.days or DAYS * workers // WORKERS
    shape = [options.levels or size.shape[0], *size.shape[1:]]
    with tempfile.TemporaryDirectory(dir=SCRATCH) as folder:
        subprocess.run([BLOCKWORK, "secret", secret := Path(folder, "secret")], check=True, capture_output=True)
        return Plan(shape, days, max(round(days * FLOOR_SHARE / options.machines), WRITTEN_DAYS), options.servers,
                    (options.mb_s or size.worker_mb_s * workers) * 1e6, options.machines, options.processes,
                    size.worker_mb * options.processes, size.notice_s, secret.read_text())


@contextlib.contextmanager
def on_this_host(plan: Plan, name: str) -> Iterator[str]:
    """Starts the store, the servers and the machines, and gives the store's address."""
    with tempfile.TemporaryDirectory(dir=SCRATCH) as folder, ObjectStore(folder) as results:
        results.request("PUT", BUCKET)
        address = results.server.removeprefix("http://")
        commands = [["spot_server.py", address, name, str(index)] for index in range(len(plan.servers))]
        commands += [["spot_machine.py", BLOCKWORK, folder, address, name, f"127.0.0.{2 + index}", str(index)]
                     for index in range(plan.machines + plan.new_machines)]
        for script, *words in commands:
            subprocess.Popen([*DIES_WITH_PARENT, sys.executable, ROOT / "bench/scale" / script, *words])
        yield address


def bytes_by_second(reports: list[dict[str, Any]]) -> Counter[int]:
    return sum((Counter(dict(report["seconds"])) for report in reports), Counter())


def measure_floor(board: Board, plan: Plan) -> tuple[float, float]:
    """The seconds and the bytes for all days, at the rate of the whole seconds in which every machine was at work."""
    files = board.gather("serving", len(plan.servers))
    expect(all(one == files[0] for one in files), "the servers have made different files")
    board.put("all-serving", True)
    board.gather("ready", plan.machines)
    board.put("floor-begins", begin := int(time.time()) + 3)
    shares = board.gather("floor", plan.machines)
    board.put("floor-ended", True)
    sent = bytes_by_second(board.gather("sent-to-floor", len(plan.servers)))
    took, sample = sorted(share["seconds"] for share in shares), sum(share["bytes"] for share in shares)
    steady = range(begin + 1, begin + int(took[0]))
    rate, size = sum(sent[second] for second in steady) / len(steady), sample * plan.days / plan.floor_days / len(took)
    row("the floor's sample", f"{sample / 1e9:.1f} GB at {rate / 1e6:.0f} MB/s, where the store allows "
        f"{plan.rate / 1e6:.0f}; a machine took {took[0]:.1f} to {took[-1]:.1f} s")
    return size / rate, size


class Report:
    def __init__(self, board: Board, plan: Plan, table: Timetable, day_bytes: list[int]) -> None:
        """Waits for the run to end."""
        logs = board.gather("events", plan.machines + plan.new_machines, table.limit + 60)
        board.put("ended", True)
        sent = board.gather("sent", len(plan.servers), time.time() + 60)
        self.plan, self.table, self.day_bytes, self.rates = plan, table, min(day_bytes), bytes_by_second(sent)
        self.events = sorted((event for log in logs for event in log), key=lambda one: one["time"])
        self.counts = sum((Counter(one["counts"]) for one in sent), Counter[str]())
        self.slices: list[tuple[float, int, int, int]] = []  # the phase, the day, the bytes, and those beyond its size
        totals: Counter[int] = Counter()
        for when, day, size in sorted(entry for one in sent for entry in one["days"]):
            totals[day] += size
            self.slices.append((when, day, size, min(size, max(totals[day] - day_bytes[day], 0))))

    def named(self, event: str, begin: float = 0, end: float = float("inf")) -> Events:
        return [one for one in self.events if one["event"] == event and begin <= one["time"] < end]

    def cost(self, what: str, begin: float, end: float, rate: float) -> None:
        """The store is the limit, so time is lost only while it idles or sends something again."""
        sent, again = (sum(one[column] for one in self.slices if begin <= one[0] < end) / rate for column in (2, 3))
        row(f"the cost of {what}", f"{end - begin - sent + again:.1f} s, of which {again:.1f} s for fetching again")

    def notice(self) -> None:
        table = self.table
        left = [one["time"] - table.notice for one in self.named("exited", end=table.all_go) if one["status"] == 0]
        said = [one.get("detail", "") for one in self.events if table.notice <= one["time"] < table.burst]
        lost = sum(map(int, re.findall(r"(\d+) computed windows are lost", " ".join(said))))
        expect(not self.named("rollback", table.notice, table.burst), "the notices have caused a rollback")
        row("the machines with notice", f"{len(left)} left with status 0, within {max(left, default=0):.1f} s; "
            f"{lost} computed windows were lost", "all, and none", len(left) == self.plan.machines // 4 and not lost)

    def turnover(self) -> None:
        """A commit is lost if it has a day of which the new fleet fetches most."""
        table, fetched = self.table, Counter[int]()
        for when, day, size, _ in self.slices:
            fetched[day] += size * (when >= table.new_fleet)
        resumed = min(day for day, size in fetched.items() if size > self.day_bytes / 2)
        commits = {int(one["detail"].split()[1].rstrip(",")): one["time"]
                   for one in self.named("commit", end=table.new_fleet)}
        lost = table.all_go - min((when for end, when in commits.items() if end > resumed), default=table.all_go)
        row("the commits lost with all machines", f"{lost:.1f} s of them; {max(commits, default=0)} days were "
            f"committed, and the new fleet began at {resumed}", "5 s", lost <= 5)

    def commits(self) -> None:
        took = Figures([commit["time"] - self.named("checkpoint", end=commit["time"])[-1]["time"]
                        for commit in self.named("commit")])
        row("a commit", took)

    def save(self, path: Path) -> None:
        sent = [dict(time=second, by="store", event="sent", detail=size) for second, size in self.rates.items()]
        events: Events = [dict(time=self.table.start, event="timetable", **dataclasses.asdict(self.table)), *sent]
        path.write_text("".join(json.dumps(one | dict(time=round(one["time"] - self.table.start, 3))) + "\n"
                                for one in sorted(events + self.events, key=lambda one: one["time"])))

    def show(self, floor_s: float, floor_bytes: float) -> None:
        table, counts, rate = self.table, self.counts, floor_bytes / floor_s
        end, least = self.named("exited")[-1]["time"], floor_s + table.new_fleet - table.all_go
        slower, more = (end - table.start) / least, counts["bytes"] / floor_bytes
        row(f"{self.plan.days} days at {rate / 1e6:.0f} MB/s through all losses",
            f"{end - table.start:.1f} s; floor {least:.1f} s; {slower:.3f} times", "1.25", slower <= 1.25)
        row("its bytes", f"{counts['bytes'] / 1e9:.2f} GB; {more:.3f} times the input", "1.1", more <= 1.1)
        row("its requests", f"{counts['GET']} ranges of {counts['bytes'] / counts['GET'] / 1e6:.1f} MB, "
            f"{counts['HEAD']} HEADs, {counts['LIST']} listings; {counts['passed on']} for the ledger, the lasting "
            f"copy and the catalog, with {counts['bytes passed on'] / 1e6:.0f} MB")
        self.cost("the start", table.start, table.notice, rate)
        self.cost("the notices", table.notice, table.burst, rate)
        self.cost("the burst", table.burst, table.all_go, rate)
        self.cost("the new fleet, and of the end", table.new_fleet, end, rate)
        self.commits()
        self.notice()
        self.turnover()


def undisturbed_period(board: Board, plan: Plan) -> pa.Table:
    with (serving(make_record(plan.shape, WRITTEN_DAYS + 1), float("inf")) as store,
          tempfile.TemporaryDirectory(dir=SCRATCH) as folder):
        os.environ.update(board.store.environment, AWS_ENDPOINT_URL=store.endpoint)
        run_job(["census", f"s3://bucket/{RECORD}/day_*.nc", "--smooth=8", "--memory=4G", "-o", f"{folder}/e.parquet"])
        return pq.read_table(f"{folder}/e.parquet")


def check_catalog(board: Board, plan: Plan) -> None:
    expected = undisturbed_period(board, plan)
    files = S3FileSystem(access_key=KEY_ID, secret_key=SECRET, region=board.store.region,
                         endpoint_override=board.store.server)
    with files.open_input_file(f"{board.prefix}/eddies.parquet".removeprefix("s3://")) as catalog:
        difference = first_difference(row_groups(catalog), expected, plan.days)
        expect(not difference, f"the catalog is not what an undisturbed census on one machine implies: {difference}")
        row("the catalog", f"{pq.read_metadata(catalog).num_rows} rows in {catalog.size() / 1e6:.0f} MB, all right")


def parse_options(words: tuple[str, ...]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", choices=SIZES, default="small",
                        help="`short` has 75 s of work on smaller files, 9 s of notice, and 25 s without machines")
    parser.add_argument("--machines", type=int, default=16, help="a multiple of 8")
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--days", type=int)
    parser.add_argument("--levels", type=int)
    parser.add_argument("--mb-s", type=float, help="of all servers together")
    parser.add_argument("--servers", type=lambda text: text.split(","), default=["127.0.0.1:7072"],
                        help="HOST:PORT,... for scale/spot_server.py")
    parser.add_argument("--store", metavar="HOST:PORT", help="for the results, if you start all other parts yourself")
    parser.add_argument("--name", default=f"years-{os.getpid()}", help="one that this store has not seen")
    return parser.parse_args(words)


def run(*words: str) -> None:
    options = parse_options(words)
    SCRATCH.mkdir(parents=True, exist_ok=True)
    plan = make_plan(options)
    with contextlib.nullcontext(options.store) if options.store else on_this_host(plan, options.name) as address:
        board = Board(address, options.name)
        if not options.store:
            make_record(plan.shape, plan.days)  # before the servers look for the same files
        board.put("plan", dataclasses.asdict(plan))
        day_bytes = [one.size for one in make_record(plan.shape, plan.days).values()]
        floor_s, floor_bytes = measure_floor(board, plan)
        start, notice, burst, all_go = (time.time() + 3 + floor_s * quarters / 4 for quarters in range(4))
        new_fleet = all_go + SIZES[options.size].absence_s
        table = Timetable(start, notice, burst, all_go, new_fleet, new_fleet + floor_s + 120)
        board.put("timetable", dataclasses.asdict(table))
        report = Report(board, plan, table, day_bytes)
        report.save(SCRATCH / f"{options.name}.jsonl")
        expect([one["status"] for one in report.named("exited", new_fleet)] == [0] * plan.new_machines,
               "the new fleet has not ended by itself")
        report.show(floor_s, floor_bytes)
        check_catalog(board, plan)
        expect(len(report.named("vanished", burst, burst + 2)) == plan.machines // 8, "the burst has missed")


if __name__ == "__main__":
    run(*sys.argv[1:])
