"""A pool has what the client's modules and compiled functions hold, or it refuses the job."""

import concurrent.futures
import os
import subprocess
import sys
import textwrap

import pytest
from harness import TIMEOUT_SECONDS, wait_until
from pools import start_pool
from test_one_answer import pool  # noqa: F401

# No digest can tell what `hidden` calls. With $REMEDY, `show` pastes that remedy from a refusal, and tries again.
HEAD = """
import functools, importlib, os, re, sys, numpy as np, blockwork as bw, sea
hidden = lambda: getattr(sea, "DENSITY".lower())()
def answer(load, *left_out):
    job = bw.Job(blocks=1)
    job.leave_out_of_fingerprint(*left_out)
    job.self_contained()
    job.load(load, rereadable=True)
    states = job.gather(lambda state: [state])
    return job.run(processes=1).get(states)[0]
def show(load, *left_out):
    try:
        return print(answer(load, *left_out))
    except (bw.BadInput, bw.JobFailed) as refusal:
        if not os.getenv("REMEDY"):
            raise
        steps = re.search(r"undo the change: (?P<undo>.*)\\. Or if .* say so: (?P<word>.*)", str(refusal))
        assert steps, refusal
    is_modules = load is getattr(sea, "density", None)
    exec(steps[os.environ["REMEDY"]], sys.modules | globals())
    load = sea.density if is_modules else load
    print("refused", answer(load, *left_out))
"""
HANDLE = """
    import sqlite3
    BASE, handle = 1000, None
    def density():
        global handle
        handle = handle or sqlite3.connect(":memory:", check_same_thread=False)
        return BASE + handle.total_changes
"""
SET_UP = """
    import os
    BASE, _is_ready, table = 1, False, np.zeros(40_000)
    def density():
        global _is_ready
        if not _is_ready:
            _is_ready, os.environ["SEA_SALT"] = True, "25"
        return BASE + int(os.getenv("SEA_SALT", 0))
"""

# The module, the script, and what that prints on the client's own host.
SCENARIOS = {
    "a list under other names": ("""
        LEVELS = _own = [1]
        def counter(levels): return lambda: len(levels)
        count, find = counter(LEVELS), LEVELS.count
        def density(given=LEVELS, *, named=LEVELS): return len(given) + len(named) + count() + find(5) + (_own is given)
    """, "sea.LEVELS.append(5)\nshow(hidden)", "8"),
    "a list that is a default": ("LEVELS = [1]\ndef density(given=LEVELS): return sum(given)",
                                 "sea.LEVELS.append(5)\nshow(hidden)\nsea.LEVELS = [9]\nshow(hidden)", "6 6"),
    "a large table": ("table = np.zeros(40_000)\ndensity = lambda: table[-1]", "sea.table += 2\nshow(hidden)", "2.0"),
    "a setting beside a large table": ("BASE, table = 1000, np.zeros(40_000)\ndensity = lambda: BASE + table[0]",
                                       "sea.BASE = 1025\nshow(hidden)", "1025.0"),
    "settings that are read by a formatted name": ("FILL = -9.\nclass Basin: depth = 1", """
        sea.FILL, sea.Basin.depth = np.float32(7), 30
        setting = lambda holder, name: getattr(holder, name.swapcase())
        show(lambda: setting(sea, "fill") * setting(setting(sea, "bASIN"), "DEPTH"))
    """, "210.0"),
    **{f"a flag that guards {table}": (f"""
        is_loaded, {table} = False, np.zeros({size})
        def density():
            global is_loaded
            if not is_loaded:
                is_loaded, {table}[:] = True, 1025
            return {table}[0]
    """, "sea.density()\nshow(hidden)", "1025.0") for table, size in [("table", 40_000), ("_table", 4)]},
    "a private setting": ("_base = 1\ndensity = lambda: _base", "sea._base = 2\nshow(hidden)", "2"),
    "a setting beside what is no data": ("""
        import abc, re, typing
        class Scheme(abc.ABC): pass
        BASE, T, NAME, CELL = 1, typing.TypeVar("T"), re.compile("a"), np.dtype("f4")
        density = lambda: BASE
    """, "sea.BASE = 2\nshow(hidden)", "2"),
    "a flag whose table is in another module": ("""
        import flags
        table = np.zeros(40_000)
        def density():
            if not flags.is_loaded:
                flags.is_loaded, table[:] = True, 2
            return table[0]
    """, "sea.density()\nshow(hidden)", "2.0"),
    "a flag and a table that are left out": ("""
        import flags
        table = np.zeros(40_000)
        def density():
            if not flags.is_loaded:
                flags.is_loaded, table[:] = True, 2
            return table[0]
    """, "sea.density()\nshow(sea.density, 'is_loaded', 'table')", "2.0"),
    "a setting that is left out, beside a cache": (
        "BASE, scale = 1, functools.cache(lambda: 2)\ndef density(): return BASE * scale()",
        "sea.density()\nsea.BASE = 3\nshow(sea.density, 'BASE')", "6"),
    "a class that an earlier call has sent": (
        "class Salt: base = 2\nwater = None\ndensity = lambda: getattr(water, 'base', 1)",
        "show(lambda kind=sea.Salt: kind.base)\nsea.water = sea.Salt()\nshow(hidden)", "2 2"),
    "an object that deletes its folder": ("""
        import os, tempfile
        class Scratch:
            def __init__(self): self.path = tempfile.mkdtemp(dir=".")
            def __del__(self): os.rmdir(self.path)
        scratch, density = Scratch(), int
    """, "import os\nshow(hidden)\nprint(os.path.isdir(sea.scratch.path))", "0 True"),
    "a private flag of a set-up": (SET_UP, "sea.density()\nshow(hidden)", "26"),
    "a public flag of a set-up": (SET_UP.replace("_is_ready", "is_ready"), "sea.density()\nshow(hidden)", "26"),
    "misaligned arrays without gaps": ("", """
        row = np.frombuffer(bytes(4) + np.arange(4.).tobytes(), offset=4)
        arrays = [row, row.reshape(2, 2).T, row[1:2].reshape(()), row[:0]]
        show(lambda: sum(one.ravel()[:2].sum() for one in arrays))
    """, "4.0"),
    "a table whose keys are in another": ("""
        class Basin: pass
        BASINS, offsets = [Basin()], {}
        def density(): return offsets.get(BASINS[0]) if offsets else offsets.setdefault(BASINS[0], 25)
    """, "sea.density()\nshow(hidden)", "25"),
    "a flag of a handle that no import makes": ("""
        import threading
        _is_ready = False
        def density():
            global _is_ready, lock
            if not _is_ready:
                _is_ready, lock = True, threading.Lock()
            return lock.locked()
    """, "sea.density()\nshow(hidden)", "False"),
    "an object with an array and its view": ("""
        import types
        work = types.SimpleNamespace(padded=(padded := np.zeros(4)), interior=padded[1:3])
        del padded
        def density(base=2):
            work.interior[:] = base
            return work.padded[1]
    """, "sea.density(1)\nshow(hidden)", "2.0"),
    "the options of a compiled helper": ("""
        import numba
        is_land = numba.njit(lambda depth: np.isnan(depth))
        kernel = numba.njit(fastmath=True)(lambda depth: is_land(depth))
        def density(): return kernel(np.nan)
    """, "sea.is_land(1.)\nshow(hidden)", "True"),
    "a setting behind an accessor": ("""
        import xarray
        _base, huge = 1, np.ones(5_000_000)
        xarray.register_dataarray_accessor("salt")(lambda array: _base)
        def density(): return xarray.DataArray(0).salt
    """, "sea._base = 2\nshow(sea.density)", "2"),
    "a module whose name is in a variable": ("_base = 1\ndensity = lambda: _base", """
        import importlib
        name, sea._base = "sea", 2
        show(lambda: importlib.import_module(name).density())
    """, "2"),
    "a module that has only been tried": ("""
        import os, time, xarray
        os.path.exists("grid.nc") or xarray.DataArray([3]).to_netcdf("grid.nc")
        STARTED, grid, scale = time.time(), xarray.open_dataarray("grid.nc"), functools.cache(lambda: 2)
        def density(): return grid.values[0] * scale()
    """, "sea.density()\nshow(hidden)", "6"),
    "an object from before a reload": ("class Old: pass\nold = Old()", """
        import importlib, pathlib
        pathlib.Path("sea.py").write_text("def density(): return 4")
        importlib.reload(sea)
        show(hidden)
    """, "4"),
    "a default beside one that cannot be sent": ("""
        import threading
        locks = []
        def density(base=2, locks=locks): return base
    """, "import threading\nsea.locks.append(threading.Lock())\nshow(hidden)", "2"),
    "a default of stdout, while that is redirected": ("""
        import sys
        def density(out=sys.stdout): return out.write("")
    """, """
        import contextlib, io
        with contextlib.redirect_stdout(io.StringIO()) as said:
            show(hidden)
        print(said.getvalue())
    """, "0"),
    "a choice of function": ("def density(): return 1\ndef other(): return 2",
                             "sea.density = sea.other\nshow(hidden)\nsea.density = lambda: 3\nshow(hidden)", "2 3"),
    "an object and its class": ("""
        import dataclasses, enum
        class Kind(enum.Enum): FRESH, SALT = 0, 25
        @dataclasses.dataclass
        class Water:
            kind: Kind = Kind.FRESH
            base = 0
        water = Water()
        density = lambda: water.kind.value + water.base
    """, "sea.water.kind, sea.Water.base = sea.Kind.SALT, 1000\nshow(hidden)", "1025"),
    "a setting beside a log": ("BASE, log = 1, None\ndensity = lambda: BASE",
                               "sea.BASE, sea.log = 2, open('log', 'w')\nshow(hidden)", "2"),
    "a handle": (HANDLE, "sea.density()\nshow(hidden)", "1000"),
    "a handle beside a setting": (HANDLE, "sea.density()\nsea.BASE = 1025\nshow(hidden)", "1025"),
    "a handle in a callback that catches errors": (HANDLE, """
        def load():
            try: return hidden()
            except ValueError: return np.nan
        load()
        show(load)
    """, "1000"),
    "a handle in a default, which a flag guards": ("""
        import flags, threading
        def density(handles=[]):
            if not flags.is_loaded:
                flags.is_loaded, handles[:] = True, [threading.Lock()]
            return len(handles)
    """, "sea.density()\nshow(hidden)", "1"),
    "a lock beside a filled default": ("""
        import threading
        def density(memo={}, lock=threading.Lock()):
            with lock: return memo.setdefault(1, 2)
    """, "sea.density()\nshow(hidden)", "2"),
    "a table of which another row is picked": ("""
        table = np.array([[1], [2]])
        row = table[0]
        def density(): return table[0, 0]
    """, "sea.row = sea.table[1]\nshow(sea.density)", "1"),
    "a handle whose module is reloaded": (
        HANDLE, "import importlib\nsea.density()\nimportlib.reload(sea)\nshow(hidden)", "1000"),
    "the type of a set": ("", "wanted = {1, 2}\nshow(lambda: type(wanted) is set and sum(list(wanted)))\n"
                              "names = set('abcdefghij')\nshow(lambda: type(names) is set)", "3 True"),
    "a cached set-up": ("""
        import os
        @functools.cache
        def set_up(): os.environ["SEA_BASE"] = "2"
        def density(): return set_up() or os.getenv("SEA_BASE")
    """, "sea.density()\nshow(sea.density)", "2"),
    "a work array and its view": ("""
        padded = np.zeros(40_000)
        interior = padded[1:-1]
        def density(base=2):
            interior[:] = base
            return padded[1]
    """, "sea.density(1)\nshow(hidden)", "2.0"),
    "an unused value that cannot be loaded": ("""
        class BadFile(Exception):
            def __init__(self, path, why): super().__init__(path + why)
        def density(): return 1
    """, "sea.kept = sea.BadFile('a.nc', 'is short')\nshow(hidden)", "1"),
    "a compiled helper with its caller's options": ("", """
        import numba
        base = 8.
        helper = numba.njit(lambda depth: base / depth)
        kernel = numba.njit(error_model="numpy")(lambda depth: helper(depth))
        kernel(2.)
        show(lambda: kernel(2.))
    """, "4.0"),
    "a compiled helper of an inlined caller": ("", """
        import numba
        base = 8.
        helper = numba.njit(lambda depth: base / depth)
        kernel = numba.njit(forceinline=True)(lambda depth: helper(depth))
        kernel(2.)
        show(lambda: kernel(2.))
    """, "4.0"),
    "compiled helpers that were first called otherwise": ("""
        import numba
        is_land = numba.njit(lambda depth: np.isnan(depth))
        kernel = numba.njit(fastmath=True)(lambda depth: is_land(depth))
    """, """
        import numba
        third = numba.njit(lambda depth: depth / 3)
        sea.is_land(1.), numba.njit(fastmath=True)(lambda depth: third(depth))(1.)
        show(lambda: f"{sea.kernel(np.nan)} {third(5.)}")
    """, "True 1.6666666666666665"),
    "a set that Dask passes, and that is only counted": ("", """
        import dask.array
        lazy = dask.array.ones(1).map_blocks(lambda one, among: one * len({"a", "z"} & among), set("abc"), dtype="f8")
        show(lambda: lazy.compute(scheduler="sync")[0])
    """, "1.0"),
    "an unused set among the settings that Dask passes": ("", """
        import dask.array
        lazy = dask.array.ones(1).map_blocks(lambda one, given: one * given["k"], dict(k=2, a=set("abc")), dtype="f8")
        show(lambda: lazy.compute(scheduler="sync")[0])
    """, "2.0"),
    "a cache of handles": ("", """
        import threading
        lock = functools.cache(lambda: threading.Lock())
        lock()
        show(lambda: lock().locked())
    """, "False"),
    "masks": ("", """
        hard, bare = np.ma.array([1., 2], mask=[0, 1], hard_mask=True, fill_value=7), np.ma.array([1, 2], 'i1')
        bare.fill_value
        def load():
            (cells := hard.copy())[:] = 5
            return cells.filled().sum() + np.ndim(bare.mask)
        show(load)
    """, "12.0"),
    "a cached property": ("", """
        class Basin:
            depth = functools.cached_property(lambda self: gain)
            @functools.cached_property
            def area(self): return gain
        gain, basin = 1, Basin()
        basin.area
        gain = 10
        show(lambda: basin.area + basin.depth)
    """, "11"),
    "a function that is chosen by type": ("", """
        import numbers
        @functools.singledispatch
        def size(value): return sum(map(size, value))
        @size.register
        def _(value: numbers.Real): return value
        size.register(str, lambda value: size(len(value)))
        size([1])
        show(lambda: size([1, [2, "abc"]]))
    """, "6"),
    "a variable in a query": ("", """
        import pandas
        table, limit, top, below = pandas.DataFrame({"a": [1, 2, 3, 4]}), 1, 4, "a < @top"
        show(lambda: len(table.query("a > @limit").query(below)))
    """, "2"),
    "cached settings": (
        "@functools.cache\ndef settings(): return {'base': 1}\ndef density(): return settings()['base']",
        "sea.settings()['base'] = 2\nshow(sea.density)", "2"),
    "a cached generator": ("@functools.cache\ndef rng(): return np.random.default_rng(1)", """
        sea.rng()
        show(lambda: sea.rng().random() < 1)
        print(sea.rng().random() == np.random.default_rng(1).random())
    """, "True False"),
    "a result from before a change": ("", """
        gain, times = 1, functools.cache(lambda count: gain * count)
        times(2)
        gain = 100
        show(lambda: times(2) + times(7))
    """, "702"),
    "a set-up that converts a table": ("""
        depths = np.array([100., 200.])
        @functools.cache
        def set_up(): depths[:] /= 100
        def density(): return set_up() or depths.sum()
    """, "sea.density()\nshow(hidden)", "3.0"),
}
# What these print once the script has pasted the first remedy, which undoes its change. The word would be false.
UNDONE = {
    "a list under other names": "refused 4", "a list that is a default": "refused 1 refused 1",
    "a large table": "refused 0.0", "a private setting": "refused 1", "a setting beside what is no data": "refused 1",
    "a setting that is left out, beside a cache": "refused 2", "a class that an earlier call has sent": "2 refused 1",
    "a setting behind an accessor": "refused 1", "a module whose name is in a variable": "refused 1",
    "a choice of function": "refused 1 refused 1", "an object and its class": "refused 0",
    "a setting beside a log": "refused 1", "a handle beside a setting": "refused 1000",
    "cached settings": "refused 1", "a cached generator": "refused True True",
    "a result from before a change": "refused 900", "a setting beside a large table": "refused 1000.0",
    "settings that are read by a formatted name": "refused -9.0"}
# These are refused too, but the word is true of them, and then gives the answer of the client's host.
NEED_THE_WORD = {
    "a flag whose table is in another module", "a flag and a table that are left out", "a private flag of a set-up",
    "a public flag of a set-up", "an object that deletes its folder", "a table whose keys are in another",
    "a flag of a handle that no import makes", "an object with an array and its view", "a handle", "a cached set-up",
    "a module that has only been tried", "an object from before a reload", "a default beside one that cannot be sent",
    "a handle in a callback that catches errors", "a handle in a default, which a flag guards", "a cache of handles",
    "a lock beside a filled default", "a table of which another row is picked", "a work array and its view",
    "an unused value that cannot be loaded", "a set-up that converts a table", "a flag that guards table",
    "a flag that guards _table"}

# The module, the script, what that prints on a pool, and a part of the refusal that follows.
REFUSED = {
    "a number in compiled code": ("", """
        import numba
        gain = 2
        @numba.njit
        def power(count): return gain * power(count - 1) if count > 0 else 1
        power(1)
        show(lambda: power(3))
        gain = 3
        show(lambda: power(3))
    """, "8", "`power`"),
    "a flag in compiled code": ("", """
        import numba
        in_kelvin = True
        celsius = numba.njit(lambda heat: heat - 273.15 if in_kelvin else heat)
        celsius(1.)
        in_kelvin = False
        show(lambda: celsius(1.))
    """, "", "Numba has compiled"),
    "a constant that compiled code returns": ("", """
        import numba
        levels = 2
        count = numba.njit(lambda: levels)
        count()
        levels = 3
        show(lambda: count())
    """, "", "Numba has compiled"),
    "an array in compiled code": ("", """
        import numba
        gains = np.ones(9)
        scaled = numba.vectorize(["f8(i8)"])(lambda at: gains[at])
        show(lambda: scaled(1))
        gains[1] = 3
        show(lambda: scaled(1))
    """, "1.0", "Numba has compiled"),
}


def run(folder, module, script, *options, **environment):
    (folder / "sea.py").write_text("import functools, numpy as np\n" + textwrap.dedent(module))
    (folder / "flags.py").write_text("is_loaded = False")
    (folder / "job.py").write_text(HEAD + textwrap.dedent(script))
    return subprocess.run([sys.executable, "job.py", *options], cwd=folder, capture_output=True, text=True,
                          timeout=TIMEOUT_SECONDS, env=os.environ | {"PYTHONHASHSEED": "0"} | environment)


@pytest.mark.parametrize("row", SCENARIOS)
def test_a_pool_has_the_clients_state_or_names_a_remedy(tmp_path, pool, row):  # noqa: F811
    module, script, right = SCENARIOS[row]
    remedy, printed = ("undo", UNDONE[row]) if row in UNDONE else (
        ("word", f"refused {right}") if row in NEED_THE_WORD else ("", right))
    done = run(tmp_path, module, script, "--pool", pool, REMEDY=remedy)
    assert (done.returncode, done.stdout.split()) == (0, printed.split()), done.stderr


@pytest.mark.parametrize("row", REFUSED)
def test_or_else_it_refuses_the_job(tmp_path, pool, row):  # noqa: F811
    module, script, right, refusal = REFUSED[row]
    done = run(tmp_path, module, script, "--pool", pool)
    assert (done.returncode, done.stdout.split()) == (2, right.split()) and refusal in done.stderr, done.stderr


@pytest.mark.parametrize("walk", ["list(given['a'] | given['k'])", "type(names) is set and list(names)",
                                  "list(copy.deepcopy(names))"])
def test_a_set_that_is_walked_needs_a_seed_and_then_has_the_clients_order(tmp_path, pool, walk):  # noqa: F811
    script = f"import copy\ngiven = dict(k={{'z'}}, a=(names := set('abcdefghijklmnop')), b=1)\nshow(lambda: {walk})"
    refused = run(tmp_path, "", script, "--pool", pool, PYTHONHASHSEED="random")
    assert refused.returncode == 2 and "PYTHONHASHSEED=0" in refused.stderr, refused.stderr
    here, there = run(tmp_path, "", script), run(tmp_path, "", script, "--pool", pool)
    assert (there.returncode, there.stdout) == (0, here.stdout), there.stderr


def test_a_job_runs_although_an_unused_value_differs_on_some_machines(jobs, monkeypatch):
    start_pool(jobs, 2)
    monkeypatch.setenv("SEA_SITE", "the client's")
    dir = start_pool(jobs, 1).dir
    module = "import os, types\nsite = types.SimpleNamespace(name=os.getenv('SEA_SITE'))\ndef density(): return 1"
    script = "job = bw.Job(blocks=3)\njob.self_contained()\njob.load(hidden)\njob.each(int)\njob.run()"
    alone = run(jobs.folder, module, "show(lambda: hidden() and sea.site.name)", "--pool", dir)  # The others refuse.
    assert alone.stdout == "the client's\n" or "bw.may_differ('sea.site')" in alone.stderr, alone.stderr
    script = "bw.may_differ('sea.site')\n" + script
    done = run(jobs.folder, module, script, "--pool", dir)  # One machine alone could not save that input.
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("others", ["join later", "import slowly"])
def test_later_machines_take_a_job_over_although_an_unused_value_differs(jobs, monkeypatch, others):
    def start_others():
        with monkeypatch.context() as patch:
            patch.setenv("SEA_SITE", "another")
            start_pool(jobs, 2)

    first = [start_pool(jobs, 1), start_pool(jobs, 1)]
    if others == "import slowly":
        start_others()
    module = """
        import os, time, types
        site = types.SimpleNamespace(name=os.getenv("SEA_SITE"))
        while site.name and not os.path.exists("reached"): time.sleep(0.02)
        def density(): return 1
    """
    script = """
        import os, time
        def count(state):
            time.sleep(0.02)
            state[0] += 1
            if state[0] > 12: open("reached", "w").close()
            if os.getenv("SEA_SITE"): open("joined", "w").close()
            return not os.path.exists("go")
        bw.may_differ("sea.site")
        job = bw.Job(blocks=4)
        job.self_contained()
        job.load(lambda: print(end="x", file=open("loads", "a"), flush=True) or [hidden()])
        with job.repeat_while(lambda now: now.get(is_held)):
            is_held = job.merge(count, max)
        job.run(commit=2)
    """
    with concurrent.futures.ThreadPoolExecutor() as threads:
        call = threads.submit(run, jobs.folder, module, script, "--pool", first[0].dir)
        try:
            wait_until((jobs.folder / "reached").exists, "the job")
            if others == "join later":
                start_others()
            wait_until((jobs.folder / "joined").exists, "a later machine to work")
            for one in first:
                one.process.terminate()
            for one in first:
                one.process.wait(TIMEOUT_SECONDS)
        finally:
            (jobs.folder / "go").touch()
    assert (call.result().returncode, (jobs.folder / "loads").read_text()) == (0, "xxxx"), call.result().stderr


WRAPPED = [
    "(ones * 1).map_blocks(walk, names, dtype='f8')",
    "ones.map_blocks(lambda one, among, block_info=None: walk(one, among), names, dtype='f8')",
    "ones.map_blocks(lambda one, **given: walk(one, given['a']), a=dask.delayed(names), dtype='f8')",
    "ones.map_blocks(Walker(), names, dtype='f8')",
    "dask.array.apply_along_axis(walk, 0, ones, names, dtype='f8', shape=(1,))",
    "dask.array.reduction(ones, np.sum, functools.partial(walk, among=names), dtype='f8', keepdims=True)",
    "xarray.apply_ufunc(walk, labelled, kwargs=dict(among=names), dask='parallelized', vectorize=True).data",
    "labelled.map_blocks(Walker().__call__, kwargs=dict(among=names), template=labelled).data"]


def test_a_set_in_a_wrapped_task_has_the_clients_order(tmp_path, pool):  # noqa: F811
    done = run(tmp_path, "", f"""
        import dask.array, xarray, zlib
        def walk(one, among, axis=0, keepdims=True): return one * zlib.crc32("".join(among).encode())
        class Walker:
            def __call__(self, one, among): return walk(one, among)
        labelled, arrays = xarray.DataArray(ones := dask.array.ones(1)), []
        for form in {WRAPPED}:
            for fused in (lambda one: [one]), dask.optimize:
                names = set("abcdefghijklmnop")
                arrays += fused(eval(form))
        cells = lambda: np.array([lazy.compute(scheduler="sync")[0] for lazy in arrays])
        right = cells()
        show(lambda: np.flatnonzero(cells() != right))
    """, "--pool", pool)
    assert (done.returncode, done.stdout) == (0, "[]\n"), done.stderr


def test_a_set_that_dask_copies_has_the_clients_order_or_is_refused(tmp_path, pool):  # noqa: F811
    done = run(tmp_path, "", """
        import xarray, zlib
        def walk(one, among): return one * zlib.crc32("".join(among).encode())
        ones = xarray.DataArray([1.]).chunk()
        lazy = ones.map_blocks(walk, args=[set(map(str, range(300)))], template=ones)
        right = float(lazy[0].compute(scheduler="sync"))
        show(lambda: float(lazy[0].compute(scheduler="sync")) == right)
    """, "--pool", pool)
    assert done.stdout == "True\n" or "the order of the set {'0', '1'" in done.stderr, done.stderr


def test_a_helper_that_was_compiled_for_another_caller_is_sent(tmp_path, pool):  # noqa: F811
    done = run(tmp_path, "", """
        import numba
        base = 3.
        helper = numba.njit(lambda depth: depth / base)
        numba.njit(fastmath={"arcp"})(lambda depth: helper(depth))(3.)
        show(lambda: helper(3.))
    """, "--pool", pool)
    assert done.stdout == "1.0\n", done.stderr


def test_a_field_of_a_packed_record_gives_the_same_bits(tmp_path, pool):  # noqa: F811
    script = """
        speed = np.zeros(100_000, "i1, f4")["f1"]
        speed[:] = np.random.default_rng(1).random(100_000)
        show(lambda: [(speed[:end].sum(), speed[:end] @ speed[:end]) for end in range(9_000, 100_000, 9_000)])
    """
    here, there = run(tmp_path, "", script), run(tmp_path, "", script, "--pool", pool)
    if here.returncode or there.returncode:
        pytest.fail(here.stderr + there.stderr)
    assert here.stdout == there.stdout
