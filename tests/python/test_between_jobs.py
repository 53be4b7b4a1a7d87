"""A machine stops, stalls or returns while its script is between two jobs, or at its end."""

import contextlib
import ctypes
import os
import pathlib
import re
import shutil
import signal
import struct
import subprocess
import sys
import time

import pytest
from harness import BLOCKWORK, blockwork, wait_until, words
from scripts import (PARTS, kill_in_last_job, paused_node, printed, resume_nodes, start, start_etcd, start_nodes,
                     stop_in_the_gap, wait_until_reached, write, write_with_gap)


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
job.self_contained()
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
job.self_contained()
job.load(lambda block: block.id, rereadable=True)
job.write_table(bw.Table("table.nc", {"id": "i8"}), lambda state: {"id": [state]})
job.run(die_once)
pathlib.Path("past").touch()
job = bw.Job(blocks=2)
job.self_contained()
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


def run_two_jobs_on_nodes(jobs, shared="--ledger ledger"):
    write(jobs, """
def read():
    job = bw.Job(blocks=2)
    job.self_contained()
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


def test_a_script_may_skip_its_finished_job_although_no_later_one_had_begun(jobs):
    """But only in a new directory, since in the old one it looks like a script whose first job has been edited."""
    kill_between_jobs(jobs, 'os.path.exists("ones.nc") or ones("ones.nc")')
    refused = blockwork("resume", jobs.folder / "job")
    assert refused.returncode == 2 and "now skips a finished job can do so there" in refused.stderr, refused.stderr
    again = start(jobs, "--dir another")
    assert (again.wait(), again.stdout) == (0, "began anew\n"), again.stderr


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
