"""Of several jobs on one path, none undoes what another has confirmed, and a record can always be completed."""

import itertools
import os
import shutil
import signal
import sys

import netCDF4
import pytest
from harness import BLOCKWORK, blockwork, send_signal, wait_until, words
from pools import kill, start_pool, submit, with_descendants
from test_census_append import FORMATS, Record, contents, read
from test_publishing import hooked

FAULTS = str(BLOCKWORK.parent / "libdraft_faults.so")
KINDS = "plain", "append", "resume"


def catalog_alone(jobs, table="csv", **more):
    record = Record(jobs, table, shape=(7, 1, 30, 40), **more)
    record.names = record.names[:1]
    record.words = lambda first, end, prefix=record.at: ["census", *record.files[first:end], "-o",
                                                         prefix + record.names[0]]
    return record


def has_stopped(jobs, job):
    link = jobs.folder / "stopped"
    wait_until(lambda: os.path.lexists(link) or job.process.poll() is not None, "the job to stop or end")
    if not os.path.lexists(link):
        return False
    wait_until(lambda: "T (stopped)" in open(f"/proc/{job.process.pid}/status").read(), "the stop")
    return True


def remove(path):
    shutil.rmtree(path) if path.is_dir() else path.unlink(missing_ok=True)


def reverse_currents(record, *days):
    for day in days:
        with netCDF4.Dataset(record.files[day], "a") as file:
            file["u"][:], file["v"][:] = -file["u"][:], -file["v"][:]


@pytest.mark.parametrize("table, can_exchange", [("csv", False), ("parquet", True)])
@pytest.mark.parametrize("slow_kind, quick_kind", list(itertools.product(KINDS, KINDS)))
def test_a_job_that_is_stopped_at_each_step_of_publishing_while_another_runs(jobs, monkeypatch, slow_kind, quick_kind,
                                                                             table, can_exchange):
    record = catalog_alone(jobs, table)
    catalog = jobs.folder / record.names[0]

    def starter(kind, end):
        if kind != "resume":
            return lambda: record.start(0, end, "--failure-timeout 60" + " --append" * (kind == "append"))
        finished = record.start(0, end, "--failure-timeout 60")
        finished.outcome()
        return lambda: jobs.resume(finished)

    start_slow, start_quick = starter(slow_kind, 3), starter(quick_kind, 6)
    monkeypatch.setenv("LD_PRELOAD", FAULTS)
    if not can_exchange:
        monkeypatch.setenv("DRAFT_NO_EXCHANGE", "1")
    for step in itertools.count(1):
        remove(catalog)
        if "resume" not in (slow_kind, quick_kind):  # which writes only what is gone
            record.run(0, 2)
        with monkeypatch.context() as patch:
            patch.setenv("DRAFT_STOP_AT_STEP", str(step))
            slow = start_slow()
        if not has_stopped(jobs, slow):
            break
        (jobs.folder / "stopped").unlink()
        was_published = catalog.exists() and read(catalog).snapshot.max() == 2
        quick = start_quick()
        is_refused = was_published and quick_kind == "resume"
        assert quick.wait() == (1 if is_refused else 0), quick.stderr
        os.kill(slow.process.pid, signal.SIGCONT)
        assert slow.wait() == (0 if was_published else 1), slow.stderr
        assert read(catalog).snapshot.max() == (2 if is_refused else 5) and not list(jobs.folder.glob("displaced-*"))
        record.run(0, 7)  # so it has its seal and its note
    assert slow.wait() == 0 and step > 3


@pytest.mark.parametrize("table, field", FORMATS[:2])
@pytest.mark.parametrize("resumes", [False, True])
def test_an_append_that_is_killed_at_each_step_on_nfs(jobs, monkeypatch, table, field, resumes):
    record = Record(jobs, table, field, shape=(30, 1, 16, 24))
    monkeypatch.setenv("LD_PRELOAD", FAULTS)
    monkeypatch.setenv("DRAFT_NO_EXCHANGE", "1")
    record.run(0, 1)
    for step in range(1, 30):
        job = record.start(step - 1, step + 1, faults=f"DRAFT_STOP_AT_STEP={step}")
        if not has_stopped(jobs, job):
            break
        (jobs.folder / "stopped").unlink()
        job.kill()
        (jobs.resume(job) if resumes else record.start(step - 1, step + 1)).outcome()
    assert step > 9 and not list(jobs.folder.glob("displaced-*"))
    record.assert_reaches(step + 1)


def test_a_writer_of_the_second_release_is_withdrawn_too(jobs):
    record = catalog_alone(jobs)
    record.run(0, 2)
    late = record.start(0, 4, "--append --failure-timeout 60", "DRAFT_STOP_AT_NAME=stopped")
    assert has_stopped(jobs, late)
    mark, = jobs.folder.glob(".blockwork-*/attempt-*/publishing*")
    mark.rename(mark.with_name("publishing-0123abcd"))
    record.run(0, 6)
    os.kill(late.process.pid, signal.SIGCONT)
    assert late.wait() == 1
    record.assert_reaches(6)


def test_what_a_writer_has_replaced_does_not_come_back(jobs):
    record = catalog_alone(jobs)
    record.run(0, 2, faults="")
    job = record.start(0, 4, faults="DRAFT_NO_EXCHANGE=1 DRAFT_STOP_AT_STEP=6")
    assert has_stopped(jobs, job) and read(jobs.folder / "eddies.csv").snapshot.max() == 3
    (jobs.folder / "eddies.csv").unlink()  # as the next writer does for a moment
    os.kill(job.process.pid, signal.SIGCONT)
    job.wait()
    assert not (jobs.folder / "eddies.csv").exists()


@pytest.mark.parametrize("how", ["", "--append"])
@pytest.mark.parametrize("is_killed", [False, True])
def test_the_same_days_with_other_currents_are_another_jobs(jobs, how, is_killed):
    record = catalog_alone(jobs)
    record.run(0, 3)
    first = record.start(0, 6, f"{how} --failure-timeout 60", "DRAFT_STOP_AT_SYNC=stopped")
    assert has_stopped(jobs, first)
    if is_killed:
        first.kill()
    record.files[5] = shutil.copy(record.files[5], jobs.folder / "final.nc")
    reverse_currents(record, 5)
    record.run(0, 6, how)
    confirmed = contents(jobs.folder, record.names)
    if is_killed:
        first = jobs.resume(first)
    else:
        os.kill(first.process.pid, signal.SIGCONT)
    assert first.wait() in (1, 2) and contents(jobs.folder, record.names) == confirmed, first.stderr


def test_but_the_very_same_append_may_run_twice_at_once(jobs):
    record = Record(jobs)
    record.run(0, 3)
    first = record.start(0, 6, "--append --failure-timeout 60", "DRAFT_STOP_AT_NAME=stopped")
    assert has_stopped(jobs, first)
    record.run(0, 6)
    os.kill(first.process.pid, signal.SIGCONT)
    first.outcome()
    record.assert_reaches(6)


def test_a_node_does_not_take_other_currents_for_the_last_append(jobs, start_node):
    record = catalog_alone(jobs)
    for end in 3, 6:
        record.run(0, end)
    confirmed = contents(jobs.folder, record.names)
    reverse_currents(record, 5)
    node = start_node("a", [BLOCKWORK, *words(*record.words(0, 6), "--append --exist-ok")], machines=1)
    assert node.wait() == 2 and contents(jobs.folder, record.names) == confirmed, node.stderr


@pytest.mark.parametrize("ends", [(5, 5), (5, 6), (6, 5)])
def test_outputs_that_two_colliding_appends_have_mixed_are_made_again(jobs, ends):
    record = Record(jobs, "parquet")
    record.run(0, 3)

    def copy(names, source, target):
        for name in names:
            remove(jobs.folder / target / name)
            shutil.copytree(jobs.folder / source / name, jobs.folder / target / name)

    copy(record.names, "", "before")
    reverse_currents(record, 3)
    record.run(2, ends[0])
    copy(record.names, "", "first")
    copy(record.names, "before", "")
    reverse_currents(record, 3)
    record.run(2, ends[1])
    copy(record.names[:1], "first", "")
    record.run(2, 7)
    record.assert_reaches(7)


@pytest.mark.parametrize("call", ["bw.compute(sst, 'out.zarr', append_dim='time')",
                                  "bw.reduce(sst, 'mean', output='out.zarr')"])
@pytest.mark.parametrize("is_killed", [False, True])
def test_calls_of_the_library_with_other_values(jobs, script, call, is_killed):
    path = script(f"""
        import blockwork as bw, xarray as xr
        sst = xr.DataArray([float(bw.arguments()[0])] * 2, {{"time": [0, 1]}}, name="sst")
        {call}
    """)

    def start(value, *faults):
        return jobs.spawn(["env", *faults, sys.executable, path, value, "--processes", "1", "--dir", value],
                          jobs.folder / value)

    first = start("1", f"LD_PRELOAD={FAULTS}", "DRAFT_STOP_AT_STEP=1")
    assert has_stopped(jobs, first), first.stderr
    assert start("2").wait() == 0
    if is_killed:
        first.kill()
        first = jobs.resume(first)
    else:
        os.kill(first.process.pid, signal.SIGCONT)
    assert first.wait() in (1, 2) and (read(jobs.folder / "out.zarr").sst == 2).all(), first.stderr


@pytest.mark.parametrize("table", ["csv", "parquet", "nc", "zarr"])
def test_a_resume_keeps_a_later_catalog_in_a_bucket(jobs, s3, table):
    record = catalog_alone(jobs, table, at="s3://bucket/")
    first = record.start(0, 3, "")
    first.outcome()
    record.run(0, 6, "")
    assert jobs.resume(first).wait() == 1
    s3.download(record.at + record.names[0], jobs.folder / record.names[0])
    record.assert_reaches(6)


@pytest.mark.parametrize("key", ["eddy/0.0.0.0", "eddy/4.0.0.0", "eddy/zarr.json", "zarr.json", "eddy/c.0.0.0.0"])
@pytest.mark.parametrize("then", ["resume", "again", "wake"])
def test_a_record_of_zarr_in_a_bucket_goes_on_after_its_writer_was_stopped(jobs, s3, monkeypatch, key, then):
    record, held = Record(jobs, "csv", shape=(7, 1, 30, 40), at="s3://bucket/"), []
    record.run(0, 3)

    def stop(request):
        is_write = request.method == "POST" and "uploadId" in request.target or (
            request.method == "PUT" and "?" not in request.target)
        if is_write and request.target.partition("?")[0].endswith(f"labels.zarr/{key}") and not held:
            os.kill(first.process.pid, signal.SIGSTOP)
            held.append(request)
            wait_until(lambda: len(held) > 1, "the later jobs")
        return request.send()

    with hooked(s3, monkeypatch, stop):
        first = record.start(2, 5, "--append --failure-timeout 60")
        wait_until(lambda: held, "the request")
        if then != "wake":
            first.kill()
        (jobs.resume(first) if then == "resume" else record.start(2, 5)).outcome()
        record.run(4, 6)
        record.run(5, 7)
        held.append("the server carries it out now")
        if then == "wake":
            os.kill(first.process.pid, signal.SIGCONT)
            assert first.wait() == 1, first.stderr
        record.run(6, 7, "--append --exist-ok")
    for name in record.names:
        s3.download(record.at + name, jobs.folder / name)
    record.assert_reaches(7)


@pytest.mark.parametrize("has_begun", [False, True])
def test_a_pool_that_is_started_again_keeps_a_later_catalog(jobs, monkeypatch, has_begun):
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", FAULTS)
        patch.setenv("DRAFT_STOP_AT_SYNC", str(jobs.folder / "stopped"))
        pool = start_pool(jobs, 1)
        if not has_begun:
            send_signal(with_descendants(pool.process.pid), signal.SIGSTOP)
        client = submit(jobs, 1, "census --synthetic 4,1,64,96 -o eddies.csv")
    wait_until(lambda: os.path.lexists(jobs.folder / "stopped" if has_begun else client.dir), "the job")
    kill(with_descendants(pool.process.pid))
    client.kill()
    blockwork("census --synthetic 2,1,64,96 --processes 1 -o eddies.csv", cwd=jobs.folder).check_returncode()
    confirmed = contents(jobs.folder, ["eddies.csv"])
    start_pool(jobs, 1)
    submit(jobs, 2, "census --synthetic 2,1,64,96 -o next.csv").outcome()  # which waits for the first
    assert contents(jobs.folder, ["eddies.csv"]) == confirmed


@pytest.mark.parametrize("table, slow_how, quick_how", [
    ("csv", "--append", ""), ("parquet", "--append", "--append"), ("nc", "", "--append")])
def test_a_job_that_is_stopped_at_each_request_for_its_key_while_another_runs(jobs, s3, monkeypatch, table, slow_how,
                                                                              quick_how):
    record, until_stop, held, woken = catalog_alone(jobs, table), [], [], []

    def start(end, how):
        return jobs.start(*record.words(0, end, f"s3://bucket/{step}/"), how, "--processes 1 --failure-timeout 60")

    def stop(request):
        is_for_key = request.target.partition("?")[0].endswith(record.names[0])
        if request.method in ("PUT", "POST") and is_for_key and until_stop and until_stop.pop() == 0:
            os.kill(jobs.latest.process.pid, signal.SIGSTOP)
            held.append(own := step)
            wait_until(lambda: own in woken, "the other job")
        return request.send()

    with hooked(s3, monkeypatch, stop):
        for step in 1, 2, 3:  # which begin the upload, add its part, and complete it
            start(2, "").outcome()
            until_stop.extend(range(step))
            slow = start(3, slow_how)
            wait_until(lambda: step in held, "the request")
            start(6, quick_how).outcome()
            woken.append(step)
            os.kill(slow.process.pid, signal.SIGCONT)
            assert slow.wait() == 1, slow.stderr
            s3.download(f"s3://bucket/{step}/{record.names[0]}", jobs.folder / f"{step}.{table}")
            assert read(jobs.folder / f"{step}.{table}").snapshot.max() == 5
