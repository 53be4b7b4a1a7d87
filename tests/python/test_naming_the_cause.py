"""A machine that cannot go on says why, and exits with the status that goes with it."""

import os
import signal

from harness import BLOCKWORK, wait_until
from scripts import start_nodes, wait_until_reached, write


def test_every_machine_names_a_declared_file_that_changes(jobs):
    write(jobs, 'held("hold", ["same.txt", "edited.txt"])')
    for name in "same.txt", "edited.txt":
        (jobs.folder / name).touch()
    nodes = start_nodes(jobs, "--ledger ledger")
    for node in nodes:
        node.wait_for_commit(3)
    (jobs.folder / "edited.txt").write_text("another sea")
    for node in nodes:
        assert node.wait() == 2 and "edited.txt: " in node.stderr, node.stderr


def test_a_machine_that_wakes_after_a_later_start_has_ended_exits_with_1(jobs):
    write(jobs, 'held("hold")')
    first, stalled = start_nodes(jobs, "--ledger ledger")
    wait_until_reached(jobs, first)
    wait_until((stalled.dir / "last-record").exists, lambda: stalled.stderr)
    os.killpg(stalled.process.pid, signal.SIGSTOP)
    first.kill()
    (jobs.folder / "hold").unlink()
    again = jobs.spawn([BLOCKWORK, "resume", "--from-start", "a"], first.dir)
    assert again.wait() == 0, again.stderr
    stalled.process.send_signal(signal.SIGCONT)  # Only its launcher wakes, and so reads the record before its node.
    assert stalled.wait() == 1 and "has dropped what this one was doing" in stalled.stderr, stalled.stderr
