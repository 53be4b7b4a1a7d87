"""A pool has what the client's modules and compiled functions hold, or it refuses the job."""

import os
import subprocess
import sys
import textwrap

import pytest
from harness import TIMEOUT_SECONDS
from pools import start_pool
from test_one_answer import pool  # noqa: F401

# No digest can tell what `hidden` calls.
HEAD = """
import functools, numpy as np, blockwork as bw, sea
hidden = lambda: getattr(sea, "DENSITY".lower())()
def show(load):
    job = bw.Job(blocks=1)
    job.self_contained()
    job.load(load, rereadable=True)
    states = job.gather(lambda state: [state])
    print(*job.run(processes=1).get(states))
"""
HANDLE = """
    import sqlite3
    BASE, handle = 1000, None
    def density():
        global handle
        handle = handle or sqlite3.connect(":memory:", check_same_thread=False)
        return BASE + handle.total_changes
"""

# The module, the script, and what that prints.
SENT = {
    "a list under other names": ("""
        LEVELS = _own = [1]
        def counter(levels): return lambda: len(levels)
        count, find = counter(LEVELS), LEVELS.count
        def density(given=LEVELS, *, named=LEVELS): return len(given) + len(named) + count() + find(5) + (_own is given)
    """, "sea.LEVELS.append(5)\nshow(hidden)", "8"),
    "a list that is a default": ("LEVELS = [1]\ndef density(given=LEVELS): return sum(given)",
                                 "sea.LEVELS.append(5)\nshow(hidden)\nsea.LEVELS = [9]\nshow(hidden)", "6 6"),
    "a large table": ("table = np.zeros(40_000)\ndensity = lambda: table[-1]", "sea.table += 2\nshow(hidden)", "2.0"),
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
    "a set that Dask passes, and that is only counted": ("", """
        import dask.array
        lazy = dask.array.ones(1).map_blocks(lambda one, among: one * len({"a", "z"} & among), set("abc"), dtype="f8")
        show(lambda: lazy.compute(scheduler="sync")[0])
    """, "1.0"),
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
}

# The module, the script, what that prints on a pool, and a part of the refusal that follows.
REFUSED = {
    "a handle": (HANDLE, "sea.density()\nshow(hidden)", "", "`sea.handle`"),
    "a handle in a default, which a flag guards": ("""
        import flags, threading
        def density(handles=[]):
            if not flags.is_loaded:
                flags.is_loaded, handles[:] = True, [threading.Lock()]
            return len(handles)
    """, "sea.density()\nshow(hidden)", "", "`sea.density.__defaults__`"),
    "the type of a set that is walked": (
        "", "names = set('abcdefghijklmnop')\nshow(lambda: type(names) is set and list(names))", "", "`names`"),
    "a copy of a set that is walked": (
        "", "import copy\nnames = set('abcdefghijklmnop')\nshow(lambda: list(copy.deepcopy(names)))", "", "`names`"),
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
    "an array in compiled code": ("", """
        import numba
        gains = np.ones(9)
        scaled = numba.vectorize(["f8(i8)"])(lambda at: gains[at])
        show(lambda: scaled(1))
        gains[1] = 3
        show(lambda: scaled(1))
    """, "1.0", "Numba has compiled"),
}


def run(folder, module, script, *options):
    (folder / "sea.py").write_text("import functools, numpy as np\n" + textwrap.dedent(module))
    (folder / "flags.py").write_text("is_loaded = False")
    (folder / "job.py").write_text(HEAD + textwrap.dedent(script))
    return subprocess.run([sys.executable, "job.py", *options], cwd=folder, capture_output=True, text=True,
                          timeout=TIMEOUT_SECONDS, env=os.environ | {"PYTHONHASHSEED": "random"})


@pytest.mark.parametrize("row", SENT)
def test_a_pool_has_the_clients_state(tmp_path, pool, row):  # noqa: F811
    module, script, right = SENT[row]
    done = run(tmp_path, module, script, "--pool", pool)
    assert (done.returncode, done.stdout.split()) == (0, right.split()), done.stderr


@pytest.mark.parametrize("row", REFUSED)
def test_or_else_it_refuses_the_job(tmp_path, pool, row):  # noqa: F811
    module, script, right, refusal = REFUSED[row]
    done = run(tmp_path, module, script, "--pool", pool)
    assert (done.returncode, done.stdout.split()) == (2, right.split()) and refusal in done.stderr, done.stderr


def test_a_value_is_sent_although_only_some_machines_lack_it(jobs, monkeypatch):
    start_pool(jobs, 2)
    monkeypatch.setenv("SEA_SITE", "the client's")
    dir = start_pool(jobs, 1).dir
    module = "import os, types\nsite = types.SimpleNamespace(name=os.getenv('SEA_SITE'))\ndef density(): return 1"
    script = "job = bw.Job(blocks=3)\njob.self_contained()\njob.load(hidden)\njob.each(int)\njob.run()"
    done = run(jobs.folder, module, script, "--pool", dir)  # One machine alone could not save that input.
    assert done.returncode == 0, done.stderr


@pytest.mark.known_issue("a-pool-computes-what-the-client-has-cached")
def test_a_pool_has_a_cached_result_that_the_script_has_changed(tmp_path, pool):  # noqa: F811
    module = "@functools.cache\ndef settings(): return {'base': 1}\ndef density(): return settings()['base']"
    done = run(tmp_path, module, "sea.settings()['base'] = 2\nshow(sea.density)", "--pool", pool)
    assert (done.returncode, done.stdout) in [(0, "2\n"), (2, "")]
