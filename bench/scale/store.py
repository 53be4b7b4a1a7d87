"""store.py BUNDLE FOLDER HOST,HOST,... INDEX [T,Z,Y,X]: serves a bucket, with this server's share of an ocean in it.

Each file is one snapshot, deflated, with a chunk for each level. Files that an earlier run has made are kept.
"""
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import buckets
import loads


def make(shape, day):
    plain, path = folder / f"plain{day}.nc", folder / f"deflated{day}.nc"
    subprocess.run([programs / "blockwork", "synth", shape, "--snapshots", f"{day}:{day + 1}", "-o", plain], check=True)
    subprocess.run([programs / "deflate_fields", plain, path], check=True)
    plain.unlink()
    store.put(f"s3://{loads.stored_key(shape, day)}", path.read_bytes())
    path.unlink()


programs, folder = Path(sys.argv[1], "bin"), Path(sys.argv[2])
servers, index = sys.argv[3].split(","), int(sys.argv[4])
with buckets.serve(folder, servers[index]) as store, ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
    store.make_public()
    there = store.list()
    list(pool.map(lambda task: make(*task), [
        (shape, day) for shape in sys.argv[5:] for day in range(index, int(shape.split(",")[0]), len(servers))
        if f"s3://{loads.stored_key(shape, day)}" not in there]))
    print("serving", flush=True)
    signal.pause()
