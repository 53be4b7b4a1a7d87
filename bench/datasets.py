"""What it costs to open many files, and to read them from Python."""
import collections
import contextlib
import json
import re
import resource
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from baseline import BASELINE
from harness import BLOCKWORK, ROOT, SCRATCH, alternate, expect, row, timed

FILES, NODES, PROCESSES = 1024, 4, 4

WRITE = """
import sys, numpy as np, xarray as xr
from scipy import ndimage
folder, files, shape = sys.argv[1], int(sys.argv[2]), tuple(map(int, sys.argv[3].split(",")))
field = ndimage.gaussian_filter(np.random.default_rng(1).normal(size=shape), (0, 4, 4)).astype("f4")
for i in range(files):
    axes = {"time": ("time", i * shape[0] + np.arange(shape[0]), {"units": "days since 2000-01-01"}),
            "y": ("y", np.arange(shape[1]), {"units": "km"}), "x": ("x", np.arange(shape[2]), {"units": "km"})}
    data = xr.Dataset({name: (tuple(axes), np.roll(field, i + shift, 2)) for name, shift in (("u", 0), ("v", 9))}, axes)
    data.to_netcdf(f"{folder}/{i:04}.nc",
                   encoding={name: dict(zlib=True, complevel=1, chunksizes=(1, *shape[1:])) for name in "uv"})
"""

ENERGY = """
import operator, sys, blockwork as bw, xarray as xr
how, pattern = bw.arguments()
if how == "xarray":
    from blockwork._reading import _xarray
    _xarray.Files.add = lambda files, sources: None
data = bw.open(pattern) if how == "bw.open" else xr.open_mfdataset(pattern)
u, v = data["u"], data["v"]
job = bw.Job.like(u, blocks={"time": 4, "y": 4, "x": 4})
job.load(lambda block: (block.read(u) ** 2 + block.read(v) ** 2).sum(dtype="f8"), rereadable=[u, v])
energy = job.merge(lambda total: total, operator.add)
print(job.run().get(energy))
"""

PYTHON = ROOT / "build/venv/bin/python"


@contextlib.contextmanager
def written(files, shape):
    with tempfile.TemporaryDirectory(dir=SCRATCH) as folder:
        subprocess.run([PYTHON, "-c", WRITE, folder, str(files), shape], check=True)
        yield Path(folder)


def census_on_nodes(program, data, trace=None):
    """The seconds until all have ended, and the number of eddies."""
    with tempfile.TemporaryDirectory(dir=SCRATCH) as folder:
        subprocess.run([program, "secret", "secret"], cwd=folder, check=True)
        start = time.monotonic()
        nodes = [subprocess.Popen(
            [*(["strace", "-fy", "--seccomp-bpf", "-e", "openat,%%stat", "-o", f"{trace}{i}"] if trace else []),
             program, "node", f"--name=n{i}", f"--listen=127.0.0.{2 + i}", f"--store=n{i}", "--secret=secret",
             "--ledger=ledger", f"--machines={NODES}", f"--processes={PROCESSES}", "--",
             program, "census", *sorted(data.glob("*.nc")), "-o", "eddies.csv", "--json"],
            cwd=folder, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) for i in range(NODES)]
        outcomes = [json.loads(node.communicate()[0]) for node in nodes]
        return time.monotonic() - start, max(outcome.get("eddies", 0) for outcome in outcomes)


def with_processor_time(measure, seconds):
    """Appends to `seconds` the processor time of all that `measure` starts."""
    def run():
        before = resource.getrusage(resource.RUSAGE_CHILDREN)
        result = measure()
        after = resource.getrusage(resource.RUSAGE_CHILDREN)
        seconds.append(after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime)
        return result
    return run


def many_files():
    programs = {"this build": BLOCKWORK} | ({"baseline": BASELINE} if BASELINE else {})
    with written(FILES, "1,128,256") as data:
        answers, processor = set(), collections.defaultdict(list)

        def seconds_of(program):
            seconds, eddies = census_on_nodes(program, data)
            answers.add(eddies)
            return seconds

        times = alternate(*[with_processor_time(lambda program=program: seconds_of(program), processor[name])
                            for name, program in programs.items()])
        expect(len(answers) == 1 and min(answers) > 0, f"the counts of eddies are {answers}")
        for (name, program), figures in zip(programs.items(), times):
            counts = "strace is not installed"
            if shutil.which("strace"):
                census_on_nodes(program, data, data / "trace")
                calls = [line for trace in data.glob("trace*") for line in trace.open()
                         if re.match(r"\d+ +\w+\(.*/\d{4}\.nc", line)]
                opens = sum("openat(" in line for line in calls)
                counts = f"{opens / FILES:.1f} opens and {(len(calls) - opens) / FILES:.1f} stats for each file"
            row(f"census of {FILES} files on {NODES} nodes of {PROCESSES} workers, {name}",
                f"{figures}; {max(processor[name]):.1f} s of processor at worst; {counts}")


def xarray():
    with written(8, "4,2400,3600") as data:
        (data / "energy.py").write_text(ENERGY)
        ways, answers, processor = ["bw.open", "blockwork", "xarray"], set(), collections.defaultdict(list)

        def seconds_of(how):
            with tempfile.TemporaryDirectory(dir=SCRATCH) as folder:
                seconds, out = timed([PYTHON, data / "energy.py", how, data / "*.nc", "--processes=8", "--dir", folder])
            answers.add(out)
            return seconds

        times = alternate(*[with_processor_time(lambda how=how: seconds_of(how), processor[how]) for how in ways])
        expect(len(answers) == 1, f"the energies are {answers}")
        for how, label, figures in zip(ways, ["bw.open", "open_mfdataset", "open_mfdataset, read by xarray"], times):
            row(f"2.2 GB deflated, 16 blocks in each chunk, 8 workers: {label}",
                f"{figures}; {max(processor[how]):.1f} s of processor at worst")
