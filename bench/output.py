"""The tail of a census with a catalog of 30 million rows, beside the time that the disk needs for it.

The input is noise, in which nearly every tenth cell begins an eddy. So rows are made about as fast as
a cluster makes them, and far faster than one host makes them from an ocean.
"""
import functools
import hashlib
import itertools
import json
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from xml.etree import ElementTree

import netCDF4
import numpy

from harness import BLOCKWORK, REPEATS, ROOT, SCRATCH, Figures, expect, row, timed
from scale.disk_floor import disk_floor

sys.path.append(str(ROOT / "tests/cluster"))
from object_store import ObjectStore  # noqa: E402
from zarr_reader import read_zarr_array  # noqa: E402

ROWS = int(os.environ.get("BENCH_ROWS", 30_000_000))
CRITERIA = ["--smooth", "0", "--min-cells", "1"]
SHAPE = (512, 1024)
FOLDER = SCRATCH / "output"


@functools.cache
def noise():
    """Two snapshots, each a file, and how many rows they give."""
    files = [SCRATCH / f"noise{index}.nc" for index in range(2)]
    for file in files:
        with netCDF4.Dataset(file, "w") as out:
            for name, length, units in zip(["lat", "lon"], SHAPE, ["degrees_north", "degrees_east"]):
                out.createDimension(name, length)
                out.createVariable(name, "f8", [name])[:] = numpy.linspace(10, 60, length)
                out[name].units = units
            for name in "uv":
                out.createVariable(name, "f4", ["lat", "lon"])[:] = numpy.random.normal(size=SHAPE)
    timed([BLOCKWORK, "census", *files, *CRITERIA, "-o", SCRATCH / "noise.csv"])
    timed([sys.executable, ROOT / "reference/census.py", *files, *CRITERIA, "--check", SCRATCH / "noise.csv"])
    return files, (SCRATCH / "noise.csv").read_bytes()


@dataclass
class Run:
    """Seconds, from the logs and the clock."""
    analysis: float  # from the launch until the last row has been made
    tail: float  # from then until the catalog has its name
    exit: float  # from then until the last machine has ended
    floor: float  # to write and sync as many bytes, once


def read_column(catalog, name):
    if catalog.suffix == ".zarr":
        return read_zarr_array(catalog / name)
    with netCDF4.Dataset(catalog) as file:
        file.set_auto_mask(False)
        return file[name][:]


def check(catalog, rows, digests):
    """The first two snapshots have passed the reference, and the whole is the same in every run."""
    head = noise()[1]
    if catalog.suffix == ".csv":
        with open(catalog, "rb") as file:
            expect(file.read(len(head)) == head, "the catalog begins wrongly")
            digest = hashlib.file_digest(file, "sha1").digest()
    else:
        ids, tracks = (read_column(catalog, name) for name in ["id", "track"])
        known = numpy.array([line.split(b",")[:2] for line in head.splitlines()[1:]], numpy.int64)
        expect(len(ids) == rows and (numpy.diff(ids) > 0).all(), "the ids are not all there, in order")
        expect((ids[:len(known)] == known[:, 0]).all() and (tracks[:len(known)] == known[:, 1]).all(),
               "the catalog begins wrongly")
        digest = hashlib.sha1(tracks).digest()
    expect(digests.setdefault(catalog.suffix, digest) == digest, "two runs wrote different catalogs")


def commands_for(census, machines):
    """Each of several machines is `blockwork node` on cores of its own, but all share this host's disk."""
    workers = max(1, os.cpu_count() // 2 // machines)
    if machines == 1:
        return [[*census, "--processes", workers, "--dir", FOLDER / "m0"]]
    timed([BLOCKWORK, "secret", FOLDER / "secret"])
    cores = sorted(os.sched_getaffinity(0))
    own_cores = [",".join(str(cores[(index * workers + i) % len(cores)]) for i in range(workers))
                 for index in range(machines)]
    return [["taskset", "--cpu-list", own_cores[index],
             BLOCKWORK, "node", "--name", f"m{index}", "--machines", machines, "--processes", workers,
             "--listen", f"127.0.0.{2 + index}", "--secret", FOLDER / "secret", "--ledger", FOLDER / "ledger",
             "--store", FOLDER / f"m{index}", "--", *census] for index in range(machines)]


def upload_floor(store, size):
    """The seconds in which 16 threads send so many bytes as one object, in parts of the size that a job uses."""
    url, part = "s3://bucket/floor", os.urandom(8 << 20)
    numbers = range(1, size // len(part) + 2)
    start = time.monotonic()
    upload = ElementTree.fromstring(store.request("POST", url, uploads="")).find("{*}UploadId").text
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda number: store.request("PUT", url, part, partNumber=number, uploadId=upload), numbers))
    etag = hashlib.md5(part).hexdigest()
    parts = "".join(f"<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>" for number in numbers)
    store.request("POST", url, f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode(), uploadId=upload)
    return time.monotonic() - start


def run_into_bucket(name, machines, digests):
    """The blocks send their rows as a part of the analysis, so compare the sum of that and the tail."""
    with ObjectStore(SCRATCH / "s3") as store:
        os.environ.update(store.environment, AWS_ENDPOINT_URL=store.server)
        result = run(name, machines, digests, store)
    shutil.rmtree(SCRATCH / "s3")
    return result


def run(name, machines, digests, store=None):
    files, head = noise()
    snapshots = 2 * -(-ROWS // (head.count(b"\n") - 1))
    shutil.rmtree(FOLDER, ignore_errors=True)
    FOLDER.mkdir()
    subprocess.run(["sync", "--file-system", FOLDER], check=True)
    catalog = FOLDER / name
    census = [BLOCKWORK, "census", *itertools.islice(itertools.cycle(files), snapshots), *CRITERIA, "--json",
              "-o", f"s3://bucket/{name}" if store else catalog]
    commands = commands_for(census, machines)
    start = time.time()
    with ThreadPoolExecutor(machines) as pool:
        outcomes = [json.loads(printed) for _, printed in pool.map(timed, commands)]
    end = time.time()
    events = {note["event"]: note["time"] for log in FOLDER.glob("m*/logs/*.jsonl")
              for note in map(json.loads, log.read_text().splitlines())}
    (rows,) = [outcome["eddies"] for outcome in outcomes if "eddies" in outcome]
    if store:
        store.download(f"s3://bucket/{name}", catalog)
    check(catalog, rows, digests)
    size = sum(path.stat().st_size for path in [catalog, *catalog.rglob("*")] if path.is_file())
    shutil.rmtree(FOLDER)
    FOLDER.mkdir()
    subprocess.run(["sync", "--file-system", FOLDER], check=True)
    result = Run(events["result-made"] - start, events["delivered"] - events["result-made"], end - events["delivered"],
                 upload_floor(store, size) if store else disk_floor(FOLDER / "floor", size))
    shutil.rmtree(FOLDER)
    print(f"{name}, {machines} machines, {rows} rows, {size} bytes: {result}", file=sys.stderr)
    return result


def tail():
    cases = list(itertools.product(["catalog.csv", "catalog.nc", "catalog.zarr"], [1, 8]))
    digests = {}
    rounds = [[run(name, machines, digests) for name, machines in cases] for _ in range(REPEATS)]
    for (name, machines), runs in zip(cases, zip(*rounds)):
        analysis, seconds, exits, floor = (Figures([getattr(one, what) for one in runs])
                                           for what in ["analysis", "tail", "exit", "floor"])
        what = f"`{name}` of {ROWS / 1e6:.0f} million rows, {machines} machine{'s' * (machines > 1)}"
        row(f"{what}, from the end of the analysis", f"{seconds}; the disk alone {floor}; the analysis {analysis}",
            "1.2 times the disk alone, or 0.5 s", seconds.worst <= max(1.2 * floor.median, 0.5))
        row("the same, from the catalog to the last machine's exit", exits, "1 s", exits.worst <= 1)

    local = Figures([one[cases.index(("catalog.csv", 8))].analysis for one in rounds])
    sent = [run_into_bucket("catalog.csv", 8, digests) for _ in range(REPEATS)]
    seconds = Figures([one.analysis + one.tail - local.median for one in sent])
    floor = Figures([one.floor for one in sent])
    row("the CSV of 8 machines into an object store on this host, beyond the analysis",
        f"{seconds}; a plain upload {floor}", "1.25 times that", seconds.worst <= 1.25 * floor.median)


if __name__ == "__main__":  # single runs, such as: output.py catalog.nc:8 s3://catalog.csv:8
    SCRATCH.mkdir(parents=True, exist_ok=True)
    seen = {}
    for case in sys.argv[1:]:
        name, _, machines = case.removeprefix("s3://").rpartition(":")
        print(case, (run_into_bucket if case.startswith("s3://") else run)(name, int(machines), seen), flush=True)
