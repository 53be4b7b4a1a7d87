"""Scripts are stopped, the command that they print is run, and they must go on as if undisturbed."""

import contextlib
import ctypes
import json
import os
import pathlib
import re
import shlex
import shutil
import signal
import socket
import struct
import subprocess
import sys
import time

import numpy as np
import pytest
import xarray as xr

from harness import BLOCKWORK, blockwork, wait_until, words

# held(name) goes round while there is a file of that name, and says whether it has done so.
PARTS = """
import os, pathlib, subprocess, time
import numpy as np
import blockwork as bw

HOME = os.getcwd()

def held(name, rereadable=True, job=None):
    job = job or bw.Job(cells=4, blocks=4)
    job.load(lambda: [0], rereadable=rereadable)

    def count(state):
        time.sleep(0.02)
        state[0] += 1
        if os.path.exists(f"{HOME}/outage"):
            raise OSError("an outage")
        if state[0] > 5:
            pathlib.Path(f"{HOME}/{name}-reached").touch()
        return os.path.exists(f"{HOME}/{name}")

    with job.repeat_while(lambda now: now.get(is_held)):
        is_held = job.merge(count, max)
    rounds = job.merge(lambda state: state[0], max)
    return "was held" if job.run().get(rounds) > 1 else "began anew"

def ones(path, **options):
    job = bw.Job(cells=64, blocks=4)
    job.load(lambda block: np.ones(16), rereadable=True)
    job.write_field(path, ones=lambda cells: cells)
    job.run(**options)
"""
CHAIN = 'ones("ones.nc")\nprint(held("hold", "ones.nc"))'
LOCAL = "--machines 2 --processes 1 --commit 3"


def write(jobs, body):
    (jobs.folder / "script.py").write_text(PARTS + body)
    (jobs.folder / "hold").touch()


def start(jobs, options=""):
    return jobs.spawn([sys.executable, *words("script.py", LOCAL, options)], jobs.folder / "job")


def start_nodes(jobs, shared="--ledger ledger --jobs-dir jobs", wrapper=()):
    assert blockwork("secret", jobs.folder / "secret").returncode == 0
    options = f"--listen 127.0.0.1 --machines 2 --processes 1 --secret secret {shared} --"
    return [jobs.spawn([*wrapper, BLOCKWORK, *words(f"node --name {name} --store {name}", options), sys.executable,
                        "script.py", "--commit", "3"], jobs.folder / name) for name in "ab"]


def wait_until_reached(jobs, launcher, name="hold"):
    reached = jobs.folder / f"{name}-reached"
    wait_until(lambda: reached.exists() or launcher.process.poll() is not None, lambda: launcher.stderr)
    assert reached.exists(), launcher.stderr


def advice_of(launcher):
    assert launcher.wait() == 1 and "Traceback" not in launcher.stderr, launcher.stderr
    return shlex.split(re.findall("continue with: blockwork (.*)", launcher.stderr)[-1])


def stop(jobs, launcher, name="hold", number=signal.SIGTERM):
    wait_until_reached(jobs, launcher, name)
    os.killpg(launcher.process.pid, number)
    advice = advice_of(launcher)
    (jobs.folder / name).unlink()
    (jobs.folder / f"{name}-reached").unlink()
    return advice


def printed(jobs, *commands):
    launchers = [jobs.spawn([BLOCKWORK, *command], jobs.folder / "job") for command in commands]
    assert {launcher.wait() for launcher in launchers} == {0}, [launcher.stderr for launcher in launchers]
    return "".join(launcher.stdout for launcher in launchers)


SCRIPTS = {
    "chain": CHAIN,
    "skip": 'os.path.exists("ones.nc") or ones("ones.nc")\nprint(held("hold", "ones.nc"))',
    "own-dir": 'ones("ones.nc", dir="own")\nprint(held("hold", "ones.nc"))',
    "census": 'bw.census(synthetic=(2, 1, 64, 64), output="e.csv")\nprint(held("hold", "e.csv"))',
    "census-in-memory": 'assert len(bw.census(synthetic=(2, 1, 128, 128)))\nprint(held("hold"))',
    "chdir": 'os.makedirs("data", exist_ok=True)\nos.chdir("data")\n' + CHAIN,
    "child": f'subprocess.run([{str(BLOCKWORK)!r}, "drill", "--processes=1"], check=True, stdout=-3)\n'
             'print(held("hold"))',
}


@pytest.mark.parametrize("kind, options, number", [
    *((kind, "", signal.SIGINT) for kind in SCRIPTS), ("chain", "--ledger etcd", signal.SIGTERM),
    ("census", "--dir job", signal.SIGTERM), ("child", "--dir job", signal.SIGTERM)])
def test_the_printed_command_goes_on_from_the_commit(jobs, kind, options, number):
    write(jobs, SCRIPTS[kind])
    assert printed(jobs, stop(jobs, start(jobs, options), number=number)) == "was held\n"


def test_a_script_is_stopped_in_each_of_its_jobs_in_turn(jobs):
    write(jobs, 'ones("ones.nc")\nprint(held("hold", "ones.nc"), held("again", "ones.nc"))')
    (jobs.folder / "again").touch()
    resumed = jobs.spawn([BLOCKWORK, *stop(jobs, start(jobs))], jobs.folder)
    assert printed(jobs, stop(jobs, resumed, "again")) == "was held was held\n"
    assert len(list(jobs.folder.glob("blockwork-*"))) == 1


def test_a_script_that_changes_directory_before_its_import_is_resumed(jobs):
    (jobs.folder / "data").mkdir()
    write(jobs, "")
    (jobs.folder / "script.py").write_text(
        "import os\nos.chdir('data')\n" + PARTS + "HOME = os.path.dirname(HOME)\nprint(held('hold'))")
    assert printed(jobs, stop(jobs, start(jobs))) == "was held\n"


@pytest.mark.parametrize("part", ["moved", "moved/job-2"])
def test_any_part_of_a_directory_that_was_moved_resumes_the_whole(jobs, part):
    write(jobs, CHAIN)
    stop(jobs, start(jobs, "--dir job"))
    (jobs.folder / "job").rename(jobs.folder / "moved")
    assert printed(jobs, ["resume", part]) == "was held\n"
    assert not (jobs.folder / "job").exists()


def test_a_later_job_keeps_the_blocks_that_it_chose(jobs):
    write(jobs, """
import xarray as xr
cells = xr.DataArray(np.ones((64, 512, 512), "u1"), dims=("time", "y", "x"))
first = bw.Job.like(cells, processes=1)
first.load(lambda: 0)
first.run()
print(held("hold", job=bw.Job.like(cells, processes=3)))""")
    launcher = jobs.spawn([sys.executable, *words("script.py --machines 2 --commit 3 --dir job")], jobs.folder)
    assert printed(jobs, stop(jobs, launcher)) == "was held\n"


def test_from_start_reaches_a_later_job_through_another_stop(jobs):
    write(jobs, 'held("first")\n' + CHAIN)
    stop(jobs, start(jobs, "--dir job"))
    (jobs.folder / "first").touch()
    again = jobs.spawn([BLOCKWORK, "resume", "--from-start", "job"], jobs.folder)
    assert printed(jobs, stop(jobs, again, "first")) == "began anew\n"


def test_nodes_go_on_with_a_later_job_that_has_failed_and_can_start_again(jobs):
    write(jobs, CHAIN)
    nodes = start_nodes(jobs)
    nodes[0].dir = jobs.folder / "a/job-2"
    nodes[0].wait_for_commit(6)
    (jobs.folder / "outage").touch()
    assert [node.wait() for node in nodes] == [1, 1]
    for name in "outage", "hold":
        (jobs.folder / name).unlink()
    assert printed(jobs, ["resume", "a"], ["resume", "b/job-2"]) == "was held\n"
    assert printed(jobs, *(["resume", "--from-start", name] for name in "ab")) == "began anew\n"


def test_a_signal_is_not_forgotten_when_its_job_ends_first(jobs):
    write(jobs, """
def until_signalled(state):
    pathlib.Path("hold-reached").touch()
    while os.path.exists("hold"):
        time.sleep(0.02)

first = bw.Job(blocks=1)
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
    write(jobs, 'bw.census(synthetic=(4000, 1, 256, 256), output="e.csv")')
    launcher = start(jobs, "--commit 1000000 --dir job")
    launcher.wait_for(lambda status: status["state"] == "running" and status["round"] > 0)
    census, = map(int, pathlib.Path("/proc/{0}/task/{0}/children".format(launcher.process.pid)).read_text().split())
    os.kill(census, signal.SIGSTOP)  # so that what it is sent can be seen
    wait_until(lambda: "(stopped)" in pathlib.Path(f"/proc/{census}/status").read_text(), "the census to stop")
    launcher.process.terminate()
    wait_until(lambda: is_pending(census, signal.SIGTERM), "the request to be passed on")
    launcher.process.send_signal(signal.SIGINT)
    time.sleep(0.5)  # it would have been passed on by now
    is_told_to_quit = is_pending(census, signal.SIGINT)
    os.kill(census, signal.SIGCONT)
    assert not is_told_to_quit and advice_of(launcher)


def is_pending(pid, number):
    mask = re.search(r"ShdPnd:\s*(\w+)", pathlib.Path(f"/proc/{pid}/status").read_text())[1]
    return int(mask, 16) >> (number - 1) & 1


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


def test_a_machine_that_is_given_from_start_while_the_others_run_joins_them(jobs):
    write(jobs, CHAIN)
    nodes = start_nodes(jobs)
    nodes[0].dir = jobs.folder / "a/job-2"
    nodes[0].wait_for_commit(6)
    nodes.pop().kill()
    nodes[0].wait_for(lambda status: status["recoveries"] > 0 and status["state"] == "running")
    late = jobs.spawn([BLOCKWORK, "resume", "--from-start", "b"], jobs.folder / "b")
    nodes[0].wait_for(lambda status: all(machine["alive"] for machine in status["machines"]))
    (jobs.folder / "hold").unlink()
    assert [nodes[0].wait(), late.wait()] == [0, 0] and "--from-start is ignored" in late.stderr
    assert nodes[0].stdout + late.stdout == "was held\n"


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


FROM_A_BUCKET = """
import xarray as xr
cells = xr.DataArray(np.full((4, 8), 3.), dims=("time", "x"), name="u")
mean = bw.reduce(cells, "mean", "time", output="s3://bucket/mean.nc")
job = bw.Job.like(mean, blocks={"x": 2})
job.load(lambda block: float(%s.sum()), rereadable=mean)

def wait(state, block):
    time.sleep(0.02)
    if block.round > 10:
        pathlib.Path("hold-reached").touch()
    return os.path.exists("hold")

with job.repeat_while(lambda now: now.get(is_held)):
    is_held = job.merge(wait, max)
total = job.merge(float, lambda a, b: a + b)
print(job.run().get(total))
"""


@pytest.mark.parametrize("reading", ["block.read(mean)", "np.sort(mean[block.bounds].values)"])
def test_a_job_that_reads_a_netcdf_result_in_a_bucket_is_resumed_after_a_kill(jobs, s3, reading):
    write(jobs, FROM_A_BUCKET % reading)
    wait_until_reached(jobs, launcher := start(jobs, "--dir job"))
    launcher.kill()
    (jobs.folder / "hold").unlink()
    assert printed(jobs, ["resume", "job"]) == "24.0\n"


def test_but_not_if_that_result_has_other_cells_by_then(jobs, s3):
    write(jobs, (FROM_A_BUCKET % "block.read(mean)").replace(
        'mean = bw.reduce(cells, "mean", "time", output="s3://bucket/mean.nc")',
        'mean = bw._read_back.open_dataset("s3://bucket/mean.nc").u'))

    def put(value):
        xr.Dataset({"u": ("x", np.full(8, value))}).to_netcdf(jobs.folder / "mean.nc")
        s3.put("s3://bucket/mean.nc", (jobs.folder / "mean.nc").read_bytes())

    put(3.)
    resume = stop(jobs, start(jobs, "--dir job"))
    put(4.)
    refused = jobs.spawn([BLOCKWORK, *resume], jobs.folder / "job")
    assert refused.wait() == 2 and "another program" in refused.stderr, refused.stdout + refused.stderr


def test_such_a_job_is_the_same_job_on_all_machines(jobs, s3):
    write(jobs, FROM_A_BUCKET % "block.read(mean)")
    (jobs.folder / "hold").unlink()
    nodes = start_nodes(jobs)
    assert [node.wait() for node in nodes] == [0, 0], [node.stderr for node in nodes]
    assert "24.0\n" in [node.stdout for node in nodes]


def stop_nodes(jobs, nodes, name="hold"):
    wait_until_reached(jobs, nodes[0], name)
    for node in nodes:
        node.process.terminate()
    assert [node.wait() for node in nodes] == [1] * len(nodes), [node.stderr for node in nodes]
    (jobs.folder / name).unlink()
    (jobs.folder / f"{name}-reached").unlink()


def test_from_start_drops_the_commit_of_nodes_that_were_stopped(jobs):
    write(jobs, 'print(held("hold"))')
    stop_nodes(jobs, start_nodes(jobs))
    assert printed(jobs, *(["resume", "--from-start", name] for name in "ab")) == "began anew\n"


def test_from_start_can_be_added_to_the_command_that_a_node_prints_in_a_later_job(jobs):
    write(jobs, CHAIN)
    nodes = start_nodes(jobs)
    wait_until(lambda: all((node.dir / "job-2/last-record").exists() for node in nodes), lambda: nodes[0].stderr)
    stop_nodes(jobs, nodes)
    assert printed(jobs, *([*advice_of(node), "--from-start"] for node in nodes)) == "began anew\n"


def resume_nodes(jobs, *options):
    return [jobs.spawn([BLOCKWORK, "resume", *options, name], jobs.folder / name) for name in "ab"]


def test_a_from_start_that_is_refused_keeps_the_commits(jobs):
    write(jobs, CHAIN)
    stop_nodes(jobs, start_nodes(jobs))
    (jobs.folder / "script.py").write_text(PARTS + CHAIN.replace("ones.nc", "other.nc"))
    assert [node.wait() for node in resume_nodes(jobs, "--from-start")] == [2, 2]
    (jobs.folder / "script.py").write_text(PARTS + CHAIN)
    assert printed(jobs, ["resume", "a"], ["resume", "b"]) == "was held\n"


def test_a_store_that_could_not_note_the_new_start_does_not_start_again(jobs):
    write(jobs, 'print(held("hold"))')
    stop_nodes(jobs, start_nodes(jobs))
    before = {file: file.read_text() for file in jobs.folder.glob("[ab]/job.json")}
    (jobs.folder / "hold").touch()
    stop_nodes(jobs, resume_nodes(jobs, "--from-start"))
    for file, text in before.items():  # as a full disk leaves it
        file.write_text(text)
    assert printed(jobs, ["resume", "a"], ["resume", "b"]) == "was held\n"


def test_from_start_acts_after_a_loss_of_power(jobs):
    write(jobs, 'print(held("hold"))')
    stop_nodes(jobs, start_nodes(jobs, "--ledger ledger"))
    for file in jobs.folder.glob("[ab]/last-record"):  # it is not synced
        file.write_text("")
    assert printed(jobs, *(["resume", "--from-start", name] for name in "ab")) == "began anew\n"


def test_a_finished_census_is_not_started_again_when_its_writer_dies(jobs):
    write(jobs, """
import pandas

def read_csv(*arguments, read=pandas.read_csv, **options):
    if os.path.exists("die"):
        os.remove("die")
        pathlib.Path("records").write_text(" ".join(sorted(map(str, pathlib.Path("ledger").glob("record-*")))))
        os.kill(os.getpid(), 9)
    return read(*arguments, **options)

pandas.read_csv = read_csv
bw.census(synthetic=(2, 1, 128, 128), output="e.csv")""")
    assert [node.wait() for node in start_nodes(jobs)] == [0, 0]
    (jobs.folder / "die").touch()
    assert sorted(node.wait() for node in resume_nodes(jobs, "--from-start")) == [-9, 0]
    assert max(jobs.folder.glob("ledger/record-*")).name in (jobs.folder / "records").read_text()


# pause() lasts while there is a file named "gap".
PAUSE = """
def pause():
    while os.path.exists("gap"):
        pathlib.Path(f"paused-{os.getpid()}").touch()
        time.sleep(0.05)
"""


def write_with_gap(jobs, body):
    write(jobs, PAUSE + body)
    (jobs.folder / "gap").touch()


def paused_node(jobs, nodes):
    return wait_until(lambda: next((node for node in nodes if (jobs.folder / f"paused-{node.process.pid}").exists()),
                                   None), lambda: [node.stderr for node in nodes])


def stop_in_the_gap(jobs, nodes):
    paused_node(jobs, nodes)
    for node in nodes:
        node.process.terminate()
    for node in nodes:
        node.wait()


def test_a_resume_between_jobs_does_not_read_another_runs_output(jobs):
    write_with_gap(jobs, 'ones("ones.nc")\npause()\nprint(held("never", "ones.nc"))')
    stop_in_the_gap(jobs, start_nodes(jobs))
    (jobs.folder / "gap").unlink()
    (jobs.folder / "other.py").write_text(PARTS.replace("np.ones", "np.zeros") + 'ones("ones.nc")')
    subprocess.run([sys.executable, "other.py", "--processes=1"], cwd=jobs.folder, check=True)
    for node in resume_nodes(jobs):
        assert node.wait() == 1 and "ones.nc is no longer what this call wrote" in node.stderr


def test_nor_does_it_go_past_an_output_without_the_ledger_that_describes_it(jobs):
    write_with_gap(jobs, 'ones("ones.nc")\npause()\nprint("the end")')
    stop_in_the_gap(jobs, start_nodes(jobs))
    (jobs.folder / "gap").unlink()
    (jobs.folder / "ledger").rename(jobs.folder / "away")
    for node in resume_nodes(jobs):
        assert node.wait() == 1 and "the ledger has gone back" in node.stderr
    assert printed(jobs, *(["resume", "--from-start", name] for name in "ab")) == "the end\n"


@pytest.mark.parametrize("body", [
    'bw.census(synthetic=(2, 1, 64, 64), output="out.nc")\npause()',
    'import xarray as xr\nmost = bw.reduce(xr.DataArray(np.ones((4, 8)), dims=("t", "x")), "max", "t", output="out.nc")'
    '\nassert most.sum() == 8\nheld("never")\npause()'], ids=["last", "earlier"])
def test_a_resume_writes_a_finished_jobs_output_again_if_it_is_gone(jobs, body):
    write_with_gap(jobs, body + '\nprint(os.path.exists("out.nc"))')
    stop_in_the_gap(jobs, start_nodes(jobs))
    for name in "gap", "out.nc":
        (jobs.folder / name).unlink()
    assert printed(jobs, ["resume", "a"], ["resume", "b"]) == "True\n"


def test_a_machine_that_is_resumed_late_does_not_run_the_end_again(jobs):
    write_with_gap(jobs, 'held("never")\npause()\nprint("the end")')
    stop_in_the_gap(jobs, start_nodes(jobs))
    (jobs.folder / "gap").unlink()
    assert [printed(jobs, ["resume", name]) for name in "abb"] == ["the end\n", "", "the end\n"]


def test_any_number_of_stops_between_two_jobs_does_no_harm(jobs):
    write_with_gap(jobs, 'held("never")\npause()\nprint("the end")')
    leader = paused_node(jobs, nodes := start_nodes(jobs))
    stop_in_the_gap(jobs, nodes)
    for _ in range(2):
        stop_in_the_gap(jobs, [jobs.spawn([BLOCKWORK, "resume", leader.dir], leader.dir)])
    (jobs.folder / "gap").unlink()
    assert printed(jobs, ["resume", leader.dir]) == "the end\n"


def test_a_machine_that_is_refused_between_jobs_does_not_end_the_program(jobs, monkeypatch):
    write_with_gap(jobs, 'held("never", job=bw.Job(blocks=int(os.getenv("BLOCKS", 4))))\npause()\nprint("the end")')
    leader = paused_node(jobs, nodes := start_nodes(jobs))
    other, = (node for node in nodes if node is not leader)
    other.process.send_signal(signal.SIGSTOP)
    leader.kill()
    (jobs.folder / "gap").unlink()
    monkeypatch.setenv("BLOCKS", "5")
    assert blockwork("resume", leader.dir).returncode == 2
    other.process.send_signal(signal.SIGCONT)
    assert other.wait() == 0 and other.stdout == "the end\n"


def test_from_start_is_ignored_while_another_machine_is_between_jobs(jobs):
    write_with_gap(jobs, 'held("never")\npause()\nprint("the end")')
    leader = paused_node(jobs, nodes := start_nodes(jobs))
    other, = (node for node in nodes if node is not leader)
    other.kill()
    late = jobs.spawn([BLOCKWORK, "resume", "--from-start", other.dir], other.dir)
    wait_until(lambda: late.stderr, "its decision")
    assert "--from-start is ignored" in late.stderr
    (jobs.folder / "gap").unlink()
    assert [leader.wait(), late.wait()] == [0, 0] and leader.stdout + late.stdout == "the end\n"


def test_stores_from_before_a_start_from_the_start_say_that_they_ignore_the_option(jobs):
    def from_start():
        nodes = [jobs.spawn([BLOCKWORK, "resume", "--from-start", name], jobs.folder / name) for name in "ab"]
        assert [node.wait() for node in nodes] == [0, 0], [node.stderr for node in nodes]
        return nodes

    write(jobs, 'held("never")')
    assert [node.wait() for node in start_nodes(jobs)] == [0, 0]
    for name in "ab":
        subprocess.run(["cp", "-a", name, f"{name}-backup"], cwd=jobs.folder, check=True)
    from_start()
    for name in "ab":
        shutil.rmtree(jobs.folder / name)
        (jobs.folder / f"{name}-backup").rename(jobs.folder / name)
    assert all("--from-start is ignored" in node.stderr for node in from_start())


CACHED_GAIN = """
import functools

@functools.cache
def gain():
    return int(open("gain").read())

def use_gain(state):
    time.sleep(0.02)
    pathlib.Path(f"used-{gain()}").touch()
    return os.path.exists("hold")

gain()
if os.environ.get("IS_LATE"):
    pathlib.Path("late-reached").touch()
    while os.path.exists("late"):
        time.sleep(0.02)
job = bw.Job(blocks=8)
job.load(lambda: 0, rereadable=True)
with job.repeat_while(lambda now: now.get(is_held)):
    is_held = job.merge(use_gain, max)
gains = job.merge(lambda state: {gain()}, set.union)
print(job.run().get(gains))
"""


def check_that_the_old_gain_is_not_used(jobs, first, other, wake):
    first.kill()
    (jobs.folder / "gain").write_text("22")
    first = jobs.spawn([BLOCKWORK, "resume", "--from-start", first.dir], first.dir)
    wait_until((jobs.folder / "used-22").exists, lambda: first.stderr)
    (jobs.folder / "used-1").unlink(missing_ok=True)
    wake()
    wait_until(lambda: other.process.poll() is not None or (
        (jobs.folder / "used-1").exists() and all(machine["alive"] for machine in first.status()["machines"])),
        lambda: other.stderr)
    (jobs.folder / "hold").unlink()
    assert first.wait() == 0, first.stderr
    assert (other.wait(), first.stdout + other.stdout) == (1, "{22}\n"), other.stderr
    assert "--from-start on another machine has dropped" in other.stderr


@pytest.mark.parametrize("shared", ["--ledger ledger", "--ledger ledger --jobs-dir jobs"], ids=["one", "several"])
def test_a_machine_that_stalls_through_a_start_from_the_start_does_not_join_it(jobs, shared):
    write(jobs, CACHED_GAIN)
    (jobs.folder / "gain").write_text("1")
    first, other = start_nodes(jobs, shared)
    for node in first, other:
        node.wait_for_commit(3)
    first.wait_for(lambda status: sum(machine["alive"] for machine in status["machines"]) == 2)
    os.killpg(other.process.pid, signal.SIGSTOP)
    check_that_the_old_gain_is_not_used(jobs, first, other, lambda: os.killpg(other.process.pid, signal.SIGCONT))


@pytest.mark.long
@pytest.mark.known_issue("a-script-that-predates-a-from-start-joins-with-its-caches")
def test_nor_does_one_whose_script_had_not_come_to_the_job(jobs):
    write(jobs, CACHED_GAIN)
    (jobs.folder / "gain").write_text("1")
    (jobs.folder / "late").touch()
    is_b_late = ["sh", "-c", 'case "$*" in *"--name b"*) export IS_LATE=1;; esac; exec "$@"', "sh"]
    first, other = start_nodes(jobs, "--ledger ledger", is_b_late)
    wait_until_reached(jobs, other, "late")
    wait_until((jobs.folder / "used-1").exists, lambda: first.stderr)
    check_that_the_old_gain_is_not_used(jobs, first, other, (jobs.folder / "late").unlink)


def test_a_directory_with_a_census_in_memory_can_be_moved(jobs):
    write(jobs, SCRIPTS["census-in-memory"])
    stop(jobs, start(jobs, "--dir job"))
    (jobs.folder / "job").rename(jobs.folder / "moved")
    assert printed(jobs, ["resume", "moved"]) == "was held\n"


def test_a_published_output_that_may_not_be_replaced_does_not_stop_a_resume(jobs):
    """As after a restore from a backup that keeps no extended attributes."""
    write(jobs, CHAIN.replace('"hold", "ones.nc"', '"hold"'))
    advice = stop(jobs, start(jobs))
    subprocess.run("cp -p ones.nc copy && mv copy ones.nc && chmod a-w ones.nc", shell=True, cwd=jobs.folder)
    assert printed(jobs, advice) == "was held\n"
    assert "cannot write" in blockwork("resume --from-start", advice[-1]).stderr


def test_from_start_leaves_another_programs_job_in_a_named_directory(jobs):
    write(jobs, 'print(held("hold"))\nones("ones.nc", dir="own")')
    advice = stop(jobs, launcher := jobs.spawn([sys.executable, "script.py", "--commit=3"], jobs.folder))
    assert blockwork("drill --processes 1 --dir", jobs.folder / "own").returncode == 0
    theirs = (jobs.folder / "own/job.json").read_text()
    assert blockwork("resume --from-start", advice[-1]).returncode == 2, launcher.stderr
    assert (jobs.folder / "own/job.json").read_text() == theirs


def start_etcd(jobs):
    with socket.create_server(("127.0.0.1", 0)) as one, socket.create_server(("127.0.0.1", 0)) as two:
        url, peer = (f"http://127.0.0.1:{server.getsockname()[1]}" for server in (one, two))
    etcd = jobs.spawn(words("env ETCD_UNSUPPORTED_ARCH=arm64 etcd --data-dir etcd --listen-client-urls", url,
                            "--advertise-client-urls", url, "--listen-peer-urls", peer), jobs.folder / "etcd")
    wait_until(lambda: "ready to serve client requests" in etcd.stderr, lambda: etcd.stderr)
    return etcd, url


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


@pytest.mark.skipif(not shutil.which("etcd"), reason="etcd is not installed")
def test_a_second_call_on_etcd_does_not_start_from_the_first_ones_record(jobs):
    _, url = start_etcd(jobs)
    assert blockwork("synth 8,2,48,96 -o", jobs.folder / "ocean.nc").returncode == 0
    write(jobs, """
import xarray as xr
u = xr.open_dataset("ocean.nc").u
print(bw.quantile(u, 0.9) < float(bw.reduce(u, "max", "time").max()))""")
    nodes = start_nodes(jobs, f"--ledger {url} --jobs-dir jobs")
    assert [node.wait() for node in nodes] == [0, 0], [node.stderr for node in nodes]
    assert nodes[0].stdout + nodes[1].stdout == "True\n"


def test_a_machine_that_stalls_in_the_end_does_not_finish_it_after_its_successor(jobs):
    write_with_gap(jobs, 'held("never")\npause()\nprint("the end")')
    leader = paused_node(jobs, nodes := start_nodes(jobs))
    other, = (node for node in nodes if node is not leader)
    leader.process.send_signal(signal.SIGSTOP)
    paused_node(jobs, [other])
    (jobs.folder / "gap").unlink()
    other.wait()
    leader.process.send_signal(signal.SIGCONT)
    leader.wait()
    assert leader.stdout + other.stdout == "the end\n"


@pytest.mark.parametrize("first", ['ones("ones.nc")', 'bw.census(synthetic=(2, 1, 64, 64), output="ones.nc")'])
def test_a_script_on_separate_machines_may_skip_a_finished_job(jobs, first):
    write(jobs, f'os.path.exists("ones.nc") or {first}\nheld("never")\nprint(held("hold"))')
    wait_until_reached(jobs, (nodes := start_nodes(jobs))[0])
    for node in nodes:
        node.dir /= "job-3"
        node.wait_for_commit(6)
    for node in nodes:
        node.kill()
    (jobs.folder / "hold").unlink()
    assert printed(jobs, ["resume", "a"], ["resume", "b"]) == "was held\n"


def test_so_it_may_although_it_was_once_refused_for_skipping_it_unfinished(jobs):
    def resume():
        return [jobs.spawn([BLOCKWORK, "resume", name], jobs.folder / name) for name in "ab"]

    write(jobs, 'os.path.exists("skip") or held("first")\nprint(held("hold"))')
    (jobs.folder / "first").touch()
    wait_until_reached(jobs, (nodes := start_nodes(jobs))[0], "first")
    for node in nodes:
        node.kill()
    (jobs.folder / "first").rename(jobs.folder / "skip")
    assert [node.wait() for node in resume()] == [2, 2]
    (jobs.folder / "skip").unlink()
    kill_in_last_job(jobs, resume())
    (jobs.folder / "skip").touch()
    assert printed(jobs, ["resume", "a"], ["resume", "b"]) == "was held\n"


def test_so_it_may_if_no_later_job_had_begun(jobs):
    write_with_gap(jobs, """
job = bw.Job(cells=4, blocks=4)
os.path.exists("done") or held("never", job=job)
pause()
print(held("never", job=bw.Job(cells=8, blocks=4)))""")
    paused_node(jobs, nodes := start_nodes(jobs))
    for node in nodes:
        node.kill()
    (jobs.folder / "gap").rename(jobs.folder / "done")
    assert printed(jobs, ["resume", "a"], ["resume", "b"]) == "began anew\n"


def test_a_machine_that_stalls_between_two_jobs_takes_part_in_the_second(jobs):
    write_with_gap(jobs, 'held("never")\npause()\nprint(held("hold"))')
    leader = paused_node(jobs, nodes := start_nodes(jobs))
    other, = (node for node in nodes if node is not leader)
    leader.process.send_signal(signal.SIGSTOP)
    paused_node(jobs, [other])
    leader.process.send_signal(signal.SIGCONT)
    (jobs.folder / "gap").unlink()
    leader.dir /= "job-2"
    leader.wait_for_commit(6)
    (jobs.folder / "hold").unlink()
    assert [leader.wait(), other.wait()] == [0, 0] and leader.stdout + other.stdout == "was held\n"


STALL_AFTER_PUBLISHING = """
import contextlib, signal, xarray
plain_init = bw.Result.__init__

def stall_once(*arguments):  # it is called between the publication and the saving of the result
    with contextlib.suppress(FileExistsError):
        os.symlink(str(os.getpid()), "stalled")
        os.kill(os.getpid(), signal.SIGSTOP)
    plain_init(*arguments)

bw.Result.__init__ = stall_once
"""


def test_a_writer_that_stalls_with_a_folder_of_its_own_catches_up(jobs):
    write_with_gap(jobs, STALL_AFTER_PUBLISHING + """
os.mkdir(folder := f"own-{os.getpid()}")
ones(f"{folder}/ones.nc")
held("never")
pause()
held("never")
print("the end")""")
    leader = paused_node(jobs, nodes := start_nodes(jobs))
    writer, = (node for node in nodes if node is not leader)
    writer.process.send_signal(signal.SIGCONT)
    (jobs.folder / "gap").unlink()
    assert [leader.wait(), writer.wait()] == [0, 0] and leader.stdout + writer.stdout == "the end\n", writer.stderr


def restart_a_writer(jobs, meanwhile=lambda home: None):
    """Kills it just after it has published. Returns it, its folder and the other, once it has caught up or ended."""
    (jobs.folder / "script.py").write_text("""
import contextlib, os, pathlib, signal, time, blockwork as bw
def die_once(result):
    with contextlib.suppress(FileExistsError):
        os.symlink(os.getcwd(), "../writer")
        os.killpg(0, signal.SIGKILL)
    if os.path.exists("../amend"):
        with open("table.nc", "ab") as file:
            file.write(b"more")
job = bw.Job(blocks=2)
job.load(lambda block: block.id, rereadable=True)
job.write_table(bw.Table("table.nc", {"id": "i8"}), lambda state: {"id": [state]})
job.run(die_once)
pathlib.Path("past").touch()
job = bw.Job(blocks=2)
job.load(lambda: 0, rereadable=True)
with job.repeat_while(lambda now: not os.path.exists("../go")):
    job.merge(lambda state: time.sleep(0.02) or state, max)
job.run()
""")
    assert blockwork("secret", jobs.folder / "secret").returncode == 0

    def start_in(name):
        (home := jobs.folder / name).mkdir(exist_ok=True)
        options = "--listen 127.0.0.1 --machines 2 --processes 1 --secret ../secret --ledger ../ledger"
        return jobs.spawn([BLOCKWORK, *words(f"node --name {name} --store store --jobs-dir ../jobs", options),
                           "--", sys.executable, "../script.py"], home / "store", cwd=home)

    nodes = {name: start_in(name) for name in "ab"}
    wait_until(lambda: list(jobs.folder.glob("?/past")), "the second holder to publish and go on")
    home = (jobs.folder / "writer").resolve()
    nodes.pop(home.name).wait()
    meanwhile(home)
    [other], writer = nodes.values(), start_in(home.name)
    wait_until(lambda: (home / "past").exists() or writer.process.poll() is not None, "the writer to catch up")
    return writer, home, other


@pytest.mark.long
def test_so_does_one_that_is_killed_and_started_again(jobs):
    writer, home, other = restart_a_writer(jobs)
    assert (home / "past").exists(), writer.stderr
    (jobs.folder / "go").touch()
    assert [other.wait(), writer.wait()] == [0, 0], other.stderr + writer.stderr


@pytest.mark.parametrize("why", ["amend", "replace"])
def test_unless_its_file_lacks_what_finish_adds_or_has_been_replaced(jobs, why):
    (jobs.folder / why).touch()
    writer, home, _ = restart_a_writer(jobs, lambda home: why == "replace" and (home / "table.nc").write_text("other"))
    assert not (home / "past").exists()
    assert writer.wait() == 1 and "is no longer what this call wrote" in writer.stderr


@pytest.mark.parametrize("name, call", [
    ("map.png", 'bw.census(synthetic=(2, 1, 64, 64), map="map.png")'),
    ("sum.nc", 'bw.reduce(xarray.DataArray(np.ones((8, 8)), dims=["y", "x"]), "sum", output="sum.nc")')],
    ids=["map", "sum"])
def test_a_resume_on_separate_machines_sees_to_files_that_are_written_whole(jobs, name, call):
    write(jobs, f'import xarray\n{call}\nprint(held("hold"))')
    wait_until_reached(jobs, (nodes := start_nodes(jobs))[0])
    for node in nodes:
        node.dir /= "job-2"
        node.wait_for_commit(3)
    for node in nodes:
        node.kill()
    (jobs.folder / "hold").unlink()
    (file := jobs.folder / name).unlink()
    (jobs.folder / "other.py").write_text(f"{PARTS}import xarray\n{call.replace('8, 8', '8, 9').replace('64)', '80)')}")
    assert jobs.spawn([sys.executable, "other.py", "--processes", "1"], jobs.folder / "other").wait() == 0
    refused = jobs.spawn([BLOCKWORK, "resume", "a"], jobs.folder / "a")
    assert refused.wait() == 1 and f"{name} is no longer what" in refused.stderr, refused.stderr
    file.unlink()
    assert printed(jobs, ["resume", "a"], ["resume", "b"]) == "was held\n" and file.stat().st_size > 100


def test_a_writer_that_stalls_just_after_publishing_takes_part_in_the_next_job(jobs):
    write_with_gap(jobs, STALL_AFTER_PUBLISHING + """
out = bw.map_overlap(np.negative, xarray.DataArray(np.ones((8, 8)), dims=["y", "x"]), depth=0, output="out.zarr")
pause()
print(float(bw.reduce(out, "sum")))""")
    nodes = start_nodes(jobs)
    leader = paused_node(jobs, nodes)
    writer, = (node for node in nodes if node is not leader)
    assert os.readlink(jobs.folder / "stalled") == str(writer.process.pid)
    result = jobs.folder / "jobs/job-sequence/start-0/1/result"
    successors = result.read_bytes()
    writer.process.send_signal(signal.SIGCONT)
    wait_until(lambda: result.read_bytes() != successors or "is written on" in writer.stderr, lambda: writer.stderr)
    (jobs.folder / "gap").unlink()
    assert [leader.wait(), writer.wait()] == [0, 0] and leader.stdout + writer.stdout == "-64.0\n", writer.stderr


def test_a_machine_that_stalls_with_a_file_locked_does_not_keep_its_successor_waiting(jobs):
    write_with_gap(jobs, """
import fcntl
held("never")
pathlib.Path(f"end-{os.getpid()}").touch()
with open("log", "a") as log:
    fcntl.flock(log, fcntl.LOCK_EX)
    pause()
    print("the end")""")
    leader = paused_node(jobs, nodes := start_nodes(jobs))
    other, = (node for node in nodes if node is not leader)
    leader.process.send_signal(signal.SIGSTOP)
    wait_until((jobs.folder / f"end-{other.process.pid}").exists, "the other to take over")
    leader.process.send_signal(signal.SIGCONT)
    (jobs.folder / "gap").unlink()
    assert (other.wait(), other.stdout) == (0, "the end\n")
    assert (leader.wait(), leader.stdout) == (1, "") and "with a file locked" in leader.stderr


@pytest.mark.parametrize("options", [
    "", pytest.param("--by-slurm", marks=pytest.mark.known_issue("a-stall-while-a-script-writes-netcdf-fails-it"))])
def test_a_script_outlives_a_stall_while_it_writes_netcdf_itself(jobs, options):
    write_with_gap(jobs, """
import netCDF4
held("never")
with netCDF4.Dataset("own.nc", "w"):
    pause()
print("the end")""")
    leader = paused_node(jobs, nodes := start_nodes(jobs, f"--ledger ledger --jobs-dir jobs {options}"))
    other, = (node for node in nodes if node is not leader)
    leader.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: other.process.poll() is not None or (jobs.folder / f"paused-{other.process.pid}").exists(),
               "the other to take over")
    leader.process.send_signal(signal.SIGCONT)
    (jobs.folder / "gap").unlink()
    assert 0 in [leader.wait(), other.wait()] and leader.stdout + other.stdout == "the end\n"


def test_it_is_not_run_again_unasked_if_it_may_have_used_up_its_standard_input(jobs):
    write_with_gap(jobs, """
import netCDF4, sys
answers = [held(name) for name in sys.stdin.read().split()]
with netCDF4.Dataset("own.nc", "w"):
    pause()
print(answers)""")
    (jobs.folder / "cases").write_text("never")
    leader = paused_node(jobs, nodes := start_nodes(jobs, wrapper=["sh", "-c", 'exec "$@" < cases', "sh"]))
    other, = (node for node in nodes if node is not leader)
    leader.process.send_signal(signal.SIGSTOP)
    assert other.wait() == 1
    leader.process.send_signal(signal.SIGCONT)
    (jobs.folder / "gap").unlink()
    assert (leader.wait(), leader.stdout) == (1, "")


def test_a_machine_that_stalls_is_held_back_although_a_thread_ran_its_job(jobs):
    write_with_gap(jobs, """
import threading
(thread := threading.Thread(target=held, args=["never"])).start()
thread.join()
pause()
print("the end")""")
    leader = paused_node(jobs, nodes := start_nodes(jobs))
    other, = (node for node in nodes if node is not leader)
    leader.process.send_signal(signal.SIGSTOP)
    paused_node(jobs, [other])
    (jobs.folder / "gap").unlink()
    assert other.wait() == 0
    leader.process.send_signal(signal.SIGCONT)
    assert leader.wait() == 0 and leader.stdout + other.stdout == "the end\n"


def test_the_end_is_finished_once_if_the_successor_stalls_in_it_too(jobs):
    write_with_gap(jobs, 'held("never")\npause()\nprint("the end")')
    leader = paused_node(jobs, nodes := start_nodes(jobs))
    other, = (node for node in nodes if node is not leader)
    leader.process.send_signal(signal.SIGSTOP)
    paused_node(jobs, [other]).process.send_signal(signal.SIGSTOP)
    (jobs.folder / "gap").unlink()
    for node in leader, other:
        node.process.send_signal(signal.SIGCONT)
        assert node.wait() == 0, node.stderr
    assert leader.stdout + other.stdout == "the end\n"


def test_a_job_whose_input_was_restored_from_a_backup_is_resumed(jobs):
    write(jobs, CHAIN)
    advice = stop(jobs, start(jobs))
    subprocess.run("cp -a ones.nc copy && mv copy ones.nc", shell=True, cwd=jobs.folder, check=True)
    assert printed(jobs, advice) == "was held\n"


def restore_from_backup(jobs, name):
    subprocess.run(f"cp -a {name} copy && mv copy {name}", shell=True, cwd=jobs.folder, check=True)


def write_input(jobs):
    xr.Dataset({"ones": ("x", [1.0] * 8)}).to_netcdf(jobs.folder / "input.nc")


@pytest.mark.parametrize("is_restored", [False, True])
def test_so_is_one_that_is_not_rereadable(jobs, is_restored):
    write(jobs, """
import xarray as xr
cells = xr.open_dataset("input.nc").ones
job = bw.Job(cells=8, blocks=4)
job.load(lambda block: [float(cells[block.id]) - 1])
job.load = lambda *_, **__: None
print(held("hold", job=job))""")
    write_input(jobs)
    advice = stop(jobs, start(jobs))
    if is_restored:
        restore_from_backup(jobs, "input.nc")
    assert printed(jobs, [*advice, "--unchanged"]) == "was held\n"


HOLDS_INPUT = """
import xarray as xr
cells = xr.open_dataset("input.nc").ones
job = bw.Job(cells=8, blocks=4)
job.load(lambda block: [float(cells[block.id]) - 1])
job.load = lambda *_, **__: None
print(held("hold", job=job))"""


def test_but_not_on_other_contents_under_the_old_size_and_time(jobs):
    write(jobs, HOLDS_INPUT)
    write_input(jobs)
    advice = stop(jobs, start(jobs))
    subprocess.run("cp -a input.nc backup", shell=True, cwd=jobs.folder, check=True)
    xr.Dataset({"ones": ("x", [2.0] * 8)}).to_netcdf(jobs.folder / "input.nc")
    subprocess.run("touch -r backup input.nc", shell=True, cwd=jobs.folder, check=True)
    assert (jobs.folder / "backup").stat().st_size == (jobs.folder / "input.nc").stat().st_size
    assert jobs.spawn([BLOCKWORK, *advice, "--unchanged"], jobs.folder / "job").wait() == 2
    (jobs.folder / "backup").rename(jobs.folder / "input.nc")
    assert printed(jobs, advice) == "was held\n"


def test_so_is_a_script_whose_next_job_holds_the_result_of_such_a_job(jobs):
    write(jobs, """
import xarray as xr
cells = xr.open_dataset("input.nc").ones
first = bw.Job(cells=8, blocks=4)
first.load(lambda block: float(cells[block.id]))
total = first.merge(float, max)
result = first.run()
job = bw.Job(cells=8, blocks=4)
job.load(lambda: [result.get(total) - 1])
job.load = lambda *_, **__: None
print(held("hold", job=job))""")
    write_input(jobs)
    advice = stop(jobs, start(jobs))
    restore_from_backup(jobs, "input.nc")
    assert printed(jobs, [*advice, "--unchanged"]) == "was held\n"


def stop_a_lone_node(jobs, options):
    """It knows a file by its inode, as several machines do on a shared file system."""
    assert blockwork("secret", jobs.folder / "secret").returncode == 0
    node = "node --name a --store a --listen 127.0.0.1 --machines 1 --processes 1 --secret secret --ledger ledger"
    command = [BLOCKWORK, *words(node, options, "--"), sys.executable, "script.py", "--commit", "3"]
    stop_nodes(jobs, [jobs.spawn(command, jobs.folder / "a")])


@pytest.mark.parametrize("options", ["", "--jobs-dir jobs"])
def test_so_is_such_a_job_on_a_node_but_only_on_the_users_word(jobs, options):
    write(jobs, HOLDS_INPUT)
    write_input(jobs)
    stop_a_lone_node(jobs, options)
    restore_from_backup(jobs, "input.nc")
    refused = jobs.spawn([BLOCKWORK, "resume", "a"], jobs.folder / "a")
    assert refused.wait() == 2 and "has been copied or touched" in refused.stderr, refused.stderr
    assert printed(jobs, ["resume", "a", "--unchanged"]) == "was held\n"


@pytest.mark.parametrize("load", ["cells", "lambda block: float(cells[block.id])"])
def test_so_is_a_script_on_a_node_whose_finished_job_has_read_that_input(jobs, load):
    write(jobs, f"""
import xarray as xr
cells = xr.open_dataset("input.nc").ones
job = bw.Job({{"x": 8}}, blocks=8)
job.load({load})
total = job.merge(np.sum, np.add)
print(job.run().get(total), held("hold"))""")
    write_input(jobs)
    stop_a_lone_node(jobs, "--jobs-dir jobs")
    restore_from_backup(jobs, "input.nc")
    refused = jobs.spawn([BLOCKWORK, "resume", "a"], jobs.folder / "a")
    assert refused.wait() == 2 and "has been copied or touched" in refused.stderr, refused.stderr
    assert printed(jobs, ["resume", "a", "--unchanged"]) == "8.0 was held\n"
    assert printed(jobs, ["resume", "a"]) == "8.0 was held\n"


@pytest.mark.parametrize("is_restored", [False, True])
def test_so_is_a_script_on_separate_machines_whose_finished_job_has_read_that_input(jobs, is_restored):
    write(jobs, """
import xarray as xr
job = bw.Job({"x": 8}, blocks=2)
job.load(xr.open_dataset("input.nc").ones)
total = job.merge(np.sum, np.add)
print(job.run().get(total), held("hold"))""")
    write_input(jobs)
    nodes = start_nodes(jobs)
    wait_until_reached(jobs, nodes[0])
    for node in nodes:
        node.kill()
    (jobs.folder / "hold").unlink()
    if is_restored:
        restore_from_backup(jobs, "input.nc")
    assert printed(jobs, ["resume", "a", "--unchanged"], ["resume", "b", "--unchanged"]) == "8.0 was held\n"


READS = """
import xarray as xr
ones("{0}")
cells = xr.open_dataset("{0}").ones
job = bw.Job.like(cells)
print(float(bw.reduce(cells, "sum", cells.dims[0])), held("hold", cells, job), held("again", "{0}"))"""


@pytest.mark.parametrize("name, change", [
    ("ones.nc", "chmod a-w ones.nc"), ("ones.zarr", "cp -a ones.zarr copy && rm -r ones.zarr && mv copy ones.zarr")])
def test_finished_jobs_pass_it_too_and_again_after_another_stop(jobs, name, change):
    write(jobs, READS.format(name))
    (jobs.folder / "again").touch()
    launcher = start(jobs)
    for hold in "hold", "again":
        advice = stop(jobs, launcher, hold)
        subprocess.run(change, shell=True, cwd=jobs.folder, check=True)
        launcher = jobs.spawn([BLOCKWORK, *advice], jobs.folder)
    assert (launcher.wait(), launcher.stdout) == (0, "64.0 was held was held\n"), launcher.stderr


def test_other_contents_with_the_same_size_and_time_are_refused_whatever_the_user_says(jobs):
    write(jobs, 'print(held("hold", "input"))')
    (jobs.folder / "input").write_text("old")
    advice = stop(jobs, start(jobs))
    subprocess.run("printf new > copy && touch -r input copy && mv copy input", shell=True, cwd=jobs.folder)
    assert [blockwork(*advice, *more).returncode for more in ([], ["--unchanged"])] == [2, 2]


@pytest.mark.parametrize("history", ["large", "killed", "changed while it ran"])
def test_restored_input_that_cannot_be_vouched_for_needs_the_users_word(jobs, history):
    write(jobs, 'print(held("hold", "input"))')
    with open(jobs.folder / "input", "w") as file:
        file.truncate(1 << 27 if history == "large" else 8)
    restore = ["sh", "-c", "cp -a input copy && mv copy input"]
    launcher = start(jobs, "--dir job")
    if history == "changed while it ran":
        launcher.wait_for_commit(6)
        subprocess.run(restore, cwd=jobs.folder, check=True)
    advice = stop(jobs, launcher)
    if history == "killed":  # the hash of the launch before says nothing of this one
        (jobs.folder / "hold").touch()
        wait_until_reached(jobs, launcher := jobs.spawn([BLOCKWORK, *advice], launcher.dir))
        launcher.kill()
        (jobs.folder / "hold").unlink()
    subprocess.run(restore, cwd=jobs.folder, check=True)
    refusal = blockwork(*advice)
    assert refusal.returncode == 2 and "--unchanged" in refusal.stderr, refusal.stderr
    assert printed(jobs, [*advice, "--unchanged"]) == "was held\n"
    assert printed(jobs, advice) == "was held\n"


def test_a_job_whose_input_cannot_be_read_stops_without_its_hash(jobs, monkeypatch):
    write(jobs, 'print(held("hold", "input"))')
    (jobs.folder / "input").write_text("on a server that has gone")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(BLOCKWORK.parent / "libshared_fs.so"))
        patch.setenv("SHARED_FS", "unread")
        patch.setenv("BLOCKWORK_INPUT_TIMEOUT", "100000")
        launcher = start(jobs)
    assert printed(jobs, stop(jobs, launcher)) == "was held\n"


def test_a_job_ends_although_an_earlier_output_cannot_be_read_for_its_hash(jobs, monkeypatch):
    write(jobs, """
ones("ones.nc")
os.rename("ones.nc", "input")
job = bw.Job(cells=4, blocks=4)
job.load(lambda: None, rereadable="input")
job.run()
print("the end")""")
    monkeypatch.setenv("LD_PRELOAD", str(BLOCKWORK.parent / "libshared_fs.so"))
    monkeypatch.setenv("SHARED_FS", "unread")
    monkeypatch.setenv("BLOCKWORK_INPUT_TIMEOUT", "5")
    launcher = start(jobs)
    assert (launcher.wait(), launcher.stdout) == (0, "the end\n"), launcher.stderr


def test_a_resume_does_not_take_an_output_on_another_machines_disk_for_gone(jobs):
    write(jobs, 'HOME = os.path.dirname(HOME)\nones("ones.nc")\nheld("never")')
    blockwork("secret", jobs.folder / "secret").check_returncode()
    options = "--listen 127.0.0.1 --machines 3 --processes 1 --secret ../secret --ledger ../ledger --jobs-dir ../jobs"
    nodes = {}
    for name in "abc":  # one of them will not hold the first job's result
        disk = jobs.folder / name
        disk.mkdir()
        command = [BLOCKWORK, *words("node --store store --name", name, options), "--", sys.executable, "../script.py"]
        nodes[name] = jobs.spawn(command, disk / "store", cwd=disk)
    assert {node.wait() for node in nodes.values()} == {0}
    onlooker = next(node for name, node in nodes.items() if not (jobs.folder / name / "ones.nc").exists())
    holders = re.search(r"the same command on (\w) or (\w) writes", onlooker.stderr)
    assert holders, onlooker.stderr
    other, = set(nodes) - set(holders.groups())
    resumed = jobs.spawn([BLOCKWORK, "resume", nodes[other].dir], nodes[other].dir)
    assert resumed.wait() == 0, resumed.stderr


def test_nor_does_a_machine_that_returns_while_the_script_ends_elsewhere(jobs):
    write_with_gap(jobs, """
HOME = os.path.dirname(HOME)
pathlib.Path("started").touch()
ones("ones.nc")
os.chdir(HOME)
pause()""")
    blockwork("secret", jobs.folder / "secret").check_returncode()
    options = "--listen 127.0.0.1 --machines 3 --processes 1 --secret ../secret --ledger ../ledger --jobs-dir ../jobs"

    def start_on(name):
        (disk := jobs.folder / name).mkdir(exist_ok=True)
        command = [BLOCKWORK, *words("node --store store --name", name, options), "--", sys.executable, "../script.py"]
        return jobs.spawn(command, disk / "store", cwd=disk)

    nodes = {name: start_on(name) for name in "abc"}
    leader = paused_node(jobs, nodes.values())
    others = [node for node in nodes.values() if node is not leader]
    holders = wait_until(lambda: re.search(r"the same command on (\w) or (\w) writes", others[0].stderr), "holders")
    other, = set(nodes) - set(holders.groups())
    for node in others:
        node.kill()
    leader.process.send_signal(signal.SIGSTOP)
    (started := jobs.folder / other / "started").unlink()
    returned = start_on(other)
    wait_until(started.exists, "the script to start again")
    time.sleep(2)  # If it is not yet waiting for the output by now, the test passes all the same.
    (jobs.folder / "gap").unlink()
    leader.process.send_signal(signal.SIGCONT)
    assert [leader.wait(), returned.wait()] == [0, 0], returned.stderr


def test_a_census_of_a_copy_is_run_again_only_for_other_cells(jobs):
    assert blockwork("synth 2,1,64,64 -o", jobs.folder / "ocean.nc").returncode == 0
    write(jobs, 'import xarray\nocean = xarray.open_dataset("ocean.nc")\n'
                'ocean["u"].data = ocean["u"].values * float(open("gain").read())\n'
                'bw.census(ocean, output="e.csv")\nprint(os.stat("e.csv").st_mtime_ns)')

    def written_at(gain, *options):
        (jobs.folder / "gain").write_text(gain)
        return printed(jobs, ["resume", "job", *options])

    (jobs.folder / "gain").write_text("2")
    assert (first := start(jobs, "--dir job")).wait() == 0, first.stderr
    assert first.stdout == written_at("2") != (other := written_at("3")) == written_at("3")
    assert written_at("3", "--from-start") != other


OWN_FILES = """
job = bw.Job(cells=2, blocks=2)
job.load(lambda: set(), rereadable=True)

def note(seen, block):
    time.sleep(0.02)
    while os.path.exists("gate"):
        pathlib.Path("gate-reached").touch()
        time.sleep(0.02)
    seen.add(pathlib.Path(f"weights/{block.id}").read_text())
    if block.round > 20:
        pathlib.Path("hold-reached").touch()
    return os.path.exists("hold")

with job.repeat_while(lambda now: now.get(is_held)):
    is_held = job.merge(note, max)
seen = job.merge(lambda seen: seen, set.union)
print(*sorted(job.run().get(seen)))
"""


@pytest.mark.parametrize("options, weight, answer", [([], "1", "1\n"), (["--unchanged"], "2", "1 2\n")])
def test_a_change_that_only_one_machine_can_see_stops_them_all(jobs, options, weight, answer):
    write(jobs, OWN_FILES)
    (jobs.folder / "weights").mkdir()
    for block in "01":
        (jobs.folder / "weights" / block).write_text("1")
    nodes = start_nodes(jobs, "--ledger ledger")
    wait_until_reached(jobs, nodes[0])
    for node in nodes:
        node.kill()
    (jobs.folder / "weights/1").write_text("2")
    (jobs.folder / "hold").unlink()
    names = sorted("ab", key=lambda name: b"weights/1" not in (jobs.folder / name / "noted-dependencies").read_bytes())
    for name in names:  # first the one that has read the file
        node = jobs.spawn([BLOCKWORK, "resume", name], jobs.folder / name)
        assert node.wait() == 2 and "weights/1 has changed" in node.stderr, node.stdout + node.stderr
    (jobs.folder / "weights/1").write_text(weight)
    assert printed(jobs, ["resume", names[0], *options]) == answer


TOTAL_OF_OWN_FILES = """
job = bw.Job(cells=2, blocks=2)
job.load(lambda block: int(pathlib.Path(f"weights/{block.id}").read_text()))
total = job.merge(int, lambda a, b: a + b)
total = job.run().get(total)
"""


def start_on_own_files(jobs, script, *shared):
    write(jobs, script)
    (jobs.folder / "weights").mkdir()
    for block in "01":
        (jobs.folder / "weights" / block).write_text("1")
    return start_nodes(jobs, *shared)


def change_what_one_has_read(jobs):
    """Gives that machine, and then the other."""
    (jobs.folder / "weights/1").write_text("2")
    return sorted("ab", key=lambda name: b"weights/1" not in (jobs.folder / name / "noted-dependencies").read_bytes())


@pytest.mark.parametrize("options, weight", [([], "1"), (["--unchanged"], "2")])
def test_a_change_that_one_machine_sees_in_a_finished_job_stops_the_next(jobs, options, weight):
    nodes = start_on_own_files(jobs, TOTAL_OF_OWN_FILES + 'print(held("hold"), total)')
    wait_until_reached(jobs, nodes[0])
    wait_until(lambda: json.loads(blockwork("status --json", jobs.folder / "a/job-2").stdout)["committed_round"],
               lambda: nodes[0].stderr)
    for node in nodes:
        node.kill()
    (jobs.folder / "hold").unlink()
    for name in change_what_one_has_read(jobs):
        node = jobs.spawn([BLOCKWORK, "resume", name], jobs.folder / name)
        assert node.wait() == 2 and "weights/1 has changed" in node.stderr, node.stdout + node.stderr
    (jobs.folder / "weights/1").write_text(weight)
    assert printed(jobs, ["resume", "a", *options], ["resume", "b", *options]) == "was held 2\n"


def test_nor_is_the_result_of_a_last_job_given_again_by_a_machine_that_does_not_see_the_change(jobs):
    assert [node.wait() for node in start_on_own_files(jobs, TOTAL_OF_OWN_FILES, "--ledger ledger")] == [0, 0]
    for name in change_what_one_has_read(jobs):
        assert jobs.spawn([BLOCKWORK, "resume", name], jobs.folder / name).wait() == 2


def test_but_a_machine_that_returns_does_not_stop_a_script_that_has_run_since_before_the_change(jobs):
    nodes = dict(zip("ab", start_on_own_files(jobs, TOTAL_OF_OWN_FILES + 'print(held("hold"), total)')))
    wait_until_reached(jobs, nodes["a"])
    wait_until(lambda: json.loads(blockwork("status --json", jobs.folder / "a/job-2").stdout)["committed_round"],
               lambda: nodes["a"].stderr)
    reader, other = change_what_one_has_read(jobs)
    nodes[reader].kill()
    returned = jobs.spawn([BLOCKWORK, "resume", reader], jobs.folder / reader)
    assert returned.wait() == 2 and "weights/1 has changed" in returned.stderr, returned.stderr
    (jobs.folder / "hold").unlink()
    assert (nodes[other].wait(), nodes[other].stdout) == (0, "was held 2\n"), nodes[other].stderr


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("options, weight, answer", [([], "1", "1\n"), (["--unchanged"], "2", "1 2\n")])
def test_so_it_does_if_they_are_resumed_together_or_that_one_is_late(jobs, is_late, options, weight, answer):
    """The gate keeps a fast host from reading the new file first, as if that machine were absent from the resume."""
    write(jobs, OWN_FILES)
    (jobs.folder / "weights").mkdir()
    for block in "01":
        (jobs.folder / "weights" / block).write_text("1")
    nodes = start_nodes(jobs, "--ledger ledger")
    wait_until_reached(jobs, nodes[0])
    for node in nodes:
        node.kill()
    (jobs.folder / "weights/1").write_text("2")
    (jobs.folder / "hold").rename(jobs.folder / "gate")
    other, reader = "ab" if b"weights/1" in (jobs.folder / "b/noted-dependencies").read_bytes() else "ba"
    nodes = [jobs.spawn([BLOCKWORK, "resume", other], jobs.folder / other)]
    if is_late:
        wait_until_reached(jobs, nodes[0], "gate")
    nodes.append(jobs.spawn([BLOCKWORK, "resume", reader], jobs.folder / reader))
    assert [(node.wait(), "weights/1 has changed" in node.stderr) for node in nodes] == [(2, True)] * 2
    (jobs.folder / "weights/1").write_text(weight)
    (jobs.folder / "gate").unlink()
    assert printed(jobs, *(["resume", name, *options] for name in "ab")) == answer


@pytest.mark.parametrize("is_confirmed", [True, False])
def test_notes_of_work_that_was_dropped_while_their_machine_was_away_do_not_count(jobs, is_confirmed):
    write(jobs, OWN_FILES)
    (jobs.folder / "weights").mkdir()
    for block in "01":
        (jobs.folder / "weights" / block).write_text("1")
    nodes = start_nodes(jobs, "--ledger ledger")
    for node in nodes:
        node.wait_for_commit(3)
    stop_nodes(jobs, nodes)
    for block in "01":
        (jobs.folder / "weights" / block).write_text("2")
    assert printed(jobs, ["resume", "a", "--from-start"]) == "2\n"
    if not is_confirmed:  # as if a had died before it could change the record
        for register in jobs.folder.glob("ledger/**/started-over-*"):
            register.unlink()
    away = jobs.spawn([BLOCKWORK, "resume", "b"], jobs.folder / "b")
    assert (away.wait(), "has changed" in away.stderr) == ((0, False) if is_confirmed else (2, True)), away.stderr
    if is_confirmed:
        assert printed(jobs, ["resume", "a"]) == "2\n"
        (jobs.folder / "weights/0").write_text("3")
        assert jobs.spawn([BLOCKWORK, "resume", "a"], jobs.folder / "a").wait() == 2


def test_no_block_runs_after_another_machine_has_reported_a_change(jobs):
    """Whether one would run in time depends on the host, so the launcher must not even fork its node."""
    write(jobs, 'os.register_at_fork(before=lambda: pathlib.Path("ran").touch())' + OWN_FILES)
    (jobs.folder / "weights").mkdir()
    for block in "01":
        (jobs.folder / "weights" / block).write_text("1")
    nodes = start_nodes(jobs, "--ledger ledger")
    wait_until_reached(jobs, nodes[0])
    for node in nodes:
        node.kill()
    (jobs.folder / "weights/1").write_text("2")
    (jobs.folder / "ran").unlink()
    other, reader = "ab" if b"weights/1" in (jobs.folder / "b/noted-dependencies").read_bytes() else "ba"
    for name in reader, other:
        node = jobs.spawn([BLOCKWORK, "resume", name], jobs.folder / name)
        assert node.wait() == 2 and "weights/1 has changed" in node.stderr, node.stderr
    assert not (jobs.folder / "ran").exists()


def test_a_from_start_that_is_ignored_does_not_pass_over_a_change(jobs):
    write(jobs, OWN_FILES)
    (jobs.folder / "weights").mkdir()
    weights = [jobs.folder / "weights" / block for block in "01"]
    for weight in weights:
        weight.write_text("1")
    nodes = start_nodes(jobs, "--ledger ledger")
    wait_until_reached(jobs, nodes[0])
    for node in nodes:
        node.kill()
    (jobs.folder / "hold-reached").unlink()
    wait_until_reached(jobs, alone := jobs.spawn([BLOCKWORK, "resume", "b"], jobs.folder / "b"))
    alone.kill()
    for weight in weights:
        weight.write_text("2")
    (jobs.folder / "hold").unlink()
    for name in "last-record", "epoch-record":  # so that it cannot tell what it has missed
        (jobs.folder / "a" / name).unlink(missing_ok=True)
    away = jobs.spawn([BLOCKWORK, "resume", "--from-start", "a"], jobs.folder / "a")
    assert away.wait() == 2 and "has changed" in away.stderr, away.stdout + away.stderr
    assert printed(jobs, ["resume", "--from-start", "b"]) == "2\n"


def go_on_without_the_reader(jobs, changed, *options):
    """Returns the machine that runs, and the name of the one that had read "weights/1"."""
    write(jobs, OWN_FILES)
    (jobs.folder / "weights").mkdir()
    for block in "01":
        (jobs.folder / "weights" / block).write_text("1")
    nodes = start_nodes(jobs, "--ledger ledger")
    wait_until_reached(jobs, nodes[0])
    for node in nodes:
        node.wait_for_commit(3)
    for node in nodes:
        node.kill()
    (jobs.folder / "hold-reached").unlink()
    for block in changed:
        (jobs.folder / "weights" / block).write_text("2")
    reader, other = "ab" if b"weights/1" in (jobs.folder / "a/noted-dependencies").read_bytes() else "ba"
    wait_until_reached(jobs, alone := jobs.spawn([BLOCKWORK, "resume", other, *options], jobs.folder / other))
    return alone, reader


def test_nor_does_one_that_is_ignored_because_a_machine_without_that_note_is_running(jobs):
    alone, reader = go_on_without_the_reader(jobs, "1")
    late = jobs.spawn([BLOCKWORK, "resume", "--from-start", reader], jobs.folder / reader)
    for node in late, alone:
        assert node.wait() == 2 and "weights/1 has changed" in node.stderr, node.stdout + node.stderr
    (jobs.folder / "hold").unlink()
    assert printed(jobs, ["resume", "--from-start", alone.dir]) == "1 2\n"


def test_nor_if_another_has_died_before_it_could_obey_the_option(jobs):
    """The state of such a death is that from before the launch, with the register that it writes first."""
    alone, reader = go_on_without_the_reader(jobs, "1")
    alone.kill()
    shutil.copytree(jobs.folder / "ledger", jobs.folder / "before")
    shutil.copytree(alone.dir, jobs.folder / "store")
    dying = jobs.spawn([BLOCKWORK, "resume", "--from-start", alone.dir], alone.dir)
    register, = wait_until(lambda: list(jobs.folder.glob("ledger/registers/from-start-*-1")), lambda: dying.stderr)
    dying.kill()
    shutil.copy(register, jobs.folder / "before/registers")
    for copy, place in ("before", jobs.folder / "ledger"), ("store", alone.dir):
        shutil.rmtree(place)
        (jobs.folder / copy).rename(place)
    (jobs.folder / "hold").unlink()
    late = jobs.spawn([BLOCKWORK, "resume", "--from-start", reader], jobs.folder / reader)
    assert late.wait() == 2 and "weights/1 has changed" in late.stderr, late.stdout + late.stderr
    assert printed(jobs, ["resume", "--from-start", alone.dir]) == "1 2\n"


def test_a_machine_that_is_late_for_a_start_from_the_start_drops_its_notes(jobs):
    alone, reader = go_on_without_the_reader(jobs, "01", "--from-start")
    late = jobs.spawn([BLOCKWORK, "resume", "--from-start", reader], jobs.folder / reader)
    wait_until(lambda: "--from-start is ignored" in late.stderr, lambda: late.stderr)
    (jobs.folder / "hold").unlink()
    assert [late.wait(), alone.wait()] == [0, 0] and "2\n" in (alone.stdout, late.stdout), late.stderr + alone.stderr


# weighed() goes round while there is a file named "hold", and prints each weight that it has read.
WEIGHED = """
def weighed():
    job = bw.Job(blocks=2)
    job.load(set, rereadable=True)

    def note(seen, block):
        time.sleep(0.02)
        if block.id == 0:
            seen.add(weight := pathlib.Path("weight").read_text())
            pathlib.Path(f"{weight}-reached").touch()
        return os.path.exists("hold")

    with job.repeat_while(lambda now: now.get(is_held)):
        is_held = job.merge(note, max)
    job.write_table(bw.Table("seen.csv", {"weight": "i8"}),
                    lambda seen: {"weight": np.array(sorted(map(int, seen)), "i8")})
    seen = job.merge(lambda seen: seen, set.union)
    print(*sorted(job.run().get(seen)))
"""


def write_weighed(jobs, body="weighed()"):
    write(jobs, WEIGHED + body)
    (jobs.folder / "weight").write_text("1")


def kill_after_a_commit(jobs, launchers, weight):
    """One that is later than the first read of that weight."""
    wait_until_reached(jobs, launchers[0], weight)
    before = launchers[0].wait_for(bool)["commits"]
    launchers[0].wait_for(lambda status: status["commits"] > before + 1)
    for launcher in launchers:
        launcher.kill()


def start_again_with_another_weight(jobs, dirs):
    (jobs.folder / "weight").write_text("2")
    launchers = [jobs.spawn([BLOCKWORK, "resume", "--from-start", dir], jobs.folder / dir) for dir in dirs]
    kill_after_a_commit(jobs, launchers, "2")


def check_resume_is_refused(jobs, dir, reason):
    launcher = jobs.spawn([BLOCKWORK, "resume", dir], jobs.folder / dir)
    assert launcher.wait() == 2 and reason in launcher.stderr, launcher.stdout + launcher.stderr


def test_a_from_start_that_is_killed_before_it_acts_does_not_hide_a_change(jobs):
    """It watches the ledger for a failure timeout before it changes it."""
    write_weighed(jobs)
    kill_after_a_commit(jobs, [start(jobs, "--dir job --failure-timeout 600")], "1")
    (jobs.folder / "weight").write_text("2")
    (jobs.folder / "hold").unlink()
    (shown := jobs.folder / "job/shown-record").touch()
    again = jobs.spawn([BLOCKWORK, "resume", "--from-start", "job"], jobs.folder / "job")
    wait_until(lambda: not shown.exists(), lambda: again.stderr)  # it goes just before that wait
    again.kill()
    check_resume_is_refused(jobs, "job", "weight has changed")


def test_a_machine_that_has_missed_a_from_start_heeds_the_report_of_a_later_change(jobs):
    write_weighed(jobs)
    nodes = start_nodes(jobs)
    nodes.append(jobs.spawn(["c" if word == "a" else word for word in nodes[0].process.args], jobs.folder / "c"))
    wait_until((jobs.folder / "c/last-record").exists, lambda: nodes[2].stderr)
    kill_after_a_commit(jobs, nodes, "1")
    start_again_with_another_weight(jobs, "ab")
    (jobs.folder / "weight").write_text("3")
    path = str(jobs.folder / "weight").encode()
    reader = "a" if path in (jobs.folder / "a/noted-dependencies").read_bytes() else "b"
    for name in reader, "c":
        check_resume_is_refused(jobs, name, "weight has changed")


def test_a_machine_that_wakes_in_the_first_job_of_a_later_start_leaves_it(jobs):
    """If it stayed, its next resume would drop its notes of that work, and miss a change."""
    write_weighed(jobs)
    first, stalled = start_nodes(jobs)
    for node in first, stalled:
        wait_until((node.dir / "last-record").exists, lambda: node.stderr)
    os.killpg(stalled.process.pid, signal.SIGSTOP)
    first.kill()
    (jobs.folder / "weight").write_text("2")
    again = jobs.spawn([BLOCKWORK, "resume", "--from-start", "a"], first.dir)
    wait_until_reached(jobs, again, "2")
    os.killpg(stalled.process.pid, signal.SIGCONT)
    assert stalled.wait() == 1 and "has dropped what this one was doing" in stalled.stderr, stalled.stderr
    joined = jobs.spawn([BLOCKWORK, "resume", "--from-start", "b"], stalled.dir)
    wait_until(lambda: "round" in joined.stderr, lambda: joined.stderr)
    (jobs.folder / "hold").unlink()
    assert [again.wait(), joined.wait()] == [0, 0] and "2\n" in (again.stdout, joined.stdout), joined.stderr


@pytest.mark.parametrize("dirs", [["job"], ["a", "b"]], ids=["local", "nodes"])
def test_a_backup_that_is_unpacked_over_a_later_start_is_refused(jobs, dirs):
    write_weighed(jobs)
    kill_after_a_commit(jobs, start_nodes(jobs) if len(dirs) > 1 else [start(jobs, "--dir job")], "1")
    subprocess.run(["tar", "cf", "backup.tar", "weight", *dirs], cwd=jobs.folder, check=True)
    start_again_with_another_weight(jobs, dirs)
    subprocess.run(["tar", "xf", "backup.tar"], cwd=jobs.folder, check=True)
    (jobs.folder / "hold").unlink()
    for dir in dirs:
        check_resume_is_refused(jobs, dir, "has a backup's files among newer ones")
    assert printed(jobs, ["resume", "--from-start", dirs[0]]) == "1\n"


def test_from_start_reaches_a_later_job_in_a_named_directory_through_another_stop(jobs):
    write(jobs, 'held("first")\nones("ones.nc", dir="own")')
    assert start(jobs).wait() == 0
    dir, = jobs.folder.glob("blockwork-*")
    os.link(jobs.folder / "ones.nc", jobs.folder / "old.nc")
    (jobs.folder / "first").touch()
    printed(jobs, stop(jobs, jobs.spawn([BLOCKWORK, "resume", "--from-start", dir], dir), "first"))
    assert not (jobs.folder / "ones.nc").samefile(jobs.folder / "old.nc")


def test_a_writer_whose_draft_is_removed_at_every_try_gives_up(jobs):
    """Its `finish` does what a copy of the job's directory does if both are resumed at once."""
    write(jobs, """
import shutil
tries = []
def finish(result):
    tries.append(1)
    if len(tries) > 100:
        os._exit(9)
    for attempt in pathlib.Path().glob(".blockwork-*/attempt-*"):
        shutil.rmtree(attempt)
    raise bw.JobFailed("the draft is gone")
ones("ones.nc", finish=finish)""")
    launcher = start(jobs, "--dir job")
    assert launcher.wait() == 1 and "another run keeps removing" in launcher.stderr, launcher.stderr


def test_another_program_does_not_take_the_end_of_an_earlier_one_for_its_own(jobs):
    write(jobs, 'held("never", job=bw.Job(blocks=int(os.getenv("BLOCKS", 4))))')
    assert [node.wait() for node in start_nodes(jobs)] == [0, 0]
    late = jobs.spawn(["env", "BLOCKS=5", BLOCKWORK, *words(
        "node --name c --store c --listen 127.0.0.1 --machines 2 --processes 1 --secret secret --ledger ledger",
        "--jobs-dir jobs --"), sys.executable, "script.py", "--commit", "3"], jobs.folder / "c")
    assert late.wait() == 2 and "another program" in late.stderr


def test_a_second_program_on_a_machine_of_slurms_is_refused(jobs):
    blockwork("secret", jobs.folder / "secret").check_returncode()
    node = words("node --name a --store a --listen 127.0.0.1 --machines 1 --processes 1 --secret secret",
                 "--ledger ledger --jobs-dir jobs --by-slurm --")
    twice = jobs.spawn([BLOCKWORK, *node, "sh", "-c", '"$0" drill && "$0" drill', BLOCKWORK], jobs.folder / "a")
    assert twice.wait() == 2 and "can run only one" in twice.stderr, twice.stderr


def test_no_machine_exits_with_0_if_the_program_fails_between_two_jobs(jobs):
    write(jobs, 'held("never")\nassert not os.path.exists("hold")\nprint(held("never"))')
    nodes = start_nodes(jobs)
    assert [node.wait() for node in nodes] == [1, 1]
    follower, = (node for node in nodes if "the program has failed on" in node.stderr)
    assert "continue with: blockwork resume" in follower.stderr
    (jobs.folder / "hold").unlink()
    assert printed(jobs, ["resume", "a"], ["resume", "b"]) == "began anew\n"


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


def test_a_program_is_not_resumed_while_it_runs_between_two_jobs(jobs):
    write_with_gap(jobs, 'held("never")\nos.getenv("AGAIN") or pause()\nprint(held("never"))')
    paused_node(jobs, [launcher := start(jobs, "--dir job")])
    second = jobs.spawn(["env", "AGAIN=1", BLOCKWORK, "resume", "job"], launcher.dir)
    assert second.wait() == 2 and "still running" in second.stderr, second.stderr
    launcher.kill()
    (jobs.folder / "gap").unlink()
    assert printed(jobs, ["resume", "job"]) == "began anew\n"


# NFS cannot remove a directory while a file in it is open.
def test_a_directory_that_the_code_names_is_locked_without_a_file_in_it_being_open(jobs):
    write_with_gap(jobs, """
ones("ones.nc", dir="own")
os.listdir("own")
if not os.getenv("AGAIN"):
    if os.fork() == 0:  # it outlives the program
        os.setsid()
        os.closerange(0, 3)
        while os.path.exists("hold"):
            time.sleep(0.05)
        os._exit(0)
    pause()
print("the end")""")
    paused_node(jobs, [launcher := start(jobs)])
    try:
        open_files = [file.resolve() for file in pathlib.Path(f"/proc/{launcher.process.pid}/fd").iterdir()]
        assert not [file for file in open_files if jobs.folder.resolve() / "own" in file.parents]
        again = ["env", "AGAIN=1", BLOCKWORK, "resume", "own"]
        assert (second := jobs.spawn(again, launcher.dir)).wait() == 2 and "still running" in second.stderr
        launcher.process.kill()
        launcher.process.wait()
        assert (third := jobs.spawn(again, launcher.dir)).wait() == 0, third.stderr
    finally:
        (jobs.folder / "hold").unlink()


@pytest.mark.parametrize("ledger", ["restored", "used again"])
def test_another_ledger_vouches_for_no_finished_jobs_output(jobs, ledger):
    write_with_gap(jobs, 'ones("ones.nc")\npause()\nprint("the end")')
    stop_in_the_gap(jobs, start_nodes(jobs))
    (jobs.folder / "gap").unlink()
    if ledger == "restored":  # from before the publication
        shutil.rmtree(jobs.folder / "ledger/registers")
    else:
        shutil.rmtree(jobs.folder / "ledger")
        (jobs.folder / "other.py").write_text(PARTS.replace("np.ones", "np.zeros") + 'ones("ones.nc")')
        node = "node --name c --store c --listen 127.0.0.1 --machines 1 --processes 1 --secret secret --ledger ledger"
        printed(jobs, [*words(node, "--"), sys.executable, "other.py"])
    for node in resume_nodes(jobs):
        assert node.wait() == 1 and "the ledger has gone back" in node.stderr


@pytest.mark.parametrize("on_nodes", [False, True])
def test_sigterm_before_a_census_has_its_handler_names_the_command_that_resumes(jobs, on_nodes):
    write_with_gap(jobs, """
if os.path.exists("gap"):
    bw._census._command = lambda: "./slow-start"
held("never")
print(len(bw.census(synthetic=(2, 1, 128, 128))) > 0)""")
    (jobs.folder / "slow-start").write_text("#!/bin/sh\ntouch paused-$PPID\nexec sleep 1000\n")
    (jobs.folder / "slow-start").chmod(0o700)
    launchers = start_nodes(jobs) if on_nodes else [start(jobs)]
    for launcher in launchers:
        paused_node(jobs, [launcher])
        # The script passes signals on once it has started the command.
        status = pathlib.Path(f"/proc/{launcher.process.pid}/status")
        wait_until(lambda: int(re.search(r"SigCgt:\s*(\w+)", status.read_text())[1], 16) >> signal.SIGTERM - 1 & 1,
                   "its handler")
        launcher.process.terminate()
    advice = list(map(advice_of, launchers))
    (jobs.folder / "gap").unlink()
    assert printed(jobs, *advice) == "True\n"


def test_sigterm_while_a_job_is_published_names_the_command_that_resumes(jobs):
    write_with_gap(jobs, 'job = bw.Job(blocks=1)\njob.load(lambda: 0)\n'
                         'job.run(finish=lambda _: pause() or print("end"))')
    paused_node(jobs, [launcher := start(jobs)])
    launcher.process.terminate()
    wait_until(lambda: not launcher.processes(), "all its processes to end")
    (jobs.folder / "gap").unlink()
    assert printed(jobs, advice_of(launcher)) == "end\n"


@pytest.mark.parametrize("body", [
    'ones("a.zarr")\nheld("never", "a.zarr")\nos.system("rm -r a.zarr")\nprint(held("hold"))',
    'ones("a.zarr")\nos.system("rm -rf b.zarr; mv a.zarr b.zarr")\nprint(held("hold", "b.zarr"))',
    'ones("a.nc")\nos.chmod("a.nc", 0o444)\nprint(held("hold", "a.nc"))'], ids=["remove", "rename", "protect"])
def test_a_script_that_tidies_its_outputs_is_resumed(jobs, body):
    write(jobs, body)
    assert printed(jobs, stop(jobs, start(jobs))) == "was held\n"


def test_so_is_one_that_had_opened_the_output_that_it_removes(jobs):
    write(jobs, 'ones("a.nc")\nheld("never", bw.open("a.nc", "ones"))\nos.remove("a.nc")\nprint(held("hold"))')
    assert printed(jobs, stop(jobs, start(jobs))) == "was held\n"


@pytest.mark.parametrize("output", [None, "e.csv"])
def test_a_census_that_passes_the_check_gives_its_catalog(jobs, output):
    write(jobs, f'print(len(bw.census(synthetic=(2, 1, 128, 128), output={output!r})))')
    assert (plain := start(jobs)).wait() == 0
    checked = jobs.spawn([sys.executable, "script.py", "--check"], jobs.folder / "job")
    assert (checked.wait(), checked.stdout) == (0, plain.stdout), checked.stderr


def test_a_job_that_reads_an_output_to_which_finish_has_added_is_resumed(jobs):
    write(jobs, """
def amend(result):
    import netCDF4
    with netCDF4.Dataset("ones.nc", "a") as file:
        file.title = "ones"

ones("ones.nc", finish=amend)
print(held("hold", bw.open("ones.nc", "ones")))""")
    assert printed(jobs, stop(jobs, start(jobs))) == "was held\n"


def test_a_change_that_is_only_in_one_machines_view_does_not_stop_the_others(jobs):
    write(jobs, OWN_FILES.replace('pathlib.Path(f"weights/{block.id}").read_text()', 'os.getenv("WEIGHT", "1")'))
    a, b = start_nodes(jobs, "--ledger ledger")
    wait_until_reached(jobs, a)
    wait_until(lambda: b"WEIGHT" in (b.dir / "noted-dependencies").read_bytes(), lambda: b.stderr)
    b.kill()
    returned = blockwork("resume", b.dir, env=os.environ | {"WEIGHT": "2"})
    assert returned.returncode == 2 and "WEIGHT has changed" in returned.stderr, returned.stderr
    (jobs.folder / "hold").unlink()
    assert (a.wait(), a.stdout) == (0, "1\n"), a.stderr


@pytest.mark.parametrize("size", [
    8 << 20, pytest.param(2 << 30, marks=pytest.mark.known_issue("a-report-about-own-copies-stops-a-sound-job"))])
def test_a_report_is_passed_over_although_each_machine_has_its_own_copy_of_a_large_file(jobs, size):
    write(jobs, OWN_FILES.replace(".read_text()", '.open().read(1) + os.getenv("SUFFIX", "")'))
    (jobs.folder / "weights").mkdir()
    for block in "01":
        (jobs.folder / "weights" / block).write_text("1")
        os.truncate(jobs.folder / "weights" / block, size)
    time.sleep(1.1)  # one that is new is hashed up to 1 GB
    nodes = start_nodes(jobs, "--ledger ledger")
    wait_until_reached(jobs, nodes[0])
    nodes[0].wait_for_commit(3)
    for node in nodes:
        node.kill()
    other, reader = "ab" if b"weights/1" in (jobs.folder / "b/noted-dependencies").read_bytes() else "ba"
    assert blockwork("resume", jobs.folder / reader, env=os.environ | {"SUFFIX": "2"}).returncode == 2
    os.utime(jobs.folder / "weights/1", (1, 1))  # as the other machine's copy has always been
    (jobs.folder / "hold").unlink()
    assert printed(jobs, ["resume", other]) == "1\n"


# Its many chunks are of unequal sizes, so their order shows in a NetCDF file's bytes.
NOISE = """
import shutil, xarray

def noise(path, cells=1 << 16, **options):
    job = bw.Job(cells=cells, blocks=64)
    job.load(lambda block: np.random.default_rng(block.id).random(cells // 64), rereadable=True)
    job.write_field(path, ones=lambda cells: cells)
    job.run(**options)

def amend(result):
    import netCDF4
    with netCDF4.Dataset("a.nc", "a") as file:
        file.title = "noise"
        file["ones"][5] = 2 if os.path.exists("otherwise") else 1
"""


@pytest.mark.parametrize("name, reader", [
    ("a.nc", '"a.nc"'), ("a.nc", 'xarray.open_dataset("a.nc").ones'), ("a.zarr", 'bw.open("a.zarr", "ones")'),
    ("a.zarr", 'bw.open("a.zarr")'), ("a.zarr", 'xarray.open_zarr("a.zarr", consolidated=False).ones')])
def test_an_output_of_many_chunks_is_the_same_input_when_written_again(jobs, name, reader):
    write(jobs, f'{NOISE}noise("{name}")\nheld("never", {reader})\nos.system("rm -r {name}")\nprint(held("hold"))')
    assert printed(jobs, stop(jobs, start(jobs))) == "was held\n"


def test_so_is_a_large_one_whose_reader_was_killed(jobs):
    write(jobs, NOISE + 'noise("a.nc", 11 << 20, finish=amend)\nprint(held("hold", bw.open("a.nc", "ones")))')
    wait_until_reached(jobs, launcher := start(jobs, "--dir job"))
    launcher.wait_for(lambda status: (status.get("committed_round") or 0) > 6)
    launcher.kill()
    assert (jobs.folder / "a.nc").stat().st_size > 64 << 20
    (jobs.folder / "hold").unlink()
    assert printed(jobs, ["resume", "job"]) == "was held\n"


@pytest.mark.parametrize("options", [[], ["--unchanged"]])
def test_an_output_that_is_written_again_with_another_cell_is_other_input(jobs, options):
    write(jobs, NOISE + 'noise("a.nc", finish=amend)\nprint(held("hold", bw.open("a.nc", "ones")))')
    advice = stop(jobs, start(jobs))
    (jobs.folder / "otherwise").touch()
    resumed = jobs.spawn([BLOCKWORK, *advice, *options], jobs.folder / "job")
    assert resumed.wait() == 2 and "another program, plan, arguments, input" in resumed.stderr, resumed.stderr


def test_inputs_of_one_name_and_size_may_not_change_places(jobs):
    write(jobs, """
for folder in "ab":
    os.makedirs(folder, exist_ok=True)
    ones(f"{folder}/u.nc")
both = first, second = [bw.open(f"{folder}/u.nc", "ones") for folder in "ab"]
used = first if os.path.exists("hold") else second
job = bw.Job(cells=4, blocks=4)
job.load(lambda: used.shape, rereadable=both)
print(job.run().notes)
held("hold")""")
    resumed = jobs.spawn([BLOCKWORK, *stop(jobs, start(jobs))], jobs.folder / "job")
    assert resumed.wait() == 2 and "another program, plan, arguments, input" in resumed.stderr, resumed.stderr


def test_an_output_with_the_time_of_day_in_it_is_the_same_input(jobs):
    script = NOISE.replace('"noise"', "str(time.time_ns())")
    write(jobs, script + 'noise("a.nc", finish=amend)\nprint(held("hold", bw.open("a.nc", "ones")))')
    assert printed(jobs, [*stop(jobs, start(jobs)), "--unchanged"]) == "was held\n"


# The history is longer each time, and so is the file.
DATED = NOISE + """
import netCDF4, zarr
with open("launches", "a") as launches:
    launches.write("." * 3000)
history = pathlib.Path("launches").read_text()

def dated(path):
    def finish(result):
        if path.endswith(".nc"):
            with netCDF4.Dataset(path, "a") as file:
                file.history = file["ones"].history = history
                file["ones"].scale_factor = 1.0 + os.path.exists("scale")
                file.createGroup("more").createVariable("text", str)[...] = str(os.path.exists("cell"))
        else:
            group = zarr.open_group(path, use_consolidated=False)
            group.attrs["history"] = group["ones"].attrs["history"] = history
            group["ones"].attrs["scale_factor"] = 1.0 + os.path.exists("scale")
            group["ones"][5] = os.path.exists("cell")
    noise(path, finish=finish)

def holding(value, rereadable=True):
    job = bw.Job(cells=4, blocks=4)
    load = job.load

    def load_and_use(*arguments, **keywords):
        load(*arguments, **keywords)
        job.each(lambda state: (value, state)[1])

    job.load = load_and_use
    return held("hold", rereadable, job)

def result_of_reading(path):
    job = bw.Job(cells=4, blocks=4)
    job.load(lambda: 0, rereadable=bw.open(path, "ones"))
    job.each(lambda state, cells=bw.open(path, "ones"): cells.ndim)
    return job.run()

for folder in "xy":
    os.makedirs(folder, exist_ok=True)
"""
READERS = {
    "path": 'write("a.nc")\nprint(held("hold", "a.nc"))',
    "xarray": 'write("a.nc")\nprint(held("hold", xarray.open_dataset("a.nc").ones))',
    "zarr": 'write("a.zarr")\nprint(held("hold", bw.open("a.zarr", "ones")))',
    "zarr-in-xarray": 'write("a.zarr")\nprint(held("hold", xarray.open_zarr("a.zarr", consolidated=False).ones))',
    "not-rereadable": 'write("a.nc")\nprint(holding(bw.open("a.nc", "ones"), rereadable=False))',
    "namesakes": 'write("x/a.nc"), write("y/a.nc")\n'
                 'print(held("hold", [bw.open(f"{folder}/a.nc", "ones") for folder in "xy"]))',
    "joined": 'write("a.nc"), write("b.nc")\n'
              'print(held("hold", xarray.open_mfdataset(["a.nc", "b.nc"], combine="nested", concat_dim="t").ones))',
    "result": 'write("a.nc")\nresult = result_of_reading("a.nc")\nos.remove("a.nc")\nprint(holding(result))',
}


def refusal_of(jobs, command):
    resumed = jobs.spawn([BLOCKWORK, *command], jobs.folder / "job")
    assert resumed.wait() == 2, resumed.stderr
    return resumed.stderr


@pytest.mark.parametrize("reader", READERS)
def test_other_attributes_of_an_output_that_is_written_again_take_the_users_word(jobs, reader):
    write(jobs, f"{DATED}write = dated\n{READERS[reader]}")
    advice = stop(jobs, start(jobs))
    assert re.search(r"same cells, but other attributes \(history, ones:history\).*--unch", refusal_of(jobs, advice))
    assert printed(jobs, [*advice, "--unchanged"]) == "was held\n"


@pytest.mark.parametrize("reader", list(READERS)[4:])
def test_an_output_with_the_same_bytes_is_the_same_input_however_the_script_names_it(jobs, reader):
    write(jobs, f"{DATED}write, history = dated, 'the same'\n{READERS[reader]}")
    assert printed(jobs, stop(jobs, start(jobs))) == "was held\n"


def kill_in_last_job(jobs, nodes):
    wait_until_reached(jobs, nodes[0])
    for node in nodes:
        node.dir = max(node.dir.glob("job-[0-9]"))
        node.wait_for_commit(3)
    for node in nodes:
        node.kill()
    (jobs.folder / "hold").unlink()
    subprocess.run("rm -rf *.nc */a.nc a.zarr", shell=True, cwd=jobs.folder, check=True)


@pytest.mark.parametrize("reader, writer", [
    *((reader, "noise") for reader in ["path", "zarr", "not-rereadable", "joined"]),
    *((reader, "dated") for reader in ["path", "zarr", "not-rereadable"])])
def test_on_separate_machines_an_output_that_is_written_again_is_the_same_input(jobs, reader, writer):
    write(jobs, f"{DATED}write, history = {writer}, 'the same'\n{READERS[reader]}")
    kill_in_last_job(jobs, start_nodes(jobs))
    assert all("was not changed while that job ran" in refusal for refusal in refusals_on_nodes(jobs))
    assert printed(jobs, *(["resume", name, "--unchanged"] for name in "ab")) == "was held\n"


@pytest.mark.parametrize("writer", ["noise", "dated"])
def test_it_takes_no_word_there_if_its_reader_has_finished(jobs, writer):
    write(jobs, f"""{DATED}history = 'the same'
{writer}("a.nc")
print(holding(result_of_reading("a.nc")))""")
    kill_in_last_job(jobs, start_nodes(jobs))
    assert printed(jobs, ["resume", "a"], ["resume", "b"]) == "was held\n"


def test_a_commit_that_came_of_an_edited_output_is_not_taken_for_one_of_the_new(jobs):
    write(jobs, """
ones("a.nc")
job = bw.Job(cells=4, blocks=4)
job.load(lambda: [0], rereadable="a.nc")

def look(state):
    time.sleep(0.02)
    state[0] |= pathlib.Path("a.nc").read_bytes().endswith(b"?")
    pathlib.Path("hold-reached").touch()
    return os.path.exists("hold")

with job.repeat_while(lambda now: now.get(is_held)):
    is_held = job.merge(look, max)
seen = job.merge(lambda state: state[0], max)
print("edited" if job.run().get(seen) else "as written")""")
    wait_until_reached(jobs, (nodes := start_nodes(jobs))[0])
    nodes[0].dir /= "job-2"
    nodes[0].wait_for_commit(3)
    with open(jobs.folder / "a.nc", "ab") as output:
        output.write(b"?")
    nodes[0].wait_for_commit(nodes[0].status()["round"] + 9)
    for node in nodes:
        node.kill()
    for name in "hold", "a.nc":
        (jobs.folder / name).unlink()
    refusals_on_nodes(jobs)


def test_but_not_if_it_has_been_edited_and_given_its_old_time(jobs):
    write(jobs, CHAIN)
    wait_until_reached(jobs, (nodes := start_nodes(jobs))[0])
    for node in nodes:
        node.kill()
    about = (output := jobs.folder / "ones.nc").stat()
    output.write_bytes(output.read_bytes()[:-1] + b"?")
    os.utime(output, ns=(about.st_atime_ns, about.st_mtime_ns))
    assert "another program, plan, arguments, input" in refusal_of(jobs, ["resume", "a"])


def test_a_store_that_is_removed_while_its_reader_is_stopped_is_the_same_input(jobs):
    write(jobs, f"{NOISE}write = noise\n{READERS['zarr']}")
    advice = stop(jobs, start(jobs))
    shutil.rmtree(jobs.folder / "a.zarr")
    assert printed(jobs, advice) == "was held\n"


@pytest.mark.parametrize("history", ["killed", "edited"])
def test_that_takes_the_users_word_unless_it_was_seen_unchanged_after_its_reader(jobs, history):
    write(jobs, f"{NOISE}write = noise\n{READERS['zarr']}")
    wait_until_reached(jobs, launcher := start(jobs, "--dir job"))
    launcher.dir /= "job-2"
    launcher.wait_for_commit(3)
    if history == "edited":
        os.utime(jobs.folder / "a.zarr/zarr.json", (1, 1))
        launcher.process.terminate()
        launcher.wait()
    else:
        launcher.kill()
    (jobs.folder / "hold").unlink()
    shutil.rmtree(jobs.folder / "a.zarr")
    assert re.search("was not changed while this job ran.*--unchanged", refusal_of(jobs, ["resume", "job"]))
    assert printed(jobs, ["resume", "job", "--unchanged"]) == "was held\n"


def refusals_on_nodes(jobs, *options):
    nodes = [jobs.spawn([BLOCKWORK, "resume", name, *options], jobs.folder / name) for name in "ab"]
    assert [node.wait() for node in nodes] == [2, 2], [node.stderr for node in nodes]
    return [node.stderr for node in nodes]


def test_nor_if_another_of_the_jobs_inputs_is_written_again_meanwhile(jobs):
    write(jobs, 'ones("a.nc"), ones("b.zarr")\nprint(held("hold", ["a.nc", bw.open("b.zarr", "ones")]))')
    kill_in_last_job(jobs, start_nodes(jobs))
    about = (chunk := next(one for one in jobs.folder.glob("b.zarr/ones/**/*0") if one.is_file())).stat()
    chunk.write_bytes(chunk.read_bytes()[:-1] + b"?")
    os.utime(chunk, ns=(about.st_atime_ns, about.st_mtime_ns))
    for refusal in refusals_on_nodes(jobs):
        assert "another program, plan, arguments, input" in refusal


@pytest.mark.parametrize("reader, change", [
    ("path", "cell"), ("path", "scale"), ("zarr", "cell"), ("zarr", "scale"), ("not-rereadable", "cell"),
    ("joined", "cell"), ("result", "cell")])
def test_the_users_word_does_not_cover_its_cells_or_what_decodes_them(jobs, reader, change):
    write(jobs, f"{DATED}write = dated\n{READERS[reader]}")
    advice = stop(jobs, start(jobs))
    (jobs.folder / change).touch()
    assert "another program, plan, arguments, input" in refusal_of(jobs, [*advice, "--unchanged"])


# Each block reads a file of its own, so each of two machines has noted only one.
SUM_OF_SHARES = """
job = bw.Job(cells=2, blocks=2)
job.load(lambda block: int(pathlib.Path(f"shares/{block.id}").read_text()))
total = job.merge(int, lambda a, b: a + b)
total = job.run().get(total)
"""


def start_on_shares(jobs, rest, *shared):
    write(jobs, SUM_OF_SHARES + rest)
    (jobs.folder / "shares").mkdir()
    for block in "01":
        (jobs.folder / "shares" / block).write_text("1")
    return start_nodes(jobs, *shared)


def machine_that_has_not_read(jobs, path):
    name, = (name for name in "ab" if path.encode() not in (jobs.folder / name / "noted-dependencies").read_bytes())
    return name


def assert_refused_alone(jobs, path):
    name = machine_that_has_not_read(jobs, path)
    node = jobs.spawn([BLOCKWORK, "resume", name], jobs.folder / name)
    assert node.wait() == 2 and f"{path} has changed" in node.stderr, node.stdout + node.stderr


def test_a_finished_job_is_refused_by_a_machine_that_had_not_read_the_changed_file(jobs):
    assert [node.wait() for node in start_on_shares(jobs, "print(total)", "--ledger ledger")] == [0, 0]
    (jobs.folder / "shares/1").write_text("2")
    assert_refused_alone(jobs, "shares/1")
    (jobs.folder / "shares/1").write_text("1")
    assert printed(jobs, ["resume", machine_that_has_not_read(jobs, "shares/1")]) == "2\n"


def test_so_it_is_by_machines_whose_stores_were_wiped(jobs):
    def with_new_stores():
        for name in "ab":
            shutil.rmtree(jobs.folder / name)
        nodes = [jobs.spawn(node.process.args, node.dir) for node in first]
        return [(node.wait(), "factor has changed" in node.stderr) for node in nodes]

    write(jobs, """
job = bw.Job(blocks=2)
job.load(lambda: int(pathlib.Path("factor").read_text()), rereadable=True)
job.write_table(bw.Table("out.csv", {"v": "i8"}), lambda state: {"v": [state]})
job.run()""")
    (jobs.folder / "factor").write_text("1")
    first = start_nodes(jobs, "--ledger ledger")
    assert [node.wait() for node in first] == [0, 0]
    assert with_new_stores() == [(0, False)] * 2
    (jobs.folder / "factor").write_text("20")
    assert with_new_stores() == [(2, True)] * 2
    printed(jobs, ["resume", "a", "--from-start"])
    assert (jobs.folder / "out.csv").read_text().split() == ["v", "20", "20"]


def test_and_so_is_the_last_job_of_a_program_that_has_ended(jobs):
    write(jobs, """
job = bw.Job(blocks=2)
job.load(lambda: int(pathlib.Path("factor").read_text()), rereadable=True)
job.write_table(bw.Table("out.csv", {"v": "i8"}), lambda state: {"v": [state]})
job.run()""")
    (jobs.folder / "factor").write_text("1")
    first = start_nodes(jobs)
    assert [node.wait() for node in first] == [0, 0]
    (jobs.folder / "factor").write_text("20")
    for name in "ab":
        shutil.rmtree(jobs.folder / name)
    nodes = [jobs.spawn(node.process.args, node.dir) for node in first]
    assert (2, True) in [(node.wait(), "factor has changed" in node.stderr) for node in nodes]


def test_so_is_a_script_that_was_stopped_after_it_until_the_user_vouches_for_that_file(jobs):
    between = 'pathlib.Path("hold-reached").touch()\nwhile os.path.exists("hold"): time.sleep(0.05)\n'
    nodes = start_on_shares(jobs, between + 'print(total, flush=True)\nraise SystemExit(3)')
    wait_until_reached(jobs, nodes[0])
    wait_until(lambda: len(list(jobs.folder.glob("ledger/**/noted-*-0"))) == 2, "both machines' notes")
    for node in nodes:
        node.kill()
    (jobs.folder / "hold").unlink()
    (jobs.folder / "shares/1").write_text("2")
    assert_refused_alone(jobs, "shares/1")
    name = machine_that_has_not_read(jobs, "shares/1")
    for options in ["--unchanged"], []:
        node = jobs.spawn([BLOCKWORK, "resume", name, *options], jobs.folder / name)
        assert (node.wait(), node.stdout) == (3, "2\n"), node.stderr
    (jobs.folder / "shares/0").write_text("2")
    node = jobs.spawn([BLOCKWORK, "resume", name], jobs.folder / name)
    assert node.wait() == 2 and "shares/0 has changed" in node.stderr, node.stdout + node.stderr


@pytest.mark.parametrize("shared", ["--ledger ledger", "--ledger ledger --jobs-dir jobs"])
def test_the_notes_in_the_ledger_mean_nothing_without_the_secret(jobs, monkeypatch, shared):
    """The hash of a password, or the checksum of a short file, would let its reader try guesses."""
    monkeypatch.setenv("ARCHIVE_PASSWORD", "tuna")
    write(jobs, SUM_OF_SHARES.replace('int(pathlib.Path(f"shares/{block.id}").read_text())',
                                      'len(os.environ["ARCHIVE_PASSWORD"])') + "print(total)")
    assert [node.wait() for node in start_nodes(jobs, shared)] == [0, 0]
    notes = [file.read_bytes() for file in jobs.folder.glob("ledger/**/noted-*")]
    assert notes and not any(b"ARCHIVE_PASSWORD" in part for part in notes)
    assert printed(jobs, ["resume", "a"]) == "8\n"


def test_notes_from_before_a_start_from_the_start_do_not_count(jobs):
    assert [node.wait() for node in start_on_shares(jobs, "print(total)", "--ledger ledger")] == [0, 0]
    (jobs.folder / "shares/1").write_text("2")
    assert printed(jobs, ["resume", "a", "--from-start"], ["resume", "b", "--from-start"]) == "3\n"
    assert printed(jobs, ["resume", "a"]) == "3\n"


def test_a_file_that_only_the_other_machine_has_is_no_change(jobs):
    assert [node.wait() for node in start_on_shares(jobs, "print(total)", "--ledger ledger")] == [0, 0]
    (jobs.folder / "shares/1").unlink()
    assert printed(jobs, ["resume", machine_that_has_not_read(jobs, "shares/1")]) == "2\n"


def test_unless_that_machine_has_refused_the_job_for_it(jobs):
    assert [node.wait() for node in start_on_shares(jobs, "print(total)", "--ledger ledger")] == [0, 0]
    (jobs.folder / "shares/1").unlink()
    reader, = set("ab") - {machine_that_has_not_read(jobs, "shares/1")}
    assert jobs.spawn([BLOCKWORK, "resume", reader], jobs.folder / reader).wait() == 2
    assert_refused_alone(jobs, "shares/1")


def test_a_finished_job_is_refused_by_a_machine_that_had_not_read_the_changed_variable(jobs, monkeypatch):
    monkeypatch.setenv("SHARE_0", "1")
    write(jobs, SUM_OF_SHARES.replace('pathlib.Path(f"shares/{block.id}").read_text()',
                                      'os.getenv(f"SHARE_{block.id}", "1")') + "print(total)")
    assert [node.wait() for node in start_nodes(jobs, "--ledger ledger")] == [0, 0]
    for variable in "SHARE_0", "SHARE_1":
        with monkeypatch.context() as changed:
            changed.setenv(variable, "2")
            assert_refused_alone(jobs, variable)
            assert_refused_alone(jobs, variable)
    assert printed(jobs, ["resume", machine_that_has_not_read(jobs, "SHARE_1")]) == "2\n"


def test_the_users_word_does_not_cover_a_second_change_to_what_another_machine_had_read(jobs):
    assert [node.wait() for node in start_on_shares(jobs, "print(total)", "--ledger ledger")] == [0, 0]
    name = machine_that_has_not_read(jobs, "shares/1")
    for text in "01", "001":
        (jobs.folder / "shares/1").write_text(text)
        assert_refused_alone(jobs, "shares/1")
        for options in ["--unchanged"], []:
            assert printed(jobs, ["resume", name, *options]) == "2\n"


def test_nor_to_a_variable_although_each_machine_may_vouch_for_its_own_value(jobs, monkeypatch):
    write(jobs, SUM_OF_SHARES.replace('int(pathlib.Path(f"shares/{block.id}").read_text())',
                                      'block.id or len(os.environ["DISK"])') + "print(total)")
    monkeypatch.setenv("DISK", "0")
    assert [node.wait() for node in start_nodes(jobs, "--ledger ledger")] == [0, 0]
    other = machine_that_has_not_read(jobs, "DISK")
    for options in ["--unchanged"], []:
        for name in "ab":
            monkeypatch.setenv("DISK", name)
            assert printed(jobs, ["resume", name, *options]) == "2\n"
    monkeypatch.setenv("DISK", "22")
    node = jobs.spawn([BLOCKWORK, "resume", other], jobs.folder / other)
    assert node.wait() == 2 and "the environment variable DISK has changed" in node.stderr, node.stderr


def test_a_variable_of_which_each_machine_has_its_own_value_is_no_change(jobs, monkeypatch):
    write(jobs, SUM_OF_SHARES.replace('int(pathlib.Path(f"shares/{block.id}").read_text())',
                                      'block.id or len(os.environ["DISK"])') + "print(total)")
    nodes = start_nodes(jobs, "--ledger ledger", wrapper=["sh", "-c", 'DISK=$4 exec "$@"', "sh"])
    assert [node.wait() for node in nodes] == [0, 0]
    monkeypatch.setenv("DISK", name := machine_that_has_not_read(jobs, "DISK"))
    assert printed(jobs, ["resume", name]) == "2\n"


@pytest.mark.parametrize("more, then", [("", ""), ("--jobs-dir jobs", ""), ("--jobs-dir jobs", 'ones("ones.nc")')])
def test_but_after_its_store_was_wiped_it_must_have_a_value_that_was_noted(jobs, monkeypatch, more, then):
    def again(gain, wiped):
        monkeypatch.setenv("GAIN", gain)
        for name in wiped:
            shutil.rmtree(jobs.folder / name)
        nodes = [jobs.spawn(node.process.args, node.dir) for node in first]
        return [(node.wait(), "GAIN has changed" in node.stderr) for node in nodes]

    write(jobs, """
job = bw.Job(blocks=2)
job.load(lambda: int(os.environ["GAIN"]), rereadable=True)
job.write_table(bw.Table("out.csv", {"v": "i8"}), lambda state: {"v": [state]})
job.run()
""" + then)
    monkeypatch.setenv("GAIN", "1")
    first = start_nodes(jobs, f"--ledger ledger {more}")
    assert [node.wait() for node in first] == [0, 0]
    assert again("1", wiped="ab") == [(0, False)] * 2
    assert (2, True) in again("20", wiped="ab")
    assert (2, True) in again("20", wiped="")


@pytest.mark.known_issue("a-wiped-machine-takes-its-own-variable-for-a-change")
def test_nor_is_its_own_value_a_change_after_its_store_was_wiped(jobs):
    write(jobs, """
job = bw.Job(blocks=2)
job.load(lambda block: block.id or len(os.environ["DISK"]), rereadable=True)
job.write_table(bw.Table("out.csv", {"v": "i8"}), lambda state: {"v": [state]})
job.run()
""")
    nodes = start_nodes(jobs, "--ledger ledger", wrapper=["sh", "-c", 'DISK=$4 exec "$@"', "sh"])
    assert [node.wait() for node in nodes] == [0, 0]
    wiped = nodes["ab".index(machine_that_has_not_read(jobs, "DISK"))]
    shutil.rmtree(wiped.dir)
    again = jobs.spawn(wiped.process.args, wiped.dir)
    again.wait()
    assert "DISK has changed" not in again.stderr, again.stderr


def start_held_on_shares(jobs):
    """Returns the machine that has read "shares/1", and the other, once both have left their notes at a commit."""
    write(jobs, SUM_OF_SHARES.replace("total = job.merge", """
def is_told_to_wait(share):
    time.sleep(0.02)
    return os.path.exists("hold")

with job.repeat_while(lambda now: now.get(is_held)):
    is_held = job.merge(is_told_to_wait, max)
total = job.merge""") + "print(total)")
    (jobs.folder / "shares").mkdir()
    for block in "01":
        (jobs.folder / "shares" / block).write_text("1")
    nodes = start_nodes(jobs, "--ledger ledger")
    wait_until(lambda: len(list(jobs.folder.glob("ledger/**/interim-*-0"))) == 2, "both machines' notes")
    return nodes if machine_that_has_not_read(jobs, "shares/1") == "b" else nodes[::-1]


def test_a_changed_file_counts_although_its_reader_died_after_a_commit(jobs):
    reader, other = start_held_on_shares(jobs)
    reader.kill()
    (jobs.folder / "hold").unlink()
    assert (other.wait(), other.stdout) == (0, "2\n"), other.stderr
    assert printed(jobs, ["resume", other.dir]) == "2\n"
    (jobs.folder / "shares/1").write_text("2")
    assert_refused_alone(jobs, "shares/1")
    for options in ["--unchanged"], []:
        assert printed(jobs, ["resume", other.dir, *options]) == "2\n"


@pytest.mark.known_issue("resume-mixes-what-a-callback-looks-up")
def test_a_stopped_job_is_refused_although_the_reader_of_a_changed_file_is_absent(jobs):
    for node in start_held_on_shares(jobs):
        node.kill()
    (jobs.folder / "hold").unlink()
    (jobs.folder / "shares/1").write_text("2")
    assert_refused_alone(jobs, "shares/1")


def test_a_resume_does_not_read_back_all_the_notes_left_at_earlier_commits(jobs):
    """That would take minutes on a slow ledger. Here it would never get past the one that is damaged."""
    for node in (nodes := start_held_on_shares(jobs)):
        node.kill()
    ends = []
    for first in list(jobs.folder.glob("ledger/**/interim-*-0")):
        *parts, end = (first.with_name(f"{first.name[:-1]}{number}") for number in range(1, 101))
        for part in parts:
            shutil.copy(first, part)
        parts[8].write_text("damaged")
        ends.append(end)
    for node in nodes:
        jobs.spawn([BLOCKWORK, "resume", node.dir], node.dir)
    wait_until(lambda: all(end.exists() for end in ends), "new notes after the last ones")


@pytest.mark.parametrize("option, answer", [("--from-start", "3\n"), ("--unchanged", "2\n")])
def test_the_notes_left_at_a_commit_do_not_outlive_those_of_their_machine(jobs, option, answer):
    for node in (nodes := start_held_on_shares(jobs)):
        node.kill()
    (jobs.folder / "hold").unlink()
    (jobs.folder / "shares/1").write_text("2")
    assert printed(jobs, *(["resume", node.dir, option] for node in nodes)) in (answer, 2 * answer)
    if option == "--from-start":  # as if they had died before they could share their last notes
        for register in list(jobs.folder.glob("ledger/**/noted-*")):
            register.unlink()
    assert printed(jobs, *(["resume", node.dir] for node in nodes)) in (answer, 2 * answer)


@pytest.mark.known_issue("a-finished-job-is-refused-only-where-its-file-was-read")
def test_a_changed_file_counts_although_its_reader_died_before_sharing_its_notes(jobs):
    assert [node.wait() for node in start_on_shares(jobs, "print(total)", "--ledger ledger")] == [0, 0]
    for register in list(jobs.folder.glob("ledger/**/noted-*")):
        register.unlink()
    (jobs.folder / "shares/1").write_text("2")
    assert_refused_alone(jobs, "shares/1")


# The worker that reads the second share can write no notes from then on, as on a full disk.
NO_ROOM_FOR_NOTES = """
import resource

def share(block):
    if block.id == 1:
        resource.setrlimit(resource.RLIMIT_FSIZE, (0, resource.getrlimit(resource.RLIMIT_FSIZE)[1]))
    return int(pathlib.Path(f"shares/{block.id}").read_text())

job = bw.Job(cells=2, blocks=2)
job.load(share)
total = job.merge(int, lambda a, b: a + b)
print(job.run().get(total))
"""


@pytest.mark.known_issue("a-finished-job-is-refused-only-where-its-file-was-read")
def test_so_it_does_although_its_reader_had_no_room_for_the_note(jobs):
    write(jobs, NO_ROOM_FOR_NOTES)
    (jobs.folder / "shares").mkdir()
    for block in "01":
        (jobs.folder / "shares" / block).write_text("1")
    assert [node.wait() for node in start_nodes(jobs, "--ledger ledger")] == [0, 0]
    (jobs.folder / "shares/1").write_text("2")
    name = next(name for name in "ab" if not (jobs.folder / name / "noted-dependencies-lacking").exists())
    node = jobs.spawn([BLOCKWORK, "resume", name], jobs.folder / name)
    assert node.wait() == 2, node.stdout + node.stderr


@pytest.mark.parametrize("reader", ["xarray", "zarr"])
def test_on_separate_machines_too_other_attributes_take_the_users_word(jobs, reader):
    write(jobs, f"{DATED}write = dated\n{READERS[reader]}")
    kill_in_last_job(jobs, start_nodes(jobs))
    for refusal in refusals_on_nodes(jobs):
        assert re.search(r"same cells, but other attributes \(history, ones:history\).*--unch", refusal)
    assert printed(jobs, *(["resume", name, "--unchanged"] for name in "ab")) == "was held\n"


@pytest.mark.parametrize("reader, change", [("path", "cell"), ("zarr", "scale")])
def test_which_there_too_does_not_cover_its_cells(jobs, reader, change):
    write(jobs, f"{DATED}write = dated\n{READERS[reader]}")
    kill_in_last_job(jobs, start_nodes(jobs))
    (jobs.folder / change).touch()
    for refusal in refusals_on_nodes(jobs, "--unchanged"):
        assert "another program, plan, arguments, input" in refusal


DELAYED = """
import dask.array, xarray as xr

def read(day):
    return np.load(f"{day}.npy")

parts = [dask.array.from_delayed(dask.delayed(read)(day), (1000,), "f8") for day in range(2)]
sst = xr.DataArray(dask.array.stack(parts), dims=("time", "x"))
job = bw.Job.like(sst, blocks={"time": 2})
job.load(lambda block: {float(block.read(sst).max())}, rereadable=True)

def is_told_to_wait(seen, block):
    time.sleep(0.02)
    if block.round > 20:
        pathlib.Path("hold-reached").touch()
    return os.path.exists("hold")

with job.repeat_while(lambda now: now.get(is_held)):
    is_held = job.merge(is_told_to_wait, max)
changes = job.merge(lambda seen, block: int(float(block.read(sst).max()) not in seen), max)
print(job.run().get(changes))
"""


@pytest.mark.parametrize("day, is_lost", [(0, False), (1, False), (1, True)])
def test_a_file_that_tasks_have_read_on_one_machine_may_not_change(jobs, day, is_lost):
    write(jobs, DELAYED)
    for name in "0.npy", "1.npy":
        np.save(jobs.folder / name, np.ones(1000))
    nodes = dict(zip("ab", start_nodes(jobs, "--ledger ledger")))
    wait_until_reached(jobs, nodes["a"])
    for node in nodes.values():
        node.wait_for_commit(6)
    reader = "b" if b"1.npy" in (jobs.folder / "b/noted-dependencies").read_bytes() else "a"
    if is_lost:
        nodes.pop(reader).kill()
    np.save(jobs.folder / f"{day}.npy", np.full(1000, 7.))
    (jobs.folder / "hold").unlink()
    outcomes = [(node.wait(), node.stdout) for node in nodes.values()]
    assert outcomes in ([(2, "")] * len(nodes), [(0, "0\n")]), [node.stderr for node in nodes.values()]


@pytest.mark.parametrize("is_changed", [False, True])
def test_but_a_survivor_may_have_its_own_copy_of_what_a_lost_machine_had_read(jobs, is_changed):
    """The folder "own" stands for the survivor's disk, unless a link is turned to it."""
    write(jobs, DELAYED.replace("{day}.npy", "day{day}/sst.npy"))
    for name, value in ("day0", 1), ("day1", 1), ("own", 7 if is_changed else 1):
        (jobs.folder / name).mkdir()
        np.save(jobs.folder / name / "sst.npy", np.full(1000, float(value)))
    os.utime(jobs.folder / "own/sst.npy", (1, 1))
    nodes = dict(zip("ab", start_nodes(jobs, "--ledger ledger")))
    wait_until_reached(jobs, nodes["a"])
    for node in nodes.values():
        node.wait_for_commit(6)
    nodes.pop("b" if b"day1/sst.npy" in (jobs.folder / "b/noted-dependencies").read_bytes() else "a").kill()
    shutil.rmtree(jobs.folder / "day1")
    (os.symlink if is_changed else os.rename)(jobs.folder / "own", jobs.folder / "day1")
    (jobs.folder / "hold").unlink()
    survivor, = nodes.values()
    assert (survivor.wait(), survivor.stdout) == ((2, "") if is_changed else (0, "0\n")), survivor.stderr


@pytest.mark.known_issue("some-changes-to-the-files-of-tasks-go-unseen")
def test_a_folder_with_other_cells_that_is_renamed_into_place_is_no_such_copy(jobs):
    write(jobs, DELAYED.replace("{day}.npy", "day{day}/sst.npy"))
    for name, value in ("day0", 1), ("day1", 1), ("new", 7):
        (jobs.folder / name).mkdir()
        np.save(jobs.folder / name / "sst.npy", np.full(1000, float(value)))
    os.utime(jobs.folder / "new/sst.npy", (1, 1))
    nodes = dict(zip("ab", start_nodes(jobs, "--ledger ledger")))
    wait_until_reached(jobs, nodes["a"])
    for node in nodes.values():
        node.wait_for_commit(6)
    nodes.pop("b" if b"day1/sst.npy" in (jobs.folder / "b/noted-dependencies").read_bytes() else "a").kill()
    shutil.rmtree(jobs.folder / "day1")
    os.rename(jobs.folder / "new", jobs.folder / "day1")
    (jobs.folder / "hold").unlink()
    survivor, = nodes.values()
    assert (survivor.wait(), survivor.stdout) in [(2, ""), (0, "0\n")], survivor.stderr


FILLED_BY_ONE_BLOCK = """
import zarr

def store(array, block, value):
    if block.id == 0:
        array[:] = value
    return 0

rows = zarr.open_array("rows.zarr")
job = bw.Job(cells=2, blocks=2)
job.load(lambda: 0, rereadable=True)
for value in 1, 2:
    job.merge(lambda state: 0, max)
    job.merge(lambda state, block, value=value: store(rows, block, value), max)
    job.merge(lambda state: 0, max)
    total = job.merge(lambda state: int(np.asarray(rows).sum()), lambda a, b: a + b)
print(job.run().get(total))
"""


def test_one_machine_may_fill_an_array_that_another_only_reads(jobs):
    write(jobs, FILLED_BY_ONE_BLOCK)
    xr.Dataset({"rows": ("x", np.zeros(10))}).to_zarr(jobs.folder / "a.zarr", consolidated=False)
    os.rename(jobs.folder / "a.zarr/rows", jobs.folder / "rows.zarr")
    nodes = start_nodes(jobs, "--ledger ledger")
    assert [node.wait() for node in nodes] == [0, 0], [node.stderr for node in nodes]
    assert {node.stdout for node in nodes} - {""} == {"40\n"}


EMPTIED_BY_EACH_BLOCK = """
import zarr

def empty(array, block):
    if array[block.id]:
        array[block.id] = 0
    return 0

rows = zarr.open_array("rows.zarr")
job = bw.Job(cells=2, blocks=2)
job.load(lambda: 0)
job.merge(lambda state: 0, max)
job.merge(lambda state, block: empty(rows, block), max)
job.merge(lambda state: 0, max)
total = job.merge(lambda state: int(np.asarray(rows).sum()), max)
print(job.run().get(total))
"""


@pytest.mark.known_issue("a-chunk-that-another-host-deletes-is-taken-for-a-change")
def test_or_set_a_chunk_of_it_to_the_fill_value(jobs):
    write(jobs, EMPTIED_BY_EACH_BLOCK)
    xr.Dataset({"rows": ("x", np.ones(3, int))}).chunk(x=1).to_zarr(jobs.folder / "a.zarr", consolidated=False)
    os.rename(jobs.folder / "a.zarr/rows", jobs.folder / "rows.zarr")
    nodes = start_nodes(jobs, "--ledger ledger")
    assert [node.wait() for node in nodes] == [0, 0], [node.stderr for node in nodes]
    assert {node.stdout for node in nodes} - {""} == {"1\n"}


CHANGED_BESIDE_THE_FILLED_CHUNK = """
import os, zarr

def store(array, block):
    if block.id == 0:
        array[0] = 2
    return 0

def read(state, block):
    return int(np.asarray(rows).sum()) if block.id == 1 else 0

rows = zarr.open_array("rows.zarr")
job = bw.Job(cells=2, blocks=2)
job.load(lambda: 0, rereadable=True)
job.merge(lambda state: 0, max)
job.merge(read, max)
job.merge(lambda state, block: store(rows, block), max)
job.merge(lambda state, block: block.id or os.system("env -u LD_PRELOAD cp rows.zarr/c/0 rows.zarr/c/1"), max)
job.merge(lambda state: 0, max)
job.merge(read, max)
job.run()
"""


def test_but_a_chunk_that_it_does_not_fill_may_not_change(jobs):
    write(jobs, CHANGED_BESIDE_THE_FILLED_CHUNK)
    xr.Dataset({"rows": ("x", np.zeros(2))}).chunk(x=1).to_zarr(jobs.folder / "a.zarr", consolidated=False)
    os.rename(jobs.folder / "a.zarr/rows", jobs.folder / "rows.zarr")
    nodes = start_nodes(jobs, "--ledger ledger")
    assert [node.wait() for node in nodes] == [2, 2], [node.stderr for node in nodes]
    assert "rows.zarr/c/1, which" in "".join(node.stderr for node in nodes)


def test_a_later_copy_of_a_large_file_that_another_machine_had_read_is_no_change(jobs):
    write(jobs, SUM_OF_SHARES + "print(total)")
    (jobs.folder / "shares").mkdir()
    for block in "01":
        (jobs.folder / "shares" / block).write_text("1" + " " * (2 << 20))
    time.sleep(1.1)  # one that is new is hashed anyway
    assert [node.wait() for node in start_nodes(jobs, "--ledger ledger")] == [0, 0]
    (jobs.folder / "shares/1").write_text("1" + " " * (2 << 20))
    assert printed(jobs, ["resume", machine_that_has_not_read(jobs, "shares/1")]) == "2\n"
    (jobs.folder / "shares/1").write_text("2" + " " * (2 << 20))
    assert_refused_alone(jobs, "shares/1")


@pytest.mark.known_issue("a-copy-that-is-staged-late-is-taken-for-a-change")
def test_a_file_of_its_own_that_a_late_machine_had_before_it_started_is_no_change(jobs):
    """The folder "own" stands for b's disk, and is put in place when b is resumed alone."""
    late = 'while [ "$4" = b ] && [ ! -e staged ]; do sleep 0.05; done; exec "$@"'
    write(jobs, SUM_OF_SHARES + "print(total)")
    shares, own = jobs.folder / "shares", jobs.folder / "own"
    shares.mkdir()
    for block in "01":
        (shares / block).write_text("1")
    nodes = start_nodes(jobs, "--ledger ledger", wrapper=["sh", "-c", late, "sh"])
    wait_until((jobs.folder / "a/noted-dependencies").exists, "a's launch")
    time.sleep(0.05)  # the times of files come from a coarser clock
    own.mkdir()
    for block in "01":
        (own / block).write_text("01")
    (jobs.folder / "staged").touch()
    assert [node.wait() for node in nodes] == [0, 0]
    for block in "01":
        if f"shares/{block}".encode() in (jobs.folder / "b/noted-dependencies").read_bytes():
            (own / block).write_text("1")
    shutil.rmtree(shares)
    own.rename(shares)
    assert printed(jobs, ["resume", "b"]) == "2\n"


def run_two_jobs_on_nodes(jobs, shared="--ledger ledger"):
    write(jobs, """
def read():
    job = bw.Job(blocks=2)
    job.load(lambda: int(pathlib.Path("factor").read_text()), rereadable=True)
    factor = job.merge(int, max)
    return job.run().get(factor)
print(read(), read())""")
    (jobs.folder / "factor").write_text("1")
    nodes = start_nodes(jobs, f"{shared} --jobs-dir jobs")
    assert [node.wait() for node in nodes] == [0, 0] and nodes[0].stdout + nodes[1].stdout == "1 1\n"
    return [node.process.args for node in nodes]


def run_again_without(jobs, commands, *folders):
    subprocess.run(["rm", "-rf", "a", "b", *folders], cwd=jobs.folder, check=True)
    nodes = [jobs.spawn(command, jobs.folder / name) for command, name in zip(commands, "ab")]
    return [node.wait() for node in nodes], "".join(node.stdout for node in nodes)


def test_a_new_run_is_not_given_the_results_in_an_old_jobs_dir(jobs):
    commands = run_two_jobs_on_nodes(jobs)
    (jobs.folder / "factor").write_text("20")
    assert run_again_without(jobs, commands, "ledger") == ([2, 2], "")
    assert run_again_without(jobs, commands, "ledger", "jobs") == ([0, 0], "20 20\n")


def test_a_new_jobs_dir_is_refused_on_the_ledger_of_a_finished_program(jobs):
    assert run_again_without(jobs, run_two_jobs_on_nodes(jobs), "jobs") == ([2, 2], "")


def test_but_not_a_late_machine_whose_jobs_dir_was_too_full_for_the_result(jobs, monkeypatch):
    monkeypatch.setenv("DRAFT_FULL_FOLDER", str(jobs.folder / "jobs/job-sequence"))
    monkeypatch.setenv("LD_PRELOAD", str(BLOCKWORK.parent / "libdraft_faults.so"))
    write_with_gap(jobs, 'held("hold")\npause()\nheld("never")')
    nodes = start_nodes(jobs)
    wait_until_reached(jobs, nodes[0])
    (full := jobs.folder / "jobs/job-sequence/full").touch()
    (jobs.folder / "hold").unlink()
    paused_node(jobs, nodes)
    assert not list(full.parent.glob("*/1/result"))
    late = jobs.spawn(["c" if word == "a" else word for word in nodes[0].process.args], jobs.folder / "c")
    wait_until(lambda: "the output is written on" in late.stderr or late.process.poll() is not None, "its arrival")
    full.unlink()
    (jobs.folder / "gap").unlink()
    assert [node.wait() for node in [*nodes, late]] == [0, 0, 0], late.stderr


def test_a_name_with_a_number_is_not_that_of_another_programs_later_job(jobs, s3):
    commands = run_two_jobs_on_nodes(jobs, "--ledger s3://bucket/ledgers --job sst")
    commands = [["sst-2" if word == "sst" else word for word in command] for command in commands]
    assert run_again_without(jobs, commands, "jobs") == ([0, 0], "1 1\n")


def test_new_stores_do_not_call_a_program_done_whose_last_output_is_gone(jobs):
    write(jobs, 'held("never")\nones("ones.nc")')
    nodes = start_nodes(jobs)
    assert [node.wait() for node in nodes] == [0, 0]
    assert run_again_without(jobs, [node.process.args for node in nodes], "ones.nc") == ([2, 2], "")


def kill_between_jobs(jobs, first):
    write(jobs, first + """
pathlib.Path("hold-reached").touch()
while os.path.exists("hold"): time.sleep(0.05)
print(held("hold"))""")
    wait_until_reached(jobs, launcher := start(jobs, "--dir job"))
    launcher.kill()
    (jobs.folder / "hold").unlink()


def test_status_says_that_a_script_which_was_killed_between_jobs_needs_a_resume(jobs):
    kill_between_jobs(jobs, 'ones("ones.nc")')
    assert "blockwork resume" in blockwork("status", jobs.folder / "job").stdout


def test_but_not_once_it_has_ended_well(jobs):
    kill_between_jobs(jobs, 'ones("ones.nc")')
    assert '"program_unfinished":true' in blockwork("status --json", jobs.folder / "job").stdout
    assert printed(jobs, ["resume", "job"]) == "began anew\n"
    assert "blockwork resume" not in blockwork("status", jobs.folder / "job").stdout


def test_so_does_the_status_of_a_node(jobs):
    write_with_gap(jobs, 'ones("ones.nc")\npause()\nprint("the end")')
    stop_in_the_gap(jobs, start_nodes(jobs))
    assert "blockwork resume" in blockwork("status", jobs.folder / "a").stdout
    (jobs.folder / "gap").unlink()
    assert printed(jobs, ["resume", "a"], ["resume", "b"]) == "the end\n"
    assert "blockwork resume" not in blockwork("status", jobs.folder / "a").stdout


@pytest.mark.known_issue("a-script-that-skips-its-latest-job-is-refused")
def test_a_script_may_skip_its_finished_job_although_no_later_one_had_begun(jobs):
    kill_between_jobs(jobs, 'os.path.exists("ones.nc") or ones("ones.nc")')
    assert printed(jobs, ["resume", "job"]) == "began anew\n"


def test_it_may_if_it_makes_that_job_first(jobs):
    kill_between_jobs(jobs, 'bw.Job(cells=64, blocks=4) if os.path.exists("ones.nc") else ones("ones.nc")')
    assert printed(jobs, ["resume", "job"]) == "began anew\n"


@contextlib.contextmanager
def until_opened(*paths):
    """Is left once those files, or some in those folders, have been opened in that order since it was entered."""
    libc, in_open = ctypes.CDLL(None), 0x20
    with open(libc.inotify_init1(os.O_CLOEXEC | os.O_NONBLOCK), "rb", buffering=0) as events:
        due = [libc.inotify_add_watch(events.fileno(), bytes(path), in_open) for path in paths]
        assert min(due) >= 0
        yield
        while due:
            read = wait_until(lambda: events.read(4096), f"{paths[-len(due)]} to be opened")
            while read:
                watch, _, _, name_bytes = struct.unpack_from("iIII", read)
                read = read[16 + name_bytes:]
                if due[:1] == [watch]:
                    due.pop(0)


def kill_after_a_rename(jobs):
    """Returns the names of the two machines of three that hold the first job's result."""
    write(jobs, """
import contextlib, signal
if os.path.exists("waiter"):
    os.kill(int(pathlib.Path("waiter").read_text()), signal.SIGSTOP)
ones("draft.nc")
with contextlib.suppress(FileNotFoundError):
    os.rename("draft.nc", "final")
    pathlib.Path("rename-reached").touch()
    while os.path.exists("waiter") or os.path.exists("stay"): time.sleep(0.05)
print(held("hold", "final"))""")
    assert blockwork("secret", jobs.folder / "secret").returncode == 0
    options = "--listen 127.0.0.1 --machines 3 --processes 1 --secret secret --ledger ledger --jobs-dir jobs --"
    nodes = [jobs.spawn([BLOCKWORK, *words(f"node --name {name} --store {name}", options), sys.executable,
                         "script.py", "--commit", "3"], jobs.folder / name) for name in "abc"]
    wait_until(lambda: all((node.dir / "job-2/job.json").exists() for node in nodes), "the second job")
    kill_in_last_job(jobs, nodes)
    holders = re.search("the same command on (.) or (.)", "".join(node.stderr for node in nodes)).groups()
    (jobs.folder / "rename-reached").unlink()
    return holders


def test_a_machine_knows_an_output_that_another_has_written_again_and_renamed(jobs):
    """The machine that does not hold the result waits for it, and looks again only once it has been renamed."""
    holders = kill_after_a_rename(jobs)

    def resume(name):
        return jobs.spawn([BLOCKWORK, "resume", name, "--unchanged"], jobs.folder / name)

    other, = set("abc") - set(holders)
    sight, = jobs.folder.glob(f"jobs/job-sequence/*/1/outputs-on-{other}")
    with until_opened(sight, jobs.folder / "jobs/job-2/ledger"):  # it has missed the output, and asks if the job runs
        waiter = resume(other)
    (jobs.folder / "waiter").write_text(str(waiter.process.pid))
    wait_until_reached(jobs, resume(holders[0]), "rename")
    waiter.process.send_signal(signal.SIGCONT)
    wait_until(lambda: waiter.process.poll() is not None or "round" in waiter.stderr, lambda: waiter.stderr)
    assert waiter.process.poll() is None, waiter.stderr


@pytest.mark.long
def test_so_does_one_that_comes_only_after_the_rename(jobs):
    """As if they had died before the second job's first record: a slow read of a record counts as a sign of life."""
    holders = kill_after_a_rename(jobs)
    for folder in jobs.folder.glob("*/job-2"):
        shutil.rmtree(folder)
    (jobs.folder / "hold-reached").unlink(missing_ok=True)
    (jobs.folder / "hold").touch()
    (jobs.folder / "stay").touch()
    wait_until_reached(jobs, jobs.spawn([BLOCKWORK, "resume", holders[0]], jobs.folder / holders[0]), "rename")
    other, = set("abc") - set(holders)
    wait_until_reached(jobs, jobs.spawn([BLOCKWORK, "resume", other, "--unchanged"], jobs.folder / other))
