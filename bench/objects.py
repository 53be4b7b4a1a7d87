"""The census and a mean over time from an S3 server on this host, behind a proxy that makes it as slow as a real one.

BENCH_OBJECTS_SHAPE ("32,8,1024,2048") may be set. Every run is appended to objects.csv in the scratch folder.
"""
import contextlib
import json
import math
import os
import signal
import subprocess
import sys
from pathlib import Path

from harness import BLOCKWORK, ROOT, SCRATCH, alternate, expect, row, run_job, timed

sys.path.append(str(ROOT / "tests/cluster"))
from object_store import PROXY, ObjectStore  # noqa: E402

SHAPE = os.environ.get("BENCH_OBJECTS_SHAPE", "32,8,1024,2048")
FOLDER = SCRATCH / f"objects-{SHAPE}"
LEVEL = "1,1," + SHAPE.split(",", 2)[2]
# Their names, and how they are stored.
INPUTS = {"slices.nc": ["slice", "zlib"], "8MB.zarr": [LEVEL, "zstd"], "256KB.zarr": ["1,1,256,256", "zstd"]}
LAYOUT = ["--processes", "16"]  # The other cores are for the server and the proxy.
FLOOR = Path(BLOCKWORK).parent / "download_floor"


def consolidate(store):
    documents = {str(path.relative_to(store)): json.loads(path.read_text()) for path in store.rglob(".z*")}
    (store / ".zmetadata").write_text(json.dumps(dict(metadata=documents, zarr_consolidated_format=1)))


def prepare():
    if (FOLDER / "ready").exists():
        return
    with ObjectStore(FOLDER / "s3") as store:
        timed([BLOCKWORK, "synth", SHAPE, "-o", FOLDER / "plain.nc"])
        for name, storage in INPUTS.items():
            timed([sys.executable, ROOT / "bench/input/store_as.py", FOLDER / "plain.nc", FOLDER / name, *storage])
            if name.endswith(".zarr"):
                consolidate(FOLDER / name)
            store.upload(FOLDER / name)
        store.make_public()
    (FOLDER / "plain.nc").unlink()
    (FOLDER / "ready").touch()


@contextlib.contextmanager
def slow_server():
    """Gives its endpoint. One Python process could not pass on enough requests."""
    prepare()
    with ObjectStore(FOLDER / "s3") as store, subprocess.Popen(
            [sys.executable, PROXY, "127.0.0.1:0", store.server.partition("//")[2], "--latency-ms=30",
             "--stream-mb-s=50", "--processes=12"], stdout=subprocess.PIPE, process_group=0) as proxy:
        try:
            endpoint = f"http://127.0.0.1:{int(proxy.stdout.readline())}"
            os.environ.update(store.environment, AWS_ENDPOINT_URL=endpoint)
            yield endpoint
        finally:
            os.killpg(proxy.pid, signal.SIGKILL)


def logged(name, contender, seconds):
    with (SCRATCH / "objects.csv").open("a") as log:
        print(name, contender, f"{seconds:.3f}", sep=",", file=log)
    return seconds


def time_census(name, contender, path, catalogs):
    seconds, _ = run_job(["census", path, *LAYOUT, "-o", FOLDER / "catalog.csv"])
    catalogs.add((FOLDER / "catalog.csv").read_bytes())
    (FOLDER / "catalog.csv").unlink()
    return logged(name, contender, seconds)


def time_download(name, url):
    """With the better of two numbers of connections."""
    def seconds(connections):
        printed = subprocess.run([FLOOR, "download", connections, url], input="\n", capture_output=True, text=True,
                                 check=True).stdout
        return json.loads(printed.splitlines()[-1])["seconds"]

    return logged(name, "download", min(map(seconds, ["256", "512"])))


def census():
    with slow_server() as endpoint:
        for name in INPUTS:
            catalogs = set()
            remote, local, download = alternate(lambda: time_census(name, "census", f"s3://bucket/{name}", catalogs),
                                                lambda: time_census(name, "local", FOLDER / name, catalogs),
                                                lambda: time_download(name, f"{endpoint}/bucket/{name}"))
            expect(len(catalogs) == 1, f"the catalogs of {name} differ")
            ratio = remote.worst / max(local.median, download.median)
            row(f"census of s3://{name}", f"{remote}; local {local}; download {download}; ratio {ratio:.2f}", "1.3",
                ratio <= 1.3)


def time_mean(name, contender, checksums):
    script = [ROOT / "build/venv/bin/python", ROOT / "bench/input/time_mean.py"]
    with contextlib.chdir(FOLDER):
        figures = json.loads(timed([*script, contender, "bucket", name])[1].splitlines()[-1])
    checksums.append(figures["checksum"])
    expect(math.isclose(checksums[0], checksums[-1], rel_tol=1e-5), f"the means of {name} differ: {checksums}")
    return logged(name, f"mean by {contender}", figures["seconds"])


def mean():
    with slow_server():
        for name in "8MB.zarr", "256KB.zarr":
            checksums = []
            ours, by_xarray, dask, tensorstore = alternate(*(
                lambda contender=contender: time_mean(name, contender, checksums)
                for contender in ("blockwork", "xarray+blockwork", "dask", "tensorstore")))
            row(f"mean over time of s3://{name}", f"{ours}; from xarray {by_xarray}; Dask {dask}; "
                f"TensorStore {tensorstore}", "half of Dask; level with TensorStore",
                ours.worst <= min(dask.median / 2, tensorstore.median))
