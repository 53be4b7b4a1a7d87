"""Libraries with thread pools work before a job and in its callbacks, on each worker's share of cores."""

import importlib.util
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from harness import BLOCKWORK

# It runs on two cores. Each note is the set of what the blocks saw.
ON_TWO_CORES = """
    import operator, os
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    import numpy as np
    import blockwork as bw

    def report(count_threads):
        job = bw.Job(blocks=4)
        job.load(lambda block: 0, rereadable=True)
        seen = job.merge(lambda state: {count_threads()}, operator.or_)
        job.run(lambda result: result.notes.update(seen=result.get(seen), after=count_threads()))
"""
NUMBA = ON_TWO_CORES + """
    import time
    import numba

    @numba.njit(parallel=True)
    def mark_threads(ids, turns):
        for i in numba.prange(len(ids)):
            ids[i] = numba.get_thread_id() + (np.sin(np.arange(turns) + i).sum() > 1e9)

    def count_threads():
        ids, deadline = np.zeros(64, int), time.monotonic() + 20
        while mark_threads(ids, 20_000) or len(set(ids)) < numba.get_num_threads():
            assert time.monotonic() < deadline, "some threads never ran"
        return len(set(ids))

    if "early" in bw.arguments():
        count_threads()
    report(count_threads)
"""
BLAS = ON_TWO_CORES + """
    import threadpoolctl

    def count_threads():
        assert (np.ones((400, 400)) @ np.ones((400, 400)) == 400).all()
        return max(pool["num_threads"] for pool in threadpoolctl.threadpool_info())

    count_threads()
    report(count_threads)
"""
# GCC before 9 cannot pause its pool, and many wheels bring such a copy. This hides that function.
OLD_OPENMP = ON_TWO_CORES + """
    import ctypes, subprocess
    from pathlib import Path

    new = Path(subprocess.check_output(["gcc", "-print-file-name=libgomp.so.1"], text=True).strip())
    Path("libgomp-old.so").write_bytes(new.read_bytes().replace(b"omp_pause_", b"old_pause_"))
    gomp = ctypes.CDLL("./libgomp-old.so")
    assert not hasattr(gomp, "omp_pause_resource_all")

    def count_threads():
        ids = set()
        region = ctypes.CFUNCTYPE(None, ctypes.c_void_p)(lambda data: ids.add(gomp.omp_get_thread_num()))
        gomp.GOMP_parallel(region, None, 0, 0)
        return len(ids)

    count_threads()
    report(count_threads)
"""


@pytest.fixture
def threads_seen(jobs, script, monkeypatch):
    if len(os.sched_getaffinity(0)) < 2:
        pytest.skip("needs two cores")
    for name in [name for name in os.environ if name.endswith("_NUM_THREADS")]:
        monkeypatch.delenv(name)

    def run(text, *words):
        outcome = jobs.start(script(text), *words, program=sys.executable).outcome()
        assert outcome["after"] == 2
        return outcome["seen"]

    return run


@pytest.mark.parametrize("words, seen", [
    ("early --processes 1", "{2}"), ("early --processes 2", "{1}"), ("late --processes 2", "{1}")])
@pytest.mark.parametrize("layer", ["omp", "tbb", "workqueue"])
def test_parallel_numba(threads_seen, monkeypatch, layer, words, seen):
    libraries = Path(sys.prefix, "lib")
    if not importlib.util.find_spec("numba") or (layer == "tbb" and not any(libraries.glob("libtbb.*"))):
        pytest.skip("not installed")
    monkeypatch.setenv("LD_LIBRARY_PATH", str(libraries), prepend=os.pathsep)
    monkeypatch.setenv("NUMBA_THREADING_LAYER", layer)
    assert threads_seen(NUMBA, words) == seen


@pytest.mark.parametrize("processes, seen", [(1, "{2}"), (2, "{1}")])
@pytest.mark.parametrize("text", [BLAS, OLD_OPENMP], ids=["blas", "old-openmp"])
def test_other_pools(threads_seen, text, processes, seen):
    assert threads_seen(text, f"--processes {processes}") == seen


# The thread stands for the one that holds the lock. See locked_openssl.cpp.
WITH_LOCKED_OPENSSL = """
    import hmac, operator, threading
    import blockwork as bw

    threading.Thread(target=threading.Event().wait, daemon=True).start()
"""


def test_a_store_is_opened_though_a_thread_held_a_lock_of_openssl_at_the_fork(s3, script, tmp_path, monkeypatch):
    xr.Dataset({"v": (("y", "x"), np.full((4, 4), 119.))}).to_zarr(tmp_path / "a.zarr", zarr_format=2)
    url = s3.upload(tmp_path / "a.zarr")
    path = script(WITH_LOCKED_OPENSSL + f"    assert bw.open({url!r}, 'v').shape == (4, 4)")
    monkeypatch.setenv("LD_PRELOAD", str(BLOCKWORK.parent / "liblocked_openssl.so"))
    subprocess.run([sys.executable, path], check=True)


def test_a_job_runs_though_a_thread_held_a_lock_of_openssl_at_the_forks(jobs, script, monkeypatch):
    path = script(WITH_LOCKED_OPENSSL + """
    def sign_on_a_new_thread(block):
        thread = threading.Thread(target=hmac.digest, args=(b"key", b"text", "sha256"))
        thread.start()
        thread.join()
        return 1

    job = bw.Job(blocks=8)
    job.load(sign_on_a_new_thread, rereadable=True)
    total = job.merge(lambda state: state, operator.add)
    job.run(lambda result: result.notes.update(total=result.get(total)))
    """)
    monkeypatch.setenv("LD_PRELOAD", str(BLOCKWORK.parent / "liblocked_openssl.so"))
    assert jobs.start(path, "--machines 3 --processes 1", program=sys.executable).outcome()["total"] == 8
