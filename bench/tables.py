"""One table in each format and to each kind of destination, beside pyarrow and the storage alone.

    tables.py [FORMAT:DESTINATION ...]      such as parquet:bucket; it needs the Python of build/venv

The job slides, and does nothing but give each window the 32,000 rows of a real snapshot of the census. It has a
machine for each core. They are local ones, or separate ones that share a folder or a bucket on this host.
"""
import json
import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

from harness import BLOCKWORK, REPEATS, SCRATCH, Figures, expect, processor_seconds, row, timed

WINDOWS = int(os.environ.get("BENCH_WINDOWS", 256))
MACHINES = min(8, len(os.sched_getaffinity(0)))
FOLDER, SNAPSHOT = SCRATCH / "tables", SCRATCH / "snapshot.npz"
Measured = dict[str, float]


def rows_of(snapshot: dict[str, np.ndarray], window: int) -> dict[str, np.ndarray]:
    return snapshot | {"snapshot": np.full_like(snapshot["snapshot"], window)}


def job(path: str) -> None:
    import blockwork as bw

    def report(result: Any) -> None:
        peak_kb = int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0])
        print(json.dumps({"writer": time.process_time() - start, "writer_mb": peak_kb / 1000}))

    snapshot = dict(np.load(SNAPSHOT))
    sliding = bw.Job(blocks=WINDOWS, windows=bw.Windows())
    sliding.load(lambda: 0, rereadable=True)
    with sliding.slide():
        pass
    sliding.join_windows(lambda nothing: nothing, list)
    sliding.write_windows(bw.Table(path, {name: values.dtype for name, values in snapshot.items()}),
                          lambda _, block: rows_of(snapshot, block.window))
    start = time.process_time()
    sliding.run(report)


def commands_for(path: str, destination: str) -> list[list[Any]]:
    program = [sys.executable, __file__, "job", path]
    if destination == "local":
        return [[*program, "--machines", MACHINES, "--processes", 1, "--dir", FOLDER / "m0"]]
    timed([BLOCKWORK, "secret", FOLDER / "secret"])
    # These dials of tests/cluster/shim.cpp hold nothing back, and make every folder look like one on NFS.
    np.array([2**62, *[0] * 13, 1]).tofile(FOLDER / "dials")
    shim = ["env", f"LD_PRELOAD={Path(BLOCKWORK).parent / 'libshim.so'}", f"SHIM_DIALS={FOLDER / 'dials'}"]
    return [[*shim, BLOCKWORK, "node", "--name", f"m{index}", "--machines", MACHINES, "--processes", 1,
             "--listen", "127.0.0.1", "--secret", FOLDER / "secret", "--ledger", FOLDER / "ledger",
             "--store", FOLDER / f"m{index}", "--", *program] for index in range(MACHINES)]


def check(path: Path) -> None:
    import polars
    import xarray

    names, snapshot = ["snapshot", "min_w"], np.load(SNAPSHOT)
    read: Any = {".csv": polars.read_csv, ".parquet": polars.read_parquet}.get(path.suffix)
    table = read(path, columns=names) if read else xarray.load_dataset(
        path, drop_variables=[name for name in snapshot if name not in names])
    expect(np.array_equal(table["snapshot"], np.arange(WINDOWS).repeat(len(snapshot["id"])))
           and np.array_equal(table["min_w"], np.tile(snapshot["min_w"], WINDOWS)), f"{path} has other rows")


def run(ending: str, destination: str, store: Any) -> Measured:
    from output import disk_floor, upload_floor

    shutil.rmtree(FOLDER, ignore_errors=True)
    FOLDER.mkdir()
    path, url = FOLDER / f"table.{ending}", f"s3://bucket/{time.time_ns()}/table.{ending}"
    commands = commands_for(url if destination == "bucket" else str(path), destination)
    start, busy = time.time(), processor_seconds()
    with ThreadPoolExecutor(MACHINES) as pool:
        measured = json.loads("".join(printed for _, printed in pool.map(timed, commands)))
    events = {note["event"]: note["time"] for log in FOLDER.glob("m*/logs/*.jsonl")
              for note in map(json.loads, log.read_text().splitlines())}
    measured |= {"all": processor_seconds() - busy, "total": events["delivered"] - start,
                 "tail": events["delivered"] - events["result-made"]}
    if destination == "bucket":
        store.download(url, path)
        for key in store.list():
            store.request("DELETE", key)
    check(path)
    size = sum(file.stat().st_size for file in [path, *path.rglob("*")] if file.is_file())
    shutil.rmtree(FOLDER)
    floor = upload_floor(store, size) if destination == "bucket" else disk_floor(SCRATCH / "floor", size)
    measured |= {"floor": floor, "mb": size / 1e6}
    print(ending, destination, {name: round(value, 2) for name, value in measured.items()}, file=sys.stderr)
    return measured


def with_pyarrow(is_tuned: bool) -> Measured:
    """One thread writes the same row groups to one file, with its own encodings or with ours."""
    import pyarrow.parquet

    snapshot, path = dict(np.load(SNAPSHOT)), SCRATCH / "pyarrow.parquet"
    encodings = {name: "BYTE_STREAM_SPLIT" if values.dtype.kind == "f" else "DELTA_BINARY_PACKED"
                 for name, values in snapshot.items()}
    options: Any = dict(use_dictionary=False, column_encoding=encodings) if is_tuned else {}
    start, busy = time.time(), time.process_time()
    with open(path, "wb") as file:
        with pyarrow.parquet.ParquetWriter(file, pyarrow.table(snapshot).schema, compression="zstd", **options) as out:
            for window in range(WINDOWS):
                out.write_table(pyarrow.table(rows_of(snapshot, window)))
        file.flush()
        os.fsync(file.fileno())
        path.unlink()
        return {"total": time.time() - start, "all": time.process_time() - busy, "mb": file.tell() / 1e6}


def figures(runs: list[Measured]) -> dict[str, Figures]:
    return {name: Figures([one[name] for one in runs]) for name in runs[0]}


def main(cases: list[str]) -> None:
    import xarray
    from output import ObjectStore

    SCRATCH.mkdir(parents=True, exist_ok=True)
    if not SNAPSHOT.exists():
        timed([BLOCKWORK, *"census --synthetic 1,42,2400,3600 --seed 91 --smooth 8 -o".split(), SCRATCH / "one.nc"])
        np.savez(SNAPSHOT, **xarray.load_dataset(SCRATCH / "one.nc", decode_cf=False).to_dataframe())
    with ObjectStore(SCRATCH / "s3") as store:
        os.environ.update(store.environment, AWS_ENDPOINT_URL=store.server)
        rounds = [{case: run(*case.partition(":")[::2], store) for case in cases} for _ in range(REPEATS)]
    shutil.rmtree(SCRATCH / "s3")
    for case in cases:
        of = figures([one[case] for one in rounds])
        row(f"{WINDOWS} snapshots' rows, {case}, {of['mb'].median:.0f} MB",
            f"{of['total']}, of which {of['tail']} after the last row; the storage alone {of['floor']}; "
            f"the writer is busy for {of['writer']}, and all for {of['all']}",
            "1 s after the last row", of["tail"].worst <= 1)
    for is_tuned in False, True:
        of = figures([with_pyarrow(is_tuned) for _ in range(REPEATS)])
        row(f"the same by pyarrow, with {'our' if is_tuned else 'its'} encodings, {of['mb'].median:.0f} MB",
            f"{of['total']}; it is busy for {of['all']}")


if __name__ == "__main__":
    if sys.argv[1:2] == ["job"]:
        job(sys.argv[2])
    else:
        main(sys.argv[1:] or [f"{ending}:{destination}" for destination in ["local", "shared", "bucket"]
                              for ending in ["parquet", "csv", "nc", "zarr"]])
