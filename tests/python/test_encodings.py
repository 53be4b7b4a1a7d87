"""A written field reads back as what was computed, or is refused; and an append changes nothing that was saved."""

import os
import subprocess
import sys

import blockwork as bw
import cftime
import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from random_datasets import check_file

QUICK = dict(processes=1)
DAYS = pd.date_range("2018-01-18", periods=4)


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture(params=["out.nc", "out.zarr"])
def path(request):
    return request.param


def series(values, times=DAYS, **attrs):
    return xr.Dataset({"a": ("time", values, attrs)}, {"time": times[:len(values)]})


def append(part, path="out.nc", **arguments):
    return bw.compute(part, path, append_dim="time", exist_ok=True, **QUICK, **arguments)


def stored(path="out.nc"):
    return xr.load_dataset(path, decode_cf=False)


def test_a_range_of_the_input_hides_no_result(path):
    anomaly = series([-1.5, 2.], valid_min=0., valid_range=np.int16([0, 50]))
    for write in (lambda: bw.compute(anomaly, path, **QUICK),
                  lambda: bw.compute(anomaly.a, path, encoding=dict(dtype="i2", scale_factor=2**-10), **QUICK),
                  lambda: bw.apply(lambda block: block, anomaly, blocks={"time": 2}, output=path, **QUICK)):
        write()
        check_file(path, {"a": [-1.5, 2], "time": DAYS[:2]})


def test_stored_numbers_keep_their_range_if_it_is_true():
    packed = series(np.int16([-9, 50]), _FillValue=np.int16(-9), scale_factor=0.5, valid_range=np.int16([0, 50]))
    bw.compute(packed, "out.nc", **QUICK)
    with pytest.raises(bw.BadInput, match="valid_range of"):
        bw.compute(packed.copy(data={"a": np.int16([1, 51])}), "out.nc", **QUICK)
    assert stored().a.valid_range.tolist() == [0, 50] and stored().a.values.tolist() == [-9, 50]


def test_write_field_refuses_a_range_that_its_cells_contradict():
    job = bw.Job({"x": 4}, blocks=2)
    job.load(lambda block: -np.ones(block.shape))
    job.write_field("out.nc", a=(lambda tile: tile, {"valid_min": 0.}))
    with pytest.raises(bw.BadInput, match="valid_min of 0"):
        job.run(**QUICK)


@pytest.mark.parametrize("fill, output, how", [
    (0, "out.nc", dict(whole="time")), (1e20, "out.nc", dict(whole="time")),
    (np.nan, "out.zarr", dict(blocks={"time": 2}, combine="sum"))])
def test_a_count_does_not_inherit_the_fill_value_of_its_input(fill, output, how):
    field = xr.DataArray([[1., 5], [2, 6]], dims=("time", "x"), name="a")
    field.to_netcdf("in.nc", encoding={"a": {"_FillValue": fill}})
    bw.apply(lambda block: (block > 3).sum("time"), bw.open("in.nc", "a"), output=output, **how, **QUICK)
    check_file(output, {"a": [0, 2]})


def test_no_value_becomes_the_default_fill_of_netcdf():
    bw.compute(series([127.5, 1.]).a, "out.nc", encoding=dict(dtype="u1", scale_factor=0.5), **QUICK)
    for write in bw.compute, lambda field, output, **options: bw.map_overlap(np.copy, field, depth=0, output=output):
        with pytest.raises(bw.BadInput, match="65535, which in NetCDF marks"):
            write(series(np.uint16([65535, 1])).a, "out.nc", **QUICK)
    check_file("out.nc", {"a": [127.5, 1], "time": DAYS[:2]})


@pytest.mark.parametrize("chunks", [None, {}])
def test_cells_that_a_netcdf_file_lacks_are_missing_in_its_copy_too(chunks):
    series(np.int16([1, -32767])).assign(crs=np.int32(-2147483647)).to_netcdf("in.nc")
    for day in 0, 1:
        append(xr.open_dataset("in.nc", chunks=chunks).isel(time=[day]))
    with netCDF4.Dataset("out.nc") as file:
        assert file["a"][:].tolist() == [1, None]


@pytest.mark.parametrize("encoding", [
    dict(units="seconds since 1950-01-01", dtype="i4"), dict(units="seconds since 1950-01-01 00:00:01", dtype="f4"),
    dict(units="days since 2018-01-18", _FillValue=1), dict(dtype="i2", scale_factor=7), dict(units="weeks")])
def test_dates_that_their_encoding_would_change_are_refused(encoding):
    with pytest.raises(bw.BadInput, match="time"):
        bw.compute(series([1., 2, 3, 4]), "out.nc", encoding={"time": encoding}, **QUICK)
    assert not os.listdir()


@pytest.mark.parametrize("calendar, decode_coords", [("standard", True), ("noleap", "all")])
def test_files_with_bounds_are_appended_and_those_get_the_units_of_their_times(path, calendar, decode_coords):
    edges = xr.date_range("2001", periods=5, calendar=calendar)
    meant = {"a": [1., 2, 3, 4], "time": edges[:-1] + pd.Timedelta("12h"), "step": [7, 8, 9, 10],
             "edges": np.stack([edges[:-1], edges[1:]], 1)}
    whole = series(meant["a"], meant["time"]).assign(edges=(("time", "ends"), meant["edges"]))
    whole.time.attrs["bounds"], whole.coords["step"] = "edges", ("time", meant["step"])
    for first in 0, 2:
        whole.isel(time=[first, first + 1]).to_netcdf(f"{first}.nc")
        append(xr.open_dataset(f"{first}.nc", chunks={}, decode_coords=decode_coords), path)
    check_file(path, meant)


def test_missing_text_is_empty_and_other_mixtures_are_refused(path):
    bw.compute(series([1., 2]).assign(ship=("time", np.array(["nan", np.nan], object))), path, **QUICK)
    check_file(path, {"a": [1., 2], "time": DAYS[:2], "ship": ["nan", ""]})
    for odd in ["a", 1], ["a\0b", "c"], [2**60 + 1, None], [cftime.DatetimeNoLeap(2001, 1, 1), None]:
        with pytest.raises(bw.BadInput, match="ship"):
            bw.compute(series([1., 2]).assign(ship=("time", np.array(odd, object))), path, **QUICK)


@pytest.mark.parametrize("labels", [DAYS.tz_localize("Asia/Tokyo"), DAYS.to_period(), pd.interval_range(0, 4)])
def test_the_result_of_map_overlap_has_the_fields_own_labels(labels):
    result = bw.map_overlap(np.copy, series([1., 2, 3, 4], labels).a, depth=0, output="out.nc", **QUICK)
    assert result.indexes["time"].equals(labels)
    assert bw.reduce(result[1:], "sum", **QUICK) == 9


def test_times_with_a_zone_are_appended():
    whole = series([1., 2, 3, 4], DAYS.tz_localize("Asia/Tokyo"))
    append(whole.isel(time=[0, 1]))
    with pytest.raises(bw.BadInput, match="time_zone Asia/Tokyo"):
        append(series([3., 4], DAYS[2:]))
    xr.testing.assert_identical(append(whole.isel(time=[2, 3])).compute(), whole)


def test_a_record_keeps_the_encoding_of_its_dates():
    append(series([1.]), encoding={"time": dict(units="hours since 2018-01-01", dtype="f8")})
    for other in dict(units="days since 1900-01-01"), dict(dtype="f4"), dict(calendar="noleap"):
        with pytest.raises(bw.BadInput, match="its time has"):
            append(series([2.], DAYS[1:]), encoding={"time": other})
    append(series([2.], DAYS[1:]))
    assert (stored().time.values.tolist(), stored().time.units) == ([408, 432], "hours since 2018-01-01")


@pytest.mark.parametrize("key", ["flag_meanings", "standard_name", "positive", "cell_methods"])
def test_a_conflict_of_meaning_is_refused_by_name(key):
    append(series([0], **{key: "one"}))
    with pytest.raises(bw.BadInput, match=f"has the {key} one, and the new one other"):
        append(series([0], DAYS[1:], **{key: "other"}))


def test_the_records_attributes_stay_but_for_a_range_that_the_new_part_lacks():
    append(series([-2.], _FillValue=-99., valid_min=-2., valid_max=0., comment="first").assign_attrs(title="first"))
    append(series([1.], DAYS[1:], _FillValue=-99., valid_min=-2., valid_max=1., comment="new").assign_attrs(title=""))
    with netCDF4.Dataset("out.nc") as file:
        assert file["a"][:].tolist() == [-2, 1] and file.title == "first"
        assert vars(file["a"]) == dict(_FillValue=-99, valid_min=-2, comment="first")


@pytest.mark.parametrize("old, new", [(np.uint64([7]), [2**60 + 1]), ([0.5], [2**60 + 1]), ([2**60 + 1], [0.5]),
                                      (np.float32([0.5]), np.int32([2**24 + 1])), (np.uint64([7]), [-1])])
def test_no_integer_is_rounded_by_an_append(old, new):
    append(series(old))
    with pytest.raises(bw.BadInput):
        append(series(new, DAYS[1:]))
    assert stored().a.values.tolist() == list(old)


@pytest.mark.parametrize("old, new", [(np.int8([-7]), np.uint16([600])), ([7], [0.5]), ([True], [2]), ([0.5], [1j]),
                                      (np.float32([0.5]), [0.1]),
                                      (np.array([5], "M8[s]"), np.array([1], "M8[ns]"))])
def test_a_record_is_widened_exactly(old, new):
    for part in 2 * (series(old), series(new, DAYS[1:])):
        append(part, "out.zarr")
    np.testing.assert_array_equal(xr.load_dataset("out.zarr").a, np.concatenate([old, new]))


@pytest.mark.parametrize("more, encoding", [
    ({}, dict(a=dict(dtype="f4", _FillValue=1e20))), ({}, dict(a=dict(dtype="f4", add_offset=273.15))),
    (dict(depth=("x", [10.1])), dict(depth=dict(dtype="f4"))), (dict(kind=("time", pd.Categorical(["a", "b"]))), {}),
    (dict(casts=("time", pd.array([1, None], "Int64"))), {}), (dict(bins=pd.interval_range(0, 2)), {}),
    (xr.Coordinates.from_pandas_multiindex(pd.MultiIndex.from_arrays([[1], ["a"]], names=["y", "x"]), "cell"), {}),
    (dict(code=("time", np.array([b"a", b"bcd"], object))), {}), ({}, dict(time=dict(calendar="noleap")))])
def test_what_the_first_call_took_the_next_takes(more, encoding):
    whole = series([1 / 7, 2 / 7]).assign(more)
    for day in 0, 1, 1:
        append(whole.isel(time=[day]), "out.zarr", encoding=encoding)
    np.testing.assert_allclose(xr.load_dataset("out.zarr").a, whole.a, atol=1e-4)


@pytest.mark.parametrize("encoding, values", [(dict(_FillValue=-1), [3, 0.4]), (dict(dtype="i2"), [3, 0])])
def test_only_a_type_that_was_asked_for_rounds_a_later_part(path, encoding, values):
    append(series([3]), path, encoding={"a": encoding})
    append(series([0.4], DAYS[1:]), path)
    check_file(path, {"a": values, "time": DAYS[:2]})


def test_a_fill_value_is_taken_again_after_its_record_was_widened():
    for day, dtype in enumerate(["f4", "f8", "f4"]):
        append(series(np.array([np.nan], dtype), DAYS[day:]), encoding={"a": {"_FillValue": 1e20}})
    check_file("out.nc", {"a": [np.nan] * 3, "time": DAYS[:3]})


def test_flags_of_one_character_are_appended(path):
    whole = series([1., 2]).assign(flag=("time", np.array([b"A", b"D"])))
    for day in 0, 1, 1:
        record = append(whole.isel(time=[day]), path)
    xr.testing.assert_equal(record, whole)


def test_a_copy_of_durations_that_were_not_decoded_holds_durations():
    (whole := series(np.array([1, 2], "m8[s]"))).to_netcdf("in.nc")
    bw.compute(xr.open_dataset("in.nc", decode_times=False), "out.nc", **QUICK)
    assert xr.load_dataset("out.nc").a.values.tolist() == whole.a.values.tolist()


def test_a_date_before_the_end_of_the_record_is_refused():
    append(series([1., 3], DAYS[::2]))
    with pytest.raises(bw.BadInput, match="2018-01-19 00:00:00 lies before its last one"):
        append(series([2.], DAYS[1:]))


@pytest.mark.parametrize("coords", [{"time": ("time", [0., 1], {"units": "days since 2020-01-01"})},
                                    {"ocean_time": ("time", DAYS[:2])}], ids=["undecoded", "beside"])
def test_so_is_one_that_is_no_index_of_dates(coords):
    days = xr.Dataset({"a": ("time", [1., 2])}, coords)
    append(days.isel(time=[1]))
    with pytest.raises(bw.BadInput, match="lies before its last one"):
        append(days.isel(time=[0]))


@pytest.mark.parametrize("times, attrs", [([0, -999, 1], {"_FillValue": -999}), ([0, 999, 1], {"missing_value": 999}),
                                          ([0, -1, -2], {"units": "days since onset"})])
def test_numbers_that_are_no_dates_are_not_compared(times, attrs):
    days = xr.Dataset({"a": ("time", [1., 2, 3])}, {"time": ("time", times, {"units": "days since 2020-1-1"} | attrs)})
    for day in range(3):
        record = append(days.isel(time=[day]))
    assert record.a.values.tolist() == [1, 2, 3]


def test_but_profiles_are_appended_in_any_order():
    profiles = xr.Dataset({"a": ("profile", [1., 2])}, {"date": ("profile", DAYS[:2])})
    for one in 1, 0:
        record = bw.compute(profiles.isel(profile=[one]), "out.nc", append_dim="profile", **QUICK)
    assert record.a.values.tolist() == [2, 1]


def test_a_record_of_nothing_but_text_is_not_replaced_if_another_job_has_extended_it(monkeypatch, path):
    def after_the_other(*arguments):
        monkeypatch.setattr(bw.Job, "name_steps", name_steps)
        append(series(["b"], DAYS[1:]), path)
        return name_steps(*arguments)

    append(series(["a"]), path)
    name_steps = bw.Job.name_steps
    monkeypatch.setattr(bw.Job, "name_steps", after_the_other)
    with pytest.raises(bw.JobFailed, match="another job or program has changed it"):
        append(series(["c"], DAYS[2:]), path)
    assert append(series(["c"], DAYS[2:]), path).a.values.tolist() == ["a", "b", "c"]


def test_a_coordinate_may_have_other_chunks_than_its_field():
    field = xr.DataArray(np.eye(4), dims=("y", "x"), name="a").chunk(2)
    field.coords["lat"] = field.variable.chunk(3)
    xr.testing.assert_equal(bw.compute(field, "out.nc", {"y": 1}, **QUICK), field)


def test_a_mask_of_undecoded_dates_is_not_read_as_dates(path):
    days = series([1., 2], units="days since 2000-01-01").a
    bw.compute((days > 1).assign_attrs(days.attrs), path, **QUICK)
    check_file(path, {"time": DAYS[:2], "a": [False, True]})
    bw.map_overlap(lambda cells: cells > 1, days, depth=0, output=path, **QUICK)
    check_file(path, {"time": DAYS[:2], "result": [False, True]})


def test_integers_that_a_new_fill_value_would_round_are_refused(path):
    with pytest.raises(bw.BadInput, match="xarray would round"):
        bw.compute(series([2**60 + 1, 2]), path, encoding={"a": {"_FillValue": -1}}, **QUICK)


def write_column(path, values, **attrs):
    job = bw.Job(blocks=1)
    job.load(lambda: {"a": values})
    job.write_table(bw.Table(path, {"a": (values.dtype, attrs)}), lambda rows: rows)
    job.run(**QUICK)


def write_cells(path, values, **attrs):
    job = bw.Job(cells=len(values), blocks=1)
    job.load(values)
    job.write_field(path, a=(lambda tile: tile, attrs))
    job.run(**QUICK)


@pytest.mark.parametrize("write", [write_column, write_cells])
@pytest.mark.parametrize("values, attrs", [(np.uint16([65535]), {}), (np.int16([4]), dict(valid_max=2.5)),
                                           (np.int16([0]), dict(missing_value=1e20))])
def test_a_plan_writes_no_number_that_a_reader_would_hide(write, values, attrs):
    with pytest.raises(bw.BadInput, match="hide from readers|marks a missing"):
        write("out.nc", values, **attrs)
    assert not os.path.exists("out.nc")


def test_a_missing_date_in_a_table_is_missing_for_every_reader(path):
    write_column(path, dates := np.array(["NaT", "2001-01-01T00:00:00.000001"], "M8[us]"))
    check_file(path, {"a": dates})


def test_the_copies_of_results_with_text_have_a_common_limit(monkeypatch):
    field = xr.DataArray(np.random.default_rng(0).random(100_000), dict(member="r1"), "x")
    bw.compute(field, "a.nc", processes=1)
    monkeypatch.setattr(read_back := bw._writing._read_back, "_MAX_TOTAL_COPIED_BYTES", 2.5 * os.path.getsize("a.nc"))
    monkeypatch.setattr(read_back, "_managers", {})
    assert all(bw.compute(field, f"{day}.nc", processes=1).equals(field) for day in range(3))
    assert [hasattr(one, "copied_bytes") for one in read_back._managers.values()] == [True, True, False]


BESIDE_A_RESULT = """
result = bw.compute(field, "out.nc", processes=1)
for _ in range(30):
    xr.open_dataset("out.nc").close()
assert result.equals(field) and bw.compute(result + 1, processes=1).equals(field + 1)"""
BESIDE_AN_APPEND = """
field = field.expand_dims(time=[0])
bw.compute(field, "out.nc", append_dim="time", processes=1)
gc.collect()
record = xr.open_dataset("out.nc")
for _ in range(4):
    bw.compute(field, "out.nc", append_dim="time", processes=1, exist_ok=True)
    gc.collect()"""


@pytest.mark.parametrize("script, cells", [
    (BESIDE_A_RESULT, 1), (BESIDE_AN_APPEND, 1), pytest.param(BESIDE_A_RESULT, 3 << 20, marks=pytest.mark.known_issue(
        "hdf5-crashes-if-a-file-with-text-is-opened-twice"))], ids=["result", "append", "large"])
def test_a_file_with_text_can_be_opened_beside_its_lazy_result(script, cells):
    """The setting makes the C library overwrite what is freed, so that HDF5's use of it fails every time."""
    code = f"""
import gc, blockwork as bw, numpy as np, xarray as xr
field = xr.DataArray(np.random.random((2, {cells})), dict(season=["DJF", "JJA"], member="r1"), ("season", "x"))
{script}"""
    assert subprocess.run(["prlimit", "--core=0", sys.executable, "-c", code], capture_output=True,
                          env=os.environ | {"MALLOC_PERTURB_": "165"}).returncode == 0


@pytest.mark.parametrize("encoding, cell", [({"dtype": "i1", "_FillValue": -1}, -999), ({"dtype": "u1"}, 3)])
def test_a_mark_that_the_chosen_type_cannot_hold_is_accepted_in_every_part(encoding, cell):
    for day in 0, 0, 1:
        part = xr.DataArray([[1., cell]], {"time": [day]}, ("time", "x"), "v", {"missing_value": -999.})
        bw.compute(part, "record.nc", append_dim="time", encoding={"v": encoding}, processes=1, exist_ok=True)
    np.testing.assert_array_equal(xr.load_dataset("record.nc").v, [[1, np.nan if cell < 0 else cell]] * 2)


@pytest.mark.parametrize("units", ["days since 0001-01-01", "hours since 1950-01-01"])
def test_dates_that_are_stored_as_reals_do_not_come_back_a_second_early(units):
    dates = np.datetime64("2020-03-06", "s") + 600 * np.arange(8)
    for part in dates[:4], dates[4:]:
        record = bw.compute(xr.DataArray(np.ones(4), {"time": part}), "record.nc", append_dim="time", processes=1,
                            encoding={"time": {"units": units, "calendar": "standard"}})
    np.testing.assert_array_equal(record.time, dates)


@pytest.mark.parametrize("output", ["onset.nc", "onset.zarr"])
@pytest.mark.parametrize("units", ["days since 0001", "hours since 0001", "days since 1950"])
def test_nor_does_a_map_of_them_which_also_keeps_its_gaps(units, output):
    dates = (np.datetime64("2020-01-01", "s") + 1200 * np.arange(24)).reshape(4, 6)
    dates[0] = dates[-1, -1] = "NaT"
    onset = bw.compute(xr.DataArray(dates, dims=("y", "x")).chunk(y=1), output, processes=1,
                       encoding={"units": f"{units}-01-01", "calendar": "standard", "dtype": "f8"})
    np.testing.assert_array_equal(onset, dates)
    assert bw.reduce(onset.isnull(), "sum", processes=1) == 7


def test_nor_do_they_come_back_some_nanoseconds_off():
    dates = np.datetime64("2020-03-06", "ns") + np.timedelta64(10, "m") * np.arange(24)
    for part in dates[:12], dates[12:]:
        record = bw.compute(xr.DataArray(np.ones(12), {"time": part}), "record.nc", append_dim="time", processes=1,
                            encoding={"time": {"units": "days since 1950-01-01", "dtype": "f8"}})
    np.testing.assert_array_equal(record.time, dates)
