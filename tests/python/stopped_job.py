"""A Python job on local machines that has stopped after a commit, and the things around it that a test may change."""

import base64
import hashlib
import os
import subprocess
import sys

from harness import BLOCKWORK, TIMEOUT_SECONDS, blockwork

# It fails after a commit until the file "go" exists. Each block adds `value()` before that, and ten times it after.
JOB = """
import contextlib, ctypes, functools, glob, importlib, json, os, pathlib, shutil, subprocess, sys, tempfile
import numpy as np, blockwork as bw
setting = json.load(open("setting.json"))
job = bw.Job(blocks=2)
{}
job.load(lambda: 0.0, rereadable=True)
job.each(lambda state: state + value())

def is_waiting(now):
    if os.path.exists("go"):
        return False
    if json.loads(os.popen(f"{{os.environ['BLOCKWORK']}} status job --json").read())["committed_round"]:
        raise bw.BadInput("stopped after a commit")
    return True

with job.repeat_while(is_waiting):
    job.merge(float, max)
job.each(lambda state: state + 10 * value())
total = job.merge(float, max)
print(job.run(dir="job", machines=2, processes=1, commit="every").get(total))
"""


class Stopped:
    """`definitions` define `value`, and `world` is what the job finds at first; see `change`."""

    def __init__(self, folder, definitions, world={}):
        self.folder = folder
        self._environment = os.environ | {"PYTHONPATH": str(folder / "site-packages"),
                                          "PYTHONDONTWRITEBYTECODE": "1", "BLOCKWORK": str(BLOCKWORK)}
        self.change({"job.py": JOB.format(definitions), "setting.json": "1"} | world)
        done = subprocess.run([sys.executable, "job.py"], cwd=folder, env=self._environment, capture_output=True,
                              text=True, timeout=TIMEOUT_SECONDS)
        assert "stopped after a commit" in done.stderr, done.stderr
        self.stderr = done.stderr
        self.change({"go": ""})

    def change(self, world):
        """A key is a file's name, or "$NAME" for a variable of the environment, in which "~" is the job's folder.
        A value is a text, None for its absence, or a function that makes the file, given its path."""
        for name, value in world.items():
            if name.startswith("$"):
                self._environment.pop(name[1:], None)
                self._environment |= {} if value is None else {name[1:]: value.replace("~", str(self.folder))}
                continue
            (path := self.folder / name).parent.mkdir(parents=True, exist_ok=True)
            if value is None:
                path.unlink(missing_ok=True)
            elif callable(value):
                value(path)
            else:
                path.write_text(value)

    def resume(self, *options):
        return blockwork("resume", self.folder / "job", *options, env=self._environment)

    def answer(self, *options):
        done = self.resume(*options)
        assert done.returncode == 0, done.stderr
        return float(done.stdout)

    def refusal(self, *options):
        done = self.resume(*options)
        assert (done.returncode, done.stdout) == (2, ""), done.stdout + done.stderr
        return done.stderr

    def is_right_or_refused(self, right, *options):
        done = self.resume(*options)
        assert (done.returncode, done.stdout) in [(2, ""), (0, f"{float(right)}\n")], done.stdout + done.stderr
        assert done.returncode == 0 or "--from-start" in done.stderr or "another program" in done.stderr, done.stderr
        return True


def setting(gain):
    return {"setting.json": f"{gain}"}


def file(name):
    return lambda gain: {name: f"{gain}"}


def variable(name):
    return file(f"${name}")


def module(gain):
    return {"physics.py": f"def gain(): return {gain}\n"}


def package(source, name="physics"):
    """As pip installs it."""
    return {f"site-packages/{name}/__init__.py": source,
            f"site-packages/{name}-1.0.dist-info/RECORD": f"{name}/__init__.py,sha256={recorded(source)},\n"}


def package_of(gain):
    return package(f"def gain(): return {gain}\n")


def recorded(text):
    return base64.urlsafe_b64encode(hashlib.sha256(text.encode()).digest()).decode().rstrip("=")


def compiled(source, *options):
    """Makes a program from C; or with "-shared", a library."""
    return lambda path: subprocess.run(["cc", "-fPIC", "-o", path, *options, "-xc", "-"], text=True, check=True,
                                       input=f"#include <stdio.h>\n#include <stdlib.h>\n{source}")


def importing(statement):
    return f"def value():\n    {statement}\n    return physics.gain()"


def returning(*lines):
    """Defines `value` by the lines of its body."""
    return "\n    ".join(["def value():", *lines])


def output_of(command):
    return f"value = lambda: float(os.popen({command!r}).read())"
