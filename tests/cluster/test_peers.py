"""Machines that join a job through their peers, and not through the ledger."""

import os
import re
import socket

import pytest
from fleets import Fleets
from harness import BLOCKWORK, blockwork, drill_answer, wait_until, words
from loads import Census
from shim import FOR_EVER
from test_datasets import JOB, delivered, needs_strace, write_days

FALLBACK = "none of --peers answers"


@pytest.fixture
def port():
    with socket.create_server(("127.0.0.2", 0)) as listener:
        return listener.getsockname()[1]


@pytest.fixture
def start(jobs, port):
    """Starts machine m0, m1 and so on, of which m0 is the peer."""
    assert blockwork("secret", jobs.folder / "secret").returncode == 0

    def start(number, program, processes=1, machines=3, prefix="", ledger="ledger", peers="", secret="secret"):
        dir = jobs.folder / f"m{number}"
        return jobs.spawn(words(
            prefix, BLOCKWORK, f"node --machines {machines} --processes {processes} --name m{number} --store", dir,
            f"--listen 127.0.0.{2 + number} --secret {secret} --job test --ledger {ledger}",
            f"--peers {peers}127.0.0.2:{port} --", *program, "--json"), dir)

    return start


@needs_strace
def test_the_others_get_the_resources_the_index_and_the_record_from_a_peer(jobs, start):
    paths, total = write_days(jobs.folder, 8)
    program = [JOB, "sst", *paths]
    nodes = [start(number, program, processes=2, prefix=f"strace -f --seccomp-bpf -e trace=openat -o trace{number}",
                   peers="127.0.0.99,no-such-host.invalid,") for number in (1, 2)]
    outcome = delivered([*nodes, start(0, program)])
    assert (outcome["sum"], outcome["workers"]) == (total, 1)
    assert not any(FALLBACK in node.stderr for node in nodes)
    # They use registers only to learn who publishes the result.
    traces = "".join((jobs.folder / f"trace{number}").read_text() for number in (1, 2))
    assert ".nc" in traces and not re.search("ledger/registers/(?!publish)", traces)


def test_without_its_peers_a_job_begins_through_the_ledger(jobs, start):
    paths, total = write_days(jobs.folder, 8)
    nodes = [start(number, [JOB, "sst", *paths], machines=2) for number in (1, 2)]
    assert delivered(nodes)["sum"] == total
    assert all(FALLBACK in node.stderr for node in nodes)


def test_a_peer_does_not_bring_a_machine_into_another_job(jobs, start):
    paths, total = write_days(jobs.folder, 8)
    assert blockwork("secret", jobs.folder / "other-secret").returncode == 0
    (jobs.folder / "linger").touch()
    peer = start(0, [JOB, "sst", *paths], machines=1)
    peer.wait_for(lambda status: status["state"] == "running")
    other_input = start(1, [JOB, "sst", *paths[:4]], machines=1)
    other_secret = start(2, [JOB, "sst", *paths], machines=1, secret="other-secret")
    other_ledger = start(3, [JOB, "sst", *paths], machines=1, ledger="other-ledger")
    for node in (other_input, other_secret):
        assert node.wait() == 2 and "another program, plan" in node.stderr
    wait_until(lambda: FALLBACK in other_ledger.stderr, "it to give up on the peer")
    assert FALLBACK in other_secret.stderr and FALLBACK not in other_input.stderr
    (jobs.folder / "linger").unlink()
    assert peer.outcome()["sum"] == other_ledger.outcome()["sum"] == total


def test_a_machine_that_a_peer_had_served_takes_no_index_from_before_the_job_ended(jobs, start):
    paths, total = write_days(jobs.folder, 8, format="NETCDF3_CLASSIC")
    program = [JOB, "sst", *paths]
    assert delivered([start(number, program, machines=4) for number in range(4)])["sum"] == total
    old = paths[3].stat()
    paths[3].write_bytes(paths[4].read_bytes())
    os.utime(paths[3], ns=(old.st_atime_ns, old.st_mtime_ns))
    for again in [start(number, program, machines=4) for number in (1, 2, 3)]:  # one at least holds no result
        assert again.wait() == 2, again.stdout + again.stderr


def test_nor_one_from_before_the_job_was_stopped(jobs, start):
    paths, _ = write_days(jobs.folder, 8, format="NETCDF3_CLASSIC")
    (jobs.folder / "linger").touch()
    nodes = [start(number, [JOB, "sst", *paths, "--commit 4"]) for number in range(3)]
    nodes[0].wait_for(lambda status: status["committed_round"] and len(status["machines"]) == 3)
    jobs.end_all()
    (jobs.folder / "linger").unlink()
    old = paths[3].stat()
    paths[3].write_bytes(paths[4].read_bytes())
    os.utime(paths[3], ns=(old.st_atime_ns, old.st_mtime_ns))
    for again in [jobs.resume(node) for node in nodes[1:]]:
        assert again.wait() == 2, again.stdout + again.stderr
        assert "changed while it was being read" not in again.stderr  # that is said only once the job has run


def test_a_job_is_resumed_through_its_peer(jobs, start):
    paths, total = write_days(jobs.folder, 8)
    (jobs.folder / "linger").touch()
    nodes = [start(number, [JOB, "sst", *paths, "--commit 4"]) for number in range(3)]
    nodes[0].wait_for(lambda status: status["committed_round"])
    jobs.end_all()
    (jobs.folder / "linger").unlink()
    nodes = [jobs.resume(node) for node in nodes]
    assert delivered(nodes)["sum"] == total
    assert not any(FALLBACK in node.stderr for node in nodes)


@pytest.mark.parametrize("fault", ["--kill m11@15", "--freeze m11@15", "--freeze m0@15"])
def test_a_job_with_relays_outlives_one_and_its_only_peer(start, fault):
    """Among 34 machines the groups are of six, so m11 is a relay. The peer m0 is the first coordinator."""
    drill = "--blocks 2,6,6 --rounds 30 --state-bytes 1024"
    nodes = [start(number, [BLOCKWORK, "drill", drill, "--commit 10", fault], machines=34) for number in range(34)]
    del nodes[int(fault.split(" m")[1].split("@")[0])]
    outcomes = [node.outcome() for node in nodes]
    assert {outcome.get("answer") for outcome in outcomes} == {None, drill_answer(drill)}
    assert all(outcome["recoveries"] >= 1 for outcome in outcomes if outcome.get("answer"))


@pytest.mark.known_issue("peers-refuse-a-job-that-began-on-one-machine")
def test_peers_go_on_with_a_job_that_began_on_one_machine(jobs, port):
    fleets = Fleets(jobs, Census(jobs.folder)).start(1)
    fleets.advance_until(lambda status: status.get("lasting_round"))
    fleets.vanish()
    fleets.start(2, "--peers", f"127.0.0.3:{port}").shim.allow(FOR_EVER)
    assert [node.wait() for node in fleets.nodes] == [0, 0], fleets.nodes[0].stderr
    fleets.finish()
