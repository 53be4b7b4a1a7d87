"""The processor time that the census needs for a cell, on each kind of stored input.

    cell_cost.py make FOLDER [--seed N]
    cell_cost.py time FOLDER COMMAND... [--inputs NAME,...] [--options "..."]

`make` writes one day of each kind, 2.4 GB in all, and needs the packages of build/venv. `time` makes a longer record of
links to that day, and lets the commands take turns on it. It counts every process of the job, in the program and in
the system. All commands must find the same eddies.
"""
import argparse
import hashlib
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any

BLOCKWORK = Path(__file__).resolve().parents[2] / "build/bin/blockwork"
LEVELS, ROWS, COLUMNS = 7, 2400, 3600
DEFLATED = dict(zlib=True, shuffle=True, complevel=1)
ZARR_CHUNKS = (1, 1, 600, 900)
INPUTS = ["plain.nc", "c-grid.nc", "ssh.nc", "slices.nc", "int16.nc", "zstd.zarr", "blosc.zarr"]


def encoding_of(name: str) -> dict[str, Any]:
    from zarr.codecs import BloscCodec
    encodings: dict[str, dict[str, Any]] = {
        "slices.nc": dict(DEFLATED, chunksizes=(1, 1, ROWS, COLUMNS)),
        "int16.nc": dict(DEFLATED, chunksizes=(1, 7, 341, 720), dtype="i2", scale_factor=6.1e-4, _FillValue=-32767),
        "zstd.zarr": dict(chunks=ZARR_CHUNKS),
        "blosc.zarr": dict(chunks=ZARR_CHUNKS, compressors=[BloscCodec(cname="lz4", shuffle="shuffle")]),
    }
    return encodings[name]


def store_as(path: Path, seed: int) -> None:
    """Noise of 1 mm/s is added, since the made-up ocean has flat patches, which compress as no real one does."""
    import numpy
    import xarray
    sea = xarray.load_dataset(path.with_name("plain.nc"), decode_times=False).drop_encoding()
    random = numpy.random.default_rng(seed)
    for name in "uv":
        sea[name].values += random.standard_normal(sea[name].shape, "f4") * numpy.float32(1e-3)
    if path.name == "ssh.nc":  # Each level of u becomes a day's height.
        time, depth = sea.u.dims[:2]
        height = sea.u.isel({time: 0}, drop=True).rename({depth: time}).drop_attrs(deep=False).assign_attrs(units="m")
        height.assign_coords({time: (time, range(LEVELS), sea[time].attrs)}).to_dataset(name="ssh").to_netcdf(path)
    elif path.suffix == ".nc":
        sea.to_netcdf(path, encoding=dict.fromkeys("uv", encoding_of(path.name)))
    else:
        sea.to_zarr(path, encoding=dict.fromkeys("uv", encoding_of(path.name)), consolidated=False)


def make(folder: Path, seed: int) -> None:
    folder.mkdir(parents=True)
    for name, grid in zip(INPUTS, ("rectilinear", "curvilinear")):
        subprocess.run([str(BLOCKWORK), "synth", f"1,{LEVELS},{ROWS},{COLUMNS}", "--seed", str(seed), "--grid", grid,
                        "-o", str(folder / name)], check=True)
    with ProcessPoolExecutor(4) as pool:
        for job in [pool.submit(store_as, folder / name, seed) for name in INPUTS[2:]]:
            job.result()


def record_of(day: Path, days: int) -> list[str]:
    links = [day.parent / "days" / f"{number:03}-{day.name}" for number in range(days)]
    links[0].parent.mkdir(exist_ok=True)
    for link in links:
        if not link.exists():
            subprocess.run(["cp", "-al", day, link], check=True)
    return [*map(str, links), "--ignore-dates", *(["--ssh", "ssh"] if day.name == "ssh.nc" else [])]


def run(command: str, words: list[str]) -> tuple[float, float, str]:
    """The seconds in the program and in the system, and a digest of the catalog's whole numbers."""
    with tempfile.TemporaryDirectory() as folder, open(f"{folder}/log", "w+") as log:
        job = subprocess.Popen([command, "census", *words, "--dir", f"{folder}/job", "-o", f"{folder}/eddies.csv"],
                               stdout=log, stderr=log)
        _, status, used = os.wait4(job.pid, 0)
        if status != 0:
            sys.exit(Path(log.name).read_text())
        eddies = subprocess.check_output(["cut", "-d,", "-f1-6", f"{folder}/eddies.csv"])
        return used.ru_utime, used.ru_stime, hashlib.sha256(eddies).hexdigest()


def compare(name: str, given: argparse.Namespace) -> None:
    words = [*record_of(given.folder / name, given.days), *given.options.split()]
    with ThreadPoolExecutor(len(given.commands) if given.together else 1) as pool:
        turns = [list(pool.map(lambda command: run(command, words), given.commands)) for _ in range(given.repeats)]
    if len({digest for turn in turns for _, _, digest in turn}) != 1:
        sys.exit(f"{name}: the catalogs differ")
    ns = 1e9 / (given.days * LEVELS * ROWS * COLUMNS)
    for command, runs in zip(given.commands, zip(*turns)):
        whole = " ".join(f"{(user + system) * ns:5.2f}" for user, system, _ in runs)
        in_system = " ".join(f"{system * ns:4.2f}" for _, system, _ in runs)
        print(f"{name:11} {whole} ns a cell, of which the system {in_system}  {command}", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(usage=__doc__)
    parser.add_argument("action", choices=["make", "time"])
    parser.add_argument("folder", type=Path)
    parser.add_argument("commands", nargs="*", default=[str(BLOCKWORK)])
    parser.add_argument("--seed", type=int, default=91)
    parser.add_argument("--inputs", default=",".join(INPUTS))
    parser.add_argument("--days", type=int, default=12)
    parser.add_argument("--together", action="store_true", help="run all at once, which is fairer on a busy host")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--options", default="--smooth 8 --blocks 12,1,8,8 --processes 4 --memory 8G")
    arguments = parser.parse_args()
    if arguments.action == "make":
        make(arguments.folder, arguments.seed)
    else:
        for each in arguments.inputs.split(","):
            compare(each, arguments)
