"""What `census --append` of one day costs, and `--select` of a tenth of the days, beside the whole record."""
import os
import shutil
from pathlib import Path

import netCDF4
import numpy as np
from harness import SCRATCH, Figures, expect, row, run_job

DAYS = int(os.environ.get("BENCH_APPEND_DAYS", 60))


def write_day(folder: Path, day: int) -> Path:
    """Noise, which has about 100,000 eddies."""
    path = folder / f"day{day:04}.nc"
    with netCDF4.Dataset(path, "w") as file:
        for name, values, units in (("time", np.array([day]), "days since 2001-01-01"),
                                    ("y", np.linspace(-60, 60, 500), "degrees_north"),
                                    ("x", np.arange(1000) * 0.36, "degrees_east")):
            file.createDimension(name, len(values))
            file.createVariable(name, "f8", name).units = units
            file[name][:] = values
        for name, values in zip("uv", np.random.default_rng(day).normal(size=(2, 1, 500, 1000))):
            file.createVariable(name, "f4", ("time", "y", "x"))[:] = values
    return path


def census(files: list[Path], *options: str | Path) -> tuple[float, int]:
    """The seconds and the eddies."""
    seconds, outcome = run_job(["census", *files, *"--smooth 0 --sigma 0 --min-cells 1".split(), *options])[:2]
    return seconds, outcome["eddies"]


def one_day() -> None:
    folder = SCRATCH / "append"
    folder.mkdir(parents=True, exist_ok=True)
    files = [write_day(folder, day) for day in range(DAYS)]
    for ending in "parquet", "zarr", "csv", "nc":
        catalog = folder / f"catalog.{ending}"
        selected = [census(files, "-o", catalog, f"--select=time=1:{DAYS // 10}") for _ in range(3)]
        whole = [census(files, "-o", catalog) for _ in range(3)]
        census(files[:-3], "-o", catalog)
        appended = [census(files[:DAYS - left], "-o", catalog, "--append") for left in (2, 1, 0)]
        expect(appended[-1][1] == whole[-1][1], "appending gives another number of eddies")
        for name, runs in ("the whole record", whole), ("`--append`", appended), ("`--select`", selected):
            row(f"{DAYS} days, {whole[-1][1]:,} eddies as {ending}: {name}", str(Figures([run[0] for run in runs])))
    shutil.rmtree(folder)
