"""Lets another program change the input of a census of a Dataset, at a chosen moment of its job."""

import os
import subprocess
import sys

import blockwork as bw
from blockwork._eddies._census_cells import Lazy


def run_once(code):
    try:
        os.mkdir("has happened")
    except FileExistsError:
        return
    subprocess.run([sys.executable, "-Wignore", "-c", f"import os, shutil, zarr\n{code}"], check=True)


def before_reading(code, patch=setattr):
    def launch(*arguments, plain=bw.Job._launch):
        run_once(code)
        return plain(*arguments)

    patch(bw.Job, "_launch", launch)


def after_reading(code, patch=setattr):
    """The job must have one block. Only a read that goes through Python shows when it has ended."""
    def read(self, lower, upper, plain=Lazy.read, script=os.getpid()):
        cells = plain(self, lower, upper)
        if os.getpid() != script and self.name == "v" and upper[0] == self.variable.shape[0]:
            run_once(code)
        return cells

    patch(Lazy, "_supplier_from_files", lambda *_: None)
    patch(Lazy, "read", read)


def away_while_read(path, patch=setattr):
    """It is back before anything is compared, and Zarr takes an absent chunk for fill values."""
    def read(self, lower, upper, plain=Lazy.read, script=os.getpid()):
        if os.getpid() == script or self.name != "u":
            return plain(self, lower, upper)
        os.makedirs("has happened", exist_ok=True)
        os.rename(path, "away")
        try:
            return plain(self, lower, upper)
        finally:
            os.rename("away", path)

    patch(Lazy, "_supplier_from_files", lambda *_: None)
    patch(Lazy, "read", read)
