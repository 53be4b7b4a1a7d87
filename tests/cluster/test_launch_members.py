"""A machine belongs to a launch only by evidence in the ledger. Neither an absent record nor a pause is any."""

import signal

from harness import blockwork, send_signal, wait_until
from request_hook import hooked, refusal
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


def test_machines_that_are_resumed_one_after_another_share_a_job_that_has_saved_nothing(jobs, start_node):
    settle(jobs, "1 1 1 1 0 5")
    program = [PROGRAM[0], "--commit", "1000000", "--json"]
    a, b = (start_node(name, program, machines=2) for name in "ab")
    a.wait_for_round(12)
    send_signal([*a.processes(), *b.processes()], signal.SIGSTOP)
    a.kill()
    b.kill()
    earlier = len(a.events())
    a = jobs.resume(a)
    wait_until(lambda: any(note["event"] == "takeover" for note in a.events()[earlier:]), lambda: a.stderr)
    b = jobs.resume(b)
    (jobs.folder / "go").touch()
    assert [a.wait(), b.wait()] == [0, 0] and ONLY_HOLDS not in a.stderr + b.stderr


def test_machines_are_one_launch_although_the_ledger_refused_their_first_writes(jobs, start_node, s3, monkeypatch):
    def hook(request):
        is_early = request.method == "PUT" and (jobs.folder / "late").exists()
        return refusal(503, "SlowDown") if is_early else request.send()

    settle(jobs, "1 1 1 1 0 5")
    (jobs.folder / "go").touch()
    with hooked(s3, monkeypatch, hook):
        a = start_node("a", held_up(jobs, PROGRAM), machines=2, ledger="s3://bucket/ledger")
        wait_until((jobs.folder / "waiting").exists, "the command")
        (jobs.folder / "late").unlink()
        b = start_node("b", PROGRAM, machines=2, ledger="s3://bucket/ledger")
        assert [a.wait(), b.wait()] == [0, 0] and ONLY_HOLDS not in a.stderr + b.stderr
