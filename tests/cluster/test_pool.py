"""`blockwork pool` and `--pool`, on local machines."""

import json
import os
import shutil
import signal
import stat

import pytest

from harness import BLOCKWORK, blockwork, children, drill_answer, send_signal, wait_until
from pools import kill, processes_of, start_pool, submit, wait_until_idle, with_descendants

DRILL = "--blocks 1,4,4 --rounds 4 --state-bytes 64"
GATED = BLOCKWORK.parent / "gated_job"


def drill(jobs, number):
    """Returns the machines that ran it."""
    client = submit(jobs, number, "drill", DRILL)
    assert client.outcome()["answer"] == drill_answer(DRILL)
    return sorted(machine["name"] for machine in client.status()["machines"])


def gated(jobs, number=1):
    (client := submit(jobs, number, "gate", program=GATED)).wait_for_round(5)
    return client


def open_gate(jobs):
    (jobs.folder / "gate").touch()


def test_jobs_follow_each_other_and_sigterm_leaves_nothing_running(jobs):
    pool = start_pool(jobs, 3, "--store", jobs.folder / "disk")
    assert drill(jobs, 1) == ["m0", "m1", "m2"]
    census = "census --synthetic 4,1,64,96 -o"
    submit(jobs, 2, census, "pooled.csv").outcome()
    assert blockwork(census, "here.csv", cwd=jobs.folder).returncode == 0
    assert (jobs.folder / "pooled.csv").read_text() == (jobs.folder / "here.csv").read_text()
    assert json.loads(blockwork("status --json", pool.dir).stdout)["state"] == "done"
    assert blockwork("report", pool.dir / "jobs/2", "-o", jobs.folder / "report.html").returncode == 0
    pool.process.terminate()
    assert pool.wait() == 0 and not os.listdir(jobs.folder / "disk") and not os.listdir(pool.dir / "requests")
    late = submit(jobs, 3, "drill")
    assert late.wait() == 2 and "has no machines; start it with: blockwork pool --dir" in late.stderr
    start_pool(jobs, 1)
    assert drill(jobs, 3) == ["m3"]


@pytest.mark.parametrize("words, program, said", [
    ("census absent.nc -o x.csv", BLOCKWORK, "absent.nc"),
    ("drill --round 3", BLOCKWORK, "--round"),
    ("unmade", BLOCKWORK.parent / "sweep_job", "job.name"),
    ("gate not-closed", GATED, "self_contained")])
def test_a_mistake_comes_back_with_its_status_and_the_pool_goes_on(jobs, words, program, said):
    start_pool(jobs)
    client = submit(jobs, 1, words, program=program)
    assert client.wait() == 2 and said in client.stderr
    assert len(drill(jobs, 2 if program == BLOCKWORK else 1)) == 3


def test_a_machine_dies_and_another_joins_during_a_job(jobs):
    pool, client = start_pool(jobs), gated(jobs)
    kill(processes_of(pool, client, "m1"))
    client.wait_for(lambda status: status["recoveries"] > 0)
    start_pool(jobs, 1)
    client.wait_for(lambda status: "m3" in [one["name"] for one in status["machines"] if one["alive"]])
    wait_until(lambda: "lost touch with m1" in client.stderr, lambda: client.stderr)
    open_gate(jobs)
    assert client.outcome()["recoveries"] > 0
    assert drill(jobs, 2) == ["m0", "m2", "m3"]


def test_machines_die_and_leave_between_two_jobs(jobs):
    start_pool(jobs, 2)
    dying, leaving = start_pool(jobs, 1), start_pool(jobs, 1)
    assert len(drill(jobs, 1)) == 4
    kill(with_descendants(dying.process.pid))
    leaving.process.terminate()
    assert leaving.wait() == 0
    wait_until(lambda: (jobs.folder / "pool/seats/m2.beside").read_bytes()[0] == 1, "the seat to be marked as lost")
    assert drill(jobs, 2) == ["m0", "m1"]


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_a_signal_cancels_the_job_and_not_the_pool(jobs, number):
    pool, client = start_pool(jobs), gated(jobs)
    client.process.send_signal(number)
    assert "the job is cancelled" in client.outcome(1)["reason"]
    wait_until_idle(pool)
    assert len(drill(jobs, 2)) == 3


def test_the_job_of_a_dead_client_publishes(jobs):
    pool = start_pool(jobs)
    send_signal(agents := children(pool.process.pid), signal.SIGSTOP)
    client = submit(jobs, 1, "census --synthetic 4,1,64,96 -o catalog.csv")
    wait_until(client.dir.exists, "the submission")
    client.kill()
    send_signal(agents, signal.SIGCONT)
    drill(jobs, 2)
    assert len((jobs.folder / "catalog.csv").read_text().splitlines()) > 1


def test_another_client_waits_for_the_job_of_a_dead_one_and_can_cancel_it(jobs):
    pool, dead = start_pool(jobs), gated(jobs)
    dead.kill()
    waiting, impatient = submit(jobs, 2, "drill", DRILL), submit(jobs, 2, "drill", DRILL)
    wait_until(lambda: all("waiting for job 1" in one.stderr for one in (waiting, impatient)), "the queue")
    impatient.process.send_signal(signal.SIGINT)
    assert impatient.wait() == 1
    assert "the job is cancelled" in blockwork("pool --cancel --dir", pool.dir).stderr
    assert waiting.outcome()["answer"] == drill_answer(DRILL)
    assert "no job is running" in blockwork("pool --cancel --dir", pool.dir).stderr
    assert sorted(os.listdir(pool.dir / "jobs")) == ["1", "2"]


def test_each_of_several_clients_gets_its_own_answer(jobs):
    start_pool(jobs, 2)
    clients = {options: submit(jobs, 1, "drill", options) for options in (f"{DRILL} --seed {n}" for n in range(4))}
    assert [client.outcome()["answer"] for client in clients.values()] == list(map(drill_answer, clients))


def test_a_machine_that_sleeps_through_a_job_takes_part_in_a_later_one(jobs):
    pool, client = start_pool(jobs), gated(jobs)
    send_signal(sleeper := processes_of(pool, client, "m0"), signal.SIGSTOP)
    open_gate(jobs)
    client.outcome()
    send_signal(sleeper, signal.SIGCONT)
    wait_until_idle(pool)
    assert len(drill(jobs, 2)) == 3


def test_a_client_is_told_if_the_pool_ends_during_its_job(jobs):
    pool, client = start_pool(jobs), gated(jobs)
    pool.process.terminate()
    assert "no machines left" in client.outcome(1)["reason"] and pool.wait() == 0


def test_a_pool_that_was_killed_keeps_no_client_waiting_and_runs_no_old_job_later(jobs):
    start_pool(jobs).kill()
    assert "no machines left" in submit(jobs, 1, "gate", program=GATED).outcome(1)["reason"]
    start_pool(jobs, 2)
    assert drill(jobs, 2) == ["m3", "m4"]


def test_only_a_private_directory_of_its_own_serves_a_pool(jobs):
    (jobs.folder / "notes").touch()
    refused = blockwork("pool --dir", jobs.folder)
    assert refused.returncode == 2 and "holds other files" in refused.stderr and os.listdir(jobs.folder) == ["notes"]
    assert "there is no pool" in submit(jobs, 1, "drill").outcome(2)["reason"]
    pool = start_pool(jobs, 1)
    assert stat.S_IMODE(pool.dir.stat().st_mode) == 0o700
    pool.dir.chmod(0o770)
    assert submit(jobs, 1, "drill").wait() == 2 and blockwork("pool --dir", pool.dir).returncode == 2
    assert not os.listdir(pool.dir / "requests")


def test_a_damaged_request_is_not_run(jobs):
    pool, first = start_pool(jobs, 2), gated(jobs)
    known = set((pool.dir / "requests").iterdir())
    second = submit(jobs, 2, "drill", DRILL)
    wait_until(lambda: "waiting for job 1" in second.stderr, "the queue")
    (request,) = set((pool.dir / "requests").iterdir()) - known
    shutil.copyfile(*known, request)
    open_gate(jobs)
    first.outcome()
    assert second.wait() == 1 and "is damaged" in second.stderr


def test_a_damaged_pool_says_so_and_a_deleted_one_ends(jobs):
    pool = start_pool(jobs, 1)
    (pool.dir / "session/after-0-1").write_text("rubbish")
    assert "start a pool in a new directory" in submit(jobs, 1, "drill").outcome(1)["reason"]
    shutil.rmtree(pool.dir, ignore_errors=True)
    assert pool.wait() == 1 and "has been deleted" in pool.stderr


def test_the_stalled_writer_of_a_cancelled_job_does_not_publish_over_the_next(jobs, monkeypatch):
    with monkeypatch.context() as faulty:
        faulty.setenv("LD_PRELOAD", str(BLOCKWORK.parent / "libdraft_faults.so"))
        faulty.setenv("DRAFT_STOP_AT_SYNC", str(note := jobs.folder / "stopped"))
        pool = start_pool(jobs)
    first = submit(jobs, 1, "census --synthetic 4,1,64,96 -o catalog.csv")
    writer = int(wait_until(lambda: note.is_symlink() and os.readlink(note), "the writer to stop"))
    agent = next(pid for pid in children(pool.process.pid) if writer in with_descendants(pid))
    send_signal([agent], signal.SIGSTOP)
    assert blockwork("pool --cancel --dir", pool.dir).returncode == 0
    assert "cancelled" in first.outcome(1)["reason"]
    submit(jobs, 2, "census --synthetic 4,1,64,96 --seed 2 -o catalog.csv").outcome()
    later = (jobs.folder / "catalog.csv").read_text()
    send_signal([writer], signal.SIGCONT)
    wait_until(lambda: writer not in pool.processes(), "the writer to end by itself")
    assert (jobs.folder / "catalog.csv").read_text() == later


def test_nor_does_a_stalled_machine_run_the_rest_of_a_cancelled_program(jobs):
    pool, told = start_pool(jobs), jobs.folder / "told"
    open_gate(jobs)
    first = submit(jobs, 1, "gate told first", program=GATED)
    leader = int(wait_until(lambda: told.exists() and told.read_text(), "the program to stop"))
    send_signal([pid for pid in children(pool.process.pid) if leader in with_descendants(pid)], signal.SIGSTOP)
    first.process.send_signal(signal.SIGINT)
    assert "cancelled" in first.outcome(1)["reason"]
    submit(jobs, 2, "gate told second", program=GATED).outcome()
    send_signal([leader], signal.SIGCONT)
    wait_until(lambda: leader not in pool.processes(), "the program to end by itself")
    assert told.read_text() == "second"


def test_sigterm_to_one_machine_is_a_notice_to_its_job(jobs):
    pool, client = start_pool(jobs), gated(jobs)
    send_signal(agent := processes_of(pool, client, "m2")[:1], signal.SIGTERM)
    wait_until(lambda: agent[0] not in pool.processes(), "it to leave")
    assert json.loads((client.dir / "logs/m2.out").read_text())["state"] == "left"
    open_gate(jobs)
    assert client.outcome()["iterations"] > 0
    assert drill(jobs, 2) == ["m0", "m1"]
