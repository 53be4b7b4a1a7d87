"""Faults as a script from outside makes them: through the pids and stores that status names."""

import signal

import pytest
from harness import BLOCKWORK, children, send_signal, wait_until, words
from outside import corrupt_under_it, destroy, go_on, kill_the_node_alone, stop, wipe_under_it
from probe import BLOCKS, Probe
from shim import FOR_EVER, Shim

LAYOUT = "--machines 4 --processes 2"


class Paced:
    """A job on local machines, held at a chosen moment."""

    def __init__(self, jobs, load, moment, options=""):
        self.jobs, self.load, self.shim = jobs, load, Shim.create(jobs.folder / "dials")
        self.shim.paces_results = getattr(load, "paces_results", False)
        dir = jobs.folder / "job"
        commits = "--commit 100000" if moment == "end" else load.commits
        self.job = jobs.spawn([*self.shim.prefix, *load.command,
                               *words(LAYOUT, commits, options, "--json --dir", dir)], dir)
        self.status = self.job.wait_for(lambda status: len(status["machines"]) == 4)
        if moment == "middle":
            self.advance_until(lambda status: status["commits"] > 1)
            assert self.status["state"] != "done"
        elif moment == "end":  # the result has been computed, and is being saved
            self.shim.slow_syncs(FOR_EVER, "/pack")
            self.shim.allow(FOR_EVER)
            self.status = self.job.wait_for(lambda _: self.shim.syncs_delayed)

    def advance_until(self, condition):
        self.status = self.job.wait_for(lambda s: condition(s) or self.shim.allow(self.load.stride))

    def release(self):
        self.shim.slow_syncs(0)
        self.shim.allow(FOR_EVER)

    def finish(self, job=None):
        self.release()
        outcome = (job or self.job).outcome()
        assert self.load.check(outcome, self.jobs.folder)
        (job or self.job).check_nothing_crashed()
        return outcome


moments = pytest.mark.parametrize("moment", ["start", "middle", "end"])


@moments
@pytest.mark.parametrize("victim", [0, 3])
@pytest.mark.parametrize("fault", [destroy, kill_the_node_alone, stop, wipe_under_it, corrupt_under_it])
def test_one_machine(jobs, load, fault, victim, moment):
    paced = Paced(jobs, load, moment)
    fault(paced.status["machines"][victim])
    paced.finish()


@moments
@pytest.mark.parametrize("fault", [destroy, stop])
def test_two_machines_at_once(jobs, load, fault, moment):
    paced = Paced(jobs, load, moment)
    for machine in paced.status["machines"][:2]:  # neighbors never hold each other's copies
        fault(machine)
    assert paced.finish()["recoveries"] > 0


@pytest.mark.parametrize("victim", [0, 2])
def test_a_node_dies_before_the_job_has_members(jobs, drill, victim):
    shim = Shim.create(jobs.folder / "dials")
    shim.allow(FOR_EVER)
    shim.slow_syncs(FOR_EVER, "/ledger")
    dir = jobs.folder / "job"
    job = jobs.spawn([*shim.prefix, *drill.command, *words(LAYOUT, "--json --dir", dir)], dir)
    wait_until(lambda: len(children(job.process.pid)) == 4, "the nodes")
    send_signal([children(job.process.pid)[victim]], signal.SIGKILL)
    shim.slow_syncs(0)
    assert drill.check(job.outcome(), jobs.folder)


def test_both_holders_stop_and_the_job_pauses_until_one_goes_on(jobs, load):
    paced = Paced(jobs, load, "middle", "--on-loss wait")
    names = load.holders(paced.job.events, usual=["m0", "m2"])
    first, second = (machine for machine in paced.status["machines"] if machine["name"] in names)
    stop(first)
    stop(second)
    status = paced.job.wait_for(lambda status: status["missing_blocks"])
    assert status["state"] == "paused" and status["missing_held_by"] == names
    assert [machine["name"] for machine in status["machines"] if not machine["alive"]] == names
    paced.release()
    go_on(second)
    paced.finish()


@pytest.mark.parametrize("fault", [wipe_under_it, corrupt_under_it])
def test_a_death_after_the_other_copy_was_ruined_pauses_the_job(jobs, drill, fault):
    paced = Paced(jobs, drill, "middle", "--on-loss wait")
    _, m1, _, m3 = paced.status["machines"]
    stop(m1)
    fault(m3)
    paced.job.wait_for(lambda status: status["missing_blocks"])
    go_on(m1)
    paced.finish()


@pytest.mark.parametrize("ledger", ["dir", "etcd"])
@pytest.mark.parametrize("fault", [wipe_under_it, corrupt_under_it])
def test_everything_is_killed_and_one_store_ruined_before_a_resume(jobs, load, ledger, fault):
    paced = Paced(jobs, load, "middle", f"--ledger {ledger}")
    paced.job.kill()
    fault(paced.status["machines"][1])
    resumed = jobs.spawn([*paced.shim.prefix, BLOCKWORK, "resume", paced.job.dir, "--json"],
                         paced.job.dir)
    status = resumed.wait_for(lambda status: status["recoveries"] > paced.status["recoveries"])
    assert status["committed_round"] >= paced.status["committed_round"]
    paced.finish(resumed)


@pytest.mark.sanitized
@pytest.mark.parametrize("commit", ["auto", "7"])
def test_a_callback_that_is_not_deterministic_makes_recovery_roll_back(jobs, commit):
    job = Probe(jobs, 40, "dice").start(LAYOUT, "--kill m1@20 --commit", commit)
    words_held = map(int, job.outcome()["answer"].split(";")[:-1])
    assert sum(words_held) % 2**64 == sum(range(BLOCKS))
    events = [note["event"] for note in job.events()]
    assert "rollback" in events[events.index("envelope-differs"):]


def test_status_takes_no_commit_back_when_etcd_dies_with_the_launcher(jobs, drill):
    paced = Paced(jobs, drill, "middle", "--ledger etcd")
    paced.job.process.send_signal(signal.SIGSTOP)  # its own copy of the record falls behind
    before = paced.job.status()["commits"]
    paced.advance_until(lambda status: status["commits"] > before + 1)
    paced.job.kill()
    assert paced.job.status()["committed_round"] >= paced.status["committed_round"]
