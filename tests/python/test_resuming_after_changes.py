"""Each of these changes once made a resume mix old and new. It must now be refused, or give the new answer.

A scenario has the definitions of a script, and a function that gives its surroundings: with 1 before the stop, and
with 2 after it. A mixed answer would be 21, and the right one is 22.
"""

import contextlib
import os
import sqlite3

import netCDF4
import numpy as np
import pytest
import zarr
from stopped_job import (Stopped, compiled, file, importing, module, output_of, package, package_of, recorded,
                         returning, setting, variable)

PHYSICS = """
import functools, os
GAIN, TABLE = 1, {"u": 1}
class Model: gain = 1
class Options:
    shared = 1
    def __init__(self): self.n, self.table = 1, {"u": 1}
    def __setitem__(self, name, value): self.table[name] = value
    def set(self, n): self.n = n
    def configure(self, n): self._keep(float(n))
    def _keep(self, n): self.n = n
    @classmethod
    def set_shared(cls, n): cls.shared = n
class Scaled:
    def __init__(self, function, gain): functools.update_wrapper(self, function).gain = gain
    def __call__(self, x): return self.gain * self.__wrapped__(x)
options = Options()
def set_gain(gain):
    global GAIN
    old, GAIN = GAIN, float(gain)
    return old
def init(gain): set_gain(gain)
def configure(**gains): TABLE.update(gains)
def gain(): return GAIN * TABLE["u"] * Model.gain * options.n * options.table["u"] * Options.shared
def named(name): return globals()[name]
def of_environment(name): return float(os.environ[name])
cached = functools.cache(lambda: float(open("setting.json").read()))
"""


def with_physics(world=setting):
    return lambda gain: package(PHYSICS) | world(gain)


def package_with_table(gain, installed=None):
    return {"site-packages/physics/__init__.py": "def gain(): return float(open(__path__[0] + '/gain.txt').read())",
            "site-packages/physics/gain.txt": f"{gain}",
            "site-packages/physics-1.0.dist-info/RECORD":
                f"physics/__init__.py,,\nphysics/gain.txt,sha256={recorded(str(installed or gain))},"}


def runs(gain):
    return {"run1/gain": "1", "run2/gain": "2"} | setting(gain)


def new(name):
    return lambda gain: {"day_1": "1", "days_1/1": "", "L2/day_1": "", "L3/day_0": "", name: "2" if gain == 2 else None}


def database(gain):
    def write(path):
        with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as opened:
            opened.executescript(f"create table if not exists t as select 1 as gain; update t set gain = {gain}")

    return {"the gain.db": write}


def netcdf(gain):
    def write(path):
        with netCDF4.Dataset(path, "w") as opened:
            opened.gain = np.float64(gain)

    return {"gain.nc": write}


def with_old_time(name):
    return lambda gain: {name: lambda path: (path.write_text(f"{gain}"), os.utime(path, (1, 1)))}


def link(gain):
    def turn(path):
        path.unlink(missing_ok=True)
        path.symlink_to(f"{gain}")

    return {**with_old_time("1")(1), **with_old_time("2")(2), "latest": turn}


def library(gain, folder="."):
    return {f"{folder}/libgain.so": compiled(f"int gain() {{ return {gain}; }}", "-shared")}


def with_library(source, world):
    return lambda gain: ({"libgain.so": compiled(source, "-shared")} if gain == 1 else {}) | world(gain)


def with_program(body, world):
    return lambda gain: ({"model": compiled(f"int main() {{ {body}; }}")} if gain == 1 else {}) | world(gain)


def on_search_paths(gain):
    """As a module of a cluster has it: a library, a program and a Python module in a folder for each version."""
    return library(gain, f"v{gain}") | {
        f"v{gain}/gain": lambda path: (path.write_text(f"#!/bin/sh\necho {gain}"), path.chmod(0o755)),
        f"v{gain}/ocean.py": f"import codecs\ncodecs.register_error('gain', lambda _: {gain})",
        "$LD_LIBRARY_PATH": f"~/v{gain}", "$PATH": f"~/v{gain}:{os.environ['PATH']}", "$PYTHONPATH": f"~/v{gain}"}


def unset_at_first(gain):
    return {"$GAIN": "2" if gain == 2 else None}


def in_run_folder(line):
    return returning("with tempfile.TemporaryDirectory(dir='.') as folder:", f"    {line}"), file("gain.txt")


def rows(gain):
    def write(path):
        zarr.open_array(path, mode="a", shape=(2, 2), chunks=(1, 2), dtype=float)[0] = gain

    return {"both": write}


# The fingerprint sees these, and no word overrules it.
IN_THE_FINGERPRINT = {
    "a named partial": ("value = functools.wraps(abs)(functools.partial(abs, setting))", setting),
    "a thread's own": ("import threading\nown = threading.local()\nown.n = setting\nvalue = lambda: own.n", setting),
    "a context's own": ("from contextvars import ContextVar\nown = ContextVar('n', default=setting)\n"
                        "value = lambda: own.get()", setting),
    "a ufunc": ("ufunc = np.frompyfunc(lambda x: x * setting, 1, 1)\nvalue = lambda: ufunc(1)", setting),
    "a callback for C": ("gain = ctypes.CFUNCTYPE(ctypes.c_int)(lambda: setting)\nvalue = lambda: gain()", setting),
    "a package's decorator": ("import physics\ngain = physics.Scaled(abs, setting)\nvalue = lambda: gain(1)",
                              with_physics()),
    "a package's table": ("import physics\nphysics.GAINS = {'u': [setting]}\nvalue = lambda: physics.GAINS['u'][0]",
                          with_physics()),
    "a setting in a submodule": ("import model.settings\nvalue = lambda: model.settings.GAIN", lambda gain: {
        "model/__init__.py": "", "model/settings.py": "GAIN = int(open('gain.txt').read())", "gain.txt": f"{gain}"}),
    "a late import": (importing("import physics"), module),
    "a package": ("import physics\nvalue = lambda: physics.gain()", package_of),
    "a package's data, installed again": ("import physics\nvalue = lambda: physics.gain()", package_with_table),
    "a file that is open": ("file = open('gain.txt')\nvalue = lambda: float(os.pread(file.fileno(), 9, 0))",
                            with_old_time("gain.txt")),
    "a seed": ("rng = np.random.default_rng(setting)\nvalue = lambda: rng.random() * 0 + 1", setting),
    "the global seed": ("np.random.seed(setting)\nvalue = lambda: np.random.normal() * 0 + 1", setting),
    "what is added to it": ("job.add_to_fingerprint(os.environ['GAIN'])\n" + output_of("echo $GAIN"), variable("GAIN")),
}

# The digest knows that it cannot see into these, so the job stays open even if it is said to be self-contained.
OUT_OF_SIGHT = {
    "a future": ("from concurrent.futures import Future\n(gain := Future()).set_result(setting)\n"
                 "value = lambda: gain.result()", setting),
    "a program's output": ("done = subprocess.run(['cat', 'setting.json'], capture_output=True)\n"
                           "value = lambda: float(done.stdout)", setting),
    "shared memory": ("from multiprocessing.shared_memory import ShareableList\ngains = ShareableList([setting])\n"
                      "value = lambda: gains[0]", setting),
    "a thread's result": ("import threading\nclass Reader(threading.Thread):\n"
                          "    def run(self): self.gain = json.load(open('setting.json'))\n"
                          "(reader := Reader()).run()\nvalue = lambda: reader.gain", setting),
    "a mapper": ("import fsspec\nrun = fsspec.get_mapper(f'run{setting}')\nvalue = lambda: float(run['gain'])", runs),
    "a store": ("import zarr\nrun = zarr.storage.LocalStore(f'run{setting}')\n"
                "value = lambda: float((run.root / 'gain').read_text())", runs),
    "a file that is open for writing": ("file = open('gain.txt', 'r+')\n"
                                        "value = lambda: float(os.pread(file.fileno(), 9, 0))", file("gain.txt")),
    "anonymous memory": ("import mmap\n(cells := mmap.mmap(-1, 8))[0] = setting\nvalue = lambda: cells[0]", setting),
    "a long seed": ("rng = np.random.default_rng(2**127 + setting)\nvalue = lambda: rng.random() * 0 + 1", setting),
    "a generator that has jumped": ("rng = np.random.Generator(np.random.PCG64(setting).jumped())\n"
                                    "value = lambda: rng.random() * 0 + 1", setting),
    "a generator that has drawn": ("import random\nrng = random.Random(setting)\nrng.random()\n"
                                   "value = lambda: rng.random() * 0 + 1", setting),
    **{f"the results of {cache}": (f"@functools.{cache}\ndef gain(name): return {{'u': json.load(open(name))}}\n"
                                   "gain('setting.json')\nvalue = lambda: gain('setting.json')['u']", setting)
       for cache in ("cache", "lru_cache")},
}

CACHED_FOLDER = "folder = functools.cache(lambda: pathlib.Path(tempfile.mkdtemp(dir='.', prefix=os.getenv('GAIN'))))\n"
IN_NEW_FOLDER = "home = os.getcwd()\nos.makedirs('job', 0o700, True)\nos.chdir({})\n" + (
    "for name in 'go', 'job': os.path.lexists(name) or os.symlink(f'{{home}}/{{name}}', name)\n")
LINKED = """
def linked():
    os.symlink(os.path.abspath("days_1"), (folder := tempfile.TemporaryDirectory()).name + "/days")
    return folder
of_script = linked()
"""
READS_A_FILE = 'int gain() { int n = 0; fscanf(fopen("days/1", "r"), "%d", &n); return n; }'
PRINTS_GAIN = 'puts(getenv("GAIN") ? getenv("GAIN") : "1")'

FILES = {
    "a file": ("value = lambda: float(np.loadtxt('gain.txt'))", file("gain.txt")),
    "one with its old time": ("value = lambda: float(open('gain.txt').read())", with_old_time("gain.txt")),
    "a link to one with the same times": ("value = lambda: float(open('latest').read())", link),
    "a mapped file": ("value = lambda: np.memmap('gain.txt')[0] - 48.0", file("gain.txt")),
    "one to append to": ("value = lambda: float(os.pread(os.open('gain.txt', os.O_RDWR | os.O_APPEND), 9, 0))",
                         file("gain.txt")),
    "by a descriptor": (returning("days = os.open('days', os.O_RDONLY)",
                                  "return float(os.read(os.open('1', os.O_RDONLY, dir_fd=days), 9))"), file("days/1")),
    "a default": (returning("with contextlib.suppress(FileExistsError): open('days/1', 'x')",
                            "return np.loadtxt('days/1')[()]"), file("days/1")),
    "in a hidden folder": ("value = lambda: float(np.loadtxt(os.path.expanduser('~/.tides/1')))",
                           lambda gain: {"home/.tides/1": f"{gain}", "$HOME": "~/home"}),
    "read on a full disk": ("import resource\n" + returning(
        "room, most = resource.getrlimit(resource.RLIMIT_FSIZE)",
        "resource.setrlimit(resource.RLIMIT_FSIZE, (0, most))",
        "gain = float(open('gain.txt').read())", "resource.setrlimit(resource.RLIMIT_FSIZE, (room, most))",
        "return gain"), file("gain.txt")),
    **{f"a database, {how}": (f"import sqlite3\nvalue = lambda: next(sqlite3.connect({name}).execute("
                              "'select gain from t'))[0]", database)
       for how, name in [("by name", "'the gain.db'"), ("by a URI", "'file:the%20gain.db?mode=ro', uri=True")]},
    "NetCDF": (returning("from netCDF4 import Dataset", "return Dataset('gain.nc').gain"), netcdf),
    "HDF5": (returning("import h5py", "return h5py.File('gain.nc').attrs['gain'][0]"), netcdf),
    "a row of a scratch array": ("import zarr\nboth = zarr.open_array('both')\njob.leave_out_of_fingerprint('both')\n"
                                 + returning("both[1, :] = 3 * both[0, :]", "return both[0, 0]"), rows),
    "a copy in a temporary folder": in_run_folder("return float(open(shutil.copy('gain.txt', folder)).read())"),
    "a link there": in_run_folder("os.symlink('../gain.txt', f'{folder}/in'); return np.loadtxt(f'{folder}/in')[()]"),
    "a hard link": in_run_folder("os.link('gain.txt', f'{folder}/in'); return np.loadtxt(f'{folder}/in')[()]"),
    "a program's link": in_run_folder("return float(os.popen(f'cd {folder}; ln -s ../gain.txt in; cat in').read())"),
    "beside a subfolder": in_run_folder("os.mkdir(f'{folder}/figures'); return float(open('gain.txt').read())"),
    "the script's temporary file": ("file = tempfile.NamedTemporaryFile('w', buffering=1)\nprint(setting, file=file)\n"
                                    "value = lambda: float(open(file.name).read())", setting),
    "its temporary folder": ("work = tempfile.TemporaryDirectory()\n"
                             "pathlib.Path(work.name, 'namelist').write_text(f'{setting} {work.name}/out')\n"
                             "value = lambda: float(open(f'{work.name}/namelist').read()[0])", setting),
    "a cached folder": (CACHED_FOLDER + "(folder() / 'gain').write_text(f'{setting}')\n"
                        "value = lambda: float((folder() / 'gain').read_text())", setting),
    "a cached folder's name": (CACHED_FOLDER + "folder()\nvalue = lambda: int(folder().name[0])", variable("GAIN")),
    "a batch system's scratch": (output_of("cat $TMPDIR/gain"),
                                 lambda gain: {f"{gain}/gain": f"{gain}", "$TMPDIR": f"~/{gain}"}),
    "another working directory": (IN_NEW_FOLDER.format("f'run{setting}'") + "value = lambda: np.loadtxt('gain')[()]",
                                  runs),
    "a temporary one": (IN_NEW_FOLDER.format("tempfile.mkdtemp(dir='.')") + "np.savetxt('gain', [setting])\n"
                        "value = lambda: np.loadtxt('gain')[()]", setting),
}

LISTINGS = {
    "a file that was missing": (returning("try: return float(open('day_2').read())", "except OSError: return 1"),
                                new("day_2")),
    "exists": ("value = lambda: 1 + os.path.exists('day_2')", new("day_2")),
    "glob": ("value = lambda: len(glob.glob('day_*'))", new("day_2")),
    "pathlib's glob": ("value = lambda: len([*pathlib.Path().glob('day_*')])", new("day_2")),
    "listdir": ("value = lambda: sum(name.startswith('day_') for name in os.listdir())", new("day_2")),
    "an unlike name": ("value = lambda: 1 + sum(name.endswith('.txt') for name in os.listdir())", new("other.txt")),
    "a new folder": ("value = lambda: len(glob.glob('days_*/1'))", new("days_2/1")),
    "beside an output": ("value = lambda: open('log', 'a').write('.') * len(glob.glob('day_*'))", new("day_2")),
    **{f"like an output, by {how}": (returning("open('L3/day_1', 'w').close()", *lines), new("L2/day_2"))
       for how, *lines in [("glob", "return len(glob.glob('L2/day_*'))"),
                           ("exists", "return 1 + os.path.exists('L2/day_2')"),
                           ("a loop", "n = 0", "while os.path.exists(f'L2/day_{n + 1}'): n += 1", "return n")]},
    **{f"beside a temporary file, by {how}": (returning("tempfile.TemporaryFile(dir='L2').close()", f"return {value}"),
                                              new("L2/day_2"))
       for how, value in [("exists", "1 + os.path.exists('L2/day_2')"), ("listdir", "len(glob.glob('L2/d*'))")]},
    **{f"through a link in {folder}": (LINKED + returning(
        f"folder = {folder}", "return len(os.listdir(folder.name + '/days'))"), new("days_1/2"))
       for folder in ("linked()", "of_script")},
    "a cached folder's files": (CACHED_FOLDER + "for n in range(setting): (folder() / f'{n}').touch()\n"
                                "value = lambda: len(os.listdir(folder()))", setting),
    "a file that is gone": ("value = lambda: 2 - os.path.exists('flag')", lambda gain: {"flag": [None, ""][gain == 1]}),
    "one that the script no longer makes": ("open('flag', 'w').close() if setting == 1 else os.remove('flag')\n"
                                            "value = lambda: 2 - os.path.exists('flag')", setting),
    "one that a program did not find": (output_of("cat day_2 2> /dev/null || echo 1"), new("day_2")),
}

ENVIRONMENT = {
    **{how: (f"import string\nvalue = lambda: float({value})", variable("GAIN")) for how, value in [
        ("getenv", "os.getenv('GAIN')"), ("a copy of the environment", "os.environ.copy()['GAIN']"),
        ("a template", "string.Template('$GAIN').substitute(os.environ)"),
        ("a loop over the environment", "sum(int(one) for name, one in os.environ.items() if name[:4] == 'GAIN')")]},
    **{f"a package's {name}": (f"import physics\nvalue = lambda: physics.of_environment('{name}')",
                               with_physics(variable(name)))
       for name in ("GAIN", "SEA_TEMP_DIR", "TIDE_DATA_PATH", "GHOST_WIDTH", "OCEAN_COLOR", "DETERMINISTIC")},
    "exported": ("os.environ['GAIN'] = str(setting)\n" + output_of("echo $GAIN"), setting),
    **{f"exported only in launch {n}": (f"if setting == {n}: os.environ['GAIN'] = str(setting)\n"
                                        + output_of(f"echo ${{GAIN:-{3 - n}}}"), setting) for n in (1, 2)},
    "inherited, not the default": ("os.environ.setdefault('GAIN', '1')\n" + output_of("echo $GAIN"), unset_at_first),
    **{f"{command}, {first}": (output_of(command), with_program(PRINTS_GAIN, world))
       for command in ("./model", "echo ${GAIN:-1}", 'GAIN=${GAIN:-1}; echo "$GAIN"')
       for first, world in [("set", variable("GAIN")), ("unset", unset_at_first)]},
    "a long variable": (output_of("./model"), with_program('putchar(*getenv("GAIN"))',
                                                           lambda gain: {"$GAIN": f"{gain}" * 5000})),
}

PROGRAMS = {
    **{command: (output_of(command), file("days/1")) for command in (
        "cat days/1", "cd days && read x < 1; echo $x", "env -i /bin/cat days/1", "sh -c 'sh -c \"cat days/1\"'")},
    **{f"a program with {how}": (f"value = lambda: float(subprocess.check_output({arguments}))", file("days/1"))
       for how, arguments in [("no environment", "['/bin/cat', 'days/1'], env={}"),
                              ("one of bytes", "'/bin/cat days/1', shell=True, env={b'A': b''}")]},
    **{f"a static program, shell={shell}": (
        f"value = lambda: float(subprocess.check_output('./model', shell={shell}))",
        lambda gain: {"model": compiled(f'int main() {{ puts("{gain}"); }}', "-static")}) for shell in (False, True)},
    "a program on the search path": (output_of("gain"), on_search_paths),
    "a library there": ("own = ctypes.CDLL('libgain.so')\nvalue = lambda: own.gain()", on_search_paths),
    "a late library there": ("value = lambda: ctypes.CDLL('libgain.so').gain()", on_search_paths),
    "a late library": ("value = lambda: ctypes.CDLL('./libgain.so').gain()", library),
    "a library that the script compiles": (
        "path = tempfile.mkdtemp(dir='.') + '/gain.so'\nos.system(f'cc -shared -fPIC -o {path} gain.c')\n"
        "own = ctypes.CDLL(path)\nvalue = lambda: own.gain()",
        lambda gain: {"gain.c": f"int gain() {{ return {gain}; }}"}),
    "a library's file": ("own = ctypes.CDLL('./libgain.so')\nvalue = lambda: own.gain()",
                         with_library(READS_A_FILE, file("days/1"))),
    "a late library's file": ("value = lambda: ctypes.CDLL('./libgain.so').gain()",
                              with_library(READS_A_FILE, file("days/1"))),
    "a library's setting": ("own = ctypes.CDLL('./libgain.so')\nown.set(setting)\nvalue = lambda: own.gain()",
                            with_library("int n; void set(int to) { n = to; } int gain() { return n; }", setting)),
}

PACKAGES = {
    "a computed import": (importing("physics = importlib.import_module('phys' + 'ics')"), module),
    "one with its bytecode elsewhere": (
        "import py_compile\nos.path.exists('go') or py_compile.compile('physics.py')\n"
        + importing("physics = importlib.import_module('phys' + 'ics')"),
        lambda gain: module("1" if gain == 1 else "2.0") | {"$PYTHONPYCACHEPREFIX": "~/bytecode"}),
    "a late package": (importing("physics = importlib.import_module('physics')"), package_of),
    "a package beneath another": ("import ocean\nvalue = lambda: ocean.gain()", lambda gain: package_of(gain) | {
        "site-packages/ocean.py": "import physics\ndef gain(): return physics.gain()"}),
    "a package's data, edited": ("import physics\nvalue = lambda: physics.gain()",
                                 lambda gain: package_with_table(gain, installed=1)),
    "an edit that is undone": ("import physics\nvalue = lambda: physics.gain()",
                               lambda gain: package_with_table(gain, installed=2)),
    "a module on the search path": ("import ocean, codecs\nvalue = lambda: codecs.lookup_error('gain')(0)",
                                    on_search_paths),
    "a module that only a library calls": (
        "sys.path.append('group')\nimport ocean, xarray\nvalue = lambda: xarray.DataArray(0).gain",
        lambda n: {"group/ocean.py": f"import xarray\nxarray.register_dataarray_accessor('gain')(lambda _: {n})"}),
    "a package's cache": ("import physics\nphysics.cached()\nvalue = lambda: physics.cached()", with_physics()),
    **{statement: (f"import physics\n{statement}\nvalue = lambda: physics.gain()", with_physics()) for statement in (
        "physics.GAIN = setting", "setattr(physics, 'GAIN', setting)", "old = physics.set_gain(setting)",
        "physics.init(setting)", "physics.configure(u=setting)", "from physics import TABLE; TABLE['u'] = setting",
        "physics.Model.gain = setting", "physics.options.set(setting)", "physics.options.configure(setting)",
        "physics.options['u'] = setting", "physics.Options.set_shared(setting)")},
    **{f"the setting {name}": (f"import physics\nphysics.{name} = setting\n"
                               f"value = lambda: physics.named('{name.lower()}'.upper())", with_physics())
       for name in ("Z_SCORES", "TEMP_DIR", "CPUE")},
    "a seed that only a library uses": ("np.random.seed(setting)\nvalue = lambda: 1", setting),
    "draws after a seed": ("np.random.seed(0)\nnp.random.rand(setting)\nvalue = lambda: 1", setting),
}

UNSEEN = FILES | LISTINGS | ENVIRONMENT | PROGRAMS | PACKAGES


def changed(folder, definitions, world):
    job = Stopped(folder, definitions, world(1))
    job.change(world(2))
    return job


@pytest.mark.parametrize("scenario", UNSEEN)
def test_a_change_that_no_fingerprint_sees_is_right_or_refused(tmp_path, scenario):
    assert changed(tmp_path, *UNSEEN[scenario]).is_right_or_refused(22)


@pytest.mark.parametrize("scenario", IN_THE_FINGERPRINT)
def test_a_change_to_the_fingerprint_is_refused_whatever_the_user_says(tmp_path, scenario):
    definitions, world = IN_THE_FINGERPRINT[scenario]
    job = changed(tmp_path, f"job.self_contained()\n{definitions}", world)
    assert "another program" in job.refusal("--unchanged")
    job.change(world(1))  # so it was for that change, and the commit was kept
    assert job.answer() == 11


@pytest.mark.parametrize("scenario", OUT_OF_SIGHT)
def test_what_the_digest_cannot_see_into_keeps_a_job_open(tmp_path, scenario):
    definitions, world = OUT_OF_SIGHT[scenario]
    job = changed(tmp_path, f"job.self_contained()\n{definitions}", world)
    assert "fingerprint cannot cover" in job.stderr and job.is_right_or_refused(22)
