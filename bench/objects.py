"""A mean over time from an S3 server on this host, behind a proxy that makes it as slow as a real one.

BENCH_OBJECTS_SHAPE ("32,8,1024,2048") may be set. Every run is appended to objects.csv in the scratch folder.
"""
import contextlib
import json
import math
import os
import signal
import subprocess
import sys

from harness import BLOCKWORK, ROOT, SCRATCH, alternate, expect, row, timed

sys.path.append(str(ROOT / "tests/cluster"))
from object_store import PROXY, ObjectStore  # noqa: E402

SHAPE = os.environ.get("BENCH_OBJECTS_SHAPE", "32,8,1024,2048")
FOLDER = SCRATCH / f"objects-{SHAPE}"
LEVEL = "1,1," + SHAPE.split(",", 2)[2]
# Their names, and how they are stored.
INPUTS = {"8MB.zarr": [LEVEL, "zstd"], "256KB.zarr": ["1,1,256,256", "zstd"]}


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
            consolidate(FOLDER / name)
            store.upload(FOLDER / name)
        store.make_public()
    (FOLDER / "plain.nc").unlink()
    (FOLDER / "ready").touch()


@contextlib.contextmanager
def slow_server():
    """One Python process could not pass on enough requests."""
    prepare()
    with ObjectStore(FOLDER / "s3") as store, subprocess.Popen(
            [sys.executable, PROXY, "127.0.0.1:0", store.server.partition("//")[2], "--latency-ms=30",
             "--stream-mb-s=50", "--processes=12"], stdout=subprocess.PIPE, process_group=0) as proxy:
        try:
            endpoint = f"http://127.0.0.1:{int(proxy.stdout.readline())}"
            os.environ.update(store.environment, AWS_ENDPOINT_URL=endpoint)
            yield
        finally:
            os.killpg(proxy.pid, signal.SIGKILL)


def logged(name, contender, seconds):
    with (SCRATCH / "objects.csv").open("a") as log:
        print(name, contender, f"{seconds:.3f}", sep=",", file=log)
    return seconds


def time_mean(name, contender, checksums):
    script = [ROOT / "build/venv/bin/python", ROOT / "bench/input/time_mean.py"]
    with contextlib.chdir(FOLDER):
        figures = json.loads(timed([*script, contender, "bucket", name])[1].splitlines()[-1])
    checksums.append(figures["checksum"])
    expect(math.isclose(checksums[0], checksums[-1], rel_tol=1e-5), f"the means of {name} differ: {checksums}")
    return logged(name, f"mean by {contender}", figures["seconds"])


def mean():
    with slow_server():
        for name in INPUTS:
            checksums = []
            ours, by_xarray, dask, tensorstore = alternate(*(
                lambda contender=contender: time_mean(name, contender, checksums)
                for contender in ("blockwork", "xarray+blockwork", "dask", "tensorstore")))
            row(f"mean over time of s3://{name}", f"{ours}; from xarray {by_xarray}; Dask {dask}; "
                f"TensorStore {tensorstore}", "half of Dask; level with TensorStore",
                ours.worst <= min(dask.median / 2, tensorstore.median))
