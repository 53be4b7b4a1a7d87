"""--memory is a limit: what goes beyond it is spilled, or refused, or named for what it is."""

import re
import resource
import signal
import subprocess

import netCDF4
import pytest

from footprint import Footprint
from harness import BLOCKWORK, blockwork, send_signal, wait_until, words

SPILLING_JOB = BLOCKWORK.parent / "spilling_job"


def expected_sum(blocks, kilobytes, rounds):
    count = kilobytes << 7
    lasts = [(block + 1) * count - 1 for block in range(blocks)]
    total = blocks * count * (blocks * count - 1) // 2
    for _ in range(rounds):
        total = 3 * total + count * sum(lasts)
        lasts = [3 * last + lasts[block - 1] for block, last in enumerate(lasts)]
    return str(total % 2**64)


def start(jobs, shape, *options):
    return jobs.start(*shape, *options, program=SPILLING_JOB)


def deflated(file, chunks):
    path = file.with_name("deflated.nc")
    with netCDF4.Dataset(file) as source, netCDF4.Dataset(path, "w") as copy:
        for name, dimension in source.dimensions.items():
            copy.createDimension(name, len(dimension))
        for name, variable in source.variables.items():
            storage = dict(zlib=True, complevel=1, chunksizes=chunks) if variable.ndim == 4 else {}
            made = copy.createVariable(name, variable.dtype, variable.dimensions, **storage)
            made.setncatts({key: value for key, value in vars(variable).items() if key != "_FillValue"})
            made[:] = variable[:]
    return path


def workers_of(job, machine):
    return job.wait_for(lambda status: status["machines"]) and job.machine(machine)["pids"][1:]


def limit_files(pids, size):
    for pid in pids:
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


@pytest.mark.parametrize("shape", [(100, 4096, 3), (4000, 64, 3)])
def test_a_job_of_several_times_the_limit_stays_within_it(jobs, shape):
    job = start(jobs, shape, "--processes 2 --memory 96M")
    peak = Footprint(job.process).peak_mb()
    assert job.outcome()["sum"] == expected_sum(*shape)
    assert peak <= 96


def test_a_job_that_fits_spills_nothing(jobs):
    outcome = start(jobs, (32, 2048, 5), "--processes 2 --memory 128M").outcome()
    assert outcome["sum"] == expected_sum(32, 2048, 5) and "spilled_bytes" not in outcome


@pytest.mark.parametrize("recovery", ["replay", "rollback"])
def test_survivors_take_over_spilled_blocks_within_the_limit(jobs, recovery):
    shape = (240, 2048, 5)
    job = start(jobs, shape, "--machines 3 --processes 2 --memory 112M --commit 2 --kill m1@5",
                "--recovery", recovery)
    peak = Footprint(job.process, machines=3).peak_mb()
    outcome = job.outcome()
    assert outcome["sum"] == expected_sum(*shape)
    assert outcome["recoveries"] >= 1 and outcome["commits"] >= 1 and outcome["spilled_bytes"] > 0
    assert peak <= 112


def test_a_machine_whose_disk_takes_no_spills_loses_its_blocks_to_one_that_has_room(jobs):
    shape = (64, 2048, 4)
    (jobs.folder / "hold").touch()
    job = start(jobs, shape, "--hold", jobs.folder / "hold", "--machines 2 --processes 2 --memory 64M")
    limit_files(workers_of(job, "m1"), 1 << 20)
    (jobs.folder / "hold").unlink()
    assert job.outcome()["sum"] == expected_sum(*shape)
    assert any(re.match(r"m1 .* no room for its blocks \(cannot spill to .*File too large", note["detail"])
               for note in job.events() if note["event"] == "quarantine")


def test_a_job_pauses_while_no_machine_has_room_and_then_goes_on(jobs):
    shape = (64, 2048, 4)
    (jobs.folder / "hold").touch()
    job = start(jobs, shape, "--hold", jobs.folder / "hold", "--processes 2 --memory 64M")
    workers = workers_of(job, "m0")
    limit_files(workers, 1 << 20)
    (jobs.folder / "hold").unlink()
    status = job.wait_for(lambda status: status["state"] == "paused")
    assert status["reason"].startswith("m0 is out of memory and cannot spill to ")
    wait_until(lambda: "paused: m0 is out of memory" in job.stderr, "the launcher to say so")
    limit_files(workers, resource.RLIM_INFINITY)
    assert job.outcome()["sum"] == expected_sum(*shape)


@pytest.mark.parametrize("command", [
    [SPILLING_JOB, *words(8, 64, 1, "--processes 4")],
    [SPILLING_JOB, *words(8, 64, 1, "--declare 100 --processes 4")],
    [BLOCKWORK, *words("census --synthetic 2,4,600,1200 --processes 2 -o catalog.csv")]])
def test_a_job_that_cannot_fit_says_how_much_it_needs(jobs, command):
    refused = jobs.spawn([*command, "--memory", "8M", "--dir", "job"], jobs.folder / "job", cwd=jobs.folder)
    assert refused.wait() == 2 and not refused.dir.exists()
    needed, = re.findall(r"needs --memory (\d+[MG])", refused.stderr)
    assert "--declare" not in command or int(needed[:-1]) >= 400
    job = jobs.spawn([*command, "--memory", needed, "--dir", "job"], jobs.folder / "job", cwd=jobs.folder)
    assert job.wait() == 0, job.stderr


class OomKiller:
    """Kills as the kernel does. The job sees its counter in place of the control groups' files."""

    def __init__(self, jobs, shape, *options):
        if subprocess.run("unshare --map-root-user --mount true".split(), capture_output=True).returncode:
            pytest.skip("mount namespaces cannot be made here")
        self.groups, self.kills, dir = jobs.folder / "groups", 0, jobs.folder / "job"
        (self.groups / "memory").mkdir(parents=True)
        self.count()
        (jobs.folder / "hold").touch()
        self.job = jobs.spawn(
            [*words("unshare --map-root-user --mount sh -c"), 'mount --bind "$0" /sys/fs/cgroup && exec "$@"',
             self.groups, SPILLING_JOB, *words(*shape, "--hold", jobs.folder / "hold", *options, "--json --dir", dir)],
            dir)

    def count(self):
        for name in ("memory.events", "memory/memory.oom_control"):
            (self.groups / name).write_text(f"oom_kill {self.kills}\n")

    def kill_a_worker(self, machine):
        worker = workers_of(self.job, machine)[0]
        self.kills += 1
        self.count()
        send_signal([worker], signal.SIGKILL)
        self.job.wait_for(lambda status: status["state"] == "failed" or
                          all(worker not in one["pids"] for one in status["machines"]))


def test_a_kill_for_lack_of_memory_is_called_that_in_status(jobs):
    killer = OomKiller(jobs, (8, 64, 4), "--machines 2 --processes 1")
    killer.kill_a_worker("m1")
    quarantined, = killer.job.wait_for(lambda status: status["quarantined"])["quarantined"]
    assert quarantined["name"] == "m1" and "ran out of memory" in quarantined["reason"]
    (jobs.folder / "hold").unlink()
    assert killer.job.outcome()["sum"] == expected_sum(8, 64, 4)


def test_a_job_that_keeps_being_killed_for_lack_of_memory_blames_no_block(jobs):
    killer = OomKiller(jobs, (8, 64, 4), "--processes 1")
    for _ in range(3):
        killer.kill_a_worker("m0")
    reason = killer.job.outcome(exit_status=1)["reason"]
    assert reason.startswith("out of memory") and not re.search(r"block \d", reason)


@pytest.mark.parametrize("shape, options, machines, limit", [
    ("8,4,600,1200", "--smooth 200 --blocks 1,1,8,8 --processes 2", 4, 64),
    ("16,10,1200,1800", "--smooth 8 --processes 4", 1, 64)])
def test_the_census_stays_within_the_limit_and_gives_the_same_catalog(jobs, shape, options, machines, limit):
    census = words("census --synthetic", shape, options, "--machines", machines)
    job = jobs.start(*census, f"--memory {limit}M -o", jobs.folder / "limited.csv")
    peak = Footprint(job.process, machines).peak_mb()
    blocks = job.outcome()["blocks"]
    decomposition = [] if "--blocks" in census else ["--blocks", blocks]
    free = blockwork(*census, *decomposition, "-o", jobs.folder / "free.csv", "--dir", jobs.folder / "free")
    assert free.returncode == 0
    assert (jobs.folder / "limited.csv").read_bytes() == (jobs.folder / "free.csv").read_bytes()
    assert peak <= limit


@pytest.mark.parametrize("chunks", [None, (1, 1, 600, 1200), (4, 1, 67, 100)])
def test_the_census_of_a_file_stays_within_the_least_that_it_asks_for(jobs, chunks):
    file = jobs.folder / "ocean.nc"
    assert blockwork("synth 4,4,600,1200 -o", file).returncode == 0
    if chunks:
        file = deflated(file, chunks)
    census = words("census", file, "--processes 4 -o", jobs.folder / "catalog.csv")
    needed, = re.findall(r"needs --memory (\d+)M", blockwork(*census, "--memory 1M").stderr)
    job = jobs.start(*census, f"--memory {needed}M")
    peak = Footprint(job.process).peak_mb()
    assert job.outcome()["eddies"] > 0 and peak <= int(needed)
    assert ("keeps inflated chunks on the local disk" in job.stderr) == (chunks is not None and chunks[0] > 1)


def test_with_ample_memory_nothing_is_said_of_it_although_windows_end_inside_chunks(jobs):
    file = jobs.folder / "ocean.nc"
    assert blockwork("synth 91,1,128,344 -o", file).returncode == 0
    file = deflated(file, (20, 1, 64, 344))
    done = blockwork("census", file, "--memory 8G --processes 4 -o", jobs.folder / "out.csv")
    assert done.returncode == 0 and "to fit in memory" not in done.stderr
