"""`bw.write_by_rename`: a file of the analyst's own appears whole, and a replaced `finish` cannot overwrite it."""

import os
import signal

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import blockwork as bw
from harness import BLOCKWORK, wait_until
from test_several_jobs import start_nodes


def test_libraries_choose_their_format_by_the_name(tmp_path):
    bw.write_by_rename(tmp_path / "a.npy", lambda temporary: np.save(temporary, [1, 2]))
    bw.write_by_rename(tmp_path / "a.csv.gz", pd.DataFrame({"x": [3]}).to_csv)
    bw.write_by_rename(str(tmp_path / "a.nc"), xr.Dataset({"x": 4}).to_netcdf)
    assert np.load(tmp_path / "a.npy").tolist() == [1, 2]
    assert pd.read_csv(tmp_path / "a.csv.gz").x[0] == 3 and xr.load_dataset(tmp_path / "a.nc").x == 4
    assert sorted(os.listdir(tmp_path)) == ["a.csv.gz", "a.nc", "a.npy"]


@pytest.mark.parametrize("write, error", [(lambda temporary: 1 / 0, ZeroDivisionError),
                                          (lambda temporary: np.save(temporary, [1]), bw.JobFailed)])
def test_a_writer_that_fails_or_writes_another_name_leaves_the_old_file(tmp_path, write, error):
    (tmp_path / "answer").write_text("old")
    with pytest.raises(error):
        bw.write_by_rename(tmp_path / "answer", write)
    assert os.listdir(tmp_path) == ["answer"] and (tmp_path / "answer").read_text() == "old"


@pytest.mark.long
def test_a_holder_that_was_falsely_declared_stopped_leaves_the_file_alone(jobs, monkeypatch):
    monkeypatch.setenv("BLOCKWORK_SAME_JOBS", "1")
    (jobs.folder / "analysis.py").write_text("""
import os, pathlib, signal, time, blockwork as bw
def write(temporary, result):
    pathlib.Path(temporary).write_text(str(result.get(dice)))
    if not os.path.exists("stalled"):
        pathlib.Path("stalled").touch()
        os.kill(os.getpid(), signal.SIGSTOP)
job = bw.Job(blocks=2)
job.self_contained()
job.load(lambda: 0)
with job.repeat_while(lambda now: not os.path.exists("open")):
    job.each(lambda number: time.sleep(0.02) or number)
    job.merge(lambda number: 1, max)
dice = job.merge(lambda number: int.from_bytes(os.urandom(7)), max)
result = job.run(lambda result: bw.write_by_rename("answer", lambda name: write(name, result)), commit=5)
print(result.get(dice))
""")
    holder, other = start_nodes(jobs, "ab")
    holder.wait_for(lambda status: status["committed_round"])
    other.kill()
    holder.wait_for(lambda status: status["recoveries"] > 0)
    (jobs.folder / "open").touch()
    wait_until((jobs.folder / "stalled").exists, "the holder to stall")
    os.killpg(holder.process.pid, signal.SIGSTOP)
    other = jobs.spawn([BLOCKWORK, "resume", other.dir, "--stopped", "a"], other.dir)
    assert other.wait() == 0, other.stderr
    os.killpg(holder.process.pid, signal.SIGCONT)
    holder.wait()
    assert holder.stdout in ["", other.stdout]
    assert (jobs.folder / "answer").read_text() == other.stdout.strip()
