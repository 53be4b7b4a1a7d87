"""A job that runs the analyst's code is resumed on the analyst's word, and the library's closed calls without it."""

import subprocess
import sys

import pytest
import zarr
from harness import TIMEOUT_SECONDS, blockwork
from stopped_job import Stopped, compiled, output_of, package, package_of, returning

READS_GAIN = "value = lambda: float(open('gain.txt').read())"


@pytest.mark.parametrize("option, answer", [("--unchanged", 21), ("--from-start", 22)])
def test_a_refusal_keeps_the_commit_and_names_its_remedies(tmp_path, option, answer):
    job = Stopped(tmp_path, READS_GAIN, {"gain.txt": "1"})
    job.change({"gain.txt": "2"})
    refusal = job.refusal()
    assert f"resume {tmp_path}/job --unchanged" in refusal and f"resume --from-start {tmp_path}/job" in refusal
    assert job.answer(option) == answer


def test_the_users_word_covers_one_launch(tmp_path):
    """So a second change is refused, whatever it is to, both before the job is done and after."""
    job = Stopped(tmp_path, READS_GAIN, {"gain.txt": "1"})
    job.change({"go": None})
    assert "stopped after a commit" in job.resume("--unchanged").stderr
    job.change({"gain.txt": "2", "go": ""})
    job.refusal()
    job.change({"gain.txt": "1"})
    assert job.answer("--unchanged") == 11
    job.change({"gain.txt": "2"})
    job.refusal()


def test_a_self_contained_job_resumes_unasked(tmp_path):
    job = Stopped(tmp_path, "job.self_contained()\nvalue = lambda: setting")
    assert job.answer() == job.answer() == 11


def test_what_cannot_be_compared_is_named_until_it_is_left_out(tmp_path):
    definitions = "job.self_contained()\nimport mmap\ncells = mmap.mmap(-1, 8)\nvalue = lambda: cells[0] + 1\n"
    job = Stopped(tmp_path / "open", definitions)
    assert "cannot cover a mmap.mmap in `cells`" in job.stderr and "leave_out_of_fingerprint" in job.stderr
    assert job.answer("--unchanged") == 11
    job = Stopped(tmp_path / "closed", definitions + "job.leave_out_of_fingerprint('cells')")
    assert "cannot cover" not in job.stderr and job.answer() == 11


PHYSICS = """
import functools, os, time
STARTED, _process, cores, update = {}, os.getpid(), lambda: os.getenv("NCPUS"), functools.wraps(abs)(lambda n: abs(n))
class Timed:
    def __init__(self, function): functools.update_wrapper(self, function).timestamp = time.time()
    def __call__(self, x): return self.__wrapped__(x)
def begin(name): STARTED[name] = time.time(), os.getpid()
def gain(): return 1 + 0 * _process * len(STARTED)
"""


def launch(number):
    """What differs between two launches of one job, and decides nothing."""
    names = "NCPUS", "OTHER", "DAY", "TERM", "STY", "SLURM_JOB_ID", "LOCAL_SCRATCH", "GFORTRAN_SHOW_LOCUS"
    return {f"${name}": f"{number}" for name in names} | package(PHYSICS) | {
        "$TMPDIR": f"~/scratch{number}", f"scratch{number}/gain": "1", "$MPLCONFIGDIR": f"~/matplotlib{number}",
        f"slurm-{number}.out": "", "setting.json": f"{number}", "day_1": "1", "days_1/1": "",
        "site-packages/physics.sea-1.dist-info/RECORD":
            f"physics/__init__.py,,\nphysics.sea-1.dist-info/INSTALLER,sha256={number},"}


WRITES = """
import netCDF4, zarr
os.makedirs("own", exist_ok=True)
open("made.txt", "w").write("1")
def value():
    if not glob.glob("cache_*"):
        open("cache_1", "w").write("1")
    netCDF4.Dataset(f"own/{os.getpid()}.nc", "w").close()
    zarr.open_array("out.zarr")[0, 0] = 1
    with open("log.txt", "a") as log:
        log.write(open("log.txt").read()[:1] + os.environ["SLURM_JOB_ID"])
    os.system("date +%N >> log; date +%N > $$; mv $$ last; cat last > own/$$")
    pathlib.Path(tempfile.mkdtemp(dir="own"), "cache").write_text("1")
    return float(open("made.txt").read())
job.leave_out_of_fingerprint("out.zarr")
"""

# Nothing that decides the answer changes in these. Many were once refused, with no remedy.
UNCHANGED = {
    "what callbacks and their programs write": WRITES,
    "what they look up": "value = lambda: (1 + os.path.exists('day_2')) * len(glob.glob('days_*/1')) * sum("
                         "name.startswith('day_') for name in os.listdir())",
    "files that are open": "both, own = open('day_1', 'r+'), tempfile.NamedTemporaryFile('w', buffering=1)\n"
                           "work = tempfile.TemporaryDirectory()\nprint(1, file=own)\nos.environ['WORK'] = work.name\n"
                           "value = lambda: float(os.pread(both.fileno(), 9, 0)) * float(open(own.name).read())",
    "a batch system's scratch": output_of("cat $TMPDIR/gain"),
    "the caches of Matplotlib": returning("import matplotlib", "return len([matplotlib.get_cachedir()])"),
    "generators that nobody seeded": """
import random
np.random.seed()
rngs = [np.random.default_rng(), np.random.RandomState(), np.random, random, random.Random(), random.SystemRandom()]
[rng.random() for rng in rngs[:-2]]
value = lambda: [rng.random() for rng in rngs] and np.random.rand() * 0 + 1""",
    "a package's own notes": "import physics\nphysics.begin('job')\nphysics.update(1)\ngain = physics.Timed(abs)\n"
                             "value = lambda: gain(1) * physics.gain() * bool(physics.cores())",
    "a set of futures": "from concurrent.futures import Future\nimport random\ndone = {Future() for _ in range(20)}\n"
                        "[one.set_result(n) for one, n in zip(done, random.sample(range(20), 20))]\n"
                        "value = lambda: sum(one.result() for one in done) / 190",
    "a formatter": "import logging\nclass Formatter(logging.Formatter):\n"
                   "    def __init__(self): self.id = os.getpid()\nform = Formatter()\nvalue = lambda: bool(form)",
    "what the script exports": "import uuid\nfor name in 'RUN_ID', 'DASK_NUM_WORKERS', '__DASK_PARENT_PID':\n"
                               "    os.environ[name] = str(uuid.uuid4().int % 999)\nvalue = lambda: 1",
    "what it caches": "folder = functools.cache(lambda: tempfile.mkdtemp(dir='.'))\nfolder()\n"
                      "gain = functools.cache(lambda: 1)\nos.path.exists('go') and gain()\n"
                      "value = lambda: bool(folder()) * gain()",
    "a library's threads and logging": "import zarr, zarr.core.sync\nzarr.core.sync.logger.setLevel(20 + setting)\n"
                                       "zarr.config.update({'threading': {'max_workers': setting}})\n"
                                       "value = lambda: float(zarr.ones(1)[0])",
    "a finished call that the script skips": """
import xarray as xr
np.random.seed(0)
sst = xr.DataArray([[1., 0.], [0., 1.]], dims=("time", "x"))
if not os.path.exists("mean.zarr"):
    bw.reduce(sst, "mean", "time", output="mean.zarr", dir="mean", processes=1)
job = bw.Job.like(sst, blocks={"time": 2})
job.label(sst, above=0)
value = lambda: 1""",
}


@pytest.mark.parametrize("scenario", UNCHANGED)
def test_an_unchanged_job_passes_with_the_users_word(tmp_path, scenario):
    zarr.create_array(tmp_path / "out.zarr", shape=(2, 2), chunks=(1, 2), dtype=float)
    job = Stopped(tmp_path, UNCHANGED[scenario], launch(1))
    job.change(launch(2))
    assert job.answer("--unchanged") == 11


def test_so_does_one_whose_library_and_program_were_built_again(tmp_path):
    world = {"libgain.so": compiled("int gain() { return 1; }", "-shared"),
             "model": compiled('int main() { puts("1"); }')}
    job = Stopped(tmp_path, "own = ctypes.CDLL('./libgain.so')\n"
                            "value = lambda: own.gain() * float(os.popen('./model').read())", world)
    job.change(world)
    assert job.answer("--unchanged") == 11


def test_a_script_that_imports_the_kernel_of_notebooks_is_no_notebook(tmp_path):
    job = Stopped(tmp_path, "import ipykernel\nvalue = lambda: 1", package("", "ipykernel"))
    assert job.answer("--unchanged") == 11


def test_a_package_may_be_installed_again_as_it_was(tmp_path):
    job = Stopped(tmp_path, "job.self_contained()\nimport physics\nvalue = lambda: physics.gain()", package_of(1))
    job.change(package_of(2))
    job.refusal()
    job.change(package_of(1))
    assert job.answer() == 11


CALLS = {
    "closed": ('print(len(bw.label((sea.u**2 + sea.v**2) ** 0.5, above=0.1, periodic="x", track="time")))', 0),
    "an open field": ('print(bw.quantile(xr.apply_ufunc(twice, sea.u, dask="parallelized"), 0.5))', 2),
    "an open call": ('print(bw.map_overlap(twice, sea.u, depth=0, output="out.zarr").shape)', 2),
    "the word": ('print(bw.map_overlap(twice, sea.u, depth=0, output="out.zarr", self_contained=True).shape)', 0),
}


@pytest.mark.parametrize("call", CALLS)
def test_a_call_of_the_library_is_resumed_unasked_only_if_it_is_closed(tmp_path, script, call):
    statement, status = CALLS[call]
    blockwork("synth 4,1,64,64 -o", tmp_path / "ocean.nc").check_returncode()
    path = script("import blockwork as bw, xarray as xr\nsea = xr.open_mfdataset('ocean*.nc')\n"
                  "sea = sea.rename({sea.u.dims[-1]: 'x'})\ntwice = lambda cells: 2 * cells\n" + statement)
    first = subprocess.run([sys.executable, path, "--dir=job", "--processes=1"], cwd=tmp_path, capture_output=True,
                           text=True, timeout=TIMEOUT_SECONDS)
    assert first.returncode == 0, first.stderr
    again = blockwork("resume", tmp_path / "job")
    assert (again.returncode, again.stdout) == (status, "" if status else first.stdout), again.stderr


def test_a_census_of_an_object_that_was_replaced_is_another_job(tmp_path, s3, script):
    def status_for(days):
        assert blockwork(f"synth {days},1,32,32 -o", tmp_path / f"{days}.nc").returncode == 0
        s3.put("s3://bucket/ocean.nc", (tmp_path / f"{days}.nc").read_bytes())
        return resumed()

    def resumed():
        done = blockwork("resume", tmp_path / "job") if (tmp_path / "job").exists() else subprocess.run(
            [sys.executable, path, "--dir", tmp_path / "job"], capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
        return done.returncode

    path = script('import blockwork as bw; bw.census("s3://bucket/ocean.nc", processes=1)')
    assert [status_for(2), resumed(), status_for(3)] == [0, 0, 2]
