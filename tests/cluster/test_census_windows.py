"""Windows of snapshots and batches of levels change no byte of the catalog, whatever fails."""

import random

import pytest
from harness import BLOCKWORK, Jobs, words
from oceans import census, check, swirls
from shim import Shim

DECOMPOSITION = "--smooth 3 --blocks 100,1,3,2"
WINDOWS = "--window 3 --batch 2"
# For each of two batches the ghost swap and sigma's two rounds. Then the sides, the collecting, the
# links, one round for the tracks, and four for the merge of the totals.
ROUNDS_IN_WINDOW = 14


@pytest.fixture(scope="module")
def ocean(tmp_path_factory):
    chunked = dict(zlib=True, chunksizes=(2, 1, 40, 35))
    return swirls((100, 3, 40, 60), storage=chunked).write(tmp_path_factory.mktemp("windows") / "ocean.nc")


@pytest.fixture(scope="module")
def expected(ocean):
    catalog = census(Jobs(ocean.parent), ocean, DECOMPOSITION, "--window 100", layout="--processes 1")
    assert len({row["track"] for row in check(catalog, ocean, "--smooth 3")}) > 1
    return catalog.read_bytes()


@pytest.mark.parametrize("seed", range(12))
def test_random_decompositions_windows_and_batches(jobs, seed):
    draw = random.Random(seed)
    shape = (draw.randint(2, 23), draw.randint(1, 5), draw.randint(20, 40), draw.randint(20, 50))
    path = swirls(shape, seed, size=2.5).write(jobs.folder / "ocean.nc")
    criteria = draw.choice(["--smooth 1", "--smooth 2 --min-cells 1", "--smooth 55", "--threshold=-1e-14"])
    blocks = ",".join(str(draw.randint(1, most)) for most in (shape[0], shape[1], 3, 4))
    decomposition = f"{criteria} --blocks {blocks}"
    whole = census(jobs, path, decomposition, f"--window {shape[0]} --batch {shape[1]}", name="whole.csv")
    assert check(whole, path, criteria)
    for window in (1, draw.randint(2, shape[0]), draw.randint(2, 5)):
        division = f"--window {window} --batch {draw.randint(1, 3)}"
        catalog = census(jobs, path, decomposition, division, layout="--machines 2 --processes 2")
        assert catalog.read_bytes() == whole.read_bytes(), division


def test_a_track_through_every_window(jobs):
    still = swirls((1, 1, 30, 40), land=0.05)
    ocean = swirls((37, 1, 30, 40))
    ocean.u[:], ocean.v[:] = still.u, still.v
    path = ocean.write(jobs.folder / "ocean.nc")
    for decomposition in ("--blocks 37,1,2,1 --window 11", "--blocks 1,1,4,5 --window 18", "--window 5"):
        rows = check(census(jobs, path, decomposition), path)
        assert {row["track"] for row in rows} == {row["id"] for row in rows if row["snapshot"] == "0"}


@pytest.mark.parametrize("how", ["", "--commit every", "--commit 2 --recovery rollback"])
@pytest.mark.parametrize("round", range(ROUNDS_IN_WINDOW, 2 * ROUNDS_IN_WINDOW + 2))
def test_a_death_in_each_round_of_a_window_and_between_windows(jobs, ocean, expected, round, how):
    """No worker has finished more than two windows by then, so over half of them are still to be done."""
    catalog = jobs.folder / "catalog.csv"
    job = jobs.start("census", ocean, DECOMPOSITION, WINDOWS, "-o", catalog, "--machines 4 --processes 2", how,
                     f"--kill m{round % 4}@{round}")
    outcome = job.outcome()
    assert outcome["windows"] == 34 and outcome["recoveries"] >= 1 and outcome["blocks_moved"] > 0
    assert catalog.read_bytes() == expected
    assert not [note for note in job.events() if note["event"].endswith("-differs")]


def test_auto_commits_the_windows_that_are_finished_in_order(jobs):
    endless = "--synthetic 300000,3,64,128 --blocks 300000,1,3,2"
    job = jobs.start("census", endless, WINDOWS, "--machines 2 --processes 1 -o", jobs.folder / "catalog.csv")
    committed = 0
    for _ in range(3):
        status = job.wait_for_commit(committed + 1)
        committed = status["committed_round"]
        assert committed <= status["round"]


def test_a_resume_goes_on_from_the_end_of_a_window(jobs, ocean, expected):
    catalog = jobs.folder / "catalog.csv"
    shim = Shim.create(jobs.folder / "dials")
    shim.paces_results = True
    command = words(BLOCKWORK, "census", ocean, DECOMPOSITION, WINDOWS, "-o", catalog,
                    "--machines 2 --processes 2 --commit every --dir", jobs.folder / "job")
    job = jobs.spawn([*shim.prefix, *command], jobs.folder / "job")
    assert job.wait_for(lambda status: status["committed_round"] or shim.allow(1))["round"] < 34
    job.kill()
    assert not catalog.exists()
    assert jobs.resume(job).outcome()["state"] == "done"
    assert catalog.read_bytes() == expected
