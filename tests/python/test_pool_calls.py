"""`bw.connect`: calls and whole jobs give on a pool what they give here."""

import importlib
import os
import sys
import threading

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from harness import Jobs, blockwork
from object_store import ObjectStore
from pools import start_pool

import blockwork as bw

bw.may_differ(__name__, "harness", "object_store", "pools")  # pytest has rewritten their assertions.


@pytest.fixture(scope="module")
def machines(tmp_path_factory):
    jobs = Jobs(tmp_path_factory.mktemp("pool"))
    yield start_pool(jobs, 2)
    jobs.end_all()


@pytest.fixture(autouse=True)
def pool(machines, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with bw.connect(machines.dir) as connected:
        yield connected


@pytest.fixture
def sst():
    cells = np.random.default_rng(1).normal(size=(6, 20, 30))
    xr.DataArray(cells, dims=["time", "y", "x"], coords={"x": np.arange(30.)}, name="sst").to_netcdf("sst.nc")
    return xr.open_dataarray("sst.nc")


def summing(load, blocks=4):
    job = bw.Job(blocks=blocks)
    job.self_contained()
    job.load(load, rereadable=True)
    return job, job.merge(lambda state: state, lambda a, b: a + b)


def test_the_librarys_calls_need_no_word(pool, sst):
    assert pool.machines == 2 and not pool.cancel()
    xr.testing.assert_allclose(bw.reduce(sst.chunk(time=2) * 2, "mean", dim="time"), 2 * sst.mean("time"))
    assert float(bw.quantile(bw.open("sst.nc", "sst")[1:3], 0.5)) == np.median(sst[1:3])
    assert not list(filter(os.path.isdir, os.listdir()))  # no job ran here


def test_the_census_is_the_same(pool):
    assert blockwork("synth 3,1,64,96 -o ocean.nc").returncode == 0
    pd.testing.assert_frame_equal(bw.census("ocean.nc"), bw.census("ocean.nc", pool=False, processes=1))


def test_the_tracks_are_the_same(pool):
    bw.census(synthetic=(3, 1, 64, 96), output="eddies.parquet")
    found = bw.tracks("eddies.parquet", "there.nc")
    assert not found.radius.variable._in_memory and not any(name.startswith("blockwork-") for name in os.listdir())
    xr.testing.assert_equal(found, bw.tracks("eddies.parquet", "here.nc", pool=False, processes=1))


@pytest.mark.parametrize("output", ["out.zarr", "out.nc"])
def test_a_function_travels_only_with_the_word_and_its_output_feeds_the_next_call(sst, output):
    factor = 3

    def scale(cells):
        return factor * cells

    with pytest.raises(bw.BadInput, match="`scale` is your own code.*self_contained=True"):
        bw.map_overlap(scale, sst, depth=0, output=output)
    scaled = bw.map_overlap(scale, sst, depth=0, output=output, self_contained=True)
    xr.testing.assert_allclose(scaled.compute(), 3 * sst)
    assert float(bw.reduce(scaled, "max")) == 3 * float(sst.max())


def test_the_calls_that_read_and_write_files_give_what_they_give_here(sst):
    def analyse(name, **options):
        bw.census(synthetic=(4, 1, 64, 96), output=f"{name}.parquet", **options)
        bw.label(sst, above=1, output=f"{name}-labels.zarr", **options)
        labels = xr.open_zarr(f"{name}-labels.zarr").label
        arrays = [bw.tracks(f"{name}.parquet", f"{name}-tracks.nc", **options),
                  bw.compute(sst.chunk(time=2).rolling(time=2).mean(), f"{name}-mean.zarr", **options),
                  bw.apply(lambda one: one - one.mean("time"), sst, whole="time", self_contained=True, **options)]
        return arrays, [bw.measure(labels, {"sst": sst}, **options), bw.link(labels, **options)]

    (arrays, tables), (local_arrays, local_tables) = analyse("pooled"), analyse("here", pool=False, processes=1)
    for pooled, local in zip(arrays, local_arrays):
        xr.testing.assert_equal(pooled, local)
    for pooled, local in zip(tables, local_tables):
        pd.testing.assert_frame_equal(pooled, local)


def test_a_whole_job_with_loops_links_and_outputs(sst):
    job = bw.Job.like(field := bw.open("sst.nc", "sst"), blocks={"time": 3, "x": 2})
    job.load(field)
    with job.repeat_while(lambda now: now.get(largest) > 1):
        job.each(lambda cells: cells / 2)
        largest = job.merge(lambda cells: cells.max(), max)
    job.exchange(job.grid.adjacent(), lambda cells, outbox: None, lambda cells, inbox: cells + len(inbox))
    median, mean = job.quantile(None, 0.5), job.reduce(None, "mean", "time")
    ids = job.gather(lambda cells, block: [block.id * job.grid.block_count])
    job.write_table(table := bw.Table("rows.csv", {"top": "f8"}), lambda cells, block: {"top": [block.get(largest)]})
    with pytest.raises(bw.BadInput, match=r"job.self_contained\(\)"):
        job.run()
    job.self_contained()
    result = job.run(lambda result: result.notes.update(top=float(result.get(largest))))
    assert result.get(largest) == result.notes["top"] == float(sst.max()) / 4
    assert result.get(median) == np.median(sst) / 4 and list(result.get(ids)) == list(range(0, 36, 6))
    np.testing.assert_allclose(result.get(mean), sst.mean("time") / 4)
    assert table.row_count == len(pd.read_csv("rows.csv")) == 6

    later, total = summing(lambda block: result.get(largest) + result.get(median))
    assert later.run().get(total) == 4 * (result.get(largest) + result.get(median))
    with pytest.raises(LookupError, match="another job's"):
        result.get(total)


def test_a_mapped_file_is_opened_again_and_not_copied():
    np.arange(10.).tofile("in")
    cells, out = np.memmap("in", "f8", "r")[2:], np.memmap("out", "f8", "w+", shape=4)

    def load(block):
        out[block.id] = cells[block.id]
        return float(cells[block.id])

    job, total = summing(load)
    assert job.run().get(total) == 14 and list(out) == [2, 3, 4, 5]


@pytest.mark.filterwarnings("ignore:the job is said to be self-contained")
def test_random_numbers_are_those_of_a_job_that_runs_here():
    def two_draws(**options):
        generator = np.random.default_rng(5)
        np.random.seed(7)
        job, total = summing(lambda block: np.array([generator.random(), np.random.rand()]), blocks=2)
        return np.array([job.run(**options).get(total) for _ in range(2)])

    pooled = two_draws()
    assert (pooled[0] != pooled[1]).all() and (pooled == two_draws(pool=False, processes=1)).all()


def test_errors_come_back_and_the_pool_goes_on(sst):
    with pytest.raises(bw.JobFailed, match="ZeroDivisionError"):
        summing(lambda block: 1 // block.id)[0].run()
    with pytest.raises(bw.BadInput, match="depht"):
        bw.reduce(sst, "mean", dim="depht")
    with pytest.raises(KeyError, match="absent"):
        summing(lambda block: 1)[0].run(lambda result: {}["absent"])
    lock = threading.Lock()
    with pytest.raises(bw.BadInput, match="cannot be sent to a pool.*lock"):
        summing(lambda block: lock.locked())[0].run()
    job, total = summing(lambda block: block.id)
    assert job.run().get(total) == 6


def test_each_job_imports_the_analysts_modules_afresh_and_refuses_other_ones(tmp_path, monkeypatch):
    def write(factor):
        (tmp_path / "pooled_model.py").write_text(f"FACTOR = {factor}\ndef load(block):\n    return FACTOR\n")

    def run():
        job, total = summing(model.load)
        return job.run().get(total)

    write(1)
    monkeypatch.syspath_prepend(tmp_path)
    model = importlib.import_module("pooled_model")
    assert run() == 4
    model.FACTOR = 2
    with pytest.raises(bw.BadInput, match=r"pooled_model.FACTOR.*importlib.reload\(pooled_model\)"):
        run()
    write(30)
    importlib.reload(model)
    assert run() == 120


def test_an_array_whose_file_has_been_replaced_is_not_given_its_old_coordinates(sst):
    (sst.compute() + 1).assign_coords(x=sst.x + 100).to_netcdf("new.nc")
    os.replace("new.nc", "sst.nc")
    with pytest.raises(bw.BadInput, match="open"):
        bw.reduce(sst, "mean", dim="time")


def write_and_open(kind, path, value):
    cells = np.full((4, 6), float(value))
    if kind == "mapped":
        cells.tofile(path)
        return np.memmap(path, "f8", "r", shape=cells.shape)
    group = "ocean" if kind == "in a group" else None
    xr.DataArray(cells, dims=["y", "x"], name="sst").to_netcdf(path, group=group)
    return xr.open_dataarray(path, group=group, chunks={"y": 2} if kind == "under Dask" else None)


@pytest.mark.parametrize("kind", ["mapped", "NetCDF", "under Dask", "in a group"])
@pytest.mark.parametrize("moment", ["before the call", "while it is queued"])
def test_an_array_that_holds_its_file_open_is_not_read_from_another_of_that_name(monkeypatch, kind, moment):
    def replace_and_run(*arguments, run=bw._engine.run_on_pool):
        os.utime("new.nc", ns=(0, os.stat("held.nc").st_mtime_ns))  # as rsync may leave it
        os.replace("new.nc", "held.nc")
        return run(*arguments)

    held = write_and_open(kind, "held.nc", 1)
    assert float(bw.reduce(held, "sum", self_contained=True)) == 24
    getattr(write_and_open(kind, "new.nc", 2), "close", bool)()
    if moment == "before the call":
        os.replace("new.nc", "held.nc")
    else:
        monkeypatch.setattr(bw._engine, "run_on_pool", replace_and_run)
    with pytest.raises(bw.BadInput, match="held.nc was replaced.* again"):
        bw.reduce(held, "sum", self_contained=True)


def test_a_result_that_was_written_again_is_read_while_the_earlier_one_is_still_open(sst):
    results = []
    for factor in (1, 2):
        results.append(bw.compute((sst.chunk(time=3) * factor).to_dataset(), "out.nc").sst)
        assert float(results[-1][0, 0, 0]) == factor * float(sst[0, 0, 0])
    assert float(bw.reduce(results[-1], "max")) == 2 * float(sst.max())


def test_a_step_is_not_declared_again_from_a_large_array_that_has_changed_since():
    axes = {"time": [0., 1.], "y": np.arange(8.), "x": np.arange(8.)}
    still = xr.DataArray(np.zeros((2, 8, 8)), coords=axes)
    job, seeds = bw.Job.like(still), np.full(140_000, 2.)
    job.load(lambda block: None, rereadable=True)
    job.self_contained()
    moved = job.advect(still, still, seeds, seeds, step=1)
    assert (job.run().get(moved).x == 2).all()
    seeds += 1
    with pytest.raises(bw.BadInput, match="another one on the pool's machines"):
        job.run()


def test_a_bucket_is_not_looked_for_on_another_server_than_the_clients(jobs, s3, sst, tmp_path, monkeypatch):
    own = start_pool(jobs, 1)
    s3.upload(tmp_path / "sst.nc", "s3://bucket/sst.nc")
    census = "census --synthetic 2,1,64,96 -o s3://bucket/eddies.csv --pool", own.dir
    with ObjectStore(tmp_path / "other") as other, monkeypatch.context() as notebook:
        notebook.setenv("AWS_ENDPOINT_URL", other.endpoint)
        with pytest.raises(bw.BadInput, match="the same AWS_ENDPOINT_URL"):
            bw.reduce(sst, "mean", "time", output="s3://bucket/mean.nc", pool=own.dir)
        assert "the same AWS_ENDPOINT_URL" in blockwork(*census).stderr
    assert len(s3.list()) == 1
    assert float(bw.reduce(bw.open("s3://bucket/sst.nc", "sst"), "max", pool=own.dir)) == float(sst.max())
    assert blockwork(*census).returncode == 0


def test_outputs_follow_the_clients_umask(pool, sst):
    usual = os.umask(0o077)
    try:
        bw.reduce(sst, "mean", "time", output="mean.nc")
        assert blockwork("census --synthetic 2,1,64,96 -o eddies.csv --pool", pool.dir).returncode == 0
    finally:
        os.umask(usual)
    assert [os.stat(name).st_mode & 0o777 for name in ("mean.nc", "eddies.csv")] == [0o600] * 2


def test_a_script_is_sent_to_the_pool_from_its_command_line(jobs, pool, script):
    path = script("""
        import os, blockwork as bw
        job = bw.Job(blocks=2)
        job.self_contained()
        job.load(lambda block: os.getsid(0))
        sessions = job.gather(lambda session: [session])
        print(*set(job.run().get(sessions)) - {os.getsid(0)})
    """)
    client = jobs.spawn([sys.executable, path, "--pool", pool.dir], pool.dir)
    assert client.wait() == 0 and client.stdout.strip().isdigit(), client.stderr


@pytest.mark.long
def test_another_machine_answers_if_the_one_with_the_result_dies_before_it_has_sent_that(jobs, pool, script):
    """The result is of the script's own class, which the machines know only from the client."""
    path = script("""
        import dataclasses, os, signal, blockwork as bw

        @dataclasses.dataclass
        class Count:
            blocks: int

            def __reduce__(self):
                if os.path.exists(f"finished-{os.getpid()}"):
                    os.kill(os.getpid(), signal.SIGKILL)
                return Count, (self.blocks,)

        job = bw.Job(blocks=4)
        job.self_contained()
        job.load(lambda block: Count(1))
        total = job.merge(lambda count: count, lambda a, b: Count(a.blocks + b.blocks))
        assert job.run(lambda result: open(f"finished-{os.getpid()}", "w").close()).get(total) == Count(4)
    """)
    client = jobs.spawn([sys.executable, path, "--json", "--pool", pool.dir], pool.dir)
    assert "delivered_by" not in client.outcome() and "the program goes on here" in client.stderr


def test_a_scripts_own_kinds_of_class_travel(jobs, pool, script):
    path = script("""
        import abc, collections, dataclasses, enum, functools, typing, numba, blockwork as bw

        class Sign(enum.Enum):
            WARM = 1
            COLD = -1

        class Cell(typing.NamedTuple):
            y: int
            x: int = 2

        class Shape(abc.ABC):
            @abc.abstractmethod
            def area(self): ...

        @dataclasses.dataclass(frozen=True, slots=True)
        class Square(Shape):
            side: int = 3
            double = property(lambda self: 2 * self.side)

            def area(self):
                return self.side ** 2

        Pair = collections.namedtuple("Pair", "b a")
        twice, cached = numba.njit(lambda x: 2 * x), functools.partial(max, 5)

        @functools.cache
        def seven():
            return 7

        for make in (lambda: Sign.COLD, lambda: Cell(1), lambda: Square(), lambda: Pair(1, 2), lambda: twice(4),
                     lambda: cached(1), lambda: seven()):
            job = bw.Job(blocks=1)
            job.self_contained()
            job.load(lambda block: make())
            states = job.gather(lambda state: [state])
            try:
                assert list(job.run().get(states)) == [make()]
            except Exception as error:
                print(make(), error)
    """)
    client = jobs.spawn([sys.executable, path, "--pool", pool.dir], pool.dir)
    assert client.wait() == 0 and client.stdout == "", client.stdout or client.stderr


def test_a_loop_carries_a_merged_value(pool):
    job, first = summing(lambda block: 1)
    total = job.carry(first)
    with job.repeat(2):
        job.each(lambda state, block: block.get(total))
        job.update(total, job.merge(lambda state: state, lambda a, b: a + b))
    assert job.run().get(total) == 64
