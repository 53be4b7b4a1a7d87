"""The lasting copy, going back and new fleets, together. Most of these wait out a job's 20 s, some twice."""

import os
import shutil
import signal

import netCDF4
import outputs
import pandas as pd
import pytest
import xarray as xr
from fleets import Fleets
from harness import BLOCKWORK, send_signal, wait_until, words
from loads import Census, Drill
from shim import FOR_EVER
from test_census_append import Record

BUCKET = "s3://bucket/"
PLACES = [(at, *formats) for at in ["", BUCKET] for formats in [("csv", "nc"), ("parquet", "zarr")]]


class Dice(outputs.Writing):
    """Its table, its field and its answer agree only if they are of one history."""

    def __init__(self, s3, at, table, field):
        super().__init__(f"{at}table.{table}", f"{at}field.{field}", cells=(60, 21, 30), rows=2000, flaw="dice")
        self.s3, self.at, self.names = s3, at, [f"table.{table}", f"field.{field}"]

    def check(self, outcome, cwd):
        if "rows" not in outcome:
            return False
        self.table, self.field = self.names
        for name in self.names * bool(self.at):
            self.s3.download(self.at + name, cwd / name)
        if self.table.endswith(".parquet"):
            pd.read_parquet(cwd / self.table).to_csv(cwd / "as.csv", index=False)
            self.table = "as.csv"
        return super().check(outcome, cwd)


class Appending:
    stride, paces_results, commits = 2, True, "--commit every"

    def __init__(self, jobs, s3, at, table, field):
        self.s3, self.record = s3, Record(jobs, table, field, "--gap 1", shape=(90, 1, 30, 40),
                                          at=at or f"{jobs.folder}/")
        self.record.run(0, 10)
        self.command = [BLOCKWORK, *words(*self.record.words(8, 90), "--append --blocks 82,1,2,2 --window 1")]

    def check(self, outcome, cwd):
        if "eddies" in outcome:
            for name in self.record.names * (self.record.at == BUCKET):
                self.s3.download(BUCKET + name, self.record.jobs.folder / name)
            self.record.assert_reaches(90)
        return "eddies" in outcome


@pytest.fixture(params=[(kind, *place) for kind in ["dice", "append"] for place in PLACES], ids="-".join)
def fleets(jobs, s3, request, monkeypatch):
    kind, at, table, field = request.param
    if table == "csv":
        monkeypatch.setenv("BLOCKWORK_STRIPE_ALL", "1")
    load = Dice(s3, at, table, field) if kind == "dice" else Appending(jobs, s3, at, table, field)
    made = with_a_place(jobs, load)
    made.shim.is_nfs = table == "parquet"  # so that workers store their pieces beside the output
    return made


def with_a_place(jobs, load):
    return Fleets(jobs, load, node_options=f"--lasting-copy {jobs.folder / 'copies'}")


def stall_with_a_copy_that_lags(fleets):
    """Returns the stalled fleet, and the round of its last commit."""
    fleets.commit()
    (folder,) = (fleets.jobs.folder / "copies").iterdir()
    folder.chmod(0o777)  # which no machine will write to
    for _ in range(3):
        fleets.commit(is_lasting=False)
    status = fleets.nodes[0].status()
    old = stall(fleets)
    folder.chmod(0o700)
    assert status["lasting_round"] < status["committed_round"]
    return old, status["committed_round"]


def stall(fleets):
    """The next fleet must not see these stores, or it would restore from them."""
    fleet = fleets.stall()
    for node in fleet:
        node.dir.rename(f"{node.dir}-unseen")
    return fleet


def wake(fleet):
    for node in fleet:
        os.rename(f"{node.dir}-unseen", node.dir)
    send_signal([pid for node in fleet for pid in node.processes()], signal.SIGCONT)


def test_the_check_of_the_dice_rejects_two_histories(jobs, s3):
    load = Dice(s3, "", "parquet", "zarr")
    jobs.start(*load.arguments, program=load.command[0]).outcome()
    (jobs.folder / "table.parquet").rename(jobs.folder / "first")
    outcome = jobs.start(*load.arguments, program=load.command[0]).outcome()
    assert load.check(outcome, jobs.folder)
    shutil.rmtree(jobs.folder / "table.parquet")
    (jobs.folder / "first").rename(jobs.folder / "table.parquet")
    with pytest.raises(AssertionError):
        load.check(outcome, jobs.folder)


def test_an_old_fleet_brings_its_commit_back_and_a_third_goes_on_from_that(fleets):
    old, saved = stall_with_a_copy_that_lags(fleets.start(4))
    fleets.start(2).wait_for(lambda status: status["lineage"] == 1)
    is_overtaken = fleets.commit() >= saved
    wake(old)
    fleets.wait_for(lambda status: sum(one["alive"] for one in status["machines"]) == 6
                    and status["committed_round"] >= saved)
    print("overtaken" if is_overtaken else "reinstated")
    fleets.nodes += old
    fleets.commit()
    fleets.vanish()
    fleets.start(3).finish()


def test_holders_of_a_result_wake_while_others_compute_it_again(fleets):
    fleets.start(4).commit()
    (folder,) = (fleets.jobs.folder / "copies").iterdir()
    folder.chmod(0o777)
    fleets.end_unpublished()
    old = stall(fleets)
    folder.chmod(0o700)
    fleets.shim.allow(0)
    fleets.start(2).wait_for(lambda status: status["lineage"] == 1)
    fleets.commit()
    wake(old)
    fleets.nodes += old
    fleets.finish()


def test_a_publisher_stalls_between_its_outputs_and_wakes_after_another_fleet_has_published(fleets, s3):
    load, folder = fleets.load, fleets.jobs.folder
    at, name = (load.at, load.names[0]) if isinstance(load, Dice) else (load.record.at, load.record.names[0])

    def first_output():
        path = fleets.home / at / name
        return s3.objects(at + name) if at == BUCKET else path.exists() and path.stat().st_ino

    before = first_output()
    fleets.start(3).commit()
    (copy,) = (folder / "copies").iterdir()
    copy.chmod(0o777)
    fleets.end_unpublished()
    copy.chmod(0o700)
    s3.faults(latency_ms=20)
    fleets.shim.slow_syncs(200)
    launchers = [node.process.pid for node in fleets.nodes]
    send_signal(launchers, signal.SIGCONT)
    wait_until(lambda: first_output() != before, "the first output")
    send_signal(launchers, signal.SIGSTOP)
    old = stall(fleets)
    s3.faults(latency_ms=0)
    fleets.shim.slow_syncs(0)
    for node in old + fleets.start(2).nodes:
        node.may_go_back = True  # to the copy, which was made to lag
    outcomes = [node.outcome() for node in fleets.nodes]
    wake(old)
    outcomes += [node.outcome() for node in old if node.wait() == 0]
    assert sum(load.check(outcome, fleets.home) for outcome in outcomes) == 1


def reverse_the_flow(path):
    with netCDF4.Dataset(path, "a") as file:
        file["u"][0] = -file["u"][0]


@pytest.mark.parametrize("kind", ["one file", "many files", "zarr", "files in a bucket", "zarr in a bucket"])
def test_committed_input_that_changes_between_two_fleets_is_never_passed_over(jobs, s3, kind):
    load, days = Census(jobs.folder), jobs.folder / "days"
    data = xr.load_dataset(load.input, decode_times=False)
    days.mkdir()
    if "zarr" in kind:
        data.chunk(time=1).to_zarr(days / "ocean.zarr")
    for day in range(96) if "files" in kind else []:
        data.isel(time=[day]).to_netcdf(days / f"{day:02}.nc")
    if kind != "one file":
        source = s3.upload(days) if "bucket" in kind else days
        load.command[2] = f"{source}/ocean.zarr" if "zarr" in kind else f"{source}/*.nc"
    fleets = Fleets(jobs, load).start(2)
    fleets.commit()
    fleets.vanish()
    if "zarr" in kind:
        changed, other = sorted(path for path in (days / "ocean.zarr/u/c").rglob("*") if path.is_file())[:2]
        changed.write_bytes(other.read_bytes())
    else:
        reverse_the_flow(changed := load.input if kind == "one file" else days / "01.nc")
    if "bucket" in kind:
        s3.put(f"{BUCKET}{changed.relative_to(jobs.folder)}", changed.read_bytes())
    fleets.shim.allow(FOR_EVER)
    assert [node.wait() for node in fleets.start(2).nodes] == [2, 2], fleets.nodes[0].stderr
    assert not (fleets.home / "catalog.csv").exists()


@pytest.mark.parametrize("source", ["a copy that lags", "orphaned stores", "a finished job's copy"])
def test_no_source_takes_new_machines_past_the_gate(jobs, source):
    load = outputs.Writing(field="-")
    load.command, load.commits = [BLOCKWORK.parent / "gated_job", jobs.folder / "gate", "open"], "--commit 20"
    fleets = Fleets(jobs, load, node_options="--private-parent") if "stores" in source else with_a_place(jobs, load)
    fleets.start(2).commit(is_lasting="stores" not in source)
    if "lags" in source:
        stall_with_a_copy_that_lags(fleets)
    (jobs.folder / "gate").touch()
    if "finished" in source:
        fleets.end_unpublished()
    fleets.vanish(with_disks="stores" not in source)
    fleets.shim.allow(FOR_EVER)
    for node in fleets.start(2).nodes:
        assert node.wait() == 2 and "--unchanged" in node.stderr, node.stderr


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM])
def test_machines_that_only_hold_replicas_never_take_over_the_work(jobs, how):
    load = outputs.Writing(field="-")
    load.command, load.commits = [BLOCKWORK.parent / "gated_job", jobs.folder / "gate", "open"], "--commit 20"
    fleets = with_a_place(jobs, load).start(2)
    fleets.commit()
    fleets.start(2).wait_for(lambda status: len(status["machines"]) == 4)
    first, fleets.nodes = fleets.nodes[:2], fleets.nodes[2:]
    fleets.shim.allow(FOR_EVER)
    send_signal([node.process.pid for node in first], how)
    assert 0 not in [node.wait() for node in first]
    (jobs.folder / "gate").touch()
    status = fleets.wait_for(lambda status: status["state"] == "paused")
    assert "redo_in_seconds" not in status and status["lineage"] == 0
    assert fleets.start(1, "--unchanged").nodes[-1].outcome()["iterations"] > 1


@pytest.mark.parametrize("in_bucket", [False, True])
def test_a_place_may_hold_the_users_files_and_another_jobs_copy(jobs, s3, in_bucket):
    mine, like_an_object = jobs.folder / "mine", "00000001-0123456789abcdef"
    place = f"{BUCKET}mine" if in_bucket else mine
    for name in ["notes.txt", like_an_object, f"lasting-0123456789abcdef/{like_an_object}"]:
        (mine / name).parent.mkdir(mode=0o755, exist_ok=True)
        (mine / name).write_text(name)
    s3.upload(mine)
    other = jobs.start("drill --rounds 100000000 --commit 50 --machines 2 --processes 1 --lasting-copy", place)
    other.wait_for(lambda status: status.get("lasting_round"))
    send_signal(other.processes(), signal.SIGKILL)
    other.wait()

    def contents():
        if in_bucket:
            return s3.objects()
        return {path: (path.stat().st_mode, path.is_file() and path.read_bytes()) for path in [mine, *mine.rglob("*")]}

    fleets = Fleets(jobs, Drill(jobs.folder), node_options=f"--lasting-copy {place}")
    before = contents()
    fleets.start(2).commit()
    assert contents() != before
    fleets.vanish()
    fleets.start(2).finish()
    assert contents() == before
