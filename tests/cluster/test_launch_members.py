"""A machine belongs to a launch only by evidence in the ledger. Neither an absent record nor a pause is any."""

from harness import blockwork, wait_until
from test_identity import ONLY_HOLDS, PROGRAM, all_alive, held_up, settle, two_nodes, used, with_a_returned_machine


def test_a_machine_whose_ledger_appears_after_its_command_only_holds_replicas(jobs, start_node):
    """A link that is turned to the real folder stands for a mount."""
    a, b = two_nodes(jobs, start_node)
    b.kill()
    a.wait_for(all_alive(1))
    (jobs.folder / "beneath").mkdir()
    (mount := jobs.folder / "mount").symlink_to("beneath")
    c = start_node("c", held_up(jobs, PROGRAM), machines=2, ledger=mount / "ledger")
    wait_until((jobs.folder / "waiting").exists, "the command")
    mount.unlink()
    mount.symlink_to(".")
    settle(jobs, "2 2 2 2 0 6")
    (jobs.folder / "late").unlink()
    a.wait_for_commit(a.wait_for(all_alive(2))["round"] + 2)
    a.kill()
    (jobs.folder / "go").touch()
    assert c.wait_for(lambda status: status["state"] == "done" or "--unchanged" in status.get("reason", ""))[
        "state"] == "paused"
    wait_until(lambda: ONLY_HOLDS in c.stderr, lambda: c.stderr)


def test_two_machines_that_come_during_a_pause_do_not_share_the_work_after_a_restart(jobs, start_node):
    a, b = with_a_returned_machine(jobs, start_node)
    a.kill()
    b.wait_for(lambda status: "--unchanged" in status.get("reason", ""))
    nodes = [b]
    for name, settings in ("c", "3 3 3 3 0 7"), ("d", "4 4 4 4 0 8"):
        settle(jobs, settings)
        nodes.append(start_node(name, PROGRAM, machines=2))
        b.wait_for(lambda status: any(one["name"] == name and one["alive"] for one in status["machines"]))
    (jobs.folder / "go").touch()
    blockwork("restart", b.dir, check=True)
    writer = wait_until(lambda: next((node for node in nodes if "used" in node.stdout), None), lambda: b.stderr)
    assert used(writer) in (["2", "6"], ["3", "7"], ["4", "8"])
