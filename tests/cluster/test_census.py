"""The census against its reference: hard cases, every kind of file, and random ones."""

import netCDF4
import numpy as np
import pytest
from harness import ROOT
from oceans import Ocean, census, check, checked_census, read_rows, reference_w, swirls

SHAPE = (4, 3, 30, 44)
REAL = ROOT.parent / "shared/data/nrt_global_allsat_phy_l4_20190223_20190226.nc"


@pytest.mark.skipif(not REAL.exists(), reason="the satellite data is not here")
@pytest.mark.parametrize("decomposition", ["", "--blocks 1,1,7,9", "--blocks 1,1,1,480"])
def test_real_satellite_data(jobs, decomposition):
    names = "--u ugos --v vgos"
    assert len(check(census(jobs, REAL, names, decomposition), REAL, names)) == 6289


@pytest.mark.sanitized
@pytest.mark.parametrize("decomposition", ["", "1,1,1,1", "4,1,1,1", "1,3,1,1", "1,1,30,1", "1,1,1,44",
                                           "3,2,4,5", "2,1,1,2", "4,3,15,11"])
def test_any_decomposition(jobs, decomposition):
    rows = checked_census(jobs, swirls(SHAPE), "--smooth 3", [decomposition])
    assert len(rows) > len({row["track"] for row in rows}) > 10


def test_blocks_of_one_cell(jobs):
    assert checked_census(jobs, swirls((2, 2, 10, 12), size=1), "--min-cells 1", ["2,2,10,12"])


@pytest.mark.parametrize("options", [
    "--smooth 0", "--smooth 1", "--smooth 50", "--sigma 0", "--sigma 1.5", "--min-cells 1",
    "--min-cells 40", "--threshold=-2e-13", "--threshold=-2e-13 --sigma 9"])
def test_options(jobs, options):
    assert checked_census(jobs, swirls(SHAPE), options, ["1,1,1,1", "2,2,5,3"])


@pytest.mark.sanitized
@pytest.mark.parametrize("options", ["--smooth 48", "--smooth 65 --zero-is-land", "--smooth 66",
                                     "--smooth 130 --threshold=-1e-16"])
def test_smoothing_in_stages(jobs, options):
    ocean = swirls((5, 3, 60, 90), size=5, **FILES["shuffled"])
    ocean.u[..., 20:30, 8:20] = ocean.v[..., 20:30, 8:20] = 0.25
    ocean.u[..., 35:48, :] = np.nan  # rows that the passes skip
    assert checked_census(jobs, ocean, options, ["1,1,1,1", "2,2,3,4", "5,3,1,2", "1,1,20,1"])


def test_a_fine_decomposition_goes_in_batches_across_files_of_different_kinds(jobs):
    whole = swirls((5, 3, 200, 300), size=4)
    whole.u[..., 50:90, 50:90] = whole.v[..., 50:90, 50:90] = 0
    paths = [Ocean(whole.u[a:b], whole.v[a:b], first_day=a, **FILES[kind]).write(jobs.folder / f"{kind}.nc")
             for a, b, kind in [(0, 2, "classic"), (2, 5, "shuffled doubles")]]
    for options in "--smooth 3 --zero-is-land", "--smooth 9":
        assert check(census(jobs, *paths, options, "--blocks 1,1,40,30"), *paths, options)


@pytest.mark.parametrize("metres", [1e-25, 1e22])
def test_areas_beyond_the_range_of_a_float(jobs, metres):
    ocean = swirls(SHAPE, x=UNEVEN * metres, y=UNEVEN[:30] * metres, units=("m", "m"))
    ocean.u *= metres
    ocean.v *= metres
    assert checked_census(jobs, ocean, "--land-is-marked", ["2,1,2,2"])


def test_a_threshold_may_follow_as_a_word_of_its_own(jobs):
    path = swirls(SHAPE).write(jobs.folder / "ocean.nc")
    assert check(census(jobs, path, "--threshold -2e-13"), path, "--threshold=-2e-13")


def test_zero_is_land_only_when_asked(jobs):
    ocean = swirls(SHAPE)
    ocean.u[..., 5:12, 8:20] = 0
    ocean.v[..., 7:14, 10:25] = -0.0
    assert (checked_census(jobs, ocean, "--zero-is-land", ["1,1,3,3"])
            != checked_census(jobs, ocean))


UNEVEN = np.cumsum(1 + np.random.default_rng(1).random(44))


@pytest.mark.parametrize("grid", [
    dict(x=np.arange(44)[::-1] * 360 / 44 - 180, y=np.linspace(90, -90, 30)),
    dict(x=170 + UNEVEN, y=-UNEVEN[:30], depth=np.array([-1., -7, -50])),
    dict(x=UNEVEN / 1e3, y=UNEVEN[:30] / 1e3, depth=np.array([9., 2, 30])),
    dict(x=5e6 + 900 * UNEVEN, y=UNEVEN[:30] - 20, units=("m", "km")),
    dict(x=-UNEVEN, y=700 * UNEVEN[:30], units=("Kilometers", "metre")),
    dict(x=np.linspace(0, 360, 44)),  # the seam's longitude twice
], ids=["falling", "date line", "tiny", "metres", "spelled out", "closed"])
def test_coordinates(jobs, grid):
    assert checked_census(jobs, swirls(SHAPE, **grid), decompositions=["1,1,1,1", "2,3,3,4"])


@pytest.mark.parametrize("axes, shape", [(("y", "x"), (1, 1)), (("time", "y", "x"), (3, 1)),
                                         (("depth", "y", "x"), (1, 3))])
@pytest.mark.parametrize("records", [False, True])
@pytest.mark.parametrize("format", ["NETCDF4", "NETCDF3_64BIT_OFFSET"])
def test_absent_axes(jobs, axes, shape, records, format):
    ocean = swirls((*shape, 12, 2000), axes=axes, records=records, format=format,
                   y=np.arange(12) * 0.18)
    assert checked_census(jobs, ocean, decompositions=[f"{shape[0]},{shape[1]},2,3"])


def packed(dtype, scale, offset=0.25, **how):
    return dict(dtype=dtype, attributes=dict(scale_factor=scale, add_offset=offset), **how)


FILES = {
    "classic": dict(format="NETCDF3_CLASSIC"),
    "records": dict(format="NETCDF3_64BIT_OFFSET", records=True, dtype="f8"),
    "padded records": packed("i1", 0.011, fill=-127, format="NETCDF3_CLASSIC", records=True),
    "cdf5": packed("u2", 1e-4, -2, format="NETCDF3_64BIT_DATA", records=True),
    "big-endian": dict(dtype=">f4", storage=dict(endian="big")),
    "big-endian chunks": dict(dtype=">f4", storage=dict(endian="big", zlib=True)),
    "chunks": dict(records=True, storage=dict(chunksizes=(1, 2, 7, 10))),
    "deflated": dict(storage=dict(zlib=True, shuffle=False, chunksizes=(3, 1, 29, 43))),
    "shuffled": packed("i2", np.float32(1e-4), fill=-32768, storage=dict(zlib=True)),
    "shuffled doubles": dict(dtype="f8", storage=dict(zlib=True, chunksizes=(1, 3, 8, 8))),
    "checksummed": dict(storage=dict(zlib=True, fletcher32=True, chunksizes=(2, 2, 16, 16))),
    "bytes": packed("u1", 0.01, -1.1, fill=255, storage=dict(zlib=True)),
    "int32": packed("i4", 1e-8),
    "uint32": packed("u4", 1e-9, -2),
    "int64": packed("i8", 1e-17, fill=-2**62),
    "uint64": packed("u8", 1e-17, -2, fill=2**62),
    "nan": dict(fill=np.nan),
    "missing values": dict(fill=-999, attributes=dict(missing_value=np.array([1e20, -9.9]))),
}


@pytest.mark.sanitized
@pytest.mark.filterwarnings("ignore:.*cannot be safely cast")
@pytest.mark.parametrize("kind", FILES)
def test_kinds_of_file(jobs, kind):
    assert checked_census(jobs, swirls((4, 3, 29, 43), **FILES[kind]), decompositions=["", "3,2,3,4"])


@pytest.mark.sanitized
@pytest.mark.parametrize("how", [dict(storage=dict(chunksizes=(2, 2, 110, 170))),
                                 dict(dtype=">f8", storage=dict(endian="big"), records=True)])
def test_chunks_large_enough_to_be_mapped(jobs, how):
    assert checked_census(jobs, swirls((3, 3, 250, 400), size=4, **how), decompositions=["", "2,2,3,5"])


def test_attributes_written_as_text(jobs):
    path = swirls(SHAPE, **packed("i2", 1e-4)).write(jobs.folder / "ocean.nc")
    with netCDF4.Dataset(path, "a") as file:
        file["u"].setncattr("scale_factor", "2e-4")
    assert check(census(jobs, path), path)


def test_files_of_different_kinds_are_joined(jobs):
    whole = swirls((7, 3, 30, 44))
    parts = zip([0, 2, 3, 3, 6], [2, 3, 3, 6, 7], ["shuffled", "classic", "records", "cdf5", "nan"])
    paths = [Ocean(whole.u[a:b], whole.v[a:b], first_day=a, **FILES[kind]).write(jobs.folder / f"{kind}.nc")
             for a, b, kind in parts]
    for decomposition in "", "--blocks 1,1,2,2", "--blocks 3,2,2,1":
        assert {row["snapshot"] for row in check(census(jobs, *paths, decomposition), *paths)} == set("0123456")


@pytest.mark.parametrize("zlib", [False, True])
def test_components_of_different_kinds_with_unwritten_chunks(jobs, zlib):
    ocean = swirls((4, 1, 200, 200), size=4)
    path = ocean.write(jobs.folder / "ocean.nc")
    with netCDF4.Dataset(path, "a") as file:
        north = file.createVariable("north", "f8", ocean.axes, zlib=zlib, chunksizes=(1, 1, 99, 190))
        north[:3, :, :120] = ocean.v[:3, :, :120]
    assert check(census(jobs, path, "--v north --blocks 2,1,2,3"), path, "--v north")


@pytest.mark.parametrize("zlib", [False, True])
def test_a_component_with_fewer_records_and_no_fill(jobs, zlib):
    ocean = swirls((4, 1, 140, 140), size=4, records=True)
    path = ocean.write(jobs.folder / "ocean.nc")
    with netCDF4.Dataset(path, "a") as file:
        north = file.createVariable("north", "f4", ocean.axes, zlib=zlib, fill_value=False,
                                    chunksizes=(2, 1, 140, 140))
        north[:3] = ocean.v[:3]
    rows = check(census(jobs, path, "--v north"), path, "--v north")
    assert {row["snapshot"] for row in rows} == set("012")


@pytest.mark.parametrize("zlib", [False, True])
def test_unwritten_chunks_are_land_even_without_fill(jobs, zlib):
    # The reference reads whatever was in memory there, so it judges a twin that is filled.
    ocean = swirls(SHAPE)
    path = ocean.write(jobs.folder / "ocean.nc")
    with netCDF4.Dataset(path, "a") as file:
        for name, fill in ("bare", False), ("filled", None):
            file.createVariable(name, "f4", ocean.axes, zlib=zlib, fill_value=fill,
                                chunksizes=(1, 1, 10, 44))[:, :, :20] = ocean.v[:, :, :20]
    assert check(census(jobs, path, "--v bare"), path, "--v filled")


@pytest.mark.parametrize("how", [{}, dict(records=True), dict(storage=dict(zlib=True))])
def test_a_file_that_begins_with_a_user_block(jobs, how):
    path = swirls((2, 1, 140, 140), size=4, **how).write(jobs.folder / "ocean.nc")
    path.write_bytes(bytes(1024) + path.read_bytes())
    assert check(census(jobs, path, "--blocks 1,1,2,3"), path)


@pytest.mark.sanitized
def test_many_files_keep_their_order_encodings_and_times(jobs):
    whole = swirls((2 * len(FILES), 1, 29, 43))
    kinds = [kind for kind in FILES if "chunksizes" not in FILES[kind].get("storage", {})]
    paths = [Ocean(whole.u[2 * i:][:2], whole.v[2 * i:][:2], **FILES[kind])
             .write(jobs.folder / f"{i}.nc") for i, kind in enumerate(kinds)]
    rows = check(census(jobs, *paths, "--ignore-dates"), *paths)
    with netCDF4.Dataset(census(jobs, *paths, "--ignore-dates", name="catalog.nc")) as file:
        assert list(file["time"][:]) == [int(row["snapshot"]) % 2 for row in rows]


def test_a_long_track_through_many_files(jobs):
    one = swirls((1, 1, 20, 24), axes=("y", "x")).write(jobs.folder / "one.nc")
    for decomposition in "", "--blocks 300,1,1,2", "--blocks 2,1,5,4":
        rows = check(census(jobs, *[one] * 300, decomposition), *[one] * 300)
        assert len(rows) == 300 * len({row["track"] for row in rows}) > 0


@pytest.mark.parametrize("shape", [(2, 1, 1, 9), (2, 2, 9, 1), (1, 1, 2, 2), (2, 1, 9, 2),
                                   (2, 1, 9, 3)])
def test_grids_with_hardly_an_interior(jobs, shape):
    checked_census(jobs, swirls(shape, land=0), "--smooth 7 --min-cells 1")


@pytest.mark.parametrize("speed", [0, 1], ids=["still", "uniform"])
def test_no_eddies(jobs, speed):
    field = np.full(SHAPE, float(speed))
    assert checked_census(jobs, Ocean(field, field), decompositions=["", "2,1,2,2"]) == []


def rotation(shape, noise):
    """The whole plane turns as one, so that W has a mean far greater than its sigma."""
    y, x = np.indices(shape)[2:].astype(float)
    u = noise * np.random.default_rng(2).normal(size=shape) - y
    return Ocean(u, x, x=x[0, 0, 0], y=y[0, 0, :, 0], units=("m", "m"))


def test_sigma_does_not_cancel(jobs):
    ocean = rotation((1, 1, 30, 44), noise=2e-6)
    w, _ = reference_w(ocean.write(jobs.folder / "ocean.nc"), smooth=0)
    sigmas = -np.nanmean(w) / np.nanstd(w)  # which cuts through the middle of W
    assert sigmas > 1e5
    options = f"--smooth 0 --min-cells 1 --sigma {sigmas}"
    rows = checked_census(jobs, ocean, options, ["1,1,1,1", "1,1,6,4"])
    assert 0.2 < sum(int(row["cells"]) for row in rows) / w.size < 0.7


def test_one_eddy_that_winds_through_every_block(jobs):
    ocean = rotation((2, 2, 61, 40), noise=0)
    ocean.u[..., 5::10, :-6] = ocean.u[..., 10::10, 6:] = np.nan
    rows = checked_census(jobs, ocean, "--smooth 0", ["1,2,20,13"])
    assert [row["track"] for row in rows] == [rows[0]["id"]] * 2


def test_an_eddy_that_rings_the_globe(jobs):
    # The flow turns wherever v rises with x. Levels that are out of step join those bands in a ring.
    _, level, row, column = np.indices((2, 2, 12, 48)).astype(float)
    ocean = Ocean(-row, (column + 6 * level) % 12, y=np.linspace(10, 30, 12))
    rows = checked_census(jobs, ocean, "--smooth 0 --sigma 0", ["1,1,1,1", "2,2,2,6"])
    assert [row["x"] for row in rows] == ["nan", "nan"]


def test_ties_between_overlaps_go_to_the_lowest_id(jobs):
    ocean = rotation((4, 1, 9, 23), noise=0)
    ocean.u[1::2, ..., 11] = np.nan  # splits the eddy into equal halves, which then join again
    rows = checked_census(jobs, ocean, "--smooth 0", ["1,1,1,1", "4,1,2,5"])
    assert [row["track"] == rows[0]["id"] for row in rows] == [True, True, False] * 2


@pytest.mark.parametrize("options", ["--smooth 4", "--smooth 4 --threshold=-1e-13",
                                     "--smooth 50 --threshold=-1e-16"])
def test_values_that_overflow(jobs, options):
    ocean = swirls(SHAPE)
    ocean.u[0, 0, 8, 8:10] = 3e38, -3e38  # in smoothing, to infinities and then NaN
    ocean.v[1, 1, 15, 20:23] = 3e38, -3e38, 3e38
    ocean.u[2, 2, 20, 30] = np.inf
    ocean.u[3, 0, :, :] += np.arange(44) * 1e28  # in W
    if "--threshold" in options:
        assert checked_census(jobs, ocean, f"{options} --land-is-marked", ["1,1,1,1", "2,2,3,4"])
    else:
        job = jobs.start("census", ocean.write(jobs.folder / "ocean.nc"), "-o catalog.csv --land-is-marked", options)
        assert job.wait() == 2 and "mask the land" in job.stderr


@pytest.mark.parametrize("seed", range(40))
def test_random_grids_decompositions_and_options(jobs, seed):
    random = np.random.default_rng(seed)
    shape = tuple(random.integers([1, 1, 3, 3], [7, 5, 50, 150]))
    how = dict(FILES[random.choice(["classic", "cdf5", "shuffled", "int32", "nan"])])
    if random.random() < 0.5:
        how["x"] = np.cumsum(0.1 + random.random(shape[3])) * random.choice([-1, 1])
    ocean = swirls(shape, seed, size=random.uniform(0.3, 4), land=random.uniform(0, 0.4), **how)
    options = (f"--smooth {random.integers(12)} --sigma {random.random() ** 2} "
               f"--min-cells {random.integers(1, 9)}")
    decomposition = ",".join(str(random.integers(1, min(cells, 9) + 1)) for cells in shape)
    checked_census(jobs, ocean, options, [decomposition])


@pytest.mark.parametrize("land", [0.15, 1])
def test_netcdf_catalog_holds_what_the_csv_does(jobs, land):
    path = swirls(SHAPE, land=land).write(jobs.folder / "ocean.nc")
    rows = check(census(jobs, path), path)
    with netCDF4.Dataset(census(jobs, path, name="catalog.nc")) as file:
        assert file.Conventions.startswith("CF-") and file.featureType == "point"
        assert file["time"].units == "days since 2001-01-01" and file["area"].units == "m2"
        assert list(file["time"][:]) == [int(row["snapshot"]) for row in rows]
        polarity = file["polarity"]
        words = dict(zip(polarity.flag_values, polarity.flag_meanings.split()))
        assert [words[flag] for flag in polarity[:]] == [row["polarity"] for row in rows]
        for name in set(rows[0] if rows else []) - {"polarity", "date"}:
            np.testing.assert_allclose(file[name][:], [float(row[name]) for row in rows], rtol=1e-8)


def test_a_catalog_of_many_rows(jobs):
    path = swirls((3, 1, 300, 400), size=0.2).write(jobs.folder / "ocean.nc")
    options = "--smooth 0 --min-cells 1"
    assert len(check(census(jobs, path, options), path, options)) > 30000
    assert len(read_rows(jobs.folder / "catalog.csv")[0]) == 16
