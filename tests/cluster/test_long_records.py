"""The census inspects most files of a long record only as it reads them, and still gives the same answer."""

import os
import re
import signal
from pathlib import Path

import netCDF4
import numpy as np
import pytest
from harness import BLOCKWORK, blockwork, send_signal, wait_until

DAYS = range(160)
LATE = 85  # No sample has this file, and it has the size of the others.
AGAIN = "reading the header of every file"
ROWS, COLUMNS = np.mgrid[0:15, 0:24]


def write(path, times, names="uv", scale=None, since="days since 2000-01-01", west=0, units="m s-1", dry=0,
          form="NETCDF3_CLASSIC", **storage):
    """An eddy that moves to and fro. With a `scale` that is a power of two, packing changes no value."""
    with netCDF4.Dataset(path, "w", format=form) as file:
        for axis, values, unit in [("time", times, since), ("y", 30 + ROWS[:, 0] / 10, "degrees_north"),
                                   ("x", west + COLUMNS[0] / 10, "degrees_east")]:
            file.createDimension(axis, None if axis == "time" else len(values))
            file.createVariable(axis, "f8", axis)[:] = values
            file[axis].units = unit
        if dry is not None:
            file.createVariable("wet", "i1", ("y", "x"))[:] = COLUMNS > dry
        days = netCDF4.date2num(netCDF4.num2date(times, since), "days since 2000-01-01") if len(times) else []
        x, y = np.broadcast_arrays(COLUMNS - 10 - np.floor(days)[:, None, None] % 3, ROWS - 7)
        for name in names:
            field = file.createVariable(name, "i2" if scale else "f4", ("time", "y", "x"), **storage)
            field.setncatts(dict(units=units, **dict(scale_factor=scale) if scale else {}))
            field[:] = np.round((-y if name == "u" else x) * np.exp(-(x * x + y * y) / 12) * 256) / 256
    os.truncate(path, max(path.stat().st_size, 48_000))
    return path


def record(folder, odd={}, each=lambda day: {}, days=DAYS, name="day_{:03}.nc"):
    return [write(folder / name.format(day), **dict(times=[day]) | each(day) | (odd if day == LATE else {}))
            for day in days]


def run(folder, *arguments):
    return blockwork("census", *arguments, "-o c.csv --processes 2 --land-is-marked", cwd=folder)


def catalog_of(folder, times):
    """From one file, of which nothing is presumed."""
    assert run(folder, write(folder / "whole.nc", list(times))).returncode == 0
    text = (folder / "c.csv").read_text()
    (folder / "c.csv").unlink()
    assert text.count("\n") > len(times)
    return text


def check(folder, times, *arguments, again=False):
    expected = catalog_of(folder, times)
    done = run(folder, *arguments)
    assert done.returncode == 0 and (AGAIN in done.stderr) == again, done.stderr
    assert (folder / "c.csv").read_text() == expected
    return done


@pytest.mark.parametrize("each", [
    lambda day: dict(form="NETCDF4", zlib=True, chunksizes=(1, 8, 8), scale=2.0 ** (-8 - day % 5)),
    lambda day: dict(times=[0], since=f"days since {np.datetime64('2000-01-01') + day}"),
    lambda day: dict(scale=2.0 ** -8 if day < LATE else None),
], ids=["a packing for each", "an epoch for each", "two formats"])
def test_an_ordinary_record_is_read_in_one_go(tmp_path, each):
    record(tmp_path, each=each)
    check(tmp_path, DAYS, "day_*.nc")


def test_missing_days_are_found_before_the_job_and_a_long_gap_ends_tracks(tmp_path):
    days = [day for day in DAYS if day != LATE and not 120 <= day < 130]
    done = check(tmp_path, days, *record(tmp_path, days=days))
    assert re.search("day_130.nc: .* every track ends there", done.stderr)
    assert re.search("day_086.nc: .* taken as consecutive", done.stderr)


def test_files_of_differing_lengths(tmp_path):
    starts = np.cumsum([0, *[3, 1, 3, 2, 3, 2, 3, 3, 2, 3, 2, 3] * 6])
    files = record(tmp_path, each=lambda month: dict(times=range(*starts[month:month + 2])), days=range(72))
    check(tmp_path, range(starts[-1]), *files)


def test_the_files_of_u_and_v_may_take_turns(tmp_path):
    for name in "uv":
        record(tmp_path, each=lambda day: dict(names=name), name="day_{:03}_" + name + ".nc")
    write(tmp_path / "day_085_v.nc", [LATE + 0.5], "v")
    done = run(tmp_path, "day_*.nc")
    assert done.returncode == 2 and AGAIN in done.stderr and "would be paired" in done.stderr, done.stderr
    write(tmp_path / "day_085_v.nc", [LATE], "v")
    check(tmp_path, DAYS, "day_*.nc")


SURPRISES = {"other hour": [LATE + 0.5], "longer": [LATE + i / 4 for i in range(4)], "other format": [LATE],
             "no records": []}


def surprising_record(folder, case):
    """Returns its times."""
    record(folder, dict(times=SURPRISES[case], **dict(scale=2.0 ** -8) if case == "other format" else {}))
    return [*DAYS[:LATE], *SURPRISES[case], *DAYS[LATE + 1:]]


@pytest.mark.parametrize("case", SURPRISES)
def test_a_sound_file_that_is_not_as_presumed_costs_only_time(tmp_path, case):
    times = surprising_record(tmp_path, case)
    done = check(tmp_path, times, "day_*.nc --machines 2 --window 16 --commit every --json --dir job", again=True)
    assert "day_085.nc" in done.stderr and done.stdout.count("state") == 1
    expected = (tmp_path / "c.csv").read_text()
    (tmp_path / "c.csv").unlink()
    resumed = blockwork("resume job", cwd=tmp_path)
    assert resumed.returncode == 0 and (tmp_path / "c.csv").read_text() == expected, resumed.stderr


DEFLATED = dict(zlib=True, chunksizes=(1, 8, 8))


@pytest.mark.parametrize("usual, odd, is_remote", [
    (DEFLATED, dict(chunksizes=(3, 7, 24)), False), (DEFLATED, dict(chunksizes=(1, 4, 5), shuffle=False), True),
    (DEFLATED, dict(zlib=False), False), (dict(chunksizes=(2, 15, 24)), DEFLATED, False),
    (dict(chunksizes=(2, 15, 24)), DEFLATED, True)])
def test_one_file_with_other_chunks_is_read_as_it_comes(tmp_path, s3, usual, odd, is_remote):
    (tmp_path / "days").mkdir()
    record(tmp_path / "days", odd, lambda day: dict(usual, form="NETCDF4", times=[2 * day, 2 * day + 1]))
    folder = s3.upload(tmp_path / "days") if is_remote else "days"
    check(tmp_path, range(2 * len(DAYS)), f"{folder}/day_*.nc")


def test_several_such_files_in_a_row_need_the_second_plan(tmp_path):
    record(tmp_path, each=lambda day: dict(form="NETCDF4", chunksizes=(1, 5 if day - LATE in (0, 1) else 8, 8)))
    assert "day_085.nc: has other chunks" in check(tmp_path, DAYS, "day_*.nc", again=True).stderr


def test_the_second_plan_may_have_other_blocks(tmp_path):
    times = surprising_record(tmp_path, "longer")
    check(tmp_path, times, "day_*.nc --machines 2 --blocks 160,1,1,1 --window 161 --commit every", again=True)


@pytest.mark.parametrize("has_jobs_dir", [False, True], ids=["alone", "jobs-dir"])
def test_separate_machines_turn_to_the_second_plan_together(jobs, start_node, has_jobs_dir):
    expected = catalog_of(jobs.folder, surprising_record(jobs.folder, "longer"))
    command = [BLOCKWORK, "census", jobs.folder / "day_*.nc", "-o", jobs.folder / "c.csv"]
    nodes = [start_node(name, command, more=["--jobs-dir", jobs.folder / "jobs"] * has_jobs_dir) for name in "abc"]
    for node in nodes:
        assert node.wait() == 0 and AGAIN in node.stderr, node.stderr
    assert (jobs.folder / "c.csv").read_text() == expected


@pytest.mark.parametrize("odd, says", [
    (dict(west=3), "its x coordinate has other values"), (dict(units="cm/s"), "its 'u' is in 'cm/s'"),
    (dict(times=[LATE - 1]), "the dates of 'u' repeat"), (dict(dry=2), "the mask 'wet' has other land"),
    (dict(names="w"), "has no variable 'u'")], ids=["grid", "units", "date", "mask", "variable"])
def test_a_late_file_that_disagrees_is_refused_by_name(tmp_path, odd, says):
    done = run(tmp_path, *record(tmp_path, odd), "--mask wet")
    last = done.stderr.splitlines()[-1]
    assert done.returncode == 2 and AGAIN in done.stderr and "day_085.nc" in last and says in last, done.stderr
    assert not (tmp_path / "c.csv").exists()


def overwrite(file):
    write(file, [int(file.stem[-3:])], dry=1)


@pytest.mark.parametrize("day", [0, DAYS[-2]])
@pytest.mark.parametrize("change", [lambda file: file.chmod(0o400), lambda file: os.link(file, f"{file}.bak"),
                                    overwrite], ids=["chmod", "link", "write"])
def test_only_a_change_of_contents_ends_the_census(jobs, change, day):
    expected = catalog_of(jobs.folder, DAYS)
    files = record(jobs.folder)
    job = jobs.start("census", jobs.folder / "day_*.nc", "-o", jobs.folder / "c.csv",
                     "--processes 1 --window 16 --freeze m0@3")
    wait_until(lambda: any("T (stopped)" in Path(f"/proc/{pid}/status").read_text() for pid in job.processes()),
               "a machine to stop")
    change(files[day])
    send_signal(job.processes(), signal.SIGCONT)
    if change is overwrite:
        assert job.wait() == 2 and "changed while" in job.stderr and not (jobs.folder / "c.csv").exists()
    else:
        assert job.wait() == 0 and "touched" in job.stderr and (jobs.folder / "c.csv").read_text() == expected


@pytest.mark.parametrize("names", ["s3://bucket/days/day_*.nc", "@list"])
def test_a_listing_answers_for_every_object(tmp_path, s3, names):
    (tmp_path / "days").mkdir()
    files = record(tmp_path / "days", each=lambda day: dict(form="NETCDF4", zlib=True))
    s3.upload(tmp_path / "days")
    (tmp_path / "list").write_text("\ufeff" + "".join(f"s3://bucket/days/{file.name}\r\n\r\n" for file in files))
    s3.faults()
    check(tmp_path, DAYS, names)
    counts = s3.counts()
    assert "HEAD" not in counts and counts["GET"] < 4 * len(DAYS), counts


@pytest.mark.parametrize("each", [lambda day: {}, lambda day: dict(scale=2.0 ** (-8 - day % 5))],
                         ids=["floats", "a packing for each"])
def test_variables_that_are_read_together_keep_their_own_cells(tmp_path, s3, each):
    (tmp_path / "days").mkdir()
    record(tmp_path / "days", each=each)
    s3.upload(tmp_path / "days")
    check(tmp_path, DAYS, "s3://bucket/days/day_*.nc")


def test_a_small_file_comes_in_one_request(tmp_path, s3, monkeypatch):
    """Each has 200 KB, which is more than comes with a header."""
    for name, indexes in zip(["ROWS", "COLUMNS"], np.mgrid[0:160, 0:160]):
        monkeypatch.setitem(globals(), name, indexes)
    (tmp_path / "days").mkdir()
    record(tmp_path / "days", each=lambda day: dict(dry=None))
    s3.upload(tmp_path / "days")
    s3.faults()
    check(tmp_path, DAYS, "s3://bucket/days/day_*.nc")
    assert s3.counts()["GET"] < 2 * len(DAYS)


@pytest.mark.parametrize("word, says", [("no_*.nc", "No such file"), ("@absent", "as a list of names"),
                                        ("@a[1].nc", "is not a list of names"), ("a[1].nc", None)])
def test_patterns_and_lists_that_name_nothing_are_refused(tmp_path, word, says):
    write(tmp_path / "a[1].nc", [0])
    done = run(tmp_path, word)
    assert done.returncode == (2 if says else 0) and (says or "") in done.stderr, done.stderr


@pytest.mark.parametrize("is_put_back", [False, True])
def test_a_resume_never_joins_two_versions_that_have_one_size_and_time(jobs, is_put_back):
    for version, scale in [("old", 2.0 ** -8), ("new", 2.0 ** -3)]:
        (jobs.folder / version).mkdir()
        for file in record(jobs.folder / version, each=lambda day: dict(scale=scale)):
            os.utime(file, (1e9, 1e9))
    link = jobs.folder / "current"

    def point_to(version):
        link.with_name("next").symlink_to(version)
        link.with_name("next").rename(link)

    point_to("old")
    job = jobs.start("census", link / "day_*.nc", "-o", output := jobs.folder / "c.csv",
                     "--land-is-marked --processes 1 --window 16 --freeze m0@3")
    wait_until(lambda: any("T (stopped)" in Path(f"/proc/{pid}/status").read_text() for pid in job.processes()),
               "a machine to stop")
    point_to("new")
    send_signal(job.processes(), signal.SIGCONT)
    assert job.wait() == 0 and "touched" in job.stderr, job.stderr
    of_new = output.read_text()
    output.unlink()
    if is_put_back:
        point_to("old")
    assert jobs.resume(job).wait() == (0 if is_put_back else 2)
    found = output.read_text() if is_put_back else of_new
    assert run(jobs.folder, link / "day_*.nc").returncode == 0 and output.read_text() == found
