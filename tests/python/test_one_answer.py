"""One table of edits and settings. Each job gives one answer on its host, on a pool and in a resume, or is refused.

A row defines `value()`, and has a function that makes its files for some gain. A refusal must name a remedy that works.
"""

import json
import re
import subprocess
import sys
import sysconfig
import textwrap
import time

import numpy as np
import pytest
import xarray as xr
from blockwork._launching import _imported_values
from harness import BLOCKWORK, TIMEOUT_SECONDS, Jobs, blockwork, wait_until, words
from pools import start_pool
from scripts import printed, resume_nodes, start_nodes, write
from stopped_job import Stopped, compiled, package

import blockwork as bw

EXTENSION = """#include <Python.h>
static PyObject* gain(PyObject* self, PyObject* none) { return PyLong_FromLong(GAIN); }
static PyMethodDef methods[] = {{"gain", gain, METH_NOARGS}, {0}};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "physics", 0, -1, methods};
PyMODINIT_FUNC PyInit_physics(void) { return PyModule_Create(&module); }
"""
SETTER = """
FACTOR = GAIN
class Settings:
    scale = property(lambda self: self._scale)
    @scale.setter
    def scale(self, value): self._scale = value * FACTOR
def gain():
    (settings := Settings()).scale = 1
    return settings.scale
"""
BY_TYPE = """
import functools
@functools.singledispatch
def of(kind): return 0
@of.register
def _(kind: int): return GAIN
def gain(): return of(0)
"""
ELSEWHERE = "sys.path.append('lib')\nimport physics\n"
CALLS_IT = "value = lambda: physics.gain()"


def module(source, path="lib/physics.py"):
    return lambda gain: {path: source.replace("GAIN", str(gain))}


def library(source, path):
    return lambda gain: {path: compiled(source, "-shared", f"-DGAIN={gain}", "-I" + sysconfig.get_path("include"))}


def netcdf(engine):
    def make(gain, path):
        xr.DataArray(np.full((2, 4), float(gain)), name="u").to_netcdf(f"{path}.new", engine=engine)
        path.with_suffix(".nc.new").rename(path)

    return (f"import xarray\nu = xarray.open_dataset('u.nc', engine={engine!r}, cache=False).u\n"
            "value = lambda: float(u[0, 0])", lambda gain: {"u.nc": lambda path: make(gain, path)})


EDITS = {
    "a module beside the script": ("import physics\n" + CALLS_IT, module("def gain(): return GAIN", "physics.py")),
    "a constant": (ELSEWHERE + "value = lambda: physics.FACTOR", module("FACTOR = GAIN")),
    "a setter": (ELSEWHERE + CALLS_IT, module(SETTER)),
    "a function that is chosen by type": (ELSEWHERE + CALLS_IT, module(BY_TYPE)),
    "a module that is imported by its name": (
        ELSEWHERE + "value = lambda: importlib.import_module('physics').gain()", module("def gain(): return GAIN")),
    "an extension": (ELSEWHERE + CALLS_IT, library(EXTENSION, "lib/physics.so")),
    "a package that is installed again": (
        "import physics\n" + CALLS_IT, lambda gain: package(f"def gain(): return {gain}")),
    "a file under netCDF4": netcdf("netcdf4"),
    "a file under SciPy": netcdf("scipy"),
}

NAMES = "set('u v w sst ssh salt rho mld ice oxygen'.split())"
WEIGHED = "sum(i * ord(name[-1]) ** 2 for i, name in enumerate({}))"
WALKS = f"names = {NAMES}\nvalue = lambda: " + WEIGHED.format("names")
DERIVES = f"names = {NAMES}\nvalue = lambda: " + WEIGHED.format("names - {'w'}")
MAKES = "value = lambda: " + WEIGHED.format(NAMES)
HASHES = "value = lambda: hash('eddy') % 10 ** 9"

# Nothing is edited in these.
SETTINGS = {
    "a set that is only asked": (f"names = {NAMES}\nvalue = lambda: ('u' in names) + len(names - {{'v'}})", {}),
    "a set that a helper only asks": (f"names = {NAMES}\ndef count(given, among): return sum(map(len, given)) + "
                                      "('u' in among)\nvalue = lambda: count(['a', str(1)], names)", {}),
    "a set that a helper walks over": (f"names = {NAMES}\ndef weigh(given, among): return ('u' in given) + "
                                       f"{WEIGHED.format('among')}\nvalue = lambda: weigh('a', names)", {}),
    "a module's table of sets that is only asked": (ELSEWHERE + "value = lambda: int('u' in physics.GROUPS['all'])",
                                                    {"lib/physics.py": f"GROUPS = dict(all={NAMES})"}),
    "a module's unused time, beside getattr": (ELSEWHERE + "value = lambda: getattr(2, 'real') * physics.GAIN", {
        "lib/physics.py": "import blockwork, time\nblockwork.may_differ('physics.STARTED')\n"
                          "GAIN, STARTED = 1, time.time()"}),
    "a scratch folder in the environment": (
        "os.environ['SCRATCH'] = tempfile.mkdtemp(dir='.')\nvalue = lambda: os.getenv('SCRATCH', '.') and 1", {}),
    "a check for missing names": (f"names = {NAMES}\ndef value():\n    missing = names - set(sorted(names))\n"
                                  "    if missing:\n        raise ValueError(missing)\n    return 1", {}),
    "the same with a walrus": (f"names = {NAMES}\ndef value():\n    if missing := names - set(sorted(names)):\n"
                               "        raise ValueError(missing)\n    return 1", {}),
    "a difference in a helper's variable": (
        f"names = {NAMES}\ndef weigh(among):\n    rest = among - {{'w'}}\n    return {WEIGHED.format('rest')}\n"
        "value = lambda: weigh(names)", {}),
    "a sorted set": (f"names = {NAMES}\nvalue = lambda: " + WEIGHED.format("sorted(names | {'x'})"), {}),
    "a set in frozen settings": (
        "import dataclasses\n@dataclasses.dataclass(frozen=True, slots=True)\nclass Settings:\n    names: frozenset\n"
        f"value = lambda given=Settings(frozenset({NAMES})): int('u' in given.names)", {}),
    "a set of numbers": ("cells = {1, 8, 64, 17}\nvalue = lambda: sum(i * cell for i, cell in enumerate(cells))", {}),
    "a set that a callback makes": (MAKES, {}),
    "a union of sets": (DERIVES.replace("{'w'}", "{'w'} | {'x'}"), {}),
    "a seed that the script sets too late": ("os.environ['PYTHONHASHSEED'] = '7'\n" + MAKES, {}),
    "a set": (WALKS, {}),
    "a set in a dict": (f"groups = dict(all={NAMES})\nvalue = lambda: " + WEIGHED.format("groups['all']"),
                        {}),
    "a set in a module": (ELSEWHERE + "value = lambda: " + WEIGHED.format("physics.NAMES"),
                          {"lib/physics.py": f"NAMES = {NAMES}"}),
    "a set behind an object of NumPy": (WALKS + "\nhidden = np.vectorize(lambda cell, value=value: value())\n"
                                        "value = lambda: int(hidden(0))", {}),
    "a set in an array's attributes": (f"import xarray\nsst = xarray.DataArray([1.], attrs=dict(names={NAMES}))\n"
                                       "value = lambda: " + WEIGHED.format("sst.attrs['names']"), {}),
    **{f"a set that Dask passes {how}": (
        f"import dask.array\nnames = {NAMES}\nweigh = lambda one, among: one * {WEIGHED.format('among')}\n"
        f"lazy = {lazy}\nvalue = lambda: int(np.sum(lazy.compute(scheduler='sync')))", {})
       for how, lazy in [("by position", "dask.delayed(weigh)(1, names)"),
                         ("in a dict", "dask.array.ones(1).map_blocks(lambda one, given: weigh(one, given['all']), "
                                       "dict(all=names))"),
                         ("by name", "dask.array.ones(1).map_blocks(weigh, among=names)")]},
    "a set that is given to a method called add": (
        f"names = {NAMES}\nclass Sum:\n    def add(self, among): return {WEIGHED.format('among')}\n"
        "value = lambda: Sum().add(names)", {}),
    "a set beside one that is only asked": (WALKS + " + ('u' in {'u', 'v', 'w'}) + len(set('uv'))", {}),
    "a difference of a keyword argument": (
        f"names = {NAMES}\nweigh = lambda *, among: " + WEIGHED.format("among - {'w'}") +
        "\nvalue = functools.partial(weigh, among=names)", {}),
    "a difference of sets": (DERIVES, {}),
    "a set inside toolz.curry": (f"import toolz\nweigh = toolz.curry(lambda among, one: {WEIGHED.format('among')})"
                                 f"({NAMES})\nvalue = lambda: weigh(0)", {}),
    "a set in a table": (f"import pandas\ngroups = pandas.Series([{NAMES}])\nvalue = lambda: "
                         + WEIGHED.format("groups[0]"), {}),
    "a set in braces": ("value = lambda: " + WEIGHED.format("{'u', 'v', 'w', 'sst', 'ssh', 'salt', 'rho'}"), {}),
    "a set whose type is asked": (WALKS + " * (type(names) is set)", {}),
    "hash": (HASHES, {}),
}

# For each line that it is sent, it runs that, and then a job here and on the pool.
CLIENT = """
import functools, importlib, json, os, sys, tempfile
import numpy as np, blockwork as bw
{}

def answer(pool):
    job = bw.Job(blocks=2)
    job.self_contained()
    job.load(lambda: 11. * value(), rereadable=True)
    total = job.merge(float, max)
    try:
        return job.run(pool=pool, processes=1).get(total)
    except bw.BadInput as refusal:
        return str(refusal)

print(flush=True)
for line in sys.stdin:
    exec(line)
    print(json.dumps([11. * value(), answer(False), answer(sys.argv[1])]), flush=True)
"""


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    jobs = Jobs(tmp_path_factory.mktemp("pool"))
    yield start_pool(jobs, 2).dir
    jobs.end_all()


@pytest.fixture
def start_client(pool):
    clients = []

    def start(job, definitions):
        job.change({"client.py": CLIENT.format(definitions)})
        clients.append(client := subprocess.Popen([sys.executable, "client.py", pool], cwd=job.folder, text=True,
                                                  env=job._environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        client.stdout.readline()

        def answers(after=""):
            print(after, file=client.stdin, flush=True)
            return json.loads(client.stdout.readline())

        return answers

    yield start
    for client in clients:
        client.communicate(timeout=TIMEOUT_SECONDS)


def resumed(job, *options):
    done = job.resume(*options)
    assert done.returncode in (0, 2), done.stderr
    return float(done.stdout) if done.returncode == 0 else done.stderr


def check(outcome, right, remedies={}):
    """The one assertion. `remedies` has a function for the words of each, which returns whether it has worked."""
    if not isinstance(outcome, str):
        assert outcome == right
        return
    named = [remedy for words, remedy in remedies.items() if re.search(words, outcome)]
    assert named and all(remedy() for remedy in named), outcome


@pytest.mark.parametrize("row", EDITS)
def test_an_edit_gives_the_same_answer_or_a_refusal(tmp_path, start_client, row):
    definitions, world = EDITS[row]
    job = Stopped(tmp_path, "job.self_contained()\n" + definitions, world(1))
    used, unused = start_client(job, definitions), start_client(job, definitions)
    assert used() == [11] * 3 and resumed(job) == 11

    job.change(world(30))
    is_new_process_right = start_client(job, definitions)() == [330] * 3
    check(resumed(job), 330, {"start a new job": lambda: is_new_process_right})
    for client in used, unused:
        for outcome in client():
            check(outcome, 11, {"reload": lambda: client("importlib.reload(physics)") == [330] * 3,
                                "start this process again|and open it again": lambda: is_new_process_right})


def stopped_under(seed, folder, definitions, world={}):
    return Stopped(folder, f"job.self_contained()\n{definitions}\nopen('right', 'w').write(str(11 * value()))",
                   world | {"$PYTHONHASHSEED": seed})


def by_script(job):
    return float((job.folder / "right").read_text())


@pytest.mark.parametrize("row", SETTINGS)
def test_so_does_what_an_interpreter_chooses_by_chance_under_a_seed(tmp_path, start_client, row):
    job = stopped_under("42", tmp_path, *SETTINGS[row])
    right, here, there = start_client(job, SETTINGS[row][0])()
    job.change({"$PYTHONHASHSEED": "random"})
    assert here == right == there and resumed(job) == by_script(job)


@pytest.mark.parametrize("row", ["a set", "a set that a callback makes", "a seed that the script sets too late",
                                 "a set inside toolz.curry", "a set that Dask passes by name", "hash"])
def test_without_a_seed_it_is_refused(tmp_path, start_client, row):
    job = stopped_under("random", tmp_path, *SETTINGS[row])
    right, here, there = start_client(job, SETTINGS[row][0])()
    assert here == right and re.search("PYTHONHASHSEED=0.*any_order=True", there)
    assert re.search("PYTHONHASHSEED=0.*--from-start.*--any-order", job.refusal("--unchanged", "--same-jobs"))
    assert resumed(job, "--from-start") == by_script(job) == resumed(job)


def test_a_job_runs_on_the_word_that_the_order_does_not_matter(tmp_path, start_client):
    job = stopped_under("random", tmp_path, definitions := f"names = {NAMES}\nvalue = lambda: sum(map(len, names))")
    assert "--any-order" in job.refusal() and job.answer("--any-order") == 11 * 28
    answers = start_client(job, definitions)
    assert answers("bw.connect(sys.argv[1], any_order=True)") == [11 * 28] * 3
    assert "any_order=True" in answers("bw.connect(sys.argv[1])")[2]


# It has the same members and the same seed, but they are put in from the other end if there is a file "go".
REFILLED = "cells = set([0, 8, 16][::-1 if os.path.exists('go') else 1])\nvalue = lambda: next(iter(cells))\n"


def test_a_set_that_has_another_order_under_one_seed_is_named(tmp_path):
    job = stopped_under("0", tmp_path, REFILLED)
    assert re.search(r"the order of the set \{0, 16, 8\}.* --any-order", job.refusal())
    assert resumed(job, "--from-start") == by_script(job) == 11 * 16


@pytest.mark.parametrize("shared", ["--ledger ledger", "--ledger ledger --jobs-dir jobs"])
def test_so_it_is_on_separate_machines(jobs, shared):
    write(jobs, REFILLED + "job = bw.Job(blocks=2)\njob.self_contained()\njob.load(lambda: sum(cells))\n"
          "total = job.merge(int, max)\nprint(job.run().get(total))")
    assert [node.wait() for node in start_nodes(jobs, shared)] == [0, 0]
    (jobs.folder / "go").touch()
    for node in resume_nodes(jobs):
        assert node.wait() == 2 and re.search("the order of the set .* --any-order", node.stderr), node.stderr
    assert "24" in printed(jobs, *(["resume", name, "--any-order"] for name in "ab"))


@pytest.mark.parametrize("names", ["{np.sin, np.cos, np.tan}", "set(map(str, range(999))) - set(map(str, range(700)))",
                                   "set(range(99))\nnames -= set(range(99)) - {1, 8, 64, 17}"])
def test_a_pool_refuses_a_set_whose_order_it_cannot_rebuild(tmp_path, start_client, names):
    definitions = f"names = {names}\nvalue = lambda: sum(i * len(str(one)) for i, one in enumerate(names))"
    job = stopped_under("0", tmp_path, definitions)
    *_, there = (answers := start_client(job, definitions))()
    assert re.search("the order of the set .*sorted list.*any_order=True", there)
    assert len(set(answers("names = sorted(names, key=str)"))) == 1


def test_a_script_is_resumed_that_maps_for_writing_what_was_written_just_before_it_began(tmp_path):
    job = Stopped(tmp_path, "gains = np.load('gains.npy', mmap_mode='r+')\nvalue = lambda: gains[0]",
                  {"gains.npy": lambda path: np.save(path, [1.])})
    wait_until(lambda: time.time() > (tmp_path / "gains.npy").stat().st_ctime + 1.1, "the file to be a second old")
    assert job.answer("--unchanged") == 11


def test_separate_machines_refuse_a_set_whose_order_follows_addresses(jobs):
    write(jobs, "steps = {np.sin, np.cos}\njob = bw.Job(blocks=2)\n"
                "job.load(lambda: [step(0) for step in steps])\njob.run()")
    for node in start_nodes(jobs, "--ledger ledger"):
        assert node.wait() == 2 and "{ufunc, ufunc}" in node.stderr and "make it a list" in node.stderr, node.stderr


@pytest.mark.parametrize("setting", [
    "np.seterr(divide='raise')", "warnings.simplefilter('error', RuntimeWarning)", "xr.set_options(keep_attrs=False)"])
def test_a_call_of_the_library_obeys_the_clients_settings(tmp_path, pool, script, setting):
    done = subprocess.run([sys.executable, script(f"""
        import sys, warnings, blockwork as bw, numpy as np, xarray as xr

        u = xr.DataArray(np.arange(16.).reshape(2, 8), dims=("time", "x"), name="u", attrs={{"units": "m"}}).chunk()
        {setting}
        for pool in False, sys.argv[1]:
            try:
                halved = bw.apply(lambda part: part / 2, u, whole="x", pool=pool, processes=1, self_contained=True)
                print(halved.attrs.get("units"), float(bw.reduce(1 / u, "mean", pool=pool, processes=1)))
            except bw.JobFailed as error:
                print("divide by zero" in str(error))
    """), pool], cwd=tmp_path, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert done.stdout.splitlines() == ["None inf" if "keep_attrs" in setting else "True"] * 2, done.stderr


MODEL = """
import dataclasses, numpy as np
class Basin:
    depth = 1
BASINS = {"Atlantic": Basin(), "Pacific": Basin()}
ATLANTIC, LAND, rng = BASINS["Atlantic"], object(), np.random.default_rng(42)
current = ATLANTIC
def basin_of(block): return [ATLANTIC, BASINS["Pacific"], LAND][block.id]
def noise(): return rng.normal()
@dataclasses.dataclass(slots=True, eq=False)
class Scheme:
    order: int
UPWIND, MEAN, FILL, LEVELS, STEPS, late = Scheme(1), "the mean", -999., [0, 10], {}, None
def count_own(*given, own=(UPWIND, MEAN, FILL, LEVELS)): return sum(a is b for a, b in zip(given, own))
def late_noise(): return late.normal()
def own_noise(*, rng=np.random.default_rng(5)): return rng.normal()
"""
SERIES = {
    "an answer of the script's own class": """
        class Warm:
            def __init__(self): self.count = 100 - limit
        for limit in 10, 50:
            print([one.count for one in gathered(lambda: Warm())])
    """,
    "objects of a module that are compared by identity": """
        from model import ATLANTIC, BASINS, LAND, basin_of
        pacific, ATLANTIC.depth = BASINS["Pacific"], 5
        print(gathered(lambda block: [ATLANTIC, pacific, LAND].count(basin_of(block)) * ATLANTIC.depth))
    """,
    "a module's variable that is turned to another of its objects": """
        import model, xarray
        model.current = model.BASINS["Pacific"]
        model.current.depth = 5
        print(bw.apply(lambda cells, a, b: cells * (a.depth - b.depth), xarray.DataArray([1., 2]), whole="dim_0",
                       kwargs=dict(a=model.current, b=model.ATLANTIC), self_contained=True, processes=1).values)
    """,
    "other values of a module that are compared by identity": """
        from model import FILL, LEVELS, MEAN, UPWIND, count_own
        print(gathered(lambda given=[UPWIND, MEAN, FILL, LEVELS]: count_own(*given)))
    """,
    "NaN and the markers of packages": """
        import dataclasses, math
        missing = [np.nan, math.nan, own := float("nan"), dataclasses.MISSING]
        print(gathered(lambda: [missing.count(one) for one in (np.nan, math.nan, own, dataclasses.MISSING)]))
    """,
    "tables of a module that the script has filled": """
        from model import LEVELS, STEPS
        LEVELS.append(50)
        STEPS["count"] = lambda: len(STEPS)
        print(gathered(lambda: STEPS["count"]() + sum(LEVELS)))
    """,
    "a generator that the script gives to a module": """
        import model
        model.late, model.rng = np.random.default_rng(1), np.random.Generator(bits := np.random.Philox(2))
        for _ in range(2):
            print(gathered(model.late_noise), gathered(lambda: bits.random_raw() % 9 + model.noise()))
    """,
    "a generator that is a default": "from model import own_noise as one\nprint(gathered(one), gathered(one), one())",
    "a generator in a module": "import model\nprint(gathered(model.noise), gathered(model.noise), model.noise())",
    "shared generators under other names": """
        import random
        from numpy.random import rand
        from random import gauss
        np.random.seed(1), random.seed(2)
        print(gathered(lambda: rand() + gauss()), gathered(lambda: np.random.rand() + random.random()), rand(), gauss())
    """,
    "views with gaps": """
        full = np.random.default_rng(1).random((40, 50, 60), "f4")
        views = [full.T[::2, ::2], full[:, 3:, :7], full[::-1, :, ::-3], np.broadcast_to(full[:1, ::2], (9, 25, 60))]
        print(gathered(lambda: [(one.sum(), one.sum(0)[1, 1], one.sum(2)[1, 1], one.ravel("K")[1]) for one in views]))
    """,
    "sliding windows": """
        windows = np.lib.stride_tricks.sliding_window_view(np.random.default_rng(1).random(1000, "f4"), 365)
        print(gathered(lambda: windows.mean(-1)[:20].tolist()))
    """,
    "an attribute of a table": """
        import pandas
        (table := pandas.DataFrame({"depth": [1]})).limit = 5
        class Casts(pandas.DataFrame):
            _metadata, _constructor = ["cruise"], property(lambda self: Casts)
        (casts := Casts({"depth": [2]})).cruise = "A16"
        print(gathered(lambda: (getattr(table, "limit", 0), casts.cruise, int(casts.depth[0]))))
    """,
    "a stencil of Numba": """
        import numba
        around = numba.stencil(lambda cells: cells[-1] + cells[1])
        print(gathered(lambda: around(np.arange(5.)).sum()))
    """,
    "a sequence that spawns": """
        seeds = np.random.SeedSequence(3)
        print([gathered(lambda: np.random.default_rng(seeds.spawn(1)[0]).random()) for _ in range(2)])
    """,
}


@pytest.mark.parametrize("row", SERIES)
def test_a_series_of_jobs_prints_on_a_pool_what_it_prints_here(tmp_path, pool, row):
    (tmp_path / "model.py").write_text(MODEL)
    (tmp_path / "series.py").write_text(textwrap.dedent("""
        import numpy as np, blockwork as bw
        def gathered(load):
            job = bw.Job(blocks=3)
            job.self_contained()
            job.load(load, rereadable=True)
            states = job.gather(lambda state: [state])
            return list(job.run(processes=1).get(states))
    """) + textwrap.dedent(SERIES[row]))
    here, there = (subprocess.run([sys.executable, "series.py", *where], cwd=tmp_path, capture_output=True, text=True,
                                  timeout=TIMEOUT_SECONDS) for where in ([], ["--pool", pool]))
    assert here.returncode == there.returncode == 0 and here.stdout == there.stdout, here.stderr + there.stderr


@pytest.mark.filterwarnings("ignore::UserWarning")
def test_a_store_in_the_clients_memory_is_not_read_as_empty(pool):
    xr.Dataset({"sst": ("x", np.ones(10))}).to_zarr("memory://only-here.zarr", mode="w")
    with pytest.raises(bw.BadInput, match="memory://.*pool=False"):
        bw.reduce(xr.open_zarr("memory://only-here.zarr").sst, "sum", self_contained=True, pool=pool)


def test_nodes_may_be_started_from_different_folders(jobs):
    write(jobs, "os.chdir(HOME := os.path.dirname(__file__))\nprint(held('never'))")
    blockwork("secret", jobs.folder / "secret", check=True)
    nodes = [jobs.spawn(words("env -C", start, BLOCKWORK, "node --listen 127.0.0.1 --machines 2 --processes 1 --name",
                              name, "--store", jobs.folder / name, "--secret", jobs.folder / "secret", "--ledger",
                              jobs.folder / "ledger", "--", sys.executable, jobs.folder / "script.py"),
                        jobs.folder / name) for name, start in [("a", "."), ("b", "..")]]
    assert [node.wait() for node in nodes] == [0, 0], [node.stderr for node in nodes]


def test_the_packages_are_searched_once_for_all_that_may_be_markers(monkeypatch):
    asked = []
    values = _imported_values.SentValues()
    monkeypatch.setattr(_imported_values, "vars", lambda one: asked.append(one) or vars(one), raising=False)
    for _ in range(20):
        values.persistent_id(object())
    assert asked.count(np) == 1
