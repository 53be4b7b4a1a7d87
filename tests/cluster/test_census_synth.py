"""The synthetic ocean: what census.md says of it, and that it is one field however it is made."""

import hashlib

import netCDF4
import numpy as np
import pytest
from harness import blockwork
from oceans import census, check, read_rows, reference_w


def synth(jobs, *arguments, name="synth.nc"):
    done = blockwork("synth", *arguments, "-o", jobs.folder / name)
    assert done.returncode == 0, done.stderr
    return jobs.folder / name


def velocities(path):
    with netCDF4.Dataset(path) as file:
        file.set_auto_mask(False)
        return np.stack([file["u"][:], file["v"][:]], axis=1)


def share_of_sea_in_cores(path, smooth):
    w, sea = reference_w(path, smooth)
    return np.sum(w < -0.2 * np.nanstd(w, axis=(1, 2), keepdims=True)) / sea.sum()


@pytest.mark.parametrize("smooth", [2, 8])
@pytest.mark.parametrize("shape, seed", [((3, 1, 300, 700), 1), ((2, 16, 128, 256), 2),
                                         ((2, 42, 160, 240), 3), ((2, 4, 512, 1024), 4)])
def test_it_looks_like_an_ocean(jobs, shape, seed, smooth):
    size = ",".join(map(str, shape))
    path = synth(jobs, size, "--seed", seed)
    rows = check(census(jobs, path, "--smooth", smooth), path, "--smooth", smooth)
    land = np.isnan(velocities(path)[0, 0])
    assert 0.27 < land.mean() < 0.33
    assert 0.12 < share_of_sea_in_cores(path, smooth) < 0.25
    assert len(rows) >= np.prod(shape) / 20_000
    assert len({row["track"] for row in rows}) < 0.7 * len(rows)


def test_eddies_drift_crowd_into_jets_and_cross_the_seam(jobs):
    rows = read_rows(census(jobs, "--synthetic 6,2,512,1024"))
    starts = {row["id"]: row for row in rows}
    moves = [abs(float(row["x"]) - float(starts[row["track"]]["x"]))
             for row in rows if row["snapshot"] == "5"]
    assert np.median(moves) > 360 / 1024
    assert any(move > 350 for move in moves)
    phases = np.array([(float(row["y"]) + 70) / 140 * 3 % 1 for row in rows])
    assert np.sum(abs(phases - 0.5) < 0.125) > 1.3 * np.sum(abs(phases - 0.5) > 0.375)


@pytest.mark.sanitized
@pytest.mark.parametrize("size, decomposition", [("3,5,70,130", "1,1,1,1"), ("3,5,70,130", "2,3,9,17"),
                                                 ("2,1,9,7", "1,1,3,7")])
def test_each_block_makes_its_part_of_the_same_field(jobs, size, decomposition):
    path = synth(jobs, size, "--seed 5")
    from_file = census(jobs, path, "--blocks", decomposition, name="file.csv")
    made = census(jobs, "--synthetic", size, "--seed 5 --blocks", decomposition)
    assert made.read_bytes() == from_file.read_bytes()


def test_snapshots_are_a_slice_of_the_whole(jobs):
    whole = velocities(synth(jobs, "6,2,40,64"))
    part = synth(jobs, "6,2,40,64 --snapshots 2:5", name="part.nc")
    assert velocities(part).tobytes() == whole[2:5].tobytes()
    with netCDF4.Dataset(part) as file:
        assert list(file["time"][:]) == [2, 3, 4]
    assert velocities(synth(jobs, "6,2,40,64 --seed 2")).tobytes() != whole.tobytes()


def test_the_field_is_the_same_on_every_processor(jobs):
    """Machines of one job must agree on it to the bit. A deliberate change needs a new digest."""
    field = velocities(synth(jobs, "2,3,50,90"))
    assert hashlib.sha256(field.tobytes()).hexdigest()[:16] == "8c65dc4d0619d6ff"
