"""What must not get into a job: another program, plan, input or secret, and strangers."""

import os
import shutil
import sys
from pathlib import Path

import pytest
from cluster import alive
from disks import wipe
from harness import BLOCKWORK, blockwork, wait_until
from loads import Census
from namespaces import NODE_PORT
from probe import PROGRAM, Probe


@pytest.mark.parametrize("other", ["program", "plan", "input"])
def test_a_return_with_anything_else_is_refused_even_on_an_empty_disk(cluster, jobs, other):
    load = Census(jobs.folder)
    m0, *_ = cluster.build(load).start()
    cluster.wait_for_commit()
    for machine in cluster:
        machine.kill()
    program = {"program": Probe(jobs).command(), "plan": [*cluster.program, "--sigma", "0.3"],
               "input": cluster.program}[other]
    kept = load.input.rename(jobs.folder / "kept.nc")
    Census(jobs.folder, seed=2) if other == "input" else shutil.copy2(kept, load.input)
    for _ in ["by its store", "by the ledger"]:
        m0.start(program)
        assert m0.node.wait() == 2 and "another program, plan" in m0.node.stderr
        wipe(m0.dir)
    kept.rename(load.input)
    cluster.start().finish()


def change_build_id(path):
    code = bytearray(path.read_bytes())
    code[code.index(b"\x14\0\0\0\x03\0\0\0GNU\0") + 12] ^= 1
    path.unlink()
    path.write_bytes(code)
    path.chmod(0o700)


def test_a_resume_with_a_rebuilt_program_is_refused(jobs):
    program, probe = Path(shutil.copy(PROGRAM, jobs.folder)), Probe(jobs).set("slow")
    job = jobs.start(*probe.arguments, "--machines 2 --processes 1 --commit 5", program=program)
    job.wait_for_commit()
    job.kill()
    change_build_id(program)
    assert "another program" in jobs.resume(job).outcome(exit_status=2)["reason"]


def test_a_resume_with_a_rebuilt_library_is_refused(jobs, monkeypatch):
    library = Path(shutil.copy(next(BLOCKWORK.parents[1].glob("libblockwork.so.*")), jobs.folder))
    monkeypatch.setenv("LD_LIBRARY_PATH", str(jobs.folder))
    job = jobs.start("/dev/null --processes 1", program=BLOCKWORK.parent / "reader_job")
    job.outcome()
    jobs.resume(job).outcome()
    change_build_id(library)
    assert "another program" in jobs.resume(job).outcome(exit_status=2)["reason"]


def test_input_that_changes_under_the_job_is_not_mixed_in(cluster, jobs):
    load = Census(jobs.folder)
    load.commits = "--commit 1000"  # so that lost blocks are loaded again
    m0, m1, m2 = cluster.build(load).start()
    cluster.wait_for(lambda status: status["round"] > 0, advance=True)
    with load.input.open("r+b") as ocean:
        ocean.seek(-4096, os.SEEK_END)
        ocean.write(bytes(4096))
    m1.kill()
    cluster.release()
    for machine in [m0, m2]:
        reason = machine.node.outcome(exit_status=2)["reason"]  # the census or the library sees it first
        assert "changed while it was being read" in reason or "input file has changed" in reason
        assert not (machine.home / "catalog.csv").exists()


@pytest.mark.long
def test_a_machine_that_holds_no_result_names_the_change_for_which_its_holders_have_refused_it(cluster, jobs):
    load = Census(jobs.folder)
    load.commits = "--commit 1000"
    cluster.build(load).start()
    cluster.wait_for(lambda status: status["round"] > 0, advance=True)
    with load.input.open("r+b") as ocean:  # no block is loaded again, so only the writer of the catalog sees this
        ocean.seek(-4096, os.SEEK_END)
        ocean.write(bytes(4096))
    cluster.release()
    for machine in cluster:
        assert "changed while it was being read" in machine.node.outcome(exit_status=2)["reason"]
        assert not (machine.home / "catalog.csv").exists()


def test_input_that_changes_is_noticed_for_a_job_that_does_not_look_itself(jobs):
    probe = Probe(jobs).set("slow")
    job = probe.start("--machines 2 --processes 1 --commit 100000")
    job.wait_for_round(2)
    probe.input.write_text("another sea")
    job.destroy_machine("m1")
    assert "input file has changed" in job.outcome(exit_status=2)["reason"]


def test_the_secret_is_private_and_on_no_command_line(cluster, drill):
    cluster.build(drill).start().wait_for_commit()
    secret = cluster.jobs.folder / "secret"
    assert secret.stat().st_mode & 0o777 == 0o600
    for machine in cluster:
        seen = [Path(f"/proc/{pid}/{name}") for pid in machine.node.processes()
                for name in ["cmdline", "environ"]]
        for path in [*seen, machine.dir / "job.json", *machine.home.glob("logs/*")]:
            assert secret.read_bytes().strip() not in path.read_bytes()
    cluster.finish()


STRANGER = """
import os, socket, sys, time
host, *ports = sys.argv[1:]
words = [b"", b"x", os.urandom(56), os.urandom(5000), b"\\xff" * 5000, b"GET / HTTP/1.0\\r\\n\\r\\n"]
held = [socket.create_connection((host, port)) for port in ports for _ in range(10 * len(words))]
for i, connection in enumerate(held):
    connection.send(words[i % len(words)])
print("connected", flush=True)
time.sleep(3600)
"""


def test_garbage_and_silent_connections_harm_nothing(cluster, load):
    cluster.build(load).start().wait_for_commit()
    for machine in cluster:
        ports = [str(socket.port) for socket in machine.host.sockets() if socket.listens]
        assert str(NODE_PORT) in ports and len(ports) == 3
        stranger = cluster.jobs.spawn(
            cluster.observer.inside(sys.executable, "-c", STRANGER, machine.host.address, *ports), "")
        wait_until(lambda: stranger.stdout or stranger.stderr, "the stranger")
        assert stranger.stderr == ""
    cluster.follower().kill()  # so that new connections must be made among the strangers'
    cluster.finish()


def test_a_node_with_another_secret_neither_joins_nor_harms(cluster, load):
    m0, m1, intruder = cluster.build(load)
    assert blockwork("secret", cluster.jobs.folder / "other").returncode == 0
    m0.start()
    m1.start()
    cluster.coordinator()
    intruder.start(secret="other")
    assert intruder.node.wait() == 2 and "secret" in intruder.node.stderr
    assert alive(cluster.finish(without=[intruder])) == ["m0", "m1"]


def test_a_node_of_another_job_at_a_dead_machines_address_gets_nothing(cluster, load):
    cluster.build(load).start().wait_for_commit()
    heir = cluster.follower()
    heir.kill()
    wipe(heir.dir)
    assert blockwork("secret", cluster.jobs.folder / "other").returncode == 0
    heir.start(secret="other", job="other")
    assert heir.name not in alive(cluster.finish(without=[heir]))
    assert cluster.answers([heir])  # its own job, alone
