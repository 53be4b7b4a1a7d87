"""A job dies after it has made its directory, and before its ledger has a record."""

import pytest
from harness import blockwork, wait_until


def census(seed):
    return f"census --synthetic 2,1,128,256 --seed {seed} --processes 1 -o eddies.csv"


@pytest.mark.parametrize("has_later_job", [False, True])
def test_its_resume_replaces_only_what_it_had_found(jobs, s3, has_later_job):
    catalog = jobs.folder / "eddies.csv"
    blockwork(census(1), cwd=jobs.folder, check=True)
    s3.faults(reset=1, only="^PUT .*/ledger/blockwork/[0-9a-f]{16}")
    early = jobs.start(census(2), "--ledger s3://bucket/ledger")
    wait_until(lambda: s3.counts().get("reset") and (early.dir / "job.json").exists(), lambda: early.stderr)
    early.kill()
    s3.faults(reset=0)
    if has_later_job:
        blockwork(census(3), cwd=jobs.folder, check=True)
    confirmed = catalog.read_bytes()
    resumed = jobs.resume(early)
    assert (resumed.wait(), catalog.read_bytes() == confirmed) == (has_later_job, has_later_job), resumed.stderr
