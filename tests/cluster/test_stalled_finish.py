"""A machine that stalls in the program's own `finish` may wake at any time, and write what it was given."""

import signal
from pathlib import Path

import pytest
from harness import send_signal, wait_until
from outputs import Writing, staged_files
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
    assert jobs.resume(new[0], "--stopped ash --stopped birch").outcome()["answer"]


@pytest.mark.long
def test_a_result_is_the_same_wherever_its_pieces_were_staged(cluster, jobs):
    load = Writing(jobs.folder / "table.csv", jobs.folder / "field.zarr", cells=(40, 21, 30))
    holder, other = cluster.build(load, 2, "--lasting-copy none").on_nfs().start()
    cluster.wait_for(lambda status: status["committed_round"] and staged_files(jobs.folder), advance=True)
    other.kill()
    cluster.wait_until_lost(other)
    (jobs.folder / "table.csv.die").touch()
    cluster.release()
    assert holder.node.wait() == -signal.SIGKILL
    (jobs.folder / "table.csv.die").unlink()
    other.start()
    assert cluster.answers([other])


def stall_the_only_holder(jobs, start_node):
    """Its callbacks are not deterministic. Returns it, and the dead machine that has the last commit."""
    probe = Probe(jobs, 1000, "dice").set("slow").set("stall").set("answer")
    ash, birch = (start_node(name, probe.command("--json --commit 2"), machines=2) for name in ("ash", "birch"))
    ash.wait_for_commit()
    birch.kill()
    ash.wait_for(lambda status: status["recoveries"] > 0)
    probe.clear("slow")
    wait_until(lambda: is_stopped(ash), "a stall in `finish`")
    return ash, birch


@pytest.mark.long
def test_a_resume_that_knows_of_no_stalled_holder_is_told_of_it(jobs, start_node):
    ash, birch = stall_the_only_holder(jobs, start_node)
    unaware = jobs.resume(birch)
    assert unaware.wait() == 1 and "fell silent in `finish`" in unaware.stderr
    assert unaware.stderr.rstrip().endswith(f"blockwork resume {birch.dir} --stopped ash")
    for no_word in ["", "--stopped birch"]:  # The first is what a loop that retries would do.
        again = jobs.resume(birch, no_word)
        assert again.wait() == 1 and "ash fell silent in `finish`" in again.stderr
    assert (jobs.folder / "input.answer").read_text() == ""

    assert jobs.resume(birch, "--stopped ash").outcome()["answer"]
    ash.process.send_signal(signal.SIGCONT)
    assert ash.wait() == 1 and "withdrawn" in ash.stderr, ash.stdout
    assert jobs.resume(ash).outcome()["delivered_by"] == "birch"


@pytest.mark.long
def test_once_it_has_been_told_a_resume_goes_on_although_the_refused_result_is_lost_too(jobs, start_node):
    ash, birch = stall_the_only_holder(jobs, start_node)
    ash.kill()
    unaware = jobs.resume(birch)
    assert unaware.wait() == 1 and "fell silent in `finish`" in unaware.stderr
    assert jobs.resume(ash, "--stopped ash").outcome()["answer"]


@pytest.mark.long
def test_a_resume_is_no_word_if_the_launch_before_it_was_killed_before_its_warning(jobs, start_node):
    ash, birch = stall_the_only_holder(jobs, start_node)
    gate = jobs.folder / "input.gate-900"
    gate.touch()
    killed = jobs.resume(birch)
    killed.wait_for(lambda status: status["recoveries"] > 1)
    killed.process.send_signal(signal.SIGSTOP)  # Its node goes on without it.
    gate.unlink()
    killed.wait_for(lambda status: status["state"] == "done")
    killed.kill()

    unaware = jobs.resume(birch)
    assert unaware.wait() == 1 and "fell silent in `finish`" in unaware.stderr
    assert (jobs.folder / "input.answer").read_text() == ""
    ash.kill()
    assert jobs.resume(birch, "--stopped ash").outcome()["answer"] == (jobs.folder / "input.answer").read_text()


@pytest.mark.long
@pytest.mark.known_issue("a-holder-that-was-declared-stopped-overwrites-a-file-of-finish")
def test_a_holder_that_was_declared_stopped_leaves_the_file_of_finish_alone(jobs, start_node):
    ash, birch = stall_the_only_holder(jobs, start_node)
    answer = jobs.resume(birch, "--stopped ash").outcome()["answer"]
    ash.process.send_signal(signal.SIGCONT)
    ash.wait()
    assert (jobs.folder / "input.answer").read_text() == answer
