"""On separate machines, each of these once gave an old or a mixed answer after a change that only one machine had read.

Every machine must now refuse the job, or else the output must be that of the new values.
"""

import os
import re
import shutil
import sys

import numpy as np
import pytest
from harness import BLOCKWORK, blockwork, wait_until, words
from scripts import start_nodes, wait_until_reached, write

# Each block keeps every value that it has seen of its own share. The script may wait after the job, and run another.
SHARES = """
def share(block):
    pathlib.Path("ran").touch()
    return 10 * block.id + int(pathlib.Path(f"shares/{block.id}").read_text()) * int(os.getenv(f"GAIN_{block.id}", 1))

def look(seen, block):
    time.sleep(0.02)
    seen.add(share(block))
    return os.path.exists("hold")

job = bw.Job(blocks=2)
job.name("shares")
job.load(lambda block: {share(block)}, rereadable=True)
with job.repeat_while(lambda now: now.get(is_held)):
    is_held = job.merge(look, max)
job.write_table(bw.Table("seen.csv", {"seen": "i8"}), lambda seen: {"seen": sorted(seen)})
largest = job.merge(lambda seen: max(seen), max)
print(job.run().get(largest), flush=True)
"""
THEN = """
pathlib.Path("gap-reached").touch()
while os.path.exists("gap"):
    time.sleep(0.05)
held("second")
"""
OLD, NEW = [1, 11], [1, 12]


def start(jobs, *files, several=False, options=""):
    """`files` are those that make the script wait."""
    write(jobs, SHARES + THEN * several)
    (jobs.folder / "hold").unlink()
    (jobs.folder / "shares").mkdir()
    for name in "shares/0", "shares/1", *files:
        (jobs.folder / name).write_text("1")
    return start_nodes(jobs, f"--ledger ledger {'--jobs-dir jobs' * several} {options}")


def start_and_commit(jobs, several=False):
    nodes = start(jobs, "hold", several=several)
    for node in nodes:
        node.wait_for_commit(3)
    return nodes


def kill(jobs, nodes):
    for node in nodes:
        node.kill()
    for name in "hold", "gap", "second":
        (jobs.folder / name).unlink(missing_ok=True)
    return nodes


def finish(nodes):
    assert {node.wait() for node in nodes} == {0}, [node.stderr for node in nodes]
    return nodes


def finish_without_b(jobs):
    a, b = start_and_commit(jobs)
    kill(jobs, [b])
    return [*finish([a]), b]


def kill_when_reached(jobs, name):
    nodes = start(jobs, name, several=True)
    wait_until_reached(jobs, nodes[0], name)
    return kill(jobs, nodes)


def kill_after_b_went_on_alone(jobs):
    a, b = start_and_commit(jobs)
    a.kill()
    b.wait_for(lambda status: status["recoveries"] > 0 and status["state"] == "running")
    return kill(jobs, [a, b])


def kill_after_a_start_that_b_missed(jobs):
    nodes = kill(jobs, start_and_commit(jobs, several=True))
    (jobs.folder / "hold").touch()
    again = jobs.spawn([BLOCKWORK, "resume", "--from-start", "a"], nodes[0].dir)
    wait_until(lambda: re.search("running, round [1-9]", again.stderr), lambda: again.stderr)
    kill(jobs, [again])
    return nodes


HISTORIES = {
    "killed": lambda jobs: kill(jobs, start_and_commit(jobs)),
    "killed after one went on alone": kill_after_b_went_on_alone,
    "killed after a start that one missed": kill_after_a_start_that_b_missed,
    "finished": lambda jobs: finish(start(jobs)),
    "finished by a survivor": finish_without_b,
    "killed between two jobs": lambda jobs: kill_when_reached(jobs, "gap"),
    "killed in the next job": lambda jobs: kill_when_reached(jobs, "second"),
    "finished as a program's only job": lambda jobs: finish(start(jobs, options="--jobs-dir jobs")),
    "finished with the next job": lambda jobs: finish(start(jobs, several=True)),
}


def resume(jobs, names, *options):
    return [jobs.spawn([BLOCKWORK, "resume", name, *options], jobs.folder / name) for name in names]


def seen(jobs):
    output = jobs.folder / "seen.csv"
    return list(map(int, output.read_text().split()[1:])) if output.exists() else None


def assert_right_or_refused(jobs, launch):
    """A refusal names its remedy, prints no result, runs no callback and leaves the output as it was."""
    (jobs.folder / "ran").unlink(missing_ok=True)
    before, nodes = seen(jobs), launch()
    statuses, logs = {node.wait() for node in nodes}, [node.stderr for node in nodes]
    printed = set("".join(node.stdout for node in nodes).split())
    if statuses == {2}:
        assert all("--unchanged" in log for log in logs), logs
        assert (seen(jobs), printed, (jobs.folder / "ran").exists()) == (before, set(), False), logs
    else:
        assert statuses <= {0, 2} and (seen(jobs), printed) == (NEW, {str(max(NEW))}), logs


@pytest.mark.parametrize("history", HISTORIES)
def test_a_change_that_one_machine_had_read_is_right_or_refused_on_each(jobs, monkeypatch, history):
    first = HISTORIES[history](jobs)
    with monkeypatch.context() as changed:
        changed.setenv("GAIN_1", "2")
        assert_right_or_refused(jobs, lambda: resume(jobs, "ab"))
    (jobs.folder / "shares/1").write_text("2")
    for name in "ab":
        assert_right_or_refused(jobs, lambda: resume(jobs, name))
    if history.startswith("finished"):  # otherwise nothing is left that could be taken for an answer
        for node in first:
            shutil.rmtree(node.dir)
        assert_right_or_refused(jobs, lambda: [jobs.spawn(node.process.args, node.dir) for node in first])


@pytest.mark.parametrize("history", ["killed", "finished", "killed between two jobs", "killed in the next job"])
def test_an_unchanged_job_passes_with_the_users_word(jobs, monkeypatch, history):
    """Each machine may have its own copies of files, made at any time, and its own values of variables."""
    HISTORIES[history](jobs)
    (jobs.folder / "shares/1").write_text("01")
    monkeypatch.setenv("GAIN_0", "01")
    finish(resume(jobs, "ab", "--unchanged"))
    assert seen(jobs) == OLD
    if history == "finished":  # the word is for that launch only
        (jobs.folder / "shares/1").write_text("2")
        assert_right_or_refused(jobs, lambda: resume(jobs, "ab"))


def test_the_word_does_not_cover_a_change_after_the_script_has_stopped_again(jobs):
    kill_when_reached(jobs, "gap")
    (jobs.folder / "gap").touch()
    (jobs.folder / "gap-reached").unlink()
    nodes = resume(jobs, "ab", "--unchanged")
    wait_until_reached(jobs, nodes[0], "gap")
    kill(jobs, nodes)
    (jobs.folder / "shares/1").write_text("2")
    for name in "ab":
        assert_right_or_refused(jobs, lambda: resume(jobs, name))


def test_nor_does_a_machine_that_was_away_give_the_old_result_after_a_start_that_it_missed(jobs):
    kill(jobs, start_and_commit(jobs))
    (jobs.folder / "shares/1").write_text("2")
    finish(resume(jobs, "a", "--from-start"))
    away, = resume(jobs, "b")
    assert away.wait() in (0, 2) and away.stdout.split() in ([], [str(max(NEW))]) and seen(jobs) == NEW, away.stderr


def test_the_word_is_enough_for_a_finished_job_whose_stores_were_wiped(jobs, monkeypatch):
    for node in (first := HISTORIES["finished"](jobs)):
        shutil.rmtree(node.dir)
    monkeypatch.setenv("BLOCKWORK_UNCHANGED", "1")
    finish([jobs.spawn(node.process.args, node.dir) for node in first])
    assert seen(jobs) == OLD


@pytest.mark.parametrize("history", ["killed", "finished", "killed in the next job"])
def test_a_changed_job_passes_from_the_start(jobs, history):
    HISTORIES[history](jobs)
    (jobs.folder / "shares/1").write_text("2")
    finish(resume(jobs, "ab", "--from-start"))
    assert seen(jobs) == NEW


def test_a_from_start_that_is_ignored_does_not_pass_over_a_change(jobs):
    kill_after_b_went_on_alone(jobs)
    (jobs.folder / "shares/1").write_text("2")
    (jobs.folder / "a/last-record").unlink()  # so that it cannot tell what it has missed
    assert_right_or_refused(jobs, lambda: resume(jobs, "a", "--from-start"))


@pytest.mark.parametrize("options", [[], ["--from-start"]], ids=["plain", "from-start"])
@pytest.mark.parametrize("name", "ab")
def test_a_machine_that_returns_with_another_value_neither_uses_it_nor_stops_the_job(jobs, monkeypatch, name, options):
    nodes = dict(zip("ab", start_and_commit(jobs)))
    nodes.pop(name).kill()
    survivor, = nodes.values()
    survivor.wait_for(lambda status: status["recoveries"] > 0 and status["state"] == "running")
    for block in "01":
        monkeypatch.setenv(f"GAIN_{block}", "2")
    returned, = resume(jobs, name, *options)
    wait_until(lambda: "runs no callback" in returned.stderr, lambda: returned.stderr)
    status = survivor.wait_for(lambda status: all(machine["alive"] for machine in status["machines"]))
    survivor.wait_for_commit(status["round"] + 6)
    (jobs.folder / "hold").unlink()
    finish([survivor, returned])
    assert seen(jobs) == OLD


def test_nor_does_it_stop_a_script_that_has_gone_on_to_its_next_job(jobs):
    a, b = start(jobs, "second", several=True)
    wait_until_reached(jobs, a, "second")
    b.kill()
    (jobs.folder / "shares/1").write_text("2")
    assert resume(jobs, "b")[0].wait() == 2
    (jobs.folder / "second").unlink()
    finish([a])
    assert seen(jobs) == OLD


DELAYED = """
import dask.array, xarray as xr

parts = [dask.array.from_delayed(dask.delayed(np.load)(f"day{day}/sst.npy"), (1000,), "f8") for day in range(2)]
sst = xr.DataArray(dask.array.stack(parts), dims=("time", "x"))
job = bw.Job.like(sst, blocks={"time": 2})
job.load(lambda block: {float(block.read(sst).max())}, rereadable=True)
with job.repeat_while(lambda now: now.get(is_held)):
    is_held = job.merge(lambda seen: time.sleep(0.02) or os.path.exists("hold"), max)
changes = job.merge(lambda seen, block: int(float(block.read(sst).max()) not in seen), max)
print(job.run().get(changes))
"""


def replace(day, new, how):
    if how == "written":
        shutil.copyfile(new / "sst.npy", day / "sst.npy")
    else:
        shutil.rmtree(day)
        (os.symlink if how == "linked" else os.rename)(new, day)


@pytest.mark.parametrize("how, is_one_lost", [
    ("written", False), ("written", True), ("linked", True), ("renamed", True)])
def test_a_file_that_tasks_have_read_is_not_mixed_with_its_successor(jobs, how, is_one_lost):
    write(jobs, DELAYED)
    for name, value in ("day0", 1.), ("day1", 1.), ("new0", 7.), ("new1", 7.):
        (jobs.folder / name).mkdir()
        np.save(jobs.folder / name / "sst.npy", np.full(1000, value))
        os.utime(jobs.folder / name / "sst.npy", (1, 1))
    nodes = start_nodes(jobs, "--ledger ledger")
    for node in nodes:
        node.wait_for_commit(6)
    if is_one_lost:
        nodes.pop().kill()
    for day in 0, 1:
        replace(jobs.folder / f"day{day}", jobs.folder / f"new{day}", how)
    (jobs.folder / "hold").unlink()
    assert "".join(node.stdout for node in finish(nodes)) == "0\n"  # the script read them once, before the job


def test_a_script_that_a_wrapper_starts_again_after_a_closed_job_is_of_another_launch(jobs, monkeypatch):
    """On b the script dies between its jobs, and is run again with other gains."""
    write(jobs, """
held("absent")
if os.getenv("DIES"):
    os._exit(1)
""" + SHARES)
    (jobs.folder / "shares").mkdir()
    for block in "01":
        (jobs.folder / "shares" / block).write_text("1")
    assert blockwork("secret", jobs.folder / "secret").returncode == 0
    again = 'DIES=1 "$@"; GAIN_0=2 GAIN_1=2 exec "$@"'
    a, b = (jobs.spawn([BLOCKWORK, *words(
        f"node --name {name} --store {name} --listen 127.0.0.1 --machines 2 --processes 1 --secret secret",
        "--ledger ledger --jobs-dir jobs --"), *wrapper, sys.executable, "script.py", "--commit", "3"],
        jobs.folder / name) for name, wrapper in [("a", []), ("b", ["sh", "-c", again, "sh"])])
    a.wait_for_commit(6)
    (jobs.folder / "hold").unlink()
    finish([a])
    assert seen(jobs) == OLD


def test_a_restored_jobs_dir_does_not_give_a_new_process_the_ticket_of_an_old_one(jobs, s3):
    """The ledger still has the second job, of which the backup knows nothing."""
    write(jobs, 'held("absent")' + THEN.replace('held("second")', SHARES))
    (jobs.folder / "shares").mkdir()
    for name in "shares/0", "shares/1", "gap":
        (jobs.folder / name).write_text("1")
    nodes = start_nodes(jobs, "--ledger s3://bucket/ledger --jobs-dir jobs")
    wait_until_reached(jobs, nodes[0], "gap")
    kill(jobs, nodes)
    shutil.copytree(jobs.folder / "jobs", jobs.folder / "backup", symlinks=True)
    (jobs.folder / "hold").touch()
    nodes = resume(jobs, "ab")
    wait_until(lambda: re.search(r"committed \d\d", nodes[0].stderr), lambda: nodes[0].stderr)
    kill(jobs, nodes)
    shutil.rmtree(jobs.folder / "jobs")
    (jobs.folder / "backup").rename(jobs.folder / "jobs")
    (jobs.folder / "shares/1").write_text("2")
    assert_right_or_refused(jobs, lambda: resume(jobs, "ab"))
    (jobs.folder / "shares/1").write_text("1")
    finish(resume(jobs, "ab", "--unchanged"))
    assert seen(jobs) == OLD
