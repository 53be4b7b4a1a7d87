"""For one decomposition, the catalog is the same to the byte whatever the layout, schedule or faults."""

import pytest
from harness import BLOCKWORK, words
from oceans import census, check, swirls
from shim import FOR_EVER, Shim

DECOMPOSITION = "--smooth 3 --blocks 4,1,4,4"
LAYOUT = "--machines 4 --processes 2 --schedule 4,4,4"
# The ocean is one window, which all machines share. It takes the ghost swap, two rounds for sigma,
# three exchanges, one more for the tracks, and five for the merge of the totals.
ROUNDS = 12


@pytest.fixture
def ocean(jobs):
    return swirls((6, 3, 40, 60)).write(jobs.folder / "ocean.nc")


@pytest.fixture
def expected(jobs, ocean):
    catalog = census(jobs, ocean, DECOMPOSITION, name="expected.csv", layout="--processes 1")
    assert check(catalog, ocean, "--smooth 3")
    return catalog.read_bytes()


@pytest.mark.parametrize("decomposition, layouts", [
    (DECOMPOSITION, ["--processes 7", "--machines 3 --processes 2 --commit every", "--schedule 64"]),
    ("--blocks 3,2,5,3", ["--schedule 90", "--schedule 3,5,6", "--machines 2 --schedule 2,45"]),
    ("", ["--processes 5", "--machines 4 --processes 1"]),
])
def test_layouts_and_schedules(jobs, ocean, decomposition, layouts):
    layouts = [each if "--processes" in each else f"{each} --processes 3" for each in layouts]
    catalogs = {census(jobs, ocean, decomposition, layout=layout).read_bytes()
                for layout in ["--processes 1", *layouts]}
    assert len(catalogs) == 1


@pytest.mark.parametrize("how", ["", "--commit every", "--commit every --recovery rollback"])
@pytest.mark.parametrize("victim", ["m0", "m2"], ids=["coordinator", "follower"])
@pytest.mark.parametrize("round", range(1, ROUNDS + 1))
def test_a_machine_and_its_store_destroyed_in_each_round(jobs, ocean, expected, round, victim, how):
    catalog = jobs.folder / "catalog.csv"
    job = jobs.start("census", ocean, DECOMPOSITION, "-o", catalog, LAYOUT, how, f"--kill {victim}@{round}")
    assert job.outcome()["recoveries"] >= 1
    assert job.outcome()["blocks_moved"] > 0 or victim == "m0"  # which alone knew that the window had been dealt
    assert not (job.dir / victim).exists()
    assert catalog.read_bytes() == expected
    # A callback that is not deterministic would still give the answer, but by the slow path.
    assert not [note for note in job.events() if note["event"].endswith("-differs")]


def test_the_rounds_above_are_all_that_there_are(jobs, ocean):
    job = jobs.start("census", ocean, DECOMPOSITION, "-o", jobs.folder / "catalog.csv", LAYOUT,
                     f"--kill m2@{ROUNDS + 1}")
    assert job.outcome()["recoveries"] == 0 and f"m2@{ROUNDS + 1} did nothing" in job.stderr


@pytest.mark.parametrize("round", [1, 6])
def test_a_death_while_blocks_share_compressed_chunks(jobs, round):
    ocean = swirls((6, 3, 40, 60), storage=dict(zlib=True, chunksizes=(2, 1, 40, 60)))
    path = ocean.write(jobs.folder / "ocean.nc")
    assert check(census(jobs, path, DECOMPOSITION, layout=f"{LAYOUT} --kill m1@{round}"), path, "--smooth 3")


@pytest.mark.parametrize("how", ["", "--commit 7", "--commit 7 --recovery rollback"])
@pytest.mark.parametrize("round", [2, 13, 25, 46])
def test_a_death_while_smoothing_in_stages(jobs, ocean, round, how):
    """Each batch takes 13 ghost swaps and two rounds for sigma, so the last death is after the third batch."""
    decomposition = "--smooth 50 --blocks 1,1,4,4 --batch 1"  # so that ghosts cross machines
    expected = census(jobs, ocean, decomposition, name="expected.csv", layout="--processes 1")
    assert check(expected, ocean, "--smooth 50")
    catalog = jobs.folder / "catalog.csv"
    job = jobs.start("census", ocean, decomposition, "-o", catalog, "--machines 4 --processes 2", how,
                     f"--kill m2@{round}")
    assert job.outcome()["recoveries"] >= 1 and job.outcome()["blocks_moved"] > 0
    assert catalog.read_bytes() == expected.read_bytes()
    assert not [note for note in job.events() if note["event"].endswith("-differs")]


@pytest.mark.parametrize("option, is_replayed", [("", True), ("--recovery rollback", False)])
@pytest.mark.parametrize("round, division", [(3, "--window 7"), (23, "--window 4 --batch 2 --commit 100000")])
def test_a_death_while_blocks_take_their_snapshots_in_batches(jobs, round, division, option, is_replayed):
    """All machines share each window, so none can duplicate the victim's work. Round 23 is in the second window."""
    ocean = "--synthetic 7,4,1024,1024 --smooth 3"
    expected, catalog = jobs.folder / "expected.csv", jobs.folder / "catalog.csv"
    jobs.start("census", ocean, "--blocks 7,1,3,1 --processes 2 -o", expected).outcome()
    job = jobs.start("census", ocean, "--blocks 1,1,3,1 --machines 3 --processes 1", f"--kill m1@{round}",
                     division, option, "-o", catalog)
    assert job.outcome()["recoveries"] >= 1
    assert catalog.read_bytes() == expected.read_bytes()
    assert any(note["event"] == "rollback" for note in job.events()) != is_replayed


@pytest.mark.parametrize("fault", ["", "--kill m1@30"])
def test_machines_share_a_snapshot_that_fits_on_none(jobs, fault):
    """By the census's own estimate, the runs of one snapshot alone take a machine's 55 MB."""
    ocean = "--synthetic 4,32,1200,1800 --blocks 4,1,6,3"
    expected = census(jobs, ocean, name="expected.csv", layout="--processes 1").read_bytes()
    assert census(jobs, ocean, fault, layout="--machines 4 --processes 1 --memory 55M").read_bytes() == expected
    assert jobs.latest.outcome()["blocks_moved"] > 0 if fault else "spilled_bytes" not in jobs.latest.outcome()


@pytest.mark.sanitized  # as one that uses the shim, which must work under a sanitizer too
def test_the_catalog_is_reported_only_once_its_name_is_synced(jobs, ocean):
    """Or a loss of power could take back the rename, and leave an older catalog or none."""
    catalog = jobs.folder / "output/catalog.csv"
    catalog.parent.mkdir()

    def count_syncs(name, part_of_path):
        shim = Shim.create(jobs.folder / f"{name}-dials")
        shim.allow(FOR_EVER)
        shim.slow_syncs(10, part_of_path)
        command = [*shim.prefix, BLOCKWORK, *words("census", ocean, DECOMPOSITION, "--processes 1 --json -o", catalog)]
        assert jobs.spawn([*command, "--dir", jobs.folder / name], jobs.folder / name).outcome()["eddies"] > 0
        catalog.unlink()
        return shim.syncs_delayed

    # The file may be synced more than once, so only the difference shows that its folder was.
    assert 0 < count_syncs("file", "/output/") < count_syncs("file-and-folder", "/output")


@pytest.mark.parametrize("storage", [dict(contiguous=True), dict(zlib=True, chunksizes=(1, 3, 175, 24))])
def test_a_death_where_blocks_differ_in_their_sea(jobs, storage):
    path = swirls((4, 4, 525, 48), storage=storage).write(jobs.folder / "ocean.nc")
    assert check(census(jobs, path, "--blocks 4,1,3,2", layout="--machines 3 --processes 2 --kill m1@2"), path, "")
