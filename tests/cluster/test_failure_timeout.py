"""`--failure-timeout` says how long a machine may go unheard."""

import signal
import time

import pytest
from harness import send_signal
from probe import Probe


@pytest.mark.parametrize("victim, stopped", [("m0", slice(None)), ("m2", slice(None)), ("m2", slice(1, 2))],
                         ids=["coordinator", "machine", "worker"])
def test_a_pause_within_the_timeout_costs_no_recovery(jobs, victim, stopped):
    probe = Probe(jobs).set("slow")
    job = probe.start("--machines 3 --processes 2 --failure-timeout 100")
    job.wait_for_round(2)
    pids = job.machine(victim)["pids"][stopped]
    send_signal(pids, signal.SIGSTOP)
    time.sleep(5)  # the fault itself: well over the default
    send_signal(pids, signal.SIGCONT)
    probe.clear("slow")
    outcome = job.outcome()
    assert (outcome["answer"], outcome["recoveries"]) == (probe.answer(), 0)
    assert not any(note["event"].startswith("takeover") for note in job.events())


@pytest.mark.parametrize("seconds", [0.5, 4])
def test_a_silent_machine_is_given_up_after_it(jobs, seconds):
    probe = Probe(jobs, 200).set("slow")
    job = probe.start("--machines 3 --processes 1 --failure-timeout", seconds)
    job.wait_for_round(2)
    pids = job.machine("m1")["pids"]
    stopped_at = time.monotonic()
    send_signal(pids, signal.SIGSTOP)
    job.wait_for(lambda status: status["recoveries"] > 0)
    assert seconds < 1.5 or time.monotonic() - stopped_at > seconds / 2
    probe.clear("slow")
    assert job.outcome()["answer"] == probe.answer()
