"""`census --append` gives the outputs of a run over the whole record, as pandas and xarray read them."""

import dataclasses
import os
import shutil
import signal
import tarfile
from pathlib import Path

import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from harness import BLOCKWORK, blockwork, wait_until, words
from oceans import swirls
from test_census_atlas import check

import blockwork as bw

FORMATS = [("csv", "nc"), ("parquet", "zarr"), ("nc", "nc"), ("zarr", "zarr")]


class Record:
    """A file for each day. Its eddies vanish for a few days here and there, and on day 7 there are none."""

    def __init__(self, jobs, table="csv", field="zarr", options="", shape=(12, 2, 30, 40), days=None, at=""):
        self.jobs, self.options, self.at = jobs, options, at
        self.names = f"eddies.{table}", f"links.{table}", f"labels.{field}"
        self.ocean = ocean = swirls(shape)
        ocean.u[3:5, :, :15] = ocean.u[7:8] = np.nan
        self.files = [jobs.folder / f"day{t:02}.nc" for t in range(shape[0])]
        for t, day in enumerate(days or range(shape[0])):
            dataclasses.replace(ocean, u=ocean.u[t:t + 1], v=ocean.v[t:t + 1], first_day=day).write(self.files[t])

    def words(self, first, end, prefix=None):
        paths = [(self.at if prefix is None else prefix) + name for name in self.names]
        return ["census", *self.files[first:end], "-o {} --links {} --labels {}".format(*paths), self.options]

    def start(self, first, end, how="--append", faults=None):
        arguments = [*self.words(first, end), "--processes 2", how]
        if faults is None:
            return self.jobs.start(*arguments)
        return self.jobs.start(f"LD_PRELOAD={BLOCKWORK.parent / 'libdraft_faults.so'}", faults, BLOCKWORK, *arguments,
                               program="env")

    def run(self, first, end, how="--append", faults=None):
        return self.start(first, end, how, faults).outcome()

    def read(self, prefix=""):
        return [read(self.jobs.folder / (prefix + name)) for name in self.names]

    def assert_reaches(self, end, prefix=""):
        self.jobs.start(*self.words(0, end, "full-"), "--processes 2").outcome()
        for found, expected in zip(self.read(prefix), self.read("full-")):
            assert_same(found, expected)

    def assert_refuses(self, says, first, end, how="--append"):
        before = contents(self.jobs.folder, self.names)
        job = self.start(first, end, how)
        assert job.wait() == 2 and says in job.stderr, job.stderr
        assert contents(self.jobs.folder, self.names) == before


def read(path):
    if path.suffix in (".nc", ".zarr"):
        return xr.load_dataset(path, mask_and_scale=False, decode_times=False).reset_coords()
    return (pd.read_csv(path) if path.suffix == ".csv" else pd.read_parquet(path)).to_xarray()


def assert_same(found, expected):
    """Only the order of sums may differ, which depends on the blocks."""
    assert set(found.variables) == set(expected.variables) and all(found.sizes.values())
    for name, values in expected.variables.items():
        assert found[name].attrs.get("units") == values.attrs.get("units")
        if values.dtype.kind == "f":
            np.testing.assert_allclose(found[name], values, 1e-6, 1e-9 if name in "xy" else 0, err_msg=name)
        else:
            np.testing.assert_array_equal(found[name], values, name, strict=True)


def contents(folder, names):
    files = [file for name in names for file in [folder / name, *(folder / name).rglob("*")]]
    return {file: file.read_bytes() for file in files if file.is_file()}


@pytest.mark.parametrize("gap", [0, 2])
@pytest.mark.parametrize("table, field", FORMATS)
def test_it_gives_the_outputs_of_a_full_run(jobs, table, field, gap):
    record = Record(jobs, table, field, f"--gap {gap} --measure u")
    record.run(0, 4, "--blocks 2,1,2,2" if gap else "--append")
    record.run(3 - gap, 5, "--append --blocks 1,2,3,3")
    record.run(0, 8, "--append --window 1")
    record.run(7 - gap, 8, "--append --exist-ok")  # nothing is new, and the last snapshot has no eddies
    assert record.run(7 - gap, 12, "--append --machines 3 --blocks 1,1,2,3 --window 1 --kill m1@2")["recoveries"] >= 1
    record.assert_reaches(12)
    if table == "csv":
        assert check(jobs.folder / "eddies.csv", *record.files, record.options, "--links links.csv")


@pytest.mark.parametrize("table, field", FORMATS)
def test_in_a_bucket(jobs, s3, table, field):
    record = Record(jobs, table, field, "--gap 1", at="s3://bucket/")
    for first, end in (0, 5), (3, 7), (5, 12):
        record.run(first, end)
    for name in record.names:
        s3.download(record.at + name, jobs.folder / name)
    record.assert_reaches(12)


@pytest.mark.parametrize("table, at", [("parquet", ""), ("zarr", ""), ("nc", ""), ("csv", "s3://bucket/"),
                                       ("parquet", "s3://bucket/"), ("zarr", "s3://bucket/")])
def test_a_large_catalog_keeps_its_files(jobs, request, table, at):
    s3 = at and request.getfixturevalue("s3")
    record = Record(jobs, table, options="--smooth 0 --min-cells 1 --sigma 0 --gap 1", shape=(6, 1, 4, 4), at=at)
    for day, file in enumerate(record.files):
        u, v = np.random.default_rng(day // 2).normal(size=(2, 1, 1, 500, 1000))
        type(record.ocean)(u, v, first_day=day).write(file)
    assert record.run(0, 5, "--window 1")["eddies"] > 300_000
    files = {file: file.stat().st_ino for file in contents(jobs.folder, record.names)}
    record.run(3, 6)
    kept = {file.relative_to(jobs.folder).parts[0] for file in files
            if file.exists() and file.stat().st_ino == files[file]}
    assert at or kept >= ({"labels.zarr"} if table == "nc" else set(record.names))
    for name in record.names * bool(at):
        s3.download(at + name, jobs.folder / name)
    record.assert_reaches(6)
    record.run(0, 1, "")  # so the seals are right


def test_an_idle_append_that_is_repeated_writes_the_same_bytes(jobs):
    record = Record(jobs, "parquet", shape=(3, 1, 30, 40))
    for _ in range(2):
        record.run(0, 3, "--append --exist-ok")
    before = contents(jobs.folder, record.names)
    record.run(0, 3, "--append --exist-ok")
    assert contents(jobs.folder, record.names) == before


def test_no_earlier_cell_is_read(jobs):
    record, store = Record(jobs), jobs.folder / "ocean.zarr"
    whole = xr.concat([xr.load_dataset(file, decode_times=False) for file in record.files], "time")
    whole.where(abs(whole) < 2).to_zarr(store, encoding={name: dict(chunks=(1, 2, 30, 40)) for name in "uv"},
                                        zarr_format=2)
    record.run(0, 6)
    for chunk in store.glob("[uv]/[0-4].*"):
        chunk.write_bytes(b"damaged")
    record.run(0, 0, f"{store} --append")
    record.assert_reaches(12)


def test_a_gap_in_time_is_judged_by_the_whole_record_and_files_may_have_their_own_epochs(jobs):
    days = [0, 1, 2, 30, 31, 32, 33]
    record = Record(jobs, "nc", shape=(7, 2, 30, 40), days=days)
    for day, path in list(zip(days, record.files))[1:]:
        with netCDF4.Dataset(path, "a") as file:
            file["time"][:], file["time"].units = 0, f"hours since {np.datetime64('2001-01-01') + day}"
    record.run(0, 3)
    record.run(2, 7)
    record.assert_reaches(7)


def test_the_earlier_files_of_a_long_record_are_opened_once_for_their_dates(jobs, s3):
    record = Record(jobs, shape=(300, 1, 16, 24))
    for file in record.files:
        s3.upload(file)
    record.run(0, 295, "")
    s3.faults()
    record.run(0, 0, "s3://bucket/day???.nc --append")
    assert s3.counts()["GET"] < 100 + 295
    record.assert_reaches(300)
    with netCDF4.Dataset(record.files[133], "a") as file:
        file["time"][:] += .5
    record.assert_refuses("lacks the files' snapshot of 2001-05-14", 0, 300)


def test_files_without_times_are_counted(jobs):
    record = Record(jobs)
    for file in record.files:
        xr.load_dataset(file, decode_cf=False).drop_vars("time").where(lambda all: abs(all) < 2).to_netcdf(file)
    for first, end in (0, 3), (0, 6), (5, 8):
        record.run(first, end)
    record.assert_refuses("neither a time nor eddies", 0, 12)
    record.run(7, 12)
    record.assert_reaches(12)


def test_several_thresholds_and_a_selection(jobs):
    record = Record(jobs, options="--select y=-40:60,x=200:100")
    record.names = [name.replace(".", "{sigma}.") for name in record.names]
    record.run(0, 6, "--sigma 0.1,0.4")
    record.run(5, 12, "--sigma 0.1,0.4 --append")
    record.names = [name.format(sigma=0.4) for name in record.names]
    record.options += " --sigma 0.4"
    record.assert_reaches(12)


@pytest.mark.parametrize("table, field", FORMATS)
def test_what_would_not_give_a_full_runs_outputs_is_refused(jobs, table, field):
    record = Record(jobs, table, field, "--gap 1")
    record.run(0, 6, "")
    record.assert_refuses("with --min-cells=4 and without --min-cells=5", 4, 9, "--append --min-cells 5")
    record.assert_refuses("without --zero-is-land", 4, 9, "--append --zero-is-land")
    record.assert_refuses("another grid", 4, 9, "--append --select y=-50:")
    record.assert_refuses("of 2001-01-06T00:00:00, is not among", 6, 9)
    record.assert_refuses("is not among", 0, 4)
    record.assert_refuses("begin the files 1 earlier", 5, 9)
    record.assert_refuses("but the files have 5", 0, 2, "--append " + " ".join(map(str, record.files[3:])))
    with netCDF4.Dataset(record.files[5], "a") as file:
        file["u"][:] *= 1.001
    record.assert_refuses("its snapshot 5 has other eddies", 4, 9)
    edited = max(contents(jobs.folder, record.names[:1]), key=os.path.getsize)
    edited.write_bytes(edited.read_bytes() + b"\n")
    record.assert_refuses("has been edited", 4, 9)


@pytest.mark.parametrize("table, field", FORMATS)
@pytest.mark.parametrize("exchange, resumes", [(1, True), (2, False), (3, False), (3, True)])
def test_a_job_that_is_killed_between_its_outputs(jobs, table, field, exchange, resumes):
    record = Record(jobs, table, field, "--gap 1")
    record.run(0, 5, faults="")
    before = record.read()
    killed = record.start(3, 7, faults=f"DRAFT_DIE_AT_EXCHANGE={exchange}")
    assert killed.wait() == -signal.SIGKILL
    assert sum(not now.equals(then) for now, then in zip(record.read(), before)) == exchange - 1
    if resumes:
        jobs.resume(killed).outcome()
    else:
        record.assert_refuses("reach as far", 3, 6)
        record.run(3, 10)
    record.assert_reaches(7 if resumes else 10)


@pytest.mark.parametrize("first, key", [(0, "labels.zarr/eddy/c.0"), (3, "labels.zarr/eddy/zarr.json"),
                                        (3, "eddies.zarr/id/zarr.json")])
def test_a_job_that_is_killed_while_it_switches_a_store_in_a_bucket(jobs, s3, first, key):
    record = Record(jobs, "zarr", options="--gap 1", at="s3://bucket/")
    if first:
        record.run(0, 5)
    before = s3.objects(record.at + key)
    s3.faults(latency_ms=10)
    killed = record.start(first, 8)
    wait_until(lambda: s3.objects(record.at + key) != before, "the switch")
    killed.kill()
    s3.faults(latency_ms=0)
    jobs.resume(killed).outcome()
    for name in record.names:
        s3.download(record.at + name, jobs.folder / name)
    record.assert_reaches(8)


def test_a_catalog_that_a_killed_job_has_set_aside_is_not_begun_anew(jobs):
    record = Record(jobs)
    record.words = lambda first, end: ["census", *record.files[first:end], "-o out.csv"]
    record.run(0, 5, faults="")
    assert record.start(4, 9, faults="DRAFT_NO_EXCHANGE=1 DRAFT_DIE_IF_VACANT=1").wait() == -signal.SIGKILL
    record.run(4, 12)
    assert check(jobs.folder / "out.csv", *record.files)
    (jobs.folder / "out.csv").unlink()  # and it is put back only once
    record.run(8, 12)


def test_a_resume_after_publishing_adds_nothing(jobs):
    record = Record(jobs, "parquet")
    for first, end in (0, 5), (4, 9), (8, 9):
        record.run(first, end, "--append" + " --exist-ok" * (first == 8))
        jobs.resume(jobs.latest).outcome()
    record.assert_reaches(9)


@pytest.mark.parametrize("table", ["csv", "parquet"])
def test_a_resume_of_the_first_job_keeps_what_was_appended(jobs, table):
    record = Record(jobs, table)
    first = record.start(0, 5, "")
    first.outcome()
    record.run(4, 9)
    again = jobs.resume(first)
    assert again.wait() == 1 and "is no longer what this call wrote" in again.stderr, again.stderr
    record.assert_reaches(9)


@pytest.mark.parametrize("table", ["csv", "parquet", "nc"])
def test_a_resume_that_is_under_way_keeps_what_is_appended_meanwhile(jobs, table, monkeypatch):
    record, stopped = Record(jobs, table), jobs.folder / "stopped"
    first = record.start(0, 5, "--failure-timeout 60")
    first.outcome()
    for name in record.names:  # so that the resume writes them again
        shutil.move(jobs.folder / name, jobs.folder / f"old-{name}")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(BLOCKWORK.parent / "libdraft_faults.so"))
        patch.setenv("DRAFT_STOP_AT_SYNC", str(stopped))
        again = jobs.resume(first)
    wait_until(lambda: os.path.lexists(stopped), "the resume to stop")
    record.run(0, 5)
    record.run(4, 9)
    os.kill(again.process.pid, signal.SIGCONT)
    assert again.wait() == 1 and "another job has written it since" in again.stderr, again.stderr
    record.assert_reaches(9)


def test_a_machine_of_the_first_job_that_returns_keeps_what_was_appended(jobs, start_node):
    record = Record(jobs)
    program = [BLOCKWORK, *words(*record.words(0, 5))]
    assert [node.wait() for node in [start_node(name, program, machines=2) for name in "ab"]] == [0, 0]
    record.run(4, 9)
    for name in "ab":
        node = start_node(name, program, machines=2)
        assert node.wait() == 1 and "is no longer what this call wrote" in node.stderr, node.stderr
    record.assert_reaches(9)


def test_the_labels_and_links_of_another_catalog_are_not_extended(jobs):
    record = Record(jobs)
    record.run(0, 5, "")
    other = swirls((5, 2, 30, 40), seed=1).write(jobs.folder / "other.nc")
    jobs.start("census", other, "-o other.csv --links links.csv --labels labels.zarr --processes 2").outcome()
    record.assert_refuses("another catalog, which is 'other.csv'", 4, 9)


@pytest.mark.parametrize("table, field", FORMATS[:2])
def test_an_append_that_stalls_after_its_last_check_does_not_cut_a_later_one_back(jobs, table, field):
    record, stopped = Record(jobs, table, field), jobs.folder / "stopped"
    record.run(0, 5)
    late = record.start(0, 7, "--append --failure-timeout 60", f"DRAFT_STOP_AT_NAME={stopped}")
    wait_until(lambda: os.path.lexists(stopped), "the append to stop")
    record.run(0, 10)
    os.kill(late.process.pid, signal.SIGCONT)
    status = late.wait()
    record.assert_reaches(10)
    assert status == 1 and "has changed it since this job began" in late.stderr, late.stderr
    record.run(0, 12)


def test_labels_of_an_earlier_version_of_the_files_are_not_extended(jobs):
    record = Record(jobs)
    record.run(0, 5, "")
    with netCDF4.Dataset(record.files[0], "a") as file:
        file["u"][:] = -file["u"][:]
    jobs.start("census", *record.files[:5], "-o eddies.csv --links links.csv --labels new.zarr --processes 2").outcome()
    record.assert_refuses("begun from other files than eddies.csv", 4, 9)


def test_a_link_that_fails_does_not_bring_the_earlier_output_back(jobs):
    record = Record(jobs, field="nc")
    record.run(0, 5, faults="")
    record.run(4, 9, faults="DRAFT_NO_EXCHANGE=1 DRAFT_FAILED_LINK=1")
    record.assert_reaches(9)


def test_on_separate_machines_of_which_one_comes_after_the_publishing(jobs, start_node):
    record = Record(jobs, "parquet")
    record.run(0, 5)
    program = [BLOCKWORK, *words(*record.words(4, 12), "--append")]
    for names in "ab", "c":
        for node in [start_node(name, program, machines=2) for name in names]:
            assert node.wait() == 0, node.stderr
    record.assert_reaches(12)


@pytest.mark.parametrize("table", ["csv", "parquet"])
def test_of_two_at_once_the_later_fails(jobs, table):
    record, stopped = Record(jobs, table), jobs.folder / "stopped"
    record.run(0, 5, faults="")
    slow = record.start(4, 7, "--append --failure-timeout 60", faults=f"DRAFT_STOP_AT_SYNC={stopped}")
    wait_until(lambda: os.path.lexists(stopped), "the first job to stop")
    record.run(4, 10)
    os.kill(slow.process.pid, signal.SIGCONT)
    assert slow.wait() == 1 and "another job or program has changed it" in slow.stderr, slow.stderr
    record.assert_reaches(10)


def test_outputs_with_a_note_of_format_1_are_extended(jobs):
    record = Record(jobs, "parquet", options="--gap 1", shape=(6, 1, 16, 24))
    with tarfile.open(Path(__file__).with_name("append-note-1.tar.xz")) as archive:
        archive.extractall(jobs.folder)  # the files too, and the outputs of the first three
    record.run(1, 6)
    record.assert_reaches(6)


def test_a_catalog_of_the_first_release_names_the_remedy(tmp_path):
    with tarfile.open(Path(__file__).with_name("outputs-of-format-1.tar.xz")) as archive:
        archive.extractall(tmp_path)
    for name in "out.csv", "out.nc", "out.zarr":
        done = blockwork("census", swirls((2, 1, 9, 9)).write(tmp_path / "in.nc"), "--append -o", name, cwd=tmp_path)
        assert done.returncode == 2 and "once on the whole record" in done.stderr, done.stderr


def test_from_python(jobs):
    files, output = Record(jobs).files, jobs.folder / "eddies.parquet"
    bw.census(files[:6], output=output, processes=2)
    pd.testing.assert_frame_equal(bw.census(files[5:], output=output, append=True, processes=2),
                                  bw.census(files, output=jobs.folder / "full.parquet", processes=2))
