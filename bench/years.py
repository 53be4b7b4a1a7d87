"""A small copy of the census of 32 years, from a throttled store, on spot machines with no disk that lasts.

A quarter of the machines go on 30 s of notice, an eighth with the coordinator go on none, and then all go. Three
quarters as many come a minute later. As in the real run, each worker has 23 daily files, and the store is the limit.
The events of each run are left in the scratch folder, where the floor and the right catalog's digest are kept too.
"""
import argparse
import dataclasses
import hashlib
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from pandas.util import hash_array

from harness import BLOCKWORK, ROOT, SCRATCH, Figures, expect, row, run_job
from long_records import Trial
from record_layouts import DEFLATED, Record, daily_files
from throttled_store import LOOPBACK, Object, Store, serving

sys.path += [str(ROOT / "bench/scale"), str(ROOT / "tests/cluster")]
from object_store import ObjectStore  # noqa: E402
from spot_machine import BUCKET, Timetable  # noqa: E402

DAYS_PER_WORKER = 23  # 11,688 files on 512 cores
CATALOG = f"{BUCKET}/eddies.parquet"
Events = list[dict[str, Any]]


@dataclasses.dataclass
class Size:
    shape: tuple[int, int, int]
    work_s: float
    notice_s: float
    absence_s: float
    worker_mb: int  # of memory, in proportion to a level


SIZES = dict(full=Size((28, 1023, 4320), 300, 30, 60, 1000), short=Size((7, 1023, 4320), 75, 9, 25, 1000))


def census_of(record: Record) -> list[str]:
    return ["census", f"s3://bucket/{record.name}", "--smooth", "8"]


def digest_of(catalog: Path | pa.BufferReader) -> str:
    """Of the values, since a catalog is a folder on a disk, and one object in a bucket."""
    columns = pq.read_table(catalog).columns
    return hashlib.sha256(b"".join(hash_array(column.to_numpy()).tobytes() for column in columns)).hexdigest()


def measure_floor(record: Record, rate: float) -> dict[str, float]:
    with serving(record.objects, rate) as store:
        trial = Trial(record, store)
        return dict(seconds=trial.floor(), bytes=trial.counts["floor"]["bytes"])


def undisturbed_digest(record: Record) -> str:
    with serving(record.objects, float("inf")) as store, tempfile.TemporaryDirectory(dir=SCRATCH) as folder:
        Trial(record, store)
        run_job([*census_of(record), "--memory", "4G", "-o", catalog := Path(folder, "eddies.parquet")])
        return digest_of(catalog)


def kept(name: str, make: Callable[[], Any]) -> Any:
    if not (path := SCRATCH / f"years-{name}.json").exists():
        path.write_text(json.dumps(make()))
    return json.loads(path.read_text())


def make_timetable(options: argparse.Namespace, record: Record, folder: Path) -> Timetable:
    size = SIZES[options.size]
    subprocess.run([BLOCKWORK, "secret", folder / "secret"], check=True, capture_output=True)
    census = [*census_of(record), f"--memory={size.worker_mb * options.processes}M", "-o", CATALOG, "--json",
              f"--grace={size.notice_s * 2 / 3}"]
    start = time.time() + 5
    notice, burst, all_go = (start + size.work_s * quarters / 4 for quarters in (1, 2, 3))
    return Timetable(options.machines, options.processes, census, (folder / "secret").read_text(), start, notice,
                     notice + size.notice_s, burst, all_go, all_go + size.absence_s, start + 4 * size.work_s)


def run_fleets(table: Timetable, store: Store, results: ObjectStore, is_local: bool) -> Events:
    count = table.machines + table.new_machines
    results.put(f"{BUCKET}/timetable", json.dumps(dataclasses.asdict(table)).encode())
    command = [sys.executable, str(ROOT / "bench/scale/spot_machine.py"), BLOCKWORK, str(results.folder),
               store.endpoint.removeprefix("http://")]
    if is_local:
        machines = [subprocess.Popen([*command, f"127.0.0.{2 + index}", str(index)]) for index in range(count)]
        expect(not any([machine.wait() for machine in machines]), "a machine could not follow the timetable")
    while len(names := results.list(f"{BUCKET}/events/")) < count:
        expect(time.time() < table.limit + 60, f"only {len(names)} of {count} machines have reported")
        time.sleep(1)
    return sorted((event for name in names for event in json.loads(results.get(name))), key=lambda one: one["time"])


class Report:
    def __init__(self, table: Timetable, record: Record, sent: list[tuple[float, Object, int]], events: Events) -> None:
        self.table, self.events = table, events
        self.day_bytes = min(one.size for one in record.objects.values())
        days = {one: day for day, one in enumerate(record.objects.values())}
        self.slices: list[tuple[float, int, int, int]] = []  # the time, the day, the bytes, and those beyond its size
        totals: Counter[Object] = Counter()
        for when, one, size in sent:
            totals[one] += size
            self.slices.append((when, days[one], size, min(size, max(totals[one] - one.size, 0))))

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
            f"{lost} computed windows were lost", "all, and none", len(left) == table.machines // 4 and not lost)

    def turnover(self) -> None:
        """A commit is lost if it has a day of which the new fleet fetches most."""
        table, fetched = self.table, Counter[int]()
        for when, day, size, _ in self.slices:
            fetched[day] += size * (when > table.new_fleet)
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
        rates: Counter[int] = Counter()
        for when, _, size, _ in self.slices:
            rates[int(when - self.table.start)] += size
        events = [one | dict(time=round(one["time"] - self.table.start, 3)) for one in self.events]
        events += [dict(time=second, by="store", event="sent", detail=size) for second, size in rates.items()]
        path.write_text("".join(json.dumps(one) + "\n" for one in sorted(events, key=lambda one: one["time"])))


def run(*words: str) -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--short", dest="size", action="store_const", const="short", default="full",
                        help="75 s of work on smaller files, 9 s of notice, and 25 s without machines")
    parser.add_argument("--machines", type=int, default=16, help="a multiple of 8")
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--listen", metavar="HOST:PORT", help="serve machines on which you start scale/spot_machine.py")
    options = parser.parse_args(words)
    size = SIZES[options.size]
    days = DAYS_PER_WORKER * options.machines * options.processes
    record = daily_files(f"years-{size.shape[0]}-levels", size.shape, "NETCDF4_CLASSIC", 0.0006, days,
                         chunksizes=(1, 7, 341, 720), **DEFLATED)
    rate = sum(one.size for one in record.objects.values()) / size.work_s
    name = f"{size.shape[0]}-levels-{days}-days"
    floor = kept(f"{name}-floor", lambda: measure_floor(record, rate))
    host, port = options.listen.split(":") if options.listen else LOOPBACK
    with (tempfile.TemporaryDirectory(dir=SCRATCH) as folder, ObjectStore(folder) as results,
          serving(record.objects, rate, (host, int(port))) as store):
        results.request("PUT", BUCKET)
        store.other_buckets, store.sent = results.server.removeprefix("http://"), []
        if options.listen:
            input("Start the machines, and then press Enter. ")
        table = make_timetable(options, record, Path(folder))
        events = run_fleets(table, store, results, is_local=not options.listen)
        report, counts, catalog = Report(table, record, store.sent, events), store.take_counts(), results.get(CATALOG)
    report.save(SCRATCH / f"years-{os.getpid()}.jsonl")
    exits = report.named("exited", table.new_fleet)
    expect([one["status"] for one in exits] == [0] * table.new_machines, "the new fleet has not ended by itself")
    expect(digest_of(pa.BufferReader(catalog)) == kept(f"{name}-digest", lambda: undisturbed_digest(record)),
           "the catalog differs from that of an undisturbed census on one machine")
    expect(len(report.named("vanished", table.burst, table.burst + 2)) == table.machines // 8, "the burst has missed")

    end, least = exits[-1]["time"], floor["seconds"] + size.absence_s
    slower, more = (end - table.start) / least, counts["bytes"] / floor["bytes"]
    row(f"{len(record.objects)} days at {rate / 1e6:.0f} MB/s through all losses",
        f"{end - table.start:.1f} s; floor {least:.1f} s; {slower:.3f} times", "1.25", slower <= 1.25)
    row("its bytes", f"{counts['bytes'] / 1e9:.2f} GB; {more:.3f} times the input", "1.1", more <= 1.1)
    row("its requests", f"{counts['GET']} ranges of {counts['bytes'] / counts['GET'] / 1e6:.1f} MB, {counts['HEAD']} "
        f"HEADs, {counts['LIST']} listings; {counts['passed on']} for the ledger, the lasting copy and the catalog of "
        f"{len(catalog) / 1e6:.0f} MB, with {counts['bytes passed on'] / 1e6:.0f} MB")
    report.cost("the start", table.start, table.notice, rate)
    report.cost("the notices", table.notice, table.burst, rate)
    report.cost("the burst", table.burst, table.all_go, rate)
    report.cost("the new fleet, and of the end", table.new_fleet, end, rate)
    report.commits()
    report.notice()
    report.turnover()


if __name__ == "__main__":
    run(*sys.argv[1:])
