"""A job dies after it has made its directory, and before its ledger has a record."""

import pytest
from harness import BLOCKWORK, blockwork, wait_until, words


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


def test_so_does_a_node_that_is_given_its_command_again(jobs, s3):
    blockwork("secret secret", cwd=jobs.folder, check=True)
    node = [BLOCKWORK, *words("node --name a --store a --listen 127.0.0.1 --machines 1 --secret secret",
                              "--ledger s3://bucket/ledger --job first --"), BLOCKWORK, *words(census(2))]
    s3.faults(reset=1, only="^PUT .*/first/record")
    early = jobs.spawn(node, jobs.folder / "a")
    wait_until(lambda: s3.counts().get("reset"), lambda: early.stderr)
    early.kill()
    s3.faults(reset=0)
    blockwork(census(3), cwd=jobs.folder, check=True)
    confirmed = (jobs.folder / "eddies.csv").read_bytes()
    assert jobs.spawn(node, early.dir).wait() == 1 and (jobs.folder / "eddies.csv").read_bytes() == confirmed
