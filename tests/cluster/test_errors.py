"""Mistakes get one clear line, and a failing callback is named."""

import subprocess
import tomllib

import pytest
from harness import BLOCKWORK, TIMEOUT_SECONDS, ROOT, blockwork, drill_answer, words
from probe import Probe

pytestmark = pytest.mark.sanitized


@pytest.mark.parametrize("arguments, says", [
    ("frobnicate", "no command"),
    ("drill --machines 0", "--machines"),
    ("drill --machines two", "--machines"),
    ("drill --processes -1", "--processes"),
    ("drill --processes", "needs a value"),
    ("drill --commit sometimes", "--commit"),
    ("drill --ledger zookeeper", "--ledger"),
    ("drill --failure-timeout soon", "--failure-timeout"),
    ("drill --failure-timeout 0", "--failure-timeout"),
    ("drill --failure-timeout nan", "--failure-timeout"),
    ("drill --recovery prayer", "--recovery"),
    ("drill --schedule 4,,4", "--schedule"),
    ("drill --schedule 3,3", "256"),
    ("drill --kill m2@1 --machines 2", "m2"),
    ("drill --no-such-option", "--no-such-option"),
    ("drill --dir /proc/nowhere", "/proc/nowhere"),
    ("drill --check --dir /proc/nowhere", "/proc/nowhere"),
    ("status .", "no job"),
    ("resume .", "no job"),
    ("node --name a", "required"),
])
def test_bad_usage_gets_one_line_and_leaves_nothing(tmp_path, arguments, says):
    done = blockwork(arguments, cwd=tmp_path)
    assert (done.returncode, done.stdout) == (2, "")
    assert len(done.stderr.splitlines()) == 1 and says in done.stderr
    assert list(tmp_path.iterdir()) == []


def test_the_version_is_the_python_packages():
    version = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"]
    assert blockwork("--version").stdout == f"blockwork {version}\n"


def test_a_dir_that_holds_a_job_is_refused_with_the_remedy(jobs):
    job = jobs.start("drill --processes 1")
    job.outcome()
    done = blockwork("drill --dir", job.dir)
    assert done.returncode == 2 and f"blockwork resume {job.dir}" in done.stderr


@pytest.mark.parametrize("mistake, says", [("--ledger etcd", "cannot find etcd"),
                                           ("--ledger https://127.0.0.1:1 --ledger-ca absent", "absent")])
def test_a_mistake_about_the_ledger_leaves_the_dir_fit_for_the_next_try(tmp_path, mistake, says):
    done = blockwork("drill --processes 1 --dir job", mistake, cwd=tmp_path, env={"PATH": "/nowhere"})
    assert done.returncode == 2 and says in done.stderr
    done = blockwork("drill --processes 1 --dir job", cwd=tmp_path)
    assert done.stdout.strip() == drill_answer(""), done.stderr


@pytest.mark.parametrize("options", ["", "--json", "--check"])
def test_an_answer_that_cannot_be_printed_is_a_failure(tmp_path, options):
    with open("/dev/full", "w") as full:
        done = subprocess.run([BLOCKWORK, *words("drill --blocks 1,2,2 --processes 1 --dir job", options)],
                              cwd=tmp_path, stdout=full, stderr=subprocess.PIPE, text=True, timeout=TIMEOUT_SECONDS)
    assert done.returncode == 1 and "standard output" in done.stderr


@pytest.mark.parametrize("mischief, says", [("throw", "the sea is on fire"), ("stray", "9")])
def test_a_failing_callback_is_named(jobs, mischief, says):
    job = Probe(jobs, 10, mischief).start("--machines 2 --processes 2")
    outcome = job.outcome(exit_status=1)
    assert outcome["state"] == job.status()["state"] == "failed"
    assert all(part in outcome["reason"] for part in ["block 5", "round 3", says])
    assert outcome["reason"] in job.stderr


@pytest.mark.parametrize("machines", [1, 3])
def test_three_crashes_fail_the_job_and_a_resume_reopens_it(jobs, machines):
    probe = Probe(jobs, 10, "crash")
    job = probe.start("--processes 2 --machines", machines)
    reason = job.outcome(exit_status=1)["reason"]
    assert "block 5" in reason and "round 3" in reason
    assert sum(note["event"] == "worker-ended" for note in job.events()) >= 3
    probe.set("repaired")
    assert jobs.resume(job).outcome()["answer"] == probe.answer()
