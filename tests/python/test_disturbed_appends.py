"""An append in a bucket gets past a writer that has died, or that publishes just then."""

import itertools
import sys

import pytest
from test_publishing import hooked
from test_rival_jobs import catalog_alone

REFUSED = pytest.mark.known_issue("an-unsettled-store-is-refused-through-xarray")
READ = "import blockwork as bw, xarray as xr; print(bw.compute(xr.open_zarr('s3://bucket/a.zarr').sst).values)"


@pytest.mark.parametrize("writes, is_read", [(1, False), (2, False), pytest.param(2, True, marks=REFUSED)],
                         ids=["its tombstone", "its new metadata", "and is read meanwhile"])
def test_compute_goes_on_after_a_death_between_an_arrays_metadata_and_the_root(jobs, s3, monkeypatch, script, writes,
                                                                               is_read):
    path, until_death = script("""
        import blockwork as bw, xarray as xr
        day = int(bw.arguments()[0])
        sst = xr.DataArray([day + .5], {"time": [day]}, name="sst")
        print(bw.compute(sst, "s3://bucket/a.zarr", append_dim="time", processes=1).values.tolist())
    """), []

    def append(day):
        return jobs.spawn([sys.executable, path, str(day)], jobs.folder)

    def kill(request):
        reply = request.send()
        is_write = request.method == ("POST" if "uploadId" in request.target else "PUT")
        if is_write and "a.zarr/sst/zarr.json" in request.target and until_death and until_death.pop() == 0:
            jobs.latest.kill()
        return reply

    with hooked(s3, monkeypatch, kill):
        assert append(0).wait() == 0
        until_death.extend(range(writes))
        assert append(1).wait() < 0
        if is_read:
            reader = jobs.spawn([sys.executable, "-c", READ], jobs.folder)
            assert (reader.wait(), reader.stdout) == (0, "[0.5]\n"), reader.stderr
        again = append(1)
        assert (again.wait(), again.stdout) == (0, "[0.5, 1.5]\n"), again.stderr


def test_a_census_plans_again_if_its_catalog_is_extended_while_it_reads_that(jobs, s3, monkeypatch):
    record, until_rival = catalog_alone(jobs, "nc"), []

    def start(end):
        return jobs.start(*record.words(0, end, f"s3://bucket/{read}/"), "--append --processes 1")

    def extend(request):
        if request.method == "PUT":  # It has its plan.
            until_rival.clear()
        if request.method == "GET" and request.target.endswith("eddies.nc") and until_rival and until_rival.pop() == 0:
            start(3).outcome()
        return request.send()

    with hooked(s3, monkeypatch, extend):
        for read in itertools.count(1):
            start(2).outcome()
            until_rival.extend(range(read))
            job = start(4)
            status = job.wait()
            assert status == 0 or (status == 1 and "since this job began to append" in job.stderr), job.stderr
            if job is jobs.latest:
                break
    assert read > 2
