#!/usr/bin/env python3
"""Input by kerchunk's references beside the files themselves, and a mean of an Icechunk store beside Dask's.

    references.py [census|opening|icechunk]...
"""
import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import icechunk
import numpy as np
import xarray as xr
from fsspec.implementations.reference import LazyReferenceMapper
from harness import BLOCKWORK, SCRATCH, alternate, expect, row, run_job
from kerchunk.combine import MultiZarrToZarr
from kerchunk.hdf import SingleHdf5ToZarr
from throttled_store import Object, serving

import blockwork as bw

FOLDER = SCRATCH / "references"
FILES = 4000
OPEN = """
import resource, sys, time, blockwork as bw
start = time.monotonic()
bw.open(sys.argv[1], "a")
print(time.monotonic() - start,
      max(resource.getrusage(who).ru_maxrss for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN)) / 1024)
"""


def save(references: dict[str, Any], name: str) -> list[Path]:
    (FOLDER / f"{name}.json").write_text(json.dumps(references))
    mapper = LazyReferenceMapper.create(str(FOLDER / f"{name}.parq"))
    for key in sorted(references, key=lambda key: ".z" not in key):
        mapper[key] = references[key]
    mapper.flush()
    return [FOLDER / f"{name}.json", FOLDER / f"{name}.parq"]


def census() -> None:
    subprocess.run([BLOCKWORK, "synth", "100,1,64,128", "-o", FOLDER / "made.nc"], check=True)
    sea = xr.load_dataset(FOLDER / "made.nc", decode_times=False).drop_encoding()
    paths = [str(FOLDER / f"day_{day:04}.nc") for day in range(FILES)]
    for day, path in enumerate(paths):
        sea.isel(time=[day % 100]).assign_coords(time=("time", [float(day)], sea.time.attrs)).to_netcdf(
            path, encoding=dict.fromkeys("uv", {"zlib": True, "complevel": 1}))
    joined = MultiZarrToZarr([SingleHdf5ToZarr(path).translate() for path in paths], concat_dims=["time"],
                             identical_dims=["y", "x", "depth"]).translate()
    catalogs = set()

    def seconds_of(source: Path | str, options: list[str]) -> float:
        (catalog := FOLDER / "eddies.csv").unlink(missing_ok=True)
        seconds, outcome = run_job(["census", source, *options, "-o", catalog])
        catalogs.add(catalog.read_bytes())
        expect(len(catalogs) == 1 and bool(options) == (outcome["recoveries"] > 0), "the catalogs differ")
        return float(seconds)

    def compare(what: str, sources: Sequence[Path | str], options: list[str]) -> None:
        files, *others = alternate(*(partial(seconds_of, source, options) for source in sources))
        for form, figures in zip(("JSON", "Parquet"), others):
            row(f"census of {FILES} files by {form}{what}", figures, f"the files: {files}",
                figures.median <= files.median)

    sources = [FOLDER / "day_*.nc", *save(joined["refs"], "days")]
    compare("", sources, [])
    compare(", through a death", sources, ["--machines", "3", "--processes", "1", "--kill", "m1@3"])
    (FOLDER / "in_store.json").write_text(sources[1].read_text().replace(str(FOLDER), "s3://bucket"))
    objects = {path.name: Object(path, path.stat().st_size) for path in [*map(Path, paths), FOLDER / "in_store.json"]}
    with serving(objects, 600e6) as store:
        os.environ.update(AWS_ENDPOINT_URL=store.endpoint, AWS_EC2_METADATA_DISABLED="true", AWS_REGION="us-east-1",
                          AWS_ACCESS_KEY_ID="bench", AWS_SECRET_ACCESS_KEY="bench")
        compare(" in a slow store", ["s3://bucket/day_*.nc", "s3://bucket/in_store.json"], [])


def opening() -> None:
    """Each file has a hundred chunks, so the files grow tenfold too. The memory is that of the largest process."""
    def costs(path: Path) -> np.ndarray:
        # A child of this process would begin with its peak of memory, so a shell goes in between.
        command = ["sh", "-c", '"$@" && true', "sh", sys.executable, "-c", OPEN, str(path)]
        runs = [subprocess.check_output(command).split() for _ in range(5)]
        return np.median(np.array(runs, float), axis=0)

    def references(files: int) -> dict[str, Any]:
        for file in range(files):
            (FOLDER / f"{file}.bin").write_bytes(bytes(400))
        about = dict(shape=[files, 400], chunks=[1, 4], dtype="|u1", fill_value=None, order="C", compressor=None,
                     filters=None, zarr_format=2)
        return {"a/.zarray": json.dumps(about)} | {f"a/{file}.{chunk}": [f"{FOLDER}/{file}.bin", 4 * chunk, 4]
                                                   for file in range(files) for chunk in range(100)}

    for few, many in zip(save(references(2_000), "few"), save(references(20_000), "many")):
        for unit, less, more in zip(("s", "MB"), costs(few), costs(many)):
            row(f"opening 2,000,000 references, {many.suffix}", f"{more:.2f} {unit}", f"10 x {less:.2f} {unit}",
                0 < more <= 10 * less)


def mean_of_icechunk() -> None:
    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(str(FOLDER / "repository")))
    session = repository.writable_session("main")
    cells = np.round(8 * np.random.default_rng(0).standard_normal((365, 720, 1440), dtype="f4"))
    xr.Dataset({"u": (("time", "y", "x"), cells)}).to_zarr(session.store, consolidated=False,
                                                           encoding={"u": {"chunks": (1, 720, 1440)}})
    session.commit("a year")
    expected = cells.mean(axis=0)

    def seconds_of(mean: Callable[[Any], Any]) -> float:
        start = time.monotonic()
        found = mean(xr.open_zarr(repository.readonly_session("main").store, consolidated=False).u).values
        seconds = time.monotonic() - start
        expect(np.allclose(found, expected, atol=1e-5), "the mean is wrong")
        return seconds

    ours, theirs = alternate(partial(seconds_of, lambda u: bw.reduce(u, "mean", "time")),
                             partial(seconds_of, lambda u: u.mean("time").compute()))
    row("mean of 1.5 GB in Icechunk", ours, f"Dask: {theirs}", ours.median <= theirs.median)


if __name__ == "__main__":
    BENCHMARKS = {"census": census, "opening": opening, "icechunk": mean_of_icechunk}
    for name in sys.argv[1:] or BENCHMARKS:
        FOLDER.mkdir(parents=True)
        os.chdir(FOLDER)
        try:
            BENCHMARKS[name]()
        finally:
            os.chdir(SCRATCH)
            shutil.rmtree(FOLDER)
