"""A resume is refused if anything that the job has used has changed, and goes on if nothing has."""

import contextlib
import os
import shutil
import sqlite3
import subprocess
import sys
import time

import netCDF4
import numpy as np
import pytest
import zarr
from harness import TIMEOUT_SECONDS, blockwork

import blockwork as bw

# It fails after a commit until the file "go" exists. Each block adds `value()` before that, and ten times it after.
JOB = """
import importlib, json, os, numpy as np, blockwork as bw
setting = json.load(open("setting.json"))
job = bw.Job(blocks=2)
{}
job.load(lambda: 0.0, rereadable=True)
job.each(lambda state: state + value())

def is_waiting(now):
    if os.path.exists("go"):
        return False
    if json.loads(os.popen(f"{{bw._census._command()}} status job --json").read())["committed_round"]:
        raise bw.BadInput("stopped after a commit")
    return True

with job.repeat_while(is_waiting):
    job.merge(float, max)
job.each(lambda state: state + 10 * value())
total = job.merge(float, max)
print(job.run(dir="job", machines=2, processes=1, commit="every").get(total))
"""


class Stopped:
    """A job with a commit. `files` are those that it finds at first."""

    def __init__(self, folder, definitions, files={}, is_old=False, **environment):
        self.folder, self.environment = folder, environment
        self.write({"job.py": JOB.format(definitions), "setting.json": "1"} | files)
        time.sleep(1.1 * is_old)  # a file of the last second is taken for one that the script has made
        done = subprocess.run([sys.executable, "job.py"], cwd=folder, env=self._environment(), capture_output=True,
                              text=True, timeout=TIMEOUT_SECONDS)
        if "stopped after a commit" not in done.stderr:
            raise RuntimeError(done.stderr)
        self.stderr = done.stderr
        self.write({"go": ""})

    def _environment(self):
        return os.environ | {"PYTHONPATH": str(self.folder / "site-packages"), "PYTHONHASHSEED": "random",
                             "PYTHONDONTWRITEBYTECODE": "1"} | self.environment

    def write(self, files):
        for name, text in files.items():
            (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
            (self.folder / name).write_text(text)

    def resume(self, *options):
        return blockwork("resume", self.folder / "job", *options, env=self._environment())

    def answer(self, *options):
        done = self.resume(*options)
        assert done.returncode == 0, done.stderr
        return float(done.stdout)

    def refusal(self):
        done = self.resume()
        assert done.returncode == 2, done.stdout + done.stderr
        return done.stderr


def package(gain, name="physics"):
    return {f"site-packages/{name}/__init__.py": f"def gain(): return {gain}\n",
            f"site-packages/{name}-1.0.dist-info/RECORD": f"{name}/__init__.py,sha256={gain},\n"}


def module(gain):
    return {"physics.py": f"def gain(): return {gain}\n"}


def setting(gain):
    return {"setting.json": f"{gain}"}


def importing(statement):
    return f"def value():\n    {statement}\n    return physics.gain()"


CHANGES = {
    "a file": ("value = lambda: float(np.loadtxt('gain.txt'))", lambda gain: {"gain.txt": f"{gain}"}),
    "a mapped file": ("value = lambda: np.memmap('gain.txt')[0] - 48.0", lambda gain: {"gain.txt": f"{gain}"}),
    "a named partial": ("import functools\nvalue = functools.wraps(abs)(functools.partial(abs, setting))", setting),
    "a thread's own": ("import threading\nown = threading.local()\nown.n = setting\nvalue = lambda: own.n", setting),
    "a context's own": ("from contextvars import ContextVar\nown = ContextVar('n', default=setting)\n"
                        "value = lambda: own.get()", setting),
    "a package's table": ("import physics\nphysics.GAINS = {'u': [setting]}\nvalue = lambda: physics.GAINS['u'][0]",
                          lambda gain: package(1) | setting(gain)),
    "a setting in a submodule": ("import model.settings\nvalue = lambda: model.settings.GAIN", lambda gain: {
        "model/__init__.py": "", "model/settings.py": "GAIN = int(open('gain.txt').read())", "gain.txt": f"{gain}"}),
    "a late import": (importing("import physics"), module),
    "a computed import": (importing("physics = importlib.import_module('phys' + 'ics')"), module),
    "a package": ("import physics\nvalue = lambda: physics.gain()", package),
    "a late package": (importing("physics = importlib.import_module('physics')"), package),
    "a package beneath another": ("import ocean\nvalue = lambda: ocean.gain()", lambda gain: package(gain) | {
        "site-packages/ocean.py": "import physics\ndef gain(): return physics.gain()"}),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_is_refused_and_the_commit_is_kept(tmp_path, change):
    definitions, files_for = CHANGES[change]
    job = Stopped(tmp_path, definitions, files_for(1))
    job.write(files_for(2))
    job.refusal()
    job.write(files_for(1))
    assert job.answer() == 11


@pytest.mark.parametrize("body", [
    "try: return float(open('day_2').read())\n    except FileNotFoundError: return 1",
    "import glob; return len(glob.glob('day_*'))", "import pathlib; return len([*pathlib.Path().glob('day_*')])"])
def test_a_file_that_has_appeared_counts(tmp_path, body):
    job = Stopped(tmp_path, f"def value():\n    {body}", {"day_1": "1"})
    job.write({"day_2": "2", "notes": ""})
    assert "/day_" in job.refusal()
    (tmp_path / "day_2").unlink()
    assert job.answer() == 11


def test_a_database_that_a_callback_opens_counts(tmp_path):
    def execute(statement):
        with contextlib.closing(sqlite3.connect(tmp_path / "gain.db", isolation_level=None)) as database:
            database.execute(statement)

    execute("create table t as select 1 as gain")
    job = Stopped(tmp_path, "from sqlite3 import connect\n"
                            "value = lambda: connect('gain.db').execute('select gain from t').fetchone()[0]")
    execute("update t set gain = 2")
    assert "gain.db has changed" in job.refusal()


def test_a_database_that_a_callback_opens_by_a_uri_counts(tmp_path):
    def execute(statement):
        with contextlib.closing(sqlite3.connect(tmp_path / "the gain.db", isolation_level=None)) as database:
            database.execute(statement)

    execute("create table t as select 1 as gain")
    job = Stopped(tmp_path, "from sqlite3 import connect\nuri = 'file:the%20gain.db?mode=ro'\n"
                            "value = lambda: connect(uri, uri=True).execute('select gain from t').fetchone()[0]")
    execute("update t set gain = 2")
    assert "gain.db has changed" in job.refusal()


def test_what_callbacks_look_for_and_then_write_is_no_change(tmp_path):
    zarr.create_array(tmp_path / "out.zarr", shape=(2, 2), chunks=(1, 2), dtype=float)
    job = Stopped(tmp_path, """
import glob, netCDF4, zarr
os.makedirs("own", exist_ok=True)
def value():
    glob.glob("cache_*")
    try:
        open("cache_1").read()
    except FileNotFoundError:
        open("cache_1", "w").write("1")
    try:
        open(f"own/{os.getpid()}.nc")
    except FileNotFoundError:
        netCDF4.Dataset(f"own/{os.getpid()}.nc", "w").close()
    zarr.open_array("out.zarr")[0, 0] = 1
    with open("out.bin", "r+b") as out:
        out.write(os.urandom(8))
    return 1
""", {"out.bin": ""})
    assert job.answer() == job.answer() == 11


def test_a_large_file_counts_even_if_its_time_is_put_back(tmp_path):
    job = Stopped(tmp_path, "bw._dependencies._MAX_HASHED_BYTES = bw._dependencies._MAX_HASHED_BYTES_IF_RECENT = 0\n"
                            "value = lambda: float(open('gain.txt').read())", {"gain.txt": "1"})
    about = (tmp_path / "gain.txt").stat()
    job.write({"gain.txt": "2"})
    os.utime(tmp_path / "gain.txt", ns=(about.st_atime_ns, about.st_mtime_ns))
    assert "gain.txt has changed" in job.refusal()


def test_a_variable_of_the_environment_that_a_callback_reads_counts(tmp_path):
    job = Stopped(tmp_path, "value = lambda: float(os.getenv('GAIN')) + 0 * len(dict(os.environ))", GAIN="1", OTHER="1")
    job.environment |= {"GAIN": "2"}
    assert "the environment variable GAIN has changed" in job.refusal()
    job.environment |= {"GAIN": "1", "OTHER": "2"}
    assert job.answer() == 11


@pytest.mark.parametrize("option, answer", [("--unchanged", 21), ("--from-start", 22)])
def test_a_refusal_names_its_remedies(tmp_path, option, answer):
    job = Stopped(tmp_path, "value = lambda: len(os.listdir('days'))", {"days/1": ""})
    job.write({"days/2": ""})
    refusal = job.refusal()
    assert f"resume {tmp_path}/job --unchanged" in refusal and f"resume --from-start {tmp_path}/job" in refusal
    assert job.answer(option) == answer


def test_the_users_word_does_not_cover_a_later_change(tmp_path):
    job = Stopped(tmp_path, "value = lambda: float(open('a').read() + open('b').read())", {"a": "1", "b": "."})
    (tmp_path / "go").unlink()
    job.write({"b": ".0"})
    assert "stopped after a commit" in job.resume("--unchanged").stderr
    job.write({"a": "2", "go": ""})
    assert "/a has changed" in job.refusal()
    job.write({"a": "1"})
    assert job.answer() == 11


def test_what_the_job_itself_writes_is_no_change(tmp_path):
    job = Stopped(tmp_path, """
open("made.txt", "w").write("1")
def value():
    with open("log.txt", "a") as log:
        log.write(open("log.txt").read()[:1] + os.environ.get("SLURM_JOB_ID", ""))
    return float(open("made.txt").read())
""", {"log.txt": "."}, SLURM_JOB_ID="1")
    job.environment |= {"SLURM_JOB_ID": "2"}
    assert job.answer() == 11


def test_what_cannot_be_compared_is_named_and_needs_the_users_word(tmp_path):
    job = Stopped(tmp_path, "import mmap\ncells = mmap.mmap(-1, 8)\nvalue = lambda: cells[0] + 1")
    assert "cannot cover a mmap.mmap in `cells`" in job.stderr and "leave_out_of_fingerprint" in job.stderr
    assert "`cells`" in job.refusal()
    assert job.answer("--unchanged") == 11


@pytest.mark.parametrize("definitions", [
    "rng = np.random.default_rng(2**127 + setting)\nvalue = lambda: rng.random() * 0 + 1",
    "rng = np.random.Generator(np.random.PCG64(setting).jumped())\nvalue = lambda: rng.random() * 0 + 1",
    "import random\nrng = random.Random(setting)\nrng.random()\nvalue = lambda: rng.random() * 0 + 1",
    "np.random.seed(setting)\nvalue = lambda: np.random.normal() * 0 + 1",
    "np.random.seed(setting)\nvalue = lambda: 1", "np.random.seed(0)\nnp.random.rand(setting)\nvalue = lambda: 1"])
def test_another_seed_is_refused(tmp_path, definitions):
    job = Stopped(tmp_path, definitions)
    job.write({"setting.json": "2"})
    job.refusal()
    job.write({"setting.json": "1"})
    assert job.answer() == 11


def test_generators_that_nobody_seeded_are_no_change(tmp_path):
    job = Stopped(tmp_path, """
import random
rngs = [np.random.default_rng(), np.random.RandomState(), np.random, random, random.Random()]
[rng.random() for rng in rngs[:-1]]
value = lambda: [rng.random() for rng in rngs] and np.random.rand() * 0 + 1
""")
    assert job.answer() == 11


def test_the_rows_that_are_read_of_an_array_that_is_also_written_count(tmp_path):
    (both := zarr.create_array(tmp_path / "both", shape=(2, 2), chunks=(1, 2), dtype=float))[:] = 1
    job = Stopped(tmp_path, """
import zarr
both = zarr.open_array("both")
def value():
    both[1, :] = 3 * both[0, :]
    return both[0, 0]
""")
    both[0] = 2
    assert "both/c/0/0" in job.refusal()
    both[0] = 1
    assert job.answer() == 11


def test_a_script_may_skip_a_call_that_it_has_finished(tmp_path):
    job = Stopped(tmp_path, """
import xarray as xr
np.random.seed(0)
sst = xr.DataArray([[1., 0.], [0., 1.]], dims=("time", "x"))
if not os.path.exists("mean.zarr"):
    bw.reduce(sst, "mean", "time", output="mean.zarr", dir="mean", processes=1)
job = bw.Job.like(sst, blocks={"time": 2})
job.label(sst, above=0)
value = lambda: 1
""")
    assert job.answer() == 11


@pytest.mark.parametrize("statement", ["from netCDF4 import Dataset; return Dataset('gain.nc').gain",
                                       "import h5py; return h5py.File('gain.nc').attrs['gain'][0]"])
def test_a_netcdf_file_that_a_callback_opens_counts(tmp_path, statement):
    for gain in 1, 2:
        with netCDF4.Dataset(tmp_path / f"{gain}.nc", "w") as file:
            file.gain = np.float64(gain)
    (tmp_path / "gain.nc").write_bytes((tmp_path / "1.nc").read_bytes())
    job = Stopped(tmp_path, f"def value(): {statement}")
    (tmp_path / "2.nc").replace(tmp_path / "gain.nc")
    assert "gain.nc has changed" in job.refusal()
    (tmp_path / "1.nc").replace(tmp_path / "gain.nc")
    assert job.answer() == 11


def test_a_file_that_a_callback_has_another_program_read_counts(tmp_path):
    job = Stopped(tmp_path, "value = lambda: float(os.popen('cat gain.txt').read())", {"gain.txt": "1"})
    job.write({"gain.txt": "2"})
    job.refusal()


UNSEEN = {
    "exists": "value = lambda: 1 + os.path.exists('day_2')",
    "listdir": "value = lambda: sum(name.startswith('day_') for name in os.listdir())",
    "a new folder": "import glob\nvalue = lambda: len(glob.glob('days_*/1'))",
    "beside an output": "import glob\nvalue = lambda: open('log', 'a').write('.') * len(glob.glob('day_*'))",
    "open for writing": "file = open('day_1', 'r+')\nvalue = lambda: float(os.pread(file.fileno(), 9, 0))",
    "a temporary file": "import tempfile\nfile = tempfile.NamedTemporaryFile('w', buffering=1)\n"
                        "print(setting, file=file)\nvalue = lambda: float(open(file.name).read())",
}


@pytest.mark.parametrize("route", UNSEEN)
def test_what_a_callback_finds_by_another_route_counts(tmp_path, route):
    job = Stopped(tmp_path, UNSEEN[route], {"day_1": "1", "days_1/1": ""})
    job.write({"day_1": "2", "day_2": "", "days_2/1": ""} | setting(2))
    job.refusal()


NATIVE = {
    "a shell": "value = lambda: float(subprocess.check_output('cd days && read x < 1; echo $x', shell=True))",
    "a program's program": "value = lambda: float(subprocess.check_output([sys.executable, '-c', "
                           "'import os; os.system(\"cat days/1\")']))",
    "a library": "library = ctypes.CDLL('./libgain.so')\nvalue = lambda: library.gain()",
    "a late library": "value = lambda: ctypes.CDLL('./libgain.so').gain()",
}


@pytest.mark.parametrize("route", NATIVE)
def test_a_file_that_compiled_code_opens_counts(tmp_path, route):
    source = '#include <fstream>\nextern "C" int gain() { int n = 0; std::ifstream("days/1") >> n; return n; }'
    if "library" in route:
        subprocess.run("c++ -shared -fPIC -o libgain.so -xc++ -".split(), input=source, text=True, cwd=tmp_path,
                       check=True)
    job = Stopped(tmp_path, f"import ctypes, subprocess, sys\n{NATIVE[route]}", {"days/1": "1"})
    job.write({"days/1": "2"})
    assert "days/1 has changed" in job.refusal()
    job.write({"days/1": "1"})
    assert job.answer() == 11


def test_a_variable_of_the_environment_that_a_package_reads_counts(tmp_path):
    files = package("float(__import__('os').environ['GAIN']) + 0 * len(__import__('os').getenv('TERM'))")
    job = Stopped(tmp_path, "import physics\nvalue = lambda: physics.gain()", files, GAIN="1", TERM="xterm")
    job.environment |= {"GAIN": "2"}
    assert "the environment variable GAIN has changed" in job.refusal()
    job.environment |= {"GAIN": "1", "TERM": "dumb"}
    assert job.answer() == 11


@pytest.mark.parametrize("route", UNSEEN)
def test_an_unchanged_job_that_looks_things_up_is_resumed(tmp_path, route):
    job = Stopped(tmp_path, UNSEEN[route], {"day_1": "1", "days_1/1": "", "slurm-1.out": ""})
    job.write({"slurm-2.out": "", "notes": ""})
    assert job.answer() == job.answer() == 11


def test_what_other_programs_write_for_a_callback_is_no_change(tmp_path):
    job = Stopped(tmp_path, """
def value():
    if not os.path.exists("made"):
        os.system("mkdir -p made")
    while os.path.exists("hold") and not os.path.exists("go"):
        pass
    os.system("date +%N >> log; cat log > /dev/null; date +%N > $$; mv $$ last; cat last > made/$$")
    return len(os.listdir()) * 0 + 1
""", {"log": "", "last": ""})
    job.write({"hold": ""})
    assert job.answer() == job.answer() == 11


@pytest.mark.parametrize("gain", ["1", "2"])
def test_the_scratch_folder_of_a_batch_system_may_be_another_in_each_launch(tmp_path, gain):
    job = Stopped(tmp_path, """
def value():
    assert os.path.isdir(os.environ["TMPDIR"])
    return float(os.popen("cat $TMPDIR/gain").read())
""", {"first/gain": "1"}, is_old=True, TMPDIR=str(tmp_path / "first"))
    shutil.rmtree(tmp_path / "first")
    job.write({"second/gain": gain})
    job.environment |= {"TMPDIR": str(tmp_path / "second")}
    assert job.answer() == 11 if gain == "1" else "gain has changed" in job.refusal()


def test_the_folder_for_the_caches_of_matplotlib_may_be_another_in_each_launch(tmp_path):
    job = Stopped(tmp_path, "def value():\n    import matplotlib\n    return len([matplotlib.get_cachedir()])",
                  MPLCONFIGDIR=str(tmp_path / "first"))
    job.environment |= {"MPLCONFIGDIR": str(tmp_path / "second")}
    assert job.answer() == 11


def test_the_notes_do_not_grow_with_the_temporary_files_of_callbacks(tmp_path):
    Stopped(tmp_path, """
import tempfile
def value():
    for _ in range(50):
        with tempfile.TemporaryDirectory() as folder, tempfile.NamedTemporaryFile(prefix="tile"):
            open(f"{folder}/cells", "w").close()
            os.system("name=$(mktemp); echo > $name; rm $name")
    return 1
""")
    assert (tmp_path / "job/noted-dependencies").read_bytes().count(b'["written') < 25


@pytest.mark.parametrize("value", ["os.path.exists('years/2020')", "len(os.listdir('years'))"])
def test_a_temporary_file_does_not_make_output_of_the_numbered_input_beside_it(tmp_path, value):
    job = Stopped(tmp_path, f"""
import tempfile
def value():
    tempfile.NamedTemporaryFile(dir="years").close()
    return float({value} > 0)
""", {"years/2019": ""}, is_old=True)
    job.write({"years/2020": ""})
    assert "years" in job.refusal()


def test_what_a_callback_has_left_in_its_temporary_folder_is_no_change(tmp_path):
    (tmp_path / "scratch").mkdir()
    job = Stopped(tmp_path, """
import pathlib, tempfile
def value():
    cache = pathlib.Path(tempfile.mkdtemp(dir="scratch"), "cache")
    try:
        return float(cache.read_text())
    except FileNotFoundError:
        return cache.write_text("1")
""")
    assert job.answer() == 11


def test_a_temporary_file_may_name_its_own_folder(tmp_path):
    job = Stopped(tmp_path, """
import pathlib, tempfile
work = tempfile.TemporaryDirectory()
pathlib.Path(work.name, "namelist").write_text(f"{setting} {work.name}/out")
value = lambda: float(pathlib.Path(work.name, "namelist").read_text().split()[0])
""")
    job.write(setting(2))
    assert "namelist has changed" in job.refusal()
    job.write(setting(1))
    assert job.answer() == 11


@pytest.mark.known_issue("resume-mixes-what-a-callback-looks-up")
@pytest.mark.parametrize("value", [
    "sum(name.endswith('.txt') for name in os.listdir())",
    "float(subprocess.check_output(['/bin/cat', 'gain.txt'], env={}))"], ids=["an unlike name", "no environment"])
def test_what_a_callback_finds_by_a_route_that_is_not_watched_counts(tmp_path, value):
    job = Stopped(tmp_path, f"import subprocess\nvalue = lambda: {value}", {"gain.txt": "1"})
    job.write({"gain.txt": "2", "other.txt": ""})
    job.refusal()


def test_a_setting_that_only_an_installed_package_names_counts(tmp_path):
    job = Stopped(tmp_path, "import physics\nphysics.GAIN = setting\nvalue = lambda: physics.gain()", package("GAIN"))
    job.write(setting(2))
    job.refusal()


PHYSICS = """
import os, time
GAIN, TABLE, STARTED, _process = 1, {"u": 1}, {}, os.getpid()
class Model: gain = 1
def set_gain(gain):
    global GAIN
    GAIN = float(gain)
def configure(**gains): TABLE.update(gains)
def tic(name): STARTED[name] = time.time()
def gain(): return GAIN * TABLE["u"] * Model.gain + 0 * _process * len(STARTED)
"""


@pytest.mark.parametrize("statement", [
    "physics.set_gain(setting)", "physics.configure(u=setting)", "from physics import TABLE\nTABLE['u'] = setting",
    "physics.Model.gain = setting", "setattr(physics, 'GAIN', setting)"])
def test_a_setting_counts_however_it_is_put_into_a_package_and_its_caches_do_not(tmp_path, statement):
    files = package(1) | {"site-packages/physics/__init__.py": PHYSICS}
    job = Stopped(tmp_path, f"import physics\nphysics.tic('job')\n{statement}\nvalue = lambda: physics.gain()", files)
    job.write(setting(2))
    assert "the setting physics." in job.refusal()
    job.write(setting(1))
    assert job.answer() == 11


def test_a_script_may_call_a_wrapper_of_a_compiled_function(tmp_path):
    files = package(1) | {"site-packages/physics/__init__.py": "import functools\n"
                          "update = functools.wraps(abs)(lambda number: abs(number))"}
    assert Stopped(tmp_path, "import physics\nphysics.update(1)\nvalue = lambda: 1", files).answer() == 11


@pytest.mark.known_issue("resume-misses-a-setting-inside-a-package")
def test_a_setting_that_a_package_passes_on_counts(tmp_path):
    files = package(1) | {"site-packages/physics/__init__.py": PHYSICS + "def init(gain): set_gain(gain)"}
    job = Stopped(tmp_path, "import physics\nphysics.init(setting)\nvalue = lambda: physics.gain()", files)
    job.write(setting(2))
    job.refusal()


def test_a_census_of_an_object_that_was_replaced_is_another_job(tmp_path, s3, monkeypatch):
    def identity_for(days):
        assert blockwork(f"synth {days},1,32,32 -o", tmp_path / f"{days}.nc").returncode == 0
        s3.put("s3://bucket/ocean.nc", (tmp_path / f"{days}.nc").read_bytes())
        return bw.census("s3://bucket/ocean.nc")

    monkeypatch.setattr(bw._node, "run_command_as_job", lambda identity, *_: identity())
    assert identity_for(2) == bw.census("s3://bucket/ocean.nc") != identity_for(3)
