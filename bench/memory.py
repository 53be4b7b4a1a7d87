"""The census under --memory: its peak as the input grows, at 20 times the limit, and windows against spilling.

A peak is the largest sum of the proportional set sizes of all processes, sampled in a run that is not timed.
BENCH_MEMORY_SHAPE ("32,5,2400,3600", 11 GB) and BENCH_MEMORY_WORKERS (16) may be set.
"""
import functools
import hashlib
import math
import os
import sys

from eddies import SEED, ocean
from harness import BLOCKWORK, ROOT, SCRATCH, alternate, expect, row, run_job, timed, watch_memory
from reading import stored_as

SHAPE = os.environ.get("BENCH_MEMORY_SHAPE", "32,5,2400,3600")
WORKERS = os.environ.get("BENCH_MEMORY_WORKERS", "16")
SNAPSHOTS, LEVELS, *PLANE = map(int, SHAPE.split(","))
INPUT_MB = 8 * SNAPSHOTS * LEVELS * math.prod(PLANE) >> 20
LIMIT_MB = INPUT_MB // 20
CATALOG = SCRATCH / "memory.csv"


class Census:
    """Runs of one input in one decomposition, which must all give the same catalog."""

    def __init__(self, *source, snapshots=SNAPSHOTS):
        self.words = ["census", *source, "-o", CATALOG, "--smooth", 8, "--blocks", f"{snapshots},1,8,8",
                      "--processes", WORKERS]
        self.digest = self.outcome = None

    def seconds(self, options="", meanwhile=None):
        seconds, self.outcome = run_job([*self.words, *options.split()], meanwhile)
        digest = hashlib.sha256(CATALOG.read_bytes()).digest()
        if self.digest is None:
            check_first_snapshot()
            self.digest = digest
        expect(digest == self.digest, f"the catalog changed with {options}")
        return seconds

    def peak_mb(self, options=""):
        peaks = []
        self.seconds(options, watch_memory(peaks))
        return peaks[0][0] / 2**20

    def compare(self, *options):
        return alternate(*(functools.partial(self.seconds, one) for one in options))


checked_snapshots = set()


def check_first_snapshot():
    """The reference takes a minute for one snapshot, and most inputs here begin with the same."""
    header, *rows = CATALOG.read_text().splitlines(keepends=True)
    text = header + "".join(line for line in rows if line.split(",")[2] == "0")
    if text in checked_snapshots:
        return
    start, file = SCRATCH / "first-snapshot.csv", SCRATCH / "first-snapshot.nc"
    start.write_text(text)
    timed([BLOCKWORK, "synth", SHAPE, "--seed", SEED, "--snapshots", "0:1", "-o", file])
    timed([sys.executable, ROOT / "reference/census.py", "--smooth", 8, "--check", start, file])
    checked_snapshots.add(text)


def synthetic(snapshots=SNAPSHOTS):
    shape = ",".join(map(str, [snapshots, LEVELS, *PLANE]))
    return Census("--synthetic", shape, "--seed", SEED, snapshots=snapshots)


def growth():
    short, long = alternate(synthetic().peak_mb, synthetic(8 * SNAPSHOTS).peak_mb)
    ratio = long.worst / short.worst
    row("peak memory for 8 times the snapshots", f"{long.worst:.0f} MB against {short.worst:.0f}; {ratio:.2f} times",
        "at most 1.1 times", ratio <= 1.1)


def limited():
    def measure(name, census):
        limit = f"--memory {LIMIT_MB}M"
        free, tight = census.compare("", limit)
        ratio, peak = tight.median / free.median, census.peak_mb(limit)
        row(f"a census of {INPUT_MB} MB, {name}, with {limit}",
            f"{tight} in {peak:.0f} MB; with no limit {free} in {census.peak_mb():.0f} MB; {ratio:.2f} times",
            "within the limit, in at most 1.25 times", peak <= LIMIT_MB and ratio <= 1.25)

    measure("synthetic", synthetic())
    measure("contiguous", Census(ocean(SHAPE)))
    with stored_as(SHAPE, "slice", "zlib") as file:
        measure("deflated slices", Census(file))


def rivals():
    census, limit = synthetic(), f"--memory {LIMIT_MB}M"
    whole = f"--window {SNAPSHOTS} --batch 1"  # the ghosts of a larger batch cannot be spilled
    ways = {"windows": limit, "one window, spilled": f"{limit} {whole}", "one window, with no limit": whole}
    for (name, options), figures in zip(ways.items(), census.compare(*ways.values())):
        peak = census.peak_mb(options)
        row(f"a synthetic census of {INPUT_MB} MB by {name}",
            f"{figures} in {peak:.0f} MB; {census.outcome.get('spilled_bytes', 0) >> 20} MB spilled")


def full_size():
    """The 3 TB, once: it takes minutes and 8 GB of disk. Its digest is that of the run on 256 machines."""
    peaks = []
    seconds, _ = run_job(["census", "--synthetic", "1024,42,2400,3600", "--seed", 91, "--smooth", 8, "--blocks",
                          "1024,1,8,8", "--memory", "32G", "-o", CATALOG], watch_memory(peaks))
    with CATALOG.open("rb") as file:
        expect(hashlib.file_digest(file, "sha256").hexdigest().startswith("fdb36a60f52be31e"), "the catalog")
    CATALOG.unlink()
    peak_gb = peaks[0][0] / 2**30
    row("the full synthetic 3 TB on one host", f"{seconds:.0f} s, {peak_gb:.1f} GB", "right, in 32 GB", peak_gb <= 32)
