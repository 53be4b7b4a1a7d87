"""bw.reduce, bw.quantile and bw.map_overlap beside xarray with Dask distributed and flox.

The contenders are in analysis_calls.py. Both get the same 16 cores. BENCH_DAYS, BENCH_ANALYSES and
BENCH_STORAGES shorten it. Each run's seconds, whole-process seconds and peak GB go to the standard error.
"""
import ast
import functools
import json
import math
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from datasets import PYTHON
from harness import ROOT, SCRATCH, alternate, expect, row, timed, watch_memory

CALLS = ROOT / "bench/analysis_calls.py"
CORES = 16
DAYS = int(os.environ.get("BENCH_DAYS", 1024))  # of 720 x 1440 cells: 4.2 GB
CHUNKS = {"maps": "1,720,1440", "tiles": "32,180,360", "series": f"{DAYS},36,36"}
ANALYSES = os.environ.get("BENCH_ANALYSES", "mean climatology spread quantile fronts").split()
STORAGES = os.environ.get("BENCH_STORAGES", "nc zarr").split()


def compare():
    subprocess.run([PYTHON, "-m", "pip", "install", "--quiet", "dask[distributed]", "flox"], check=True)
    for storage in STORAGES:
        for shape in CHUNKS:
            with tempfile.TemporaryDirectory(dir=SCRATCH.absolute()) as folder:
                path = Path(folder, f"{shape}.{storage}")
                timed([PYTHON, CALLS, "write", path, CHUNKS[shape], DAYS])
                for analysis in ANALYSES:
                    compare_on(path, analysis)


def measure(system, analysis, path):
    """The seconds of the analysis and of the whole process, the peak memory in GB, and the answer."""
    peaks, output = [], path.with_name("result.zarr")
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:CORES]))
    whole, out = timed(["taskset", "-c", cores, PYTHON, CALLS, system, analysis, path, output, CORES],
                       watch_memory(peaks, period_seconds=0.2))
    shutil.rmtree(output, ignore_errors=True)
    told = json.loads(out)
    print(f"{path.name},{analysis},{system},{told['seconds']:.2f},{whole:.2f},{peaks[0][0] / 1e9:.2f}", file=sys.stderr)
    return told["seconds"], whole, peaks[0][0] / 1e9, told["answer"]


def compare_on(path, analysis):
    answers, memory = [], {"blockwork": 0, "dask": 0}

    def run(system):
        seconds, _, peak, answer = measure(system, analysis, path)
        answers.append(answer)
        expect(all(math.isclose(a, b, rel_tol=1e-9) for a, b in zip(answers[0], answer)),
               f"{system} finds {answer} for {analysis} of {path.name}, and the library {answers[0]}")
        memory[system] = max(memory[system], peak)
        return seconds

    ours, dask = alternate(*(functools.partial(run, system) for system in memory))
    ratio, (our_lines, dask_lines) = dask.median / ours.median, lines_of(analysis)
    row(f"{analysis} of {DAYS * 720 * 1440 * 4 / 1e9:.1f} GB in {path.name}",
        f"{ours}, {memory['blockwork']:.1f} GB, {our_lines} lines; Dask {dask}, {memory['dask']:.1f} GB, "
        f"{dask_lines} lines: {ratio:.1f} times", "2 times, in less memory and no more lines",
        ratio >= 2 and memory["blockwork"] < memory["dask"] and our_lines <= dask_lines)


def lines_of(analysis):
    """The statements of the analysis in each contender, without its imports."""
    classes = [node for node in ast.parse(CALLS.read_text()).body if isinstance(node, ast.ClassDef)]
    return [sum(not isinstance(statement, (ast.Import, ast.ImportFrom)) for statement in method.body)
            for contender in classes for method in contender.body if method.name == analysis]
