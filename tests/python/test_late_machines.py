"""A machine that comes to a job after it has begun replaces only what the job found then."""

import os
import shutil
import subprocess

import pytest
from harness import BLOCKWORK, blockwork, words
from test_census_append import contents, read
from test_rival_jobs import FAULTS, has_stopped

CATALOG = "out/eddies.csv"


def on_host(name):
    """A local folder under two host names is treated as one that two hosts share through FUSE."""
    if not name:
        return []
    command = ["unshare", "--uts", "sh", "-c", f'hostname {name} && exec "$@"', "sh"]
    if os.geteuid() != 0 or subprocess.run([*command, "true"], capture_output=True).returncode != 0:
        pytest.skip("another host name needs root and a namespace")
    return command


def start_node(jobs, host, *faults):
    command = words("env", *faults, BLOCKWORK, "node --name a --store a --machines 1 --processes 1",
                    "--listen 127.0.0.1 --secret secret --ledger ledger --", BLOCKWORK,
                    "census --synthetic 4,1,64,96 -o", CATALOG)
    return jobs.spawn([*on_host(host), *command], jobs.folder / "a")


def write_catalog(jobs, snapshots):
    (jobs.folder / "out").mkdir(exist_ok=True)
    jobs.start(f"census --synthetic {snapshots},1,64,96 --processes 1 -o", CATALOG).outcome()


@pytest.fixture(autouse=True)
def a_job_that_was_killed_before_it_published(jobs):
    write_catalog(jobs, 1)
    blockwork("secret", jobs.folder / "secret").check_returncode()
    first = start_node(jobs, "", f"LD_PRELOAD={FAULTS}", "DRAFT_STOP_AT_SYNC=stopped")
    assert has_stopped(jobs, first), first.stderr
    first.kill()


@pytest.mark.parametrize("host, is_folder_new", [("", False), ("new", False), ("", True)])
def test_a_machine_that_joins_an_old_job_keeps_a_later_catalog(jobs, host, is_folder_new):
    if is_folder_new:
        shutil.move(jobs.folder / "out", jobs.folder / "old")
    write_catalog(jobs, 2)
    confirmed = contents(jobs.folder, [CATALOG])
    joined = start_node(jobs, host)
    assert joined.wait() == 1 and "that output is kept" in joined.stderr, joined.stderr
    assert contents(jobs.folder, [CATALOG]) == confirmed
    (jobs.folder / CATALOG).unlink()
    assert start_node(jobs, host).wait() == 0 and read(jobs.folder / CATALOG).snapshot.max() == 3


def test_but_it_replaces_the_one_that_the_job_found(jobs):
    joined = start_node(jobs, "new")
    assert joined.wait() == 0 and read(jobs.folder / CATALOG).snapshot.max() == 3, joined.stderr


def test_and_any_after_from_start(jobs):
    write_catalog(jobs, 2)
    again = jobs.spawn([*on_host("new"), BLOCKWORK, "resume", "--from-start", "a"], jobs.folder / "a")
    assert again.wait() == 0 and read(jobs.folder / CATALOG).snapshot.max() == 3, again.stderr
