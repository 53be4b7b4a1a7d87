"""Each chunk is read and inflated once in a job, and sharing chunks never changes an answer."""

import itertools
import math
import os
import signal
import types

import netCDF4
import numpy as np
import pytest
from cluster import alive
from harness import BLOCKWORK, words
from loads import Census
from oceans import census, check, swirls
from shim import FOR_EVER

SHARING_JOB = BLOCKWORK.parent / "sharing_job"
SHAPE = (6, 4, 60, 90)
SLICES, TILES, LONG = (1, 1, 60, 90), (1, 2, 25, 40), (5, 1, 17, 23)


def write(jobs, chunks, shape=SHAPE, zlib=True):
    values = np.random.default_rng(1).integers(0, 1000, shape)
    path = jobs.folder / "input.nc"
    with netCDF4.Dataset(path, "w") as file:
        axes = [file.createDimension(name, length) for name, length in zip("tzyx", shape)]
        file.createVariable("u", "f4", axes, zlib=zlib, chunksizes=chunks)[:] = values
    t, z, y, x = np.ogrid[tuple(map(slice, shape))]
    return types.SimpleNamespace(path=path, weighted=values * (1 + 1000 * t + 100 * z + 7 * y + x),
                                 chunks=count_chunks(shape, chunks))


def count_chunks(shape, chunks):
    return math.prod(-(-length // step) for length, step in zip(shape, chunks))


def drop_from_page_cache(path):
    with path.open("rb") as opened:
        os.fsync(opened.fileno())
        os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def start(jobs, file, *arguments):
    return jobs.start(file.path, *arguments, program=SHARING_JOB)


def sum_with_ghosts(file, blocks):
    """For blocks that divide the shape evenly."""
    steps = [length // count for length, count in zip(SHAPE, blocks)]
    return sum(file.weighted[tuple(slice(max(0, i * step - 1), (i + 1) * step + 1) for i, step in zip(at, steps))].sum()
               for at in itertools.product(*map(range, blocks)))


@pytest.mark.parametrize("layout", ["--processes 4", "--machines 3 --processes 2"])
@pytest.mark.parametrize("chunks, blocks, how", [
    (SLICES, "6,1,4,4", "own"), (SLICES, "1,1,4,4", "batches"), (TILES, "1,1,7,3", "own"),
    (LONG, "6,2,1,1", "own"), (LONG, "3,1,2,2", "batches"), (SHAPE, "2,2,3,3", "own")])
def test_each_chunk_is_inflated_once(jobs, chunks, blocks, how, layout):
    file = write(jobs, chunks)
    outcome = start(jobs, file, blocks, how, layout, "--failure-timeout 60").outcome()  # for a busy host
    assert outcome["sum"] == file.weighted.sum()
    assert outcome["input"]["chunks_inflated"] == file.chunks
    assert outcome["input"]["bytes_read"] < 1.1 * file.path.stat().st_size + 100_000  # each reads the index
    machines_share_chunks = "--machines" in layout and blocks != "6,1,4,4"
    assert (outcome["input"]["bytes_fetched"] > 0) == machines_share_chunks


@pytest.mark.parametrize("chunks", [SLICES, (2, 2, 20, 30), LONG])
def test_also_when_blocks_read_their_ghosts(jobs, chunks):
    file = write(jobs, chunks)
    expected = sum_with_ghosts(file, (3, 2, 3, 3))
    outcome = start(jobs, file, "3,2,3,3 ghosts --processes 4").outcome()
    assert (outcome["sum"], outcome["input"]["chunks_inflated"]) == (expected, file.chunks)
    outcome = start(jobs, file, "3,2,3,3 ghosts --machines 3 --processes 2 --failure-timeout 60").outcome()
    assert (outcome["sum"], outcome["input"]["chunks_inflated"]) == (expected, file.chunks)


@pytest.mark.parametrize("is_cached", [False, True])
@pytest.mark.parametrize("how", ["own", "batches"])
@pytest.mark.parametrize("blocks", ["1,1,8,1", "1,1,8,2"])
def test_a_machine_takes_only_its_rows_of_an_uncompressed_chunk(jobs, blocks, how, is_cached):
    file = write(jobs, (1, 1, 400, 300), shape=(2, 3, 400, 300), zlib=False)
    if not is_cached:
        drop_from_page_cache(file.path)
    outcome = start(jobs, file, blocks, how, "--machines 4 --processes 2").outcome()
    assert outcome["sum"] == file.weighted.sum()
    assert outcome["input"]["bytes_read"] + outcome["input"]["bytes_mapped"] < 1.1 * file.path.stat().st_size


def test_a_file_that_shrinks_under_a_view_is_one_line_and_no_signal(jobs):
    file = write(jobs, (1, 1, 400, 300), shape=(1, 2, 400, 300), zlib=False)
    job = start(jobs, file, "1,1,1,1 truncate --processes 1")
    reason = job.outcome(exit_status=2)["reason"]
    assert str(file.path) in reason and "changed" in reason
    job.check_nothing_crashed()


def test_small_chunks_are_read_together(jobs):
    file = write(jobs, (1, 1, 10, 10))
    outcome = start(jobs, file, "3,1,1,1 own --processes 3").outcome()
    assert outcome["sum"] == file.weighted.sum()
    assert outcome["input"]["reads"] < file.chunks / 8
    assert outcome["input"]["opens"] <= 3 + 2  # by each worker, and to inspect it


@pytest.mark.parametrize("layout", ["--processes 4", "--machines 2 --processes 2"])
@pytest.mark.parametrize("chunks, megabytes", [((1, 1, 50, 400), 0), ((1, 1, 200, 400), 1), ((2, 4, 200, 400), 1)])
@pytest.mark.parametrize("how", ["own", "batches"])
def test_a_cache_that_is_too_small_only_costs_time(jobs, chunks, megabytes, how, layout):
    file = write(jobs, chunks, shape=(4, 4, 200, 400))
    outcome = start(jobs, file, "1,1,3,4", how, layout, "--read-cache", megabytes).outcome()
    assert outcome["sum"] == file.weighted.sum()
    can_spill = chunks == (1, 1, 200, 400)  # The others do not fit in the cache at all.
    assert outcome["input"]["chunks_inflated"] > file.chunks or (can_spill and outcome["input"]["bytes_spilled"] > 0)


@pytest.mark.parametrize("megabytes, warnings", [(1, 1), (100, 0)])
def test_a_cache_that_thrashes_says_so_once(jobs, megabytes, warnings):
    file = write(jobs, (1, 1, 1000, 1000), shape=(1, 2, 1000, 1000))
    job = start(jobs, file, "1,1,8,8 own --processes 2 --read-cache", megabytes)
    assert job.outcome()["sum"] == file.weighted.sum()
    assert sum("input.nc" in line and "--read-cache" in line for line in job.stderr.splitlines()) == warnings


def test_a_reader_that_has_no_room_to_read_ahead_still_inflates_for_the_others(jobs):
    file = write(jobs, (1, 1, 200, 400), shape=(8, 4, 200, 400))
    outcome = start(jobs, file, "1,1,3,4 own --machines 3 --processes 2 --read-cache 2 --failure-timeout 60").outcome()
    assert outcome["sum"] == file.weighted.sum()
    assert (outcome["input"]["chunks_inflated"], outcome["input"]["fetches_abandoned"]) == (file.chunks, 0)


@pytest.mark.parametrize("layout", ["--processes 4", "--machines 3 --processes 2"])
def test_a_damaged_chunk_is_one_line_whoever_waits_for_it(jobs, layout):
    file = write(jobs, SLICES)
    with file.path.open("r+b") as damaged:
        damaged.seek(file.path.stat().st_size // 2)
        damaged.write(bytes(500))
    job = start(jobs, file, "1,1,4,4 own", layout)
    reason = job.outcome(exit_status=2)["reason"]
    assert str(file.path) in reason and "damaged" in reason and "\n" not in reason
    job.check_nothing_crashed()


def test_check_reads_without_workers(jobs):
    file = write(jobs, TILES)
    job = jobs.spawn([SHARING_JOB, *words(file.path, "2,1,2,2 batches --check --json")], jobs.folder / "job")
    assert job.outcome()["sum"] == file.weighted.sum()


def test_a_reader_that_is_busy_in_a_long_callback_is_done_without(jobs):
    file = write(jobs, SLICES)
    outcome = start(jobs, file, "1,1,2,1 own 4 --machines 2 --processes 1").outcome()
    assert (outcome["sum"], outcome["recoveries"]) == (file.weighted.sum(), 0)
    assert outcome["input"]["fetches_abandoned"] > 0


@pytest.mark.parametrize("options", ["", "--blocks 9,1,3,3", "--blocks 1,1,4,2 --window 2 --batch 1",
                                     "--blocks 9,2,2,2 --window 3 --smooth 30"])
@pytest.mark.parametrize("chunks", [(1, 1, 48, 64), (4, 3, 20, 25)])
def test_the_census_inflates_each_chunk_once(jobs, chunks, options):
    shape = (9, 4, 48, 64)
    path = swirls(shape, storage=dict(zlib=True, chunksizes=chunks)).write(jobs.folder / "ocean.nc")
    catalog = jobs.folder / "catalog.csv"
    once = 2 * count_chunks(shape, chunks)
    # A chunk that --window divides is inflated by each machine that is dealt a part of it.
    is_divided = chunks[0] > 1 and "--window" in options
    for machines, most in [(1, once), (3, 3 * once)] if is_divided else [(3, once)]:
        layout = f"--machines {machines} --processes {6 // machines}"
        job = jobs.start("census", path, options, layout, "--failure-timeout 60 -o", catalog)
        assert once <= job.outcome()["input"]["chunks_inflated"] <= most
        assert check(catalog, path, "--smooth 30" if "--smooth" in options else "")


WIDE_SHAPE, WIDE = (6, 2, 192, 384), (1, 2, 100, 200)


def census_on_one_core(jobs, path, options):
    """With no core to spare, a worker that has a window to itself inflates large chunks on demand."""
    return jobs.spawn(words("taskset -c", min(os.sched_getaffinity(0)), BLOCKWORK, "census", path, options,
                            "--blocks 6,1,2,3 --window 1 --failure-timeout 60 --json --dir", jobs.folder / "job",
                            "-o", jobs.folder / "catalog.csv"), jobs.folder / "job")


@pytest.mark.parametrize("layout", ["--processes 1", "--machines 2 --processes 1"])
def test_chunks_that_are_inflated_on_demand_are_read_and_inflated_once(jobs, layout):
    path = swirls(WIDE_SHAPE, storage=dict(zlib=True, chunksizes=WIDE)).write(jobs.folder / "ocean.nc")
    drop_from_page_cache(path)
    counts = census_on_one_core(jobs, path, layout).outcome()["input"]
    assert check(jobs.folder / "catalog.csv", path, "")
    assert counts["chunks_inflated"] == 2 * count_chunks(WIDE_SHAPE, WIDE)
    assert counts["bytes_read"] < 1.1 * path.stat().st_size + 100_000


def test_a_damaged_chunk_that_is_inflated_on_demand_is_one_line(jobs):
    path = swirls(WIDE_SHAPE, storage=dict(zlib=True, chunksizes=WIDE)).write(jobs.folder / "ocean.nc")
    with path.open("r+b") as damaged:
        damaged.seek(path.stat().st_size * 3 // 4)
        damaged.write(bytes(500))
    job = census_on_one_core(jobs, path, "--processes 1")
    reason = job.outcome(exit_status=2)["reason"]
    assert str(path) in reason and "damaged" in reason and "\n" not in reason
    job.check_nothing_crashed()


def test_the_census_does_not_copy_ahead_what_its_narrow_blocks_can_map(jobs):
    path = swirls((6, 1, 512, 1024)).write(jobs.folder / "ocean.nc")
    job = jobs.start("census", path, "--blocks 6,1,1,8 --window 1 --processes 1 -o", jobs.folder / "catalog.csv")
    assert job.outcome()["input"]["bytes_read"] < path.stat().st_size / 4


DEEP_SHAPE, DEEP = (24, 2, 160, 256), (12, 1, 40, 64)


def census_of_deep_chunks(jobs):
    """The input, options under which each chunk lasts for six windows, and the catalog."""
    path = swirls(DEEP_SHAPE, storage=dict(zlib=True, chunksizes=DEEP)).write(jobs.folder / "ocean.nc")
    options = "--blocks 24,1,2,2 --window 2"
    return path, options, census(jobs, path, options, name="expected.csv", layout="--processes 1")


@pytest.mark.parametrize("machines", [1, 2])
def test_chunks_that_outlast_a_window_go_through_the_disk_and_are_inflated_once(jobs, machines):
    """That is once on each machine, since an idle one may be dealt some of the windows of another's chunks."""
    layout = f"--machines {machines} --processes {4 // machines}"
    path, options, expected = census_of_deep_chunks(jobs)
    catalog = jobs.folder / "catalog.csv"
    job = jobs.start("census", path, options, layout, "--read-cache 2 --failure-timeout 60 -o", catalog)
    counts = job.outcome()["input"]
    assert catalog.read_bytes() == expected.read_bytes()
    assert counts["bytes_spilled"] > 0
    assert counts["chunks_inflated"] <= machines * 2 * count_chunks(DEEP_SHAPE, DEEP)


@pytest.mark.parametrize("fault", ["--kill m0@9", "--freeze m1@14", "--kill m2@20"])
def test_a_machine_dies_while_its_chunks_are_on_the_disk_or_being_decoded(jobs, fault):
    path, options, expected = census_of_deep_chunks(jobs)
    catalog = jobs.folder / "catalog.csv"
    job = jobs.start("census", path, options, "--machines 3 --processes 2 --read-cache 1 -o", catalog, fault)
    outcome = job.outcome()
    assert catalog.read_bytes() == expected.read_bytes()
    assert outcome["recoveries"] >= 1 and outcome["blocks_moved"] > 0 and outcome["input"]["bytes_spilled"] > 0
    job.check_nothing_crashed()


@pytest.mark.parametrize("fault", ["", "--kill m0@2", "--freeze m1@7", "--kill m2@16"])
def test_machines_share_chunks_that_outlast_windows_which_do_not_slide(jobs, fault):
    """Each chunk lasts for six windows of two rounds, so the last death finds the second layer of chunks."""
    file = write(jobs, (12, 1, 160, 64), shape=DEEP_SHAPE)
    job = start(jobs, file, "24,1,3,1 windows --machines 3 --processes 2 --read-cache 1",
                fault or "--failure-timeout 60")
    outcome = job.outcome()
    counts = outcome["input"]
    assert outcome["sum"] == file.weighted.sum() and counts["bytes_spilled"] > 0 and counts["bytes_fetched"] > 0
    if fault:
        assert outcome["recoveries"] >= 1 and outcome["blocks_moved"] > 0
    else:
        assert counts["chunks_inflated"] <= file.chunks + counts["fetches_abandoned"]
    job.check_nothing_crashed()


class CompressedCensus(Census):
    """Every machine has blocks in every chunk, since they share the one window."""

    paces_results = False

    def __init__(self, folder):
        shape = (4, 3, 48, 64)
        self.input = swirls(shape, storage=dict(zlib=True, chunksizes=(1, 1, *shape[2:]))).write(folder / "ocean.nc")
        self.options = "--smooth 8 --blocks 1,1,6,2"
        self.command = [BLOCKWORK, *words("census", self.input, "-o catalog.csv", self.options)]
        self.commits = ""


@pytest.mark.parametrize("victim", ["m0", "m2"], ids=["coordinator", "follower"])
@pytest.mark.parametrize("fault", ["--kill {}@0", "--freeze {}@0", "--kill {}@1", "--freeze {}@2"])
def test_a_reader_dies_while_others_wait_for_its_chunks(jobs, fault, victim):
    load = CompressedCensus(jobs.folder)
    expected = census(jobs, load.input, load.options, name="expected.csv", layout="--processes 1")
    assert check(expected, load.input, "--smooth 8")
    catalog = jobs.folder / "catalog.csv"
    job = jobs.start("census", load.input, load.options, "--machines 3 --processes 2 -o", catalog, fault.format(victim))
    assert job.outcome()["recoveries"] >= 1
    assert catalog.read_bytes() == expected.read_bytes()
    job.check_nothing_crashed()
    assert not [note for note in job.events() if note["event"].endswith("-differs")]


@pytest.mark.parametrize("fault", ["partition", "one-way partition", "pause", "power loss"])
def test_a_separate_reader_fails_while_others_wait_for_its_chunks(jobs, cluster, fault):
    """The victim can send nothing until the fault, so the others are waiting for it or have given up."""
    cluster.build(CompressedCensus(jobs.folder)).start()
    victim = cluster.machines["m1"]
    for machine in cluster:
        machine.shim.allow(0 if machine is victim else FOR_EVER)
    cluster.wait_for(lambda status: len(alive(status)) == 3 and all(
        machine.shim.sends_made > 0 for machine in cluster if machine is not victim))
    if fault == "pause":
        victim.signal(signal.SIGSTOP)
    elif fault == "power loss":
        victim.lose_power()
    else:
        cluster.network.partition([victim.host], cluster.hosts_besides(victim), one_way=fault != "partition")
    # Both sides of a partition reach the ledger, so either may be the one that finishes the job.
    cluster.finish(without=[] if fault.endswith("partition") else [victim])


def test_a_recovery_reads_the_lost_chunks_once_and_no_others(jobs):
    """The lost machine's snapshot is spread over all of the survivors."""
    file = write(jobs, SLICES, shape=(4, 4, 60, 90))
    outcome = start(jobs, file, "4,1,4,4 own --machines 4 --processes 2 --kill m1@1").outcome()
    assert (outcome["sum"], outcome["recoveries"]) == (file.weighted.sum(), 1)
    assert outcome["input"]["chunks_inflated"] <= file.chunks + file.chunks // 4 + outcome["input"]["fetches_abandoned"]
