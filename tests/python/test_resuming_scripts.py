"""Scripts are stopped, the command that they print is run, and they must go on as if undisturbed."""

import contextlib
import json
import os
import pathlib
import re
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import time

import pytest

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


def start_nodes(jobs, shared="--ledger ledger --jobs-dir jobs"):
    assert blockwork("secret", jobs.folder / "secret").returncode == 0
    options = f"--listen 127.0.0.1 --machines 2 --processes 1 --secret secret {shared} --"
    return [jobs.spawn([BLOCKWORK, *words(f"node --name {name} --store {name}", options), sys.executable,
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


@pytest.mark.known_issue("a-stall-while-a-script-writes-netcdf-fails-it")
def test_a_script_outlives_a_stall_while_it_writes_netcdf_itself(jobs):
    write_with_gap(jobs, """
import netCDF4
held("never")
with netCDF4.Dataset("own.nc", "w"):
    pause()
print("the end")""")
    leader = paused_node(jobs, nodes := start_nodes(jobs))
    other, = (node for node in nodes if node is not leader)
    leader.process.send_signal(signal.SIGSTOP)
    wait_until(lambda: other.process.poll() is not None or (jobs.folder / f"paused-{other.process.pid}").exists(),
               "the other to take over")
    leader.process.send_signal(signal.SIGCONT)
    (jobs.folder / "gap").unlink()
    assert 0 in [leader.wait(), other.wait()] and leader.stdout + other.stdout == "the end\n"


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
    away = jobs.spawn([BLOCKWORK, "resume", "--from-start", "a"], jobs.folder / "a")
    assert away.wait() == 2 and "has changed" in away.stderr, away.stdout + away.stderr
    assert printed(jobs, ["resume", "--from-start", "b"]) == "2\n"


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


@pytest.mark.known_issue("an-output-with-the-time-of-day-strands-the-next-job")
def test_an_output_with_the_time_of_day_in_it_is_the_same_input(jobs):
    script = NOISE.replace('"noise"', "str(time.time_ns())")
    write(jobs, script + 'noise("a.nc", finish=amend)\nprint(held("hold", bw.open("a.nc", "ones")))')
    assert printed(jobs, [*stop(jobs, start(jobs)), "--unchanged"]) == "was held\n"
