"""Open bugs of outputs that end with status 0. Each has a control, which lacks only the trigger and passes."""

import contextlib
import json
import os
import subprocess

import pytest
from harness import BLOCKWORK, blockwork, words
from test_appended_dates import give
from test_census_append import Record, contents
from test_rival_jobs import FAULTS, has_stopped

known_issue = pytest.mark.known_issue


@contextlib.contextmanager
def preparing():
    """An assertion that fails in here is not taken for the known issue."""
    try:
        yield
    except AssertionError as error:
        pytest.fail(f"this is not the known issue: {error}")


def on_host(name):
    return ["unshare", "--uts", "sh", "-c", f'hostname {name} && exec "$@"', "sh"]


@pytest.mark.parametrize("host", [
    "old", pytest.param("new", marks=known_issue("a-new-host-replaces-a-later-output-on-fuse"))])
def test_a_machine_that_joins_an_old_job_keeps_a_later_catalog(jobs, host):
    """A local folder under two host names is treated as one that two hosts share through FUSE."""
    if os.geteuid() != 0 or subprocess.run([*on_host(host), "true"], capture_output=True).returncode != 0:
        pytest.skip("another host name needs root and a namespace")

    def start_node(host, *faults):
        command = words("env", *faults, BLOCKWORK, "node --name a --store a --machines 1 --processes 1",
                        "--listen 127.0.0.1 --secret secret --ledger ledger --", BLOCKWORK,
                        "census --synthetic 4,1,64,96 -o eddies.csv")
        return jobs.spawn([*on_host(host), *command], jobs.folder / "a")

    with preparing():
        blockwork("secret", jobs.folder / "secret").check_returncode()
        first = start_node("old", f"LD_PRELOAD={FAULTS}", "DRAFT_STOP_AT_SYNC=stopped")
        assert has_stopped(jobs, first), first.stderr
        first.kill()
        jobs.start("census --synthetic 2,1,64,96 --processes 1 -o eddies.csv").outcome()
        confirmed = contents(jobs.folder, ["eddies.csv"])
        joined = start_node(host)
        status = joined.wait()
        assert status in (0, 1), joined.stderr
    assert contents(jobs.folder, ["eddies.csv"]) == confirmed and status == 1, joined.stderr


@pytest.mark.parametrize("lists_dates", [
    True, pytest.param(False, marks=known_issue("a-late-snapshot-passes-for-one-without-eddies"))])
def test_a_late_day_in_the_place_of_one_without_eddies_is_refused(jobs, lists_dates):
    empty, late = 7, 8
    with preparing():
        record = Record(jobs, shape=(24, 1, 16, 24))
        files = record.files
        record.words = lambda first, end: ["census", *record.files[first:end], "-o eddies.csv"]
        record.run(*give(record, files, [day for day in range(22) if day != late]), faults="")
        if not lists_dates:  # as in a note of the second release
            label, = jobs.folder.glob(".seal-*")
            note = json.loads(label.read_text())
            del note["runs"], note["input"]
            label.write_text(json.dumps(note))
        job = record.start(*give(record, files, [day for day in range(1, 24) if day != empty]))
        status = job.wait()
        assert status == 0 or "lacks the files' snapshot of 2001-01-09" in job.stderr, job.stderr
    assert status == 2, job.stderr
