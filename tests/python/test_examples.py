"""Every example checks itself, and the tutorial's files and commands are run as they are shown."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BLOCKWORK, TIMEOUT_SECONDS, ROOT

EXAMPLES = sorted([*ROOT.glob("examples/*.py"), *ROOT.glob("examples/*.cpp")])
BUILD = BLOCKWORK.parents[1]


@pytest.mark.parametrize("options", ["", "--machines 3 --processes 2 --kill m1@2 --json"])
@pytest.mark.parametrize("example", EXAMPLES, ids=lambda path: path.name)
def test_an_example_checks_itself(jobs, example, options):
    program = [sys.executable, example] if example.suffix == ".py" else [BUILD / "bin" / example.stem]
    job = jobs.spawn([*program, *options.split()], jobs.folder)
    assert job.wait() == 0, job.stdout + job.stderr
    assert not options or re.search(r'"recoveries":[1-9]', job.stdout)


@pytest.mark.parametrize("example", EXAMPLES, ids=lambda path: path.name)
def test_an_unchanged_example_is_the_same_job_in_another_process(jobs, example):
    """A resume compares as much if the job has finished."""
    program = [sys.executable, example] if example.suffix == ".py" else [BUILD / "bin" / example.stem]
    job = jobs.spawn([*program, "--processes", "2", "--dir", "job"], jobs.folder / "job")
    assert job.wait() == 0 and "fingerprint" not in job.stderr, job.stderr
    assert jobs.resume(job, "--unchanged").wait() == 0, jobs.latest.stderr


@pytest.mark.parametrize("name", ["first_job.py", "first_job.cpp"])
def test_a_first_job_is_short(name):
    assert len((ROOT / "examples" / name).read_text().splitlines()) <= 25


def test_the_paper_is_short():
    """eddy_atlas.py runs it."""
    assert len((ROOT / "examples/eddy_atlas/paper.py").read_text().splitlines()) <= 20


def test_the_tutorial(tmp_path):
    """A block of code whose first line names a file is that file. Blocks of `sh` are run."""
    environment = os.environ | {
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}", "CPATH": ROOT / "include",
        "LIBRARY_PATH": BUILD, "LD_LIBRARY_PATH": BUILD}
    text = (ROOT / "docs/tutorial.md").read_text()
    blocks = re.findall(r"^```(python|cpp|sh)\n(.*?)^```", text, re.DOTALL | re.MULTILINE)
    assert {language for language, _ in blocks} == {"python", "cpp", "sh"}
    unused = set()
    for language, code in blocks:
        if language == "sh":
            subprocess.run(["bash", "-ec", code], cwd=tmp_path, env=environment, check=True,
                           timeout=TIMEOUT_SECONDS)
            unused -= set(code.split())
        else:
            name = re.match(r"(?:#|//) (\w+\.\w+)", code)[1]
            (tmp_path / name).write_text(code)
            unused.add(name)
    assert not unused
