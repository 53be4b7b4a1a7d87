"""The installed tree and the bundle, each used after being moved away from where it was made."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from search_paths import check_search_paths

ROOT = Path(__file__).parents[2]
BUILD = Path(os.environ.get("BLOCKWORK", ROOT / "build/bin/blockwork")).parents[1]
GLIBC = re.compile(r"lib(c|m|mvec|dl|rt|pthread|resolv|util|anl)\.so")


def run(*command, **options):
    done = subprocess.run(command, capture_output=True, text=True, timeout=600, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def test_a_job_builds_and_runs_against_the_installed_tree(tmp_path):
    run("cmake", "--install", BUILD, "--prefix", tmp_path / "installed")
    tree = (tmp_path / "installed").rename(tmp_path / "moved")
    exported = "".join(file.read_text() for file in tree.glob("lib/cmake/Blockwork/*"))
    assert str(ROOT) not in exported
    linked = ";".join(re.findall('INTERFACE_LINK_LIBRARIES "(.*)"', exported)).split(";")
    assert {name.split("::")[0] for name in linked} == {"Blockwork"}
    assert (tree / "bin/blockwork").exists()
    check_search_paths(tree.rglob("*"))

    build = tmp_path / "examples"
    run("cmake", "-G", "Ninja", "-S", ROOT / "examples", "-B", build, f"-DCMAKE_PREFIX_PATH={tree}")
    run("ninja", "-C", build, "first_job")
    run(build / "first_job", "--machines", "2", "--processes", "2", "--dir", tmp_path / "job")


@pytest.fixture(scope="module")
def bundle(tmp_path_factory):
    folder = tmp_path_factory.mktemp("bundle")
    run(ROOT / "tools/bundle.sh", BUILD, folder / "made")
    return (folder / "made").rename(folder / "moved")


def test_nothing_that_is_built_or_bundled_loads_libraries_from_the_working_directory(bundle):
    check_search_paths([*BUILD.glob("bin/*"), *BUILD.glob("*.so"), *bundle.rglob("*")])


def test_the_bundle_takes_only_glibc_from_the_machine(bundle):
    for file in [*bundle.glob("bin/*"), bundle / "lib/libblockwork.so"]:
        for name, path in re.findall(r"(\S+) => (\S+)", run("ldd", file)):
            assert GLIBC.match(name) or Path(path).resolve().is_relative_to(bundle), (file, name)


@pytest.mark.parametrize("ledger", ["dir", "etcd"])
def test_the_bundle_runs_the_drill_with_no_other_program(bundle, ledger, tmp_path):
    drill = ["--blocks", "2,3,4", "--rounds", "5"]
    options = ["--machines", "2", "--processes", "2", "--ledger", ledger, "--dir", tmp_path / "job"]
    outcome = run(bundle / "bin/blockwork", "drill", *drill, *options, "--json",
                  env={"PATH": str(bundle / "bin")})
    expected = run(sys.executable, ROOT / "reference/drill.py", *drill).strip()
    assert json.loads(outcome)["answer"] == expected
