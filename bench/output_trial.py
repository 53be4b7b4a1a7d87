"""One run of each rival for the catalog's way out. With `old`, of a build that has only a gather."""
import contextlib
import io
import os
import sys
import time
from concurrent.futures import ProcessPoolExecutor

import output
from harness import SCRATCH


def write_share(index):
    piece = os.urandom(2 << 20) if index < 16 else b""
    fd = os.open(SCRATCH / "offsets", os.O_WRONLY | os.O_CREAT)
    for offset in range(index * len(piece), 3_577_000_000, 16 * len(piece)):
        os.pwrite(fd, piece, offset)
        os.posix_fadvise(fd, offset, len(piece), os.POSIX_FADV_DONTNEED)
    os.fsync(fd)


SCRATCH.mkdir(parents=True, exist_ok=True)
rivals = [("catalog.csv", None)]
if sys.argv[1] != "old":
    rivals += [("catalog.csv", "TRIAL_PLAIN_TEXT"), ("catalog.zarr", None), ("catalog.zarr", "TRIAL_ONE_ZARR_WRITER")]
for machines in 1, 8:
    for name, switch in rivals:
        os.environ[switch or "NO_TRIAL"] = "1"
        with contextlib.redirect_stderr(io.StringIO()):
            run = output.run(name, machines, {})
        del os.environ[switch or "NO_TRIAL"]
        print(name, machines, switch, *(f"{key} {value:.2f}" for key, value in vars(run).items()), flush=True)
if sys.argv[1] != "old":
    start = time.monotonic()
    with ProcessPoolExecutor(16) as pool:
        list(pool.map(write_share, range(16)))
    print(f"16 processes at their offsets {time.monotonic() - start:.2f}")
    (SCRATCH / "offsets").unlink()
