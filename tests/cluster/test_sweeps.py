"""A program in C++ whose jobs differ only in what they capture, stopped in its second and resumed."""

import json
import re
import shlex
import shutil

import pytest
from harness import BLOCKWORK, blockwork, wait_until, words

SWEEP = BLOCKWORK.parent / "sweep_job"


@pytest.fixture(autouse=True)
def told_apart(request, monkeypatch):
    """By their names, unless a test asks for the word."""
    monkeypatch.setenv(getattr(request, "param", "NAMED"), "1")


BOTH_WAYS = pytest.mark.parametrize("told_apart", ["NAMED", "BLOCKWORK_SAME_JOBS"], indirect=True)


def stop_and_take_advice(jobs, launchers):
    for launcher in launchers:
        launcher.process.terminate()
    assert {launcher.wait() for launcher in launchers} == {1}
    (jobs.folder / "gate").touch()
    told = [re.findall("continue with: blockwork (.*)", launcher.stderr)[-1] for launcher in launchers]
    return [jobs.spawn([BLOCKWORK, *shlex.split(command)], jobs.folder) for command in told]


def check_answers(jobs, resumes):
    assert {resume.wait() for resume in resumes} == {0}, resumes[0].stderr
    assert [(jobs.folder / f"gain-{gain}").read_text() for gain in (1, 2, 3)] == ["1", "2 resumed", "3"]


def in_second_job(jobs, arguments):
    first = jobs.spawn(words(SWEEP, arguments, "--machines 2 --processes 1 --commit 5"), jobs.folder)
    first.dir, = wait_until(lambda: list(jobs.folder.glob("*/job-2")), lambda: first.stderr)
    first.wait_for_commit(10)
    return [first]


@BOTH_WAYS
@pytest.mark.parametrize("arguments", ["", "skip", "skip --dir job-1"])
def test_the_commit_goes_to_its_own_job_although_the_program_passes_over_others(jobs, arguments):
    check_answers(jobs, stop_and_take_advice(jobs, in_second_job(jobs, arguments)))


def nodes_in_second_job(jobs, arguments):
    assert blockwork("secret", jobs.folder / "secret").returncode == 0
    options = "--listen 127.0.0.1 --machines 2 --processes 1 --secret secret --ledger ledger --jobs-dir jobs --"
    nodes = [jobs.spawn(words(BLOCKWORK, f"node --name {name} --store {name}", options, SWEEP, arguments, "--commit 5"),
                        jobs.folder / name / "job-2") for name in "ab"]
    for node in nodes:
        node.wait_for_commit(10)
    return nodes


@BOTH_WAYS
@pytest.mark.parametrize("arguments", ["", "skip"])
def test_the_command_that_nodes_print_resumes_all_their_jobs(jobs, arguments):
    check_answers(jobs, stop_and_take_advice(jobs, nodes_in_second_job(jobs, arguments)))


@pytest.mark.parametrize("start", [in_second_job, nodes_in_second_job])
def test_a_name_finds_its_commit_although_an_earlier_job_is_not_even_made(jobs, start):
    check_answers(jobs, stop_and_take_advice(jobs, start(jobs, "unmade")))


@pytest.mark.parametrize("start", [in_second_job, nodes_in_second_job])
def test_without_names_that_is_refused_although_the_jobs_are_self_contained(jobs, start, monkeypatch):
    monkeypatch.delenv("NAMED")
    refusals = stop_and_take_advice(jobs, start(jobs, "unmade"))
    for refused in refusals:
        assert refused.wait() == 2 and re.search("no name.*--from-start.* --same-jobs", refused.stderr), refused.stderr
        assert "--unchanged" not in refused.stderr and not (jobs.folder / "gain-2").exists()
    again = [jobs.spawn([*refused.process.args, "--from-start"], jobs.folder) for refused in refusals]
    assert {one.wait() for one in again} == {0}, again[0].stderr
    assert [(jobs.folder / f"gain-{gain}").read_text() for gain in (1, 2, 3)] == ["1", "2", "3"]


@BOTH_WAYS
def test_a_job_that_nodes_skip_unfinished_gives_its_commit_to_no_other(jobs):
    nodes = nodes_in_second_job(jobs, "skip")
    (jobs.folder / "gain-2").touch()
    for refused in stop_and_take_advice(jobs, nodes):
        assert refused.wait() == 2 and re.search("has skipped job 2|another program", refused.stderr), refused.stderr
    (jobs.folder / "gain-2").unlink()
    check_answers(jobs, [jobs.spawn([BLOCKWORK, "resume", name], jobs.folder) for name in "ab"])


def from_start(jobs, names="ab"):
    return [jobs.spawn([BLOCKWORK, "resume", name, "--from-start"], jobs.folder / name) for name in names]


def lose_a_start(jobs):
    for node in nodes_in_second_job(jobs, ""):
        node.kill()
    shutil.copytree(jobs.folder / "jobs", jobs.folder / "backup", symlinks=True)
    for node in (nodes := from_start(jobs)):
        wait_until((jobs.folder / "jobs/job-2/ledger-1").exists, lambda: node.stderr)
        wait_until(lambda: re.search(r"done(.|\n)*committed \d\d", node.stderr), lambda: node.stderr)
    for node in nodes:
        node.kill()
    shutil.rmtree(jobs.folder / "jobs")
    (jobs.folder / "backup").rename(jobs.folder / "jobs")
    (jobs.folder / "gate").touch()


def test_from_start_works_on_a_jobs_dir_from_before_an_earlier_one(jobs):
    lose_a_start(jobs)
    nodes = from_start(jobs)
    assert [node.wait() for node in nodes] == [0, 0], nodes[0].stderr


def test_a_start_that_fails_before_it_has_passed_over_the_lost_one_has_not_begun(jobs):
    lose_a_start(jobs)
    (lost := jobs.folder / "jobs/job-sequence/start-1").touch()  # so that folder cannot be made
    assert from_start(jobs, "a")[0].wait() != 0 and (lost.parent / "start-2/begun").exists()
    lost.unlink()
    node, = from_start(jobs, "a")
    assert node.wait() == 0 and (lost / "begun").exists(), node.stderr


def test_so_it_does_if_the_first_machine_had_reached_no_later_job_of_that_one(jobs):
    lose_a_start(jobs)
    shutil.rmtree(jobs.folder / "a/job-2")
    nodes = from_start(jobs, "a")
    wait_until((jobs.folder / "jobs/job-sequence/start-1/begun").exists, lambda: nodes[0].stderr)
    nodes.append(jobs.spawn([BLOCKWORK, "resume", "b"], jobs.folder / "b"))
    assert [node.wait() for node in nodes] == [0, 0], nodes[1].stderr


def test_the_printed_command_can_be_pasted_whatever_the_directory_is_called(jobs):
    dir = jobs.folder / "Gulf Stream's job"
    first = jobs.spawn(words(SWEEP, "--machines 2 --processes 1 --commit 5 --dir", dir), dir / "job-2")
    first.wait_for_commit(10)
    check_answers(jobs, stop_and_take_advice(jobs, [first]))


def test_a_directory_may_be_called_job_1(jobs):
    assert blockwork("drill --processes 1 --dir job-1", cwd=jobs.folder).returncode == 0


@pytest.mark.parametrize("command", ["resume", "status", "report -o page.html"])
def test_a_job_of_an_earlier_version_is_refused(jobs, command):
    assert blockwork("drill --processes 1 --dir", jobs.folder / "job").returncode == 0
    file = jobs.folder / "job/job.json"
    job = json.loads(file.read_text())
    del job["layout"]  # as in 0.1.0
    still_earlier = {name: value for name, value in job.items() if name != "position"} | {"ordinal": 0}
    for earlier in job, still_earlier:
        file.write_text(json.dumps(earlier))
        refused = blockwork(command, jobs.folder / "job")
        assert refused.returncode == 2 and "earlier version" in refused.stderr
