"""A failure that may pass binds no later launch. A callback's own error does."""

import pytest
from probe import Probe

OLD, NEW = ("ash", "birch"), ("cedar", "dogwood")


@pytest.mark.parametrize("later", [OLD, NEW], ids=["restarted", "new"])
@pytest.mark.parametrize("mischief", ["outage", "throw"])
def test_the_same_command_goes_on_only_after_an_outage(jobs, start_node, mischief, later):
    probe = Probe(jobs, 20, mischief)

    def start(names):
        return [start_node(name, probe.command("--json"), machines=2) for name in names]

    assert [node.wait() for node in start(OLD)] == [1, 1]
    probe.set("repaired")
    nodes = start(later)
    if mischief == "outage":
        assert {node.outcome().get("answer") for node in nodes} == {None, probe.answer()}
    else:
        assert all(node.wait() == 1 and "on fire" in node.stderr for node in nodes)
