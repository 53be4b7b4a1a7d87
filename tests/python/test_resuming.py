"""A resume is refused if anything that the job has used has changed, and goes on if nothing has."""

import base64
import contextlib
import hashlib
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
from blockwork import _dependencies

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


SCALED = """
import functools
class Scaled:
    def __init__(self, function, gain): functools.update_wrapper(self, function).gain = gain
    def __call__(self, x): return self.gain * self.__wrapped__(x)
"""

CHANGES = {
    "a file": ("value = lambda: float(np.loadtxt('gain.txt'))", lambda gain: {"gain.txt": f"{gain}"}),
    "a mapped file": ("value = lambda: np.memmap('gain.txt')[0] - 48.0", lambda gain: {"gain.txt": f"{gain}"}),
    "a named partial": ("import functools\nvalue = functools.wraps(abs)(functools.partial(abs, setting))", setting),
    "a thread's own": ("import threading\nown = threading.local()\nown.n = setting\nvalue = lambda: own.n", setting),
    "a context's own": ("from contextvars import ContextVar\nown = ContextVar('n', default=setting)\n"
                        "value = lambda: own.get()", setting),
    "a ufunc": ("ufunc = np.frompyfunc(lambda x: x * setting, 1, 1)\nvalue = lambda: ufunc(1)", setting),
    "a callback for C": ("from ctypes import CFUNCTYPE, c_int\ngain = CFUNCTYPE(c_int)(lambda: setting)\n"
                         "value = lambda: gain()", setting),
    "a package's decorator": ("import physics\ngain = physics.Scaled(abs, setting)\nvalue = lambda: gain(1)",
                              lambda gain: package(1) | {"site-packages/physics/__init__.py": SCALED} | setting(gain)),
    "a future": ("from concurrent.futures import Future\n(gain := Future()).set_result(setting)\n"
                 "value = lambda: gain.result()", setting),
    "a program's output": ("import subprocess\ndone = subprocess.run(['cat', 'setting.json'], capture_output=True)\n"
                           "value = lambda: float(done.stdout)", setting),
    "shared memory": ("from multiprocessing.shared_memory import ShareableList\ngains = ShareableList([setting])\n"
                      "value = lambda: gains[0]", setting),
    "a thread's result": ("import threading\nclass Reader(threading.Thread):\n"
                          "    def run(self): self.gain = json.load(open('setting.json'))\n"
                          "(reader := Reader()).run()\nvalue = lambda: reader.gain", setting),
    "a mapper": ("import fsspec\nrun = fsspec.get_mapper(f'run{setting}')\nvalue = lambda: float(run['gain'])",
                 lambda gain: {"run1/gain": "1", "run2/gain": "2"} | setting(gain)),
    "a store": ("import zarr\nrun = zarr.storage.LocalStore(f'run{setting}')\n"
                "value = lambda: float((run.root / 'gain').read_text())",
                lambda gain: {"run1/gain": "1", "run2/gain": "2"} | setting(gain)),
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


@pytest.mark.parametrize("value, vouched, later, named", [
    ("float(open('a').read())", {"a": "1.0"}, {"a": "2"}, "/a has changed"),
    ("float(open('b').read()) if os.path.exists('b') else 1", {"b": "1"}, {"b": "2"}, "/b has changed"),
    ("len([day for day in os.listdir('days') if day.isdigit()])", {"days/x": ""}, {"days/2": ""}, "/days has changed"),
    ("float(os.getenv('GAIN'))", {"GAIN": "1.0"}, {"GAIN": "2"}, "GAIN has changed")],
    ids=["a file", "a new file", "a folder", "a variable"])
def test_nor_a_second_change_to_the_same_thing(tmp_path, value, vouched, later, named):
    """The job is done, so no callback looks it up again."""
    job = Stopped(tmp_path, f"value = lambda: {value}", {"a": "1", "days/1": ""}, GAIN="1")
    change = job.environment.update if "GAIN" in later else job.write
    assert job.answer() == 11
    change(vouched)
    assert job.answer("--unchanged") == job.answer() == 11
    change(later)
    assert named in job.refusal()


def test_what_is_noted_again_is_not_compared_with_each_output(tmp_path, monkeypatch):
    """There may be an input and an output for each of 65,536 blocks."""
    def steps_for(blocks):
        for block in range(blocks):
            (tmp_path / f"in-{block}").write_text("1")
        changed = [_dependencies._entry("absent file", f"{tmp_path}/in-{block}", True) for block in range(blocks)]
        kept = [_dependencies._entry("written", f"{tmp_path}/out-{block}", None) for block in range(blocks)]
        steps.clear()
        assert len(dependencies.renew(changed, kept)) == blocks
        return len(steps)

    dependencies = _dependencies.Dependencies({}, [], [], set(), (), {}, {}, {})
    steps, plain = [], _dependencies._folders_above
    monkeypatch.setattr(_dependencies, "_folders_above", lambda path: steps.append(path) or plain(path))
    assert 0 < steps_for(40) <= 4 * steps_for(10)


def test_nor_the_return_of_a_file_that_was_removed(tmp_path):
    job = Stopped(tmp_path, "value = lambda: float(open('a').read())", {"a": "1"})
    job.answer()
    (tmp_path / "a").unlink()
    job.answer("--unchanged")
    assert job.answer() == 11
    follows_its_input(job, {"a": "1"}, {"a": "2"}, "/a has changed")


def test_but_a_callback_may_make_it_again_and_die(tmp_path):
    job = Stopped(tmp_path, """
def value():
    if not os.path.exists("cache"):
        os.system("echo 1.0 > cache")
        os._exit(1)
    return float(open("cache").read())
""", {"cache": "1"})
    (tmp_path / "cache").unlink()
    job.resume("--unchanged")
    assert job.answer() == job.answer() == 11


def test_what_a_callback_has_made_again_is_output_from_then_on(tmp_path):
    job = Stopped(tmp_path, """
def value():
    if not os.path.exists("cache"):
        open("cache", "a").close()
    return 1 + 0 * len(open("cache").read())
""", {"cache": "old"})
    (tmp_path / "cache").unlink()
    assert job.answer("--unchanged") == 11
    job.write({"cache": "from a later job"})
    assert job.answer() == 11


@pytest.mark.parametrize("is_moved", [False, True])
def test_nor_a_second_change_in_a_new_working_directory(tmp_path, is_moved):
    (tmp_path / "job").mkdir(mode=0o700)
    for run in "12":
        (tmp_path / run).mkdir()
        (tmp_path / run / "go").symlink_to("../go")
        (tmp_path / run / "job").symlink_to("../job")
    job = Stopped(tmp_path, "os.chdir(str(setting))\nvalue = lambda: float(open('gain.txt').read())",
                  {"1/gain.txt": "1", "2/gain.txt": "1.0"}, is_old=is_moved)
    job.answer()
    job.write(setting(2))
    if is_moved:
        shutil.rmtree(tmp_path / "1")
    assert job.answer("--unchanged") == job.answer() == 11
    for name, text in [("2/gain.txt", "1.0")] + [("1/gain.txt", "1")] * (not is_moved):
        follows_its_input(job, {name: text}, {name: "2"}, f"{name} has changed")


@pytest.mark.parametrize("definitions, files_for", [
    (importing("physics = importlib.import_module('physics')"), package), (None, setting)],
    ids=["a late package", "a temporary file"])
def test_nor_to_a_late_package_or_a_temporary_file(tmp_path, definitions, files_for):
    job = Stopped(tmp_path, definitions or UNSEEN["a temporary file"], files_for(1))
    job.answer()
    job.write(files_for(1.0))
    assert job.answer("--unchanged") == job.answer() == 11
    follows_its_input(job, files_for(1.0), files_for(2), "has changed")


def test_nor_a_third_version_of_a_program(tmp_path):
    job = Stopped(tmp_path, "value = lambda: float(os.popen('gain').read())", **build_gain(tmp_path / "first", 1))
    job.answer()
    job.environment |= build_gain(tmp_path / "second", 1.0)
    assert job.answer("--unchanged") == job.answer() == 11
    job.environment |= build_gain(tmp_path / "third", 2)
    assert "the program gain has changed" in job.refusal()


def test_nor_a_second_variable_that_the_script_exports_for_a_program(tmp_path):
    job = Stopped(tmp_path, "for name in ['NOTE', 'GAIN'][:setting - 1]: os.environ[name] = '2'\n"
                            "value = lambda: float(os.popen('printenv GAIN || echo 1').read())")
    job.answer()
    job.write(setting(2))
    assert job.answer("--unchanged") == job.answer() == 11
    follows_its_input(job, setting(2), setting(3), "the exported variable GAIN")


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


RUN_FOLDERS = {
    "a copy": "shutil.copy('gain.txt', folder); return float(open(f'{folder}/gain.txt').read())",
    "a link": "os.symlink(os.path.abspath('gain.txt'), f'{folder}/in'); return float(open(f'{folder}/in').read())",
    "a hard link": "os.link('gain.txt', f'{folder}/in'); return float(open(f'{folder}/in').read())",
    "a program's link": "return float(os.popen(f'ln -s $PWD/gain.txt {folder}/in; cat {folder}/in').read())",
    "a subfolder": "os.mkdir(f'{folder}/figures'); return float(open('gain.txt').read())",
}


def follows_its_input(job, old, new, name):
    job.write(new)
    assert name in job.refusal()
    job.write(old)
    assert job.answer() == 11


@pytest.mark.parametrize("route", RUN_FOLDERS)
def test_input_that_a_callback_puts_into_a_temporary_folder_counts(tmp_path, route):
    job = Stopped(tmp_path, "import shutil, tempfile\ndef value():\n    with tempfile.TemporaryDirectory() as folder:\n"
                            f"        {RUN_FOLDERS[route]}", {"gain.txt": "1"}, is_old=True, TMPDIR=str(tmp_path))
    job.write({"figures/map": ""})
    follows_its_input(job, {"gain.txt": "1"}, {"gain.txt": "2"}, "gain.txt has changed")


@pytest.mark.parametrize("folder", ["linked()", "of_script"])
def test_a_folder_that_is_listed_by_a_temporary_link_counts(tmp_path, folder):
    job = Stopped(tmp_path, f"""
import tempfile
def linked():
    os.symlink(os.path.abspath("days"), (folder := tempfile.TemporaryDirectory()).name + "/days")
    return folder
of_script = linked()
def value():
    folder = {folder}
    return len(os.listdir(folder.name + "/days"))
""", {"days/1": ""}, is_old=True)
    job.write({"days/2": ""})
    assert f"{tmp_path}/days has changed" in job.refusal()
    (tmp_path / "days/2").unlink()
    assert job.answer() == 11


@pytest.mark.parametrize("name, body", [
    ("days/1", "return float(os.read(os.open('1', os.O_RDONLY, dir_fd=os.open('days', os.O_RDONLY)), 9))"),
    ("days/1", "with contextlib.suppress(FileExistsError): open('days/1', 'x')\n    return np.loadtxt('days/1')[()]"),
    ("days/1", "return float(subprocess.check_output(['/bin/cat', 'days/1'], env={}))"),
    ("days/1", "return float(subprocess.check_output('/bin/cat days/1', shell=True, env={b'A': b''}))"),
    ("home/.tides/1", "return float(np.loadtxt(os.path.expanduser('~/.tides/1')))")],
    ids=["a descriptor", "a default", "no environment", "one of bytes", "a hidden folder"])
def test_a_file_counts_however_it_is_opened(tmp_path, name, body):
    job = Stopped(tmp_path, f"import contextlib, subprocess\ndef value():\n    {body}", {name: "1"},
                  HOME=str(tmp_path / "home"))
    follows_its_input(job, {name: "1"}, {name: "2"}, f"{name} has changed")


@pytest.mark.parametrize("body", [
    "return len(glob.glob('L2/day_*'))", "return 1 + os.path.exists('L2/day_2')",
    "days = 0\n    while os.path.exists(f'L2/day_{days + 1}'):\n        days += 1\n    return days"],
    ids=["glob", "exists", "while"])
def test_a_new_day_counts_though_the_output_has_like_names(tmp_path, body):
    job = Stopped(tmp_path, f"import glob\ndef value():\n    open('L3/day_1', 'w').close()\n    {body}",
                  {"L2/day_1": "", "L3/day_0": ""}, is_old=True)
    job.write({"L2/day_2": ""})
    assert "/L2" in job.refusal()
    (tmp_path / "L2/day_2").unlink()
    assert job.answer() == 11


def test_a_file_counts_that_was_made_just_before_the_script_began(tmp_path):
    job = Stopped(tmp_path, "value = lambda: 2 - os.path.exists('flag')", {"flag": ""})
    (tmp_path / "flag").unlink()
    assert "flag has changed" in job.refusal()


def test_a_module_counts_wherever_its_bytecode_is_kept(tmp_path):
    job = Stopped(tmp_path, "import py_compile\nos.path.exists('go') or py_compile.compile('physics.py')\n"
                  + importing("physics = importlib.import_module('phys' + 'ics')"), module(1),
                  PYTHONPYCACHEPREFIX=str(tmp_path / "bytecode"))
    follows_its_input(job, module(1), module(22), "physics.py has changed")


def test_a_callbacks_database_keeps_its_rows_when_it_is_noted(tmp_path):
    """Without the worker's lock, the next reader to close the database removes the log to which it still writes."""
    with contextlib.closing(sqlite3.connect(tmp_path / "rows.db", isolation_level=None)) as database:
        database.executescript("pragma journal_mode = wal; create table t (x)")
    (tmp_path / "count.py").write_text("import sqlite3\ndatabase = sqlite3.connect('rows.db')\n"
                                       "print(len([*database.execute('select * from t')]))\ndatabase.close()")
    (tmp_path / "job.py").write_text("""
import functools, json, os, sqlite3, sys, blockwork as bw
connect = functools.cache(lambda: sqlite3.connect("rows.db", isolation_level=None))
def insert(state):
    connect().execute("insert into t values (0)")
    return state
def is_waiting(now):
    return not json.loads(os.popen(f"{bw._census._command()} status job --json").read())["committed_round"]
count = lambda _: int(os.popen(f"{sys.executable} count.py").read())
job = bw.Job(blocks=1)
job.load(lambda: 0, rereadable=True)
job.each(insert)
with job.repeat_while(is_waiting):
    job.merge(int, max)
for step in count, insert, lambda before: count(None) > before:
    job.each(step)
has_grown = job.merge(int, max)
print(job.run(dir="job", machines=2, processes=1, commit="every").get(has_grown))
""")
    assert subprocess.check_output([sys.executable, "job.py"], cwd=tmp_path, timeout=TIMEOUT_SECONDS) == b"1\n"


@pytest.mark.parametrize("name", ["SEA_TEMP_DIR", "TIDE_DATA_PATH", "GHOST_WIDTH", "OCEAN_COLOR", "DETERMINISTIC"])
def test_a_packages_variable_counts_though_its_name_is_like_one_of_the_login(tmp_path, name):
    job = Stopped(tmp_path, "import physics\nvalue = lambda: physics.gain()",
                  package(f"float(__import__('os').environ['{name}'])"), **{name: "1"})
    job.environment |= {name: "2"}
    assert f"the environment variable {name} has changed" in job.refusal()


@pytest.mark.parametrize("value", ["os.environ.copy()['GAIN']", "string.Template('$GAIN').substitute(os.environ)"])
def test_a_variable_counts_that_is_taken_from_a_copy_or_by_a_template(tmp_path, value):
    job = Stopped(tmp_path, f"import string\nvalue = lambda: float({value})", GAIN="1", OTHER="1")
    job.environment |= {"GAIN": "2"}
    assert "the environment variable GAIN has changed" in job.refusal()
    job.environment |= {"GAIN": "1", "OTHER": "2"}
    assert job.answer() == 11


def test_the_names_in_a_workers_environment_are_plain_texts(tmp_path):
    job = Stopped(tmp_path, "import yaml\nvalue = lambda: float(bool(yaml.safe_dump(dict(os.environ))))")
    assert job.answer() == 11


def package_with_table(gain):
    recorded = base64.urlsafe_b64encode(hashlib.sha256(f"{gain}".encode()).digest()).decode().rstrip("=")
    return {"site-packages/physics/__init__.py": "def gain(): return float(open(__path__[0] + '/gain.txt').read())",
            "site-packages/physics/gain.txt": f"{gain}",
            "site-packages/physics-1.0.dist-info/RECORD": f"physics/__init__.py,,\nphysics/gain.txt,sha256={recorded},"}


@pytest.mark.parametrize("change", [package_with_table(2), {"site-packages/physics/gain.txt": "2"}],
                         ids=["installed again", "edited in place"])
def test_a_packages_table_counts(tmp_path, change):
    job = Stopped(tmp_path, "import physics\nvalue = lambda: physics.gain()", package_with_table(1))
    follows_its_input(job, {name: package_with_table(1)[name] for name in change}, change, "")


def test_a_module_counts_that_only_a_library_calls(tmp_path):
    def accessor(gain):
        return {"group/ocean.py": f"import xarray\nxarray.register_dataarray_accessor('gain')(lambda array: {gain})"}

    job = Stopped(tmp_path, "import sys\nsys.path.append('group')\nimport ocean, xarray\n"
                            "value = lambda: xarray.DataArray(0).gain", accessor(1))
    follows_its_input(job, accessor(1), accessor(2), "the module ocean has changed")


def build_gain(folder, gain):
    """As a module of a cluster has it: a library, a program and a Python module in a folder for each version."""
    folder.mkdir(exist_ok=True)
    subprocess.run("cc -shared -fPIC -o libgain.so -xc -".split(), input=f"int gain() {{ return {gain}; }}", text=True,
                   cwd=folder, check=True)
    (folder / "gain").write_text(f"#!/bin/sh\necho {gain}")
    (folder / "gain").chmod(0o755)
    (folder / "ocean.py").write_text(f"import codecs\ncodecs.register_error('gain', lambda _: {gain})")
    return {"LD_LIBRARY_PATH": str(folder), "PATH": f"{folder}:{os.environ['PATH']}", "PYTHONPATH": str(folder)}


@pytest.mark.parametrize("definitions", [
    "library = ctypes.CDLL('libgain.so')\nvalue = lambda: library.gain()",
    "value = lambda: float(os.popen('gain').read())",
    "import ocean, codecs\nvalue = lambda: codecs.lookup_error('gain')(0)"], ids=["library", "program", "module"])
def test_another_version_that_the_search_path_finds_counts(tmp_path, definitions):
    job = Stopped(tmp_path, f"import ctypes\n{definitions}", **build_gain(tmp_path / "first", 1))
    job.environment |= build_gain(tmp_path / "second", 2)
    job.refusal()
    job.environment |= build_gain(tmp_path / "copy", 1)
    assert job.answer() == 11


def test_a_library_that_a_callback_loads_by_its_name_counts(tmp_path):
    job = Stopped(tmp_path, "import ctypes\nvalue = lambda: ctypes.CDLL('libgain.so').gain()",
                  **build_gain(tmp_path / "lib", 1))
    build_gain(tmp_path / "lib", 2)
    assert "libgain.so has changed" in job.refusal()
    build_gain(tmp_path / "lib", 1)
    assert job.answer() == 11


def test_so_does_another_version_of_it_on_the_search_path(tmp_path):
    def version(name, gain):
        return {"LD_LIBRARY_PATH": build_gain(tmp_path / name, gain)["LD_LIBRARY_PATH"]}

    job = Stopped(tmp_path, "import ctypes\nvalue = lambda: ctypes.CDLL('libgain.so').gain()", **version("first", 1))
    job.environment = version("second", 2)
    assert "the library libgain.so has changed" in job.refusal()
    job.environment = version("copy", 1)
    assert job.answer() == 11


def test_a_library_that_the_script_compiles_in_a_new_folder_counts_by_its_code(tmp_path):
    def source(gain):
        return {"gain.c": f"int n = {gain}; int gain() {{ return n; }}"}

    job = Stopped(tmp_path, """
import ctypes, subprocess, tempfile
folder = tempfile.mkdtemp(dir=".")
subprocess.run("cc -g -shared -fPIC -Wl,--build-id -o gain.so ../gain.c".split(), cwd=folder, check=True)
library = ctypes.CDLL(f"{folder}/gain.so")
value = lambda: library.gain()""", source(1))
    follows_its_input(job, source(1), source(2), "gain.so has changed")


def test_a_large_library_that_a_callback_loads_may_be_installed_again(tmp_path):
    def install(gain):
        subprocess.run("cc -shared -fPIC -o libgain.so -xc -".split(), text=True, cwd=tmp_path, check=True,
                       input=f"char table[2 << 20] = {{{gain}}}; int gain() {{ return table[0]; }}")

    install(1)
    job = Stopped(tmp_path, "import ctypes\nvalue = lambda: ctypes.CDLL('./libgain.so').gain()", is_old=True)
    install(2)
    assert "libgain.so has changed" in job.refusal()
    install(1)
    assert job.answer() == 11


def test_an_edit_to_a_package_counts_though_it_was_made_before_the_job(tmp_path):
    def edit(gain):
        (tmp_path / "site-packages/physics/gain.txt").write_text(f"{gain}")
        os.utime(tmp_path / "site-packages/physics-1.0.dist-info/RECORD", (1, 1))

    for name, text in package_with_table(2).items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    edit(1)
    job = Stopped(tmp_path, "import physics\nvalue = lambda: physics.gain()")
    job.write(package_with_table(2))
    assert "the package physics has changed" in job.refusal()
    edit(1)  # as conda does each time that it installs a file with its own path in it
    assert job.answer() == 11


def test_the_installers_remarks_do_not_count(tmp_path):
    def installed_by(tool):
        return {"site-packages/physics/__init__.py": "def gain(): return 1",
                "site-packages/physics.sea-1.dist-info/RECORD":
                    f"physics/__init__.py,,\nphysics.sea-1.dist-info/INSTALLER,sha256={tool},"}

    job = Stopped(tmp_path, "import physics\nvalue = lambda: physics.gain()", installed_by("pip"))
    job.write(installed_by("uv"))
    assert job.answer() == 11


def test_nor_does_the_checksum_of_a_temporary_file_end_a_lock(tmp_path):
    take_lock = [sys.executable, "-c", "import os; os.lockf(os.open('rows.db', os.O_RDWR), os.F_TLOCK, 0)"]
    with open(tmp_path / "rows.db", "w+") as file:
        os.lockf(file.fileno(), os.F_LOCK, 0)
        bw._dependencies._contents_without(str(tmp_path), file.name)
        assert b"BlockingIOError" in subprocess.run(take_lock, cwd=tmp_path, capture_output=True).stderr


UNCHANGED = {
    "a decorator's start time": "import physics, time\ngain = physics.Scaled(abs, 1)\ngain.timestamp = time.time()\n"
                                "value = lambda: gain(1)",
    "a set of futures": "from concurrent.futures import Future\nimport random\ndone = {Future() for _ in range(20)}\n"
                        "[one.set_result(n) for one, n in zip(done, random.sample(range(20), 20))]\n"
                        "value = lambda: sum(one.result() for one in done) / 190",
    "a formatter": "import logging\nclass Formatter(logging.Formatter):\n"
                   "    def __init__(self): self.id = os.getpid()\nform = Formatter()\nvalue = lambda: bool(form)",
    "a package's count of cores": "import physics\nvalue = lambda: bool(physics.cores())",
    "a scratch folder for a program": "import tempfile\nfolder = tempfile.TemporaryDirectory()\n"
                                      "os.environ['WORK'] = folder.name\nvalue = lambda: 1",
    "a library's means": "for name in 'DASK_NUM_WORKERS', 'DASK_TEMPORARY_DIRECTORY', 'CDSAPI_KEY':\n"
                         "    os.environ[name] = os.environ['NCPUS']\nvalue = lambda: 1",
    "what a cluster of Dask exports": "os.environ['__DASK_PARENT_PID'] = str(os.getpid())\nvalue = lambda: 1",
    "a cache that is empty at first": "import functools\ngain = functools.cache(lambda: 1)\n"
                                      "os.path.exists('go') and gain()\nvalue = lambda: gain()",
    "a class that holds os.open": "import pickle\ndef value():\n    class System: open, stat = os.open, os.stat\n"
                                  "    os.close(System().open('.', 0)), System().stat('.')\n"
                                  "    return pickle.loads(pickle.dumps(System().open)) is os.open"}


@pytest.mark.parametrize("case", UNCHANGED)
def test_what_differs_in_each_launch_and_decides_nothing_does_not_count(tmp_path, case):
    files = package(1) | {"site-packages/physics/__init__.py": SCALED + "import os\ncores = lambda: os.getenv('NCPUS')"}
    job = Stopped(tmp_path, UNCHANGED[case], files, NCPUS="1")
    job.environment |= {"NCPUS": "2"}
    assert job.answer() == 11


@pytest.mark.parametrize("name, definitions", [
    ("the cached result of __main__.gain", f"import functools\n@functools.{cache}\n"
     "def gain(name): return {'u': json.load(open(name))}\ngain('setting.json')\n"
     "value = lambda: gain('setting.json')['u']") for cache in ("cache", "lru_cache")] + [
    ("the exported variable GAIN", "os.environ['GAIN'] = str(setting)\n"
     "value = lambda: float(os.popen('echo $GAIN').read())")], ids=["cache", "lru_cache", "environment"])
def test_what_the_script_leaves_for_a_callback_to_find_counts(tmp_path, name, definitions):
    follows_its_input(Stopped(tmp_path, definitions), setting(1), setting(2), name)


def test_a_relative_path_counts_by_what_it_finds_in_the_directory_to_which_the_script_changes(tmp_path):
    (tmp_path / "job").mkdir(mode=0o700)
    for run in "123":
        (tmp_path / run).mkdir()
        (tmp_path / run / "go").symlink_to("../go")
        (tmp_path / run / "job").symlink_to("../job")
    job = Stopped(tmp_path, "os.chdir(str(setting))\nvalue = lambda: float(open('gain.txt').read())",
                  {"1/gain.txt": "1", "2/gain.txt": "2", "3/gain.txt": "1"})
    follows_its_input(job, setting(3), setting(2), "gain.txt has changed")


def test_a_file_in_the_scripts_new_directory_may_hold_the_name_of_that(tmp_path):
    (tmp_path / "job").mkdir(mode=0o700)
    job = Stopped(tmp_path, """
import tempfile
os.chdir(tempfile.mkdtemp(dir="."))
os.symlink("../go", "go"), os.symlink("../job", "job")
with open("namelist", "w") as file:
    file.write(f"{setting} {os.getcwd()}")
value = lambda: float(open("namelist").read()[0])""")
    follows_its_input(job, setting(1), setting(2), "namelist has changed")


def test_the_users_word_lasts_for_another_file_in_the_scripts_new_directory(tmp_path):
    (tmp_path / "job").mkdir(mode=0o700)
    for run in "12":
        (tmp_path / run).mkdir()
        (tmp_path / run / "go").symlink_to("../go")
        (tmp_path / run / "job").symlink_to("../job")
    job = Stopped(tmp_path, "os.chdir(str(setting))\nvalue = lambda: float(open('gain.txt').read())",
                  {"1/gain.txt": "1", "2/gain.txt": "1.0"})
    job.write(setting(2))
    assert "gain.txt has changed" in job.refusal()
    assert job.answer("--unchanged") == job.answer() == 11


def test_a_script_that_imports_the_kernel_of_notebooks_is_no_notebook(tmp_path):
    job = Stopped(tmp_path, "import ipykernel\nvalue = lambda: 1", package(1, "ipykernel"))
    assert job.answer() == 11


GAIN_OF_PROGRAM = "\nvalue = lambda: float(os.popen('echo ${{GAIN:-{}}}').read())"


@pytest.mark.parametrize("exported", [1, 2])
def test_a_variable_for_a_program_counts_that_only_one_launch_exports(tmp_path, exported):
    definitions = f"if setting == {exported}: os.environ['GAIN'] = str(setting)" + GAIN_OF_PROGRAM.format(3 - exported)
    follows_its_input(Stopped(tmp_path, definitions), setting(1), setting(2), "the exported variable GAIN")


def test_so_does_one_that_a_resume_inherits_in_place_of_the_scripts_default(tmp_path):
    job = Stopped(tmp_path, "os.environ.setdefault('GAIN', '1')" + GAIN_OF_PROGRAM.format(0))
    job.environment = {"GAIN": "2"}
    assert "the exported variable GAIN" in job.refusal()
    job.environment = {"GAIN": "1"}
    assert job.answer() == 11


def test_but_not_one_that_the_first_launch_had_inherited_already(tmp_path):
    job = Stopped(tmp_path, "os.environ['GAIN'] = '1'" + GAIN_OF_PROGRAM.format(0), GAIN="1")
    job.environment = {}
    assert job.answer() == 11


def compile_model(folder, body, *options):
    subprocess.run(["cc", "-o", "model", *options, "-xc", "-"], cwd=folder, text=True, check=True,
                   input=f"#include <stdio.h>\n#include <stdlib.h>\nint main() {{ {body}; }}")


@pytest.mark.parametrize("command", ["./model", "echo ${GAIN:-1}", 'GAIN=${GAIN:-1}; echo "$GAIN"'])
@pytest.mark.parametrize("first", [{"GAIN": "1"}, {}], ids=["set", "unset"])
def test_an_inherited_variable_that_a_program_or_a_command_reads_counts(tmp_path, command, first):
    compile_model(tmp_path, 'puts(getenv("GAIN") ? getenv("GAIN") : "1")')
    job = Stopped(tmp_path, f"value = lambda: float(os.popen({command!r}).read())", **first)
    job.environment = {"GAIN": "2"}
    assert "the environment variable GAIN has changed" in job.refusal()
    job.environment = first
    assert job.answer() == 11


def test_but_not_one_that_the_callback_sets_or_that_describes_the_launch(tmp_path):
    def launch(number):
        names = "DAY", "NF", "TERM", "STY", "SLURM_JOB_ID", "TZ", "LOCAL_SCRATCH", "GFORTRAN_SHOW_LOCUS"
        return dict.fromkeys(names, str(number)) | {"TMPDIR": str(tmp_path), "WORK": f"{tmp_path}/{number}"}

    compile_model(tmp_path, "puts(getenv(\"DAY\")); return !(%s)" % " && ".join(
        f'getenv("{name}")' for name in ("TERM", "STY", "SLURM_JOB_ID", "WORK", "GFORTRAN_SHOW_LOCUS")))
    command = "date > /dev/null; : $LOCAL_SCRATCH; for DAY in 1; do DAY=$DAY ./model; done | awk '{print $NF}'"
    job = Stopped(tmp_path, f"value = lambda: float(os.popen({command!r}).read())", **launch(5))
    job.environment = launch(6)
    assert job.answer() == 11


def test_a_long_variable_that_a_program_reads_counts(tmp_path):
    compile_model(tmp_path, 'putchar(*getenv("GAIN"))')
    job = Stopped(tmp_path, "value = lambda: float(os.popen('./model').read())", GAIN="1" * 5000)
    job.environment = {"GAIN": "2" * 5000}
    assert "the environment variable GAIN has changed" in job.refusal()


def output_of_callback(folder, command):
    job = bw.Job(blocks=1)
    job.load(lambda: subprocess.getoutput(f"cd {folder}; {command}"), rereadable=True)
    output = job.merge(str, max)
    return job.run(dir=folder / "job", machines=1, processes=1).get(output)


def test_a_program_keeps_its_own_librarys_getenv(tmp_path):
    subprocess.run("cc -shared -fPIC -o libown.so -xc -".split(), input='char* getenv(const char* _) { return "7"; }',
                   text=True, cwd=tmp_path, check=True)
    compile_model(tmp_path, 'puts(getenv("GAIN") ? getenv("GAIN") : "1")', "-Wl,--no-as-needed", "./libown.so")
    assert output_of_callback(tmp_path, "./model") == "7"


ON_A_SMALL_STACK = """
#include <alloca.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>
enum { half = 1 << 16, spare = 3000 };
char* bottom;
void handle(int number) {
  volatile char* used = alloca((char*)&number - bottom - spare);
  *used = 0;
  char* words[] = {"echo", getenv("WORD"), 0};
  execve("/bin/echo", words, words + 2);
}
int main() {
  bottom = (char*)mmap(0, 2 * half, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + half;
  mprotect(bottom, half, PROT_READ | PROT_WRITE);
  sigaltstack(&(stack_t){.ss_sp = bottom, .ss_size = half}, 0);
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle, .sa_flags = SA_ONSTACK | SA_NODEFER}, 0);
  raise(SIGUSR1);
}
"""


def test_a_signal_handler_with_a_small_stack_may_read_a_variable_and_start_a_program(tmp_path):
    subprocess.run("cc -o model -xc -".split(), input=ON_A_SMALL_STACK, text=True, cwd=tmp_path, check=True)
    assert output_of_callback(tmp_path, "WORD=handled LD_BIND_NOW=1 ./model") == "handled"


def test_variables_that_a_program_reads_in_a_loop_are_logged_once(tmp_path):
    compile_model(tmp_path, 'char name[16]; for (int i = 0; i < 9000; ++i) sprintf(name, "FLAG_%d", i % 90), '
                            'printf("%d", !getenv(name))')
    assert output_of_callback(tmp_path, "./model > /dev/null; grep -zc FLAG_ ${BLOCKWORK_OPEN_LOG%% *}") == "90"


@pytest.mark.parametrize("options", ["", ", shell=True"], ids=["directly", "by a shell"])
def test_a_static_program_counts(tmp_path, options):
    compile_model(tmp_path, 'puts("1")', "-static")
    job = Stopped(tmp_path, f"import subprocess\nvalue = lambda: float(subprocess.check_output('./model'{options}))")
    compile_model(tmp_path, 'puts("2")', "-static")
    assert "/model has changed" in job.refusal()
    compile_model(tmp_path, 'puts("1")', "-static")
    assert job.answer() == 11


@pytest.mark.parametrize("definitions", [
    "import functools, tempfile\nfolder = functools.cache(lambda: tempfile.mkdtemp(dir='.'))\nfolder()\n"
    "value = lambda: bool(folder())",
    pytest.param("import uuid\nos.environ['RUN_ID'] = uuid.uuid4().hex\nvalue = lambda: 1",
                 marks=pytest.mark.known_issue("a-cached-or-exported-fact-of-one-launch-refuses-a-resume"))],
    ids=["cached", "exported"])
def test_what_the_script_caches_or_exports_about_one_launch_does_not_count(tmp_path, definitions):
    assert Stopped(tmp_path, definitions).answer() == 11


CACHED_FOLDER = """
import functools, pathlib, tempfile
@functools.cache
def folder():
    return pathlib.Path(tempfile.mkdtemp(dir=".", prefix=os.getenv("PREFIX")))
folder()
"""


@pytest.mark.parametrize("definitions", [
    "(folder() / 'gain').write_text(f'{setting}')\nvalue = lambda: float((folder() / 'gain').read_text())",
    "for n in range(setting): (folder() / f'{n}').touch()\nvalue = lambda: len(os.listdir(folder()))"],
    ids=["a file", "a listing"])
def test_what_the_script_puts_into_a_cached_folder_counts(tmp_path, definitions):
    follows_its_input(Stopped(tmp_path, CACHED_FOLDER + definitions), setting(1), setting(2), "__main__.folder")


def test_so_do_its_prefix_and_what_callbacks_have_left_there(tmp_path):
    job = Stopped(tmp_path / "prefix", CACHED_FOLDER + "value = lambda: int(folder().name[0])", PREFIX="1")
    job.environment = {"PREFIX": "2"}
    assert "__main__.folder" in job.refusal()
    job = Stopped(tmp_path / "left", CACHED_FOLDER + "value = lambda: (folder() / 'log').write_text('1')")
    assert "__main__.folder" in job.refusal()
    assert job.answer("--unchanged") == 11


def test_a_link_counts_that_now_leads_to_a_file_of_the_same_size_and_times(tmp_path):
    files = [tmp_path / "1", tmp_path / "2"]
    for file in files:
        file.write_text(file.name)
    for _ in range(1000):  # until both fall into one tick of the clock, if the file system has such
        for file in files:
            os.utime(file, (1, 1))
        if files[0].stat().st_ctime_ns == files[1].stat().st_ctime_ns:
            break
    (tmp_path / "latest").symlink_to("1")
    job = Stopped(tmp_path, "value = lambda: float(open('latest').read())")
    (tmp_path / "latest").unlink()
    (tmp_path / "latest").symlink_to("2")
    assert "latest has changed" in job.refusal()


@pytest.mark.known_issue("resume-mixes-what-a-callback-looks-up")
@pytest.mark.parametrize("definitions", [
    "open('flag', 'w').close() if setting == 1 else os.remove('flag')\nvalue = lambda: 2 - os.path.exists('flag')",
    "value = lambda: sum(float(one) for name, one in os.environ.items() if name.startswith('GAIN_'))",
    "import physics\nphysics.gain()\nvalue = lambda: physics.gain()"],
    ids=["a file that the script no longer makes", "a loop over the environment", "a package's cache"])
def test_what_a_callback_finds_by_other_routes_that_are_not_watched_counts(tmp_path, definitions):
    source = "import functools\ngain = functools.cache(lambda: float(open('setting.json').read()))"
    job = Stopped(tmp_path, definitions, package(1) | {"site-packages/physics/__init__.py": source}, GAIN_U="1")
    job.write(setting(2))
    job.environment |= {"GAIN_U": "2"}
    job.refusal()


@pytest.mark.known_issue("resume-mixes-what-a-callback-looks-up")
@pytest.mark.parametrize("value", [
    "sum(name.endswith('.txt') for name in os.listdir())", "float(os.popen('env -i /bin/cat gain.txt').read())",
    "float(os.popen('cat other.txt 2> /dev/null && echo 2 || echo 1').read())",
    "float(os.pread(os.open('gain.txt', os.O_RDWR | os.O_APPEND), 9, 0))"],
    ids=["an unlike name", "a cleared environment", "a file that a program did not find", "one to append to"])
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


@pytest.mark.parametrize("name", ["Z_SCORES", "TEMP_DIR", "CPUE"])
def test_a_setting_counts_though_its_name_is_like_one_about_the_machine(tmp_path, name):
    job = Stopped(tmp_path, f"import physics\nphysics.{name} = setting\nvalue = lambda: physics.gain()", package(name))
    follows_its_input(job, setting(1), setting(2), f"the setting physics.{name}")


def test_what_a_package_notes_for_itself_is_no_setting(tmp_path):
    source = PHYSICS + "def begin(name):\n    now = time.time()\n    STARTED[name] = now"
    files = package(1) | {"site-packages/physics/__init__.py": source}
    assert Stopped(tmp_path, "import physics\nphysics.begin('job')\nvalue = lambda: 1", files).answer() == 11


def test_a_setting_that_a_package_passes_on_counts(tmp_path):
    files = package(1) | {"site-packages/physics/__init__.py": PHYSICS + "def init(gain): set_gain(gain)"}
    job = Stopped(tmp_path, "import physics\nphysics.init(setting)\nvalue = lambda: physics.gain()", files)
    job.write(setting(2))
    job.refusal()


def test_a_setting_that_a_package_keeps_in_an_object_counts(tmp_path):
    source = "class Options:\n    def set(self, n): self.n = n\noptions = Options()\ngain = lambda: options.n"
    files = package(1) | {"site-packages/physics/__init__.py": source}
    job = Stopped(tmp_path, "import physics\nphysics.options.set(setting)\nvalue = lambda: physics.gain()", files)
    job.write(setting(2))
    job.refusal()


OPTIONS = """
import time
SCALE = 1
class Options:
    shared = 1
    def __init__(self): self.n, self.table, self.log = 1, {"u": 1}, ""
    def __setitem__(self, name, value): self.table[name] = value
    def __getitem__(self, name): return self.table[name]
    def configure(self, n): self._keep(float(n))
    def _keep(self, n): self.n, self.since = n, None
    def set_log(self, path):
        self.log = path
        self.began = time.time()
    @classmethod
    def set_shared(cls, n): cls.shared = n
options = Options()
def set_scale(scale):
    global SCALE
    old, SCALE = SCALE, scale
    return old
def init(place):
    global PLACE
    PLACE = place
    return options
def gain(): return SCALE * options.n * options["u"] * Options.shared + 0 * options.began
"""


@pytest.mark.parametrize("statement", [
    "physics.options.configure(setting)", "physics.options['u'] = setting", "physics.Options.set_shared(setting)",
    "old = physics.set_scale(setting)"])
def test_so_does_one_from_any_setter_but_not_what_the_callbacks_cannot_reach(tmp_path, statement):
    files = package(1) | {"site-packages/physics/__init__.py": OPTIONS}
    job = Stopped(tmp_path, "import physics\nphysics.options.set_log(f'{os.getpid()}.log')\n"
                            f"handle = physics.init(os.getpid())\n{statement}\nvalue = lambda: physics.gain()", files)
    follows_its_input(job, setting(1), setting(2), "the setting physics.")


def test_a_packages_level_of_logging_and_its_number_of_threads_are_no_settings(tmp_path):
    job = Stopped(tmp_path, """
import zarr, zarr.core.sync
zarr.config.update({"threading": {"max_workers": setting}})
zarr.core.sync.logger.setLevel(20 + setting)
value = lambda: float(zarr.ones(1)[0])
""")
    job.write(setting(2))
    assert job.answer() == 11


@pytest.mark.known_issue("resume-misses-a-setting-inside-a-package")
def test_a_setting_that_a_compiled_library_keeps_counts(tmp_path):
    source = "static int n; void set_gain(int gain) { n = gain; } int gain() { return n; }"
    subprocess.run("cc -shared -fPIC -o libgain.so -xc -".split(), input=source, text=True, cwd=tmp_path, check=True)
    job = Stopped(tmp_path, "import ctypes\nlibrary = ctypes.CDLL('./libgain.so')\nlibrary.set_gain(setting)\n"
                            "value = lambda: library.gain()")
    job.write(setting(2))
    job.refusal()


def test_a_census_of_an_object_that_was_replaced_is_another_job(tmp_path, s3, monkeypatch):
    def identity_for(days):
        assert blockwork(f"synth {days},1,32,32 -o", tmp_path / f"{days}.nc").returncode == 0
        s3.put("s3://bucket/ocean.nc", (tmp_path / f"{days}.nc").read_bytes())
        return bw.census("s3://bucket/ocean.nc")

    monkeypatch.setattr(bw._node, "run_command_as_job", lambda identity, *_: identity())
    assert identity_for(2) == bw.census("s3://bucket/ocean.nc") != identity_for(3)


# Its worker has no room for the note of "gain.txt", as on a full disk. With "freed", it has room afterwards.
READ_WITHOUT_ROOM = """
import resource, blockwork as bw
is_freed = "freed" in bw.arguments()

def add_gain(state):
    room, most = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, most))
    with open("gain.txt") as file:
        gain = float(file.read())
    resource.setrlimit(resource.RLIMIT_FSIZE, (room if is_freed else 0, most))
    return state + gain

job = bw.Job(blocks=1)
job.load(lambda: 0.0, rereadable=True)
job.each(add_gain)
with job.repeat(4):
    total = job.merge(float, max)
result = job.run(dir="job", machines=1, processes=1, commit="every")
print(result.get(total), result.commits)
"""


def read_without_room(folder, *words):
    (folder / "gain.txt").write_text("1")
    (folder / "job.py").write_text(READ_WITHOUT_ROOM)
    time.sleep(1.1)  # a file of the last second is taken for one that the script has made
    return subprocess.run([sys.executable, "job.py", *words], cwd=folder, capture_output=True, text=True,
                          timeout=TIMEOUT_SECONDS)


def test_a_file_counts_though_the_disk_was_full_when_it_was_read(tmp_path):
    read_without_room(tmp_path, "freed").check_returncode()
    (tmp_path / "gain.txt").write_text("10")
    done = blockwork("resume", tmp_path / "job")
    assert done.returncode == 2 and "gain.txt has changed" in done.stderr, done.stdout + done.stderr


def test_nothing_is_committed_while_the_notes_cannot_be_written(tmp_path):
    done = read_without_room(tmp_path)
    assert done.stdout.split() == ["1.0", "0"], done.stderr


def test_nor_is_a_result_given_again_if_its_notes_were_never_written(tmp_path):
    read_without_room(tmp_path).check_returncode()
    (tmp_path / "gain.txt").write_text("10")
    done = blockwork("resume", tmp_path / "job")
    assert done.returncode == 2, done.stdout + done.stderr


def test_the_user_can_vouch_for_such_a_result(tmp_path):
    read_without_room(tmp_path).check_returncode()
    assert "--unchanged" in blockwork("resume", tmp_path / "job").stderr
    for _ in range(2):
        done = blockwork("resume", "--unchanged", tmp_path / "job")
        assert done.stdout.split() == ["1.0", "0"], done.stderr


def test_but_that_does_not_cover_a_later_change(tmp_path):
    read_without_room(tmp_path).check_returncode()
    blockwork("resume", "--unchanged", tmp_path / "job").check_returncode()
    (tmp_path / "gain.txt").write_text("10")
    done = blockwork("resume", tmp_path / "job")
    assert done.returncode == 2, done.stdout + done.stderr


def test_notes_that_cannot_be_read_do_not_pass_for_none(tmp_path):
    job = Stopped(tmp_path, "value = lambda: float(np.loadtxt('gain.txt'))", {"gain.txt": "1"}, is_old=True)
    job.write({"gain.txt": "2"})
    (tmp_path / "job/noted-dependencies").unlink()
    (tmp_path / "job/noted-dependencies").symlink_to("/proc/self/mem")  # a plain file whose reads give EIO
    assert "noted-dependencies cannot be read" in job.refusal()
    assert job.answer("--unchanged") == 21
