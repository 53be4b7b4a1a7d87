"""Scripts that run several jobs, on one host, under Slurm and on nodes that are started by hand."""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

from harness import BLOCKWORK, blockwork, wait_until
from object_store import why_no_server
from test_slurm import SCRIPT, slurm, wait_for, wrap  # noqa: F401

# Each job needs the result of the one before. The fourth waits while there is a file named "shut", and
# the script waits before the third while there is one named "hold".
ANALYSIS = """
    import operator, os, pathlib, time
    import numpy as np, xarray as xr
    import blockwork as bw

    sst = xr.open_dataarray("sst.nc")
    mean = bw.reduce(sst, "mean", "time")
    anomaly = bw.map_overlap(np.subtract, sst, mean, depth=0, output="anomaly.zarr", self_contained=True)
    while os.path.exists("hold"):
        pathlib.Path(f"held-{os.getpid()}").touch()
        time.sleep(0.05)
    limit = bw.quantile(anomaly, 0.9)

    job = bw.Job.like(anomaly, blocks={"time": 6})
    job.self_contained()
    job.load(anomaly)
    with job.repeat_while(lambda now: os.path.exists("shut")):
        job.merge(lambda cells: 0, operator.add)
    warm = bw.Table("warm.csv", {"value": "f8"})
    job.write_table(warm, lambda cells: {"value": cells[cells > limit]})
    job.run()

    eddies = bw.census(synthetic=(2, 1, 128, 128))
    highest = bw.top(anomaly, warm.row_count + len(eddies))
    with open("told", "a") as told:
        print(len(highest) - len(eddies), limit, file=told)
    print("the end")
"""


def prepare(folder):
    sst = xr.DataArray(np.random.default_rng(0).normal(size=(12, 20, 30)), dims=("time", "lat", "lon"))
    sst.to_netcdf(folder / "sst.nc")
    (folder / "analysis.py").write_text("if True:" + ANALYSIS)
    return np.quantile(sst - sst.mean("time"), 0.9)


def check(folder, limit):
    """The end of the script has run once."""
    count, told = (folder / "told").read_text().split()
    assert int(count) == 720 and float(told) == pytest.approx(limit, 1e-12)


def test_one_dir_on_the_command_line_serves_every_job(jobs):
    limit = prepare(jobs.folder)
    job = jobs.spawn([sys.executable, "analysis.py", "--processes", "2", "--dir", "job"], jobs.folder / "job",
                     cwd=jobs.folder)
    assert job.wait() == 0, job.stderr
    check(jobs.folder, limit)
    assert json.loads(blockwork("status --json", jobs.folder / "job/job-6").stdout)["state"] == "done"


def submit_and_wait_for_the_fourth_job(slurm):  # noqa: F811
    (slurm.dir / "shut").touch()
    batch = slurm.submit(SCRIPT, Path(sys.executable), "analysis.py --commit 20")
    wait_until(lambda: (batch.dir / "job-4/job.json").exists() or batch.state() == "FAILED", "the fourth job")
    return batch, wait_for(batch, lambda status: status["committed_round"] and all(
        machine["alive"] for machine in status["machines"]) and len(status["machines"]) == 3)


def test_under_slurm_every_node_takes_part_and_the_later_jobs_do_without_a_dead_one(slurm):  # noqa: F811
    limit = prepare(slurm.dir)
    batch, status = submit_and_wait_for_the_fourth_job(slurm)
    victim = next(machine for machine in status["machines"] if machine["name"] == "m1")
    slurm.kill_node("n1", victim["pids"][0])
    shutil.rmtree(victim["store"])
    slurm.run("scontrol update nodename=n1 state=down reason=dead")
    wait_for(batch, lambda status: status["recoveries"] > 0)
    (slurm.dir / "shut").unlink()
    assert batch.wait() == "COMPLETED", batch.output("err")
    assert batch.output("out") == "the end\n"
    check(slurm.dir, limit)
    assert len(json.loads(blockwork("status --json", batch.dir).stdout)["machines"]) == 2


def test_slurms_warning_saves_a_job_whose_callbacks_run_programs(slurm):  # noqa: F811
    (slurm.dir / "programs.py").write_text("""
import subprocess
import blockwork as bw
def count(number):
    subprocess.run(["sleep", "0.02"], check=True)
    return number + 1
job = bw.Job(blocks=3)
job.load(lambda: 0, rereadable=True)
with job.repeat(10**6):
    job.each(count)
    job.merge(int, max)
job.run()
""")
    batch = slurm.submit(SCRIPT, Path(sys.executable), "programs.py --commit 100000000")
    seen = wait_for(batch, lambda status: status["round"] > 30)
    slurm.run("scancel --batch --signal TERM", batch.id)
    assert batch.wait() == "FAILED"
    told = re.search(r"with round (\d+) committed", batch.output("err"))
    assert told and int(told[1]) >= seen["round"], batch.output("err")
    assert not any("worker-lost" in log.read_text() for log in batch.dir.glob("logs/*.jsonl"))


def test_it_sends_no_sigterm_while_a_member_of_the_job_is_left(slurm):  # noqa: F811
    (slurm.dir / "slow.py").write_text("""
import subprocess, time
import blockwork as bw
witness = subprocess.Popen(["sleep", "1000"])
job = bw.Job(blocks=3)
job.load(lambda: 0, rereadable=True)
with job.repeat(10**6):
    job.each(lambda number: time.sleep(0.02))
    job.merge(int, max)
try:
    job.run()
finally:
    time.sleep(0.5)
    with open("witnesses", "a") as file:
        print(witness.poll(), file=file)
    witness.kill()
""")
    batch = slurm.submit("--nodes 1", SCRIPT, Path(sys.executable), "slow.py --commit 5")
    wait_for(batch, lambda status: status["round"] > 30)
    slurm.run("scancel --batch --signal TERM", batch.id)
    assert batch.wait() == "FAILED" and "committed; continue" in batch.output("err"), batch.output("err")
    assert (slurm.dir / "witnesses").read_text() == "None\n"


def test_under_slurm_each_job_has_a_ledger_of_its_own_in_an_object_store(slurm):  # noqa: F811
    if reason := why_no_server():
        pytest.skip(reason)
    slurm.start_object_store()
    limit = prepare(slurm.dir)
    (slurm.dir / "shut").touch()
    script = slurm.dir / "job.sbatch"
    script.write_text(SCRIPT.read_text().replace("slurm --", "slurm --ledger s3://bucket/ledgers --"))
    batch = slurm.submit(script, Path(sys.executable), "analysis.py --commit 20")
    wait_until(lambda: (batch.dir / "job-4/job.json").exists() or batch.state() == "FAILED", "the fourth job")
    wait_until(lambda: json.loads(slurm.run("blockwork status --json", batch.dir))["committed_round"], "a commit")
    slurm.run("scancel --batch --signal INT", batch.id)
    assert batch.wait() == "FAILED"
    (slurm.dir / "shut").unlink()

    elsewhere = slurm.submit("--wrap", Path(f"blockwork slurm --dir {batch.dir} -- {sys.executable} analysis.py"))
    assert elsewhere.wait() == "FAILED" and "is in s3://bucket/ledgers" in elsewhere.output("err")
    resumed = slurm.submit("--no-kill --wrap", Path(f"blockwork resume {batch.dir}"))
    assert resumed.wait() == "COMPLETED", resumed.output("err")
    check(slurm.dir, limit)
    assert json.loads(slurm.run("blockwork status --json", batch.dir))["state"] == "done"
    assert len(list(slurm.dir.glob("s3/buckets/bucket/ledgers/blockwork/*/record-00000001"))) == 6
    assert list(batch.dir.rglob("record-*")) == []


def test_a_script_keeps_the_ledgers_of_all_its_jobs_under_one_prefix(jobs, s3):
    limit = prepare(jobs.folder)
    options = "--machines 2 --processes 1 --dir job --ledger s3://bucket/ledgers".split()
    job = jobs.spawn([sys.executable, "analysis.py", *options], jobs.folder / "job", cwd=jobs.folder)
    assert job.wait() == 0, job.stderr
    check(jobs.folder, limit)
    assert sum(url.endswith("/record-00000001") for url in s3.list()) == 6


def test_a_resume_under_slurm_goes_straight_to_the_job_that_was_stopped(slurm):  # noqa: F811
    limit = prepare(slurm.dir)
    batch, _ = submit_and_wait_for_the_fourth_job(slurm)
    slurm.run("scancel --batch --signal INT", batch.id)
    assert batch.wait() == "FAILED" and f"blockwork resume {batch.dir}\n" in batch.output("err")
    (slurm.dir / "shut").unlink()
    written_at = (slurm.dir / "anomaly.zarr").stat().st_mtime_ns

    script = (slurm.dir / "analysis.py").read_text()
    (slurm.dir / "analysis.py").write_text(script.replace("0.9", "0.8"))
    refused = slurm.submit("--no-kill --wrap", Path(f"blockwork resume {batch.dir}"))
    assert refused.wait() == "FAILED" and "had another program" in refused.output("err")

    (slurm.dir / "analysis.py").write_text(script)
    resumed = slurm.submit("--no-kill --wrap", Path(f"blockwork resume {batch.dir}/job-4"))
    assert resumed.wait() == "COMPLETED", resumed.output("err")
    check(slurm.dir, limit)
    assert (slurm.dir / "anomaly.zarr").stat().st_mtime_ns == written_at


def wait_until_held(folder):
    """Between two jobs, the script runs on one machine. Returns its process."""
    held, = wait_until(lambda: list(folder.glob("held-*")), "the end of the second job")
    return int(held.name.removeprefix("held-"))


def test_under_slurm_another_node_goes_on_if_the_script_is_killed_between_jobs(slurm):  # noqa: F811
    limit = prepare(slurm.dir)
    (slurm.dir / "hold").touch()
    batch = slurm.submit(SCRIPT, Path(sys.executable), "analysis.py")
    os.kill(wait_until_held(slurm.dir), signal.SIGKILL)
    (slurm.dir / "hold").unlink()
    assert batch.wait() == "COMPLETED", batch.output("err")
    assert batch.output("out") == "the end\n"
    check(slurm.dir, limit)


def test_a_resume_under_slurm_between_jobs_leaves_their_outputs_alone(slurm):  # noqa: F811
    limit = prepare(slurm.dir)
    (slurm.dir / "hold").touch()
    batch = slurm.submit(SCRIPT, Path(sys.executable), "analysis.py")
    wait_until_held(slurm.dir)
    slurm.run("scancel", batch.id)
    assert batch.wait() == "CANCELLED"
    written_at = (slurm.dir / "anomaly.zarr").stat().st_mtime_ns
    (slurm.dir / "hold").unlink()
    resumed = slurm.submit("--no-kill --wrap", Path(f"blockwork resume {batch.dir}"))
    assert resumed.wait() == "COMPLETED", resumed.output("err")
    check(slurm.dir, limit)
    assert (slurm.dir / "anomaly.zarr").stat().st_mtime_ns == written_at


def start_nodes(jobs, names):
    folder = jobs.folder
    assert (folder / "secret").exists() or blockwork("secret", folder / "secret").returncode == 0
    return [jobs.spawn([BLOCKWORK, "node", "--name", name, "--listen", "127.0.0.1", "--machines", str(len(names)),
                        "--processes", "1", "--store", folder / name, "--secret", folder / "secret", "--ledger",
                        folder / "ledger", "--jobs-dir", folder / "jobs", "--", sys.executable, "analysis.py"],
                       folder / name, cwd=folder) for name in names]


def test_nodes_that_are_started_by_hand_share_a_directory_for_their_jobs(jobs):
    limit = prepare(jobs.folder)
    nodes = start_nodes(jobs, "abc")
    assert [node.wait() for node in nodes] == [0, 0, 0], [node.stderr for node in nodes]
    check(jobs.folder, limit)
    assert len(json.loads(blockwork("status --json", jobs.folder / "a").stdout)["machines"]) == 3


def test_the_last_survivor_says_in_its_next_job_that_it_is_not_saving(jobs):
    (jobs.folder / "analysis.py").write_text("""
import os, pathlib, time, blockwork as bw
for gate in "first", "second":
    job = bw.Job(blocks=2)
    job.load(lambda: 0, rereadable=True)
    with job.repeat_while(lambda now: not os.path.exists(gate)):
        job.each(lambda number: time.sleep(0.02))
        job.merge(lambda number: 1, max)
    job.run(commit=5)
""")
    survivor, other = start_nodes(jobs, "ab")
    survivor.wait_for(lambda status: status["committed_round"])
    other.kill()
    survivor.wait_for(lambda status: not status["saving"])
    (jobs.folder / "first").touch()

    def status_of_second_job():
        status = json.loads(blockwork("status --json", jobs.folder / "a/job-2").stdout or "{}")
        return status.get("round", 0) > 10 and status

    status = wait_until(status_of_second_job, "some rounds of the second job")
    assert not status["saving"] and status["commits"] == 0 and status["unsaved_rounds"] == status["round"]
    (jobs.folder / "second").touch()
    assert survivor.wait() == 0, survivor.stderr


@pytest.mark.long
@pytest.mark.parametrize("finish_fails", [False, True])
def test_a_holder_that_wakes_after_its_result_was_given_up_goes_on_with_the_published_one(jobs, finish_fails):
    (jobs.folder / "analysis.py").write_text(f"""
import os, pathlib, signal, time, blockwork as bw
def stall_once(result):
    if not os.path.exists("stalled"):
        pathlib.Path("stalled").touch()
        os.kill(os.getpid(), signal.SIGSTOP)
        assert not {finish_fails}
job = bw.Job(blocks=2)
job.self_contained()
job.load(lambda: 0)
with job.repeat_while(lambda now: not os.path.exists("open")):
    job.each(lambda number: time.sleep(0.02) or number)
    job.merge(lambda number: 1, max)
dice = job.merge(lambda number: int.from_bytes(os.urandom(7)), max)
print(job.run(stall_once, commit=5).get(dice), flush=True)
while not os.path.exists("go"):
    time.sleep(0.02)
job = bw.Job(blocks=2)
job.self_contained()
job.load(lambda: 0, rereadable=True)
job.run()
while not os.path.exists("end"):
    time.sleep(0.02)
""")
    holder, other = start_nodes(jobs, "ab")
    holder.wait_for(lambda status: status["committed_round"])
    other.kill()
    holder.wait_for(lambda status: status["recoveries"] > 0)
    (jobs.folder / "open").touch()
    wait_until((jobs.folder / "stalled").exists, "the holder to stall")
    os.killpg(holder.process.pid, signal.SIGSTOP)
    unaware = jobs.spawn([BLOCKWORK, "resume", other.dir], other.dir)
    assert (unaware.wait(), unaware.stdout) == (1, "") and "fell silent in `finish`" in unaware.stderr
    other = jobs.spawn([BLOCKWORK, "resume", other.dir, "--stopped", "a"], other.dir)
    published = wait_until(lambda: other.stdout, "the result to be computed again")
    os.killpg(holder.process.pid, signal.SIGCONT)
    if not finish_fails:
        assert holder.wait() == 1 and "withdrawn" in holder.stderr
        holder = jobs.spawn([BLOCKWORK, "resume", holder.dir], holder.dir)
    (jobs.folder / "go").touch()
    assert wait_until(lambda: holder.stdout, "the holder to go on") == published
    (jobs.folder / "end").touch()
    assert [holder.wait(), other.wait()] == [0, 0], holder.stderr + other.stderr
    assert holder.stdout == other.stdout == published


@pytest.mark.long
def test_a_result_that_its_only_holder_has_published_but_not_confirmed_is_gone_on_from(jobs):
    (jobs.folder / "analysis.py").write_text("""
import os, time, blockwork as bw
job = bw.Job(blocks=2)
job.self_contained()
job.load(lambda: 0)
with job.repeat_while(lambda now: not os.path.exists("open")):
    job.each(lambda number: time.sleep(0.02) or number)
    job.merge(lambda number: 1, max)
dice = job.merge(lambda number: int.from_bytes(os.urandom(7)), max)
print(job.run(commit=5).get(dice), flush=True)
while not os.path.exists("end"):
    time.sleep(0.02)
""")
    holder, other = start_nodes(jobs, "ab")
    holder.wait_for(lambda status: status["committed_round"])
    other.kill()
    holder.wait_for(lambda status: status["recoveries"] > 0)
    (jobs.folder / "open").touch()
    published = wait_until(lambda: holder.stdout, "the result")
    epoch = (holder.dir / "last-delivery").read_text().split()[1]
    holder.kill()
    [result] = jobs.folder.glob("jobs/job-sequence/*/1/result")
    result.rename(result.with_suffix(f".draft-{epoch}"))  # as if it had died a moment sooner
    (jobs.folder / "end").touch()
    other = jobs.spawn([BLOCKWORK, "resume", other.dir], other.dir)
    assert other.wait() == 0 and other.stdout == published, other.stderr


@pytest.mark.long
def test_nor_is_one_waited_for_in_silence_whose_holders_have_left_no_draft(jobs):
    (jobs.folder / "analysis.py").write_text("""
import os, signal, blockwork as bw
def die_with_the_result(result):  # it is published by then, and not yet saved
    if not os.path.exists("spare"):
        os.killpg(0, signal.SIGKILL)
def run(job, options, finish, plain=bw.Job._run_here):
    return plain(job, options, lambda result: die_with_the_result(result) or finish(result))
bw.Job._run_here = run
bw.census(synthetic=(2, 1, 64, 64), output="eddies.csv")
""")
    nodes = start_nodes(jobs, "abc")
    wait_until(lambda: sum(node.process.poll() is not None for node in nodes) >= 2, "both holders to die")
    other = min(nodes, key=lambda node: node.process.poll() is not None)
    wait_until(lambda: (jobs.folder / "eddies.csv").exists(), "the third to see the job published")
    notice = "are gone; running the job again"
    deadline = time.monotonic() + 30  # a hang has no event; in other cases, a lost holder is named after 20 s
    wait_until(lambda: notice in other.stderr or time.monotonic() > deadline, "the third to speak")
    assert notice in other.stderr, f"it is silent after: {other.stderr}"
    (jobs.folder / "spare").touch()
    holder = next(node for node in nodes if node is not other)
    holder = jobs.spawn([BLOCKWORK, "resume", holder.dir], holder.dir)
    assert [holder.wait(), other.wait()] == [0, 0], holder.stderr + other.stderr


@pytest.mark.long
def test_a_census_whose_writer_stalls_just_after_it_has_published_fails_no_script(jobs):
    (jobs.folder / "analysis.py").write_text("""
import fcntl, os, threading, time, blockwork as bw
def drain_once_another_has_published():
    while len([name for name in os.listdir() if name.startswith("inode-")]) < 2:
        if os.path.exists("eddies.csv"):
            open(f"inode-{os.stat('eddies.csv').st_ino}", "w").close()
        time.sleep(0.02)
    while os.read(ours, 1 << 20):
        pass
(ours, theirs), stdout = os.pipe(), os.dup(1)
os.write(theirs, bytes(fcntl.fcntl(theirs, fcntl.F_GETPIPE_SZ)))  # so it stalls as it prints its outcome
os.dup2(theirs, 1)
threading.Thread(target=drain_once_another_has_published, daemon=True).start()
os.write(stdout, b"%d" % len(bw.census(synthetic=(2, 1, 64, 64), output="eddies.csv", json=True)))
""")
    nodes = start_nodes(jobs, "ab")
    assert [node.wait() for node in nodes] == [0, 0], [node.stderr for node in nodes]
    assert int(nodes[0].stdout + nodes[1].stdout) == len((jobs.folder / "eddies.csv").read_text().splitlines()) - 1


def test_all_machines_go_on_after_a_census_that_has_needed_its_second_plan(jobs):
    assert blockwork("synth 80,1,32,32 -o", jobs.folder / "all.nc").returncode == 0
    sea, hours = xr.load_dataset(jobs.folder / "all.nc"), [24. * day + (day == 29) for day in range(80)]
    sea["time"] = "time", hours, {"units": "hours since 2020-01-01"}
    for day in range(80):
        sea.isel(time=[day]).to_netcdf(jobs.folder / f"{day:02}.nc")
    (jobs.folder / "analysis.py").write_text("""
import blockwork as bw
print(len({len(bw.census(files, min_cells=1)) for files in ("??.nc", "all.nc")}))
""")
    nodes = start_nodes(jobs, "ab")
    assert [node.wait() for node in nodes] == [0, 0] and nodes[0].stdout + nodes[1].stdout == "1\n"
    assert [node.stderr.count("cells on a rectilinear grid") for node in nodes] == [3, 3]


@pytest.mark.parametrize("rereadable", [True, False])
def test_after_a_death_between_two_jobs_only_one_off_input_waits_for_a_store(jobs, rereadable):
    (jobs.folder / "analysis.py").write_text(f"rereadable = {rereadable}" + """
import os, pathlib, time, blockwork as bw
for number in range(2):
    job = bw.Job(blocks=2)
    job.name(number)
    job.load(lambda: 1, rereadable=rereadable)
    total = job.merge(int, lambda a, b: a + b)
    total = job.run().get(total)
    while not os.path.exists("go"):
        pathlib.Path(f"between-{os.getpid()}").touch()
        time.sleep(0.02)
print(total)
""")
    nodes = start_nodes(jobs, "ab")
    pid = int(wait_until(lambda: next(jobs.folder.glob("between-*"), None), "the first job").name.split("-")[1])
    victim, survivor = sorted(nodes, key=lambda node: pid in node.processes())
    victim.kill()
    (jobs.folder / "go").touch()
    if not rereadable:
        wait_until(lambda: "not re-readable" in survivor.stderr, "the second job to pause")
        victim = jobs.spawn([BLOCKWORK, "resume", "--unchanged", victim.dir], victim.dir)
        assert victim.wait() == 0, victim.stderr
    assert survivor.wait() == 0 and survivor.stdout + victim.stdout == "2\n", survivor.stderr


def test_a_script_that_kills_its_machine_is_not_tried_on_every_one(jobs):
    (jobs.folder / "analysis.py").write_text(
        "import os, numpy, blockwork\nblockwork.top(numpy.ones(2), 1)\nos.kill(os.getpid(), 9)")
    assert sorted(node.wait() for node in start_nodes(jobs, "abcde")) == [-9, -9, -9, 1, 1]


def test_a_pause_of_all_machines_between_jobs_is_not_taken_for_the_leaders_death(jobs):
    (jobs.folder / "analysis.py").write_text("""
import os, pathlib, time, numpy, blockwork
blockwork.top(numpy.ones(2), 1)
pathlib.Path(f"held-{os.getpid()}").touch()
while not os.path.exists("go"):
    time.sleep(0.05)
""")
    nodes = start_nodes(jobs, "abc")
    leader = wait_until_held(jobs.folder)
    followers = [node.process.pid for node in nodes if node.process.pid != leader]
    assert len(followers) == 2
    time.sleep(1)  # for them to see its claim, without which the pause would show nothing
    for pid in *followers, leader:
        os.kill(pid, signal.SIGSTOP)
    time.sleep(11)  # longer than the leader's lease
    for pid in *followers, leader:
        os.kill(pid, signal.SIGCONT)
        time.sleep(0.2)
    (jobs.folder / "go").touch()
    assert [node.wait() for node in nodes] == [0, 0, 0], [node.stderr for node in nodes]
    assert not any("goes on here" in node.stderr for node in nodes), [node.stderr for node in nodes]


# Each job waits for the file that it is named after. The second reads what the first has written.
TWO_JOBS = """
import os, pathlib, time, numpy as np, xarray as xr, blockwork as bw

def hold(job, until):
    def is_held(now):
        pathlib.Path(until + "-awaited").touch()
        time.sleep(0.05)
        return not os.path.exists(until)

    with job.repeat_while(is_held):
        job.merge(lambda cells: 1, max)

job = bw.Job({"x": 4000}, blocks=8)
job.self_contained()
job.load(lambda block: np.ones(block.shape), rereadable=True)
hold(job, "first")
job.write_field("ones.nc", ones=lambda cells: cells)
job.run()

job = bw.Job({"x": 4000}, blocks=8)
job.self_contained()
job.load(xr.open_dataset("ones.nc").ones)
hold(job, "second")
total = job.merge(np.sum, np.add)
print(job.run().get(total), file=open("told", "a"), flush=True)
"""


def test_a_writer_that_wakes_during_the_next_job_does_not_publish_again(jobs):
    folder = jobs.folder
    (folder / "analysis.py").write_text(TWO_JOBS)
    nodes = dict(zip("abc", start_nodes(jobs, "abc")))
    wait_until((folder / "first-awaited").exists, "the first job")
    writer = wait_until(lambda: next((name for name in nodes if any(
        '"output-writer"' in log.read_text() for log in (folder / name).glob(f"logs/{name}.jsonl"))), None), "a writer")
    os.kill(nodes[writer].process.pid, signal.SIGSTOP)
    (folder / "first").touch()
    wait_until((folder / "second-awaited").exists, "the second job")
    published = (folder / "ones.nc").stat()
    os.kill(nodes[writer].process.pid, signal.SIGCONT)
    wait_until((folder / writer / "job-2").exists, "the stalled writer to leave the first job")
    assert (folder / "ones.nc").stat().st_ino == published.st_ino
    (folder / "second").touch()
    assert [node.wait() for node in nodes.values()] == [0, 0, 0], [node.stderr for node in nodes.values()]
    assert (folder / "told").read_text() == "4000.0\n"


def test_a_resumed_script_can_read_what_its_first_job_wrote(jobs):
    """The first job's file must not be written again, or the second would find its input changed."""
    folder = jobs.folder
    (folder / "analysis.py").write_text(TWO_JOBS)
    (folder / "first").touch()
    job = jobs.spawn([sys.executable, "analysis.py", "--processes", "1", "--dir", "job"], folder / "job", cwd=folder)
    wait_until((folder / "second-awaited").exists, "the second job")
    job.kill()
    (folder / "second").touch()
    resumed = blockwork("resume", folder / "job")
    assert resumed.returncode == 0, resumed.stderr
    assert (folder / "told").read_text() == "4000.0\n"


# The script's field depends on a settings file. While there is a file named "stop", it dies after its first job.
CHANGING = """
import os, numpy as np, xarray as xr, blockwork as bw
n, by = int(open("settings").read()), None
field, lazy = xr.open_dataarray("sst.nc"), xr.open_dataarray("sst.nc", chunks=2)
{change}
bw.reduce(field, "sum", "x", by=by)
if os.path.exists("stop"):
    os.kill(os.getpid(), 9)
bw.top(field, 1)
"""


@pytest.mark.parametrize("change", [
    "by = xr.DataArray(np.arange(4) < n, dims='x', name='group')",
    "field = field[n:n + 2]",
    "field = field[[3, n, 0]]",
    "field = bw.open('sst.nc', 'sst')[n:n + 2]",
    "field.load().values *= n",
    "field = lazy * n",
    "field = lazy * np.full(4, n)",
    "field = (lazy * n).rolling(x=2).mean()",
    "field = lazy.rolling(x=2).mean()[n:n + 2]",
    "field = lazy.astype(['', 'i1', 'f4'][n])",
    "mask = xr.open_dataarray(f'mask{n}.nc')\n"
    "bw.map_overlap(lambda cells: cells + float(mask[0]), field, depth=0, output='a.nc', name='a')",
    "mask, job = bw.open(f'mask{n}.nc', 'mask'), bw.Job(blocks=1)\njob.name('a')\n"
    "job.load(lambda: mask.values)\njob.run()",
    "field = xr.open_dataarray(f'mask{n}.nc', chunks=2, inline_array=True)",
    "bw.map_overlap(lambda cells: cells > n, field, depth=0, output='warm.nc', name='a')",
])
def test_a_resume_is_refused_only_if_a_field_has_changed(jobs, change):
    folder = jobs.folder
    xr.DataArray([1., 2., 3., 4.], dims="x", name="sst").to_netcdf(folder / "sst.nc")
    for n in 1, 2:
        xr.DataArray([n] * 4, dims="x", name="mask").to_netcdf(folder / f"mask{n}.nc")
    (folder / "analysis.py").write_text(CHANGING.format(change=change))
    (folder / "settings").write_text("1")
    (folder / "stop").touch()
    job = jobs.spawn([sys.executable, "analysis.py", "--processes", "1", "--dir", "job"], folder / "job", cwd=folder)
    assert job.wait() == -9, job.stderr
    (folder / "stop").unlink()

    (folder / "settings").write_text("2")
    refused = blockwork("resume", folder / "job")
    assert refused.returncode != 0 and "another program, plan, arguments, input" in refused.stderr
    assert "leave_out_of_fingerprint" in refused.stderr
    (folder / "settings").write_text("1")
    resumed = blockwork("resume", folder / "job", *["--unchanged"] * ("lambda" in change))  # the others are closed
    assert resumed.returncode == 0, resumed.stderr


def test_a_resumed_call_does_not_take_a_later_calls_output_for_its_own(jobs):
    (jobs.folder / "analysis.py").write_text("""if True:
        import numpy as np, xarray as xr, blockwork as bw
        for k in 1., 2.:
            cells = xr.DataArray(np.full((4, 8), k), dims=("time", "x"))
            assert bw.reduce(cells, "max", "time", output="scratch.nc").mean() == k, "a wrong answer"
        """)
    assert [node.wait() for node in start_nodes(jobs, "ab")] == [0, 0]
    for node in start_nodes(jobs, "ab"):
        assert node.wait() == 1 and "is no longer what this call wrote" in node.stderr


def test_a_finished_jobs_result_is_not_taken_if_a_file_that_it_read_has_changed(jobs, monkeypatch):
    (jobs.folder / "analysis.py").write_text("""if True:
        import os, blockwork as bw
        job = bw.Job(blocks=4)
        job.name("first")
        job.load(lambda: int(open("gain").read()))
        gain = job.merge(int, max)
        print(job.run().get(gain))
        job = bw.Job(blocks=4)
        job.name("second")
        job.load(lambda: 0)
        job.run()
        """)
    (jobs.folder / "gain").write_text("1")
    assert [node.wait() for node in start_nodes(jobs, "ab")] == [0, 0]
    (jobs.folder / "gain").write_text("2")
    for node in start_nodes(jobs, "ab"):
        assert node.wait() == 2 and "a new launch cannot tell" in node.stderr
    monkeypatch.setenv("BLOCKWORK_UNCHANGED", "1")
    assert [node.wait() for node in start_nodes(jobs, "ab")] == [0, 0]


@pytest.mark.parametrize("value", ["0", ""])
def test_only_a_1_in_the_variable_says_that_nothing_has_changed(jobs, monkeypatch, value):
    (jobs.folder / "analysis.py").write_text("""if True:
        import blockwork as bw
        job = bw.Job(blocks=4)
        job.name("gain")
        job.load(lambda: int(open("gain").read()))
        job.run()
        """)
    (jobs.folder / "gain").write_text("1")
    assert [node.wait() for node in start_nodes(jobs, "a")] == [0]
    (jobs.folder / "gain").write_text("22")
    monkeypatch.setenv("BLOCKWORK_UNCHANGED", value)
    node, = start_nodes(jobs, "a")
    assert node.wait() == 2 and "a new launch cannot tell" in node.stderr


ONE_PATH = """
import os, numpy as np, xarray as xr, blockwork as bw
for k, path in (1., "scratch.nc"), (2., "here/scratch.nc"):
    def finish(result):  # between the rename and anything that could record it
        if k == 2 and os.path.exists("die"):
            os.kill(os.getpid(), 9)

    job = bw.Job({"x": 8}, blocks=2)
    job.self_contained()
    job.load(lambda block: np.full(block.shape, k))
    job.write_field(path, k=lambda cells: cells)
    job.run(finish)
    assert xr.load_dataset("scratch.nc").k.mean() == k, "a wrong answer"
"""

ONE_CENSUS = """
import xarray as xr, blockwork as bw
for seed in 1, 2:
    bw.census(synthetic=(1, 1, 64, 64), seed=seed, map=f"{seed}.png", labels="scratch.nc", output=f"{seed}.csv")
    assert f"--seed={seed}" in str(xr.load_dataset("scratch.nc").attrs), "a wrong answer"
"""


@pytest.mark.parametrize("script", [ONE_PATH, ONE_CENSUS], ids=["job", "census"])
def test_a_resumed_script_does_not_open_a_later_jobs_output(jobs, script):
    (jobs.folder / "here").symlink_to(".")
    (jobs.folder / "analysis.py").write_text(script)
    assert [node.wait() for node in start_nodes(jobs, "ab")] == [0, 0]
    for node in start_nodes(jobs, "ab"):
        assert node.wait() == 1 and "scratch.nc is no longer what this call wrote" in node.stderr


@pytest.mark.parametrize("script, status", [(ONE_PATH, 0), (ONE_PATH, -9)], ids=["job", "death"])
def test_nor_does_it_write_over_it_on_one_machine(jobs, script, status):
    folder = jobs.folder
    (folder / "here").symlink_to(".")
    (folder / "analysis.py").write_text(script)
    (folder / ("die" if status else "live")).touch()
    job = jobs.spawn([sys.executable, "analysis.py", "--processes", "1", "--dir", "job"], folder / "job", cwd=folder)
    assert job.wait() == status, job.stderr
    (folder / "die").unlink(missing_ok=True)
    written_at = (folder / "scratch.nc").stat().st_mtime_ns
    refused = blockwork("resume", folder / "job")
    assert refused.returncode == 1 and "--from-start" in refused.stderr
    assert (folder / "scratch.nc").stat().st_mtime_ns == written_at
    again = blockwork("resume --from-start", folder / "job")
    assert again.returncode == 0, again.stderr


def test_a_resume_that_dies_as_it_writes_a_deleted_output_again_can_be_resumed(jobs):
    folder = jobs.folder
    (folder / "analysis.py").write_text(ONE_PATH.replace('(1., "scratch.nc"), (2., "here/scratch.nc")',
                                                         '[(2., "scratch.nc")]'))
    job = jobs.spawn([sys.executable, "analysis.py", "--processes", "1", "--dir", "job"], folder / "job", cwd=folder)
    assert job.wait() == 0, job.stderr
    (folder / "scratch.nc").rename(folder / "die")
    assert blockwork("resume", folder / "job").returncode == -9 and (folder / "scratch.nc").exists()
    (folder / "die").unlink()
    resumed = blockwork("resume", folder / "job")
    assert resumed.returncode == 0, resumed.stderr


def test_a_resume_that_died_before_does_not_let_the_next_write_over_a_later_job(jobs):
    folder = jobs.folder
    (folder / "here").symlink_to(".")
    (folder / "analysis.py").write_text(ONE_PATH.replace("k == 2 and ", ""))
    job = jobs.spawn([sys.executable, "analysis.py", "--processes", "1", "--dir", "job"], folder / "job", cwd=folder)
    assert job.wait() == 0, job.stderr
    (folder / "scratch.nc").rename(folder / "die")
    assert blockwork("resume", folder / "job").returncode == -9
    (folder / "die").rename(folder / "scratch.nc")
    assert "is no longer what this call wrote" in blockwork("resume", folder / "job").stderr
    assert xr.load_dataset(folder / "scratch.nc").k.mean() == 2


def test_a_stop_between_two_jobs_under_slurm_names_the_resume(slurm):  # noqa: F811
    prepare(slurm.dir)
    (slurm.dir / "hold").touch()
    batch = slurm.submit(SCRIPT, Path(sys.executable), "analysis.py")
    wait_until_held(slurm.dir)
    slurm.run("scancel --batch --signal TERM", batch.id)
    assert batch.wait() == "FAILED" and f"blockwork resume {batch.dir}\n" in batch.output("err")


def test_another_machine_goes_on_if_the_first_dies_while_it_reads_the_catalog(jobs):
    (jobs.folder / "analysis.py").write_text("""if True:
        import os, pandas, blockwork as bw

        def read_csv(*arguments, read=pandas.read_csv, **options):
            if not os.path.exists("died"):
                open("died", "w").close()
                os.kill(os.getpid(), 9)
            return read(*arguments, **options)

        pandas.read_csv = read_csv
        print(len(bw.census(synthetic=(2, 1, 128, 128), output="eddies.csv")) > 0)
        """)
    nodes = start_nodes(jobs, "abc")
    assert sorted(node.wait() for node in nodes) == [-9, 0, 0]
    assert "".join(node.stdout for node in nodes) == "True\n"


# While there is a file named "shut", the second job goes round.
TWO_ANSWERS = """
import os, time, blockwork as bw
for n in 1, 2:
    job = bw.Job(cells=6, blocks=6)
    job.self_contained()
    job.load(lambda block: 0)
    with job.repeat_while(lambda now: n == 2 and os.path.exists("shut")):
        job.merge(lambda state: time.sleep(0.01) or 1, max)
    job.run(lambda result: print("answer", n))
"""


def stop_in_the_second_job(slurm, *command):  # noqa: F811
    (slurm.dir / "shut").touch()
    batch = wrap(slurm, "exec blockwork slurm", *command, "--commit 5")
    wait_until(lambda: (batch.dir / "job-2/job.json").exists() or batch.state() == "FAILED", "the second job")
    wait_for(batch, lambda status: status["committed_round"])
    slurm.run("scancel --batch --signal TERM", batch.id)
    assert batch.wait() == "FAILED"
    (slurm.dir / "shut").unlink()
    return batch


def test_a_resume_under_slurm_prints_what_finish_printed_for_earlier_jobs(slurm):  # noqa: F811
    (slurm.dir / "analysis.py").write_text(TWO_ANSWERS)
    first = stop_in_the_second_job(slurm, "--", Path(sys.executable), "analysis.py")
    resumed = wrap(slurm, "blockwork resume", first.dir)
    assert resumed.wait() == "COMPLETED" and resumed.output("out") == "answer 1\nanswer 2\n"


def test_a_from_start_under_slurm_that_is_refused_deletes_nothing(slurm):  # noqa: F811
    (slurm.dir / "analysis.py").write_text(TWO_ANSWERS)
    store = f"--store {slurm.dir}/local --"
    earlier = wrap(slurm, "blockwork slurm", store, "blockwork drill")
    assert earlier.wait() == "COMPLETED"
    shutil.rmtree(slurm.dir / "local")
    stop_in_the_second_job(slurm, store, Path(sys.executable), "analysis.py")
    refused = wrap(slurm, "blockwork resume --from-start", earlier.dir)
    assert refused.wait() == "FAILED" and "holds another job" in refused.output("err")
    assert len(list(slurm.dir.glob("local/*/job-2/job.json"))) == 3
    assert json.loads(blockwork("status --json", earlier.dir).stdout)["state"] == "done"


def test_under_slurm_a_node_that_comes_after_the_end_does_not_run_it_again(slurm):  # noqa: F811
    """The first node's shell keeps its step alive until the others have had their turn."""
    (slurm.dir / "analysis.py").write_text(TWO_ANSWERS + """
while os.path.exists("hold"):
    open(f"held-{os.getpid()}", "w").close()
    time.sleep(0.05)
print("the end", file=open("told", "a"), flush=True)
""")
    (slurm.dir / "program").write_text(f"""
        [ -e late ] || exec {sys.executable} analysis.py
        [ $SLURMD_NODENAME = n0 ] || until [ -e left-n0 ]; do sleep 0.1; done
        {sys.executable} analysis.py; touch left-$SLURMD_NODENAME
        until [ -e left-n1 -a -e left-n2 ]; do sleep 0.1; done""")
    (slurm.dir / "hold").touch()
    first = wrap(slurm, "exec blockwork slurm -- sh program")
    wait_until_held(slurm.dir)
    slurm.run("scancel --batch --signal TERM", first.id)
    assert first.wait() == "FAILED"
    (slurm.dir / "hold").rename(slurm.dir / "late")
    assert wrap(slurm, "blockwork resume", first.dir).wait() == "COMPLETED"
    assert (slurm.dir / "told").read_text() == "the end\n"


def test_a_script_may_remove_its_jobs_directories_before_it_ends(script, tmp_path):
    path = script("""
        import os, shutil
        import blockwork as bw, numpy as np

        os.mkdir("scratch")
        os.chdir("scratch")
        for number in range(2):
            job = bw.Job(cells=1, blocks=1)
            job.load(lambda: np.zeros(1))
            job.write_field(f"{number}.nc", cells=lambda cells: cells)
            job.run(processes=1)
        shutil.rmtree(os.getcwd())
    """)
    checked_heap = {"LD_PRELOAD": "libc_malloc_debug.so.0", "MALLOC_CHECK_": "3"}
    assert subprocess.run([sys.executable, path], cwd=tmp_path, env=os.environ | checked_heap).returncode == 0


def test_a_job_that_one_survivor_begins_still_stamps_files_by_their_contents(jobs):
    """The others may return with stamps of their own copies, and would take the input for changed."""
    (jobs.folder / "input").write_text("cells")
    shutil.copy2(jobs.folder / "input", jobs.folder / "copy")
    (jobs.folder / "analysis.py").write_text("""if True:
        import os, time, blockwork as bw

        job = bw.Job(blocks=2)
        job.load(lambda: 0, rereadable=True)
        with job.repeat_while(lambda now: not os.path.exists("go")):
            job.merge(lambda state: time.sleep(0.01) or 1, max)
        job.run()

        job = bw.Job(blocks=1)
        job.load(lambda: bw._engine.stamps_of(["input"]) == bw._engine.stamps_of(["copy"]), rereadable=True)
        are_alike = job.merge(bool, min)
        print(job.run().get(are_alike))
        """)
    victim, survivor = start_nodes(jobs, "ab")
    survivor.wait_for(lambda status: sum(machine["alive"] for machine in status["machines"]) == 2)
    victim.kill()
    survivor.wait_for(lambda status: sum(machine["alive"] for machine in status["machines"]) == 1)
    (jobs.folder / "go").touch()
    assert survivor.wait() == 0 and survivor.stdout == "True\n", survivor.stderr


# Each machine has read one file and one variable. The first launch ends badly, and so keeps its result.
SHARES_AND_GAINS = """
import os, pathlib, sys
import blockwork as bw

job = bw.Job(cells=3, blocks=3)
job.name("shares")
job.load(lambda block: int(pathlib.Path(f"shares/{block.id}").read_text()) * int(os.getenv(f"GAIN_{block.id}", 1)))
total = job.merge(int, lambda a, b: a + b)
print(job.run().get(total))
sys.exit(not os.path.exists("resumed"))
"""


@pytest.mark.parametrize("change", [
    "rm shares/1", "mv shares old && mv corrected shares",
    """echo '[ $SLURMD_NODENAME != n1 ] || export GAIN_1=2' >env""",
    """echo 2 >shares/1; echo '[ $SLURMD_NODENAME != n1 ] || exit 1' >env"""],
    ids=["removed", "swapped", "a variable on one node", "one node is absent"])
def test_under_slurm_a_finished_job_is_refused_until_it_is_vouched_for(slurm, change):  # noqa: F811
    (slurm.dir / "script.py").write_text(SHARES_AND_GAINS)
    for folder, share in ("shares", "1"), ("corrected", "2"):
        (slurm.dir / folder).mkdir()
        for block in "012":
            (slurm.dir / folder / block).write_text(share if block == "1" else "1")
    (slurm.dir / "driver.sh").write_text('[ ! -e env ] || . ./env\nexec "$@"\n')
    first = slurm.submit(SCRIPT, "sh driver.sh", sys.executable, "script.py")
    assert first.wait() == "FAILED" and first.output("out") == "3\n", first.output("err")
    subprocess.run(f"touch resumed; {change}", shell=True, cwd=slurm.dir, check=True)
    resumed = wrap(slurm, "exec blockwork resume", first.dir)
    assert (resumed.wait(), resumed.output("out")) == ("FAILED", ""), resumed.output("err")
    assert "a new launch cannot tell" in resumed.output("err")
    vouched = wrap(slurm, "exec blockwork resume --unchanged", first.dir)
    assert (vouched.wait(), vouched.output("out")) == ("COMPLETED", "3\n"), vouched.output("err")


def test_a_requeue_starts_a_job_without_a_name_again(slurm):  # noqa: F811
    """It is self-contained, but the program skips the job that it has finished."""
    call = "blockwork slurm --dir job --", BLOCKWORK.parent / "sweep_job", "unmade;"
    batch = wrap(slurm, "export BLOCKWORK_SAME_JOBS=1; touch gate;", *call, "rm gain-2 gain-3; SLURM_RESTART_COUNT=1",
                 *call, "cat gain-*")
    assert (batch.wait(), batch.output("out")) == ("COMPLETED", "123"), batch.output("err")
    assert re.search("starts again in a new directory.*/job --same-jobs", batch.output("err"))


def test_a_requeue_does_not_vouch_for_later_changes(slurm):  # noqa: F811
    """The variable is all that tells a requeue."""
    (slurm.dir / "gain.py").write_text("""
import pathlib
import blockwork as bw
job = bw.Job(blocks=3)
job.name("gain")
job.load(lambda: pathlib.Path("remark").read_text() and int(pathlib.Path("gain").read_text()), rereadable=True)
total = job.merge(int, max)
print(job.run().get(total))
""")
    batch = wrap(slurm, "echo a >remark; echo 1 >gain; blockwork slurm --dir job --", Path(sys.executable), "gain.py;",
                 "echo bb >remark; blockwork resume --unchanged job;",
                 "echo 333 >gain; SLURM_RESTART_COUNT=1 blockwork resume --unchanged job; echo status $?")
    assert batch.wait() == "COMPLETED"
    assert batch.output("out") == "1\n1\n333\nstatus 0\n", batch.output("err")


def run_two_jobs_around(jobs, code):
    """On two machines. `is_first` tells the code whether it runs on the one that goes ahead."""
    (jobs.folder / "slow.py").write_text(f"""
import os, time
import blockwork as bw
def run():
    job = bw.Job(blocks=2)
    job.load(lambda: 1, rereadable=True)
    total = job.merge(int, max)
    job.run().get(total)
run()
is_first = os.system("mkdir first 2> /dev/null") == 0
{code}
run()
open("ended", "w").close()
""")
    assert blockwork("secret", jobs.folder / "secret").returncode == 0
    options = "--listen 127.0.0.1 --machines 2 --processes 1 --secret secret --ledger ledger --jobs-dir jobs --"
    nodes = [jobs.spawn([BLOCKWORK, "node", "--name", name, "--store", name, *options.split(), sys.executable,
                         "slow.py"], jobs.folder / name) for name in "ab"]
    assert [node.wait() for node in nodes] == [0, 0]
    return nodes


@pytest.mark.long
def test_every_machine_takes_part_in_a_job_that_follows_slow_code(jobs):
    """The follower comes later than a coordinator waits, which is 10 s."""
    nodes = run_two_jobs_around(jobs, "time.sleep(6 if is_first else 13)")
    assert not any("only one copy" in node.stderr for node in nodes)


@pytest.mark.long
def test_a_follower_that_waits_for_the_next_job_to_end_does_not_hang_it(jobs):
    nodes = run_two_jobs_around(jobs, """
time.sleep(5.5 if is_first else 0)
while not is_first and not os.path.exists("ended"):
    time.sleep(0.05)""")
    assert any("only one copy" in node.stderr for node in nodes)
