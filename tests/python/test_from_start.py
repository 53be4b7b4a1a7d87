"""`--from-start` drops what a script has saved, on every machine, and only when it is meant to."""

import os
import shutil
import signal
import subprocess
import sys

import pytest
from harness import BLOCKWORK, blockwork, wait_until
from scripts import (CHAIN, PARTS, advice_of, paused_node, printed, resume_nodes, start, start_nodes, stop, stop_nodes,
                     wait_until_reached, write, write_with_gap)


def test_from_start_reaches_a_later_job_through_another_stop(jobs):
    write(jobs, 'held("first")\n' + CHAIN)
    stop(jobs, start(jobs, "--dir job"))
    (jobs.folder / "first").touch()
    again = jobs.spawn([BLOCKWORK, "resume", "--from-start", "job"], jobs.folder)
    assert printed(jobs, stop(jobs, again, "first")) == "began anew\n"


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
def test_nor_does_one_whose_script_had_not_come_to_the_job(jobs):
    write(jobs, CACHED_GAIN)
    (jobs.folder / "gain").write_text("1")
    (jobs.folder / "late").touch()
    is_b_late = ["sh", "-c", 'case "$*" in *"--name b"*) export IS_LATE=1;; esac; exec "$@"', "sh"]
    first, other = start_nodes(jobs, "--ledger ledger", is_b_late)
    wait_until_reached(jobs, other, "late")
    wait_until((jobs.folder / "used-1").exists, lambda: first.stderr)
    check_that_the_old_gain_is_not_used(jobs, first, other, (jobs.folder / "late").unlink)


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
    check_resume_is_refused(jobs, "job", "a new launch cannot tell")


def test_a_machine_that_wakes_in_the_first_job_of_a_later_start_leaves_it(jobs):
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
    joined = jobs.spawn([BLOCKWORK, "resume", "--from-start", "--unchanged", "--same-jobs", "b"], stalled.dir)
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
        check_resume_is_refused(jobs, dir, "a new launch cannot tell")
    assert printed(jobs, ["resume", "--from-start", dirs[0]]) == "1\n"


def test_from_start_reaches_a_later_job_in_a_named_directory_through_another_stop(jobs):
    write(jobs, 'held("first")\nones("ones.nc", dir="own")')
    assert start(jobs).wait() == 0
    dir, = jobs.folder.glob("blockwork-*")
    os.link(jobs.folder / "ones.nc", jobs.folder / "old.nc")
    (jobs.folder / "first").touch()
    printed(jobs, stop(jobs, jobs.spawn([BLOCKWORK, "resume", "--from-start", dir], dir), "first"))
    assert not (jobs.folder / "ones.nc").samefile(jobs.folder / "old.nc")
