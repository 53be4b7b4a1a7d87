"""The saved work of a C++ job belongs to its launch, unless the job is closed or the analyst gives their word."""

import json
import os
import re
import shutil
import signal

import pytest
from harness import BLOCKWORK, send_signal, wait_until, words

SETTING_JOB = BLOCKWORK.parent / "setting_job"
AUDIT_JOB = BLOCKWORK.parent / "audit_job"
REFUSAL = "a new launch cannot tell"
ONLY_HOLDS = "holds replicas, but runs no callback"


def settle(jobs, settings):
    (jobs.folder / "settings").write_text(settings)


def saved_work(dir):
    return {file: file.read_bytes() for place in ["ledger/record-*", "m[0-9]/**/*"] for file in dir.glob(place)
            if file.is_file()}


def stop(jobs, arguments=""):
    settle(jobs, "1 1 1 1")
    job = jobs.start(arguments, "--machines 2 --processes 1 --commit every", program=SETTING_JOB)
    job.wait_for_commit(12)
    job.kill()
    (jobs.folder / "go").touch()
    return job


@pytest.fixture
def stopped(jobs):
    return stop(jobs)


def used(job):
    """The first and the sixth setting, as all blocks have seen them."""
    return job.outcome()["used"].split()


def check_refused(job):
    assert job.wait() == 2 and REFUSAL in job.stderr, job.stderr
    assert "--unchanged" in job.stderr and "--from-start" in job.stderr


def test_a_resume_is_refused_whichever_captured_value_has_changed(jobs, stopped):
    """They are used in the load, two steps, a scan's receiver, a loop's condition and the step after it."""
    before = saved_work(stopped.dir)
    for settings in ["2 1 1 1", "1 2 1 1", "1 1 2 1", "1 1 1 2", "1 1 1 1 2", "1 1 1 1 0 2", "1 1 1 1"]:
        settle(jobs, settings)
        check_refused(jobs.resume(stopped))
    assert before and saved_work(stopped.dir) == before
    assert used(jobs.resume(stopped, "--unchanged")) == ["0", "1"]


def test_from_start_computes_it_all_with_the_new_values(jobs, stopped):
    settle(jobs, "2 1 1 1")
    assert used(jobs.resume(stopped, "--from-start")) == ["0", "2"]
    check_refused(jobs.resume(stopped))


@pytest.mark.parametrize("ledger", ["dir", "etcd", "s3://bucket/ledger"])
def test_a_finished_job_is_refused_too_and_the_word_counts_once(jobs, request, ledger):
    if ledger.startswith("s3"):
        request.getfixturevalue("s3")
    if ledger == "etcd" and not shutil.which("etcd"):
        pytest.skip("etcd is not installed")
    settle(jobs, "1 1 1 1 0 5")
    (jobs.folder / "go").touch()
    job = jobs.start("--machines 3 --processes 1 --commit every --ledger", ledger, program=SETTING_JOB)
    assert used(job) == ["1", "5"]
    assert used(jobs.resume(job, "--unchanged")) == ["1", "5"]
    settle(jobs, "1 1 1 1 0 6")
    check_refused(jobs.resume(job))


def test_a_self_contained_job_resumes_unasked(jobs):
    assert used(jobs.resume(stop(jobs, "closed"))) == ["0", "1"]


def test_a_job_that_has_saved_nothing_begins_again_unasked(jobs):
    settle(jobs, "1 1 1 1")
    job = jobs.start("--machines 2 --processes 1 --commit 1000000", program=SETTING_JOB)
    job.wait_for_round(12)
    job.kill()
    settle(jobs, "2 1 1 1")
    (jobs.folder / "go").touch()
    assert used(jobs.resume(job)) == ["0", "2"]


def test_no_word_overrules_another_build_of_a_library(jobs, stopped, monkeypatch):
    monkeypatch.setenv("LD_LIBRARY_PATH", str(BLOCKWORK.parent / "gain2"))
    for word in "", "--unchanged":
        assert jobs.resume(stopped, word).wait() == 2
        assert "another program" in jobs.latest.stderr


def test_a_resume_of_a_finished_job_runs_no_callback(jobs):
    files = [jobs.folder / name for name in ["written", "mapped", "stage"]]
    for file in [*files, jobs.folder / "go"]:
        file.write_text("0")
    job = jobs.start("--machines 1 --processes 1", program=SETTING_JOB)
    assert job.wait() == 0 and [file.read_text() for file in files] == ["1", "1", "last"]
    for file in files:
        file.write_text("2")
    assert jobs.resume(job, "--unchanged").wait() == 0 and [file.read_text() for file in files] == ["2"] * 3
    assert (jobs.folder / "log").read_text() == "first\n" * 4


def test_an_unchanged_job_that_is_not_deterministic_resumes_on_the_word(jobs):
    job = jobs.start("static --machines 1 --processes 1", program=BLOCKWORK.parent / "flawed_job")
    assert job.wait() == 0, job.stderr
    assert jobs.resume(job, "--unchanged").wait() == 0, jobs.latest.stderr


@pytest.fixture
def draws(jobs):
    """A pipe from which the callback of the job's first round takes a byte in each call."""
    os.mkfifo(jobs.folder / "draws")
    with open(os.open(jobs.folder / "draws", os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0) as pipe:
        yield pipe


@pytest.mark.parametrize("values", [range(1, 100), [1] * 99], ids=["different", "alike"])
def test_so_does_one_that_drew_rare_values(jobs, draws, values):
    draws.write(bytes(values))
    job = stop(jobs)
    draws.read()  # from now on it draws the usual value
    assert jobs.resume(job, "--unchanged").wait() == 0, jobs.latest.stderr


def test_a_callback_of_a_committed_round_has_no_effect_on_a_resume(jobs, stopped, draws):
    """It would take from a pipe, make a folder and links, and change a mode and a time."""
    file = jobs.folder / "marks" / "file"
    file.parent.mkdir()
    file.touch()
    os.utime(file, (1, 1))
    mode = file.stat().st_mode
    draws.write(bytes(99))
    check_refused(jobs.resume(stopped))
    assert jobs.resume(stopped, "--unchanged").wait() == 0, jobs.latest.stderr
    assert (list(file.parent.iterdir()), file.stat().st_mode, file.stat().st_mtime) == ([file], mode, 1)
    assert draws.read() == bytes(99)


def test_a_step_that_reads_through_its_own_link_is_refused_or_resumes_on_the_word(jobs):
    (jobs.folder / "insist").touch()
    (jobs.folder / "forcing").write_text("7")
    job = stop(jobs)
    (jobs.folder / "fort.10").unlink()
    settle(jobs, "1 2 1 1")
    check_refused(jobs.resume(job))
    settle(jobs, "1 1 1 1")
    assert jobs.resume(job, "--unchanged").wait() == 0, jobs.latest.stderr


def test_a_resume_runs_no_callback_of_a_committed_round(jobs):
    record = jobs.folder / "record"
    record.mkdir()
    (record / "hold").touch()
    job = jobs.start(record, "2 steady --machines 2 --processes 1 --commit every", program=AUDIT_JOB)
    job.wait_for_commit(2)
    job.kill()
    for file in record.iterdir():
        file.unlink()
    committed = job.status()["committed_round"]
    jobs.resume(job).wait_for_commit(committed + 1)
    jobs.latest.kill()
    calls = [json.loads(line) for history in record.glob("*.history") for line in history.read_text().splitlines()]
    assert not [(call["step"], call["block"]) for call in calls if call.get("round") == 1]


PROGRAM = [SETTING_JOB, "--commit", "every", "--json"]


def all_alive(count):
    return lambda status: sum(machine["alive"] for machine in status["machines"]) == count


def two_nodes(jobs, start_node, more=""):
    settle(jobs, "1 1 1 1 0 5")
    nodes = [start_node(name, PROGRAM, machines=2, more=words(more)) for name in "ab"]
    nodes[0].wait_for_commit(12)
    return nodes


def with_a_returned_machine(jobs, start_node, more=""):
    a, b = two_nodes(jobs, start_node, more)
    b.kill()
    settle(jobs, "2 2 2 2 0 6")  # a has captured the old ones
    b = jobs.resume(b)
    wait_until(lambda: ONLY_HOLDS in b.stderr, lambda: b.stderr)
    a.wait_for_commit(a.status()["round"] + 2)  # which takes a second holder
    return a, b


@pytest.mark.parametrize("more", ["", "--jobs-dir jobs", "--peers 127.0.0.2"])
def test_a_machine_that_returns_with_other_values_holds_replicas_and_gives_no_result(jobs, start_node, more):
    a, b = with_a_returned_machine(jobs, start_node, more)
    (jobs.folder / "go").touch()
    assert used(a) == ["1", "5"]
    assert b.wait() == 0 and "used" not in b.stdout, b.stderr


def test_so_does_a_program_that_a_wrapper_starts_again(jobs, start_node):
    settle(jobs, "1 1 1 1 0 5")
    a = start_node("a", PROGRAM, machines=2)
    b = start_node("b", ["sh", "-c", '"$@" & echo $! > pid; wait; exec "$@"', "sh", *PROGRAM], machines=2)
    a.wait_for_commit(12)
    settle(jobs, "2 2 2 2 0 6")
    os.kill(int((jobs.folder / "pid").read_text()), signal.SIGTERM)
    wait_until(lambda: ONLY_HOLDS in b.stderr, lambda: b.stderr)
    (jobs.folder / "go").touch()
    assert used(a) == ["1", "5"]


@pytest.mark.known_issue("an-undeclared-file-that-is-edited-during-a-launch-is-not-noticed")
def test_a_file_behind_the_callbacks_that_changes_while_a_machine_is_away_is_not_mixed_in(jobs, start_node):
    (jobs.folder / "forcing").write_text("7")
    a, b = two_nodes(jobs, start_node)
    b.kill()
    (jobs.folder / "forcing").write_text("8")
    b = jobs.resume(b)
    wait_until(lambda: ONLY_HOLDS in b.stderr or b.process.poll() is not None, lambda: b.stderr)
    (jobs.folder / "go").touch()
    assert a.wait() == 2 or used(a) == ["1", "12"]  # the first step has read 7, and the last adds the file to 5


def test_a_saved_result_is_refused_although_the_ledger_that_knew_its_launch_is_gone(jobs, start_node):
    a, b = two_nodes(jobs, start_node, "--jobs-dir jobs")
    (jobs.folder / "go").touch()
    assert [a.wait(), b.wait()] == [0, 0]
    (jobs.folder / "jobs/job-sequence/start-0/session/after-1-2").unlink()  # as if it was killed after its job
    shutil.rmtree(jobs.folder / "ledger")
    check_refused(jobs.resume(a))


def test_the_job_pauses_if_only_such_a_machine_is_left_and_goes_on_with_the_word(jobs, start_node):
    a, b = with_a_returned_machine(jobs, start_node)
    a.kill()
    (jobs.folder / "go").touch()
    b.wait_for(lambda status: status["state"] == "paused" and "--unchanged" in status.get("reason", ""))
    wait_until(lambda: "resume it with --unchanged" in b.stderr, lambda: b.stderr)
    settle(jobs, "1 1 1 1 0 5")
    assert used(jobs.resume(a, "--unchanged")) == ["1", "5"]
    assert b.wait() == 0 and "used" not in b.stdout, b.stderr


def test_a_machine_that_comes_during_that_pause_is_given_the_commit(jobs, start_node):
    a, b = with_a_returned_machine(jobs, start_node)
    a.kill()
    b.wait_for(lambda status: status["state"] == "paused")
    earlier = len(b.events())
    c = start_node("c", PROGRAM, machines=2)
    wait_until(lambda: any(note["event"] == "repair" for note in b.events()[earlier:]), b.events)
    committed = b.status()["committed_round"]
    b.kill()
    c.kill()
    settle(jobs, "1 1 1 1 0 5")
    c = jobs.resume(c, "--unchanged")
    assert c.wait_for(lambda status: status["state"] == "running")["committed_round"] == committed
    (jobs.folder / "go").touch()
    assert used(c) == ["1", "5"]


def test_a_machine_that_returns_with_the_word_takes_over(jobs, start_node):
    a, b = two_nodes(jobs, start_node)
    b.kill()
    a.wait_for(all_alive(1))
    b = start_node("b", PROGRAM, machines=2, more=["--unchanged"])
    a.wait_for_commit(a.wait_for(all_alive(2))["round"] + 2)
    a.kill()
    (jobs.folder / "go").touch()
    assert used(b) == ["1", "5"]


@pytest.mark.parametrize("more", ["", "--jobs-dir jobs", "--peers 127.0.0.2"])
def test_its_word_does_not_cover_a_launch_that_begins_later(jobs, start_node, more):
    program = [SETTING_JOB, "--commit", "1000000", "--json"]
    settle(jobs, "1 1 1 1 0 5")
    a = start_node("a", program, machines=1, more=words(more))
    a.wait_for_round(12)
    b = start_node("b", program, machines=1, more=words(more, "--unchanged"))
    a.wait_for(all_alive(2))
    send_signal(b.processes(), signal.SIGSTOP)
    a.kill()
    settle(jobs, "2 2 2 2 0 6")
    a = jobs.resume(a)  # nothing was saved, so it begins again
    wait_until(lambda: re.search(r" resumed .* round\b", " ".join(note["event"] for note in a.events())),
               lambda: a.stderr)
    send_signal(b.processes(), signal.SIGCONT)
    a.wait_for(all_alive(2))
    wait_until(lambda: ONLY_HOLDS in b.stderr, lambda: b.stderr)
    (jobs.folder / "go").touch()
    assert used(a) == ["2", "6"]


@pytest.mark.parametrize("more", ["", "--jobs-dir jobs"])
@pytest.mark.parametrize("is_finished", [False, True], ids=["stopped", "finished"])
def test_no_machine_of_a_new_launch_uses_the_saved_work(jobs, start_node, more, is_finished):
    """Neither by a resume, by the same command, with an empty disk, nor under a new name."""
    a, b = two_nodes(jobs, start_node, more)
    if is_finished:
        (jobs.folder / "go").touch()
        assert [a.wait(), b.wait()] == [0, 0]
    a.kill()
    b.kill()
    (jobs.folder / "go").touch()
    settle(jobs, "2 2 2 2 0 6")
    check_refused(jobs.resume(a))
    check_refused(start_node("a", PROGRAM, machines=2, more=words(more)))
    shutil.rmtree(b.dir)
    for name in "bc":
        new = start_node(name, PROGRAM, machines=2, more=words(more))
        if is_finished and more:  # it only learns that the program has ended
            assert new.wait() in (0, 2) and "used" not in new.stdout
        else:
            check_refused(new)
    assert used(jobs.resume(a, "--from-start")) == ["2", "6"]


def held_up(jobs, program):
    """Its command has been given, but its program has not come to the job until the file "late" goes."""
    (jobs.folder / "late").touch()
    return ["sh", "-c", 'touch waiting; while [ -e late ]; do sleep 0.02; done; exec "$@"', "sh", *program]


def with_a_slow_machine(jobs, start_node):
    settle(jobs, "1 1 1 1 0 5")
    b = start_node("b", held_up(jobs, PROGRAM), machines=1)
    wait_until((jobs.folder / "waiting").exists, "the slow machine's command")
    a = start_node("a", PROGRAM, machines=1)
    a.wait_for_round(12)
    return a, b


def test_a_machine_whose_program_is_slow_to_come_to_the_job_is_of_its_launch(jobs, start_node):
    a, b = with_a_slow_machine(jobs, start_node)
    (jobs.folder / "late").unlink()
    a.wait_for_commit(a.wait_for(all_alive(2))["round"] + 2)
    a.kill()
    (jobs.folder / "go").touch()
    assert used(b) == ["1", "5"]


def test_but_not_of_one_that_a_from_start_has_begun_meanwhile(jobs, start_node):
    a, b = with_a_slow_machine(jobs, start_node)
    epoch = a.status()["commits"]
    a.kill()
    a = jobs.resume(a, "--from-start")
    a.wait_for(lambda status: status["commits"] > epoch + 20 and status["running"])
    (jobs.folder / "late").unlink()
    assert b.wait() == 1 and "--from-start on another machine" in b.stderr, b.stderr
    a.process.send_signal(signal.SIGTERM)
    assert a.wait() == 1


@pytest.mark.parametrize("more", ["", "--jobs-dir jobs"])
def test_nor_does_its_own_from_start_join_the_second_of_two_that_came_meanwhile(jobs, start_node, more):
    settle(jobs, "1 1 1 1 0 5")
    a, b = (start_node(name, PROGRAM, machines=2, more=words(more)) for name in "ab")
    a.wait_for_commit(12)
    a.kill()
    b.kill()
    (jobs.folder / "settings").unlink()
    os.mkfifo(jobs.folder / "settings")  # b's program stays in the reading of it
    b = jobs.resume(b, "--from-start")
    with open(jobs.folder / "settings", "w") as pipe:
        (jobs.folder / "settings").unlink()
        for settings in "1 1 1 1 0 5", "2 2 2 2 0 6":
            a.kill()
            settle(jobs, settings)
            a = jobs.resume(a, "--from-start")
            wait_until(lambda: re.search(r"running, round \d\d", a.stderr), lambda: a.stderr)
        pipe.write("1 1 1 1 0 5")
    wait_until(lambda: ONLY_HOLDS in b.stderr or b.process.poll() == 1, lambda: b.stderr)
    (jobs.folder / "go").touch()
    assert used(a) == ["2", "6"]


def test_all_machines_that_are_given_from_start_together_are_one_launch(jobs, start_node):
    nodes = two_nodes(jobs, start_node)
    for node in nodes:
        node.kill()
    commits = nodes[0].status()["commits"]
    settle(jobs, "2 2 2 2 0 6")
    a, b = (jobs.resume(node, "--from-start") for node in nodes)
    a.wait_for(lambda status: status["commits"] > commits + 12)
    assert ONLY_HOLDS not in a.stderr + b.stderr
    a.kill()
    (jobs.folder / "go").touch()
    assert used(b) == ["2", "6"]
