"""`blockwork tracks` beside pandas and DuckDB, each from the start of its process to a file that is on disk.

Run as a program, this file is one of those peers: `trajectories.py pandas CATALOG OUTPUT`.
"""
import functools
import os
import runpy
import sys
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np

ROOT = Path(__file__).parents[1]
PEER_PYTHON = Path(os.environ.get("BENCH_TRACKS_PYTHON", ROOT / "build/bench-peers/bin/python"))
COPIES = int(os.environ.get("BENCH_TRACKS_COPIES", 20))

EACH_TRACK = """
select track as trajectory, count(*) as length, min(snapshot) as birth, max(snapshot) as death,
       coalesce(sum(step), 0) as distance, coalesce(sum(step) / (death - birth), 'nan') as mean_speed
from (select track, snapshot, 2 * 6371000 * asin(sqrt(
          sin(radians(y - lag(y) over along) / 2) ** 2 +
          sin(radians(x - lag(x) over along) / 2) ** 2 * cos(radians(y)) * cos(radians(lag(y) over along)))) as step
      from eddies window along as (partition by track order by id))
group by track order by track"""


def by_pandas(catalog: str) -> tuple[Any, Any]:
    import pandas as pd

    eddies = pd.read_csv(catalog, engine="pyarrow") if catalog.endswith(".csv") else pd.read_parquet(catalog)
    eddies["polarity"] = np.where(eddies.polarity == "cyclonic", 1, -1).astype("i1")
    eddies["time"] = eddies.snapshot
    obs, each = runpy.run_path(str(ROOT / "reference/tracks.py"))["tracks"](eddies)
    return obs.drop(columns="time"), each.reset_index()


def by_duckdb(catalog: str) -> tuple[Any, Any]:
    import duckdb

    kind, files = ("table", catalog) if catalog.endswith(".csv") else ("view", f"{catalog}/*.parquet")
    duckdb.sql(f"set threads = {len(os.sched_getaffinity(0))}")
    duckdb.sql(f"create {kind} eddies as select * replace (if(polarity = 'cyclonic', 1, -1)::tinyint as polarity) "
               f"from '{files}'")
    return duckdb.sql("from eddies order by track, id").fetchnumpy(), duckdb.sql(EACH_TRACK).fetchnumpy()


def run_peer(peer: str, catalog: str, output: str) -> None:
    tables = {"pandas": by_pandas, "DuckDB": by_duckdb}[peer](catalog)
    with netCDF4.Dataset(output, "w") as file:
        for dimension, table, key in zip(["obs", "trajectory"], tables, ["id", "length"]):
            file.createDimension(dimension, len(table[key]))
            for name in table:
                file.createVariable(name, table[name].dtype, dimension, fill_value=False)[:] = np.asarray(table[name])
    os.fsync(os.open(output, os.O_RDONLY))


def write_ocean(path: Path, shape: tuple[int, int, int]) -> Path:
    """Small eddies, a few of which never die. The record repeats, so that copies of the file make a longer one."""
    from scipy import ndimage

    stream = ndimage.gaussian_filter(np.random.default_rng(0).normal(size=shape), (3, 1.5, 1.5), mode="wrap")
    stream[:, :8] = stream[0, :8]
    with netCDF4.Dataset(path, "w") as file:
        for name, length in zip(["time", "y", "x"], shape):
            file.createDimension(name, length)
        for name, units, end in ("y", "degrees_north", 60), ("x", "degrees_east", 180):
            file.createVariable(name, "f8", name).units = units
            file[name][:] = np.linspace(-end, end, len(file[name]), endpoint=False)
        for name, values in ("u", -np.gradient(stream, axis=1)), ("v", np.gradient(stream, axis=2)):
            file.createVariable(name, "f4", ("time", "y", "x"))[:] = values
    return path


def run() -> None:
    from harness import BLOCKWORK, SCRATCH, alternate, expect, row, run_job, timed, watch_memory

    def seconds(command: list[Any]) -> float:
        Path(command[-1]).unlink(missing_ok=True)
        return float(run_job(command[1:])[0] if command[0] == BLOCKWORK else timed(command)[0])

    if not PEER_PYTHON.exists():
        timed([sys.executable, "-m", "venv", PEER_PYTHON.parents[1]])
        timed([PEER_PYTHON, "-m", "pip", "install", "duckdb", "netCDF4", "pandas", "pyarrow"])
    for shape, copies in ((40, 90, 180), 1), ((40, 360, 720), COPIES):
        ocean = write_ocean(SCRATCH / "swirls.nc", shape)
        for catalog in SCRATCH / "swirls.parquet", SCRATCH / "swirls.csv":
            run_job(["census", *[ocean] * copies, "--smooth", 0, "--ignore-dates", "-o", catalog])
            commands: dict[str, list[Any]] = {"Blockwork": [BLOCKWORK, "tracks", catalog, "-o", SCRATCH / "tracks.nc"]}
            commands |= {peer: [PEER_PYTHON, __file__, peer, catalog, SCRATCH / "tracks.nc"]
                         for peer in ("pandas", "DuckDB")}
            times = alternate(*(functools.partial(seconds, command) for command in commands.values()))
            distances = []
            for (name, command), figures in zip(commands.items(), times):
                peaks: list[tuple[int, int]] = []
                command[-1].unlink()
                (run_job if name == "Blockwork" else timed)(command[name == "Blockwork":], watch_memory(peaks))
                with netCDF4.Dataset(command[-1]) as file:
                    distances.append(file["distance"][:])
                    what = f"{name}, {len(file['id']):,} eddies in {catalog.suffix}"
                expect(np.allclose(distances[0], distances[-1], atol=1e-3), f"{name} gives other distances")
                row(what, f"{figures}, {peaks[0][0] >> 20} MB")


if __name__ == "__main__":
    run_peer(*sys.argv[1:])
