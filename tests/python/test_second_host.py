"""Where locks hold only within one host, a lease keeps other hosts out of a script that is running."""

import os
import subprocess
import sys

import pytest
from harness import BLOCKWORK, wait_until

SCRIPT = """
import os, time, blockwork as bw

def wait_at_gate(state):
    open("waiting", "w").close()
    while not os.path.exists("gate"):
        time.sleep(0.02)
    return state

open("starts", "a").write("x")
for step in abs, wait_at_gate:
    job = bw.Job(blocks=2)
    job.load(lambda: 1, rereadable=True)
    job.each(lambda state: step(state))
    total = job.merge(int, max)
    print(job.run().get(total))
"""


def test_a_new_start_on_another_host_is_refused_before_it_runs_the_script(jobs, monkeypatch):
    another_host = ["unshare", "--pid", "--fork", "--mount-proc"]
    if subprocess.run([*another_host, "true"], capture_output=True).returncode != 0:
        pytest.skip("it needs a namespace of process ids, which takes root")
    device = jobs.folder.stat().st_dev
    (jobs.folder / "mounts").write_text(
        f"30 1 {os.major(device)}:{os.minor(device)} / /work rw - lustre server:/work rw,localflock\n")
    (jobs.folder / "script.py").write_text(SCRIPT)
    monkeypatch.setenv("LD_PRELOAD", str(BLOCKWORK.parent / "libshared_fs.so"))
    monkeypatch.setenv("SHARED_FS", "localflock")
    dir = jobs.folder / "job"
    first = jobs.spawn([sys.executable, "script.py", "--dir", "job", "--processes", "1"], dir)
    wait_until((jobs.folder / "waiting").exists, lambda: first.stderr)
    second = jobs.spawn([*another_host, BLOCKWORK, "resume", "--from-start", "job"], dir)
    assert second.wait() == 2 and "still running" in second.stderr
    assert (jobs.folder / "starts").read_text() == "x"
    (jobs.folder / "gate").touch()
    assert first.wait() == 0
