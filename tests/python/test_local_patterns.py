"""A pattern gives all the files that it matches, or is refused."""

import glob
import os
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BLOCKWORK
from oceans import swirls

import blockwork as bw

AS_ANYONE = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] * (os.geteuid() == 0)


@pytest.fixture(autouse=True)
def years(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name in "2019", "2020", ".hidden", "@é":
        Path(name).mkdir()
        swirls((1, 1, 16, 24)).write(Path(name, "uv.nc"))
    Path("2021").mkdir()
    Path("2022").touch()
    Path("2023").symlink_to("2019")


@pytest.mark.parametrize("pattern", ["*/uv.nc", "20[12]?/*", "2*/../2019/u?.nc", ".*/*.nc", "@?/uv.nc", "[!@]*//uv.nc"])
def test_it_matches_what_pythons_would(pattern):
    for one in pattern, os.path.join(glob.escape(os.getcwd()), pattern):
        found = bw.open(one, ignore_dates=True).paths
        assert found == [os.path.abspath(path) for path in sorted(glob.glob(one))]


@pytest.mark.parametrize("pattern", ["20??/uv.nc", "20??/uv*.nc"])
def test_a_folder_that_cannot_be_read_is_not_left_out(pattern):
    Path("2020").chmod(0)
    for command in ([BLOCKWORK, "census", pattern, "-o", "eddies.csv"],
                    [sys.executable, "-c", f"import blockwork as bw; bw.open({pattern!r})"]):
        done = subprocess.run([*AS_ANYONE, *command], capture_output=True, text=True)
        assert done.returncode != 0 and "the pattern may lack files: Permission denied" in done.stderr, done.stderr
    Path("2020").chmod(0o700)
