"""Nobody can resume a pool's job, so its last machine goes on with one copy of its input."""

import signal

from harness import send_signal
from pools import start_pool, submit, with_descendants
from probe import PROGRAM, Probe


def test_a_pool_of_two_answers_though_one_dies_while_one_off_input_is_loaded(jobs):
    start_pool(jobs, 1)
    second = start_pool(jobs, 1)
    probe = Probe(jobs, 20, "one-off")
    client = submit(jobs, 1, *probe.arguments, program=PROGRAM)
    client.wait_for(lambda status: len(status["machines"]) == 2)
    send_signal(with_descendants(second.process.pid), signal.SIGKILL)
    probe.set("repaired")
    assert client.outcome()["answer"] == probe.answer()
