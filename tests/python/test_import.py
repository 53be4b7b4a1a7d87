"""Importing Blockwork, or running a job, leaves other libraries and the workers' system calls as they are."""

import subprocess
import sys

from harness import TIMEOUT_SECONDS

# It lists the members of modules, and of their classes, that the import has replaced or removed.
CHANGED_MEMBERS = """
import sys
import numpy, numpy.random, xarray, xarray.backends

def members():
    modules = {name: one for name, one in sys.modules.items() if name.partition(".")[0] in ("numpy", "xarray")}
    classes = {f"{name}.{inner}": one for name, module in modules.items() for inner, one in vars(module).items()
               if isinstance(one, type)}
    return {f"{owner}.{name}": one for owner, holder in (modules | classes).items()
            for name, one in vars(holder).items()}

before, state = members(), repr(numpy.random.get_state())
import blockwork
after = members()
print([name for name, one in before.items() if after.get(name) is not one], state == repr(numpy.random.get_state()))
"""

# Python raises an event of its own for each audit hook that is added after the first.
WORKER = """
import os, sys
vars(os).pop("memfd_create", None)  # conda's Python lacks it
hooks = []
sys.addaudithook(lambda event, _: event == "sys.addaudithook" and hooks.append(event))
before = [open, os.open, os.stat, os.listdir, os.scandir, type(os.environ), os.popen("env").read().count("LD_PRELOAD")]
import blockwork as bw

def look():
    now = [open, os.open, os.stat, os.listdir, os.scandir, type(os.environ), os.popen("env").read().count("LD_PRELOAD")]
    return len(hooks), now == before

job = bw.Job(blocks=1)
job.load(look)
seen = job.merge(tuple, max)
print(job.run(processes=1).get(seen))
"""


def output_of(path):
    done = subprocess.run([sys.executable, path], cwd=path.parent, capture_output=True, text=True,
                          timeout=TIMEOUT_SECONDS)
    assert done.returncode == 0, done.stderr
    return done.stdout.strip()


def test_the_import_changes_nothing_in_numpy_or_xarray(script):
    assert output_of(script(CHANGED_MEMBERS)) == "[] True"


def test_a_worker_has_no_audit_hook_and_preloads_nothing(script):
    assert output_of(script(WORKER)) == "(0, True)"


def test_pythons_own_openssl_is_loaded_before_the_engines():
    """On conda, `ssl` and netCDF4 cannot otherwise be imported after Blockwork."""
    loaded = subprocess.check_output([sys.executable, "-c", "import sys, blockwork, ssl; print(*sys.modules)"],
                                     text=True, timeout=TIMEOUT_SECONDS).split()
    assert loaded.index("_ssl") < loaded.index("blockwork._engine")
