"""Made-up records of jobs that get no further: check_series.py may exempt only work that a fault threw away."""

import json
import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[1] / "cluster"))

from check_series import LONGEST_STALL_SECONDS, check_series_job, longest_stall  # noqa: E402
from record import Record  # noqa: E402

ROUND_SECONDS = 0.2


class Story:
    """A job that has come to some round for the first time, and has saved nothing."""

    def __init__(self, folder, commit_every=40, furthest=39):
        self.folder, self.now, self.round, self.recoveries, self.notes, self.events = folder, 0, 0, 0, [], []
        self.note("job", blocks=1, commit_every=commit_every)
        self.wait(1).run(furthest)

    def note(self, kind, after=0, **fields):
        self.notes.append({"kind": kind, "time": self.now + after, **fields})

    def show(self, seconds, state="running"):
        self.now += seconds
        self.note("status", asked=self.now - 0.01, ledger_answers=True, state=state, round=self.round,
                  committed_round=None, recoveries=self.recoveries)

    def wait(self, seconds, state="running"):
        for _ in range(round(seconds * 10)):
            self.show(0.1, state)
        return self

    def run(self, rounds, round_seconds=ROUND_SECONDS):
        for _ in range(rounds):
            self.round += 1
            self.show(round_seconds)
        return self

    def fault(self, lasts=1, noted_by=1, machine="m1"):
        for _ in range(noted_by):
            self.note("fault", name="partition", machines=[machine])
            self.note("repaired", after=lasts, name="partition", machines=[machine])
        return self

    def recover(self, seconds=0.5, path="rollback"):
        self.wait(0.1)
        self.events.append({"time": self.now, "event": path})
        self.round, self.recoveries = 0, self.recoveries + 1
        return self.wait(seconds, "recovering").wait(0.1)

    def record(self):
        """It ends now, or the wait for a lasting fault's repair would itself be a stall."""
        notes = [note for note in self.notes if note["time"] <= self.now]
        for name, lines in [("all.notes", notes), ("all.jsonl", self.events)]:
            (self.folder / name).write_text("".join(f"{json.dumps(line)}\n" for line in lines))
        return Record(self.folder)

    def stall(self):
        return longest_stall(self.record())


def repeated_faults(story, faults=10, rounds=30, round_seconds=ROUND_SECONDS, recovery_seconds=0.5):
    for _ in range(faults):
        story.fault().recover(recovery_seconds).run(rounds, round_seconds)
    return story


def test_faults_that_come_faster_than_a_fixed_commit_cost_the_recoveries_and_the_last_attempt(tmp_path):
    assert repeated_faults(Story(tmp_path)).stall() == pytest.approx(10 * 0.7 + 30 * ROUND_SECONDS)


def test_with_one_fault_nothing_is_exempt(tmp_path):
    assert Story(tmp_path).fault().recover(40).run(39).stall() == pytest.approx(40.2 + 39 * ROUND_SECONDS)


@pytest.mark.parametrize("tell", [
    pytest.param(lambda folder: repeated_faults(Story(folder, commit_every=None)), id="auto never commits"),
    pytest.param(lambda folder: repeated_faults(Story(folder, furthest=50), rounds=45), id="commits are missed"),
    pytest.param(lambda folder: repeated_faults(Story(folder), recovery_seconds=4), id="recoveries are slow"),
    pytest.param(lambda folder: repeated_faults(Story(folder), faults=3, round_seconds=0.9),
                 id="it crawls after a recovery"),
    pytest.param(lambda folder: repeated_faults(Story(folder), faults=2).wait(44).fault().recover(),
                 id="it hangs in between"),
    pytest.param(lambda folder: repeated_faults(Story(folder)).wait(40), id="it hangs after the faults"),
])
def test_a_series_of_faults_does_not_hide_that(tmp_path, tell):
    assert tell(tmp_path).stall() > LONGEST_STALL_SECONDS


@pytest.mark.parametrize("path", ["rollback", "replay"])
@pytest.mark.parametrize("lasts, noted_by", [(1, 1), (100, 1), (100, 16)])
def test_one_fault_does_not_exempt_a_livelock(tmp_path, path, lasts, noted_by):
    story = Story(tmp_path).fault(lasts, noted_by).recover()
    for _ in range(10):
        story.run(30).recover(path=path)
    assert story.stall() > LONGEST_STALL_SECONDS


def test_a_fault_that_has_healed_does_not_exempt_a_later_rollback(tmp_path):
    story = Story(tmp_path)
    for _ in range(10):
        story.fault().run(20).recover().run(10)
    assert story.stall() > LONGEST_STALL_SECONDS


def test_lasting_faults_that_the_job_survived_exempt_no_later_rollback(tmp_path):
    story = Story(tmp_path)
    for number in range(4):
        story.fault(lasts=1000, machine=f"m{number}")
    story.fault(machine="m9").recover()
    for _ in range(8):
        story.run(30).recover()
    assert story.stall() == pytest.approx(9 * 0.7 + 8 * 30 * ROUND_SECONDS)


def test_a_fault_does_not_exempt_the_attempt_that_went_on_in_spite_of_it(tmp_path):
    story = Story(tmp_path)
    for number in range(10):
        story.run(10).fault(lasts=1000, machine=f"m{number}").run(15).recover()
    assert story.stall() > LONGEST_STALL_SECONDS


def test_a_lasting_fault_that_is_noticed_late_still_exempts_the_work_that_it_undid(tmp_path):
    story = Story(tmp_path).fault().recover().run(30).fault(lasts=1000).wait(10).recover()
    assert story.stall() == pytest.approx(2 * 0.7 + 10)


@pytest.mark.parametrize("mutate, words", [
    (lambda story: story.wait(46), "stood still"),
    (lambda story: story.notes[5].update(asked=story.notes[5]["time"] - 2.1), "status took"),
    (lambda story: story.note("no-status", asked=story.now - 2.1), "status took"),
    (lambda story: story.notes.pop(), "noted 'left'"),
    (lambda story: story.notes.pop(-2), "noted 'asked-again'"),
])
def test_the_checker_rejects_a_long_wait_and_a_record_that_lacks_notes(tmp_path, mutate, words):
    story = Story(tmp_path)
    story.note("asked-again")
    story.note("left")
    assert not list(check_series_job(story.record()))
    mutate(story)
    breach, = check_series_job(story.record())
    assert words in breach
