"""A ledger has its record, but one of the registers beside that is lost or damaged."""

import re
import shutil
from pathlib import Path

import pytest
from harness import BLOCKWORK, blockwork, wait_until
from scripts import printed
from test_resuming_series import fail_here, in_the_folder_of_the_jobs  # noqa: F401

import blockwork as bw

WRITES = """
job = bw.Job(blocks=1)
job.self_contained()
job.load(FAULT, rereadable=True)
job.write_table(bw.Table("t.csv", {"n": "i4"}), lambda state: {"n": [1]})
job.run()
fail_once()
print("the end")
"""


def register(pattern):
    return min(Path("job/ledger/registers").glob(pattern))


@pytest.mark.parametrize("has_later_job", [False, True])
@pytest.mark.parametrize("is_all_lost", [False, True])
def test_a_job_that_has_lost_its_findings_replaces_no_later_output(has_later_job, is_all_lost):
    bw.census(synthetic=(1, 1, 128, 256), output="t.csv", processes=1)
    fail_here(WRITES.replace("FAULT", "lambda: 0" if is_all_lost else "fail_once"), "--dir", "job")
    if has_later_job:
        bw.census(synthetic=(2, 1, 128, 256), output="t.csv", processes=1)
    confirmed = Path("t.csv").read_text()
    shutil.rmtree("job/ledger") if is_all_lost else register("editions-*").unlink()
    resumed = blockwork("resume job")
    assert (resumed.returncode, Path("t.csv").read_text()) == ((1, confirmed) if has_later_job else (0, "n\n1\n"))


def test_a_gap_among_the_publishers_does_not_end_the_script_with_0(jobs):
    fail_here(WRITES.replace("FAULT", "lambda: 0"), "--dir", "job")
    register("publisher-*-1").unlink()
    resumed = blockwork("resume job")
    assert resumed.returncode == 1 and "continue with" in resumed.stderr
    assert printed(jobs, ["resume", "job"]) == "the end\n"


def test_a_damaged_register_is_named(jobs):
    fail_here(WRITES.replace("FAULT", "fail_once"), "--dir", "job")
    damaged = register("editions-*")
    backup = damaged.read_bytes()
    damaged.write_bytes(backup[::-1])
    resumed = jobs.spawn([BLOCKWORK, "resume", "job"], jobs.folder / "job")
    wait_until(lambda: resumed.process.poll() is not None or re.search("does not answer|editions-", resumed.stderr),
               lambda: resumed.stderr)
    assert damaged.name in resumed.stderr
    damaged.write_bytes(backup)
    assert resumed.wait() == 0 and Path("t.csv").read_text() == "n\n1\n"
