"""Files for the census and the library's calls, and what NumPy, SciPy and reference/census.py make of them."""

import functools
import os
import re
import subprocess
import sys
import warnings
from pathlib import Path

import numpy as np
from machines import BLOCKWORK, ROOT

FORMATS = ["nc", "deflated", "series", "zarr"]
PROMISE_OF = {"quantile": 95, "reduce": 95, "histogram": 95, "top": 95, "map_overlap": 96, "label": 97, "census": 93}


def make_input(folder, plan):
    """Writes two oceans of one shape, as old.nc and new.nc, and in the plan's format in old/ and new/."""
    import xarray

    snapshots = plan["snapshots"]
    for seed, name in enumerate(["old", "new"], plan["seed"]):
        subprocess.run([BLOCKWORK, "synth", f"{snapshots},2,48,96", "--seed", str(seed), "-o", folder / f"{name}.nc"],
                       check=True, capture_output=True)
        (folder / name).mkdir()
        data = xarray.load_dataset(folder / f"{name}.nc", decode_times=False).drop_encoding()
        data.attrs = {}
        if plan["format"] == "zarr":
            with warnings.catch_warnings(action="ignore"):
                data.to_zarr(folder / name / "ocean.zarr", encoding={one: {"chunks": (1, 1, 24, 96)} for one in "uv"})
        elif plan["format"] == "series":
            files = plan.get("files", 4)
            for part, times in enumerate(np.split(np.arange(snapshots), files)):
                data.isel(time=times).to_netcdf(folder / name / f"ocean{part:0{len(str(files))}}.nc")
        elif plan["format"] == "uneven":  # Two late files have other chunks and compression.
            odd = np.random.default_rng(seed).choice(range(snapshots // 2, snapshots - 1), 2)
            for day in range(snapshots):
                storage = {"zlib": True, "shuffle": day in odd,
                           "chunksizes": (1, 2, 20, 36) if day in odd else (1, 1, 48, 96)}
                data.isel(time=[day]).to_netcdf(folder / name / f"ocean{day:03}.nc",
                                                encoding=dict.fromkeys("uv", storage))
        else:
            deflated = {one: {"zlib": True, "chunksizes": (1, 1, 48, 96)} for one in "uv"}
            data.to_netcdf(folder / name / "ocean.nc", encoding=deflated if plan["format"] == "deflated" else {})
    subprocess.run(["cp", "-r", folder / "old", folder / "input"], check=True)
    return sorted(map(str, (folder / "input").iterdir()))


def as_csv(path):
    import pandas
    import xarray

    if path.suffix == ".csv":
        return path.read_text(errors="replace")
    try:
        if path.suffix == ".parquet":
            return pandas.read_parquet(path).to_csv(index=False)
        with warnings.catch_warnings(action="ignore"), xarray.open_dataset(
                path, decode_times=False, engine="zarr" if path.suffix == ".zarr" else "netcdf4") as data:
            table = data.to_dataframe().reset_index()
            if "flag_meanings" in data.polarity.attrs:
                words = dict(zip(data.polarity.flag_values, data.polarity.flag_meanings.split()))
                table["polarity"] = table.polarity.map(words)
            return table.to_csv(index=False)
    except Exception as error:
        return f"unreadable: {error!r:.200}"


@functools.cache
def ocean_of(folder, smooth, catalog):
    """Whether this text is the catalog of the "old" or the "new" ocean, or else what is wrong with it."""
    for name in "old", "new":
        done = subprocess.run([
            sys.executable, ROOT / "reference/census.py", folder / f"{name}.nc", f"--smooth={smooth}", "--check",
            "/dev/stdin"
        ], input=catalog, capture_output=True, text=True)
        if done.returncode == 0:
            return name
    return f"of neither ocean ({catalog[:200] if catalog.startswith('unreadable') else done.stderr.strip()[-200:]})"


def catalog_in(folder, event):
    if "content" not in event:
        event["content"] = as_csv(Path(folder, "seen", event["copy"]))
    return event["content"]


@functools.cache
def expected_calls(folder):
    import xarray
    from scipy import ndimage

    u = xarray.load_dataset(folder / "old.nc").u.values
    limit = np.nanquantile(u.astype(float), 0.9)
    changes = np.roll(u, 1, -1) - np.concatenate([u[:, :, 1:], np.full_like(u[:, :, :1], np.nan)], 2)
    _, first, cells = np.unique(ndimage.label(u > limit)[0], return_index=True, return_counts=True)
    return {"quantile": limit, "reduce": np.fmax.reduce(u), "map_overlap": changes,
            "histogram": np.histogram(changes[~np.isnan(changes)].astype(float), np.linspace(-0.5, 0.5, 21))[0],
            "label": [first[1:], cells[1:]], "top": -np.sort(-u[~np.isnan(u)])[:20]}


def labels_in(path):
    import xarray

    try:
        with warnings.catch_warnings(action="ignore"):
            return xarray.load_dataset(path, mask_and_scale=False, decode_times=False).to_dataarray().values
    except Exception as error:
        return f"unreadable: {error!r:.200}"


def without_dates(catalog):
    """Version 0.1.0 has no such column."""
    return re.sub(r",(date|[\d-]+T[\d:]+)$", "", catalog, flags=re.MULTILINE)


@functools.cache
def undisturbed(folder, smooth, blocks):
    """The catalog and the labels from one machine, of the build that BLOCKWORK_TRUTH names, or else of this one."""
    subprocess.run([os.environ.get("BLOCKWORK_TRUTH", BLOCKWORK), "census", folder / "old.nc", f"--smooth={smooth}",
                    "-o", folder / "true.csv", "--labels", folder / "true.nc", "--dir", folder / "true",
                    "--processes=2", blocks], check=True, capture_output=True)
    return without_dates((folder / "true.csv").read_text()), labels_in(folder / "true.nc")


def check(record):
    blocks = record.plan.get("layout", ["--blocks=4,1,2,2"])[0]  # which decide the last bits of the sums
    for event in record.of("output"):
        if event["which"] == "field":
            labels = event.get("content", labels_in(record.folder / "seen" / event["copy"]))
            if not np.array_equal(labels, undisturbed(record.folder, record.plan["smooth"], blocks)[1]):
                yield 93, f"the labels {event['place']} are not those of an undisturbed run: {str(labels):.200}"
        elif record.plan.get("slides") and event["copy"].endswith(".csv") and without_dates(catalog_in(
                record.folder, event)) != undisturbed(record.folder, record.plan["smooth"], blocks)[0]:
            yield 93, f"the catalog {event['place']} has not the bytes of an undisturbed run"
        elif (ocean := ocean_of(record.folder, record.plan["smooth"], catalog_in(record.folder, event))) != "old":
            yield 93, f"the catalog {event['place']} is {ocean}"
    for _, kind, value in record.calls:
        wanted = expected_calls(record.folder).get(kind)
        if wanted is not None and not np.array_equal(value, wanted, equal_nan=True):
            yield PROMISE_OF[kind], f"bw.{kind} gave {str(value):.100} and not {str(wanted):.100}"


def drop_an_eddy(record):
    event = [event for event in record.of("output") if event["which"] == "table"][-1]
    event["content"] = "".join(catalog_in(record.folder, event).splitlines(True)[:-1])
    return 93


def relabel_a_cell(record):
    event = [event for event in record.of("output") if event["which"] == "field"][-1]
    event["content"] = labels_in(record.folder / "seen" / event["copy"])
    event["content"].flat[-1] += 1
    return 93


def alter_result(kind):
    def doctor(record):
        call = next(call for call in record.calls if call[1] == kind)
        value = np.array(call[2], float)
        place = np.flatnonzero(~np.isnan(value))[-1]
        value.flat[place] = np.nextafter(value.flat[place], np.inf)
        call[2] = value.tolist()
        return PROMISE_OF[kind]

    return doctor


DOCTORS = {"a catalog lacks an eddy": drop_an_eddy, "a cell has another label": relabel_a_cell} | {
    f"bw.{kind} is off by one bit": alter_result(kind) for kind in PROMISE_OF if kind != "census"}
