"""Promise 29 holds on a pool: its last machine runs no round on the only copy of input that is not re-readable."""

import signal

import pytest
from harness import children, send_signal, wait_until
from pools import kill, start_pool, submit, with_descendants
from probe import PROGRAM, Probe


def wait_for_advice(client):
    wait_until(lambda: "Add a machine with: blockwork pool --dir" in client.stderr, lambda: client.stderr)
    status = client.status()
    assert (status["state"], status["round"]) == ("paused", 0)


def test_a_job_that_loses_one_of_two_machines_while_it_loads_goes_on_when_another_is_added(jobs):
    start_pool(jobs, 1)
    second = start_pool(jobs, 1)
    probe = Probe(jobs, 20, "one-off")
    client = submit(jobs, 1, *probe.arguments, program=PROGRAM)
    client.wait_for(lambda status: len(status["machines"]) == 2)
    kill(with_descendants(second.process.pid))
    probe.set("repaired")
    wait_for_advice(client)
    start_pool(jobs, 1)
    assert client.outcome()["answer"] == probe.answer()


@pytest.mark.long
def test_a_job_that_counted_on_a_machine_which_had_died_unnoticed_can_be_sent_again(jobs):
    pool = start_pool(jobs, 2)
    probe = Probe(jobs, 20, "one-off").set("repaired")
    dead, other = map(with_descendants, children(pool.process.pid))
    send_signal(other, signal.SIGSTOP)  # so that it does not notice before the job is sent
    kill(dead)
    client = submit(jobs, 1, *probe.arguments, program=PROGRAM)
    wait_until((client.dir / "job.json").exists, "the job to be sent")
    send_signal(other, signal.SIGCONT)
    wait_for_advice(client)
    client.process.send_signal(signal.SIGINT)
    assert client.wait() == 1
    assert submit(jobs, 2, *probe.arguments, program=PROGRAM).outcome()["answer"] == probe.answer()
