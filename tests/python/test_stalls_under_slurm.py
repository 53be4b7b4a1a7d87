"""Under Slurm, the machine that runs a script's end stalls, and the script fails on its successor."""

import os
import signal
import sys
from pathlib import Path

import netCDF4
import pytest
from harness import wait_until
from scripts import PARTS, PAUSE
from test_slurm import slurm, wrap  # noqa: F401

OWN_JOB = "job = bw.Job(blocks=3); job.load(lambda: 0, rereadable=True); job.run()"


def stall_until_the_successor_has_failed(slurm, body):  # noqa: F811
    (slurm.dir / "script.py").write_text(PARTS + PAUSE + body)
    (slurm.dir / "gap").touch()
    batch = wrap(slurm, "blockwork slurm --processes 1 --", Path(sys.executable), "script.py")
    note, = wait_until(lambda: list(slurm.dir.glob("paused-*")), lambda: batch.output("err"))
    leader = int(note.name.split("-")[1])
    os.kill(leader, signal.SIGSTOP)
    wait_until(lambda: "has failed on" in batch.output("err") or batch.state() == "FAILED", "the successor to fail")
    assert batch.state() != "FAILED", batch.output("err")
    (slurm.dir / "gap").unlink()
    os.kill(leader, signal.SIGCONT)
    return batch


@pytest.mark.long
@pytest.mark.parametrize("job", ['held("never")', OWN_JOB], ids=["closed", "own code"])
def test_a_script_outlives_a_stall_while_it_writes_netcdf(slurm, job):  # noqa: F811
    batch = stall_until_the_successor_has_failed(slurm, f"""
import netCDF4
{job}
with netCDF4.Dataset("own.nc", "w") as file:
    pause()
    file.title = "whole"
print("the end")""")
    assert (batch.wait(), batch.output("out")) == ("COMPLETED", "the end\n"), batch.output("err")
    with netCDF4.Dataset(slurm.dir / "own.nc") as file:
        assert file.title == "whole"


@pytest.mark.long
def test_one_that_fails_with_no_file_locked_is_not_run_again(slurm):  # noqa: F811
    batch = stall_until_the_successor_has_failed(slurm, """
held("never")
with open("ends", "a") as ends:
    ends.write("x")
os.mkdir("only once")
pause()""")
    assert batch.wait() == "FAILED" and "FileExistsError" in batch.output("err"), batch.output("err")
    assert (slurm.dir / "ends").read_text() == "xx"
