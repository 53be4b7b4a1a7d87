"""What series.py puts in the record, without any job being run."""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[1] / "cluster"))

from harness import live_processes, wait_until  # noqa: E402
from record import Record  # noqa: E402
from series import LANES, Share, parse_options, shares, watch  # noqa: E402


@pytest.mark.parametrize("lane, expected", zip(LANES, [{None, 7, 40}, {None, 7, 40}, {None, 6}]))
def test_a_series_records_how_often_its_jobs_commit(tmp_path, monkeypatch, lane, expected):
    monkeypatch.setattr(sys, "argv", f"series.py {lane} --host h0 --hosts h0 --record {tmp_path}/record "
                                     f"--disk {tmp_path}/disk --until inf --seed 1 none".split())
    recorded = set()
    for _, share in zip(range(15), shares(parse_options())):
        every = Record(share.recorder.folder).job["commit_every"]
        assert "--commit" not in share.program or f"--commit {every or 'auto'} " in " ".join(share.program)
        recorded.add(every)
    assert recorded == expected


@pytest.mark.parametrize("coordinators, waited_seconds, recorded", [
    ([None], 20, []),
    (["m0"], 20, ["bulk-000"]),
    ([None], 50, ["bulk-000"]),  # the machines hang in the job before
    (["m0", None], 20, ["bulk-000"]),  # the ledger has lost the job
])
def test_the_observer_drops_a_last_job_only_if_no_machine_began_it(tmp_path, monkeypatch, coordinators, waited_seconds,
                                                                   recorded):
    monkeypatch.setattr(sys, "argv", f"series.py bulk --host observer --hosts h0 --record {tmp_path}/record "
                                     f"--disk {tmp_path}/disk --until inf --seed 1 none".split())
    options = parse_options()
    statuses = iter([*({"state": "paused", "coordinator": coordinator} for coordinator in coordinators),
                     {"state": "done"}, {"coordinator": None}])
    later = time.time() + waited_seconds

    def ask_when_the_time_is_up(share):
        options.until = later - 60
        monkeypatch.setattr(time, "time", lambda: later)
        return next(statuses)

    monkeypatch.setattr(Share, "ask_from_outside", ask_when_the_time_is_up)
    watch(options)
    assert [folder.name for folder in options.record.iterdir()] == recorded


@pytest.mark.parametrize("is_lane_killed", [False, True])
def test_a_lane_that_is_killed_as_it_starts_a_launcher_leaves_none(tmp_path, is_lane_killed):
    """setpriv is held back, so that the lane dies before the launcher can ask to die with it."""
    os.mkfifo(gate := tmp_path / "gate")
    for name, script in [("setpriv", f'read _ < {gate}; exec {shutil.which("setpriv")} "$@"'),
                         ("blockwork", f"touch {tmp_path}/launched")]:
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o700)
    start = ("import series; share = series.Share(series.parse_options(), 0); share.start(); "
             "print(share.launcher.process.pid, flush=True); share.launcher.process.wait()")
    options = f"bulk --host h0 --hosts h0 --record {tmp_path}/record --disk {tmp_path}/disk --until inf --seed 1 none"
    environment = {**os.environ, "PATH": f"{tmp_path}:{os.environ['PATH']}", "BLOCKWORK": f"{tmp_path}/blockwork"}
    with subprocess.Popen([sys.executable, "-c", start, *options.split()], cwd=Path(__file__).parent, env=environment,
                          stdout=subprocess.PIPE) as lane:
        launcher = int(lane.stdout.readline())
        if is_lane_killed:
            lane.kill()
            lane.wait()
        gate.write_text("\n")
    wait_until(lambda: not live_processes(launcher), "the launcher to end")
    assert (tmp_path / "launched").exists() != is_lane_killed
