"""A signal stops a script, which saves its job and names the command that resumes it."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import time

import pytest
from harness import BLOCKWORK, blockwork, send_signal, wait_until, words
from scripts import (LOCAL, PARTS, advice_of, paused_node, printed, start, start_etcd, start_nodes, stop_in_the_gap,
                     wait_until_reached, write, write_with_gap)


def test_a_signal_is_not_forgotten_when_its_job_ends_first(jobs):
    write(jobs, """
def until_signalled(state):
    pathlib.Path("hold-reached").touch()
    while os.path.exists("hold"):
        time.sleep(0.02)

first = bw.Job(blocks=1)
first.self_contained()
first.load(lambda: None, rereadable=True)
first.each(until_signalled)
try:
    first.run()
except bw.JobFailed:  # it saved before it ended
    pass
print(held("never"))""")
    launcher = start(jobs, "--commit 1000")
    wait_until_reached(jobs, launcher)
    launcher.process.terminate()
    wait_until(lambda: "saving before" in launcher.stderr, "the signal to be seen")
    (jobs.folder / "hold").unlink()
    assert printed(jobs, advice_of(launcher)) == "began anew\n"


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_a_census_saves_when_it_is_stopped_and_keeps_what_it_has_saved(jobs, number):
    write(jobs, 'print("eddies", len(bw.census(synthetic=(4000, 1, 256, 256), smooth=50, window=1)))')
    launcher = start(jobs, "--commit 1000000")
    launcher.dir, = wait_until(lambda: list(jobs.folder.glob("blockwork-*")), lambda: launcher.stderr)
    launcher.wait_for_round(20)
    os.killpg(launcher.process.pid, number)
    advice = advice_of(launcher)
    saved = json.loads(blockwork("status --json", advice[-1]).stdout)["committed_round"]
    assert saved
    resumed = jobs.spawn([BLOCKWORK, *advice], launcher.dir)
    resumed.wait_for(lambda status: status["running"] and status["round"] > saved and status["recoveries"] > 0)


def test_one_ctrl_c_saves_also_if_a_parent_passes_it_on_first(jobs):
    write(jobs, """
job = bw.Job(blocks=1)
job.self_contained()
job.load(lambda: None, rereadable=True)

def wait(state):
    pathlib.Path("hold-reached").touch()
    while os.path.exists("hold"):
        time.sleep(0.02)

with job.repeat(100_000):
    job.each(wait)
    job.merge(lambda state: 0, max)
job.run()""")
    launcher = start(jobs, "--commit 1000000 --dir job")
    wait_until_reached(jobs, launcher)
    launcher.wait_for(lambda status: status["state"] == "running")
    launcher.process.terminate()
    wait_until(lambda: "saving before" in launcher.stderr, "the signal to be seen")
    subprocess.run(["sh", "-c", f"kill -INT {launcher.process.pid}"], check=True)  # as the terminal does
    time.sleep(0.5)  # a second request would have ended it by now
    (jobs.folder / "hold").unlink()
    assert advice_of(launcher) and "after saving" in launcher.stderr, launcher.stderr


def test_nor_does_a_census_count_it_twice(jobs):
    write(jobs, 'bw.census(synthetic=(4000, 100, 256, 256), output="e.csv")')
    launcher = start(jobs, "--commit 1000000 --dir job")
    launcher.wait_for(lambda status: status["state"] == "running" and status["round"] > 0)
    workers = [pid for machine in launcher.status()["machines"] for pid in machine["pids"][1:]]
    send_signal(workers, signal.SIGSTOP)  # so that it cannot end meanwhile
    launcher.process.terminate()
    wait_until(lambda: "saving before" in launcher.stderr, "the signal to be seen")
    subprocess.run(["sh", "-c", f"kill -INT {launcher.process.pid}"], check=True)
    time.sleep(0.5)  # a second request would have ended it by now
    is_told_to_quit = launcher.process.poll() is not None
    send_signal(workers, signal.SIGCONT)
    assert not is_told_to_quit and advice_of(launcher)


def test_stores_that_nobody_asked_for_go_when_the_script_has_ended_well(jobs):
    write(jobs, 'ones("a.nc")\nones("b.nc")')
    assert start(jobs).wait() == 0
    assert len(list(jobs.folder.rglob("job.json"))) == 2 and not list(jobs.folder.rglob("m0"))


def test_callbacks_that_print_to_a_reader_that_has_gone_do_not_cost_the_commit(jobs):
    """As after Ctrl-C on `python script.py | tee log`."""
    printing = PARTS.replace("time.sleep(0.02)", "print(time.sleep(0.02))")
    (jobs.folder / "script.py").write_text(printing + 'held("hold")')
    (jobs.folder / "hold").touch()
    command = [sys.executable, *words("script.py", LOCAL, "--commit 100000 --dir job")]
    with subprocess.Popen(command, cwd=jobs.folder, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as job:
        wait_until((jobs.folder / "hold-reached").exists, "the job")
        job.stdout.close()
        (jobs.folder / "hold-reached").unlink()
        wait_until(lambda: (jobs.folder / "hold-reached").exists() or job.poll(), "the next callback")
        job.terminate()
        assert "after saving" in job.stderr.read()


@pytest.mark.parametrize("body, options", [
    ('held("hold")', "--ledger s3://bucket/ledgers"), ('ones("s3://bucket/ones.nc")', ""),
    ('bw.open("s3://bucket/ocean.nc", "u")', "")], ids=["ledger", "output", "open"])
def test_ctrl_c_ends_a_wait_for_an_object_store(jobs, monkeypatch, body, options):
    with socket.create_server(("127.0.0.1", 0)) as silent:
        for name, value in dict(AWS_ENDPOINT_URL=f"http://127.0.0.1:{silent.getsockname()[1]}", AWS_REGION="us-east-1",
                                AWS_ACCESS_KEY_ID="id", AWS_SECRET_ACCESS_KEY="key", no_proxy="127.0.0.1").items():
            monkeypatch.setenv(name, value)
        write(jobs, 'import signal\nsignal.signal(signal.SIGINT, signal.default_int_handler)\n' + body)
        launcher = start(jobs, options)
        silent.settimeout(60)
        with silent.accept()[0], contextlib.suppress(subprocess.TimeoutExpired):
            launcher.process.send_signal(signal.SIGINT)
            launcher.process.wait(5)
        assert launcher.process.poll() is not None and "JobFailed" not in launcher.stderr


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not installed")
def test_ctrl_c_ends_a_wait_for_the_ledger_of_a_finished_job(jobs):
    etcd, url = start_etcd(jobs)
    write_with_gap(jobs, 'ones("ones.nc")\npause()')
    stop_in_the_gap(jobs, start_nodes(jobs, f"--ledger {url} --jobs-dir jobs"))
    etcd.kill()
    resumed = jobs.spawn([BLOCKWORK, "resume", "a"], jobs.folder / "a")
    wait_until(lambda: "the ledger does not answer" in resumed.stderr, lambda: resumed.stderr)
    resumed.process.send_signal(signal.SIGINT)
    assert advice_of(resumed)[0] == "resume"


# It does what `timeout -s INT` does, but so that the two signals cannot merge into one.
TIMEOUT = """
import os, pathlib, re, signal, subprocess, sys, time
child = subprocess.Popen(sys.argv[1:])
signal.signal(signal.SIGINT, signal.SIG_IGN)
while not os.path.exists("time-is-up"):
    time.sleep(0.02)
for _ in range(2):
    child.send_signal(signal.SIGINT)
    while int(re.search(r"ShdPnd:\\s*(\\w+)", pathlib.Path(f"/proc/{child.pid}/status").read_text())[1], 16) & 2:
        pass
os.remove("hold")
sys.exit(child.wait())
"""


def test_a_signal_that_timeout_sends_twice_is_one_request(jobs):
    write(jobs, """
job = bw.Job(blocks=1)
job.self_contained()
job.load(lambda: None, rereadable=True)

def wait(state):
    while os.path.exists("hold"):
        time.sleep(0.02)

with job.repeat(100_000):
    job.each(wait)
    job.merge(lambda state: 0, max)
job.run()""")
    command = [sys.executable, "-c", TIMEOUT, sys.executable, *words("script.py", LOCAL, "--commit 1000000 --dir job")]
    launcher = jobs.spawn(command, jobs.folder / "job")
    launcher.wait_for(lambda status: status["state"] == "running")
    (jobs.folder / "time-is-up").touch()
    assert advice_of(launcher) and "after saving" in launcher.stderr, launcher.stderr


@pytest.mark.parametrize("on_nodes", [False, True])
def test_sigterm_while_a_census_inspects_its_input_ends_a_script_that_resumes(jobs, on_nodes):
    write_with_gap(jobs, """
def inspect_slowly(*arguments, plain=bw._eddies._census._input_of):
    pause()
    return plain(*arguments)
bw._eddies._census._input_of = inspect_slowly
held("never")
print(len(bw.census(synthetic=(2, 1, 128, 128))) > 0)""")
    launchers = start_nodes(jobs) if on_nodes else [start(jobs)]
    stop_in_the_gap(jobs, launchers)
    assert paused_node(jobs, launchers).wait() == -signal.SIGTERM  # as anywhere between two jobs
    (jobs.folder / "gap").unlink()
    dirs = "ab" if on_nodes else jobs.folder.glob("blockwork-*")
    assert printed(jobs, *(["resume", one] for one in dirs)) == "True\n"


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGUSR1])
def test_sigterm_while_a_job_is_published_names_the_command_that_resumes(jobs, number):
    write_with_gap(jobs, 'job = bw.Job(blocks=1)\njob.self_contained()\njob.load(lambda: 0)\n'
                         'job.run(finish=lambda _: pause() or print("end"))')
    paused_node(jobs, [launcher := start(jobs)])
    launcher.process.send_signal(number)
    wait_until(lambda: not launcher.processes(), "all its processes to end")
    (jobs.folder / "gap").unlink()
    assert printed(jobs, advice_of(launcher)) == "end\n"


def test_ctrl_c_while_the_machines_are_forked_stops_the_job(jobs):
    write(jobs, """
import signal
signal.signal(signal.SIGINT, signal.default_int_handler)
os.register_at_fork(before=lambda: signal.raise_signal(signal.SIGINT))
held("hold")""")
    assert advice_of(start(jobs))


def test_ctrl_c_while_a_job_is_published_names_the_command_that_resumes(jobs):
    write_with_gap(jobs, """
import signal
signal.signal(signal.SIGINT, signal.default_int_handler)
job = bw.Job(blocks=1)
job.self_contained()
job.load(lambda: 0)
job.run(finish=lambda _: pause() or print("end"))""")
    paused_node(jobs, [launcher := start(jobs)])
    launcher.process.send_signal(signal.SIGINT)
    advice = advice_of(launcher)
    (jobs.folder / "gap").unlink()
    assert printed(jobs, advice) == "end\n"
