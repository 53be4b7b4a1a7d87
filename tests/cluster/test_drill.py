"""The drill against its reference: undisturbed, and with a machine destroyed in each round."""

import pytest
from harness import drill_answer

LOADS = [
    "",
    "--blocks 1,1,1 --rounds 3",
    "--blocks 1,1,2 --rounds 1",
    "--blocks 1,1,13 --rounds 7 --merge-every 2",
    "--blocks 3,5,7 --rounds 9 --hot moving --merge-every 1 --seed 7",
    "--blocks 2,4,4 --rounds 4 --hot fixed --ghost-bytes 131072",
    "--blocks 4,4,4 --ghost-bytes 0 --state-bytes 8",
    "--blocks 2,2,4 --rounds 2 --merge-bytes 1048576",
    "--blocks 16,16,16 --rounds 5 --ghost-bytes 8 --state-bytes 64 --merge-bytes 16",
]
LAYOUTS = [
    "--machines 1 --processes 1",
    "--machines 1 --processes 5",
    "--machines 2 --processes 1 --commit every",
    "--machines 3 --processes 2 --commit 2",
    "--machines 7 --processes 3",
]


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("load", LOADS)
def test_every_layout_gives_the_reference_answer(jobs, load, layout):
    outcome = jobs.start("drill", load, layout).outcome()
    assert (outcome["state"], outcome["answer"]) == ("done", drill_answer(load))


@pytest.mark.sanitized
@pytest.mark.parametrize("schedule", ["60", "2,30", "30,2", "3,4,5", "5,3,2,2", "2,2,15"])
def test_every_schedule_gives_the_reference_answer(jobs, schedule):
    load = "--blocks 3,4,5 --rounds 4 --merge-every 2"
    outcome = jobs.start("drill", load, "--machines 3 --processes 2 --schedule", schedule).outcome()
    assert outcome["answer"] == drill_answer(load)
    assert outcome["schedules"] and all(
        sizes == [int(k) for k in schedule.split(",")] for sizes in outcome["schedules"])


# Two exchanges, a merge of four levels and its way back; then the same again, up to the last level.
SHORT_LOAD = "--blocks 4,8,8 --rounds 4 --merge-every 2 --state-bytes 4096 --ghost-bytes 512"
SHORT_LAYOUT = "--machines 4 --processes 2 --schedule 4,4,4,4"
SHORT_ROUNDS = 13


@pytest.mark.parametrize("how", ["", "--commit every", "--commit every --recovery rollback",
                                 "--commit 3"])
@pytest.mark.parametrize("victim", ["m0", "m2"], ids=["coordinator", "follower"])
@pytest.mark.parametrize("round", range(1, SHORT_ROUNDS + 1))
def test_a_machine_and_its_store_destroyed_in_each_round(jobs, round, victim, how):
    job = jobs.start("drill", SHORT_LOAD, SHORT_LAYOUT, how, f"--kill {victim}@{round}")
    outcome = job.outcome()
    assert outcome["answer"] == drill_answer(SHORT_LOAD)
    assert outcome["recoveries"] >= 1
    assert not (job.dir / victim).exists()


@pytest.mark.sanitized
@pytest.mark.parametrize("fault", ["--kill m0@5", "--kill m1@5", "--freeze m0@5", "--freeze m3@5"])
def test_death_in_round_3_of_a_merge_of_4_rounds(jobs, fault):
    job = jobs.start("drill", SHORT_LOAD, SHORT_LAYOUT, "--commit every", fault)
    outcome = job.outcome()
    assert outcome["answer"] == drill_answer(SHORT_LOAD)
    assert outcome["recoveries"] >= 1 and outcome["blocks_moved"] >= 256 // 4


@pytest.mark.parametrize("ledger", ["dir", "etcd"])
def test_a_job_that_is_done_shows_its_last_round(jobs, ledger):
    job = jobs.start("drill", SHORT_LOAD, SHORT_LAYOUT, "--ledger", ledger)
    job.outcome()
    last = SHORT_ROUNDS + 1  # the way back from the last merge
    assert job.status()["round"] == last and f"done, round {last}," in job.stderr


def test_states_and_envelopes_of_several_segments_are_copied_and_restored(jobs):
    load = "--blocks 1,1,3 --rounds 3 --state-bytes 20000000 --ghost-bytes 10000000"
    job = jobs.start("drill", load, "--machines 3 --processes 1 --commit every --kill m1@3")
    outcome = job.outcome()
    assert outcome["answer"] == drill_answer(load)
    assert outcome["commits"] >= 1 and outcome["recoveries"] >= 1


def test_a_job_that_is_down_to_one_machine_finishes_and_says_so(jobs):
    job = jobs.start("drill", SHORT_LOAD, "--machines 2 --processes 2 --commit every --kill m1@4")
    assert job.outcome()["answer"] == drill_answer(SHORT_LOAD)
    assert "only one copy" in job.stderr


def test_a_fault_whose_round_never_comes_is_warned_of(jobs):
    job = jobs.start("drill --rounds 3 --machines 4 --processes 1 --kill m1@2 --kill m2@500 --freeze m3@600")
    assert job.outcome()["recoveries"] >= 1
    assert "--kill m2@500 did nothing" in job.stderr and "--freeze m3@600 did nothing" in job.stderr
    assert "m1@2 did nothing" not in job.stderr
