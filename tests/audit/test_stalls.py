"""Made-up records of jobs that get no further: the judge may excuse only work that a fault threw away."""

import json
import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[1] / "cluster"))

from judge import LONGEST_STALL_SECONDS, longest_stall  # noqa: E402
from record import Record  # noqa: E402
from series import LANES, parse_options, shares  # noqa: E402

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

    def fault(self, lasts=1, noted_by=1):
        for _ in range(noted_by):
            self.note("fault", name="cut", machines=["m1"])
            self.note("mended", after=lasts, name="cut", machines=["m1"])
        return self

    def recover(self, seconds=0.5, path="rollback"):
        self.wait(0.1)
        self.events.append({"time": self.now, "event": path})
        self.round, self.recoveries = 0, self.recoveries + 1
        return self.wait(seconds, "recovering").wait(0.1)

    def stall(self):
        for name, lines in [("all.notes", self.notes), ("all.jsonl", self.events)]:
            (self.folder / name).write_text("".join(f"{json.dumps(line)}\n" for line in lines))
        return longest_stall(Record(self.folder))


def storm(story, faults=10, rounds=30, round_seconds=ROUND_SECONDS, recovery_seconds=0.5):
    for _ in range(faults):
        story.fault().recover(recovery_seconds).run(rounds, round_seconds)
    return story


def test_faults_that_come_faster_than_a_fixed_commit_cost_the_recoveries_and_the_last_attempt(tmp_path):
    assert storm(Story(tmp_path)).stall() == pytest.approx(10 * 0.7 + 30 * ROUND_SECONDS)


def test_with_one_fault_nothing_is_excused(tmp_path):
    assert Story(tmp_path).fault().recover(40).run(39).stall() == pytest.approx(40.2 + 39 * ROUND_SECONDS)


@pytest.mark.parametrize("tell", [
    pytest.param(lambda folder: storm(Story(folder, commit_every=None)), id="auto never commits"),
    pytest.param(lambda folder: storm(Story(folder, furthest=50), rounds=45), id="commits are missed"),
    pytest.param(lambda folder: storm(Story(folder), recovery_seconds=4), id="recoveries are slow"),
    pytest.param(lambda folder: storm(Story(folder), faults=3, round_seconds=0.9), id="it crawls after a recovery"),
    pytest.param(lambda folder: storm(Story(folder), faults=2).wait(44).fault().recover(), id="it hangs in between"),
    pytest.param(lambda folder: storm(Story(folder)).wait(40), id="it hangs after the faults"),
])
def test_a_storm_of_faults_does_not_hide_that(tmp_path, tell):
    assert tell(tmp_path).stall() > LONGEST_STALL_SECONDS


@pytest.mark.parametrize("path", ["rollback", "replay"])
@pytest.mark.parametrize("lasts, noted_by", [(1, 1), (100, 1), (100, 16)])
def test_one_fault_does_not_excuse_a_livelock(tmp_path, path, lasts, noted_by):
    story = Story(tmp_path).fault(lasts, noted_by).recover()
    for _ in range(10):
        story.run(30).recover(path=path)
    assert story.stall() > LONGEST_STALL_SECONDS


def test_a_fault_that_has_healed_does_not_excuse_a_later_rollback(tmp_path):
    story = Story(tmp_path)
    for _ in range(10):
        story.fault().run(20).recover().run(10)
    assert story.stall() > LONGEST_STALL_SECONDS


@pytest.mark.parametrize("lane, expected", zip(LANES, [{None, 7, 40}, {None, 7, 40}, {None, 6}]))
def test_a_series_records_how_often_its_jobs_commit(tmp_path, monkeypatch, lane, expected):
    monkeypatch.setattr(sys, "argv", f"series.py {lane} --host h0 --hosts h0 --record {tmp_path}/record "
                                     f"--disk {tmp_path}/disk --until inf --seed 1 none".split())
    recorded = set()
    for _, share in zip(range(15), shares(parse_options())):
        every = Record(share.recorder.folder).job["commit_every"]
        assert "--commit" not in share.program or f"--commit {every or 'auto'} " in " ".join(share.program)
        recorded.add(every)
    assert recorded == expected
