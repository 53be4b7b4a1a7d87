"""A machine that stalls in the program's own `finish` may wake at any time, and write what it was given."""

import signal
from pathlib import Path

import pytest
from harness import send_signal, wait_until
from probe import Probe


def is_stopped(node):
    return ") T " in Path(f"/proc/{node.process.pid}/stat").read_text()


@pytest.mark.long
@pytest.mark.parametrize("mischief", ["dice", "none"])
def test_finish_is_given_a_second_result_only_if_that_is_the_same(jobs, start_node, mischief):
    probe = Probe(jobs, 20, mischief).set("stall")
    old = [start_node(name, probe.command("--json"), machines=2) for name in ("ash", "birch")]
    wait_until(lambda: any(map(is_stopped, old)), "a stall in `finish`")
    probe.set("stall")  # for the other holder, should it take over first
    for node in old:
        send_signal(node.processes(), signal.SIGSTOP)
    wait_until(lambda: all(map(is_stopped, old)), "both holders to stall")
    probe.input.with_suffix(".stall").unlink(missing_ok=True)
    probe.set("hold")
    new = [start_node(name, probe.command("--json"), machines=2) for name in ("cedar", "dogwood")]
    probe.release_once_joined(new)
    if mischief == "none":
        assert {node.outcome().get("answer") for node in new} == {None, probe.answer()}
        return
    assert [node.wait() for node in new] == [1, 1], "an old holder could still write its own answer over this one"
    assert all("fell silent in `finish`" in node.stderr for node in new)
    for node in old:
        node.kill()
    assert jobs.resume(new[0]).outcome()["answer"]
