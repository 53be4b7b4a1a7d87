"""`make test-source`: each build that leaves a part out compiles, does the rest, and refuses what it lacks."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from harness import ROOT, TIMEOUT_SECONDS, drill_answer, words
from oceans import check, swirls

BUILD = ROOT / "build-parts"  # one tree serves all, so that what they share is compiled once
LIBRARIES = {"ETCD": ["curl"], "S3": ["curl"], "NETCDF": ["netcdf", "hdf5", "hdf5_hl"], "CENSUS": []}
DRILL = "--blocks 2,3,4 --rounds 5"


class Build:
    def __init__(self, without):
        self.without = without
        options = [f"-DBLOCKWORK_WITH_{part}={part not in without}" for part in LIBRARIES]
        subprocess.run(words("cmake --fresh --preset release -B", BUILD, *options), cwd=ROOT, check=True)
        subprocess.run(words("cmake --build", BUILD, "-j", os.environ.get("JOBS", os.cpu_count())), check=True)

    def run(self, *arguments):
        return subprocess.run(words(BUILD / "bin/blockwork", *arguments), capture_output=True, text=True,
                              timeout=TIMEOUT_SECONDS)

    def works_unless_it_lacks(self, parts, *arguments):
        """Returns whether it worked. A refusal must name the option that would have made it work."""
        done = self.run(*arguments)
        lacking = [part for part in parts.split() if part in self.without]
        assert done.returncode == (2 if lacking else 0), done.stderr
        assert not lacking or f"-DBLOCKWORK_WITH_{lacking[0]}=ON" in done.stderr
        return not lacking


@pytest.fixture(scope="module", params=[["ETCD"], ["S3"], ["NETCDF"], ["CENSUS"], list(LIBRARIES)], ids="-".join)
def build(request):
    return Build(without=request.param)


@pytest.fixture(autouse=True)
def in_a_new_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def test_it_does_not_look_for_the_libraries_of_what_it_lacks(build):
    cache = (BUILD / "CMakeCache.txt").read_text()
    needed = {library for part, libraries in LIBRARIES.items() if part not in build.without for library in libraries}
    assert {library for library in sum(LIBRARIES.values(), []) if f"\n{library}_INCLUDE_DIR" in cache} == needed


def test_the_shared_libraries_are_whole(build):
    libraries = list(BUILD.rglob("libblockwork*.so"))
    assert libraries
    assert "undefined symbol" not in subprocess.check_output(["ldd", "-r", *libraries], stderr=subprocess.STDOUT,
                                                             text=True)


def test_a_job_survives_a_killed_machine(build):
    done = build.run("drill", DRILL, "--machines 3 --processes 1 --kill m1@2 --json")
    assert json.loads(done.stdout)["answer"] == drill_answer(DRILL)


def test_etcd(build):
    build.works_unless_it_lacks("ETCD", "drill", DRILL, "--processes 2 --ledger etcd")
    if "ETCD" in build.without:
        url = "--ledger http://127.0.0.1:1"
        build.works_unless_it_lacks("ETCD", "drill", DRILL, "--processes 2", url)
        assert build.run("secret secret").returncode == 0
        build.works_unless_it_lacks("ETCD", "node --name a --listen 127.0.0.1 --store store --secret secret", url,
                                    "--machines 1 --", BUILD / "bin/blockwork", "drill")


@pytest.mark.parametrize("format, parts", [("NETCDF3_64BIT_OFFSET", "CENSUS"), ("NETCDF4", "CENSUS NETCDF")])
def test_reading(build, format, parts):
    ocean = swirls((2, 2, 40, 60), format=format).write(Path("ocean.nc"))
    if build.works_unless_it_lacks(parts, "census --processes 2", ocean, "-o catalog.csv"):
        assert check("catalog.csv", ocean)


@pytest.mark.parametrize("command, parts", [
    ("census --processes 2 --synthetic 2,1,64,64 -o out.zarr", "CENSUS"),
    ("census --processes 2 --synthetic 2,1,64,64 -o out.nc", "CENSUS NETCDF"),
    ("synth 2,1,64,64 -o out.nc", "CENSUS NETCDF"),
])
def test_writing(build, command, parts):
    assert build.works_unless_it_lacks(parts, command) == any(Path().glob("*out.*"))
