"""Short recorded jobs keep every promise, and the checker rejects each mutation of their records."""

import ast
import copy
import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[1] / "cluster"))

from check import check, committed  # noqa: E402
from mutations import MUTATIONS  # noqa: E402
from harness import BLOCKWORK, Jobs, blockwork, wait_until  # noqa: E402
from loads import Census  # noqa: E402
from record import Record, Recorder  # noqa: E402

ITERATIONS = 4


@pytest.fixture
def jobs(tmp_path):
    started = Jobs(tmp_path)
    yield started
    started.end_all()


def record_of_a_death(jobs, program="audit", plan=""):
    """Three local machines, of which one is destroyed with its store after a commit."""
    recorder = Recorder(jobs.folder / "record")
    recorder.job(program, 30, ITERATIONS, "fickle")
    (recorder.folder / "hold").touch()
    job = jobs.start(recorder.folder, ITERATIONS, "fickle", plan, "--machines 3 --processes 2 --commit 7",
                     program=BLOCKWORK.parent / "audit_job")

    def ask():
        return recorder.status(BLOCKWORK, "status", job.dir, "--json")

    wait_until(lambda: (status := ask()) and committed(status) > 0, "a commit")
    recorder.fault("destroy_one", "m1")
    job.destroy_machine("m1")
    (recorder.folder / "hold").unlink()
    wait_until(lambda: ask()["state"] == "done", "the end")
    recorder.launcher("here", job.wait(), job.stdout, job.stderr, jobs.folder)
    return Record(recorder.folder)


def record_of_command(jobs, command, *about):
    recorder = Recorder(jobs.folder / "record")
    recorder.job(*about)
    job = jobs.start(*command, "--machines 2 --processes 1")
    recorder.launcher("here", job.wait(), job.stdout, job.stderr, jobs.folder)
    recorder.status(BLOCKWORK, "status", job.dir, "--json")
    return Record(recorder.folder)


def check_mutations(true_record):
    assert check(true_record) == {}
    for mutate, promise, words in MUTATIONS[true_record.job["program"]]:
        record = copy.deepcopy(true_record)
        mutate(record)
        assert any(words in breach for breach in check(record).get(promise, [])), mutate.__name__


def test_the_record_of_a_death_is_accepted_unless_it_is_doctored(jobs):
    record = record_of_a_death(jobs)
    assert record.statuses()[-1]["recoveries"] > 0
    check_mutations(record)


def test_the_record_of_a_census_is_accepted_unless_it_is_doctored(jobs):
    census = Census(jobs.folder)
    check_mutations(record_of_command(jobs, census.command[1:], "census", 16, census.input, "--smooth", 8))


def test_the_record_of_a_death_in_windows_is_accepted_unless_it_is_doctored(jobs):
    record = record_of_a_death(jobs, "windows", "30 windows")
    assert record.statuses()[-1]["recoveries"] > 0
    check_mutations(record)


def test_the_record_of_a_census_on_a_model_grid_is_accepted_unless_it_is_doctored(jobs):
    ocean = jobs.folder / "ocean.nc"
    assert blockwork("synth 3,2,64,128 --grid curvilinear -o", ocean).returncode == 0
    command = ["census", ocean, "--window 2 -o catalog.csv --labels labels.nc"]
    check_mutations(record_of_command(jobs, command, "model-census", 0, ocean))


def test_the_record_of_a_drill_is_accepted_unless_it_is_doctored(jobs):
    check_mutations(record_of_command(jobs, ["drill --blocks 1,2,4"], "drill", 8, "--blocks", "1,2,4"))


@pytest.mark.parametrize("name", ["check.py", "lineage.py", "windows.py"])
def test_every_breach_that_the_checker_can_name_has_a_mutation_of_its_own(name):
    tree = ast.parse(Path(__file__).with_name(name).read_text())
    breaches = ["".join(part.value for part in ast.walk(node) if isinstance(part, ast.Constant)
                        and isinstance(part.value, str)) for node in ast.walk(tree) if isinstance(node, ast.Yield)]
    mutated = {words for mutations in MUTATIONS.values() for *_, words in mutations}
    unique = {words for words in mutated if sum(words in breach for breach in breaches) == 1}
    assert breaches and [breach for breach in breaches if not any(words in breach for words in unique)] == []
