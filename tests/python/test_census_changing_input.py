"""A Dataset may not change while the census reads it."""

import contextlib
import os
import re
import subprocess
import sys

import blockwork as bw
import pytest
import xarray as xr
import zarr
from blockwork._reading._watching import Watch
from changing_input import currents, in_a_folder_of_its_own, out_of_sight  # noqa: F401
from during_census import after_reading, before_reading
from web_server import serving

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


AWAY = "a.zarr/[uv].*: cannot be read"
CHANGED = "changed while it was being read|has changed since"


@pytest.fixture(autouse=True)
def scripts_find_the_hooks(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", os.path.dirname(__file__), prepend=os.pathsep)


def census(sea):
    return bw.census(sea, processes=1, blocks=(1, 1, 1, 1))


@pytest.mark.parametrize("when", [before_reading, after_reading])
@pytest.mark.parametrize("fault, said", [("zarr.open_array('a.zarr/u', mode='r+')[:] += 10", f"a.zarr/u.*({CHANGED})"),
                                         ("os.rename('a.zarr', 'away')", AWAY)], ids=["rewritten", "out of sight"])
def test_a_dataset_is_watched_while_the_census_reads_it(monkeypatch, when, fault, said):
    part = currents().isel(time=slice(7))
    when(fault, monkeypatch.setattr)
    with pytest.raises(bw.BadInput, match=said):
        census(part)


APPEND = """import xarray as xr
xr.open_zarr('a.zarr').isel(time=[0]).drop_vars(['x', 'y']).compute().to_zarr('a.zarr', append_dim='time')
u = zarr.open_array('a.zarr/u', mode='r+')
"""


@pytest.mark.parametrize("is_loaded", [False, True])
@pytest.mark.parametrize("kind", ["store", "series"])
def test_what_lies_outside_a_slice_may_grow_if_that_is_loaded(monkeypatch, kind, is_loaded):
    sea = currents().compute()
    for name in "1.nc", "2.nc":
        sea.to_netcdf(name)
    whole = xr.open_zarr("a.zarr") if kind == "store" else xr.open_mfdataset(
        ["1.nc", "2.nc"], combine="nested", concat_dim="time")
    expected = census(part := whole.isel(time=slice(7)))
    before_reading(APPEND + "os.utime('2.nc')", monkeypatch.setattr)
    with contextlib.nullcontext() if is_loaded else contextlib.suppress(bw.BadInput):
        assert census(part.load() if is_loaded else part).equals(expected) and len(expected) > 0


def test_but_a_file_within_that_slice_may_not(monkeypatch):
    sea = currents()
    for name in "1.nc", "2.nc":
        sea.to_netcdf(name)
    whole = xr.open_mfdataset(["1.nc", "2.nc"], combine="nested", concat_dim="time")
    before_reading("open('2.nc', 'ab').write(bytes(8))", monkeypatch.setattr)
    with pytest.raises(bw.BadInput, match="2.nc: changed while it was being read"):
        census(whole.isel(time=slice(9)))


@pytest.mark.parametrize("form", ["optimized", "inlined"])
def test_it_is_watched_whatever_the_form_of_its_graph(monkeypatch, form):
    def launch(*arguments, plain=bw.Job._launch):
        with out_of_sight():
            return plain(*arguments)

    import dask

    whole, = dask.optimize(currents())
    if form == "inlined":
        whole = xr.open_dataset("a.zarr", engine="zarr", chunks={}, inline_array=True)
    assert len(bw.census(part := whole.isel(time=slice(7)), processes=1)) > 0
    monkeypatch.setattr(bw.Job, "_launch", launch)
    with pytest.raises(bw.BadInput, match=AWAY):
        bw.census(part, processes=1)


def test_it_is_watched_beside_a_cluster_of_dask_too(script):
    currents()
    job = script("""
        import os, distributed, xarray as xr, blockwork as bw

        def launch(*arguments, plain=bw.Job._launch):
            os.rename("a.zarr", "away")
            try:
                return plain(*arguments)
            finally:
                os.rename("away", "a.zarr")

        if __name__ == "__main__":
            with distributed.Client(n_workers=1, threads_per_worker=1, dashboard_address=None):
                part = xr.open_zarr("a.zarr").isel(time=slice(7))
                print(*{len(bw.census(one, processes=1)) for one in (part, part.persist(), part.compute())})
                bw.Job._launch = launch
                bw.census(part, processes=1)
        """)
    done = subprocess.run([sys.executable, job], capture_output=True, text=True, timeout=300)
    assert int(done.stdout) > 0 and done.returncode == 2 and "cannot be read" in done.stderr, done.stderr


def test_two_readings_are_watched_though_the_first_to_begin_ends_first():
    u, plain_get = currents().u.data, zarr.storage.LocalStore.get
    with contextlib.ExitStack() as first:  # as in two threads
        first.enter_context(Watch().reading([u]))
        with Watch().reading([u]):
            first.close()
            with out_of_sight(), pytest.raises(bw.BadInput, match="changed"):
                u[0].compute()
    assert zarr.storage.LocalStore.get is plain_get


def test_nor_is_a_store_read_that_is_away_all_along():
    part = currents().isel(time=slice(7))
    with out_of_sight(), pytest.raises(bw.BadInput, match="a.zarr"):
        bw.census(part, processes=1)


@pytest.mark.parametrize("when, fault, outcome", [
    ("after_reading", "", "is done"), ("after_reading", "zarr.open_array('a.zarr/u', mode='r+')[3] += 10", "changed"),
    ("before_reading", "os.rename('a.zarr/u/c/3', 'away')", "changed")], ids=["none", "rewritten", "out of sight"])
def test_a_remote_dataset_is_watched_while_the_census_reads_it(tmp_path, script, when, fault, outcome):
    currents()
    os.remove("a.zarr/u/c/2/0/0")
    job = script(f"""
        import sys, xarray as xr, blockwork as bw, during_census

        during_census.{when}({fault!r})
        bw.census(xr.open_zarr(sys.argv[1]).isel(time=slice(7)), processes=1, blocks=(1, 1, 1, 1))
        print("is done", file=sys.stderr)
        """)
    with serving(tmp_path) as url:
        done = subprocess.run([sys.executable, job, f"{url}/a.zarr"], capture_output=True, text=True)
    assert outcome in done.stderr.splitlines()[-1], done.stderr


@pytest.mark.parametrize("is_remote, path, form", [
    (False, "a.zarr", "sea"), (False, "a.zarr", "dask.optimize(sea)[0]"),
    (False, "a.zarr", "xr.open_dataset('a.zarr', engine='zarr', chunks={}, inline_array=True)"),
    (False, "a.zarr", "sea.roll(time=1).cumsum('time')"), (True, "a.zarr/u/c/3", "sea"),
    (True, "a.zarr/u/c/3", "xr.open_zarr(sys.argv[1], storage_options={'headers': {'Authorization': 'x'}})")],
    ids=["plain", "optimized", "inlined", "computed", "remote", "read by fsspec"])
def test_a_store_that_is_away_only_while_it_is_read_is_not_taken_for_land(tmp_path, script, is_remote, path, form):
    currents()
    job = script(f"""
        import sys, dask, xarray as xr, blockwork as bw, during_census

        sea, options = xr.open_zarr(sys.argv[1]), dict(processes=1, blocks=(1, 1, 1, 1))
        expected = bw.census(part := {form}.isel(time=slice(7)), **options)
        during_census.away_while_read({path!r})
        try:
            print(len(expected) > 0 and expected.equals(bw.census(part, **options)))
        except (bw.BadInput, bw.JobFailed) as refusal:
            print("a.zarr" in str(refusal))
        """)
    with serving(tmp_path) as url:
        done = subprocess.run([sys.executable, job, f"{url if is_remote else '.'}/a.zarr"], capture_output=True,
                              text=True)
    assert os.path.exists("has happened") and done.stdout == "True\n", done.stderr


@pytest.mark.parametrize("is_remote, days_in_a_chunk, event, outcome", [
    (True, 1, "", "is the same|changed"), (True, 3, "", "is the same|changed"), (False, 3, "", "is the same|changed"),
    (True, 3, "u[7] += 1", "changed"), (False, 3, "u[7] += 1", "changed"),
    (True, 1, "u[0] += 1", "changed"), (True, 1, "u.attrs['scale_factor'] = 2", "replaced|changed")])
def test_a_store_that_grows_during_a_census_is_right_or_refused(tmp_path, script, is_remote, days_in_a_chunk, event,
                                                                outcome):
    sea = currents().compute().drop_encoding()
    sea.where(sea.x >= 10).chunk(time=days_in_a_chunk, x=10).to_zarr("a.zarr", mode="w")
    job = script(f"""
        import sys, xarray as xr, blockwork as bw, during_census

        part, options = xr.open_zarr(sys.argv[1]).isel(y=slice(1, None)), dict(processes=1, blocks=(1, 1, 1, 1))
        expected = bw.census(part, **options)
        during_census.after_reading({APPEND + event!r})
        print("is the same" * (len(expected) > 0 and expected.equals(bw.census(part, **options))), file=sys.stderr)
        """)
    with serving(tmp_path) as url:
        done = subprocess.run([sys.executable, job, f"{url if is_remote else '.'}/a.zarr"], capture_output=True,
                              text=True)
    assert os.path.exists("has happened") and re.search(outcome, done.stderr.splitlines()[-1]), done.stderr


@pytest.mark.parametrize("when", [before_reading, after_reading])
@pytest.mark.parametrize("name", ["a.zarr/u/c/0/0/0", "a.nc"])
@pytest.mark.parametrize("is_rewritten", [False, True])
def test_a_file_may_gain_a_link_but_no_other_cells_under_its_old_time(monkeypatch, name, is_rewritten, when):
    sea = currents().compute().drop_encoding()
    sea.chunk(time=1).to_zarr("a.zarr", mode="w", encoding={"u": {"compressors": None}})
    sea.to_netcdf("a.nc", encoding={"u": {"chunksizes": (1, 20, 30)}})
    part, cell = xr.open_dataset(name.split("/")[0]).isel(time=slice(7)), sea.u.values[0, 5, 5]
    expected = census(part)
    when(f"""os.link({name!r}, "backup")
about = os.stat("backup")
with open("backup", "r+b") as file:
    file.seek(file.read().index({cell.tobytes()}))
    file.write({(cell + is_rewritten).tobytes()})
os.utime("backup", ns=(about.st_atime_ns, about.st_mtime_ns))""", monkeypatch.setattr)
    with pytest.raises(bw.BadInput, match=CHANGED) if is_rewritten else contextlib.suppress(bw.BadInput):
        assert census(part).equals(expected)
    assert is_rewritten or (census(part).equals(expected) and len(expected) > 0)  # a new job is the remedy


@pytest.mark.parametrize("before, meanwhile, outcome", [
    ("os.rename('a.zarr', 'away')", "", "cannot be read"),
    ("zarr.open_array('a.zarr/u', mode='r+').attrs['scale_factor'] = 2", "", "was replaced"),
    ("zarr.open_array('a.zarr/x', mode='r+')[:] += 5", "", "was replaced"),
    ("", "zarr.open_array('a.zarr/v', mode='r+').resize((9, 20, 30)); shutil.rmtree('a.zarr/v/c')", "changed")],
    ids=["away", "packed anew", "moved", "half written with one more day"])
def test_a_store_that_only_fsspec_reads_is_taken_as_it_was_opened(tmp_path, script, before, meanwhile, outcome):
    currents()
    job = script(f"""
        import os, shutil, sys, xarray as xr, zarr, blockwork as bw

        def launch(*arguments, plain=bw.Job._launch):
            {meanwhile or "pass"}
            return plain(*arguments)

        sea = xr.open_zarr(sys.argv[1], storage_options={{"headers": {{"Authorization": "x"}}}})
        {before}
        bw.Job._launch = launch
        bw.census(sea, processes=1)
        """)
    with serving(tmp_path) as url:
        done = subprocess.run([sys.executable, job, f"{url}/a.zarr"], capture_output=True, text=True)
    assert done.returncode == 2 and outcome in done.stderr.splitlines()[-1], done.stderr


@pytest.mark.parametrize("zarr_format, damage, outcome", [
    (2, "", "call .load()"), (3, "", "call .load()"), (2, "sea.load()", "True"), (3, "sea.load()", "True"),
    (2, "os.remove('a.zarr/u/3.0.0')", "restore the store"),
    (2, "zarr.open_consolidated('a.zarr')['x'][:] += 1", "coordinate 'x' shows")])
def test_a_remote_store_with_only_consolidated_metadata_must_be_loaded(tmp_path, script, zarr_format, damage, outcome):
    sea = currents().compute().drop_encoding()
    sea.to_netcdf("a.nc")
    sea.chunk(time=1).to_zarr("a.zarr", mode="w", zarr_format=zarr_format)
    for document in [*tmp_path.glob("a.zarr/*/.z*"), *tmp_path.glob("a.zarr/*/zarr.json")]:
        document.unlink()
    job = script(f"""
        import os, sys, xarray as xr, zarr, blockwork as bw

        sea = xr.open_zarr(sys.argv[1], storage_options={{"headers": {{"Authorization": "x"}}}})
        {damage}
        print(bw.census(sea, processes=1).cells.equals(bw.census("a.nc", processes=1).cells), file=sys.stderr)
        """)
    with serving(tmp_path) as url:
        done = subprocess.run([sys.executable, job, f"{url}/a.zarr"], capture_output=True, text=True)
    assert outcome in done.stderr.splitlines()[-1], done.stderr
